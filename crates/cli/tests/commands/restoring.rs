//! Lost phones, old copies, and one wallet in two places.

mod cancels;
pub mod doubts;
mod rivals;
mod transfers;

use crate::rig::{Rehearsal, SMALL_CLUSTER, Shell, new_id};

const COPY: &str = "this is a copy";

#[tokio::test]
async fn the_words_alone_bring_back_the_balance_and_the_payments_that_are_under_way() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok("wallet new -w carol --balance 0 --wait 90");
    shell.ok(&format!("wallet pay -w alice {bob} 500"));
    shell.ok(&format!("wallet pay -w bob {} 70 --id 4 --memo rent", shell.invoice("carol")));
    shell.ok(&format!("wallet pay -w alice {bob} 3000"));
    let mut dying = shell.start("wallet sync -w bob --stay --wait 90");
    dying.read_until("3,000");
    drop(dying);

    let words = shell.ok("wallet words -w bob").to_uppercase().replace(' ', " \r\n");
    let restore =
        |name: &str, words| shell.feed(&format!("wallet restore -w {name} --wait 90"), words);
    assert!(restore("alice", &words).unwrap_err().contains("exists already"));
    let strangers = "legal winner thank year wave sausage worth useful legal winner thank yellow";
    assert!(restore("bob2", strangers).unwrap_err().contains("no wallet was made"));
    let said = restore("bob2", &words).unwrap();
    assert!(said.starts_with("A restore closes the wallet's channel"), "{said}");
    assert!(said.contains("Closing the old channel") && said.contains("channel is open"), "{said}");
    assert!(shell.balance("bob2")["spendable"].as_u64() > Some(1_000_000), "{said}");
    assert!(!restore("bob2", &words).unwrap().contains("Closing"), "a repeat closes nothing");
    assert_eq!(shell.invoice("bob2"), bob);
    shell.ok(&format!("wallet pay -w alice {bob} 9"));
    shell.sync_until("bob2", |it| {
        worth(&shell, "bob2", it) == 1_003_509 - 71 && it["status"] == "open"
    });
    assert_eq!(shell.balance("bob2")["sending"], 71);
    shell.sync_until("carol", |balance| balance["spendable"] == 70);
    shell.sync_until("bob2", |balance| balance["sending"] == 0);
    let history = shell.json("wallet history -w bob2");
    let rent = history.iter().find(|row| row["id"] == "4").unwrap();
    assert_eq!([&rent["memo"], &rent["status"]], ["rent", "delivered"]);

    shell.fails("wallet sync -w bob --wait 90", 1, "restored on another phone");
    assert_eq!(shell.balance("bob")["status"], "superseded");
    shell.fails(&format!("wallet pay -w bob {bob} 5"), 1, "restored on another phone");
    assert_eq!(shell.force_closes().await, 1);
}

/// What it can spend, and has paid in fees on chain.
fn worth(shell: &Shell, wallet: &str, balance: &serde_json::Value) -> u64 {
    let history = shell.json(&format!("wallet history -w {wallet}"));
    let transfers = history.iter().filter(|row| row["kind"] == "transfer");
    let fees: u64 = transfers.map(|row| row["fee"].as_u64().unwrap()).sum();
    balance["spendable"].as_u64().unwrap() + fees
}

#[tokio::test]
async fn of_two_copies_only_one_ever_pays_and_the_other_is_restored_with_its_history() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 50 --memo before"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_050);
    shell.sync_until("alice", |it| it["sending"] == 0);
    shell.copy_wallet("alice", "old");
    shell.copy_wallet("alice", "twin");
    let paid = std::thread::scope(|scope| {
        let payers = ["alice", "twin"].map(|name| {
            let (shell, pay) = (&shell, format!("wallet pay -w {name} {bob} 100 --wait 90"));
            scope.spawn(move || {
                (0..2).filter(|_| shell.feed(&format!("{pay} {}", new_id()), "").is_ok()).count()
            })
        });
        payers.map(|payer| payer.join().unwrap())
    });
    let (writer, loser) = if paid == [2, 0] { ("alice", "twin") } else { ("twin", "alice") };
    assert!(paid == [2, 0] || paid == [0, 2], "{paid:?}");
    for name in [loser, "old"] {
        shell.fails(&format!("wallet close -w {name} --wait 90"), 1, COPY);
    }
    shell.sync_until("bob", |it| it["spendable"] == 1_000_250);
    shell.sync_until(writer, |it| it["sending"] == 0);
    assert_eq!(shell.force_closes().await, 0);
    assert_eq!(shell.transfers("old").len(), 2, "funded and given up: its history adds up to 0");

    let restore = |words: &str| shell.feed("wallet restore -w old --wait 90", words);
    assert!(restore(&shell.ok("wallet words -w bob")).unwrap_err().contains("exists already"));
    restore(&shell.ok("wallet words -w old")).unwrap();
    assert_eq!(worth(&shell, "old", &shell.balance("old")), 1_000_000 - 250 - 3);
    assert_eq!(shell.payments("old")[0]["memo"], "before");
    assert!(shell.transfers("old").iter().all(|it| it.0 != "corrected"));
    assert_eq!(shell.balance(writer)["status"], "open", "it keeps its own mark");
    shell.fails(&format!("wallet sync -w {writer} --wait 90"), 1, "restored on another phone");
    shell.ok(&format!("wallet pay -w old {bob} 7 --wait 90"));
    assert_eq!(shell.force_closes().await, 1);
}

