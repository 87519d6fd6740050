//! A cheat replaces an honest spend, and then its own replacement.

use bitcoin::{ScriptBuf, Transaction, Witness};
use tallyfern_chain::{Coin, Rejection};
use tallyfern_simchain::{Ledger, Params};
use tallyfern_wire::Amount;

use crate::txs::*;

/// Replaces whatever spends `target` with the help of `own`, and then spends `own` alone.
fn cycle(ledger: &mut Ledger, target: Coin, own: Coin) -> Transaction {
    replace(ledger, |fee| spend(&[target, own], fee));
    replace(ledger, |fee| spend(&[own], fee))
}

/// It pays the least, and its second output is an anchor.
fn anchored(coin: Coin, fee: Amount) -> Transaction {
    let mut tx = spend(&[coin], fee);
    tx.output.push(pay(anyone(), 0));
    tx
}

fn is_mined(ledger: &mut Ledger, honest: &Transaction) -> bool {
    mined(ledger).contains(&honest.compute_txid())
}

fn cycle_a_spend_out(mut ledger: Ledger) {
    let [target, own] = coins(&mut ledger);
    let honest = spend(&[target], 200);
    ledger.submit(honest.clone()).unwrap();
    cycle(&mut ledger, target, own);
    assert!(is_mined(&mut ledger, &honest), "the spend is in no block");
}

#[test]
fn a_spend_that_was_cycled_out_is_in_the_next_block() {
    cycle_a_spend_out(Ledger::default());
}

#[test]
#[should_panic(expected = "the spend is in no block")]
fn a_spend_that_was_cycled_out_is_in_the_next_block_of_a_ledger_that_forgets() {
    let mut ledger = Ledger::default();
    ledger.forget_replaced();
    cycle_a_spend_out(ledger);
}

#[test]
fn a_child_on_an_anchor_lifts_its_parent_though_it_was_cycled_out() {
    let mut ledger = ledger_with_slots(4);
    let [funding, fee_coin, own] = coins(&mut ledger);
    ledger.flood(10, 5, 20.0).unwrap();
    let parent = anchored(funding, 200);
    let bump = spend(&[output(&parent, 1), fee_coin], 10_000);
    ledger.submit_package(vec![parent.clone(), bump]).unwrap();
    cycle(&mut ledger, output(&parent, 1), own);
    assert!(is_mined(&mut ledger, &parent));
}

/// In a flood: a parent, its child, and that child with bytes in the witness of the anchor, which
/// anyone can put there. They change no txid.
fn bump_and_its_padded_twin(ledger: &mut Ledger) -> [Transaction; 3] {
    let [funding, fee_coin] = coins(ledger);
    ledger.flood(10, 5, 20.0).unwrap();
    let mut parent = anchored(funding, 200);
    parent.output[1].script_pubkey = ScriptBuf::new_p2a();
    let mut bump = spend(&[output(&parent, 1), fee_coin], 10_000);
    bump.input[0].witness.clear();
    let mut padded = bump.clone();
    padded.input[0].witness = Witness::from_slice(&[[0; 30_000]]);
    [parent, bump, padded]
}

#[test]
fn a_padded_twin_does_not_take_the_place_of_a_child_that_was_cycled_out() {
    let mut ledger = ledger_with_slots(4);
    let [own] = coins(&mut ledger);
    let [parent, bump, padded] = bump_and_its_padded_twin(&mut ledger);
    ledger.submit_package(vec![parent.clone(), bump]).unwrap();
    replace(&mut ledger, |fee| {
        let mut rival = spend(&[output(&parent, 1), own], fee);
        rival.input[0].witness.clear();
        rival
    });
    replace(&mut ledger, |fee| spend(&[own], fee));
    ledger.submit(padded).unwrap();
    assert!(is_mined(&mut ledger, &parent));
}

#[test]
fn a_padded_twin_that_came_first_gives_way_to_a_valid_witness_that_is_lighter() {
    let mut ledger = ledger_with_slots(4);
    let [parent, bump, padded] = bump_and_its_padded_twin(&mut ledger);
    ledger.submit_package(vec![parent.clone(), padded.clone()]).unwrap();
    let grandchild = child(&bump, 200);
    ledger.submit(grandchild.clone()).unwrap();
    let mut unsigned = bump.clone();
    unsigned.input[1].witness.clear();
    assert!(matches!(ledger.submit(unsigned), Err(Rejection::Script { .. })));
    ledger.submit_package(vec![parent.clone(), bump.clone()]).unwrap();
    ledger.submit(padded).unwrap();
    let height = ledger.mine(1).height;
    assert!(ledger.block(height).unwrap().txs.contains(&bump));
    assert!(ledger.in_mempool(grandchild.compute_txid()));
}

