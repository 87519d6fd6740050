//! A tower takes a later directory as it runs, however many lay between.

use tallyfern_net::ConnectionId;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::envelope::Finding::Good;
use tallyfern_wire::groups::{GroupChange, GroupStatus};
use tallyfern_wire::{GroupId, RelayId};

use crate::rig::{RELAY, Rig};
use crate::support::network::seed;

/// Tells whether tower 0 has forgotten its links.
fn relist(rig: &mut Rig, change: fn(&mut Directory)) -> bool {
    rig.regroup = change;
    let settings = rig.settings(0);
    let has_forgotten = rig.nodes[0].tower.as_mut().unwrap().take_settings(settings);
    rig.settle();
    has_forgotten
}

#[test]
fn only_the_links_of_those_that_are_now_somebody_else_are_closed() {
    let (mut rig, early) = (Rig::new(1), ConnectionId(7));
    let channel = rig.open_channel();
    rig.accept(0, early, seed("relay", 2).link_key().public());
    assert!(!relist(&mut rig, |it| {
        it.relays.push(it.relays[1].clone());
        (it.relays[2].id, it.relays[2].link_key) =
            (RelayId(2), seed("relay", 2).link_key().public());
    }));
    assert_eq!(rig.closed, [early], "an added relay would stay a phone");
    assert_eq!(rig.upload(0, &channel, &[channel.penalty(0)]), Good);

    assert!(!relist(&mut rig, |it| it.relays[0].link_key = DhPublic([9; 32])));
    assert_eq!(rig.closed, [early, RELAY], "a thief of the old key would stay a relay");
}

#[test]
fn a_tower_that_hears_late_of_its_groups_retirement_takes_no_more_and_still_punishes() {
    let mut rig = Rig::new(1);
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    assert!(relist(&mut rig, |it| {
        let other =
            tallyfern_wire::directory::TowerEntry { group: GroupId(1), ..it.towers[0].clone() };
        it.towers.push(other);
        (it.towers[1].id.0, it.towers[1].link_key) = (1, DhPublic([9; 32]));
        let steps =
            [(1, GroupStatus::Joining), (1, GroupStatus::Serving), (0, GroupStatus::Retiring)];
        it.group_changes =
            steps.map(|(group, to)| GroupChange { group: GroupId(group), to }).into();
    }));
    rig.accept(0, RELAY, seed("relay", 0).link_key().public());
    assert_ne!(rig.upload(0, &channel, &[channel.penalty(1)]), Good);
    rig.publish(channel.commitment(0));
    rig.mine(5);
    assert!(rig.is_avenged(&channel));
}
