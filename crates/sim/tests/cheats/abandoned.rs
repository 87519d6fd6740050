//! R24: what an abandoned relay says of its payments.

use tallyfern_sim::{Disk, Party, RelayStore, World};
use tallyfern_wallet::Event;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;

use crate::scene::*;

const PAYEES_RELAY: Party = Party::Replica(1, 0);
const THIRD_RELAY: Party = Party::Replica(2, 0);

/// The backup has the payment as held for the second relay, which has paid its payee since. The third
/// relay has had no part in it, and may report it as unclaimed.
fn abandon_in_mid_claim(third_lies: bool) {
    let mut world = World::new(shape(3));
    let offers = overhear_offers(&mut world, PAYER);
    hold(&mut world, 100);
    let face = offers.borrow().last().unwrap().face;
    world.snapshot(RELAY);
    world.rewrite((PAYEES_RELAY, RELAY), |all| {
        all.retain(|it| !matches!(it, ToPeer::Claimed(_) | ToPeer::Wish(..)))
    });
    visit(&mut world, PAYEE);
    assert_eq!(world.wallet(PAYEE).balance().channel, START + AMOUNT);

    world.env.history.has_old_disks = true;
    world.kill_relay(0);
    world.remove_taps();
    world.env.relay_stores[0] = RelayStore::default();
    world.start(RELAY, Disk::Old);
    world.run_for(5000);
    world.rewrite((THIRD_RELAY, RELAY), move |all| {
        if third_lies && all.iter().any(|it| matches!(it, ToPeer::Witness(..))) {
            all.push(ToPeer::Letters(vec![(face, None)], None));
        }
    });
    world.delay(PAYEES_RELAY, RELAY, 100);
    world.set_status(0, RelayStatus::Abandoned);
    world.run_for(5000);
    [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    world.run_to_height(world.height() + 200);
    let is_refunded = shows(&world, PAYER, |it| matches!(it, Event::Refunded { .. }));
    let (payer, payee) = (worth(&world, PAYER), worth(&world, PAYEE));
    assert!(
        !is_refunded && payer <= START - AMOUNT && shows(&world, PAYEE, is_received),
        "refunded: {is_refunded}, and the payer has {payer} and the payee {payee}"
    );
}

#[test]
fn control_an_abandoned_relay_takes_the_hold_of_a_payment_that_was_claimed() {
    abandon_in_mid_claim(false);
}

#[test]
#[should_panic(expected = "refunded: true, and the payer has")]
fn a_third_relay_cannot_have_an_abandoned_relay_refund_a_payment_that_was_claimed() {
    abandon_in_mid_claim(true);
}
