//! States in which users are not served must never look well.

use std::sync::{Arc, Mutex};

use tallyfern_admin::{Breach, BreachLog, BreachOutcome, LeaderStatus, Outage, Role, TowerStatus};
use tallyfern_wire::directory::RelayStatus as Listing;
use tallyfern_wire::{GroupId, Tag, TowerId};

use crate::nodes::Nodes;
use crate::{get, wait_for};

/// The first page that has judged the nodes.
pub fn page_of(nodes: &Nodes) -> String {
    let dashboard = nodes.dashboard();
    wait_for("Relays serving", || get(&dashboard.link).1)
}

#[test]
fn a_relay_that_is_halted_retired_or_without_the_chain_is_not_counted_as_serving() {
    let nodes = Nodes::start(5, 1);
    nodes.edit_leader("relay-0.0", |it| it.old_disks = Some("a tower says so".into()));
    nodes.edit_leader("relay-1.0", |it| it.is_fresh = false);
    for at in 0..3 {
        nodes.edit(&format!("relay-2.{at}"), |role| {
            let Role::Relay(replica) = role else { unreachable!() };
            replica.listed_as = Listing::Retired;
        });
    }
    let page = page_of(&nodes);
    assert!(page.contains("2 of 4") && page.contains("no chain"), "{page}");
}

#[test]
fn a_relay_that_reaches_no_quorum_of_a_sound_group_is_a_problem() {
    let nodes = Nodes::start(2, 1);
    assert!(page_of(&nodes).contains("All is well"));
    nodes.edit_leader("relay-0.0", |it| it.towers_unreached = vec![TowerId(0)]);
    assert!(!page_of(&nodes).contains("reaches too few towers"));
    nodes.edit_leader("relay-1.0", |it| it.towers_unreached = vec![TowerId(0), TowerId(2)]);
    assert!(page_of(&nodes).contains("relay-1 reaches too few towers of group-0"));
}

#[test]
fn a_group_that_has_lost_its_records_is_a_problem() {
    let nodes = Nodes::start(1, 1);
    nodes.edit_leader("relay-0.0", |it| it.groups_emptied = vec![GroupId(0)]);
    assert!(page_of(&nodes).contains("relay-0 has found that group-0 has lost its records"));
}

#[test]
fn a_breach_that_no_tower_reports_is_shown_as_under_way() {
    let (nodes, mut log) = (Nodes::start(1, 1), BreachLog::default());
    log.note(Breach { tag: Tag([1; 16]), height: 900, penalty: 0, outcome: BreachOutcome::Open });
    nodes.edit_leader("relay-0.0", |it| it.own_breaches = log.summary());
    let page = page_of(&nodes);
    assert!(page.contains("0 of 1") && page.contains("1 under way"), "{page}");
}

#[test]
fn an_old_page_is_not_given_as_live() {
    let (nodes, pause) = (Nodes::start(1, 1), Arc::new(Mutex::new(())));
    let gate = pause.clone();
    let dashboard = nodes.dashboard_with(move || drop(gate.lock()));
    wait_for("All is well", || get(&dashboard.link).1);
    let paused = pause.lock().unwrap();
    wait_for("Asking the nodes", || get(&dashboard.link).1);
    drop(paused);
    wait_for("All is well", || get(&dashboard.link).1);
}

#[test]
fn an_amount_that_rounds_up_to_the_next_unit_is_shown_in_that() {
    let nodes = Nodes::start(1, 1);
    nodes.edit_leader("relay-0.0", |it| it.liquidity.coins = 999_999_999_000);
    assert!(!page_of(&nodes).contains("1000\u{a0}B"), "it is shown as 1000 B");
}

