//! A phone whose clock is set back or forward.

use tallyfern_sim::{Action, Party, World};
use tallyfern_wire::codec;
use tallyfern_wire::phone::{Hello, ToRelay};

use crate::scene::*;

const HOUR_MS: i64 = 3_600_000;
const YEAR_MS: i64 = 365 * 24 * HOUR_MS;
const LIFE: u32 = 43_200;

#[test]
fn it_is_paid_as_quickly_and_its_payments_live_as_long() {
    wake_after_each_shift(false);
    wake_after_each_shift(true);
}

/// An offer that the clock has kept out of the hello goes first, like any other that missed it.
fn wake_after_each_shift(has_outbox: bool) {
    let mut world = new_world(shape());
    let rtt_ms = world.env.shape.phone_rtt_ms;
    let shifts = [-HOUR_MS, HOUR_MS, HOUR_MS, 60_000, YEAR_MS, -2 * YEAR_MS, -60_000];
    for (round, by_ms) in shifts.into_iter().enumerate() {
        // Its relay still has the session from before.
        world.wake(PAYEE);
        visit(&mut world, PAYER);
        world.vanish(PAYEE);
        world.shift_clock(PAYEE, by_ms);
        hold(&mut world, PAYER, PAYEE, DAY);
        let (up, down) = (Heard::between(&mut world, UP), Heard::between(&mut world, DOWN));
        let pay = |world: &mut World| world.pay(PAYEE, PAYER, AMOUNT, DAY).unwrap();
        has_outbox.then(|| pay(&mut world));
        world.wake(PAYEE);
        wait(&mut world, |world| shown!(world, PAYEE, Received) > round);
        let welcomes = down.times(is_welcome);
        let is_offered_late = up.count(|it| matches!(it, ToRelay::Offer(_))) > 0;
        let expected = (1, 2 + u64::from(is_offered_late));
        assert_eq!((welcomes.len(), (world.now_ms() - welcomes[0]) / rtt_ms), expected, "{by_ms}");
        assert_eq!(shown!(world, PAYEE, Saved), round + usize::from(has_outbox));
        (!has_outbox).then(|| pay(&mut world));
        world.run_until_quiet();
        assert_eq!(shown!(world, PAYEE, Saved), round + 1);
        let life = last_expiry(&world, PAYEE) - world.height();
        assert!(life.abs_diff(LIFE) <= LIFE / 100, "{by_ms} ms: {life} blocks");
    }
    finish_with_no_close(&mut world);
}

#[test]
fn a_relay_that_checks_no_guess_can_stretch_a_hold_by_an_eighth_at_most() {
    for (by_ms, is_stretched) in [(2 * HOUR_MS, true), (4 * HOUR_MS, false), (YEAR_MS, false)] {
        let mut world = new_world(shape());
        world.shift_clock(PAYEE, by_ms);
        world.tap(|frame, _| {
            if frame.is_hello && frame.from == Party::Phone(PAYEE) {
                let mut hello: Hello = codec::decode(&frame.bytes).unwrap();
                hello.offers.iter_mut().for_each(|it| it.guess = None);
                frame.bytes = codec::encode(&hello);
            }
            Action::Pass
        });
        let life = hold(&mut world, PAYEE, PAYER, DAY) - world.height();
        let is_longer = life > LIFE + LIFE / 200;
        assert!(life <= LIFE + LIFE / 8 && is_longer == is_stretched, "{by_ms} ms: {life}");
    }
}
