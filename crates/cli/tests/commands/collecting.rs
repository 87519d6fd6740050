//! A sync that succeeds has left nothing to collect.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::process::Signal;

use crate::rig::{SMALL_CLUSTER, Shell, eventually};

/// Returns once the payee's relay holds the payment.
fn pay(shell: &Shell, payee: &str, amount: u64) {
    let paid = shell.json(&format!("wallet pay -w alice {} {amount}", shell.invoice(payee)));
    let saved = paid.iter().find(|line| line["kind"] == "saved").unwrap();
    let ask = format!("payment {}", saved["reference"].as_str().unwrap());
    eventually(|| {
        let answer = shell.feed(&ask, "")?;
        answer.contains("waits for the payee's wallet").then_some(()).ok_or(answer)
    });
}

fn sync(shell: &Shell, wallet: &str) -> u64 {
    let balance = shell.json(&format!("wallet sync -w {wallet} --wait 90")).pop().unwrap();
    balance["spendable"].as_u64().unwrap()
}

#[test]
fn a_sync_that_follows_one_killed_in_a_top_up_collects_the_payment() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.ok("wallet new -w alice --relay 0 --balance 90,000,000 --wait 90");
    for delay_ms in [50, 150, 250, 350] {
        let payee = format!("p{delay_ms}");
        shell.ok(&format!("wallet new -w {payee} --relay 1 --balance 0 --wait 90"));
        pay(&shell, &payee, 3_000_000);
        let syncing = shell.start(&format!("wallet sync -w {payee}"));
        std::thread::sleep(Duration::from_millis(delay_ms));
        syncing.stop(Signal::KILL);
        assert_eq!(sync(&shell, &payee), 3_000_000);
    }
}

#[test]
fn a_wallet_that_has_left_collects_what_is_held_for_it() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let to = shell.ok("wallet deposit -w alice --offline");
    shell.ok(&format!("wallet leave -w bob {} --wait 90", to.trim()));
    assert_eq!((sync(&shell, "bob"), &shell.balance("bob")["status"]), (0, &"closed".into()));
    pay(&shell, "bob", 2500);
    assert_eq!(sync(&shell, "bob"), 2500);

    shell.ok(&format!("wallet leave -w bob {} --wait 90", to.trim()));
    pay(&shell, "bob", 40);
    assert!(shell.ok("wallet deposit -w bob --wait 90").contains("Received 40"));
}

#[test]
fn a_till_whose_time_runs_out_in_mid_payment_blames_no_server() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    let bob = shell.alice_and_bob();
    let is_over = AtomicBool::new(false);
    let endings: Vec<_> = std::thread::scope(|scope| {
        scope.spawn(|| {
            for id in (0..).take_while(|_| !is_over.load(Relaxed)) {
                shell.ok(&format!("wallet pay -w alice {bob} 10 --id {id}"));
            }
        });
        let stay = |_| shell.feed("wallet sync -w bob --stay --wait 6", "");
        let endings = (0..4).map(stay).filter_map(Result::err).collect();
        is_over.store(true, Relaxed);
        endings
    });
    for said in endings {
        assert!(!said.contains("watchtowers") && !said.contains("is down"), "{said}");
    }
    assert!(!shell.statuses("bob").is_empty());
}

#[test]
fn a_sync_collects_through_a_close_and_a_move() {
    let shell = Shell::new();
    let _up = shell.up(SMALL_CLUSTER);
    shell.alice_and_bob();
    let mut closing = shell.start("wallet close -w bob --wait 90");
    closing.read_until("is closing");
    closing.stop(Signal::KILL);
    pay(&shell, "bob", 2500);
    shell.ok("relays drain 1");
    // The relays restart.
    let said = eventually(|| shell.feed("wallet sync -w bob --wait 90", ""));
    assert_eq!(shell.statuses("bob"), ["received"], "{said}");
}