#[tokio::test]
async fn with_its_relay_gone_a_restore_is_kept_and_a_copy_publishes_nothing() {
    let shell = Rehearsal::start("--block-ms 100 --penalty-window 60");
    shell.alice_and_bob();
    std::fs::remove_dir_all(shell.path("state")).unwrap();
    shell.ok("deploy stop relay-0 --force");
    shell.ok("deploy stop relay-1 --force");

    let restore = |name: &str, of: &str| {
        let words = shell.ok(&format!("wallet words -w {of}"));
        shell.feed(&format!("wallet restore -w {name} --wait 2"), &words).unwrap_err()
    };
    assert!(restore("bob2", "bob").contains("1,000,000 stuck"));
    assert!(restore("alice", "alice").contains("1,000,000 stuck"));
    assert_eq!(shell.balance("alice")["stuck"], 1_000_000);
    shell.fails("wallet close -w alice", 1, "each sync asks the relay to close");
    shell.fails("wallet close -w alice --unchecked", 1, "needs no last resort");
    assert_eq!(shell.force_closes().await, 0);

    shell.ok("deploy start");
    shell.sync_until("alice", |it| worth(&shell, "alice", it) == 1_000_000);
    shell.sync_until("bob2", |it| worth(&shell, "bob2", it) == 1_000_000);
}

#[test]
fn restore_takes_a_writable_file_back_from_a_phone_that_no_relay_has_heard_of() {
    let shell = Rehearsal::start("--replicas 1 --block-ms 100 --penalty-window 600");
    shell.alice_and_bob();
    let words = shell.ok("wallet words -w alice");
    let restore = |name: &str| shell.feed(&format!("wallet restore -w {name} --wait 90"), &words);
    assert!(!restore("alice").unwrap().contains("A restore closes"), "no other phone has it");

    shell.ok("deploy stop relay-0 --force");
    restore("second").unwrap_err();
    shell.ok("deploy start");
    let said = restore("alice").unwrap();
    assert!(said.contains("A restore closes"), "{said}");
    shell.sync_until("alice", |it| worth(&shell, "alice", it) == 1_000_000);
    shell.fails("wallet sync -w second --wait 90", 1, "restored on another phone");
}

#[tokio::test]
async fn an_unchecked_close_leaves_a_sound_channel_open() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    shell.fails("wallet close -w alice --unchecked", 1, "would close the present channel");
    assert_eq!(
        (shell.force_closes().await, &shell.balance("alice")["status"]),
        (0, &"open".into())
    );
}

#[test]
fn after_a_restore_an_id_still_names_one_payee() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok("wallet new -w carol --balance 0 --wait 90");
    shell.ok(&format!("wallet pay -w alice {bob} 2500 --id 1 --wait 90"));
    shell.feed("wallet restore -w alice2 --wait 90", &shell.ok("wallet words -w alice")).unwrap();
    let pay = |invoice: &str| format!("wallet pay -w alice2 {invoice} 2500 --id 1");
    shell.fails(&pay(&shell.invoice("carol")), 1, "with another invoice");
    assert!(shell.ok(&pay(&bob)).contains("is saved"));
}

#[test]
fn the_repeat_of_a_payment_that_a_restore_has_dropped_from_the_outbox_fails() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let pay = format!("wallet pay -w alice {} 2500 --id 7", shell.alice_and_bob());
    shell.ok(&format!("{pay} --offline"));
    std::fs::remove_dir_all(shell.path("state")).unwrap();
    shell.feed("wallet restore -w alice --wait 90", &shell.ok("wallet words -w alice")).unwrap();
    shell.fails(&pay, 1, "the channel closed before the payment was saved");
}

#[test]
fn an_id_that_was_paid_before_a_restore_is_not_paid_again() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let pay = |wallet: &str| format!("wallet pay -w {wallet} {bob} 2500 --id 1 --wait 90");
    shell.ok(&pay("alice"));
    shell.sync_until("bob", |it| it["spendable"] == 1_002_500);
    shell.sync_until("alice", |it| it["sending"] == 0);
    shell.feed("wallet restore -w alice2 --wait 90", &shell.ok("wallet words -w alice")).unwrap();
    shell.sync_until("alice2", |it| it["spendable"] != 0);
    shell.feed(&pay("alice2"), "").ok();
    assert!(shell.balance("alice2")["sending"] == 0, "it is paid twice");
}

