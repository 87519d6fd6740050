//! A leave that is called off after its relay has heard of it, and orders that a close calls off.

use tallyfern_sim::cheats::say;
use tallyfern_sim::{Death, Disk, Party, Shape, World};
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::phone::ToRelay;

use crate::{AMOUNT, BALANCE, LONG, closers, shown};

fn call_off_late() -> World {
    let mut world = World::new(Shape::default());
    world.wake(0);
    world.run_for(1000);
    // The relay has the request, and the wallet no wish to leave.
    let leave = ToRelay::Leave(world.bank_key(0));
    assert!(say(&mut world.env, Party::Phone(0), Party::Replica(0, 0), &leave));
    assert!(world.run_until(5000, |it| shown!(it, 0, Closing) == 1));
    let has_closed = |world: &World| !closers(world).is_empty();
    assert!(world.run_until(10_000, has_closed), "its money is stuck");
    world.run_for(240_000);
    assert_eq!(world.ledger().coins(&world.bank_key(0)), []);
    world
}

#[test]
fn a_phone_that_no_longer_wants_its_friendly_close_closes_alone() {
    let world = call_off_late();
    assert_eq!(world.wallet(0).balance().spendable + world.wallet(0).chain_fees(), BALANCE);
}

#[test]
#[should_panic(expected = "[unexpected close]")]
fn a_leave_that_is_called_off_late_forces_no_close() {
    call_off_late().finish();
}

#[test]
fn a_wallet_that_has_left_is_not_settled_while_a_queued_order_waits_for_its_page() {
    let mut world = World::new(Shape::default());
    let towers = Vec::from_iter((0..world.env.shape.towers).map(Party::Tower));
    world.set_status(0, RelayStatus::Retired);
    world.run_for(10_000);
    towers.iter().for_each(|&it| world.kill(it, Death::Crash));
    world.pay(0, 1, AMOUNT, LONG).unwrap();
    world.wake(0);
    assert!(world.run_until(120_000, |it| it.wallet(0).channel().is_none()));
    world.leave(0).unwrap();
    world.run_for(120_000);
    assert_eq!(shown!(world, 0, Rejected), 0);
    assert!(!world.wallet(0).is_settled(), "its app would plan no sync for the order");
    towers.iter().for_each(|&it| world.start(it, Disk::Kept));
    assert!(world.run_until(120_000, |it| it.wallet(0).is_settled()));
    assert_eq!(shown!(world, 0, Rejected), 1);
    world.finish();
}
