//! A proposal that its phone signs late is held to the pass as it then stands.

use tallyfern_sim::{Action, Party, Shape, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::phone::Rejection;

use super::rig::PAYMENT;
use super::{assert_rest_of_day, finish_unlimited, market, offer, sync};
use crate::shown;

/// Its relay proposes the hold, and the phone's answers are lost.
fn propose(world: &mut World) {
    world.pay(0, 1, PAYMENT, Expiry::After(3 * DEFAULT_EXPIRY_BLOCKS)).unwrap();
    world.tap(|frame, _| {
        let is_answer =
            frame.from == Party::Phone(0) && frame.to.relay().is_some() && !frame.is_hello;
        let is_step = |it: &_| matches!(it, tallyfern_wire::phone::ToRelay::Step(_));
        if is_answer && frame.messages().iter().any(is_step) { Action::Drop } else { Action::Pass }
    });
    world.wake(0);
    world.run_for(1500);
    world.sleep(0);
    world.remove_taps();
    assert_eq!(shown!(world, 0, Saved), 0);
}

#[test]
fn a_payment_that_was_cut_short_is_not_saved_after_a_suspension() {
    let (mut world, operator) = market(Shape::default());
    propose(&mut world);
    operator.suspend(&mut world, 0, true);
    [0, 1].into_iter().for_each(|phone| sync(&mut world, phone));
    assert_eq!((shown!(world, 0, Rejected), shown!(world, 1, Received)), (1, 0));
    finish_unlimited(&mut world, operator);
}

#[test]
fn a_signature_that_is_held_back_does_not_double_a_days_limit() {
    let (mut world, operator) = market(Shape::default());
    operator.give(&mut world, 1, "firm");
    propose(&mut world);
    world.mine(DEFAULT_EXPIRY_BLOCKS * 26 / 24);
    world.run_for(20_000);
    sync(&mut world, 0);
    assert_eq!(shown!(world, 0, Saved), 1);
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Ok(()));
    assert_eq!(offer(&mut world, 0, 1, PAYMENT), Err(Rejection::DayLimit));
    assert_rest_of_day(&mut world, 0, 1);
}