#[test]
fn an_old_or_empty_channel_does_not_stand_for_a_silent_relays_answer() {
    let shell = Rehearsal::start("--replicas 1 --block-ms 200 --penalty-window 40");
    shell.alice_and_bob();
    let (to, words) =
        (shell.ok("wallet deposit -w alice --offline"), shell.ok("wallet words -w bob"));
    shell.copy_wallet("bob", "old");
    shell.ok(&format!("wallet withdraw -w bob 1000 {} --wait 90", to.trim()));
    shell.ok("deploy stop relay-1 --force");

    // The first opens an empty channel elsewhere, which the second finds.
    for file in ["old", "new"] {
        let said = shell.feed(&format!("wallet restore -w {file} --wait 30"), &words);
        assert!(said.is_err(), "{file} is restored with no money: {said:?}");
        shell.fails(&format!("wallet leave -w {file} {} --wait 90", to.trim()), 1, "relay-1");
    }
}

#[test]
fn a_restore_that_has_paid_out_lists_no_close_that_is_under_way() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new -w lost --wait 90");
    shell.feed("wallet restore -w found --wait 90", &shell.ok("wallet words -w lost")).unwrap();
    shell.sync_until("found", |it| it["spendable"] == 1_000_000 && it["closing"] == 0);
    let lines = shell.json("wallet history -w found");
    assert!(lines.iter().all(|it| it["status"] != "closing"), "{lines:?}");
}

#[test]
fn a_withdrawal_that_was_the_lost_phones_last_command_is_not_made_again() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let bank = shell.ok("wallet deposit -w bob --offline");
    let withdraw =
        |file| format!("wallet withdraw -w {file} 5000 {} --id 4 --wait 90", bank.trim());
    shell.ok(&withdraw("alice"));
    let spendable = shell.balance("alice")["spendable"].clone();
    shell.feed("wallet restore -w found --wait 90", &shell.ok("wallet words -w alice")).unwrap();
    assert!(shell.ok(&withdraw("found")).contains("withdrawn"));
    assert_eq!(shell.balance("found")["spendable"], spendable);
}

#[test]
fn a_wallet_tells_its_ids_again_to_towers_that_have_all_lost_their_disks() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 500 --id 4"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);
    shell.sync_until("alice", |it| it["sending"] == 0);
    assert!(up.stop(rustix::process::Signal::TERM).success());
    for disk in std::fs::read_dir(shell.path("tallyfern-data/data")).unwrap().flatten() {
        if disk.file_name().to_string_lossy().starts_with("tower-") {
            std::fs::remove_dir_all(disk.path()).unwrap();
        }
    }
    let _up = shell.up("");
    let said = shell.ok(&format!("wallet pay -w alice {bob} 7 --wait 90"));
    let said = said + &shell.ok("wallet sync -w alice --wait 90");

    shell.feed("wallet restore -w found --wait 90", &shell.ok("wallet words -w alice")).unwrap();
    let history = shell.json("wallet history -w found");
    let paid = history.iter().find(|it| it["id"] == "4").expect(&said);
    let before = shell.balance("found");
    shell.ok(&format!("wallet pay -w found {bob} 500 --id 4"));
    assert_eq!(paid["amount"], 500);
    assert_eq!(shell.balance("found")["spendable"], before["spendable"]);
}

#[test]
fn a_restore_reads_its_diary_though_its_directory_has_the_towers_old_keys() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 500 --wait 90"));
    std::fs::copy(shell.path("tallyfern-data/directory.toml"), shell.path("bundled.toml")).unwrap();
    shell.ok("deploy rotate group-0 --key signing.key");

    let restore = "wallet restore -w found --directory bundled.toml --wait 90";
    let said = shell.feed(restore, &shell.ok("wallet words -w alice")).unwrap();
    assert!(!said.contains("may be incomplete"), "{said}");
    assert_eq!(shell.transfers("found")[0], ("deposited".into(), 1_000_000));
    shell.ok(&format!("wallet pay -w found {bob} 7 --wait 90"));
}

#[tokio::test]
async fn a_restore_whose_towers_have_lost_its_history_pays_no_old_id_until_it_is_allowed() {
    let shell = Shell::new();
    let up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let pay =
        |wallet: &str, id: u64| format!("wallet pay -w {wallet} {bob} 500 --id {id} --wait 90");
    shell.ok(&pay("alice", 7));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);
    shell.sync_until("alice", |it| it["sending"] == 0);
    assert!(up.stop(rustix::process::Signal::TERM).success());
    for tower in 0..4 {
        std::fs::remove_dir_all(shell.path(&format!("tallyfern-data/data/tower-{tower}"))).unwrap();
    }
    let _up = shell.up("");

    let words = shell.ok("wallet words -w alice");
    let said = shell.feed("wallet restore -w found --wait 90", &words).unwrap();
    assert!(said.contains("cannot tell which orders it has paid"), "{said}");
    shell.fails(&pay("found", 7), 1, "wallet allow-orders");
    shell.ok("wallet allow-orders -w found");
    shell.ok(&pay("found", 8));
    shell.sync_until("bob", |it| it["spendable"] == 1_001_000);
}