#[test]
fn every_view_shows_each_state_in_which_a_leader_does_not_serve() {
    type Change = fn(&mut LeaderStatus);
    let states: [(Outage, Change); 4] = [
        (Outage::OldDisks, |it| it.old_disks = Some("a tower says so".into())),
        (Outage::NoChain, |it| it.is_fresh = false),
        (Outage::NoWitness, |it| it.is_unconfirmed = true),
        (Outage::NoTowers, |it| it.reaches_no_group = true),
    ];
    for (outage, change) in states {
        let nodes = Nodes::start(2, 1);
        assert_eq!((nodes.page("relay-0.0", "/health").0, nodes.problems()), (200, vec![]));
        nodes.edit_leader("relay-0.0", change);
        let (status, said) = nodes.page("relay-0.0", "/health");
        assert!(status == 503 && said.contains(outage.problem()), "{outage:?}: {said}");
        let metrics = nodes.page("relay-0.0", "/metrics").1;
        let gauge = format!("tallyfern_relay_outage{{cause={:?}}} 1", outage.name());
        assert!(metrics.contains(&gauge) && metrics.contains("tallyfern_healthy 0"), "{metrics}");
        assert!(nodes.problems().iter().any(|it| it.contains(outage.problem())), "{outage:?}");
        let page = page_of(&nodes);
        assert!(page.contains("1 of 2") && page.contains(outage.name()), "{page}");
    }
}

#[test]
fn a_group_that_is_only_joining_is_not_counted_as_guarding() {
    let nodes = Nodes::start(1, 2);
    for tower in 3..6 {
        nodes.edit(&format!("tower-{tower}"), |role| {
            let Role::Tower(tower) = role else { unreachable!() };
            tower.is_joining = true;
        });
    }
    let page = page_of(&nodes);
    assert!(page.contains("3 of 3") && page.contains(">joining<"), "{page}");
}

#[test]
fn closes_are_not_counted_as_channels() {
    let nodes = Nodes::start(1, 1);
    nodes.edit_leader("relay-0.0", |it| (it.channels, it.closing_channels) = (7777, 1000));
    assert!(page_of(&nodes).contains("<td>6,777</td>"));
}

#[test]
fn a_cheat_keeps_its_name_after_it_has_forgotten_the_channel() {
    let (nodes, mut log) = (Nodes::start(2, 1), BreachLog::default());
    let outcome = BreachOutcome::Penalized;
    log.note(Breach { tag: Tag([1; 16]), height: 900, penalty: 5, outcome });
    nodes.edit_leader("relay-1.0", |it| it.own_breaches = log.summary());
    nodes.edit("tower-0", |role| {
        let Role::Tower(tower) = role else { unreachable!() };
        tower.breaches = log.summary();
    });
    let dashboard = nodes.dashboard();
    wait_for("has published an old state", || get(&dashboard.link).1);
    nodes
        .edit_leader("relay-1.0", |it| (it.own_breaches, it.channels) = (Default::default(), 7777));
    let page = wait_for("<td>7,777</td>", || get(&dashboard.link).1);
    assert!(page.contains("relay-1 has published an old state"), "{page}");
    assert!(page.contains("<td>relay-1</td><td>group-0</td>"), "{page}");
}

#[test]
fn payments_to_phones_that_are_online_are_not_called_none() {
    let nodes = Nodes::start(1, 1);
    let page = page_of(&nodes);
    assert!(page.contains("no wait seen") && !page.contains("nobody paid"), "{page}");
}

#[test]
fn a_tower_cannot_be_spared_beside_a_moved_mate_that_has_copied_nothing() {
    let nodes = Nodes::start(1, 1);
    assert!(nodes.why_needed("tower-1").is_empty());
    nodes.edit("tower-0", |role| {
        let Role::Tower(tower) = role else { unreachable!() };
        (tower.directory_serial, tower.is_refilled) = (1, false);
    });
    assert!(nodes.why_needed("tower-1").iter().any(|it| it.contains("tower-0")));
}

#[test]
fn a_tower_that_a_relay_does_not_reach_is_no_slack() {
    let nodes = Nodes::start(2, 2);
    nodes.edit_leader("relay-1.0", |it| it.towers_unreached = vec![TowerId(2)]);
    assert_eq!(nodes.why_needed("tower-1"), ["relay-1 does not reach tower-2"]);
    let problems =
        ["group-0 has no slack: restart no other tower", "relay-1 does not reach tower-2"];
    assert_eq!(nodes.problems(), problems);
    assert!(page_of(&nodes).contains(problems[0]));

    // It can itself be mended, and a relay that can elect no leader holds up no tower.
    nodes.fail("relay-0.0");
    nodes.fail("relay-0.1");
    assert!(nodes.why_needed("tower-2").is_empty() && nodes.why_needed("tower-3").is_empty());
    nodes.edit_leader("relay-1.0", |it| it.towers_unreached = (0..3).map(TowerId).collect());
    assert!(nodes.why_needed("tower-1").is_empty());
}

