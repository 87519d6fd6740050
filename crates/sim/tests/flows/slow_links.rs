//! Links with round trips of seconds, or few bytes a second.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party, Shape, World};

use crate::{LONG, hold, shown, visit};

const PAYER: usize = 0;
const PAYEE: usize = 1;
const SERVERS_MS: u64 = 150;

fn world() -> World {
    World::new(Shape { phones: 2, ..Shape::default() })
}

/// Counts the payee's dials of its relay from now on.
fn count_dials(world: &mut World) -> Rc<Cell<usize>> {
    let dials = Rc::new(Cell::new(0));
    let count = dials.clone();
    world.tap(move |frame, _| {
        let is_theirs = (frame.from, frame.to) == (Party::Phone(PAYEE), Party::Replica(1, 0));
        count.set(count.get() + usize::from(frame.is_hello && is_theirs));
        Action::Pass
    });
    dials
}

/// Wakes the payee, and gives its wait for this many more payments.
fn wait_ms(world: &mut World, payments: usize) -> u64 {
    let (woke_ms, total) = (world.now_ms(), shown!(world, PAYEE, Received) + payments);
    world.wake(PAYEE);
    assert!(world.run_until(300_000, |world| shown!(world, PAYEE, Received) >= total));
    world.now_ms() - woke_ms
}

#[test]
fn a_phone_that_knew_a_fast_link_dials_once_on_a_slow_one_and_loses_no_round_trip() {
    for rtt_ms in [1000, 2000, 3000, 5000] {
        let mut world = world();
        hold(&mut world, PAYER, PAYEE, LONG);
        world.env.shape.phone_rtt_ms = rtt_ms;
        let dials = count_dials(&mut world);
        let wait_ms = wait_ms(&mut world, 1);
        assert!(wait_ms <= 5 * rtt_ms + SERVERS_MS, "{wait_ms} ms at {rtt_ms}");
        world.run_for(30_000);
        assert_eq!(dials.get(), 1, "at {rtt_ms} ms");
        world.env.shape.phone_rtt_ms = 100;
        world.finish();
    }
}

#[test]
fn a_wallet_remembers_its_round_trip_across_a_restart() {
    let mut world = world();
    for rtt_ms in [2400, 200, 1000] {
        world.env.shape.phone_rtt_ms = rtt_ms;
        world.wake(PAYEE);
        world.run_for(5 * rtt_ms + 1000);
        visit(&mut world, PAYEE);
        world.restart_phone(PAYEE);
        let remembered_ms = world.wallet(PAYEE).round_trip_ms();
        assert!(remembered_ms.abs_diff(rtt_ms) <= rtt_ms / 4, "{remembered_ms} for {rtt_ms}");
    }
}
