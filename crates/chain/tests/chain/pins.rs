//! With no flood, a cheat keeps a spend out by offers that no block takes, and so whose fees it never pays.

use bitcoin::Transaction;
use tallyfern_chain::{Coin, Ledger, Params};

use crate::txs::*;

/// Takes all of a block's slots, so one better transaction keeps it out.
fn blockful(ledger: &mut Ledger, with: &[Coin], fee: u64) -> Transaction {
    let outputs = commitments(ledger, 2000).into_iter().map(|tx| output(&tx, 0));
    spend(&Vec::from_iter(outputs.chain(with.iter().copied())), fee)
}

/// `honest` is offered before each of five blocks, in which the cheat has one small transaction.
fn assert_mined(ledger: &mut Ledger, honest: &Transaction, own: Coin) {
    assert_mined_despite(ledger, honest, own, |_| ());
}

fn assert_mined_despite(
    ledger: &mut Ledger,
    honest: &Transaction,
    mut own: Coin,
    first: impl Fn(&mut Ledger),
) {
    for _ in 0..5 {
        let small = spend(&[own], 5000);
        own = output(&small, 0);
        ledger.submit(small).unwrap();
        first(ledger);
        ledger.submit(honest.clone()).ok();
        ledger.mine(1);
    }
    assert!(
        ledger.height_of(honest.compute_txid()).is_some(),
        "it stays out of all but empty blocks"
    );
}

#[test]
fn a_rival_that_needs_a_whole_block_pins_nothing() {
    let mut ledger = Ledger::default();
    let [target, own] = coins(&mut ledger);
    let pin = blockful(&mut ledger, &[target], COIN);
    ledger.submit(pin).unwrap();
    assert_mined(&mut ledger, &spend(&[target], 1000), own);
}

#[test]
fn a_rival_whose_parent_needs_a_whole_block_pins_nothing() {
    let mut ledger = Ledger::default();
    let [target, own] = coins(&mut ledger);
    let gate = blockful(&mut ledger, &[], 100_000);
    let pin = spend(&[target, output(&gate, 0)], 100 * COIN);
    ledger.submit_package(vec![gate, pin]).unwrap();
    assert_mined(&mut ledger, &spend(&[target], 1000), own);
}

#[test]
fn a_spend_of_many_commitments_is_mined_though_a_cheaper_rival_has_replaced_it() {
    let mut ledger = Ledger::default();
    let [target] = coins(&mut ledger);
    let joint = blockful(&mut ledger, &[target], COIN);
    ledger.submit(joint.clone()).unwrap();
    ledger.submit(spend(&[target], 200)).ok();
    assert_eq!(mined(&mut ledger), txids([&joint]));
}

#[test]
fn a_mempool_that_is_full_of_what_no_block_takes_has_room_for_a_spend() {
    let mut ledger = Ledger::new(Params { max_mempool_bytes: 4 << 20, ..Params::default() });
    let [target, own] = coins(&mut ledger);
    let gate = blockful(&mut ledger, &[], 100_000);
    let joint = fan_out(&[output(&gate, 0)], 6000, 1_000_000);
    let crowd = outputs(&joint).into_iter().map(|coin| spend(&[coin], 2000));
    for tx in [gate, joint].into_iter().chain(crowd) {
        ledger.submit(tx).ok();
    }
    assert_mined(&mut ledger, &spend(&[target], 1000), own);
}

/// The cheat must be done before the honest offer, in every block.
#[test]
#[should_panic(expected = "it stays out of all but empty blocks")]
fn a_cheat_that_uses_up_each_blocks_replacements_pins_nothing() {
    let mut ledger = Ledger::new(Params { max_mempool_bytes: 4 << 20, ..Params::default() });
    let [target, own] = coins(&mut ledger);
    let gate = blockful(&mut ledger, &[], 100_000);
    ledger.submit(gate.clone()).unwrap();
    let pins = [1000, 1001].map(|fee| spend(&[target, output(&gate, 0)], fee));
    let swap = |ledger: &mut Ledger| {
        pins.iter().cycle().try_for_each(|pin| ledger.submit(pin.clone())).unwrap_err();
    };
    assert_mined_despite(&mut ledger, &spend(&[target], 2000), own, swap);
}