#[test]
fn a_pair_is_named_and_its_member_is_restarted_only_once_it_has_stopped() {
    let nodes = Nodes::start(1, 1);
    nodes.fail("relay-0.2");
    nodes.edit_leader("relay-0.0", |it| it.replicas_in_step = 2);
    let mark = |name, away| {
        nodes.edit(name, |role| {
            let Role::Relay(replica) = role else { unreachable!() };
            replica.replica_away = away;
        })
    };
    ["relay-0.0", "relay-0.1"].into_iter().for_each(|name| mark(name, Some(2)));
    let is_named = || nodes.problems().iter().any(|it| it.contains("marked relay-0.2 as away"));
    assert!(is_named() && !nodes.would_restart("relay-0.0") && !nodes.would_restart("relay-0.1"));
    nodes.fail("relay-0.0");
    assert!(is_named() && nodes.would_restart("relay-0.0") && !nodes.would_restart("relay-0.1"));
    mark("relay-0.1", None);
    assert!(!is_named() && !nodes.would_restart("relay-0.0"));
}

pub fn edit_tower(nodes: &Nodes, name: &str, change: impl FnOnce(&mut TowerStatus)) {
    nodes.edit(name, |role| {
        let Role::Tower(tower) = role else { panic!("{name} is no tower") };
        change(tower);
    });
}

#[test]
fn a_tower_of_a_full_group_can_be_restarted() {
    let nodes = Nodes::start(1, 1);
    assert!(nodes.would_restart("tower-0"));
    for name in ["tower-0", "tower-1", "tower-2"] {
        edit_tower(&nodes, name, |it| it.is_writable = false);
    }
    assert!(nodes.would_restart("tower-0"), "it is kept for a quorum that is gone");
}

#[test]
fn a_quorum_is_kept_beside_a_full_tower_and_a_full_group_keeps_its_watchers() {
    let nodes = Nodes::start(1, 1);
    edit_tower(&nodes, "tower-0", |it| it.is_writable = false);
    assert!(nodes.would_restart("tower-0") && !nodes.would_restart("tower-1"));
    edit_tower(&nodes, "tower-1", |it| it.record_bytes = it.quota_bytes);
    assert!(nodes.would_restart("tower-1") && nodes.would_restart("tower-2"));
    edit_tower(&nodes, "tower-0", |it| it.is_fresh = false);
    assert!(!nodes.would_restart("tower-1") && !nodes.would_restart("tower-2"));
}

#[test]
fn a_needed_tower_is_not_restarted_after_its_unreached_mate() {
    let nodes = Nodes::start(1, 1);
    nodes.edit_leader("relay-0.0", |it| it.towers_unreached = vec![TowerId(0)]);
    assert!(nodes.would_restart("tower-0") && !nodes.would_restart("tower-1"));
    edit_tower(&nodes, "tower-0", |it| it.directory_serial = 1);
    assert!(!nodes.would_restart("tower-1"), "the relay is left with one tower");
}

#[test]
fn a_needed_tower_is_not_stopped_while_its_relay_has_no_leader() {
    let nodes = Nodes::start(1, 1);
    nodes.edit_leader("relay-0.0", |it| it.towers_unreached = vec![TowerId(2)]);
    assert_eq!(nodes.why_needed("tower-1"), ["relay-0 does not reach tower-2"]);
    nodes.fail("relay-0.0");
    assert!(!nodes.why_needed("tower-1").is_empty(), "the next leader is left with one tower");
}

#[test]
fn a_slow_step_is_put_down_to_the_relay_that_was_waited_for() {
    let (nodes, mut holdups) = (Nodes::start(2, 1), tallyfern_admin::Holdups::default());
    holdups.add(tallyfern_admin::Holdup::Trunk(tallyfern_wire::RelayId(0)), 4000);
    nodes.edit_leader("relay-1.0", |it| {
        it.recent_traffic.paid.record(&holdups);
        it.load = Some(tallyfern_admin::Load { logic_percent: 70, cores_percent: 20 });
    });
    let page = page_of(&nodes);
    assert!(page.contains("trunks, at 4000 ms, and most of all at relay-0.0."), "{page}");
    assert!(page.contains("p99 within 5000 ms") && page.contains("30%, at relay-1.0"), "{page}");
}
