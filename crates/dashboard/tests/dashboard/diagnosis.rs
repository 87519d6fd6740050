//! An operator learns who is not paid, and the cause before its symptoms.

use tallyfern_admin::{Fault, Paid, Peer, Role, Waiting};
use tallyfern_wire::RelayId;
use tallyfern_wire::directory::RelayStatus as Listing;

use crate::health::{edit_tower, page_of};
use crate::nodes::Nodes;

fn faults(nodes: &Nodes) -> Vec<Fault> {
    nodes.diagnosis().findings().iter().map(|finding| finding.fault).collect()
}

fn peer(relay: u16) -> Peer {
    let relay = RelayId(relay);
    Peer { relay, is_linked: true, should_serve: true, open_trunks: 1, spare: 0, owed: 0 }
}

#[test]
fn a_lost_host_and_then_its_site_come_first_while_users_are_still_paid() {
    let mut nodes = Nodes::start(2, 2).in_sites();
    nodes.stop("relay-0.1");
    nodes.edit_leader("relay-0.0", |it| it.replicas_in_step = 2);
    assert_eq!(faults(&nodes), [Fault::NodeDown, Fault::NoSlack]);
    assert!(nodes.problems()[0].ends_with("on host a1"));

    nodes.stop("tower-1");
    assert_eq!(faults(&nodes), [Fault::HostDown, Fault::NoSlack]);
    assert!(nodes.problems()[0].starts_with("host a1 in site north is down"));

    ["relay-1.1", "tower-4"].into_iter().for_each(|node| nodes.stop(node));
    assert_eq!(faults(&nodes), [Fault::SiteDown, Fault::NoSlack]);
    let diagnosis = nodes.diagnosis();
    assert!(diagnosis.findings()[0].problems[0].starts_with("site north is down"));
    assert!(diagnosis.findings()[0].action.contains("replace-site"));
    assert!(diagnosis.service.paid == Paid::Everybody && !diagnosis.is_urgent());
}

#[test]
fn a_silent_chain_is_blamed_and_the_towers_that_lack_it_are_not() {
    let mut nodes = Nodes::start(1, 1);
    nodes.stop("chain");
    nodes.edit_leader("relay-0.0", |it| it.is_fresh = false);
    (0..3).for_each(|at| edit_tower(&nodes, &format!("tower-{at}"), |it| it.is_fresh = false));
    assert_eq!(faults(&nodes), [Fault::ChainDown, Fault::WithoutChain]);
    assert_eq!(nodes.diagnosis().service.to_string(), "Nobody is being paid.");
}

#[test]
fn a_cut_between_relays_is_urgent_and_says_whose_payments_wait() {
    let nodes = Nodes::start(2, 1);
    nodes.edit_leader("relay-1.0", |it| {
        it.peers = vec![Peer { is_linked: false, owed: 700, ..peer(0) }]
    });
    let diagnosis = nodes.diagnosis();
    assert!(diagnosis.is_urgent());
    assert!(diagnosis.service.to_string().ends_with("payments wait between relay-0 and relay-1."));
}

#[test]
fn a_relay_that_has_ended_is_not_missed_though_it_is_silent_or_has_old_disks() {
    let mut nodes = Nodes::start(3, 1);
    nodes.edit_leader("relay-0.0", |it| it.peers = vec![Peer { should_serve: false, ..peer(1) }]);
    (0..3).for_each(|at| nodes.stop(&format!("relay-1.{at}")));
    nodes.edit_leader("relay-2.0", |it| it.old_disks = Some("a tower says so".into()));
    nodes.edit("relay-2.0", |role| {
        let Role::Relay(replica) = role else { unreachable!() };
        (replica.listed_as, replica.directory_serial) = (Listing::Abandoned, 1);
    });
    assert!(!nodes.diagnosis().is_urgent());
    let page = page_of(&nodes);
    assert!(["1 of 1", ">retired<", ">abandoned<"].iter().all(|it| page.contains(it)), "{page}");
}

