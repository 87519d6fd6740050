//! A payee that has missed many verdicts, and dials again.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Shape, World};
use tallyfern_wire::phone::ToPhone;

use crate::scene::*;

const BATCH: usize = 400;

fn is_verdict(message: &ToPhone) -> bool {
    matches!(message, ToPhone::Verdict(..))
}

/// The payee has claimed so many batches, and has heard the verdicts of the first alone.
fn missing_verdicts(batches: usize, closes: bool) -> World {
    let mut world = new_world(Shape { phone_rtt_ms: 400, ..shape() });
    world.wake(PAYER);
    world.wake(PAYEE);
    let is_deaf = Rc::new(Cell::new(false));
    let seen = is_deaf.clone();
    let is_news = |it: &_| is_verdict(it) || matches!(it, ToPhone::DocketAttestation { .. });
    world.rewrite(DOWN, move |all| all.retain(|it| !(seen.get() && is_news(it))));
    for paid in (1..=batches).map(|it| it * BATCH) {
        (0..BATCH).for_each(|_| _ = world.pay(PAYER, PAYEE, 100, DAY).unwrap());
        wait(&mut world, |world| shown!(world, PAYER, Delivered) == paid);
        world.run_for(1000);
        is_deaf.set(true);
    }
    assert_eq!(shown!(world, PAYEE, Received), BATCH);
    if closes {
        world.close(PAYEE).unwrap();
        world.run_for(6000);
    }
    world.sleep(PAYEE);
    world.run_for(1000);
    is_deaf.set(false);
    world
}

#[test]
fn a_payee_that_always_has_letters_hears_all_its_old_verdicts() {
    let mut world = missing_verdicts(2, false);
    let down = Heard::between(&mut world, DOWN);
    let mut paid = 2 * BATCH;
    for step in 0..200 {
        (0..3).for_each(|_| _ = world.pay(PAYER, PAYEE, 100, DAY).unwrap());
        paid += 3;
        world.run_for(50);
        (step == 20).then(|| world.wake(PAYEE));
    }
    assert!(down.count(is_verdict) > 0);
    let unshown = paid - shown!(world, PAYEE, Received);
    assert!(unshown < BATCH / 2, "{unshown} are unshown");
    finish_with_no_close(&mut world);
}

#[test]
fn a_greeting_has_a_bounded_number_of_verdicts_and_the_rest_follow() {
    const BATCHES: usize = 4;
    let mut world = missing_verdicts(BATCHES, true);
    let down = Heard::between(&mut world, DOWN);
    world.wake(PAYEE);
    wait(&mut world, |world| shown!(world, PAYEE, Received) == BATCHES * BATCH);
    let welcomed_ms = down.times(is_welcome)[0];
    let in_greeting = down.times(is_verdict).into_iter().filter(|&ms| ms <= welcomed_ms).count();
    assert!((BATCH..(BATCHES - 1) * BATCH).contains(&in_greeting), "{in_greeting}");
}
