//! Either relay cheats over a lock that is recalled from a closed trunk.

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Job, Miner, say};
use tallyfern_sim::{Party, World};
use tallyfern_wire::channel::Side;
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Height, PaymentHash};

use super::{GUEST, HOST, STAKE, trunk};
use crate::scene::*;

/// A payment's lock is on chain, and its payee sleeps. Gives the trunk as the payee's relay has it.
fn publish_lock(world: &mut World, has_claim_lock: bool) -> (Channel, PaymentHash, Height) {
    let expiry = hold(world, FAR);
    world.rewrite((GUEST, Party::Phone(PAYEE)), |all| {
        all.retain(|it| !matches!(it, ToPhone::Step(_) | ToPhone::Draft(_)))
    });
    world.delay(HOST, GUEST, 100);
    world.wake(PAYEE);
    wait(world, |world| match has_claim_lock {
        true => world.hosted_channel(PAYEE).drafted_state().is_some(),
        false => trunk(world, 0).pending_changes().is_some(),
    });
    world.sleep(PAYEE);
    world.remove_taps();
    // A lock that comes too late for the payee is given back, and that must be lost.
    world.rewrite((GUEST, HOST), |all| all.retain(|it| !matches!(it, ToPeer::Wish(..))));
    world.run_for(500);
    world.delay(HOST, GUEST, 0);
    assert!(world.confirm_instead(Job::new(&trunk(world, 0)).commitment(world.ledger())));
    pass_blocks(world, 3);
    world.remove_taps();
    let channel = trunk(world, 1);
    let hash = channel.state().locks[0].hash;
    (channel, hash, expiry)
}

fn move_payee(world: &mut World) {
    world.set_status(1, RelayStatus::Retired);
    world.wake(PAYEE);
    wait(world, |world| world.wallet(PAYEE).relay().0 == 0);
}

fn gives_up(message: &ToPeer) -> bool {
    matches!(message, ToPeer::Waiver(..) | ToPeer::Unclaimed(_))
}

#[test]
fn a_recall_does_not_take_a_lock_from_under_a_claim() {
    let mut world = World::new(shape(2));
    let (channel, hash, expiry) = publish_lock(&mut world, true);
    let heard = overhear::<ToPeer>(&mut world, (GUEST, HOST));
    assert!(say(&mut world.env, HOST, GUEST, &ToPeer::Recall(hash)));
    pass_blocks(&mut world, 3);
    visit(&mut world, PAYEE);
    assert!(say(&mut world.env, HOST, GUEST, &ToPeer::Recall(hash)));
    outwait(&mut world, expiry);
    assert!(!heard.borrow().iter().any(gives_up));
    assert_eq!(world.wallet(PAYEE).balance().channel, START + AMOUNT);
    assert_swept(on_chain(&world, &channel, Side::Guest), STAKE + AMOUNT, "recalled");
}

#[test]
fn a_relay_pays_nothing_against_a_lock_that_it_has_waived() {
    let mut world = World::new(shape(2));
    let (channel, hash, _) = publish_lock(&mut world, false);
    // The payer's relay sits on the waiver, to use it once the payee has been paid.
    let heard = overhear::<ToPeer>(&mut world, (GUEST, HOST));
    world.rewrite((GUEST, HOST), |all| all.retain(|it| !gives_up(it)));
    assert!(say(&mut world.env, HOST, GUEST, &ToPeer::Recall(hash)));
    wait(&mut world, |_| heard.borrow().iter().any(gives_up));
    world.kill_relay(1);
    world.start_relay(1);
    world.wake(PAYEE);
    world.run_for(20_000);
    assert!(!shows(&world, PAYEE, is_pending));
    // The waiver comes again unasked. Once the lock is back, the payee is paid where it is.
    world.remove_taps();
    let heard = overhear::<ToPeer>(&mut world, (GUEST, HOST));
    pass_blocks(&mut world, 2);
    assert!(heard.borrow().iter().any(gives_up));
    wait(&mut world, |world| shows(world, PAYEE, is_received));
    assert_eq!(on_chain(&world, &channel, Side::Guest), STAKE);
}

