//! Promise 4, after all the towers of a group have lost records.

use tallyfern_sim::cheats::TowerLie;
use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_wallet::{Doubt, Event};

use crate::scene::*;

fn is_warning(event: &Event) -> bool {
    matches!(event, Event::Delayed(text) if text.contains("have lost records"))
}

fn warnings_and_receipts(world: &World) -> (usize, usize) {
    [is_warning, is_received].map(|test| world.events(PAYEE).filter(|it| test(it)).count()).into()
}

fn pay(world: &mut World) {
    hold(world, FAR);
    stay(world);
}

fn stay(world: &mut World) {
    world.wake(PAYEE);
    world.run_for(15_000);
    world.sleep(PAYEE);
}

/// The towers' old disks have the records of the first of two payments.
fn paid_twice() -> World {
    let mut world = world();
    pay(&mut world);
    TOWERS.into_iter().for_each(|tower| world.snapshot(tower));
    pay(&mut world);
    world
}

#[test]
fn a_phone_ends_its_old_states_once_its_towers_have_lost_their_records() {
    for disk in [Disk::Old, Disk::Empty] {
        let mut world = paid_twice();
        let channel = own_channel(&world, PAYEE);
        TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
        TOWERS.into_iter().for_each(|tower| world.start(tower, disk));
        world.run_for(5000);
        stay(&mut world);
        assert!(is_spent(&world, &channel) && !shows(&world, PAYEE, |it| *it == Event::Closed));
        pay(&mut world);
        assert_eq!(warnings_and_receipts(&world), (1, 3));
    }
}

#[test]
fn restarts_a_refill_and_a_lying_tower_cost_no_splice() {
    let mut world = paid_twice();
    TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::PowerCut));
    for (tower, disk) in TOWERS.into_iter().zip([Disk::Empty, Disk::Old, Disk::Kept]) {
        world.start(tower, disk);
    }
    world.run_for(5000);
    stay(&mut world);
    world.corrupt(TOWERS[0], TowerLie::KeepNothing);
    pay(&mut world);
    assert_eq!(warnings_and_receipts(&world), (0, 3));
}

/// Two towers of four have every record and are down, and two are empty.
#[test]
fn two_short_towers_of_four_prove_no_loss_but_the_channel_is_renewed() {
    let mut world = World::new(Shape { towers: 4, ..shape(1) });
    pay(&mut world);
    let channel = own_channel(&world, PAYEE);
    (0..4).for_each(|tower| world.kill(Party::Tower(tower), Death::Crash));
    (0..2).for_each(|tower| world.start(Party::Tower(tower), Disk::Empty));
    world.run_for(5000);
    stay(&mut world);
    let is_doubt =
        |it: &Event| matches!(it, Event::Delayed(text) if text.contains("may have lost"));
    assert!(is_spent(&world, &channel) && world.events(PAYEE).any(is_doubt));
}

/// Tells whether the restored payer refuses orders that it does not know.
fn restore_payer(world: &mut World) -> bool {
    world.restore_from_seed(PAYER);
    world.wake(PAYER);
    world.run_for(30_000);
    world.sleep(PAYER);
    world.wallet(PAYER).doubts().has(Doubt::LostPages)
}

#[test]
fn a_restore_notices_that_its_towers_have_lost_its_latest_ids_and_so_does_the_next() {
    for (disk, has_lost) in [(Disk::Old, true), (Disk::Empty, true), (Disk::Kept, false)] {
        let mut world = paid_twice();
        visit(&mut world, PAYER);
        TOWERS.into_iter().for_each(|tower| world.kill(tower, Death::Crash));
        TOWERS.into_iter().for_each(|tower| world.start(tower, disk));
        world.run_for(5000);
        assert_eq!([restore_payer(&mut world), restore_payer(&mut world)], [has_lost; 2]);
    }
}
