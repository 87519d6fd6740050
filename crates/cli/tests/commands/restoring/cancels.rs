//! What waits for the towers: the cancel of a payment that no relay has had, and a close.

use serde_json::{Value, json};

use super::doubts::restore;
use crate::business::rig::{Daemon, token};
use crate::rig::{Rehearsal, SMALL_CLUSTER, Shell, eventually};

const NO_TOWERS: &str = "only this phone knows";

/// Gives what `cancel` says on standard error, and Bob's invoice.
fn cancel_with_no_towers(shell: &Shell) -> (String, String) {
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 700 --id 7 --offline"));
    shell.ok("deploy stop --force group-0");
    let output = shell.command("wallet cancel -w alice 7").output().unwrap();
    assert!(output.status.success());
    shell.ok("deploy start group-0");
    (String::from_utf8(output.stderr).unwrap(), bob)
}

#[test]
fn a_cancel_that_reaches_no_towers_says_that_a_restore_would_not_know_it() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let (said, _) = cancel_with_no_towers(&shell);
    assert!(said.contains(NO_TOWERS), "{said}");
}

#[test]
fn a_cancel_is_shown_as_ended_only_once_a_restore_would_know_it() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let (_, bob) = cancel_with_no_towers(&shell);
    assert_eq!(shell.statuses("alice"), ["cancelling"]);
    assert_eq!(shell.json("wallet balance -w alice")[0]["sending"], 0);
    shell.fails(&format!("wallet pay -w alice {bob} 700 --id 7 --offline"), 1, "was rejected");
    eventually(|| {
        let said = shell.feed("wallet sync -w alice", "");
        (shell.statuses("alice") == ["cancelled"]).then_some(()).ok_or(format!("{said:?}"))
    });
    restore(&shell, "found");
    shell.fails(&format!("wallet pay -w found {bob} 700 --id 7 --wait 90"), 1, "was cancelled");
    assert_eq!(shell.statuses("found"), ["cancelled"]);
}

#[test]
fn an_order_that_equals_one_that_is_cancelling_is_a_new_one() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let pay = format!("wallet pay -w alice {} 700 --offline", shell.alice_and_bob());
    let said = shell.json(&pay);
    let id = said.iter().find_map(|it| it["id"].as_str()).unwrap();
    shell.ok("deploy stop --force group-0");
    shell.ok(&format!("wallet cancel -w alice {id}"));
    shell.ok(&pay);
    assert_eq!(shell.statuses("alice"), ["cancelling", "queued"]);
}

#[test]
fn an_order_that_equals_one_that_a_backup_has_as_cancelling_is_a_new_one() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let bob = shell.alice_and_bob();
    let said = shell.json(&format!("wallet pay -w alice {bob} 700 --offline"));
    let id = said.iter().find_map(|it| it["id"].as_str()).unwrap();
    shell.ok("deploy stop --force group-0");
    shell.ok(&format!("wallet cancel -w alice {id}"));
    assert_eq!(shell.statuses("alice"), ["cancelling"]);
    shell.ok("wallet backup -w alice alice.history");
    shell.ok("deploy start group-0");

    let words = shell.ok("wallet words -w alice");
    shell.feed("wallet restore -w found --history alice.history --wait 90", &words).unwrap();
    shell.sync_until("found", |it| it["spendable"] != 0);
    shell.ok(&format!("wallet pay -w found {bob} 700 --wait 90"));
    assert_eq!(shell.statuses("found"), ["saved"]);
}

#[test]
fn a_close_with_no_towers_names_the_way_out() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    shell.alice_and_bob();
    shell.ok("deploy stop --force group-0 relay-0 relay-1");
    shell.fails("wallet close -w alice --wait 8", 1, "close unchecked");
    let said = shell.json("wallet close -w alice --unchecked --wait 60");
    assert!(said.iter().any(|it| it["kind"] == "published"), "{said:?}");
}

#[test]
fn a_daemon_that_is_lost_as_it_answers_a_cancel_has_told_its_towers() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let order = json!({"to": shell.alice_and_bob(), "amount": "700"});
    let spender = token(&shell, "alice", "a --may spend --daily-limit 9000");
    shell.ok("deploy stop --force relay-0 relay-1");
    let daemon = Daemon::start(&shell, "alice");
    daemon.client(&spender).expect(201, "PUT /v1/payments/a", &order);
    let cancel = "PUT /v1/payments/a/cancellation?wait=60";
    assert_eq!(daemon.client(&spender).expect(200, cancel, &Value::Null)["status"], "cancelled");
    drop(daemon);

    shell.ok("deploy start relay-0 relay-1");
    restore(&shell, "found");
    assert_eq!(shell.statuses("found"), ["cancelled"]);
}

/// `wallet` has order 7 as failed, and has synced since.
fn assert_a_restore_does_not_pay(shell: &Shell, wallet: &str, bob: &str) {
    shell.ok(&format!("wallet sync -w {wallet} --wait 90"));
    restore(shell, "last");
    let repeat = shell.feed(&format!("wallet pay -w last {bob} 700 --id 7 --wait 90"), "");
    assert!(repeat.as_ref().is_err_and(|it| it.contains("needs a new id")), "{repeat:?}");
}

#[test]
fn a_restore_knows_an_id_that_has_ended_while_its_file_was_read_only() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok(&format!("wallet pay -w alice {bob} 700 --id 7 --offline"));
    restore(&shell, "spare");
    eventually(|| {
        let said = shell.feed("wallet sync -w alice", "");
        (shell.statuses("alice") == ["elsewhere"]).then_some(()).ok_or(format!("{said:?}"))
    });
    restore(&shell, "alice");
    assert_a_restore_does_not_pay(&shell, "alice", &bob);
}

#[test]
fn a_restore_knows_a_cancel_that_an_earlier_one_had_only_from_a_backup_of_the_history() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let (_, bob) = cancel_with_no_towers(&shell);
    shell.ok("wallet backup -w alice my.history");
    restore(&shell, "found --history my.history");
    assert_a_restore_does_not_pay(&shell, "found", &bob);
}
