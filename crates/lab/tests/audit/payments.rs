//! Planted faults in payments and balances.

use serde_json::json;
use tallyfern_lab::audit::Kind::*;

use crate::run::{Run, at, balance};

#[test]
fn an_honest_run_is_clean() {
    Run::clean().finds(&[]);
    let counts = Run::clean().audit().counts;
    assert_eq!((counts.payments, counts.delivered, counts.refunded, counts.rejected), (3, 1, 1, 1));
}

#[test]
fn every_payment_has_exactly_one_outcome() {
    Run::clean().without(json!({"ev": "rejected"})).finds(&[NoOutcome]);
    Run::clean().repeat(json!({"ev": "delivered"})).finds(&[TwoOutcomes]);
    let also = at(302.0, json!({"ev": "refunded", "id": 1, "decided": 100}));
    Run::clean().with(also).finds(&[TwoOutcomes]);
}

#[test]
fn a_saved_payment_is_never_lost() {
    let lost = Run::clean().without(json!({"ev": "refunded"}));
    lost.finds(&[SavedThenLost]);
    lost.with(at(9.0, json!({"ev": "rejected", "id": 2, "reason": ""}))).finds(&[SavedThenLost]);
}

#[test]
fn only_a_restore_and_a_breach_together_leave_a_payment_elsewhere() {
    let unproved = || Run::clean().edit(json!({"ev": "refunded"}), json!({"ev": "elsewhere"}));
    let restart = |disk| json!({"t": 9000, "op": "restart", "phone": 0, "disk": disk});
    let breach = json!({"ev": "published", "phone": 0, "by": "relay", "state": 1, "revoked": true});
    let robbed = || unproved().with(at(8.0, breach.clone()));
    let is_lost = |run: Run| run.audit().found.kinds().contains(&SavedThenLost);
    assert!(is_lost(unproved().scripted(restart("empty"))));
    assert!(is_lost(robbed().scripted(restart("kept"))));
    assert!(!is_lost(robbed().scripted(restart("empty"))));
    assert!(robbed().scripted(restart("empty")).audit().found.kinds().contains(&Shortfall));
    let of_later_channel = (unproved().with(at(80.0, breach.clone())).scripted(restart("empty")))
        .scripted(json!({"t": 5000, "op": "close", "phone": 0}))
        .with(at(20.0, json!({"ev": "opened", "phone": 0, "relay": 0})));
    assert!(is_lost(of_later_channel));
    let paid = Run::clean().edit(json!({"ev": "delivered"}), json!({"ev": "elsewhere"}));
    assert!(paid.audit().found.kinds().contains(&ReceivedNotDelivered));
}

#[test]
fn money_is_received_once_by_its_payee_in_full() {
    let received = || json!({"ev": "received"});
    Run::clean().repeat(received()).finds(&[ReceivedTwice, WrongBalance]);
    for wrong in [json!({"phone": 2}), json!({"amount": 99})] {
        Run::clean().edit(received(), wrong).finds(&[WrongPayeeOrAmount, WrongBalance]);
    }
}

#[test]
fn received_and_delivered_go_together() {
    let refunded = json!({"ev": "refunded", "decided": 100});
    let both = Run::clean().edit(json!({"ev": "delivered"}), refunded);
    both.finds(&[ReceivedNotDelivered, WrongBalance]);
    let gift = at(11.0, json!({"ev": "received", "id": 3, "phone": 1, "amount": 5000}));
    Run::clean().with(gift).finds(&[ReceivedNotDelivered, WrongBalance]);
    let unpaid = Run::clean().without(json!({"ev": "received"}));
    unpaid.finds(&[DeliveredNotReceived, Missed, WrongBalance]);
}