#[test]
fn what_no_node_can_tell_is_called_unknown() {
    let mut nodes = Nodes::start(1, 1);
    (0..3).for_each(|at| nodes.stop(&format!("tower-{at}")));
    assert!(page_of(&nodes).contains("<strong>unknown</strong>"));
    (0..3).for_each(|at| nodes.stop(&format!("relay-0.{at}")));
    assert_eq!(nodes.diagnosis().service.paid, Paid::Unknown);
}

#[test]
fn a_detour_is_no_problem_and_is_not_called_well() {
    let nodes = Nodes::start(1, 1);
    nodes.edit_leader("relay-0.0", |it| {
        it.detours = vec!["reaches tower-1 through replica 2".into()]
    });
    let page = page_of(&nodes);
    assert!(page.contains("relay-0.0 reaches tower-1 through") && !page.contains("All is well"));
    assert!(nodes.problems().is_empty());
}

#[test]
fn phones_that_wait_at_a_relay_that_serves_are_counted_unless_they_are_few() {
    let nodes = Nodes::start(1, 1);
    nodes.edit_leader("relay-0.0", |it| it.phones_waiting = Waiting { phones: 1, payments: 700 });
    assert!(nodes.diagnosis().is_well());
    nodes.edit_leader("relay-0.0", |it| it.phones_online = 2);
    assert_eq!(faults(&nodes), [Fault::PhonesWaiting]);
    assert!(
        page_of(&nodes).contains("not being paid: 1 phone waiting over 10 s for 700 payments.")
    );
}

#[test]
fn a_network_that_outgrows_its_chain_is_warned_while_users_are_still_paid() {
    let nodes = Nodes::start(2, 1);
    let grow = |used_slots, channels| {
        nodes.edit("chain", |role| {
            let Role::Chain(chain) = role else { unreachable!() };
            chain.used_slots = used_slots;
        });
        nodes.edit_leader("relay-1.0", |it| it.channels = channels);
        nodes.problems()
    };
    assert!(grow(999, 1_800_000).is_empty());
    let warnings = [
        "top-ups and other transactions take 50% of the chain's slots",
        "relay-1 has 1800001 channels, and a penalty window only 3600000 slots",
    ];
    assert_eq!(grow(1000, 1_800_001), warnings);
    assert!(!nodes.diagnosis().is_urgent() && nodes.would_restart("relay-1.1"));
}

#[test]
fn trouble_is_buried_neither_among_sound_nodes_nor_under_detours() {
    let mut nodes = Nodes::start(3, 2);
    ["relay-2.0", "tower-5"].into_iter().for_each(|node| nodes.stop(node));
    nodes.edit_leader("relay-0.0", |it| {
        it.detours = (0..150).map(|at| format!("reaches tower-{at} through replica 2")).collect()
    });
    let page = page_of(&nodes);
    let place = |id| page.find(&format!("id=\"{id}\"")).unwrap();
    assert!(["relay-2", "relay-0", "relay-1", "group-1", "group-0"].map(place).is_sorted());
    assert!(page.matches("through replica").count() == 3 && page.contains("and 147 more"));
}

#[test]
fn a_chain_that_all_but_one_tower_follow_is_not_to_be_stopped() {
    let nodes = Nodes::start(1, 1);
    edit_tower(&nodes, "tower-0", |it| (it.chain_lacks_blocks, it.is_fresh) = (true, false));
    let diagnosis = nodes.diagnosis();
    assert!(diagnosis.service.paid == Paid::Everybody && !diagnosis.is_well());
    let stops_chain = diagnosis.findings().iter().any(|it| it.action.starts_with("Stop the chain"));
    assert!(!stops_chain, "the sound chain is blamed");
    assert_eq!(diagnosis.findings()[0].fault, Fault::TowerOfAnotherChain);
    edit_tower(&nodes, "tower-1", |it| (it.chain_lacks_blocks, it.is_fresh) = (true, false));
    assert_eq!(nodes.diagnosis().findings()[0].fault, Fault::ChainLacksBlocks);
}
