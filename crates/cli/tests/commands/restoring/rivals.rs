//! Two phones with the same words have each made a payment under one id.

use crate::rig::{Rehearsal, SMALL_CLUSTER, Shell};

#[test]
fn an_id_that_another_phone_has_paid_is_delivered_though_this_file_had_it_queued() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let words = shell.ok("wallet words -w alice");
    let pay = |wallet: &str| format!("wallet pay -w {wallet} {bob} 2500 --id 7");
    shell.ok(&format!("{} --offline", pay("alice")));
    shell.feed("wallet restore -w second --wait 90", &words).unwrap();
    shell.ok(&format!("{} --wait 90", pay("second")));
    shell.ok("wallet sync -w bob --wait 90");
    shell.start("wallet sync -w second --stay --wait 90").read_until("delivered");

    shell.ok("wallet cancel -w alice 7");
    std::fs::remove_dir_all(shell.path("state")).unwrap();
    shell.feed("wallet restore -w alice --wait 90", &words).unwrap();
    let repeat = shell.ok(&format!("{} --wait 90", pay("alice")));
    assert!(repeat.contains("delivered"), "{repeat}");
    let events = shell.ok("wallet events -w alice");
    assert!(events.rfind("delivered") > events.rfind("cancelled"), "{events}");

    shell.ok("wallet sync -w alice --wait 90");
    std::fs::remove_dir_all(shell.path("state")).unwrap();
    shell.feed("wallet restore -w second --wait 90", &words).unwrap();
    let events = shell.ok("wallet events -w second");
    assert!(events.rfind("delivered") > events.rfind("cancelled"), "{events}");
}

#[test]
fn an_order_does_not_finish_a_restore_that_was_abandoned_before_another() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let bob = shell.alice_and_bob();
    let words = shell.ok("wallet words -w alice");
    shell.ok("deploy stop --force chain");
    shell.feed("wallet restore -w abandoned --wait 1", &words).unwrap_err();
    shell.ok("deploy start chain");
    shell.feed("wallet restore -w used --wait 90", &words).unwrap();

    shell.fails("wallet deposit -w abandoned --faucet 5000 --wait 20", 1, "nothing was done");
    shell.ok(&format!("wallet pay -w used {bob} 7 --wait 90"));
}

#[test]
fn a_sync_does_not_finish_a_restore_that_was_abandoned_before_another() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let bob = shell.alice_and_bob();
    let words = shell.ok("wallet words -w alice");
    shell.ok("deploy stop --force chain");
    shell.feed("wallet restore -w repeated --wait 1", &words).unwrap_err();
    shell.feed("wallet restore -w abandoned --wait 1", &words).unwrap_err();
    shell.ok("deploy start chain");
    shell.feed("wallet restore -w used --wait 90", &words).unwrap();

    shell.fails("wallet sync -w abandoned --wait 90", 1, "restored on another phone");
    shell.ok(&format!("wallet pay -w used {bob} 7 --wait 90"));

    // Its user can still ask for either file, whether or not that has given way.
    for (wallet, amount) in [("repeated", 8), ("abandoned", 9)] {
        shell.feed(&format!("wallet restore -w {wallet} --wait 90"), &words).unwrap();
        shell.ok(&format!("wallet pay -w {wallet} {bob} {amount} --wait 90"));
    }
}
