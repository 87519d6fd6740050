//! A close excuses only the time until the phone's next channel.

use serde_json::json;
use tallyfern_check::Kind::{self, *};

use crate::found;
use crate::sample::Sample;

/// Payment 1 goes to the victim of the breach instead, who wakes at `woke_t` and has a channel with
/// relay 0 at 25 s.
fn pay_the_victim(it: &mut Sample, woke_t: i64, paid_t: i64) {
    let payment = it.script.iter_mut().find(|line| line["id"] == 1).unwrap();
    payment["to"] = 3.into();
    it.script.push(json!({"t": woke_t, "op": "wake", "phone": 3}));
    it.history.push(json!({"t": woke_t, "ev": "online", "phone": 3}));
    it.history.push(json!({"t": 25_000, "ev": "opened", "phone": 3, "relay": 0}));
    it.line("received")["phone"] = 3.into();
    it.line("received")["t"] = paid_t.into();
    it.balance(1)["channel"] = 1_000_000.into();
    it.balance(3)["penalty"] = 997_500.into();
}

fn paid_with_the_old_relay_dead(woke_t: i64, paid_t: i64) -> Vec<Kind> {
    found(|it| {
        pay_the_victim(it, woke_t, paid_t);
        it.fault(11_000, "kill", &["relay-1.0", "relay-1.1"]);
    })
}

#[test]
fn a_held_payment_must_follow_its_payee_though_the_old_relay_is_dead() {
    assert_eq!(paid_with_the_old_relay_dead(20_000, 54_000), [Shortfall]);
    assert_eq!(paid_with_the_old_relay_dead(20_000, 56_000), [NotPaidIn30s]);
}

#[test]
fn a_payee_that_may_have_been_in_mid_claim_needs_its_old_relay() {
    assert_eq!(paid_with_the_old_relay_dead(8000, 56_000), [Shortfall]);
    assert_eq!(found(|it| pay_the_victim(it, 8000, 56_000)), [NotPaidIn30s]);
}

#[test]
fn a_claim_lock_on_chain_excuses_no_wait() {
    let is_missed = |paid_t: i64| {
        let kinds = found(|it| {
            pay_the_victim(it, 8000, paid_t);
            it.line("published")["revoked"] = false.into();
        });
        kinds.contains(&NotPaidIn30s)
    };
    assert_eq!((is_missed(54_000), is_missed(56_000)), (false, true));
}

#[test]
fn a_close_excuses_no_early_refund_of_a_later_payment() {
    let tapped_at = |t: i64| {
        found(|it| {
            pay_the_victim(it, 20_000, 30_000);
            it.script.push(json!({"t": t, "op": "pay", "id": 3, "from": 0, "to": 3, "amount": 1}));
            it.history.extend([
                json!({"t": t, "ev": "saved", "id": 3, "expiry": 130, "cutoff": 100, "fee": 1}),
                json!({"t": 40_000, "ev": "refunded", "id": 3, "decided": 39}),
            ]);
        })
    };
    assert!(!tapped_at(24_000).contains(&RefundedEarly));
    assert!(tapped_at(26_000).contains(&RefundedEarly));
}

#[test]
fn a_phone_that_wakes_and_never_gets_another_channel_is_found() {
    let unopened = |is_lost: bool, is_funded: bool| {
        found(|it| {
            pay_the_victim(it, 20_000, 30_000);
            it.remove("opened");
            let loss = json!({"t": 24_000, "op": "restart", "phone": 3, "disk": "empty"});
            it.script.extend(is_lost.then_some(loss));
            let spare = bitcoin::OutPoint::new(it.chain[0].1.compute_txid(), 2);
            it.balance(3)["funding"] = json!(is_funded.then_some(spare));
        })
    };
    assert_eq!(unopened(false, true), [NeverReopened]);
    assert_eq!(unopened(true, false), [NeverReopened]);
    assert_eq!(unopened(true, true), [NeverReopened]);
}

#[test]
fn a_close_that_nothing_caused_is_found() {
    let closed = |is_asked: bool| {
        found(|it| {
            it.line("published")["revoked"] = false.into();
            it.script.extend(is_asked.then(|| json!({"t": 9000, "op": "close", "phone": 3})));
        })
    };
    assert_eq!((closed(true), closed(false)), (vec![], vec![NeedlessClose]));
}

