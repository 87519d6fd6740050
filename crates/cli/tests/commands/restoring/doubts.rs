//! A restored wallet that cannot tell whether an order was paid says so, and pays nothing.

use crate::deploying::wipe;
use crate::rig::{Rehearsal, SMALL_CLUSTER, Shell, eventually};

const DOUBT: &str = "allow-orders";

pub fn restore(shell: &Shell, wallet: &str) {
    let words = shell.ok("wallet words -w alice");
    shell.feed(&format!("wallet restore -w {wallet} --wait 90"), &words).unwrap();
}

fn pay(wallet: &str, invoice: &str, amount: u64, id: u64) -> String {
    format!("wallet pay -w {wallet} {invoice} {amount} --id {id} --wait 90")
}

/// Alice pays Bob 500 under the id 7, and her relay forgets it. Gives his invoice.
fn pay_bob(shell: &Shell) -> String {
    let bob = shell.alice_and_bob();
    shell.ok(&pay("alice", &bob, 500, 7));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_500);
    shell.sync_until("alice", |it| it["sending"] == 0);
    bob
}

#[test]
fn a_sale_that_only_the_lost_phone_knew_is_not_paid_again() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok("wallet purse -w alice --keep 400 --step 100 --wait 90");
    shell.ok("wallet till -w bob --cap 1000");
    let lines = shell.json(&format!("wallet pay -w alice {bob} 300 --id 7 --from-purse"));
    let code = lines.iter().find_map(|it| it["code"].as_str()).unwrap();
    shell.ok(&format!("wallet accept -w bob {code}"));
    shell.sync_until("bob", |it| it["spendable"] == 1_000_300);

    restore(&shell, "found");
    shell.sync_until("found", |it| it["spendable"].as_u64() > Some(1000));
    shell.fails(&pay("found", &bob, 300, 7), 1, "in notes");
    // No notes add up to this.
    shell.ok(&pay("found", &bob, 350, 8));
    assert!(shell.ok("wallet allow-orders -w found --count 1").contains("in notes"));
    shell.ok(&pay("found", &bob, 200, 9));
    shell.ok(&pay("found", &bob, 200, 9));
    shell.fails(&pay("found", &bob, 300, 7), 1, DOUBT);
    shell.sync_until("bob", |it| it["spendable"] == 1_000_850);

    shell.ok("wallet backup -w found saved.history");
    restore(&shell, "again --history saved.history");
    shell.sync_until("again", |it| it["spendable"].as_u64() > Some(1000));
    shell.fails(&pay("again", &bob, 300, 7), 1, "in notes");
}

#[test]
fn a_restored_copy_submits_no_sale_that_was_cancelled_since() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    shell.ok("wallet purse -w alice --keep 400 --step 100 --wait 90");
    shell.ok(&format!("wallet pay -w alice {bob} 300 --id 7 --from-purse"));
    shell.copy_wallet("alice", "copy");
    shell.ok("wallet cancel -w alice 7");
    shell.ok("wallet sync -w alice --wait 90");

    restore(&shell, "copy");
    shell.sync_until("copy", |it| it["spendable"].as_u64() > Some(2000));
    shell.ok(&pay("copy", &bob, 1000, 8));
    let balance = shell.sync_until("bob", |it| it["spendable"].as_u64() >= Some(1_001_000));
    assert_eq!(balance["spendable"], 1_001_000);
}

#[test]
fn a_wallet_writes_its_history_again_once_its_group_is_removed() {
    let shell = Rehearsal::start("--block-ms 300 --replicas 1");
    let bob = pay_bob(&shell);
    for step in ["add-group", "open-group 1", "retire-group 0", "remove-group 0"] {
        if step.starts_with("retire") {
            shell.ok("deploy stop --force group-0");
            (0..4).for_each(|tower| wipe(&shell, &format!("tower-{tower}")));
            shell.ok("deploy start group-0");
        }
        eventually(|| shell.feed(&format!("deploy {step} --key signing.key"), ""));
        shell.ok("deploy apply");
    }
    shell.ok("wallet deposit -w alice --faucet 100000 --wait 90");
    shell.ok("wallet sync -w alice --wait 90");

    restore(&shell, "found");
    shell.ok(&pay("found", &bob, 500, 7));
    shell.ok(&pay("found", &bob, 1, 8));
    let balance = shell.sync_until("bob", |it| it["spendable"].as_u64().unwrap() % 2 == 1);
    assert_eq!(balance["spendable"], 1_000_501);
}
