//! Each stated effect is true of the whole network, and no advice destroys data.

use tallyfern_admin::{Fault, Paid, Peer, Remains, Role};
use tallyfern_wire::RelayId;
use tallyfern_wire::directory::RelayStatus as Listing;

use crate::health::page_of;
use crate::nodes::Nodes;

/// Its first replica is left alone, and so stops leading.
fn stop_two_replicas(nodes: &mut Nodes, relay: &str) {
    [1, 2].into_iter().for_each(|at| nodes.stop(&format!("{relay}.{at}")));
    nodes.edit(&format!("{relay}.0"), |role| {
        let Role::Relay(replica) = role else { unreachable!() };
        (replica.leader, replica.is_ready) = (None, false);
    });
}

fn list_without_slack(nodes: &mut Nodes, listing: Listing) {
    nodes.stop("relay-1.2");
    for name in ["relay-1.0", "relay-1.1"] {
        nodes.edit(name, |role| {
            let Role::Relay(replica) = role else { unreachable!() };
            replica.listed_as = listing;
        });
    }
    nodes.edit_leader("relay-1.0", |it| {
        (it.replicas_in_step, it.remains) = (2, Some(Remains::default()))
    });
}

#[test]
fn with_two_replicas_down_no_advice_is_to_empty_them() {
    let mut nodes = Nodes::start(1, 1).in_sites();
    stop_two_replicas(&mut nodes, "relay-0");
    for towers in [&[][..], &["tower-1", "tower-2"]] {
        towers.iter().for_each(|tower| nodes.stop(tower));
        let page = page_of(&nodes);
        assert!(page.contains("Never empty two"), "{page}");
        for wrong in
            ["an empty one", "replace-site", "No money is lost", "does its work", "sites carry"]
        {
            assert!(!page.contains(wrong), "{wrong}: {page}");
        }
    }
}

#[test]
fn what_stops_payments_comes_first_and_the_last_sound_replica_is_not_blamed() {
    let mut nodes = Nodes::start(2, 1);
    ["tower-0", "relay-0.2"].into_iter().for_each(|node| nodes.stop(node));
    stop_two_replicas(&mut nodes, "relay-1");
    let (diagnosis, page) = (nodes.diagnosis(), page_of(&nodes));
    assert!(nodes.problems()[0].starts_with("relay-1.1 does not answer"));
    assert!(page.contains("relay-1.2 does not answer") && !page.contains("Users notice nothing"));
    assert!(diagnosis.findings().iter().all(|it| it.fault != Fault::NodeUnwell));
}

#[test]
fn users_are_not_said_to_be_paid_beside_a_lost_quorum() {
    for silent in [&["chain"][..], &["tower-0", "tower-1"]] {
        let mut nodes = Nodes::start(1, 1);
        silent.iter().for_each(|node| nodes.stop(node));
        assert_eq!(nodes.diagnosis().service.paid, Paid::Unknown);
    }
}

#[test]
fn a_command_names_its_site_or_relay() {
    let mut nodes = Nodes::start(1, 1).in_sites();
    ["relay-0.1", "tower-1"].into_iter().for_each(|node| nodes.stop(node));
    nodes.edit_leader("relay-0.0", |it| it.liquidity.is_short = true);
    let page = page_of(&nodes);
    for command in ["deploy replace-site north<", "deploy fund relay-0 1000000000<"] {
        assert!(page.contains(command), "{page}");
    }
}

#[test]
fn a_retired_relay_that_holds_nothing_can_stop_no_payment() {
    let mut nodes = Nodes::start(2, 1);
    list_without_slack(&mut nodes, Listing::Retired);
    assert!(nodes.diagnosis().findings().iter().map(|it| it.fault).eq([Fault::NodeDown]));
}

#[test]
fn a_relays_row_says_that_it_drains_and_counts_no_trunk_as_a_channel() {
    let mut nodes = Nodes::start(2, 1);
    list_without_slack(&mut nodes, Listing::Draining);
    let relay = RelayId(0);
    let peer =
        Peer { relay, is_linked: true, should_serve: true, open_trunks: 2, spare: 0, owed: 0 };
    nodes.edit_leader("relay-1.0", |it| (it.channels, it.peers) = (7779, vec![peer]));
    let page = page_of(&nodes);
    assert!(page.contains("draining, no slack") && page.contains("<td>7,777</td>"), "{page}");
}

