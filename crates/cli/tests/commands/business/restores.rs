//! What a shop has been told before it lost its machine still holds after the restore.

use super::rig::{Daemon, token};
use crate::restoring::doubts::restore;
use crate::rig::{Rehearsal, Shell, eventually};

#[test]
fn a_row_is_cancelled_only_once_a_restore_would_know_it() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let bob = shell.alice_and_bob();
    std::fs::write(shell.path("w.csv"), format!("invoice,amount (units)\n{bob},1000\n")).unwrap();
    shell.ok("deploy stop --force relay-0 relay-1");
    let _ = shell.feed("wallet pay-batch -w alice w.csv --batch w1 --wait 2", "");
    let row = shell.payments("alice").remove(0);
    let cancel = format!("wallet cancel -w alice {}", row["id"].as_str().unwrap());
    shell.ok("deploy start relay-0 relay-1");
    shell.ok("deploy stop --force group-0");
    eventually(|| {
        let said = shell.feed(&format!("{cancel} --wait 4"), "").expect_err("no towers know of it");
        said.contains("no watchtowers have stored that").then_some(()).ok_or(said)
    });

    shell.ok("deploy start group-0");
    shell.ok(&format!("wallet pay -w alice {bob} 30 --offline"));
    eventually(|| shell.feed(&format!("{cancel} --wait 90"), ""));
    assert!(shell.statuses("alice").contains(&"queued".into()), "the cancel has sent the outbox");
    restore(&shell, "found");
    let _ = shell.feed("wallet pay-batch -w found w.csv --batch w1 --resend --wait 90", "");
    assert_eq!(shell.statuses("found"), ["cancelled"]);
}

fn event_numbers(shell: &Shell, wallet: &str, name: &str) -> Vec<u64> {
    let reader = token(shell, wallet, &format!("{name} --may read"));
    let daemon = Daemon::start(shell, wallet);
    let events = daemon.client(&reader).list("/v1/events?after=0", "events");
    events.iter().map(|it| it["number"].as_u64().unwrap()).collect()
}

#[test]
fn a_second_restore_that_reads_its_diary_before_the_chain_uses_no_event_number_again() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let bob = shell.alice_and_bob();
    restore(&shell, "second");
    shell.ok(&format!("wallet pay -w second {bob} 7 --wait 90"));
    shell.ok("wallet sync -w second --wait 90");
    let old = event_numbers(&shell, "second", "a");

    shell.ok("deploy stop --force chain");
    let _ = shell.feed("wallet restore -w third --wait 3", &shell.ok("wallet words -w alice"));
    let _ = shell.feed("wallet sync -w third --wait 6", "");
    event_numbers(&shell, "third", "a");
    shell.ok("deploy start chain");
    restore(&shell, "third");
    let new = event_numbers(&shell, "third", "b");
    assert!(new.len() > 1 && new.first() > old.last(), "{old:?} and then {new:?}");
}

#[test]
fn a_file_that_is_restored_in_place_uses_no_event_number_of_the_one_that_replaced_it() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let bob = shell.alice_and_bob();
    restore(&shell, "spare");
    for id in 0..6 {
        shell.ok(&format!("wallet pay -w spare {bob} 7 --id {id} --wait 90"));
    }
    let spares = event_numbers(&shell, "spare", "a");
    shell.fails("wallet sync -w alice --wait 90", 1, "read-only");
    restore(&shell, "alice");
    let own = event_numbers(&shell, "alice", "b");
    assert!(own.iter().all(|it| !spares.contains(it)), "{spares:?} and {own:?}");
}

/// Alice's machine has an order queued when it is cut off, and a spare repeats that order.
fn with_order_repeated_on_a_spare() -> Rehearsal {
    let shell = Rehearsal::start("--block-ms 300 --penalty-window 10 --replicas 1");
    let pay = format!("wallet pay {} 1000 --id 7", shell.alice_and_bob());
    shell.ok(&format!("{pay} -w alice --offline"));
    restore(&shell, "spare");
    shell.ok(&format!("{pay} -w spare --wait 90"));
    shell.ok("wallet sync -w spare --wait 90");
    shell
}

fn assert_ends_in_doubt(shell: &Shell) {
    let statuses = eventually(|| {
        let _ = shell.feed("wallet sync -w alice --wait 5", "");
        let statuses = shell.statuses("alice");
        if statuses.contains(&"queued".into()) {
            Err(format!("{statuses:?}"))
        } else {
            Ok(statuses)
        }
    });
    assert!(!statuses.contains(&"rejected".into()), "{statuses:?}");
    assert!(statuses.contains(&"elsewhere".into()), "{statuses:?}");
}

#[test]
fn a_superseded_file_does_not_call_an_order_rejected_that_its_successor_has_repeated() {
    assert_ends_in_doubt(&with_order_repeated_on_a_spare());
}

#[test]
fn a_file_that_is_restored_in_place_does_not_call_an_order_rejected_that_a_spare_has_repeated() {
    let shell = with_order_repeated_on_a_spare();
    restore(&shell, "alice");
    assert_ends_in_doubt(&shell);
}
