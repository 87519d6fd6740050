//! What a relay must spend to keep a claim out, and the most that it takes. The threat model has these figures.

use bitcoin::{ScriptBuf, Transaction, TxIn, TxOut, absolute, transaction};
use tallyfern_wire::Amount;
use tallyfern_wire::limits::MAX_CLAIM_HASHES;

use crate::bidding::{own_funds, rig_with_coins};
use crate::ladders::rig_without_coins;
use crate::rig::Rig;
use crate::support::phone::{BALANCES, CLAIM_WINDOW};
use crate::support::shapes::Locked;

const FULL: usize = MAX_CLAIM_HASHES;
const LONG_WINDOW: u16 = 64;
const SLOTS: u32 = 4;
/// One input and one output, with no script and no witness.
const LEAST_VBYTES: Amount = 60;

/// Whether blocks that are filled with the smallest transactions, at this fee each, leave a claim out.
fn is_kept_out(payments: usize, fee: Amount) -> bool {
    let mut rig = rig_without_coins();
    let channel = rig.open_channel();
    let slots = 0..SLOTS * u32::from(CLAIM_WINDOW + 1);
    let coins = Vec::from_iter(slots.map(|_| rig.ledger.fund(ScriptBuf::new_p2a(), fee)));
    rig.ledger.set_block_txs(2000);
    rig.mine(1);
    let state = Locked::new(&channel, 1, payments).with_amount(20_000);
    rig.cover(&channel, &[state.claim()]);
    rig.ledger.set_block_txs(SLOTS);
    for coin in coins {
        let tx = Transaction {
            version: transaction::Version::TWO,
            lock_time: absolute::LockTime::ZERO,
            input: vec![TxIn { previous_output: coin.unwrap(), ..TxIn::default() }],
            output: vec![TxOut { value: bitcoin::Amount::ZERO, script_pubkey: ScriptBuf::new() }],
        };
        assert_eq!(tx.vsize() as Amount, LEAST_VBYTES);
        rig.ledger.submit(tx).unwrap();
    }
    rig.publish(state.commitment());
    rig.mine(u32::from(CLAIM_WINDOW) - 1);
    rig.phone_money(&channel) == 0
}

/// The last of `0..=most` that passes, if all before it do.
fn last_that(mut most: Amount, passes: impl Fn(Amount) -> bool) -> Amount {
    let mut least = 0;
    while least < most {
        let middle = (least + most).div_ceil(2);
        (least, most) = if passes(middle) { (middle, most) } else { (least, middle - 1) };
    }
    least
}

#[test]
fn each_slot_of_a_flood_costs_the_claims_rate_on_the_smallest_transaction() {
    let price = |payments| {
        LEAST_VBYTES + 1 + last_that(4000, |more| !is_kept_out(payments, LEAST_VBYTES + more))
    };
    assert_eq!([1, 10, FULL].map(price), [3600, 1984, 79]);
}

/// In a flood that lasts the whole window, while the payee sleeps.
fn is_stolen(mut rig: Rig, payments: usize, amount: Amount, flood: f64) -> bool {
    let channel = rig.open_channel();
    let state = Locked::new(&channel, 1, payments).with_amount(amount).with_window(LONG_WINDOW);
    rig.cover(&channel, &[state.claim()]);
    rig.ledger.set_block_txs(SLOTS);
    rig.ledger.flood(2 * SLOTS, LONG_WINDOW.into(), flood).unwrap();
    rig.publish(state.commitment());
    rig.mine(u32::from(LONG_WINDOW) - 1);
    rig.phone_money(&channel) == 0
}

#[test]
fn towers_with_no_coin_lose_only_locks_whose_half_cannot_outbid_the_flood() {
    let thousands = |(payments, flood)| {
        last_that(BALANCES / 1000, |it| is_stolen(rig_without_coins(), payments, it * 1000, flood))
    };
    let floods = [(FULL, 1.4), (10, 34.0), (1, 65.0), (FULL, 30.0), (1, 440.0), (1, 460.0)];
    assert_eq!(floods.map(thousands), [23, 23, 23, 526, 140, BALANCES / 1000]);
}

/// The relay closes channels with itself, each over a full lock, and floods for their short window.
fn drain(rig: &mut Rig, shams: usize, flood: f64) {
    rig.ledger.set_block_txs(64);
    let channels = Vec::from_iter((0..shams).map(|_| rig.open_channel()));
    let states = channels.iter().map(|it| Locked::new(it, 1, FULL).with_amount(BALANCES));
    let states = Vec::from_iter(states);
    channels.iter().zip(&states).for_each(|(channel, state)| rig.cover(channel, &[state.claim()]));
    rig.ledger.flood(128, CLAIM_WINDOW.into(), flood).unwrap();
    states.iter().for_each(|sham| rig.ledger.force(sham.commitment()).unwrap());
    rig.mine(u32::from(CLAIM_WINDOW) + 2);
}

#[test]
fn one_sham_costs_the_towers_about_eleven_million() {
    let mut rig = rig_with_coins(20);
    rig.mine(1);
    let before = own_funds(&rig);
    drain(&mut rig, 1, 1000.0);
    let spent = before - own_funds(&rig);
    assert!((10_000_000..11_000_000).contains(&spent), "{spent}");
}

#[test]
fn control_towers_with_coins_claim_a_small_full_lock_in_a_cheap_flood() {
    assert!(!is_stolen(rig_with_coins(2), FULL, 20_000, 2.0));
}

#[test]
#[should_panic(expected = "the relay can take the lock")]
fn shams_in_short_dear_floods_leave_the_towers_coins_for_a_cheap_one() {
    let mut rig = rig_with_coins(2);
    [60.0, 15.0, 3.0, 2.0].into_iter().for_each(|flood| drain(&mut rig, 16, flood));
    assert!(!is_stolen(rig, FULL, 20_000, 2.0), "the relay can take the lock");
}
