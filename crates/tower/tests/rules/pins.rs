//! Replacing what keeps a remedy out of the mempool.

use bitcoin::{
    Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, absolute, transaction,
};
use tallyfern_channel::tx::BUDGET;
use tallyfern_wire::channel::ChannelKind::SoloClaimPhone;
use tallyfern_wire::limits::MAX_CLAIM_HASHES;

use crate::bidding::rig_with_coins;
use crate::rig::{Rig, WINDOW};
use crate::support::phone::{BALANCES, CLAIM_WINDOW, CLAIMED};
use crate::support::shapes::Locked;

fn anyone() -> ScriptBuf {
    ScriptBuf::from_bytes(vec![0x51])
}

/// The relay rewraps one of the towers' offers, so that it pays `fee` at a rate of about `rate`.
pub fn pin(rig: &mut Rig, offer: usize, fee: u64, rate: f64) {
    let previous_output = rig.ledger.fund(anyone().to_p2wsh(), fee - BUDGET).unwrap();
    let mut pin = rig.offers[offer].0.clone();
    let witness = Witness::from_slice(&[anyone().as_bytes()]);
    pin.input.push(TxIn { previous_output, witness, ..TxIn::default() });
    let ballast = TxOut { value: Amount::ZERO, script_pubkey: anyone().to_p2wsh() };
    let vbytes = (fee as f64 / rate) as usize - pin.vsize();
    pin.output.splice(1.., vec![ballast; vbytes / 43]);
    rig.ledger.submit(pin).unwrap();
}

/// Only there does a pin stand, and need buying out.
pub fn rig_that_forgets(coins_each: usize) -> Rig {
    let mut rig = rig_with_coins(coins_each);
    rig.ledger.forget_replaced();
    rig
}

fn is_punished_under_a_pin(flood: f64, fee: u64) -> bool {
    is_punished_at(rig_that_forgets(4), flood, fee)
}

fn is_punished_at(mut rig: Rig, flood: f64, fee: u64) -> bool {
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.old_penalty(0)]);
    rig.ledger.flood(8, 200, flood).unwrap();
    rig.publish(channel.commitment(0));
    pin(&mut rig, 0, fee, 3.0);
    rig.mine(u32::from(WINDOW) - 1);
    rig.is_avenged(&channel)
}

fn claimed_under_pins(shape: (usize, usize), flood: f64, fee: u64) -> u64 {
    claimed_at(rig_that_forgets(4), shape, flood, fee)
}

/// How many of the locks the payee gets. The flood lasts for their window alone.
fn claimed_at(mut rig: Rig, (locks, payments): (usize, usize), flood: f64, fee: u64) -> u64 {
    rig.kind = SoloClaimPhone;
    let channel = rig.open_channel();
    let state = Locked::new(&channel, locks, payments);
    rig.cover(&channel, &[state.old_claim()]);
    rig.publish(state.commitment());
    (0..locks).for_each(|offer| pin(&mut rig, offer, fee, 0.75 * flood));
    rig.ledger.flood(8, CLAIM_WINDOW.into(), flood).unwrap();
    rig.mine(u32::from(CLAIM_WINDOW) - 1);
    rig.phone_money(&channel) / CLAIMED
}

#[test]
fn control_a_large_pin_is_bought_out() {
    assert!(is_punished_under_a_pin(30.0, 50_000));
    assert_eq!(claimed_under_pins((1, 1), 20.0, 50_000), 1);
    assert_eq!(claimed_under_pins((1, MAX_CLAIM_HASHES), 2.0, 100_000), 1);
}

#[test]
fn a_pin_that_is_too_dear_to_buy_out_stops_nothing_where_refused_offers_compete() {
    for fee in [13_000, 2_000_000] {
        assert!(is_punished_at(rig_with_coins(4), 30.0, fee), "{fee}");
        assert_eq!(claimed_at(rig_with_coins(4), (4, 1), 20.0, fee), 4, "{fee}");
    }
}

#[test]
fn a_small_pin_on_a_penalty_is_bought_out() {
    assert!(is_punished_under_a_pin(30.0, 13_000), "the window has passed");
}

#[test]
fn a_small_pin_on_a_claim_is_bought_out() {
    assert_eq!(claimed_under_pins((1, 1), 20.0, 13_000), 1, "the relay can take the lock");
}

#[test]
fn a_small_pin_on_a_full_claim_is_bought_out_at_twice_the_usual_fee() {
    assert_eq!(claimed_under_pins((1, MAX_CLAIM_HASHES), 2.0, 40_000), 1);
}

#[test]
fn large_pins_on_four_claim_locks_are_all_bought_out() {
    assert_eq!(claimed_under_pins((4, 1), 20.0, 50_000), 4);
}

fn is_vault_taken_in_a_flood(flood: f64, claim_locks: usize) -> bool {
    [false, true].into_iter().all(|is_old| {
        let mut rig = rig_that_forgets(8);
        let channel = rig.open_channel();
        let state = Locked::new(&channel, claim_locks, 1);
        rig.cover(&channel, &[if is_old { state.old_penalty() } else { state.penalty() }]);
        rig.ledger.flood(8, 200, flood).unwrap();
        rig.publish(state.commitment());
        rig.mine(u32::from(WINDOW) - 1);
        rig.phone_money(&channel) > BALANCES / 2
    })
}

#[test]
fn control_a_vault_is_taken_with_fewer_locks_and_in_a_dearer_flood() {
    assert!(is_vault_taken_in_a_flood(110.0, 1) && is_vault_taken_in_a_flood(500.0, 3));
}

#[test]
fn the_towers_own_joint_penalty_does_not_keep_out_its_parts() {
    assert!(is_vault_taken_in_a_flood(110.0, 3), "the window has passed, with no pin");
}

