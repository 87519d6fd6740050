//! Planted faults in breaches and their penalties.

use serde_json::json;
use tallyfern_lab::audit::Kind::*;

use crate::run::{Run, at};

/// Phone 1's relay cheats at height 50, and the window is 50 blocks.
pub fn breached() -> Run {
    let published =
        json!({"ev": "published", "phone": 1, "by": "relay", "state": 1, "revoked": true});
    let gain = json!({"channel": 0, "onchain": 1900, "chain_fees": 100, "penalty": 900});
    Run::clean()
        .scripted(json!({"t": 99_000, "op": "breach", "relay": 1, "channels": 1}))
        .with(at(10.5, json!({"ev": "tower_ack", "phone": 1, "state": 1, "tower": 3})))
        .with(at(10.5, json!({"ev": "tower_ack", "phone": 1, "state": 1, "tower": "tower-4"})))
        .with(at(100.0, published))
        .with(at(102.0, json!({"ev": "penalized", "phone": 1, "state": 1})))
        .edit(json!({"ev": "balance", "phone": 1}), gain)
}

fn unpunished() -> Run {
    breached().without(json!({"ev": "penalized"}))
}

#[test]
fn a_breach_is_penalized_within_the_window() {
    let counts = breached().audit().counts;
    assert_eq!((counts.breaches, counts.penalized, counts.force_closes), (1, 1, 0));
    let penalized = |s| breached().edit(json!({"ev": "penalized"}), at(s, json!({})));
    penalized(200.0).finds(&[]);
    penalized(202.0).finds(&[Unpunished]);
    unpunished().finds(&[Unpunished]);
}

#[test]
fn one_acknowledging_tower_that_runs_in_the_window_is_enough() {
    let both = ["tower-3", "tower-4"];
    unpunished().outage(&both, 90.0, 210.0).finds(&[]);
    unpunished().outage(&both, 90.0, 150.0).finds(&[Unpunished]);
    unpunished().outage(&both, 150.0, 210.0).finds(&[Unpunished]);
    unpunished().outage(&["tower-3"], 90.0, 210.0).finds(&[Unpunished]);
    let ack = || json!({"ev": "tower_ack"});
    unpunished().without(ack()).without(ack()).finds(&[Unpunished]);
}

#[test]
fn a_cheating_phone_or_trunk_is_penalized_with_no_tower() {
    let cheat = unpunished().edit(json!({"ev": "published"}), json!({"by": "phone", "state": 0}));
    let cheat = cheat.scripted(json!({"t": 99_000, "op": "cheat", "phone": 1}));
    cheat.finds(&[Unpunished]);
    cheat.outage(&["relay-1"], 90.0, 210.0).finds(&[]);
    let trunk =
        json!({"ev": "published", "trunk": [0, 1], "by": "relay", "state": 7, "revoked": true});
    let trunk = breached().with(at(100.0, trunk));
    trunk.finds(&[Unpunished]);
    trunk.with(at(104.0, json!({"ev": "penalized", "trunk": [0, 1], "state": 7}))).finds(&[]);
}

#[test]
fn honest_nodes_publish_no_revoked_state_and_suffer_no_penalty() {
    breached().edit(json!({"ev": "published"}), json!({"by": "phone"})).finds(&[WrongClose]);
    breached().edit(json!({"ev": "published"}), json!({"revoked": false})).finds(&[WrongClose]);
}

#[test]
fn a_closed_channel_needs_a_balance_even_if_the_script_never_names_it() {
    let close = json!({"ev": "published", "phone": 3, "by": "relay", "state": 0, "revoked": false});
    let run = Run::clean().with(at(50.0, close));
    run.finds(&[WrongBalance]);
    assert_eq!(run.audit().counts.force_closes, 1);
}
