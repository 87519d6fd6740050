//! A payee publishes a state from before its own claim.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::Party;
use tallyfern_sim::cheats::Job;
use tallyfern_wallet::Expiry;
use tallyfern_wire::phone::ToRelay;

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

#[test]
fn a_claim_that_its_payees_own_breach_undid_is_made_again() {
    let mut world = world();
    // Only a revoked state with a hold is remembered, and so counts as live on chain.
    world.pay(PAYEE, PAYER, 100, Expiry::At(world.height() + FAR)).unwrap();
    hold(&mut world, FAR);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Release(_))));
    visit(&mut world, PAYEE);
    world.remove_taps();
    let before = own_channel(&world, PAYEE);
    assert!(!before.state().locks.is_empty());
    let lost = Rc::new(Cell::new(0));
    let count = lost.clone();
    world.rewrite((PHONE, RELAY), move |all| {
        // The whole upload, so that no tower covers the old state.
        let gone = all.extract_if(.., |it| matches!(it, ToRelay::Reveal(_) | ToRelay::Upload(_)));
        count.set(count.get() + gone.count());
    });
    world.wake(PAYEE);
    world.run_for(2000);
    world.sleep(PAYEE);
    assert!(lost.get() > 0, "no reveal was lost");
    assert!(shows(&world, PAYEE, is_pending) && !shows(&world, PAYEE, is_received));

    world.remove_taps();
    assert!(world.confirm_instead(Job::new(&before).commitment(world.ledger())));
    // The relay must have let the claim go before the payee asks for its verdict.
    world.run_for(20_000);
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_received));
}