#[test]
fn a_parent_and_its_child_win_against_a_rival_that_has_lost_its_own_child() {
    let mut ledger = ledger_with_slots(4);
    let [funding, fee_coin, own] = coins(&mut ledger);
    ledger.flood(10, 5, 20.0).unwrap();
    let (parent, rival) = (anchored(funding, 200), anchored(funding, 201));
    let bump = spend(&[output(&parent, 1), fee_coin], 10_000);
    ledger.submit_package(vec![parent.clone(), bump]).unwrap();
    ledger.submit_package(vec![rival.clone(), spend(&[output(&rival, 1), own], 20_000)]).unwrap();
    replace(&mut ledger, |fee| spend(&[own], fee));
    assert!(is_mined(&mut ledger, &parent));
    assert!(!ledger.in_mempool(rival.compute_txid()));
}

#[test]
fn a_replacement_that_gets_into_no_block_does_not_keep_the_spend_out() {
    let mut ledger = ledger_with_slots(4);
    let [target, own] = coins(&mut ledger);
    ledger.flood(10, 5, 20.0).unwrap();
    let (honest, ballast) = (spend(&[target], 3000), fan_out(&[own], 100, 5000));
    [&honest, &ballast].map(|tx| ledger.submit(tx.clone())).into_iter().for_each(Result::unwrap);
    replace(&mut ledger, |fee| spend(&[target, output(&ballast, 0)], fee));
    assert!(!ledger.in_mempool(honest.compute_txid()));
    assert!(is_mined(&mut ledger, &honest));
}

#[test]
fn a_spend_that_is_offered_once_outlasts_a_flood_and_a_later_cycle() {
    let mut ledger = ledger_with_slots(4);
    let [target, own] = coins(&mut ledger);
    ledger.flood(10, 3, 100.0).unwrap();
    let honest = spend(&[target], 200);
    ledger.submit(honest.clone()).unwrap();
    replace(&mut ledger, |fee| spend(&[target, own], fee));
    ledger.mine(1);
    replace(&mut ledger, |fee| spend(&[own], fee));
    ledger.mine(1);
    assert!(ledger.in_mempool(honest.compute_txid()));
    ledger.mine(1);
    assert!(is_mined(&mut ledger, &honest));
}

#[test]
fn no_number_of_replacements_flushes_a_spend_out() {
    let mut ledger = Ledger::new(Params { max_mempool_bytes: 20_000, ..Params::default() });
    let [target, own, junk] = coins(&mut ledger);
    let honest = spend(&[target], 200);
    ledger.submit(honest.clone()).unwrap();
    cycle(&mut ledger, target, own);
    let flush = Vec::from_iter((1..200).map(|turn| ledger.submit(spend(&[junk], turn * 1000))));
    assert_eq!(flush.last(), Some(&Err(Rejection::TooManyReplacements)));
    assert!(is_mined(&mut ledger, &honest));
    for fee in [200, 400] {
        assert_eq!(ledger.submit(child(&honest, fee)), Ok(()));
    }
}

#[test]
fn a_spend_is_not_crowded_out_by_transactions_that_then_vanish() {
    let mut ledger = Ledger::new(Params { max_mempool_bytes: 20_000, ..Params::default() });
    let [target, own] = coins(&mut ledger);
    let (honest, mut crowd) = (spend(&[target], 200), spend(&[own], 1000));
    ledger.submit(honest.clone()).unwrap();
    while ledger.submit(crowd.clone()).is_ok() {
        crowd = child(&crowd, 1000);
    }
    assert!(!ledger.in_mempool(honest.compute_txid()));
    ledger.force(spend(&[own], 0)).unwrap();
    assert!(is_mined(&mut ledger, &honest));
}

#[test]
fn a_replacement_for_which_there_is_no_room_changes_nothing() {
    let mut ledger = Ledger::new(Params { max_mempool_bytes: 3500, ..Params::default() });
    // Or the refused offer would win the next block by its rate.
    ledger.forget_replaced();
    let [a, b, c] = coins(&mut ledger);
    let waiting = [spend(&[c], 90_000), spend(&[a], 200), spend(&[b], 200)];
    waiting.iter().for_each(|tx| ledger.submit(tx.clone()).unwrap());
    assert_eq!(ledger.submit(fan_out(&[a], 50, 20_000)), Err(Rejection::MempoolFull));
    assert!(txids(&waiting).into_iter().all(|txid| ledger.in_mempool(txid)));
    assert_eq!(mined(&mut ledger), txids(&waiting));
}
