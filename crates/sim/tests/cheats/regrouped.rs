//! What a phone makes of changes to its towers that it has slept through.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Death, Disk, Party, Shape, World};
use tallyfern_wallet::{Event, Expiry};
use tallyfern_wire::GroupId;
use tallyfern_wire::phone::ToPhone;

use crate::groups::{grow, remove, retire};
use crate::scene::*;

/// So that their channels have several orders of the groups.
const PHONES: usize = 6;
const FIRST: GroupId = GroupId(0);

/// The first group has records of every phone.
fn guarded_phones() -> World {
    let mut world = World::new(Shape { phones: PHONES, ..shape(1) });
    for phone in 0..PHONES {
        world.pay(phone, (phone + 1) % PHONES, 5000, Expiry::After(FAR)).unwrap();
        visit(&mut world, phone);
    }
    world
}

/// How many phones say in one sync that records are lost.
fn alarms(world: &mut World) -> usize {
    let is_alarm = |it: &Event| matches!(it, Event::Delayed(why) if why.contains("lost records"));
    let says_so = |&phone: &usize| {
        world.wake(phone);
        wait(world, |world| world.wallet(phone).is_synced());
        world.sleep(phone);
        shows(world, phone, is_alarm)
    };
    (0..PHONES).filter(says_so).count()
}

#[test]
fn a_phone_notices_that_a_group_has_lost_its_records_though_newer_groups_come_first() {
    let mut world = guarded_phones();
    (0..3).for_each(|_| _ = grow(&mut world));
    assert_eq!(alarms(&mut world), 0);
    TOWERS.iter().for_each(|&tower| world.kill(tower, Death::Crash));
    TOWERS.iter().for_each(|&tower| world.start(tower, Disk::Empty));
    world.run_for(10_000);
    assert_eq!(alarms(&mut world), PHONES);
}

#[test]
fn a_group_that_is_opened_after_a_removal_is_not_held_to_the_removed_ones_records() {
    let mut world = guarded_phones();
    grow(&mut world);
    retire(&mut world, FIRST);
    remove(&mut world, FIRST);
    (0..2).for_each(|_| _ = grow(&mut world));
    assert_eq!(alarms(&mut world), 0);
}

/// Tells whether the greeting has put the directory off.
fn collect_after(change: fn(&mut World)) -> bool {
    let mut world = world();
    hold(&mut world, FAR);
    change(&mut world);
    world.run_for(10_000);
    let (phone, dials) = (Party::Phone(PAYEE), Rc::new(Cell::new(0)));
    let (counted, heard) = (dials.clone(), overhear::<ToPhone>(&mut world, (RELAY, phone)));
    world.tap(move |frame, _| {
        counted.set(counted.get() + u32::from(frame.from == phone && frame.is_hello));
        Action::Pass
    });
    visit(&mut world, PAYEE);
    assert!(shows(&world, PAYEE, is_received));
    assert_eq!(dials.get(), 1, "it has dialled its relay again, or its towers");
    heard.borrow().contains(&ToPhone::LaterDirectory)
}

#[test]
fn a_payee_that_has_slept_through_a_new_tower_is_paid_in_its_first_session() {
    assert!(!collect_after(World::add_tower));
    assert!(collect_after(|world| _ = world.add_relay()), "other changes still wait");
}