#[test]
fn only_an_outage_at_the_expiry_excuses_a_late_outcome() {
    let decided = |height| Run::clean().edit(json!({"ev": "refunded"}), json!({"decided": height}));
    decided(42).finds(&[]);
    let late = || decided(60);
    late().finds(&[DecidedLate]);
    late().outage(&["relay-0"], 20.0, 118.0).finds(&[Shortfall]);
    late().outage(&["relay-0.0", "relay-0.2"], 20.0, 118.0).finds(&[Shortfall]);
    late()
        .fault(20.0, "pause", &["relay-0"])
        .fault(118.0, "resume", &["relay-0"])
        .finds(&[Shortfall]);
    late().outage(&["relay-0.0"], 20.0, 118.0).finds(&[DecidedLate]);
    late().outage(&["relay-1"], 20.0, 118.0).finds(&[DecidedLate]);
    late().outage(&["relay-0"], 20.0, 30.0).finds(&[DecidedLate]);
    late().outage(&["relay-0"], 100.0, 118.0).finds(&[DecidedLate]);
    // A restarted replica cannot vote while another is dead, unless the two had become a pair.
    let without_one = || late().outage(&["relay-0.0"], 20.0, 118.0);
    without_one().outage(&["relay-0.1"], 30.0, 31.0).finds(&[Shortfall]);
    without_one().outage(&["relay-0.1"], 33.0, 34.0).finds(&[DecidedLate]);
    // A pair needs both its members until the third is back.
    let paused_until =
        |t| late().fault(5.0, "pause", &["relay-0.0"]).fault(t, "resume", &["relay-0.0"]);
    paused_until(21.0).outage(&["relay-0.1"], 20.0, 118.0).finds(&[Shortfall]);
    paused_until(19.0).outage(&["relay-0.1"], 20.0, 118.0).finds(&[DecidedLate]);
    paused_until(21.0).outage(&["relay-0.1"], 13.0, 118.0).finds(&[DecidedLate]);

    let split = |sides| {
        let line = json!({"ev": "fault", "op": "partition", "nodes": sides});
        late().with(at(20.0, line)).fault(118.0, "heal", &[])
    };
    split(json!([["relay-0"], ["chain"]])).finds(&[Shortfall]);
    let sides =
        json!({"nodes": ["relay-0", "chain"], "sides": [["relay-0", "chain"], ["relay-1"]]});
    split(json!([])).edit(json!({"op": "partition"}), sides).finds(&[DecidedLate]);
    split(json!([["relay-0.0"], ["relay-0.1"], ["relay-0.2"]])).finds(&[Shortfall]);
    split(json!([["relay-0.0"], ["relay-0.1", "relay-0.2", "chain"]])).finds(&[DecidedLate]);
}

#[test]
fn the_chains_replicas_excuse_a_late_outcome_only_without_a_majority() {
    let late = || {
        let mut run = Run::clean().edit(json!({"ev": "refunded"}), json!({"decided": 60}));
        run.script[0]["world"]["chain_replicas"] = json!(3);
        run
    };
    late().outage(&["chain.0", "chain.2"], 20.0, 118.0).finds(&[Shortfall]);
    for from_s in [20.0, 83.0] {
        late().outage(&["chain.0"], from_s, 118.0).finds(&[DecidedLate]);
    }
    let cut_from = |replicas: &[&str]| {
        let line = json!({"ev": "fault", "op": "partition", "nodes": [["relay-0"], replicas]});
        late().with(at(20.0, line)).fault(118.0, "heal", &[])
    };
    cut_from(&["chain"]).finds(&[Shortfall]);
    cut_from(&["chain.0", "chain.1"]).finds(&[DecidedLate]);
}

#[test]
fn a_payee_who_first_wakes_past_the_cutoff_is_not_paid() {
    let cutoff = |height: i32| {
        Run::clean().edit(json!({"ev": "saved"}), json!({"cutoff": height, "expiry": height + 30}))
    };
    cutoff(5).finds(&[]);
    cutoff(4).finds(&[DeliveredPastCutoff]);
    // Coverage before the payer could have locked does not count.
    let early = |ev| json!({"ev": ev, "phone": 1});
    let run = cutoff(4).with(at(1.0, early("online"))).with(at(2.0, early("offline")));
    run.finds(&[DeliveredPastCutoff]);
}

