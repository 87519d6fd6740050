//! An office that is backed up and put back gives access to nobody who had lost it.

use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use rusqlite::Connection;
use rustix::process::Signal;
use serde_json::{Value, json};
use tallyfern_wallet::phone::{FolderKeystore, Keystore};

use super::rig::{Daemon, Inbox, receiver, token};
use super::shillings;
use crate::restoring::doubts::restore;
use crate::rig::{MARKS, Shell, eventually};

fn office(shell: &Shell, wallet: &str, end: &str) -> PathBuf {
    shell.wallet_file(wallet).with_extension(format!("wallet-office{end}"))
}

/// Each token's name, and whether it is off.
fn tokens(shell: &Shell, wallet: &str) -> Value {
    let lines = shell.json(&format!("wallet token list -w {wallet}"));
    lines.iter().map(|it| (it["name"].as_str().unwrap(), it["is_off"].clone())).collect()
}

fn marks(shell: &Shell) -> Vec<PathBuf> {
    let files = fs::read_dir(shell.path(MARKS)).unwrap().map(|it| it.unwrap().path());
    files.filter(|it| it.extension().is_none()).collect()
}

/// Gives the office its first token, and gives the file of its mark.
fn first_token(shell: &Shell, name: &str) -> PathBuf {
    let before = marks(shell);
    token(shell, "alice", &format!("{name} --may read"));
    marks(shell).into_iter().find(|it| !before.contains(it)).unwrap()
}

/// Gives what puts the mark back, as an image of the machine would.
fn image_of(mark: PathBuf) -> impl Fn() {
    let (keystore, name) = (FolderKeystore::new(mark.parent().unwrap()), mark.file_name().unwrap());
    let (name, kept) =
        (name.to_owned(), FolderKeystore::decode(&fs::read(&mark).unwrap()).unwrap());
    move || keystore.write(name.to_str().unwrap(), kept).unwrap()
}

#[test]
fn after_a_lost_machine_a_removed_token_pays_nothing_and_a_removed_webhook_hears_nothing() {
    let (shell, _up, bob) = shillings();
    let [clerk, all] = ["clerk --may spend --no-limit", "all --may read,spend --no-limit"]
        .map(|it| token(&shell, "alice", it));
    let [shop, spy] = ["shop", "spy"].map(|name| {
        let inbox = Arc::new(Mutex::new(Inbox::default()));
        shell.ok(&format!("wallet webhook add -w alice {name} {}", receiver(inbox.clone())));
        inbox
    });
    shell.ok("wallet backup-office -w alice copy");
    shell.ok("wallet token remove -w alice clerk");
    shell.ok("wallet webhook remove -w alice spy");

    restore(&shell, "found");
    fs::copy(shell.path("copy"), office(&shell, "found", "")).unwrap();
    shell.fails("wallet token list -w found", 0, "2 tokens off and 2 webhooks paused");
    let (daemon, payment) = (Daemon::start(&shell, "found"), json!({"to": bob, "amount": "9000"}));
    for token in [&clerk, &all] {
        let refusal = daemon.client(token).expect(401, "PUT /v1/payments/a", &payment);
        assert!(refusal["message"].as_str().unwrap().contains("is off"), "{refusal}");
    }
    shell.fails("wallet token keep -w found all", 0, "cannot show what was removed");
    shell.ok("wallet webhook keep -w found shop");
    drop(daemon);
    let daemon = Daemon::start(&shell, "found");
    daemon.client(&clerk).expect(401, "PUT /v1/payments/b", &payment);
    daemon.client(&all).expect(201, "PUT /v1/payments/a", &payment);
    shell.sync_until("bob", |it| it["spendable"] == 1_009_000);
    let is_delivery = |it: &Value| it["kind"] == "delivered";
    eventually(|| {
        shop.lock().unwrap().events.iter().find(|it| is_delivery(it)).cloned().ok_or("".into())
    });
    assert_eq!(spy.lock().unwrap().events, [] as [Value; 0]);
}

#[test]
fn an_office_that_is_put_back_with_its_stamp_or_with_its_keystore_too_has_its_tokens_off() {
    let (shell, _up, _) = shillings();
    let put_mark_back = image_of(first_token(&shell, "clerk"));
    let files = ["", "-stamp"].map(|end| office(&shell, "alice", end));
    let copies = files.map(|it| (fs::read(&it).unwrap(), it));
    let put_back = || copies.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    shell.ok("wallet token remove -w alice clerk");
    put_back();
    assert_eq!(tokens(&shell, "alice"), json!({"clerk": true}));
    token(&shell, "alice", "new --may read");
    assert_eq!(tokens(&shell, "alice"), json!({"clerk": true, "new": false}));

    put_back();
    put_mark_back();
    assert_eq!(tokens(&shell, "alice"), json!({"clerk": false}));
    // The wallet of an image is outdated, and needs a restore.
    restore(&shell, "found");
    let _ = shell.feed("wallet sync -w alice --wait 90", "");
    restore(&shell, "alice");
    assert_eq!(tokens(&shell, "alice"), json!({"clerk": true}));
}

