//! A phone whose records reach no tower keeps trying by the ways that cost a swamped network least.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::phone::ToRelay;

use crate::{AMOUNT, hold, shown};

const DAY: Expiry = Expiry::After(43_200);
const RELAY: Party = Party::Replica(0, 0);

/// Phone 1 hears no tower itself, and its relay loses its uploads for as long as the cell says so.
fn cut_off() -> (World, Rc<Cell<bool>>) {
    let shape = Shape { relays: 1, phones: 2, phone_rtt_ms: 300, ..Shape::default() };
    let mut world = World::new(Shape { margins: Margins::LONG, penalty_window: 1800, ..shape });
    hold(&mut world, 0, 1, DAY);
    let servers = world.env.shape.servers().into_iter();
    let towers = Vec::from_iter(servers.filter(|it| matches!(it, Party::Tower(_))));
    towers.into_iter().for_each(|tower| world.delay(tower, Party::Phone(1), 600_000));
    let loses = Rc::new(Cell::new(true));
    let seen = loses.clone();
    world.rewrite((Party::Phone(1), RELAY), move |all| {
        all.retain(|it| !(seen.get() && matches!(it, ToRelay::Upload(_))));
    });
    (world, loses)
}

#[test]
fn an_owed_record_takes_the_relay_again_while_a_direct_try_drags_on() {
    let (mut world, loses) = cut_off();
    loses.set(false);
    world.wake(1);
    world.run_for(15_000);
    loses.set(true);
    world.pay(1, 0, AMOUNT, DAY).unwrap();
    // Two tries through the relay fail, and the first direct one begins.
    world.run_for(4500);
    loses.set(false);
    let before = shown!(world, 1, TowerAck);
    assert!(world.run_until(2000, |it| shown!(it, 1, TowerAck) > before));
}

#[test]
fn dials_are_sparing_once_two_groups_have_failed_both_ways_unless_a_deadline_is_near() {
    let (mut world, _) = cut_off();
    let is_sparing = |world: &World| world.wallet(1).outlook().is_sparing;
    world.wake(1);
    assert!(world.run_until(10_000, |it| shown!(it, 1, Pending) == 1));
    assert!(!world.run_until(5000, is_sparing) && world.run_until(25_000, is_sparing));
    assert!(!world.run_until(60_000, |it| !is_sparing(it)));
    assert!(world.run_until(2_000_000, |it| !is_sparing(it)));
}