#[test]
fn with_two_stores_lost_the_last_copy_is_guarded_and_the_way_out_is_named() {
    let nodes = Nodes::start(1, 1);
    for at in 0..3 {
        nodes.edit(&format!("relay-0.{at}"), |role| {
            let Role::Relay(replica) = role else { unreachable!() };
            (replica.leader, replica.is_ready) = (None, false);
            if at > 0 {
                (replica.is_recovering, replica.height) = (true, 0);
            }
        });
    }
    let diagnosis = nodes.diagnosis();
    let first = &diagnosis.findings()[0];
    let lost = "relay-0.1 and relay-0.2 have lost their stores, and relay-0.0 has the only copy";
    assert_eq!(first.problems, [lost]);
    assert!(
        ["Keep the disk", "recover relay-0`", "for good"]
            .iter()
            .all(|it| first.action.contains(it))
    );
    assert!(nodes.problems().iter().all(|it| !it.starts_with("relay-0.0")));
}

#[test]
fn beside_an_empty_replica_and_a_silent_one_the_ways_out_are_named() {
    let mut nodes = Nodes::start(1, 1);
    nodes.stop("relay-0.2");
    for at in 0..2 {
        nodes.edit(&format!("relay-0.{at}"), |role| {
            let Role::Relay(replica) = role else { unreachable!() };
            (replica.leader, replica.is_ready) = (None, false);
            if at == 1 {
                (replica.is_recovering, replica.height) = (true, 0);
            }
        });
    }
    let page = page_of(&nodes);
    for words in ["relay-0 lacks the stores of", "recover relay-0", "abandon --force"] {
        assert!(page.contains(words), "{words}: {page}");
    }
}

#[test]
fn only_a_node_that_copies_from_its_mates_is_to_be_waited_for() {
    let nodes = Nodes::start(1, 1);
    for (is_recovering, fault) in [(true, Fault::CatchingUp), (false, Fault::NodeUnwell)] {
        nodes.edit("relay-0.1", |role| {
            let Role::Relay(replica) = role else { unreachable!() };
            (replica.is_recovering, replica.is_ready) = (is_recovering, false);
        });
        assert_eq!(nodes.diagnosis().findings()[0].fault, fault);
    }
}

#[test]
fn advice_has_its_command_and_says_what_is_for_good() {
    let mut nodes = Nodes::start(2, 1).in_sites();
    nodes.stop("relay-0.1");
    nodes.edit_leader("relay-0.0", |it| it.first_own_breach = Some(900));
    nodes.edit_leader("relay-1.0", |it| it.old_disks = Some("a tower says so".into()));
    let page = page_of(&nodes);
    for words in [
        "deploy start relay-0.1<",
        "cannot be undone. For that, run <code>tallyfern deploy drain relay-0 ",
        "for good, and closes all its channels. For that, run <code>tallyfern deploy abandon relay-1 ",
    ] {
        assert!(page.contains(words), "{words}: {page}");
    }
}

#[test]
fn each_start_in_the_advice_covers_all_the_mates_that_are_down() {
    let mut nodes = Nodes::start(3, 1).in_sites();
    stop_two_replicas(&mut nodes, "relay-2");
    ["tower-1", "tower-2"].iter().for_each(|it| nodes.stop(it));
    nodes.edit_leader("relay-0.0", |it| it.reaches_no_group = true);
    let diagnosis = nodes.diagnosis();
    let started = diagnosis.findings().iter().filter_map(|it| {
        let mut names = Vec::from_iter(it.action.split_once("deploy start ")?.1.split([' ', '`']));
        names.pop();
        names.sort();
        Some(names.join(" "))
    });
    let all = "relay-2.1 relay-2.2 tower-1 tower-2";
    assert_eq!(Vec::from_iter(started), [all, "relay-2", "group-0"]);
}

#[test]
fn no_firewall_is_blamed_for_a_relay_that_is_down() {
    let mut nodes = Nodes::start(2, 1);
    stop_two_replicas(&mut nodes, "relay-1");
    let relay = RelayId(1);
    let peer =
        Peer { relay, is_linked: false, should_serve: true, open_trunks: 1, spare: 0, owed: 700 };
    nodes.edit_leader("relay-0.0", |it| it.peers = vec![peer]);
    assert!(!page_of(&nodes).contains("firewalls"));
}

#[test]
fn lost_sites_that_stop_payments_are_urgent_and_so_are_not_cut_to_three_lines() {
    let mut nodes = Nodes::start(1, 1).in_sites();
    for at in 0..3 {
        [format!("relay-0.{at}"), format!("tower-{at}")].iter().for_each(|it| nodes.stop(it));
    }
    nodes.stop("tower-1000");
    let diagnosis = nodes.diagnosis();
    let first = &diagnosis.findings()[0];
    assert!(first.fault == Fault::SiteDown && first.is_urgent);
    assert!(!page_of(&nodes).contains(" more, which"));
}