#[test]
fn a_change_that_stops_before_its_mark_turns_no_token_off() {
    let (shell, _up, _) = shillings();
    let mark = first_token(&shell, "clerk");
    // With no mark the token is off, and the next mark needs a draft, which cannot be written.
    fs::remove_file(&mark).unwrap();
    fs::create_dir(mark.with_extension("new")).unwrap();
    shell.fails("wallet token keep -w alice clerk", 1, "directory");
    assert_eq!(tokens(&shell, "alice"), json!({"clerk": false}));
    fs::remove_dir(mark.with_extension("new")).unwrap();
    token(&shell, "alice", "till --may read");
    assert_eq!(tokens(&shell, "alice"), json!({"clerk": false, "till": false}));
}

#[test]
fn an_upgrade_leaves_tokens_on_unless_the_office_was_put_beside_a_later_restore() {
    let (shell, _up, _) = shillings();
    restore(&shell, "second");
    token(&shell, "second", "till --may read");
    assert!(Daemon::start(&shell, "second").process.stop(Signal::TERM).success());
    let before = marks(&shell);
    restore(&shell, "third");
    let mut tokens_of = ["third", "second"].into_iter().map(|wallet| {
        // It is as 0.8.0 left it: with no proof, with its cookie for a stamp, and with no mark.
        let file = office(&shell, wallet, "");
        fs::write(&file, fs::read(office(&shell, "second", "")).unwrap()).unwrap();
        let as_of_old = "DELETE FROM records WHERE kind = 'proof'; PRAGMA user_version = 1";
        Connection::open(file).unwrap().execute_batch(as_of_old).unwrap();
        fs::write(office(&shell, wallet, "-stamp"), [0x40, 0, 0, 0]).unwrap();
        before.iter().for_each(|it| _ = fs::remove_file(it));
        tokens(&shell, wallet)
    });
    assert_eq!(tokens_of.next().unwrap(), json!({"till": true}));
    assert_eq!(tokens_of.next().unwrap(), json!({"till": false}));
}

#[test]
fn a_nightly_backup_beside_the_daemon_replaces_the_last_and_no_other_file() {
    let (shell, _up, _) = shillings();
    shell.fails("wallet backup-office -w alice copy", 1, "has no office");
    token(&shell, "bob", "his --may read");
    shell.ok("wallet backup-office -w bob bobs");
    let daemon = Daemon::start(&shell, "alice");
    for night in ["monday", "tuesday"] {
        token(&shell, "alice", &format!("{night} --may read"));
        shell.ok("wallet backup-office -w alice copy");
    }
    shell.fails("wallet backup-office -w alicia copy", 1, "name another with --wallet");
    shell.fails("wallet backup-office -w alice nowhere/copy", 1, "nothing was written");
    fs::write(shell.path("notes"), "keep me").unwrap();
    let own = ["", "-wal"].map(|end| office(&shell, "alice", end));
    let others = [shell.path("bobs"), shell.path("notes"), shell.wallet_file("alice")];
    for file in own.iter().chain(&others) {
        let line = format!("wallet backup-office -w alice {}", file.display());
        shell.fails(&line, 1, "nothing was written");
    }

    drop(daemon);
    fs::copy(shell.path("copy"), office(&shell, "alice", "")).unwrap();
    shell.fails("wallet token list -w alice", 1, "move the log to another folder");
    fs::rename(office(&shell, "alice", "-wal"), shell.path("log")).unwrap();
    assert_eq!(tokens(&shell, "alice"), json!({"monday": true, "tuesday": true}));
}

#[test]
fn an_office_that_is_made_anew_does_not_replace_the_backup_of_the_lost_one() {
    let (shell, _up, _) = shillings();
    token(&shell, "alice", "till --may read");
    shell.ok("wallet backup-office -w alice copy");
    let backup = fs::read(shell.path("copy")).unwrap();
    restore(&shell, "found");
    token(&shell, "found", "new --may read");
    shell.ok("wallet backup-office -w found other");
    shell.fails("wallet backup-office -w found copy", 1, "may be the only copy of a lost one");
    assert_eq!(fs::read(shell.path("copy")).unwrap(), backup);

    fs::write(office(&shell, "found", ""), backup).unwrap();
    shell.ok("wallet backup-office -w found copy");
}
