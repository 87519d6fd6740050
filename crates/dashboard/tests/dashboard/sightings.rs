//! The page shows no wait, and no sign of health, that nobody has seen.

use tallyfern_admin::{
    Breach, BreachLog, BreachOutcome, Fault, Paid, Role, Shortage, Tally, Waiting,
};
use tallyfern_wire::directory::RelayStatus as Listing;
use tallyfern_wire::{RelayId, Tag};

use crate::health::page_of;
use crate::nodes::Nodes;
use crate::{get, wait_for};

#[test]
fn users_are_said_to_be_paid_only_while_phones_reach_each_relay_that_has_any() {
    let nodes = Nodes::start(2, 1);
    let service = |last_phone_ms, channels| {
        nodes.edit_leader("relay-1.0", |it| {
            (it.phones_online, it.last_phone_ms, it.channels) = (0, last_phone_ms, channels)
        });
        let diagnosis = nodes.diagnosis();
        assert!(diagnosis.is_well() && !diagnosis.is_urgent());
        diagnosis.service.to_string()
    };
    assert_eq!(service(Some(60_000), 5), "Users are being paid.");
    assert_eq!(service(None, 0), "Users are being paid.");
    assert!(service(Some(420_000), 5).ends_with("no phone has reached relay-1 for 7 min."));
    nodes.edit_leader("relay-0.0", |it| (it.phones_online, it.channels) = (0, 0));
    assert!(service(None, 0).starts_with("It is not known whether users are paid"));
}

#[test]
fn a_phone_that_has_left_shows_neither_that_users_are_paid_nor_that_they_are_not() {
    let nodes = Nodes::start(1, 1);
    nodes.edit_leader("relay-0.0", |it| it.phones_gave_up = Waiting { phones: 90, payments: 90 });
    assert_eq!(nodes.diagnosis().service.paid, Paid::Unknown);
    let page = page_of(&nodes);
    assert!(page.contains("may not be paid") && !page.contains("All is well"), "{page}");
}

#[test]
fn rejections_for_funds_name_the_poor_relay() {
    let nodes = Nodes::start(2, 1).in_sites();
    let shortage = Shortage { at: RelayId(1), payments: 12, smallest: 100 };
    nodes.edit_leader("relay-0.0", |it| it.shortages = vec![shortage]);
    let diagnosis = nodes.diagnosis();
    assert!(diagnosis.service.to_string().ends_with("new payments are rejected at relay-0."));
    let first = &diagnosis.findings()[0];
    assert!(first.fault == Fault::Rejecting && first.action.contains("deploy fund relay-1 "));
}

#[test]
fn a_relay_that_has_got_money_is_not_advised_more_while_another_lacks_it() {
    let nodes = Nodes::start(2, 1).in_sites();
    let shortages = [0, 1].map(|at| Shortage { at: RelayId(at), payments: 2, smallest: 100 });
    nodes.edit_leader("relay-0.0", |it| it.shortages = shortages.into());
    let diagnosis = nodes.diagnosis();
    let first = &diagnosis.findings()[0];
    assert!(first.problems[1].starts_with("relay-0 lacked funds"), "{first:?}");
    assert!(first.action.contains("deploy fund relay-1 "), "{first:?}");
}

#[test]
fn phones_that_wait_or_have_given_up_are_in_the_p99() {
    let nodes = Nodes::start(1, 1);
    let dashboard = nodes.dashboard();
    wait_for("All is well", || get(&dashboard.link).1);
    nodes.edit_leader("relay-0.0", |it| it.waits_in_vain.record_many(25_000, 1_000_000));
    wait_for("&gt; 10.0 s</td>", || get(&dashboard.link).1);
    nodes.edit_leader("relay-0.0", |it| it.phones_waiting.phones = 1_000_000);
    assert!(page_of(&nodes).contains("<strong>&gt; 10.0 s"));
}

#[test]
fn unspent_notes_are_no_held_payments() {
    let nodes = Nodes::start(1, 1);
    nodes.edit_leader("relay-0.0", |it| {
        it.held.truncate(1);
        it.notes = Tally { count: 30, amount: 75_000 };
    });
    let page = page_of(&nodes);
    assert!(page.contains("worth 0<") && page.contains("30 unspent notes"), "{page}");
}

#[test]
fn a_breach_is_no_problem_once_its_relay_is_drained() {
    let (nodes, mut log) = (Nodes::start(2, 1), BreachLog::default());
    let outcome = BreachOutcome::Penalized;
    log.note(Breach { tag: Tag([1; 16]), height: 900, penalty: 5, outcome });
    nodes.edit_leader("relay-1.0", |it| it.own_breaches = log.summary());
    let dashboard = nodes.dashboard();
    wait_for("has published an old state", || get(&dashboard.link).1);
    nodes.edit_leader("relay-1.0", |it| it.own_breaches = Default::default());
    ["relay-1.0", "relay-1.1", "relay-1.2"].iter().for_each(|node| {
        nodes.edit(node, |role| {
            let Role::Relay(replica) = role else { unreachable!() };
            replica.listed_as = Listing::Draining;
        })
    });
    wait_for("All is well", || get(&dashboard.link).1);
}
