//! The mark, which tells a wallet's file from its copies.

mod failures;

use std::fs;
use std::process::Command;
use std::sync::Arc;

use tallyfern_deploy::deployment::Deployment;
use tallyfern_wallet::phone::{FolderKeystore, Key, Phone};

use crate::bad_input::lone_wallet;
use crate::rig::{KEY, MARKS, Rehearsal, SMALL_CLUSTER, Shell};

const COPY: &str = "this is a copy";

#[tokio::test]
async fn a_file_that_does_not_match_its_mark_can_be_read_and_moves_no_money() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let address = shell.ok("wallet deposit -w bob --offline");
    shell.copy_wallet("alice", "old");
    let mut online = shell.start("wallet sync -w alice --stay --wait 90");
    shell.ok(&format!("wallet pay -w bob {} 9", shell.invoice("alice")));
    online.read_until("Received 9");
    shell.fails("wallet sync -w old", 1, "has a copy on this device that is in use");
    drop(online);

    let before = fs::read(shell.wallet_file("old")).unwrap();
    let (pay, withdraw) = (format!("pay {bob} 5"), format!("withdraw 5000 {address}"));
    let queue = format!("{pay} --offline --id 3");
    for command in [&pay, &queue, &withdraw, "sync", "deposit --faucet 5000", "leave", "close"] {
        shell.fails(&format!("wallet {command} -w old"), 1, COPY);
    }
    let quote = format!("{pay} --quote");
    for command in ["words", "invoice", "history", "events", "deposit --offline", &quote] {
        shell.fails(&format!("wallet {command} -w old"), 0, "`tallyfern wallet restore`");
    }
    assert!(shell.ok("wallet balance -w old").contains(COPY));
    assert_eq!(shell.balance("old")["status"], "copy");
    assert!(fs::read(shell.wallet_file("old")).unwrap() == before);

    shell.sync_until("alice", |it| it["spendable"] == 1_000_009);
    fs::rename(shell.wallet_file("alice"), shell.path("moved.wallet")).unwrap();
    shell.ok(&format!("wallet {pay} -w moved.wallet"));
    assert_eq!(shell.force_closes().await, 0);
}

#[test]
fn a_keystore_that_is_away_or_damaged_costs_nothing_and_one_from_a_backup_does_not_count() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new --wait 90");
    let (marks, aside) = (shell.path(MARKS), shell.path("aside"));
    fs::rename(&marks, &aside).unwrap();
    shell.fails("wallet sync", 1, COPY);
    fs::remove_dir_all(&marks).unwrap();

    fs::write(&marks, "").unwrap();
    shell.fails("wallet sync", 1, "keystore cannot be used");
    shell.fails("wallet balance", 1, "keystore cannot be used");
    shell.ok("wallet words");
    fs::remove_file(&marks).unwrap();

    assert!(Command::new("cp").arg("-a").args([&aside, &marks]).status().unwrap().success());
    shell.fails("wallet sync", 1, COPY);

    let mut sync = shell.command("wallet sync --wait 90");
    assert!(sync.env("TALLYFERN_MARKS", aside).output().unwrap().status.success());
}

#[test]
fn a_new_key_and_acknowledged_events_neither_make_a_copy_the_writer_nor_cost_a_file_its_mark() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let words = shell.ok("wallet words -w alice");
    let tidy = |wallet: &str| {
        shell.fails(&format!("wallet sync -w {wallet}"), 1, COPY);
        let last = shell.json(&format!("wallet events -w {wallet}")).pop().unwrap();
        assert!(
            shell.json(&format!("wallet events -w {wallet} --ack {}", last["number"])).is_empty()
        );
        shell.feed(&format!("wallet rekey -w {wallet}"), &words).unwrap();
        shell.fails(&format!("wallet sync -w {wallet}"), 1, COPY);
    };
    shell.copy_wallet("alice", "old");
    let pay = |id| shell.ok(&format!("wallet pay -w alice {bob} 5 --id {id} --wait 90"));
    pay(1);
    tidy("old");
    pay(2);

    let (marks, aside) = (shell.path(MARKS), shell.path("aside"));
    fs::rename(&marks, &aside).unwrap();
    tidy("alice");
    fs::remove_dir_all(&marks).and_then(|()| fs::rename(&aside, &marks)).unwrap();
    pay(3);
    assert_eq!(shell.statuses("alice"), ["saved"; 3]);
}

