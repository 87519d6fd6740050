//! A relay's sham channels against the towers' own coins.

use bitcoin::Transaction;
use tallyfern_chain::Rejection;
use tallyfern_wire::channel::ChannelKind::SoloClaimPhone;
use tallyfern_wire::limits::MAX_CLAIM_HASHES;

use crate::bidding::rig_with_coins;
use crate::breaches::{breach, covered_channels};
use crate::pins::{pin, rig_that_forgets};
use crate::rig::{Rig, WINDOW};
use crate::support::phone::{CLAIM_WINDOW, CLAIMED, Channel};
use crate::support::shapes::Locked;

const COINS_EACH: usize = 3;
/// More than a script's stack holds, so no transaction can ever show them.
const TOO_MANY_PAYMENTS: usize = 1010;

/// The relay has closed channels with itself, each over one claim lock of so many payments.
fn rig_after_shams(payments: usize) -> Rig {
    rig_after_shams_refused(payments, COINS_EACH, None)
}

/// With `refusal`, the chain says that to every spend of the shams' locks.
fn rig_after_shams_refused(payments: usize, shams: usize, refusal: Option<Rejection>) -> Rig {
    let mut rig = rig_with_coins(COINS_EACH);
    let mut parents = Vec::new();
    for _ in 0..shams {
        let sham = rig.open_channel();
        let state = Locked::new(&sham, 1, payments);
        parents.push(state.commitment().compute_txid());
        let (parents, refusal) = (parents.clone(), refusal.clone());
        rig.veto = Box::new(move |tx| {
            let is_shams = parents.contains(&tx.input[0].previous_output.txid);
            refusal.clone().filter(|_| is_shams).map_or(Ok(()), Err)
        });
        rig.cover(&sham, &[state.claim()]);
        rig.publish(state.commitment());
    }
    if refusal.is_some() {
        // It has each sham ask for a coin.
        rig.ledger.flood(8, 5, 100.0).unwrap();
    }
    rig.mine(20);
    rig
}

/// A full claim lock, while blocks go for twice the usual fee.
fn takes_a_full_claim(mut rig: Rig) -> bool {
    let channel = rig.open_channel();
    let state = Locked::new(&channel, 1, MAX_CLAIM_HASHES);
    rig.cover(&channel, &[state.claim()]);
    rig.ledger.flood(8, CLAIM_WINDOW.into(), 2.0).unwrap();
    rig.publish(state.commitment());
    rig.mine(u32::from(CLAIM_WINDOW) - 1);
    rig.phone_money(&channel) == CLAIMED
}

fn punishes_in_a_dear_flood(mut rig: Rig) -> bool {
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.ledger.flood(8, 200, 100.0).unwrap();
    rig.publish(channel.commitment(0));
    rig.mine(u32::from(WINDOW) - 1);
    rig.is_avenged(&channel)
}

#[test]
fn control_after_ordinary_closes_the_coins_serve_a_claim_and_a_penalty() {
    assert!(takes_a_full_claim(rig_after_shams(1)));
    assert!(punishes_in_a_dear_flood(rig_after_shams(1)));
}

#[test]
fn claims_that_can_never_confirm_do_not_keep_the_coins_from_a_true_claim() {
    assert!(takes_a_full_claim(rig_after_shams(TOO_MANY_PAYMENTS)), "the relay can take the lock");
}

#[test]
fn claims_that_can_never_confirm_do_not_keep_the_coins_from_a_penalty() {
    assert!(punishes_in_a_dear_flood(rig_after_shams(TOO_MANY_PAYMENTS)), "the window has passed");
}

#[test]
fn a_claim_that_can_never_confirm_is_not_offered_for_ever() {
    let mut rig = rig_after_shams(TOO_MANY_PAYMENTS);
    rig.mine(u32::from(WINDOW));
    rig.offers.clear();
    rig.mine(1);
    let bytes: usize = rig.offers.iter().map(|(tx, _)| tx.total_size()).sum();
    assert_eq!(bytes, 0, "at each block, and ahead of every penalty");
}

#[test]
fn a_coin_whose_offer_is_refused_for_any_reason_serves_another_case_in_that_block() {
    for refusal in [Rejection::AmountOutOfRange, Rejection::TooManyAncestors { limit: 1 }] {
        let rig = || rig_after_shams_refused(1, 2 * COINS_EACH, Some(refusal.clone()));
        assert!(takes_a_full_claim(rig()), "{refusal}");
        assert!(punishes_in_a_dear_flood(rig()), "{refusal}");
    }
}

#[test]
fn a_claim_that_the_chain_calls_invalid_is_offered_after_the_penalties() {
    let mut rig = rig_after_shams_refused(1, 1, Some(Rejection::AmountOutOfRange));
    [1, 2].into_iter().for_each(|tower| rig.kill(tower));
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.offers.clear();
    rig.publish(channel.commitment(0));
    // The penalty, and then the sham, its child and its late rung.
    let are_taken = Vec::from_iter(rig.offers.iter().map(|(_, result)| result.is_ok()));
    assert_eq!(are_taken, [true, false, false, false]);
}

