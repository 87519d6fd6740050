//! A relay denies a claim that it has paid, and offers the payment again in the next channel.

use tallyfern_sim::cheats::{Job, say};
use tallyfern_sim::{Party, World};
use tallyfern_wallet::Event;
use tallyfern_wire::channel::{Changes, ClaimLock};
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::scene::*;

const PHONE: Party = Party::Phone(PAYEE);

#[test]
fn a_paid_claim_that_its_relay_denies_does_not_lapse_by_a_second_lock() {
    deny_and_offer_again(false, false);
}

/// The letter waits in the inbox for as long as the first claim is pending.
#[test]
fn a_paid_claim_that_is_offered_again_and_then_denied_does_not_lapse_by_a_second_lock() {
    deny_and_offer_again(false, true);
}

/// A penalty pays a claim whether or not its relay has had the preimage.
#[test]
fn a_paid_claim_that_is_denied_after_a_breach_does_not_lapse_by_a_second_lock() {
    deny_and_offer_again(true, false);
}

/// The payee keeps what its first claim paid, and the payer has paid.
fn deny_and_offer_again(is_breach: bool, is_letter_first: bool) {
    let mut world = world();
    let expiry = hold(&mut world, FAR);
    let told = overhear(&mut world, (RELAY, PHONE));
    let is_news = |it: &ToPhone| matches!(it, ToPhone::Verdict(..) | ToPhone::Revealed(_));
    world.rewrite((RELAY, PHONE), move |all| all.retain(|it| !is_news(it)));
    let revoked = world.hosted_channel(PAYEE);
    visit(&mut world, PAYEE);
    let letter = told.take().into_iter().find(|it| matches!(it, ToPhone::Letter(_))).unwrap();
    let hash = payment_secret(&world, PAYER, 0).preimage().hash();
    let first = if is_breach { revoked } else { world.hosted_channel(PAYEE) };
    assert!(world.confirm_instead(Job::new(&first).commitment(world.ledger())));
    world.wake(PAYEE);
    wait(&mut world, |world| {
        world.wallet(PAYEE).is_synced()
            && world.wallet(PAYEE).channel().is_some_and(|it| it.terms() != first.terms())
    });
    let paid = coins(&world, PAYEE);
    assert!(paid == START + AMOUNT || (is_breach && paid > START + AMOUNT), "it has {paid}");

    world.sleep(PAYEE);
    world.rewrite((PHONE, RELAY), |all| all.retain(|it| !matches!(it, ToRelay::Upload(_))));
    let forger = forger(&mut world, PAYEE);
    world.wake(PAYEE);
    world.run_for(1000);
    let mut messages = [ToPhone::Unclaimed(hash), letter];
    messages.rotate_left(is_letter_first.into());
    for message in messages {
        assert!(say(&mut world.env, RELAY, PHONE, &message));
        world.run_for(200);
    }
    let (hashes, timeout) = (vec![hash], world.margins().claim_timeout(expiry));
    let claims = vec![ClaimLock {
        hashes,
        amount: AMOUNT,
        timeout,
        window: MARGINS.window(),
        is_waivable: false,
    }];
    forger.propose(&mut world.env, Changes { claims, ..Changes::default() });
    let claimed_twice = |world: &World| world.events(PAYEE).filter(|it| is_pending(it)).count() > 1;
    _ = world.run_until(2000, claimed_twice);
    world.sleep(PAYEE);

    let second = forger.state().channel.clone();
    abscond(&mut world, &[second], &[]);
    outwait(&mut world, expiry);
    world.wake(PAYEE);
    pass_blocks(&mut world, 5);
    let has_lapsed = shows(&world, PAYEE, |it| matches!(it, Event::Lapsed { .. }));
    assert!(!has_lapsed, "a paid payment is shown as lapsed");
}