#[test]
fn a_restore_is_the_cause_of_one_close_by_the_relay_of_that_phone() {
    let is_needless = |phone: u32, lost_t: i64, disk: &str, by: &str| {
        let kinds = found(|it| {
            it.line("published")["revoked"] = false.into();
            it.line("published")["by"] = by.into();
            it.history.push(json!({"t": 5000, "ev": "opened", "phone": 3, "relay": 1}));
            it.script.push(json!({"t": lost_t, "op": "restart", "phone": phone, "disk": disk}));
        });
        kinds.contains(&NeedlessClose)
    };
    assert!(!is_needless(3, 9000, "empty", "relay"));
    assert!(is_needless(3, 4000, "empty", "relay"), "that was the channel before");
    assert!(is_needless(3, 11_000, "empty", "relay"));
    assert!(is_needless(2, 9000, "empty", "relay"));
    assert!(is_needless(3, 9000, "kept", "relay"));
    assert!(is_needless(3, 9000, "empty", "phone"));
}

#[test]
fn each_loss_of_a_phone_that_is_reopening_is_the_cause_of_one_more_close() {
    let is_needless = |losses_t: &[i64], closes_t: &[i64]| {
        let kinds = found(|it| {
            let loss = |t| json!({"t": t, "op": "restart", "phone": 3, "disk": "empty"});
            it.script.extend(losses_t.iter().map(loss));
            it.history.extend(closes_t.iter().map(|t| {
                json!({"t": t, "ev": "published", "phone": 3, "by": "relay", "state": 0,
                    "revoked": false, "txid": format!("{t:064}")})
            }));
        });
        kinds.contains(&NeedlessClose)
    };
    assert!(!is_needless(&[15_000], &[20_000]));
    assert!(!is_needless(&[15_000, 25_000], &[20_000, 30_000]));
    assert!(is_needless(&[], &[20_000]));
    assert!(is_needless(&[25_000], &[20_000]));
    assert!(is_needless(&[15_000], &[20_000, 30_000]));
}

#[test]
fn a_commitment_that_confirms_again_is_no_new_close() {
    let kinds = found(|it| {
        pay_the_victim(it, 20_000, 30_000);
        it.line("published")["revoked"] = false.into();
        it.script.push(json!({"t": 9000, "op": "close", "phone": 3}));
        it.repeat("published", 26_000);
    });
    assert!(!kinds.contains(&NeedlessClose) && !kinds.contains(&NeverReopened), "{kinds:?}");
}

#[test]
fn a_payer_whose_channel_closed_over_its_offer_may_hear_of_it_late() {
    let is_untold = |closed_t: i64| {
        let kinds = found(|it| {
            it.script.push(json!({"t": closed_t, "op": "close", "phone": 0}));
            it.history.push(json!({"t": 3000, "ev": "opened", "phone": 0, "relay": 1}));
            it.line("saved")["t"] = 60_000.into();
            it.line("delivered")["t"] = 60_000.into();
        });
        kinds.contains(&PayerNotTold)
    };
    assert_eq!((is_untold(1050), is_untold(500)), (false, true));
}

#[test]
fn a_relay_closes_over_a_claim_only_at_its_deadline() {
    let is_needless = |expiry: i64| {
        let kinds = found(|it| {
            pay_the_victim(it, 8000, 30_000);
            it.line("published")["revoked"] = false.into();
            it.line("saved")["expiry"] = expiry.into();
        });
        kinds.contains(&NeedlessClose)
    };
    assert_eq!((is_needless(32), is_needless(33)), (false, true));
}

/// The old channel closes once its relay is back, after the phone has opened another elsewhere.
#[test]
fn a_restore_while_the_relay_is_out_is_the_cause_of_its_later_close() {
    let kinds = closed_after_a_move(&["relay-1.0", "relay-1.1", "relay-1.2"], 9000);
    assert!(!kinds.contains(&NeedlessClose) && !kinds.contains(&NeverReopened), "{kinds:?}");
    assert!(closed_after_a_move(&["relay-1.0"], 9000).contains(&NeedlessClose));
}

#[test]
fn a_close_while_the_old_relay_is_still_out_is_the_new_ones() {
    let kinds = closed_after_a_move(&["relay-1.0", "relay-1.1", "relay-1.2"], 30_000);
    assert!(kinds.contains(&NeedlessClose), "{kinds:?}");
}

fn closed_after_a_move(killed: &[&str], back_t: i64) -> Vec<Kind> {
    found(|it| {
        it.fault(6500, "kill", killed);
        it.script.push(json!({"t": 7000, "op": "restart", "phone": 3, "disk": "empty"}));
        it.history.push(json!({"t": 8000, "ev": "opened", "phone": 3, "relay": 0}));
        it.fault(back_t, "start", killed);
        it.line("published")["revoked"] = false.into();
    })
}
