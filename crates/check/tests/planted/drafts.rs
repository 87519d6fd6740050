//! A relay closes on a phone that returns having signed a void draft, and on no other that returns.

use serde_json::json;
use tallyfern_check::Kind::NeedlessClose;

use crate::found;
use crate::sample::Sample;

const VANISHED: (i64, i64) = (8000, 9000);
const BACK: (i64, i64) = (119_000, 119_500);

/// Payment 2, tapped at 1 s, goes to phone 3. Its deadline is block 28, and it expires
/// at 50. The relay's close confirms at 120.
fn is_needless(stays: &[(i64, i64)], plant: impl FnOnce(&mut Sample)) -> bool {
    let kinds = found(|it| {
        it.script[3]["to"] = 3.into();
        it.line("refunded")["decided"] = 28.into();
        it.line("refunded")["t"] = 29_000.into();
        it.line("published")["revoked"] = false.into();
        it.line("published")["t"] = 120_000.into();
        // Payment 1's deadline must be no cause.
        it.line("saved")["expiry"] = 500.into();
        for (start, end) in stays {
            it.history.push(json!({"t": start, "ev": "online", "phone": 3}));
            it.history.push(json!({"t": end, "ev": "offline", "phone": 3}));
        }
        plant(it);
    });
    kinds.contains(&NeedlessClose)
}

fn receive(it: &mut Sample, id: i64, t: i64) {
    it.script.iter_mut().find(|line| line["id"] == id).unwrap()["to"] = 3.into();
    it.history.push(json!({"t": t, "ev": "received", "id": id, "phone": 3, "amount": 500}));
}

#[test]
fn a_void_draft_is_a_cause_only_for_the_relay() {
    assert!(!is_needless(&[VANISHED, BACK], |_| {}));
    assert!(is_needless(&[VANISHED, BACK], |it| it.line("published")["by"] = "phone".into()));
}

#[test]
fn a_void_draft_needs_coverage_on_that_channel_between_the_tap_and_the_deadline() {
    assert!(is_needless(&[BACK], |_| {}));
    assert!(is_needless(&[(100, 900), BACK], |_| {}));
    assert!(is_needless(&[(28_000, 29_000), BACK], |_| {}));
    let opened = json!({"t": 15_000, "ev": "opened", "phone": 3, "relay": 1});
    assert!(is_needless(&[VANISHED, BACK], |it| it.history.push(opened)));
}

#[test]
fn a_payment_that_ended_before_its_deadline_leaves_no_void_draft() {
    assert!(is_needless(&[VANISHED, BACK], |it| receive(it, 2, 8500)));
    assert!(is_needless(&[VANISHED, BACK], |it| it.line("refunded")["decided"] = 21.into()));
}

#[test]
fn a_draft_is_not_void_before_its_deadline() {
    assert!(is_needless(&[VANISHED, BACK], |it| {
        it.remove("refunded");
        it.history[3]["expiry"] = 500.into();
    }));
}

#[test]
fn a_void_draft_closes_nothing_while_its_phone_is_away() {
    assert!(is_needless(&[VANISHED], |_| {}));
    assert!(is_needless(&[VANISHED, (121_000, 122_000)], |_| {}));
    let left_at = |t: i64| [VANISHED, (t - 1000, t)];
    assert!(!is_needless(&left_at(117_000), |_| {}));
    assert!(is_needless(&left_at(116_000), |_| {}));
    assert!(!is_needless(&left_at(100_000), |it| {
        it.fault(100_000, "pause", &["relay-1.0", "relay-1.1"]);
        it.fault(119_000, "resume", &["relay-1.0", "relay-1.1"]);
    }));
}

#[test]
fn a_void_draft_closes_in_the_first_stay_that_reaches_the_relay() {
    let (short, long) = ([VANISHED, (60_000, 61_000), BACK], [VANISHED, (60_000, 91_000), BACK]);
    assert!(!is_needless(&short, |_| {}));
    assert!(is_needless(&short, |it| receive(it, 1, 60_500)));
    assert!(is_needless(&long, |_| {}));
    assert!(is_needless(&[VANISHED, (60_000, 130_000)], |_| {}));
    assert!(!is_needless(&long, |it| {
        it.fault(55_000, "pause", &["relay-1.0", "relay-1.1"]);
        it.fault(80_000, "resume", &["relay-1.0", "relay-1.1"]);
    }));
    let poor = json!({"t": 60_000, "op": "wake", "phone": 3, "loss_percent": 50});
    assert!(!is_needless(&long, |it| it.script.push(poor)));
}

#[test]
fn a_relays_stated_cause_must_be_the_one_that_the_record_shows() {
    let is_found = |stays: &[(i64, i64)], t: i64, cause: &str| {
        is_needless(stays, |it| {
            it.line("published")["t"] = t.into();
            let txid = it.line("published")["txid"].clone();
            it.history.push(json!({"t": 130_000, "ev": "cause", "txid": txid, "cause": cause}));
        })
    };
    let (mid_claim, other) = ("its phone vanished in mid-claim", "the relay is retired");
    for (stays, t) in [(&[VANISHED][..], 30_000), (&[VANISHED, BACK], 120_000)] {
        assert!(!is_found(stays, t, mid_claim));
        assert!(is_found(stays, t, other));
    }
    assert!(is_found(&[VANISHED], 20_000, mid_claim));
}

/// As when a relay takes an unused top-up back.
#[test]
fn a_close_with_no_lock_on_a_sleeper_is_needless_at_its_deadline_too() {
    let is_found_at = |t: i64| {
        is_needless(&[VANISHED], |it| {
            it.chain[1].1.output.pop();
            it.line("published")["txid"] = json!(it.chain[1].1.compute_txid());
            it.line("published")["t"] = t.into();
        })
    };
    assert!(is_found_at(20_000));
    assert!(is_found_at(30_000), "it passes for a close in mid-claim");
}
