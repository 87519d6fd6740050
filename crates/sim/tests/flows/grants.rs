//! That a tower is sent a channel's grants once, and again only if it may lack them.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_tower::{Quotas, Store};
use tallyfern_wire::tower::ToTower;

use crate::{LONG, hold, visit};

const TOWER: Party = Party::Tower(1);
const TOWERS: u16 = 6;
const PHONES: usize = 2;

fn shape() -> Shape {
    Shape { phones: PHONES, relays: 1, towers: TOWERS, ..Shape::default() }
}

fn grants_at(world: &World, tower: u16) -> usize {
    world.tower_store(tower).range(b"Y".to_vec()..b"Z".to_vec()).count()
}

/// Each phone pays the other. Gives the towers that are sent grants meanwhile.
fn granted_in_use(world: &mut World) -> Vec<Party> {
    let towers = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = towers.clone();
    world.tap(move |frame, _| {
        let is_to_tower = frame.from.relay().is_some() && matches!(frame.to, Party::Tower(_));
        if is_to_tower && frame.messages().iter().any(|it| matches!(it, ToTower::Grant(_))) {
            seen.borrow_mut().insert(frame.to);
        }
        Action::Pass
    });
    for (from, to) in [(0, 1), (1, 0)] {
        hold(world, from, to, LONG);
    }
    visit(world, 0);
    world.remove_taps();
    towers.take().into_iter().collect()
}

fn restart_relay(world: &mut World) {
    world.kill_relay(0);
    world.start_relay(0);
    world.run_for(10_000);
}

fn open_channels(world: &mut World) {
    for phone in 0..world.env.shape.phones {
        world.open(phone);
        world.wake(phone);
    }
    world.run_for(60_000);
    (0..world.env.shape.phones).for_each(|phone| world.sleep(phone));
}

#[test]
fn an_opening_sends_both_grants_and_no_restart_or_hour_repeats_them() {
    let mut world = World::new(shape());
    assert!((0..TOWERS).all(|tower| grants_at(&world, tower) == 2 * PHONES));
    assert_eq!(granted_in_use(&mut world), []);
    world.restart_towers();
    restart_relay(&mut world);
    assert_eq!(granted_in_use(&mut world), []);
    world.run_for(3_700_000);
    assert_eq!(granted_in_use(&mut world), []);
}

#[test]
fn only_a_tower_that_has_missed_or_lost_grants_is_sent_them_again() {
    for (was_down, disk) in [(true, Disk::Kept), (false, Disk::Old), (false, Disk::Empty)] {
        let mut world = World::without_channels(shape());
        world.snapshot(TOWER);
        was_down.then(|| world.kill(TOWER, Death::Crash));
        open_channels(&mut world);
        (!was_down).then(|| world.kill(TOWER, Death::Crash));
        world.start(TOWER, disk);
        world.run_for(10_000);
        // The leader that has seen the lack is not the one that mends it.
        restart_relay(&mut world);
        assert_eq!(granted_in_use(&mut world), [TOWER]);
        assert_eq!(grants_at(&world, 1), 2 * PHONES);
        restart_relay(&mut world);
        assert_eq!(granted_in_use(&mut world), []);
    }
}

#[test]
fn towers_that_have_refused_a_grant_are_tried_again_after_an_hour() {
    // Towers with so small a quota keep twelve grants for new channels.
    let tower_quotas = Quotas { relay_bytes: 4 << 20, ..Quotas::UNLIMITED };
    let mut world = World::new(Shape { phones: 13, tower_quotas, ..shape() });
    assert_eq!(grants_at(&world, 1), 2 * 12);
    assert_eq!(granted_in_use(&mut world), []);
    world.run_for(3_700_000);
    assert_eq!(granted_in_use(&mut world).len(), usize::from(TOWERS));
}

#[test]
fn the_towers_of_an_added_group_are_sent_the_grants() {
    let mut world = World::new(Shape { towers: 3, ..shape() });
    let apply = |world: &mut World| {
        world.restart_towers();
        restart_relay(world);
    };
    let group = world.add_group();
    apply(&mut world);
    world.open_group(group).unwrap();
    apply(&mut world);
    granted_in_use(&mut world);
    assert_eq!(grants_at(&world, 3), 2 * PHONES);
}
