//! A relay cheats its peer. The first relay hosts the trunk.

mod debts;
mod pins;
mod published;
mod recalls;
mod timeouts;
mod verdicts;

use tallyfern_channel::Channel;
use tallyfern_sim::cheats::{Forger, Job, Miner, say};
use tallyfern_sim::{Party, World};
use tallyfern_wallet::Expiry;
use tallyfern_wire::channel::{Changes, Lock, Repayment, Side};
use tallyfern_wire::peer::{ToPeer, Wish};
use tallyfern_wire::phone::Verdict;
use tallyfern_wire::{Amount, Preimage, RefundToken};

use crate::scene::*;

const HOST: Party = RELAY;
const GUEST: Party = Party::Replica(1, 0);
const OWN: Preimage = Preimage([5; 32]);
const STAKE: Amount = 100_000_000;

/// The relay's side of the first trunk.
pub fn trunk(world: &World, relay: usize) -> Channel {
    let trunks = world.env.relay_stores[relay].channels().filter(|it| it.peer().is_some());
    let age = |it: &Channel| world.ledger().height_of(it.terms().funding.txid).unwrap_or(u32::MAX);
    trunks.map(|it| it.channel).min_by_key(age).unwrap()
}

#[test]
fn a_guest_signs_no_debit_that_it_did_not_wish() {
    let lock = Lock { hash: OWN.hash(), amount: AMOUNT, expiry: 100, offered_by: Side::Guest };
    let repayment = Repayment { hash: OWN.hash(), amount: AMOUNT, by: Side::Guest };
    for changes in [
        Changes { added: vec![lock], ..Changes::default() },
        Changes { repaid: vec![repayment], ..Changes::default() },
    ] {
        let mut world = World::new(shape(2));
        let channel = trunk(&world, 0);
        let forger = Forger::take_over(&mut world, HOST, GUEST, channel);
        forger.propose(&mut world.env, changes.clone());
        world.run_for(100);
        let channel = forger.state().channel.clone();
        abscond(&mut world, std::slice::from_ref(&channel), &[OWN]);
        outwait(&mut world, 0);
        assert_eq!(on_chain(&world, &channel, Side::Guest), STAKE, "{changes:?}");
    }
}

#[test]
fn a_host_cannot_take_back_a_lock_that_a_claim_rests_on() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, NEAR);
    let channel = trunk(&world, 0);
    let forger = Forger::take_over(&mut world, HOST, GUEST, channel);
    world.wake(PAYEE);
    let changes = intended(&mut world, &forger);
    let returned = vec![changes.added[0].hash];
    forger.propose(&mut world.env, changes);
    world.run_for(20);
    forger.propose(&mut world.env, Changes { returned, ..Changes::default() });
    world.run_for(1000);
    let channel = forger.state().channel.clone();
    abscond(&mut world, std::slice::from_ref(&channel), &[]);
    outwait(&mut world, expiry);
    assert_eq!(world.wallet(PAYEE).balance().channel, START + AMOUNT);
    assert_swept(on_chain(&world, &channel, Side::Guest), STAKE + AMOUNT, "taken back");
}

#[test]
fn a_relay_closes_in_time_on_a_peer_that_will_not_settle() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, NEAR);
    world.wake(PAYEE);
    wait(&mut world, |world| !trunk(world, 1).state().locks.is_empty());
    let channel = trunk(&world, 0);
    // It publishes just when the lock would be its own again.
    let job = Job::new(&channel).publishing_at(Some(MARGINS.trunk_timeout(expiry) - 1));
    world.turn_thief(HOST, vec![job], Miner::Bribed);
    visit(&mut world, PAYEE);
    outwait(&mut world, expiry);
    assert_eq!(world.wallet(PAYEE).balance().channel, START + AMOUNT);
    let coins = on_chain(&world, &channel, Side::Guest);
    assert!((STAKE + AMOUNT - 5000..=STAKE + AMOUNT).contains(&coins), "{coins}");
}

