//! What a fault has slowed or stopped goes on once the fault is over.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wire::channel::Open;
use tallyfern_wire::phone::ToRelay;

use crate::{AMOUNT, LONG, closers, hold, shown};

/// A relay keeps this many unfinished splices of one phone.
const ATTEMPTS: usize = 32;

fn world() -> World {
    World::new(Shape { phones: 2, ..Shape::default() })
}

fn wake_for(world: &mut World, phone: usize, ms: u64) {
    world.wake(phone);
    world.run_for(ms);
    world.sleep(phone);
}

/// Phone 0 loses coverage each time that its relay is about to sign its splice.
fn leave_splices_unsigned(world: &mut World, count: usize) {
    for _ in 0..count {
        let has_committed = Rc::new(Cell::new(false));
        let seen = has_committed.clone();
        world.tap(move |frame, _| {
            let commits =
                |it: &ToRelay| matches!(it, ToRelay::Open(it) if matches!(**it, Open::Commit { .. }));
            if frame.from == Party::Phone(0) && frame.messages().iter().any(commits) {
                seen.set(true);
            }
            if seen.get() && frame.to == Party::Phone(0) { Action::Drop } else { Action::Pass }
        });
        world.wake(0);
        assert!(world.run_until(10_000, |_| has_committed.get()), "the splice is refused");
        world.run_for(200);
        world.sleep(0);
        world.remove_taps();
    }
}

#[test]
fn short_wakes_while_towers_come_and_go_cost_neither_a_withdrawal_nor_the_channel() {
    let mut world = world();
    let pause_towers = |world: &mut World, is_paused| {
        (0..world.env.shape.towers).for_each(|it| world.set_paused(Party::Tower(it), is_paused));
    };
    world.withdraw(0, AMOUNT).unwrap();
    for _ in 0..8 {
        pause_towers(&mut world, true);
        (0..6).for_each(|_| wake_for(&mut world, 0, 1000));
        pause_towers(&mut world, false);
        // Long enough for the diary's pages, with no splice.
        world.tap(|frame, _| {
            let asks = frame.from == Party::Phone(0)
                && frame.messages().iter().any(|it| matches!(it, ToRelay::Request { .. }));
            if asks { Action::Drop } else { Action::Pass }
        });
        wake_for(&mut world, 0, 8000);
        world.remove_taps();
    }
    wake_for(&mut world, 0, 30_000);
    assert_eq!((shown!(world, 0, Spliced), closers(&world)), (1, vec![]));
}

#[test]
fn attempts_that_have_lost_to_a_splice_do_not_hold_up_the_next() {
    let mut world = world();
    for (done, cuts) in [(1, ATTEMPTS - 1), (2, 1)] {
        world.withdraw(0, AMOUNT).unwrap();
        leave_splices_unsigned(&mut world, cuts);
        wake_for(&mut world, 0, 30_000);
        assert_eq!((shown!(world, 0, Spliced), closers(&world)), (done, vec![]));
    }
    world.finish();
}

#[test]
fn a_phone_that_has_used_up_its_attempts_to_splice_is_paid_again() {
    let mut world = world();
    world.withdraw(0, AMOUNT).unwrap();
    leave_splices_unsigned(&mut world, ATTEMPTS);
    hold(&mut world, 1, 0, LONG);
    wake_for(&mut world, 0, 30_000);
    assert_eq!(shown!(world, 0, Received), 1);
}

#[test]
fn a_wallet_that_is_restored_while_its_relay_hangs_is_paid_in_each_wake() {
    let mut world = world();
    world.set_paused(Party::Replica(0, 0), true);
    world.restore_from_seed(0);
    wake_for(&mut world, 0, 70_000);
    assert!(world.wallet(0).channel().is_some(), "it has no channel");
    for paid in 1..=5 {
        hold(&mut world, 1, 0, LONG);
        world.restart_phone(0);
        wake_for(&mut world, 0, 30_000);
        assert_eq!(shown!(world, 0, Received), paid);
    }
}
