//! A payee publishes a state from before its own claim.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::Party;
use tallyfern_sim::cheats::Job;
use tallyfern_wire::phone::ToRelay;

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

#[test]
fn a_claim_that_its_payees_own_breach_undid_is_made_again() {
    let mut world = world();
    hold(&mut world, FAR);
    let before = own_channel(&world, PAYEE);
    let lost = Rc::new(Cell::new(0));
    let count = lost.clone();
    world.rewrite((PHONE, RELAY), move |all| {
        let bare = all.extract_if(.., |it| matches!(it, ToRelay::Reveal(_))).count();
        let gated = all.iter_mut().filter_map(|it| match it {
            ToRelay::Upload(upload) => upload.reveal.take(),
            _ => None,
        });
        count.set(count.get() + bare + gated.count());
    });
    world.wake(PAYEE);
    world.run_for(2000);
    world.sleep(PAYEE);
    assert!(lost.get() > 0, "no reveal was lost");
    assert!(shows(&world, PAYEE, is_pending) && !shows(&world, PAYEE, is_received));

    world.remove_taps();
    assert!(world.confirm_instead(Job::new(&before).commitment(world.ledger())));
    world.wake(PAYEE);
    wait(&mut world, |world| shows(world, PAYEE, is_received));
}
