//! Payments that outlast the longest blank lock (R32).

use tallyfern_wallet::Expiry;
use tallyfern_wire::Height;

use crate::scene::*;

const DAY_BLOCKS: Height = 43_200;
const TWENTY_DAYS: Expiry = Expiry::After(20 * DAY_BLOCKS);

#[test]
fn a_payee_whose_wake_is_cut_in_mid_claim_has_all_of_its_payments_time() {
    let mut world = new_world(shape());
    hold(&mut world, PAYER, PAYEE, TWENTY_DAYS);
    world.wake(PAYEE);
    lose(&mut world, UP, is_reveal);
    world.vanish(PAYEE);
    for _ in 0..=7 * DAY_BLOCKS / 8000 {
        world.mine(8000);
        world.run_for(5000);
    }
    assert_eq!(closers(&world), [], "its channel is closed after a week");
    visit(&mut world, PAYEE);
    assert_eq!(shown!(world, PAYEE, Received), 1);
    finish_with_no_close(&mut world);
}

#[test]
fn a_long_letter_beside_a_usual_one_costs_no_round_trip() {
    let mut world = new_world(shape());
    for life in [TWENTY_DAYS, DAY] {
        hold(&mut world, PAYER, PAYEE, life);
    }
    let down = Heard::between(&mut world, DOWN);
    visit(&mut world, PAYEE);
    assert_eq!((down.count(has_blank_locks), down.count(is_claim_draft)), (1, 1));
    assert_eq!(shown!(world, PAYEE, Received), 2);
}
