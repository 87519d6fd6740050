//! A channel is breached while its trader claims the first of two payments for an order.

mod restored;

use tallyfern_sim::World;
use tallyfern_wire::channel::Side;
use tallyfern_wire::phone::ToRelay;

use super::{FAR, NEAR, TRADER, buy, buy_for_longer, world};
use crate::{AMOUNT, LONG, run_until_dropped, shown, visit};

/// The relay never gets the preimage, and the first payment is refunded at its cutoff.
fn breached_in_mid_claim(cheat: Side) -> World {
    let mut world = world();
    world.pay(TRADER, 2, 7, LONG).unwrap();
    [TRADER, 2, TRADER].into_iter().for_each(|phone| visit(&mut world, phone));
    buy(&mut world, FAR, AMOUNT);
    world.wake(TRADER);
    run_until_dropped(&mut world, |frame| {
        frame.messages().iter().any(|it| matches!(it, ToRelay::Upload(it) if it.reveal.is_some()))
    });
    world.vanish(TRADER);
    assert!(world.steal(TRADER, cheat));
    buy_for_longer(&mut world);
    world.run_to_height(world.height() + 210);
    world.finish();
    assert_eq!(shown!(world, FAR, Refunded), 1);
    world
}

#[test]
fn a_claim_that_its_traders_own_breach_has_undone_does_not_pay_its_order() {
    let world = breached_in_mid_claim(Side::Guest);
    assert_eq!(shown!(world, NEAR, Declined), 0);
}

#[test]
fn a_claim_that_a_penalty_has_paid_pays_its_order() {
    let world = breached_in_mid_claim(Side::Host);
    assert_eq!(shown!(world, NEAR, Declined), 1);
    assert!(world.wallet(TRADER).holdings().total() > crate::BALANCE + AMOUNT);
}
