//! A relay's sham channels against the towers' own coins.

use tallyfern_wire::limits::MAX_CLAIM_HASHES;

use crate::bidding::rig_with_coins;
use crate::rig::{Rig, WINDOW};
use crate::support::phone::{CLAIM_WINDOW, CLAIMED};
use crate::support::shapes::Locked;

const COINS_EACH: usize = 3;
/// More than a script's stack holds, so no transaction can ever show them.
const TOO_MANY_PAYMENTS: usize = 1010;

/// The relay has closed channels with itself, each over one claim lock of so many payments.
fn rig_after_shams(payments: usize) -> Rig {
    let mut rig = rig_with_coins(COINS_EACH);
    for _ in 0..COINS_EACH {
        let sham = rig.open_channel();
        let state = Locked::new(&sham, 1, payments);
        rig.cover(&sham, &[state.claim()]);
        rig.publish(state.commitment());
    }
    rig.mine(20);
    rig
}

/// A full claim lock, while blocks go for twice the usual fee.
fn takes_a_full_claim(mut rig: Rig) -> bool {
    let channel = rig.open_channel();
    let state = Locked::new(&channel, 1, MAX_CLAIM_HASHES);
    rig.cover(&channel, &[state.claim()]);
    rig.ledger.flood(8, CLAIM_WINDOW.into(), 2.0).unwrap();
    rig.publish(state.commitment());
    rig.mine(u32::from(CLAIM_WINDOW) - 1);
    rig.phone_money(&channel) == CLAIMED
}

fn punishes_in_a_dear_flood(mut rig: Rig) -> bool {
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.ledger.flood(8, 200, 100.0).unwrap();
    rig.publish(channel.commitment(0));
    rig.mine(u32::from(WINDOW) - 1);
    rig.is_avenged(&channel)
}

#[test]
fn control_after_ordinary_closes_the_coins_serve_a_claim_and_a_penalty() {
    assert!(takes_a_full_claim(rig_after_shams(1)));
    assert!(punishes_in_a_dear_flood(rig_after_shams(1)));
}

#[test]
#[should_panic(expected = "the relay can take the lock")]
fn claims_that_can_never_confirm_do_not_keep_the_coins_from_a_true_claim() {
    assert!(takes_a_full_claim(rig_after_shams(TOO_MANY_PAYMENTS)), "the relay can take the lock");
}

#[test]
#[should_panic(expected = "the window has passed")]
fn claims_that_can_never_confirm_do_not_keep_the_coins_from_a_penalty() {
    assert!(punishes_in_a_dear_flood(rig_after_shams(TOO_MANY_PAYMENTS)), "the window has passed");
}

#[test]
#[should_panic(expected = "at each block, and ahead of every penalty")]
fn a_claim_that_can_never_confirm_is_not_offered_for_ever() {
    let mut rig = rig_after_shams(TOO_MANY_PAYMENTS);
    rig.mine(u32::from(WINDOW));
    rig.offers.clear();
    rig.mine(1);
    let bytes: usize = rig.offers.iter().map(|(tx, _)| tx.total_size()).sum();
    assert_eq!(bytes, 0, "at each block, and ahead of every penalty");
}
