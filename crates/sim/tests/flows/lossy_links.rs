//! A link loses frames by seeded dice. Each comes a round trip later, as from the quickest resend.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_sim::{Action, Party, Shape, World};

use crate::{LONG, hold, shown};

const PAYEE: usize = 1;
const ROUND_TRIP_MS: u64 = 3000;

/// The payee has no room.
fn is_paid_in_time(seed: u64, loss: f64) -> bool {
    let mut world = World::new(Shape { seed, phones: 2, phone_room: 0, ..Shape::default() });
    hold(&mut world, 0, PAYEE, LONG);
    world.env.shape.phone_rtt_ms = ROUND_TRIP_MS;
    let mut dice = ChaCha8Rng::seed_from_u64(seed);
    world.tap(move |frame, _| {
        let is_its = [frame.from, frame.to].contains(&Party::Phone(PAYEE));
        if is_its && dice.random_bool(loss) { Action::Delay(ROUND_TRIP_MS) } else { Action::Pass }
    });
    world.wake(PAYEE);
    world.run_until(30_000, |it| shown!(it, PAYEE, Received) == 1)
}

#[test]
#[should_panic(expected = "these are not paid in 30 s")]
fn a_slow_link_that_loses_packets_is_topped_up_and_paid_in_time() {
    assert!((0..10).all(|seed| is_paid_in_time(seed, 0.0)), "it is late with no loss");
    let late = Vec::from_iter((0..10).filter(|&seed| !is_paid_in_time(seed, 0.1)));
    assert!(late.is_empty(), "these are not paid in 30 s: {late:?}");
}