/// The relay closes so many channels with itself in the same block, each over a full, valid lock.
fn takes_a_full_claim_behind_valid_shams(shams: usize, coins_each: usize, flood: f64) -> bool {
    claims_taken_among_valid_shams(shams, coins_each, flood)[0]
}

/// To a tower, any of them may be the true one.
fn claims_taken_among_valid_shams(shams: usize, coins_each: usize, flood: f64) -> Vec<bool> {
    let mut rig = rig_with_coins(coins_each);
    rig.ledger.set_block_txs(64);
    let channels = Vec::from_iter((0..=shams).map(|_| rig.open_channel()));
    let states = Vec::from_iter(channels.iter().map(|it| Locked::new(it, 1, MAX_CLAIM_HASHES)));
    channels.iter().zip(&states).for_each(|(channel, state)| rig.cover(channel, &[state.claim()]));
    rig.ledger.flood(128, CLAIM_WINDOW.into(), flood).unwrap();
    states[1..].iter().for_each(|sham| rig.ledger.force(sham.commitment()).unwrap());
    rig.publish(states[0].commitment());
    rig.mine(u32::from(CLAIM_WINDOW) - 1);
    channels.iter().map(|channel| rig.phone_money(channel) == CLAIMED).collect()
}

#[test]
fn control_with_a_coin_for_each_sham_a_true_claim_is_taken() {
    assert!(takes_a_full_claim_behind_valid_shams(48, 49, 2.0));
}

#[test]
fn valid_shams_do_not_take_the_coins_from_a_true_claim() {
    assert!(
        !claims_taken_among_valid_shams(48, 1, 2.0).contains(&false),
        "the relay can take a lock"
    );
}

/// The relay pins a sham's offer that has a coin in it, for more than the tower will pay.
#[test]
fn a_pinned_sham_does_not_keep_the_coin_from_a_true_claim() {
    [rig_with_coins(1), rig_that_forgets(1)].into_iter().for_each(claim_beside_a_pinned_sham);
}

fn claim_beside_a_pinned_sham(mut rig: Rig) {
    [1, 2].into_iter().for_each(|tower| rig.kill(tower));
    let kind = std::mem::replace(&mut rig.kind, SoloClaimPhone);
    let sham = rig.open_channel();
    let state = Locked::new(&sham, 1, 1);
    rig.cover(&sham, &[state.old_claim()]);
    rig.kind = kind;
    let channel = rig.open_channel();
    let own = Locked::new(&channel, 1, 1);
    rig.cover(&channel, &[own.claim()]);
    rig.publish(state.commitment());
    rig.ledger.flood(8, 20, 100.0).unwrap();
    rig.mine(1);
    assert_eq!(rig.offers.last().unwrap().0.input.len(), 2);
    pin(&mut rig, 0, 500_000, 160.0);
    rig.ledger.flood(8, 20, 200.0).unwrap();
    rig.publish(own.commitment());
    rig.mine(u32::from(CLAIM_WINDOW) - 1);
    assert_eq!(rig.phone_money(&channel), CLAIMED, "the relay can take the lock");
}

/// Each sham costs the towers what a true claim does, so enough of them use up any funds.
/// These locks are worth under a fifth of the flood's fee, so their late rungs cannot meet it.
#[test]
#[should_panic(expected = "the relay can take the lock")]
fn shams_that_cost_more_than_the_towers_have_do_not_keep_a_true_claim_out() {
    assert!(
        !claims_taken_among_valid_shams(48, 1, 30.0).contains(&false),
        "the relay can take the lock"
    );
}

/// Their offers hold the coins, and then a dearer flood keeps those offers waiting.
#[test]
fn sham_penalties_leave_coins_for_a_true_claim() {
    let mut rig = rig_with_coins(4);
    [1, 2].into_iter().for_each(|tower| rig.kill(tower));
    let (shams, channel) = (covered_channels(&mut rig, 40), rig.open_channel());
    let state = Locked::new(&channel, 1, 1);
    rig.cover(&channel, &[state.claim()]);
    rig.ledger.flood(8, 200, 100.0).unwrap();
    breach(&mut rig, &shams);
    let has_coin = |(tx, _): &(Transaction, _)| tx.input.last().unwrap().witness.len() == 1;
    while !rig.offers.iter().any(has_coin) {
        rig.mine(1);
    }
    rig.ledger.flood(8, 200, 400.0).unwrap();
    rig.publish(state.commitment());
    rig.mine(1);
    assert_eq!(rig.phone_money(&channel), CLAIMED);
}

