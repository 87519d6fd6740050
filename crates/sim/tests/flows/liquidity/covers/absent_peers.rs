//! An offer waits 20 s for a peer's word on credit, and a peer of 0.9.0 still gets and gives notices.

use std::cell::Cell;
use std::rc::Rc;

use tallyfern_sim::{Action, Party};
use tallyfern_wallet::Expiry;
use tallyfern_wire::peer::ToPeer;

use super::*;
use crate::shown;

const SHOP: usize = 0;
const SUPPLIER: usize = 1;
const CUSTOMER: usize = 2;

/// Over any credit that a relay of 10,000,000 grants unasked.
const LARGE: Amount = 2_000_000;

/// Lets `change` at what each relay says to the other.
fn rewrite_both_ways(world: &mut World, change: fn(&mut Vec<ToPeer>)) {
    let [one, other] = [0, 1].map(|it| Party::Replica(it, 0));
    world.rewrite((one, other), change);
    world.rewrite((other, one), change);
}

#[test]
fn a_busy_payers_offer_is_rejected_if_its_payees_relay_never_answers() {
    let mut world = rich_and_poor(10_000_000);
    rewrite_both_ways(&mut world, |said| said.retain(|it| !matches!(it, ToPeer::Ask(..))));
    world.pay(SHOP, SUPPLIER, LARGE, Expiry::After(2000)).unwrap();
    [SHOP, CUSTOMER].into_iter().for_each(|it| world.wake(it));
    for _ in 0..6 {
        world.pay(CUSTOMER, SHOP, 100, Expiry::After(2000)).unwrap();
        world.run_for(5000);
    }
    assert_eq!((shown!(world, SHOP, Received), shown!(world, SHOP, Rejected)), (6, 1));
}

#[test]
fn a_short_wake_hears_a_rejection_once_its_payees_relay_has_been_down_for_20_s() {
    let mut world = rich_and_poor(10_000_000);
    world.kill_relay(1);
    world.run_for(25_000);
    world.pay(SHOP, SUPPLIER, LARGE, Expiry::After(2000)).unwrap();
    world.wake(SHOP);
    assert!(world.run_until(3000, |it| shown!(it, SHOP, Rejected) == 1));
}

#[test]
fn a_peers_restart_rejects_no_payment_that_needs_its_idle_credit() {
    let mut world = World::new(shape(2, 4, 10_000_000));
    run_blocks(&mut world, 20);
    world.kill_relay(1);
    world.pay(SHOP, CUSTOMER, 4_500_000, Expiry::After(2000)).unwrap();
    world.wake(SHOP);
    world.run_for(5000);
    assert_eq!(shown!(world, SHOP, Saved), 0, "it needs no recall");
    world.start_relay(1);
    assert!(world.run_until(10_000, |it| shown!(it, SHOP, Saved) == 1));
    collect(&mut world, CUSTOMER, 4_500_000);
}

#[test]
fn a_sale_is_paid_between_relays_that_know_only_the_notices_of_0_9() {
    let mut world = World::without_channels(Shape::default());
    let intake = Rc::new(Cell::new(None));
    let heard = intake.clone();
    world.tap(move |frame, _| {
        if frame.from.relay().zip(frame.to.relay()).is_some_and(|(from, to)| from != to) {
            let mut said: Vec<ToPeer> = frame.messages();
            for message in &said {
                if let ToPeer::Intake([it, ..]) = message {
                    heard.set(Some(*it));
                }
            }
            if said.extract_if(.., |it| it.is_wrapped()).count() > 0 {
                frame.set_messages(&said);
            }
        }
        Action::Pass
    });
    [SHOP, SUPPLIER].into_iter().for_each(|it| world.open(it));
    run_blocks(&mut world, 10);
    world.open_till(SUPPLIER, 5000);
    world.keep_purse(SHOP, 5000, 1000, None).unwrap();
    world.run_for(3000);
    let code = world.pay_from_purse(SHOP, SUPPLIER, 700).unwrap();
    world.accept_notes(SUPPLIER, &code).unwrap();
    collect(&mut world, SUPPLIER, 700);
    assert_eq!(intake.get(), Some(0), "the peer saves on against its last intake");
}
