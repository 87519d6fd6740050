//! A payee takes its claim lock on chain too late to prove a delivery, and is restored in mid-close.

use tallyfern_wire::Height;

use super::*;

/// It must not wait for the close's end, as it may then sleep until its debt has lapsed.
fn takes_the_token_at_once(published_at: fn(Height) -> Height) {
    let mut world = crate::expiries::world();
    let expiry = hold(&mut world, PAYER, PAYEE, Expiry::After(60));
    world.wake(PAYEE);
    assert!(world.run_until(5000, |world| shown!(world, PAYEE, Pending) == 1));
    world.kill_relay(1);
    world.run_for(15_000);
    world.sleep(PAYEE);
    world.run_to_height(published_at(expiry) - 1);
    _ = world.close(PAYEE);
    world.wake(PAYEE);
    world.run_to_height(published_at(expiry) + 4);
    let ending = world.wallet(PAYEE).close_report().and_then(|it| it.ending);
    assert_eq!(ending.map(|it| it.height), Some(published_at(expiry)), "the case is not reached");
    world.vanish(PAYEE);
    world.start_relay(1);
    world.wake(PAYER);
    world.run_for(8000);

    world.restore_from_seed(PAYEE);
    world.wake(PAYEE);
    assert!(world.run_until(240_000, |it| shown!(it, PAYEE, Lapsed) == 1));
    assert_eq!(shown!(world, PAYEE, Closed), 0, "the token was put off until the close was over");
    assert_not_kept(world);
}

#[test]
fn a_restored_payee_takes_a_refund_at_once_if_its_close_came_after_the_expiry() {
    takes_the_token_at_once(|expiry| expiry + 3);
}

#[test]
fn a_restored_payee_takes_a_refund_at_once_if_only_its_claim_came_too_late() {
    takes_the_token_at_once(|expiry| expiry);
}