/// How many of so many claims are lost. The flood becomes dearer once the towers have cut their coins.
fn lost_in_a_rising_flood(mut rig: Rig, claims: usize, floods: &[f64], restarts: bool) -> usize {
    rig.ledger.set_block_txs(64);
    let channels = Vec::from_iter((0..claims).map(|_| rig.open_channel()));
    let states = Vec::from_iter(channels.iter().map(|it| Locked::new(it, 1, MAX_CLAIM_HASHES)));
    for (channel, state) in channels.iter().zip(&states) {
        let record = if rig.kind == SoloClaimPhone { state.old_claim() } else { state.claim() };
        rig.cover(channel, &[record]);
    }
    states.iter().for_each(|state| rig.ledger.force(state.commitment()).unwrap());
    rig.ledger.flood(128, 1, floods[0]).unwrap();
    rig.mine(1);
    for tower in (0..3).filter(|_| restarts) {
        rig.kill(tower);
        rig.boot(tower);
    }
    for block in 1..usize::from(CLAIM_WINDOW) {
        rig.ledger.flood(128, 1, floods[block.min(floods.len() - 1)]).unwrap();
        rig.mine(1);
    }
    channels.iter().filter(|channel| rig.phone_money(channel) != CLAIMED).count()
}

#[test]
fn cuts_that_a_rising_flood_leaves_behind_do_not_freeze_the_towers_funds() {
    for (claims, coins_each, floods) in [
        (2, 1, &[2.0, 5.0][..]),
        (2, 1, &[2.0, 5.0, 17.0]),
        (8, 1, &[2.0, 9.0]),
        (6, 2, &[2.0, 5.0, 17.0]),
    ] {
        for rig in [rig_with_coins(coins_each), rig_that_forgets(coins_each)] {
            assert_eq!(
                lost_in_a_rising_flood(rig, claims, floods, false),
                0,
                "{claims}: {floods:?}"
            );
        }
    }
}

#[test]
fn control_the_towers_funds_pay_for_six_full_claims_in_a_steady_flood() {
    assert_eq!(lost_in_a_rising_flood(rig_with_coins(1), 6, &[17.0], false), 0);
}

/// The pieces that were cut at the lower rates are too small alone.
#[test]
fn a_flood_that_rises_does_not_lower_what_the_towers_funds_pay_for() {
    let lost = lost_in_a_rising_flood(rig_with_coins(1), 6, &[2.0, 5.0, 17.0], false);
    assert!(lost == 0, "{lost} claims are lost with the funds unspent");
}

/// Each piece is in an offer that the flood has outbid.
#[test]
fn a_claim_takes_over_the_pieces_of_offers_that_cannot_confirm() {
    for rig in [rig_with_coins, rig_that_forgets] {
        let [steady, rising] = [&[17.0][..], &[5.0, 17.0]].map(|floods| {
            let mut rig = rig(1);
            [1, 2].into_iter().for_each(|tower| rig.kill(tower));
            lost_in_a_rising_flood(rig, 9, floods, false)
        });
        assert_eq!([steady, rising], [6, 6]);
    }
}

#[test]
fn pieces_are_joined_for_the_claim_records_of_an_older_release_too() {
    let mut rig = rig_with_coins(1);
    rig.kind = SoloClaimPhone;
    assert_eq!(lost_in_a_rising_flood(rig, 4, &[5.0, 17.0], false), 0);
}

#[test]
fn a_stuck_cut_from_before_a_restart_does_not_freeze_its_coin() {
    for rig in [rig_with_coins(1), rig_that_forgets(1)] {
        assert_eq!(lost_in_a_rising_flood(rig, 2, &[2.0, 5.0], true), 0);
    }
}

/// A flood keeps the shams open past their windows, and offering them all takes six blocks.
fn rig_behind_open_shams() -> (Rig, Channel) {
    let mut rig = Rig::new(1);
    rig.ledger.set_block_txs(4);
    let (shams, channel) =
        (Vec::from_iter((0..96).map(|_| rig.open_channel())), rig.open_channel());
    for sham in &shams {
        let state = Locked::new(sham, 1, 100);
        rig.cover(sham, &[state.claim()]);
        rig.ledger.force(state.commitment()).unwrap();
    }
    rig.ledger.flood(8, 200, 10.0).unwrap();
    rig.requests_a_block = 4;
    rig.mine(20);
    (rig, channel)
}

#[test]
fn claims_that_take_every_round_do_not_starve_a_penalty() {
    let (mut rig, channel) = rig_behind_open_shams();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.publish(channel.commitment(0));
    rig.mine(u32::from(WINDOW) / 2);
    assert!(rig.is_avenged(&channel), "{} offers, and no penalty", rig.offers.len());
}

#[test]
fn claims_with_no_deadline_near_do_not_keep_a_true_claim_from_its_second_offer() {
    let (mut rig, channel) = rig_behind_open_shams();
    let state = Locked::new(&channel, 1, 1);
    rig.cover(&channel, &[state.claim()]);
    let commitment = state.commitment();
    let txid = commitment.compute_txid();
    rig.veto = Box::new(move |tx| match tx.input[0].previous_output.txid == txid {
        true => Err(Rejection::MempoolFull),
        false => Ok(()),
    });
    rig.publish(commitment);
    while rig.offers.iter().all(|(tx, _)| tx.input[0].previous_output.txid != txid) {
        rig.mine(1);
    }
    rig.veto = Box::new(|_| Ok(()));
    let published = rig.ledger.height_of(txid).unwrap();
    rig.mine(published + u32::from(CLAIM_WINDOW) - 1 - rig.ledger.height());
    assert_eq!(rig.phone_money(&channel), CLAIMED, "the relay can take the lock");
}
