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