#[test]
fn an_old_relays_word_or_false_waiver_gets_no_second_lock_offered() {
    let mut world = World::new(shape(2));
    let (channel, hash, _) = publish_lock(&mut world, false);
    let tag = channel.terms().tag();
    world.rewrite((GUEST, HOST), move |all| {
        if all.iter().any(gives_up) {
            all.retain(|it| !gives_up(it));
            all.extend([ToPeer::Unclaimed(hash), ToPeer::Waiver(tag, hash, Signature([7; 64]))]);
        }
    });
    move_payee(&mut world);
    world.run_for(30_000);
    assert!(!shows(&world, PAYEE, is_pending));
    world.remove_taps();
    wait(&mut world, |world| shows(world, PAYEE, is_received));
}

#[test]
fn a_relay_that_calls_a_standing_lock_unclaimed_and_takes_it_gets_no_payer_refunded() {
    let mut world = World::new(shape(2));
    let (channel, hash, expiry) = publish_lock(&mut world, false);
    assert!(say(&mut world.env, GUEST, HOST, &ToPeer::Unclaimed(hash)));
    world.run_for(50);
    let preimage = payment_secret(&world, PAYER, 0).preimage();
    let job = Job::new(&channel).publishing_at(None).knowing(&[preimage]);
    world.turn_thief(GUEST, vec![job], Miner::Bribed);
    outwait(&mut world, expiry);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().spendable, START - COST);
}

#[test]
fn an_old_relay_that_waives_a_lock_and_takes_it_all_the_same_is_the_only_one_paid() {
    let mut world = World::new(shape(2));
    let (channel, _, expiry) = publish_lock(&mut world, false);
    let heard = overhear::<ToPeer>(&mut world, (GUEST, HOST));
    move_payee(&mut world);
    wait(&mut world, |_| heard.borrow().iter().any(gives_up));
    world.run_for(50);
    // The payee has handed it the preimage.
    let preimage = payment_secret(&world, PAYER, 0).preimage();
    let job = Job::new(&channel).publishing_at(None).knowing(&[preimage]);
    world.turn_thief(GUEST, vec![job], Miner::Bribed);
    world.run_for(30_000);
    world.sleep(PAYEE);
    outwait(&mut world, expiry);
    visit(&mut world, PAYER);
    assert_swept(on_chain(&world, &channel, Side::Guest), STAKE + AMOUNT, "it won the race");
    assert!(!shows(&world, PAYEE, is_pending));
    assert_eq!(world.wallet(PAYER).balance().spendable, START - COST);
}

#[test]
fn an_old_relay_that_claims_a_waived_lock_is_repaid_once() {
    let mut world = World::new(shape(2));
    let (channel, hash, _) = publish_lock(&mut world, false);
    let heard = overhear::<ToPeer>(&mut world, (GUEST, HOST));
    assert!(say(&mut world.env, HOST, GUEST, &ToPeer::Recall(hash)));
    wait(&mut world, |_| heard.borrow().iter().any(gives_up));
    let preimage = payment_secret(&world, PAYER, 0).preimage();
    assert!(say(&mut world.env, GUEST, HOST, &ToPeer::Claimed(preimage)));
    world.run_for(30_000);
    let store = &world.env.relay_stores[1];
    let balance = |channel: Channel| channel.state().balances.guest;
    let gain = |tag| {
        balance(store.channel(tag).unwrap().channel)
            - balance(store.first_channel(tag).unwrap().channel)
    };
    assert_eq!(world.trunks(1, 0).into_iter().map(gain).sum::<u64>(), AMOUNT);
    assert_eq!(on_chain(&world, &channel, Side::Guest), STAKE);
}