#[test]
fn a_cutoff_must_fit_the_worlds_margins() {
    for cutoff in [99, 101] {
        Run::clean().edit(json!({"ev": "saved"}), json!({"cutoff": cutoff})).finds(&[BadHistory]);
    }
}

#[test]
fn a_refund_before_the_cutoff_needs_a_closed_channel() {
    let early = || Run::clean().edit(json!({"ev": "refunded"}), json!({"decided": 8}));
    early().finds(&[RefundedEarly]);
    early().scripted(json!({"t": 9000, "op": "close", "phone": 2})).finds(&[]);
    early().scripted(json!({"t": 99_000, "op": "close", "phone": 2})).finds(&[RefundedEarly]);
}

/// The payee has coverage from 10 s to 70 s.
fn paid_at(s: f64) -> Run {
    Run::clean().edit(json!({"ev": "received"}), at(s, json!({})))
}

#[test]
fn thirty_seconds_of_coverage_before_the_cutoff_get_a_payee_paid() {
    paid_at(40.0).finds(&[]);
    paid_at(40.1).finds(&[Missed]);
    paid_at(69.0).edit(json!({"ev": "saved"}), json!({"cutoff": 18, "expiry": 48})).finds(&[]);
    let payer = |ev| json!({"ev": ev, "phone": 0});
    let saved_later =
        paid_at(69.0).with(at(44.0, payer("online"))).with(at(46.0, payer("offline")));
    saved_later.edit(json!({"ev": "saved"}), at(45.0, json!({}))).finds(&[]);
    let blink = |ev| at(39.0, json!({"ev": ev, "phone": 1}));
    paid_at(68.0).with(blink("offline")).with(blink("online")).finds(&[]);
}

#[test]
fn a_miss_is_a_shortfall_if_faults_left_no_clear_thirty_seconds() {
    let towers = ["tower-0", "tower-1", "tower-4", "tower-5"];
    for nodes in [&["relay-0"][..], &["relay-1"], &["chain"], &towers] {
        let audit = paid_at(69.0).outage(nodes, 20.0, 35.0).audit();
        assert_eq!((audit.counts.missed, audit.found.kinds()), (1, vec![Shortfall]), "{nodes:?}");
        paid_at(69.0).outage(nodes, 20.0, 21.0).finds(&[Missed]);
        paid_at(69.0).outage(nodes, 45.0, 60.0).finds(&[Missed]);
    }
    paid_at(69.0).outage(&["relay-0.0", "relay-1.2", "tower-0"], 5.0, 60.0).finds(&[Missed]);
    paid_at(69.0).fault(5.0, "partition", &["relay-0", "relay-1"]).finds(&[Shortfall]);
    let delay =
        |ms| json!({"ev": "fault", "op": "delay", "nodes": ["relay-0", "relay-1"], "ms": ms});
    paid_at(69.0).with(at(5.0, delay(20_000))).finds(&[Shortfall]);
    paid_at(69.0).with(at(5.0, delay(100))).finds(&[Missed]);
    let wake = json!({"t": 10_000, "op": "wake", "phone": 1, "rtt_ms": 9000});
    paid_at(69.0).scripted(wake).finds(&[Shortfall]);
    paid_at(69.0).scripted(json!({"t": 39_500, "op": "restart", "phone": 1})).finds(&[Shortfall]);
    paid_at(69.0).scripted(json!({"t": 12_000, "op": "restart", "phone": 1})).finds(&[Missed]);
}

#[test]
fn no_miss_is_excused_while_one_group_has_its_quorum() {
    let outage = |towers: &[&str]| paid_at(69.0).outage(towers, 5.0, 60.0);
    outage(&["tower-0", "tower-1", "tower-2", "tower-3"]).finds(&[Missed]);
    outage(&["tower-0", "tower-1", "tower-2", "tower-3", "tower-4"]).finds(&[Missed]);
    outage(&["tower-0", "tower-1", "tower-4", "tower-5"]).finds(&[Shortfall]);
}

