//! The rungs that pay for themselves, when the towers' coins have failed.

use std::collections::BTreeMap;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::records::Remedy;
use tallyfern_channel::tx::ChainView;
use tallyfern_wire::chain::{OutputStatus, Spend};
use tallyfern_wire::channel::ChannelKind::NoBellPhone;
use tallyfern_wire::channel::Side;
use tallyfern_wire::envelope::Record;
use tallyfern_wire::limits::MAX_CLAIM_HASHES;
use tallyfern_wire::{Amount, Height};

use crate::bidding::rig_with_coins;
use crate::ladders::rig_without_coins;
use crate::rig::{Rig, WINDOW};
use crate::support::phone::BALANCES;
use crate::support::shapes::Locked;

/// Its last 4 blocks are late, as are those of the penalty window.
const CLAIM_WINDOW: u16 = 128;
const LOCK: u32 = 3;

fn late_rung(commitment: &Transaction, record: &Record) -> Transaction {
    let remedy = Remedy::new(commitment, record.kind, &record.bytes, WINDOW).unwrap();
    let spends = &BTreeMap::<OutPoint, Spend>::new();
    let (_, tasks) = remedy.tasks(0, &ChainView { spends, tip: 0, fee_rate: 1, fee_coin: None });
    tasks[0].late_rung(Height::MAX).unwrap().0.clone()
}

/// The first output of whatever has spent that one.
fn payout(rig: &Rig, commitment: &Transaction, vout: u32) -> Option<Amount> {
    match rig.ledger.output(OutPoint::new(commitment.compute_txid(), vout)) {
        OutputStatus::Spent(spend) => Some(spend.tx.output[0].value.to_sat()),
        _ => None,
    }
}

/// What a sleeping payee has of a lock of 200,000, at the end of its window.
fn claimed_in_a_flood(mut rig: Rig, publisher: Side, flood: f64, blocks: u16) -> Option<Amount> {
    let channel = rig.open_channel();
    let state = Locked::new(&channel, 1, 1).with_amount(200_000).with_window(CLAIM_WINDOW);
    rig.cover(&channel, &[state.claim()]);
    rig.ledger.flood(8, blocks.into(), flood).unwrap();
    rig.publish(state.commitment_of(publisher));
    rig.mine(Height::from(CLAIM_WINDOW) - 1);
    payout(&rig, &state.commitment_of(publisher), LOCK)
}

#[test]
fn towers_with_no_coin_claim_in_a_flood_at_350_times_the_usual_fee_in_either_commitment() {
    for publisher in [Side::Host, Side::Guest] {
        let claimed = claimed_in_a_flood(rig_without_coins(), publisher, 350.0, CLAIM_WINDOW);
        assert_eq!(claimed, Some(127_760), "{publisher:?}");
    }
}

#[test]
fn a_payee_pays_nothing_where_its_budget_or_a_towers_coin_meets_the_flood() {
    for (coins, flood) in [(0, 50.0), (1, 60.0), (1, 350.0), (1, 1000.0)] {
        let rig = if coins == 0 { rig_without_coins() } else { rig_with_coins(coins) };
        assert_eq!(
            claimed_in_a_flood(rig, Side::Host, flood, CLAIM_WINDOW),
            Some(200_000),
            "{flood}"
        );
    }
}

#[test]
fn towers_with_no_coin_wait_for_a_flood_to_end() {
    assert_eq!(
        claimed_in_a_flood(rig_without_coins(), Side::Host, 100.0, CLAIM_WINDOW - 5),
        Some(200_000)
    );
}

#[test]
#[should_panic(expected = "the payee has paid")]
fn a_payee_pays_nothing_for_a_flood_that_ends_in_the_last_blocks() {
    let claimed = claimed_in_a_flood(rig_without_coins(), Side::Host, 100.0, CLAIM_WINDOW - 2);
    assert_eq!(claimed.unwrap(), 200_000, "the payee has paid");
}

#[test]
fn towers_with_no_coin_punish_in_a_flood_at_350_times_the_usual_fee_from_the_cheats_reserve() {
    let mut rig = rig_without_coins();
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.ledger.flood(8, 200, 350.0).unwrap();
    rig.publish(channel.commitment(0));
    rig.mine(Height::from(WINDOW) - 1);
    assert!(rig.is_avenged(&channel));
}

#[test]
fn a_channel_from_before_late_rungs_is_still_guarded() {
    let mut rig = rig_without_coins();
    rig.kind = NoBellPhone;
    let (victim, payee) = (rig.open_channel(), rig.open_channel());
    let (revoked, live) =
        (Locked::new(&victim, 1, 1), Locked::new(&payee, 1, 1).with_amount(200_000));
    assert_eq!([revoked.penalty().bytes.len(), live.claim().bytes.len()], [424, 520]);
    rig.cover(&victim, &[revoked.penalty()]);
    rig.cover(&payee, &[live.claim()]);
    [revoked, live].iter().for_each(|it| rig.publish(it.commitment()));
    rig.mine(2);
    assert!(rig.is_avenged(&victim) && rig.phone_money(&payee) == 200_000);
}

/// To a tower, any of them may be the true one. The coins pay for ten at most.
#[test]
fn shams_that_cost_more_than_the_towers_have_keep_out_no_claim_that_can_pay_its_way() {
    let mut rig = rig_with_coins(1);
    let channels = Vec::from_iter((0..14).map(|_| rig.open_channel()));
    let full = |it| Locked::new(it, 1, MAX_CLAIM_HASHES).with_amount(BALANCES).with_window(32);
    let states = Vec::from_iter(channels.iter().map(full));
    channels.iter().zip(&states).for_each(|(channel, state)| rig.cover(channel, &[state.claim()]));
    rig.ledger.set_block_txs(32);
    rig.ledger.flood(64, 32, 30.0).unwrap();
    states.iter().for_each(|it| rig.ledger.force(it.commitment()).unwrap());
    rig.mine(32);
    let paid = Vec::from_iter(channels.iter().map(|it| rig.phone_money(it)));
    assert_eq!([paid.iter().min(), paid.iter().max()], [Some(&(BALANCES / 2)), Some(&BALANCES)]);
}

/// The cheat has the records from a colluding tower, and a miner.
#[test]
fn a_late_rung_confirms_in_no_earlier_block_and_has_no_anchor() {
    let (penalty, claim) = (Height::from(WINDOW), Height::from(CLAIM_WINDOW));
    let cases = [
        (None, 0, penalty),
        (Some(Side::Host), 0, claim),
        (Some(Side::Guest), 0, claim),
        (Some(Side::Host), 299, 300),
    ];
    for (claims_in, timeout, cheats_turn) in cases {
        let mut rig = Rig::new(1);
        let (channel, published) = (rig.open_channel(), rig.ledger.height() + 1);
        let state =
            Locked::new(&channel, 1, 1).with_window(CLAIM_WINDOW).with_timeout(published + timeout);
        let commitment = state.commitment_of(claims_in.unwrap_or(Side::Host));
        let rung = late_rung(&commitment, &claims_in.map_or(state.penalty(), |_| state.claim()));
        rig.ledger.force(commitment).unwrap();
        rig.ledger.mine(cheats_turn - 5);
        assert!(rig.ledger.force(rung.clone()).is_err(), "{claims_in:?}");
        rig.ledger.mine(1);
        assert!(rung.output.len() == 1 && rig.ledger.force(rung).is_ok(), "{claims_in:?}");
    }
}