#[test]
fn pins_of_every_size_are_bought_out_in_floods_of_every_price() {
    for (flood, fee) in
        [(25.0, 12_000), (50.0, 20_000), (60.0, 25_000), (100.0, 40_000), (200.0, 80_000)]
    {
        assert!(is_punished_under_a_pin(flood, fee), "{fee} at {flood}");
    }
    for fee in [12_000, 16_000, 25_000] {
        assert_eq!(claimed_under_pins((4, 1), 20.0, fee), 4, "{fee}");
    }
    for locks in 2..=4 {
        assert!([70.0, 100.0, 127.0].into_iter().all(|it| is_vault_taken_in_a_flood(it, locks)));
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Flood {
    /// It waits in the mempool while the towers bid.
    Quoted,
    /// A transaction that is never mined spends its coins first.
    Refused,
    /// It is offered after the towers' bids.
    Late,
    /// The same, and twice as dear in each of the last blocks, so that the last block's price is no guide.
    Rising,
}

/// Exactly fills each block, at about 200 times the usual fee.
fn flood_by_hand(rig: &mut Rig, blocks: u16, flood: Flood) {
    const AMOUNT: u64 = 100_000;
    let spend = |coins: &[OutPoint], fee: u64| {
        let witness = || Witness::from_slice(&[anyone().as_bytes()]);
        let input =
            |&previous_output| TxIn { previous_output, witness: witness(), ..TxIn::default() };
        let value = Amount::from_sat(AMOUNT * coins.len() as u64 - fee);
        Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: coins.iter().map(input).collect(),
            output: vec![TxOut { value, script_pubkey: anyone().to_p2wsh() }],
        }
    };
    for left in (0..blocks).rev() {
        let fee = match flood {
            Flood::Rising => 76_000 >> left.min(5),
            _ => 19_000,
        };
        let coins = [(); 4].map(|()| rig.ledger.fund(anyone().to_p2wsh(), AMOUNT).unwrap());
        match flood {
            Flood::Quoted => {}
            Flood::Refused => rig.ledger.submit(spend(&coins, 20_000)).unwrap(),
            Flood::Late | Flood::Rising => rig.follow(),
        }
        for coin in coins {
            assert_eq!(rig.ledger.submit(spend(&[coin], fee)).is_err(), flood == Flood::Refused);
        }
        rig.follow();
        rig.ledger.mine(1);
    }
}

fn assert_claimed_in_a_flood(mut rig: Rig, flood: Flood) {
    let channel = rig.open_channel();
    let state = Locked::new(&channel, 1, 1);
    rig.cover(&channel, &[state.claim()]);
    rig.publish(state.commitment());
    flood_by_hand(&mut rig, CLAIM_WINDOW - 1, flood);
    assert_eq!(rig.phone_money(&channel) / CLAIMED, 1, "the relay can take the lock");
}

fn assert_punished_in_a_flood(mut rig: Rig, flood: Flood) {
    let channel = rig.open_channel();
    rig.cover(&channel, &[channel.penalty(0)]);
    rig.publish(channel.commitment(0));
    flood_by_hand(&mut rig, WINDOW - 1, flood);
    assert!(rig.is_avenged(&channel), "the window has passed");
}

#[test]
fn control_a_flood_that_the_quote_counts_is_outbid() {
    assert_claimed_in_a_flood(rig_with_coins(4), Flood::Quoted);
    assert_punished_in_a_flood(rig_with_coins(4), Flood::Quoted);
}

#[test]
fn control_a_flood_of_refused_offers_stops_nothing_on_a_ledger_that_forgets() {
    assert_claimed_in_a_flood(rig_that_forgets(4), Flood::Refused);
    assert_punished_in_a_flood(rig_that_forgets(4), Flood::Refused);
}

#[test]
fn a_flood_of_refused_offers_keeps_no_claim_out() {
    assert_claimed_in_a_flood(rig_with_coins(4), Flood::Refused);
}

#[test]
fn a_flood_of_refused_offers_keeps_no_penalty_out() {
    assert_punished_in_a_flood(rig_with_coins(4), Flood::Refused);
}

#[test]
fn a_flood_that_comes_after_the_bids_keeps_no_claim_out() {
    assert_claimed_in_a_flood(rig_that_forgets(4), Flood::Late);
}

#[test]
fn a_flood_that_comes_after_the_bids_keeps_no_penalty_out() {
    assert_punished_in_a_flood(rig_that_forgets(4), Flood::Late);
}

#[test]
fn a_flood_that_rises_after_the_bids_keeps_no_claim_out() {
    assert_claimed_in_a_flood(rig_that_forgets(4), Flood::Rising);
    // Mates raise a bid by outbidding each other too.
    let mut alone = rig_that_forgets(4);
    [1, 2].into_iter().for_each(|tower| alone.kill(tower));
    assert_claimed_in_a_flood(alone, Flood::Rising);
}

/// The towers see the commitment a block late, so they have the offers of the shortest window.
#[test]
fn in_the_shortest_window_a_pin_is_bought_out_with_a_block_to_spare() {
    for fee in [13_000, 50_000] {
        let mut rig = rig_that_forgets(4);
        rig.kind = SoloClaimPhone;
        let channel = rig.open_channel();
        let state = Locked::new(&channel, 1, 1);
        rig.cover(&channel, &[state.old_claim()]);
        rig.ledger.force(state.commitment()).unwrap();
        rig.ledger.mine(1);
        rig.mine(1);
        pin(&mut rig, 0, fee, 15.0);
        rig.ledger.flood(8, CLAIM_WINDOW.into(), 20.0).unwrap();
        rig.mine(u32::from(CLAIM_WINDOW) - 3);
        assert_eq!(rig.phone_money(&channel), CLAIMED, "{fee}");
    }
}