#[test]
fn only_a_link_worse_than_the_promise_names_excuses_a_miss() {
    let on = |mut link: serde_json::Value| {
        (link["t"], link["op"], link["phone"]) = (json!(10_000), json!("wake"), json!(1));
        paid_at(69.0).scripted(link)
    };
    on(json!({"rtt_ms": 3000, "kbit_s": 8, "loss_percent": 10, "fade_ms": 1000})).finds(&[Missed]);
    on(json!({"udp": false, "mtu": 576, "fade_ms": 5000})).finds(&[Missed]);
    on(json!({"rtt_ms": 3001})).finds(&[Shortfall]);
    on(json!({"kbit_s": 7})).finds(&[Shortfall]);
    on(json!({"loss_percent": 10.1})).finds(&[Shortfall]);
    on(json!({"loss_percent": 1, "fade_ms": 1001})).finds(&[Shortfall]);
}

#[test]
fn every_named_phone_has_a_balance_that_adds_up() {
    let idle = || json!({"ev": "balance", "phone": 2});
    Run::clean().without(idle()).finds(&[WrongBalance]);
    Run::clean().edit(idle(), json!({"channel": 999})).finds(&[WrongBalance]);
    Run::clean().edit(idle(), json!({"channel": u64::MAX, "onchain": 1001})).finds(&[WrongBalance]);
    Run::clean().edit(idle(), json!({"channel": 990, "penalty": -10})).finds(&[WrongBalance]);
    Run::clean().edit(idle(), json!({"channel": 0, "onchain": 900, "chain_fees": 100})).finds(&[]);
    Run::clean().edit(json!({"ev": "saved"}), json!({"fee": 3})).finds(&[WrongBalance]);
}

#[test]
fn a_history_that_does_not_fit_its_script_fails() {
    let stranger = at(9.0, json!({"ev": "refunded", "id": 9, "decided": 1}));
    Run::clean().with(stranger).finds(&[BadHistory]);
    Run::clean().with(balance(4, 1000)).finds(&[BadHistory]);
    Run::clean().repeat(json!({"ev": "balance"})).finds(&[BadHistory]);
    Run::clean().without(json!({"ev": "drain"})).finds(&[BadHistory]);
    Run::clean().without(json!({"ev": "saved", "id": 2})).finds(&[BadHistory]);
}

#[test]
fn only_a_restore_in_between_lets_a_wallet_say_saved_again() {
    let saved = json!({"ev": "saved", "id": 2, "expiry": 42, "cutoff": 12, "fee": 1});
    let again = |t: i64, disk| {
        let restart = json!({"t": t, "op": "restart", "phone": 0, "disk": disk});
        Run::clean().with(at(5.5, saved.clone())).scripted(restart)
    };
    again(5000, "empty").finds(&[]);
    again(5000, "kept").finds(&[BadHistory]);
    again(5600, "empty").finds(&[BadHistory]);
    let other_terms =
        again(5000, "empty").edit(json!({"ev": "saved", "t": 5500}), json!({"fee": 2}));
    other_terms.finds(&[BadHistory]);
}

#[test]
fn a_wallet_has_news_only_with_coverage_and_of_what_has_happened() {
    let moved = |ev: &str, s| Run::clean().edit(json!({"ev": ev}), at(s, json!({})));
    for (ev, s) in [("received", 9.0), ("saved", 6.1), ("delivered", 299.0), ("refunded", 5.0)] {
        moved(ev, s).finds(&[BadHistory]);
    }
    let mut tapped_later = Run::clean();
    tapped_later.script[1..4].iter_mut().for_each(|pay| pay["t"] = json!(4550));
    tapped_later.finds(&[BadHistory]);
}