#[tokio::test]
async fn a_restore_that_refuses_its_directory_takes_no_copy_over() {
    let shell = Shell::new();
    let _cluster = lone_wallet(&shell).await;
    fs::write(shell.path("hosts.txt"), "127.0.0.2\n127.0.0.3\n127.0.0.4").unwrap();
    shell.ok("deploy init hosts.txt --share-sites --key signing.key --data other");
    let words = shell.ok("wallet words");
    fs::remove_dir_all(shell.path(MARKS)).unwrap();
    for (directory, cause) in
        [("mistyped.toml", "mistyped.toml"), ("other/directory-0.toml", "another network")]
    {
        let restore = format!("wallet restore --directory {directory}");
        let said = shell.feed(&restore, &words).unwrap_err();
        assert!(said.contains(cause), "{said}");
        assert_eq!(shell.balance("default")["status"], "copy");
    }
}

#[test]
fn a_restore_takes_no_copy_over_for_a_directory_that_has_dropped_a_group_of_towers() {
    let shell = Rehearsal::start("--block-ms 200 --relays 1 --replicas 1");
    shell.ok("wallet new --wait 90");
    let mut shorn = shell.directory();
    shorn.serial += 1;
    shorn.towers.pop();
    let deployment = Deployment::open(&shell.path("tallyfern-data")).unwrap();
    let key = deployment.signing_key(&shell.path("signing.key")).unwrap();
    drop(deployment);
    fs::write(shell.path("shorn.toml"), shorn.signed_toml(&key)).unwrap();
    fs::remove_dir_all(shell.path(MARKS)).unwrap();
    let said = shell.feed("wallet restore --directory shorn.toml", &shell.ok("wallet words"));
    assert!(said.as_ref().unwrap_err().contains("other tower groups"), "{said:?}");
    assert_eq!(shell.balance("default")["status"], "copy");
}

#[test]
fn an_old_file_under_a_later_log_is_a_copy() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let pay = format!("wallet pay -w alice {} 2500 --id 2 --wait 90", shell.alice_and_bob());
    let (path, log) =
        (shell.wallet_file("alice"), shell.wallet_file("alice").with_extension("wallet-wal"));
    let backup = fs::read(&path).unwrap();
    let key = Key::Raw(serde_json::from_value(shell.read(KEY).trim().into()).unwrap());
    let put_back_after = |step: fn(&mut Phone)| {
        let marks = Arc::new(FolderKeystore::new(shell.path(MARKS)));
        let mut phone = Phone::open(&path, &key, marks).unwrap();
        step(&mut phone);
        // What a kill leaves.
        let (file, left) = (fs::read(&path).unwrap(), fs::read(&log).unwrap());
        drop(phone);
        fs::write(&path, &backup).and_then(|()| fs::write(&log, &left)).unwrap();
        assert_eq!(shell.balance("alice")["status"], "copy");
        shell.fails(&pay, 1, COPY);
        fs::write(&path, file).and_then(|()| fs::write(&log, left)).unwrap();
        assert_ne!(shell.balance("alice")["status"], "copy");
    };

    shell.ok(&pay);
    put_back_after(|phone| phone.leave(phone.wallet().address()).unwrap());
    shell.sync_until("bob", |it| it["spendable"] == 1_002_500);
    shell.sync_until("alice", |it| it["status"] == "closed");
    put_back_after(|phone| phone.open_with_coins().unwrap());
}

#[test]
fn an_old_file_whose_open_payment_has_ended_since_is_a_copy() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok(&format!("wallet pay -w alice {} 2500 --wait 90", shell.alice_and_bob()));
    let path = shell.wallet_file("alice");
    let (backup, log) = (fs::read(&path).unwrap(), path.with_extension("wallet-wal"));
    shell.sync_until("bob", |it| it["spendable"] == 1_002_500);
    shell.sync_until("alice", |it| it["sending"] == 0);

    let key = Key::Raw(serde_json::from_value(shell.read(KEY).trim().into()).unwrap());
    let marks = Arc::new(FolderKeystore::new(shell.path(MARKS)));
    let mut phone = Phone::open(&path, &key, marks).unwrap();
    phone.leave(phone.wallet().address()).unwrap();
    // What a kill leaves.
    let left = fs::read(&log).unwrap();
    drop(phone);
    fs::write(&path, &backup).and_then(|()| fs::write(&log, &left)).unwrap();
    assert!(shell.balance("alice")["status"] == "copy", "it writes");
}