#[test]
fn a_relay_that_publishes_a_revoked_trunk_state_loses_all_but_its_old_locks() {
    for (cheater, victim) in [(0, Side::Guest), (1, Side::Host)] {
        let mut world = World::new(shape(2));
        hold(&mut world, NEAR);
        world.wake(PAYEE);
        wait(&mut world, |world| !trunk(world, cheater).state().locks.is_empty());
        let revoked = trunk(&world, cheater);
        visit(&mut world, PAYEE);
        let job = Job::new(&revoked).knowing(&[payment_secret(&world, PAYER, 0).preimage()]);
        world.turn_thief(Party::Replica(cheater as u16, 0), vec![job], Miner::Bribed);
        outwait(&mut world, 0);
        assert!(on_chain(&world, &revoked, victim) > revoked.terms().capacity - AMOUNT - 5000);
        assert!(on_chain(&world, &revoked, victim.other()) <= AMOUNT);
    }
}

#[test]
fn a_guest_cannot_run_its_balance_down_until_a_breach_would_cost_it_nothing() {
    let mut world = World::new(shape(2));
    let (tag, cap) = (trunk(&world, 1).terms().tag(), STAKE / 5);
    let repayment = Repayment { hash: OWN.hash(), amount: STAKE - cap, by: Side::Guest };
    // With its cost on chain it is 1 over the guest's half of the cap.
    let too_large =
        Lock { hash: OWN.hash(), amount: cap / 2 - 245, expiry: 100, offered_by: Side::Guest };
    for wish in [Wish::Repay(repayment), Wish::Add(too_large)] {
        assert!(say(&mut world.env, GUEST, HOST, &ToPeer::Wish(tag, wish)));
        world.run_for(1000);
        let host = trunk(&world, 0);
        assert_eq!((host.newest_state().number, host.state().balances.guest), (0, STAKE));
    }
}

#[test]
fn a_peer_that_claims_without_the_preimage_is_not_paid() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, NEAR);
    world.wake(PAYEE);
    wait(&mut world, |world| !trunk(world, 0).state().locks.is_empty());
    world.sleep(PAYEE);
    let channel = trunk(&world, 1);
    say(&mut world.env, GUEST, HOST, &ToPeer::Claimed(OWN));
    say(&mut world.env, GUEST, HOST, &ToPeer::Wish(channel.terms().tag(), Wish::Settle(OWN)));
    world.turn_thief(GUEST, vec![Job::new(&channel).publishing_at(None)], Miner::Bribed);
    outwait(&mut world, expiry);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().spendable, START);
    assert_eq!(on_chain(&world, &channel, Side::Guest), STAKE);
}

#[test]
fn a_peer_that_claims_with_no_lock_is_not_paid_past_the_cutoff() {
    let mut world = World::new(shape(2));
    let expiry = hold(&mut world, NEAR);
    let cutoff = world.cutoff(expiry);
    let preimage = payment_secret(&world, PAYER, 0).preimage();
    world.run_to_height(cutoff);
    world.run_for(1500);
    world.delay(Party::Chain, HOST, 5 * world.env.shape.block_ms);
    world.run_to_height(cutoff + 1);
    assert!(say(&mut world.env, GUEST, HOST, &ToPeer::Claimed(preimage)));
    world.run_for(3000);
    world.delay(Party::Chain, HOST, 0);
    world.run_to_height(cutoff + 8);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().spendable, START);
}

#[test]
fn a_peers_forged_refund_token_neither_robs_a_payee_nor_locks_it_out() {
    let mut world = World::new(shape(2));
    hold(&mut world, FAR);
    world.rewrite((HOST, GUEST), |all| {
        for message in all {
            if let ToPeer::Verdict(_, verdict) = message {
                *verdict = Verdict::Refunded(RefundToken([7; 32]));
            }
        }
    });
    visit(&mut world, PAYEE);
    world.remove_taps();
    world.pay(PAYEE, PAYER, 1000, Expiry::After(FAR)).unwrap();
    visit(&mut world, PAYEE);
    visit(&mut world, PAYER);
    assert_eq!(world.wallet(PAYER).balance().spendable, START - COST + 1000);
    let balance = world.wallet(PAYEE).balance();
    assert_eq!((balance.channel, balance.pending), (START + AMOUNT - 1003, AMOUNT));
}