#[test]
fn a_payer_with_thirty_seconds_of_coverage_hears_its_outcome() {
    // It has coverage from 100 s to 150 s, long after both payments were decided.
    let told_at = |s| {
        let edge = |ev| json!({"ev": ev, "phone": 0});
        let run = Run::clean().with(at(100.0, edge("online"))).with(at(150.0, edge("offline")));
        let run = run.edit(json!({"ev": "delivered"}), at(101.0, json!({})));
        run.edit(json!({"ev": "refunded"}), at(s, json!({})))
    };
    told_at(130.0).finds(&[]);
    told_at(130.1).finds(&[PayerNotTold]);
    let late = || told_at(301.0);
    late().finds(&[PayerNotTold]);
    late().outage(&["relay-0"], 110.0, 115.0).finds(&[Shortfall]);
    late().outage(&["relay-1"], 110.0, 115.0).finds(&[PayerNotTold]);
    let restart = |t: i64| json!({"t": t, "op": "restart", "phone": 0});
    late().scripted(restart(125_000)).finds(&[Shortfall]);
    late().scripted(restart(110_000)).finds(&[PayerNotTold]);
    let close = json!({"t": 50_000, "op": "close", "phone": 0});
    late().scripted(close).finds(&[Shortfall]);
    let wake = json!({"t": 100_000, "op": "wake", "phone": 0, "rtt_ms": 9000});
    late().scripted(wake).finds(&[Shortfall]);
}

#[test]
fn a_flood_of_violations_is_counted_in_full_and_listed_in_part() {
    let pay = |id| json!({"t": 0, "op": "pay", "id": id, "from": 0, "to": 1, "amount": 1});
    let audit = (10..510).fold(Run::clean(), |run, id| run.scripted(pay(id))).audit();
    let shown = audit.to_string();
    assert_eq!(audit.violations(), 500);
    assert!(shown.contains("payment 10: never saved") && shown.lines().count() < 20, "{shown}");
}

#[test]
fn a_payees_close_excuses_a_wait_only_until_its_next_channel_opens() {
    let closed = |s| paid_at(s).scripted(json!({"t": 1000, "op": "close", "phone": 1}));
    let opened = || at(20.0, json!({"ev": "opened", "phone": 1, "relay": 0}));
    let reopened = |s| closed(s).with(opened());
    closed(69.0).finds(&[Shortfall]);
    reopened(50.0).finds(&[Shortfall]);
    reopened(50.1).finds(&[Missed]);
    reopened(69.0).outage(&["relay-0"], 15.0, 60.0).finds(&[Shortfall]);
    // Its old relay's help is needed only if the payee could have been in mid-claim there.
    let old_relay_out = |run: Run| run.outage(&["relay-1"], 15.0, 60.0);
    old_relay_out(reopened(69.0)).finds(&[Shortfall]);
    old_relay_out(reopened(69.0).edit(json!({"ev": "online", "phone": 1}), at(14.0, json!({}))))
        .finds(&[Missed]);
}

#[test]
fn a_close_in_mid_claim_excuses_no_more_than_another() {
    let close = json!({"ev": "published", "phone": 1, "by": "relay", "state": 1, "revoked": false});
    let opened = json!({"ev": "opened", "phone": 1, "relay": 1});
    let reopened = |s| paid_at(s).with(at(15.0, close.clone())).with(at(20.0, opened.clone()));
    reopened(50.0).finds(&[Shortfall]);
    reopened(50.1).finds(&[Missed]);
}

#[test]
fn a_payers_close_excuses_only_the_payments_that_it_made_before_its_next_channel() {
    let closed = || paid_at(69.0).scripted(json!({"t": 0, "op": "close", "phone": 0}));
    let opened = || at(1.0, json!({"ev": "opened", "phone": 0, "relay": 0}));
    closed().with(opened()).finds(&[Shortfall]);
    let mut later = closed().with(opened());
    later.script.iter_mut().filter(|it| it["id"] == 1).for_each(|it| it["t"] = json!(2000));
    later.script[1..].sort_by_key(|line| line["t"].as_i64());
    later.finds(&[Missed]);
}
