//! R9: a phone gets its vault out with no help from its relay.

use bitcoin::OutPoint;
use tallyfern_sim::cheats::Job;
use tallyfern_wallet::{Event, Expiry, PayError};
use tallyfern_wire::Amount;
use tallyfern_wire::phone::{Rejection, ToPhone};

use crate::handset::Handset;
use crate::scene::*;

const HOLDS: usize = 400;

/// The payer's relay holds its payments, and is then gone. The payer closes, and waits everything out.
/// Gives how many of the small ones its wallet took. A `large` one is for the relay to choose from.
fn close_alone_over_holds_of(amount: Amount, large: Option<Amount>) -> usize {
    let mut world = world();
    let expiry = world.height() + life(30);
    // It lapses first, and is handed back.
    let soon = world.height() + NEAR;
    large.inspect(|&large| _ = world.pay(PAYER, PAYEE, large, Expiry::At(soon)).unwrap());
    let orders = (0..HOLDS).map(|_| world.pay(PAYER, PAYEE, amount, Expiry::At(expiry)));
    let refusals: Vec<_> = orders.filter_map(Result::err).collect();
    assert!(refusals.iter().all(|it| *it == PayError::TooManySmall), "{refusals:?}");
    let taken = HOLDS - refusals.len();
    world.wake(PAYER);
    let saved = |it: &&Event| matches!(it, Event::Saved { .. });
    wait(&mut world, |world| {
        world.events(PAYER).filter(saved).count() == taken + large.iter().len()
    });
    wait(&mut world, |world| own_channel(world, PAYER).state().locks.len() == taken);
    world.run_for(1000);
    world.kill_relay(0);
    let balance = own_channel(&world, PAYER).state().balances.guest;
    world.close(PAYER).unwrap();
    for _ in 0..10 {
        world.wake(PAYER);
        pass_blocks(&mut world, 3);
        world.sleep(PAYER);
        pass_blocks(&mut world, WINDOW.into());
    }
    assert!(is_spent(&world, &own_channel(&world, PAYER)));
    let coins = coins(&world, PAYER);
    assert!(coins >= balance, "ten penalty windows on, it has {coins} of a balance of {balance}");
    taken
}

#[test]
fn control_a_phone_gets_its_balance_from_under_400_holds_of_50() {
    assert_eq!(close_alone_over_holds_of(50, None), HOLDS);
}

#[test]
fn a_phone_gets_its_balance_from_under_400_holds_of_10() {
    assert_eq!(close_alone_over_holds_of(10, None), 366);
}

#[test]
fn a_large_hold_makes_no_room_for_small_ones_that_outlast_it() {
    assert_eq!(close_alone_over_holds_of(10, Some(AMOUNT)), 366);
}

#[test]
fn a_relay_admits_no_holds_whose_split_cannot_pay() {
    let mut world = world();
    let mut payer = Handset::new(&mut world, 0, 0);
    let mut channel = payer.open(&mut world, START, 0).unwrap();
    let expiry = world.height() + life(30);
    for count in [250, 500] {
        let offers = (0..count).map(|_| payer.offer(&world, PAYEE, 1, expiry)).collect();
        payer.pay(&mut world, &mut channel, offers);
    }
    let commitment = Job::new(&channel).commitment(world.ledger());
    let vault = OutPoint::new(commitment.compute_txid(), 0);
    world.env.chain.ledger.submit(commitment).unwrap();
    pass_blocks(&mut world, u32::from(WINDOW) + 10);
    assert!(spender(&world, vault).is_some(), "the split stays off the chain");
    payer.expect(&mut world, |it| matches!(it, ToPhone::Rejected(_, Rejection::TooManyHolds)));
}

#[test]
fn a_relay_admits_every_small_payment_that_a_wallet_takes() {
    const PAYMENTS: usize = 3 * HOLDS;
    let (mut world, mut taken) = (world(), 0);
    [PAYER, PAYEE].into_iter().for_each(|phone| world.wake(phone));
    while taken < PAYMENTS {
        match world.pay(PAYER, PAYEE, 10, Expiry::After(life(970))) {
            Ok(_) => taken += 1,
            Err(_) => world.run_for(5),
        }
        assert!(world.height() < 500, "only {taken} are taken");
    }
    let is_delivered = |it: &&Event| matches!(it, Event::Delivered { .. });
    wait(&mut world, |world| world.events(PAYER).filter(is_delivered).count() == PAYMENTS);
}

/// `PAYEE` is the one that pays here. Gives the expiry.
fn close_an_older_channel_with_a_hold() -> (tallyfern_sim::World, tallyfern_wire::Height) {
    let (payer, payee) = (PAYEE, PAYER);
    let shape = tallyfern_sim::Shape { penalty_window: 1800, ..shape(1) };
    let mut world = crate::upgrades::solo_claims::aged(tallyfern_sim::World::new(shape));
    let expiry = world.height() + life(30);
    world.pay(payer, payee, 5000, Expiry::At(expiry)).unwrap();
    world.wake(payer);
    wait(&mut world, |world| world.events(payer).any(|it| matches!(it, Event::Saved { .. })));
    world.sleep(payer);
    assert!(!own_channel(&world, payer).terms().kind.waives_holds());
    world.close(payer).unwrap();
    world.wake(payer);
    (world, expiry)
}

#[test]
fn a_payment_in_a_closed_channel_of_an_older_kind_is_not_shown_as_saved_past_its_expiry() {
    use tallyfern_wallet::phone::PaymentStatus::{Overdue, Saved};

    let (mut world, expiry) = close_an_older_channel_with_a_hold();
    let statuses = [expiry - 5, expiry + 1, expiry + 2 * 1800].map(|height| {
        world.run_for(20_000);
        world.sleep(PAYEE);
        world.mine(height.saturating_sub(world.height()));
        world.wake(PAYEE);
        wait(&mut world, |world| world.wallet(PAYEE).is_synced());
        let mut payments = world.env.phone_stores[PAYEE].payments.values();
        payments.find_map(|it| Some(it.outgoing()?.status())).unwrap()
    });
    assert_eq!(statuses, [Saved, Overdue, Overdue]);
    world.run_to_height(world.height() + 1820);
    assert!(world.events(PAYEE).any(|it| matches!(it, Event::Refunded { .. })));
}

#[test]
#[should_panic(expected = "the refund waits for a penalty window")]
fn a_refund_in_a_closed_channel_of_an_older_kind_comes_by_the_expiry() {
    let (payer, (mut world, expiry)) = (PAYEE, close_an_older_channel_with_a_hold());
    let is_refund = |it: &Event| matches!(it, Event::Refunded { .. });
    world.run_to_height(expiry + 10);
    let is_in_time = world.events(payer).any(is_refund);
    world.run_to_height(expiry + 2 * 1800);
    assert!(world.events(payer).any(is_refund));
    assert!(is_in_time, "the refund waits for a penalty window");
}
