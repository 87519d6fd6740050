//! Nodes that their own mates cannot dial.

use std::time::Duration;

use tallyfern_admin::Role;
use tallyfern_wire::TowerId;

use crate::nodes::Nodes;

#[test]
fn a_shut_port_of_a_follower_or_between_towers_is_a_problem_and_forbids_a_stop() {
    let nodes = Nodes::start(1, 1);
    for (name, unreached) in [("relay-0.0", vec![1, 2]), ("relay-0.1", vec![2])] {
        nodes.edit(name, |role| {
            let Role::Relay(relay) = role else { unreachable!() };
            relay.mates_unreached = unreached;
        });
    }
    nodes.edit("tower-0", |role| {
        let Role::Tower(tower) = role else { unreachable!() };
        tower.mates_unreached = vec![TowerId(1)];
    });
    // Nodes that have only just started are not judged.
    let mut looks = (0..240).map(|_| {
        std::thread::sleep(Duration::from_millis(500));
        nodes.problems().join("; ")
    });
    let said = looks.find(|it| it.contains("relay-0.2") && it.contains("tower-1")).unwrap();
    assert!(said.contains("cannot be dialled") && !said.contains("relay-0.1 "), "{said}");
    assert!(["relay-0.0", "tower-2"].iter().all(|it| !nodes.why_needed(it).is_empty()));
}

#[test]
fn towers_that_have_hung_are_blamed_and_those_that_they_miss_are_not() {
    let nodes = Nodes::start(1, 1).in_sites();
    let (all, hung) = ([0, 1, 2, 1000].map(TowerId), [1, 2].map(TowerId));
    for id in all {
        let is_missed = |it: &TowerId| *it != id && (hung.contains(it) || hung.contains(&id));
        nodes.edit(&id.to_string(), |role| {
            let Role::Tower(tower) = role else { unreachable!() };
            tower.mates_unreached = all.into_iter().filter(is_missed).collect();
        });
    }
    let mut looks = (0..240).map(|_| {
        std::thread::sleep(Duration::from_millis(500));
        Vec::from_iter(nodes.problems().into_iter().filter(|it| it.contains("cannot be dialled")))
    });
    looks.find(|it| !it.is_empty()).unwrap();
    // By now the last to start is judged too.
    let said = looks.nth(3).unwrap().join("; ");
    assert!(said.contains("tower-1 ") && said.contains("tower-2 "), "{said}");
    assert!(!said.contains("tower-0 ") && !said.contains("tower-1000 "), "{said}");
}
