//! Random rivals, locks and reorgs. A second ledger, which has no mempool, judges each block.

use std::collections::HashSet;

use bitcoin::{Sequence, Transaction, absolute};
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_chain::Coin;
use tallyfern_simchain::{Ledger, Params};

use crate::txs::*;

const SLOTS: u32 = 3;

fn any_spend(dice: &mut ChaCha8Rng, known: &[Coin], height: u32) -> Transaction {
    let count = dice.random_range(1..=3);
    let inputs = Vec::from_iter(known.choose_multiple(dice, count).copied());
    let worth: u64 = inputs.iter().map(|coin| coin.amount).sum();
    let fee = (200 << dice.random_range(0..8)).min(worth);
    let mut tx = fan_out(&inputs, *[1, 2, 2, 20].choose(dice).unwrap(), fee);
    match dice.random_range(0..4) {
        0 => tx.input[0].sequence = Sequence::from_height(dice.random_range(1..3)),
        1 => tx.lock_time = absolute::LockTime::from_consensus(height + dice.random_range(0..2)),
        _ => {}
    }
    tx
}

/// Gives how many transactions were mined though they had left the mempool.
fn play(seed: u64) -> usize {
    let dice = &mut ChaCha8Rng::seed_from_u64(seed);
    let max_mempool_bytes = *[10_000, 1 << 20].choose(dice).unwrap();
    let mut ledger = Ledger::new(Params { block_txs: SLOTS, max_mempool_bytes });
    let mut known = coins::<10>(&mut ledger).to_vec();
    let (judge, mut taken, mut returned) = (ledger.clone(), Vec::new(), 0);
    for _ in 0..400 {
        match dice.random_range(0..40) {
            0 if ledger.height() > 3 => drop(ledger.reorg(dice.random_range(1..3)).unwrap()),
            1..3 => {
                let gone =
                    Vec::from_iter(txids(&taken).into_iter().filter(|&it| !ledger.in_mempool(it)));
                returned += mined(&mut ledger).iter().filter(|it| gone.contains(it)).count();
            }
            3..8 if !taken.is_empty() => drop(ledger.submit(taken.choose(dice).cloned().unwrap())),
            _ => {
                let tx = any_spend(dice, &known[known.len().saturating_sub(16)..], ledger.height());
                if ledger.submit(tx.clone()).is_ok() {
                    known.extend(outputs(&tx).into_iter().take(2));
                    taken.push(tx);
                }
            }
        }
    }
    assert_blocks_are_valid(&ledger, judge, seed);
    returned
}

fn assert_blocks_are_valid(ledger: &Ledger, mut judge: Ledger, seed: u64) {
    for height in 2..=ledger.height() {
        let txs = ledger.block(height).unwrap().txs;
        assert!(txs.len() <= SLOTS as usize, "seed {seed}");
        txs.iter().for_each(|tx| assert_eq!(judge.force(tx.clone()), Ok(()), "seed {seed}"));
        assert_eq!(mined(&mut judge), txids(&txs), "seed {seed}");
    }
}

#[test]
fn no_block_has_a_conflict_an_orphan_or_a_transaction_that_is_not_final() {
    let returned: usize = (0..1000).map(play).sum();
    assert!(returned > 100, "only {returned} replaced transactions were mined");
}

/// Offers parents with children, some of them forged. Gives how many were mined though refused.
fn play_packages(seed: u64) -> usize {
    let dice = &mut ChaCha8Rng::seed_from_u64(seed);
    let max_mempool_bytes = *[10_000, 1 << 20].choose(dice).unwrap();
    let mut ledger = Ledger::new(Params { block_txs: SLOTS, max_mempool_bytes });
    let mut known = coins::<10>(&mut ledger).to_vec();
    let (judge, mut won) = (ledger.clone(), 0);
    let (mut taken, mut refused) = (HashSet::new(), HashSet::new());
    for _ in 0..200 {
        match dice.random_range(0..40) {
            0 if ledger.height() > 3 => drop(ledger.reorg(dice.random_range(1..3)).unwrap()),
            1..6 => {
                for txid in mined(&mut ledger).into_iter().filter(|&it| taken.insert(it)) {
                    assert!(refused.contains(&txid), "seed {seed}: an old refusal was mined");
                    won += 1;
                }
                refused.clear();
            }
            _ => {
                let recent = &known[known.len().saturating_sub(16)..];
                let parent = any_spend(dice, recent, ledger.height());
                let inputs = [output(&parent, 0), *recent.choose(dice).unwrap()];
                let mut package = vec![parent, any_spend(dice, &inputs, ledger.height())];
                if dice.random_ratio(1, 8) {
                    package.choose_mut(dice).unwrap().input[0].witness.clear();
                }
                if ledger.submit_package(package.clone()).is_ok() {
                    known.extend(package.iter().flat_map(|tx| outputs(tx).into_iter().take(2)));
                    taken.extend(txids(&package));
                } else {
                    refused.extend(txids(&package));
                }
            }
        }
    }
    assert_blocks_are_valid(&ledger, judge, seed);
    won
}

#[test]
fn a_refused_package_is_mined_only_in_the_next_block_and_only_if_it_is_valid_there() {
    let won: usize = (0..500).map(play_packages).sum();
    assert!(won > 100, "only {won} refused transactions were mined");
}

#[test]
fn the_slots_in_use_are_the_mean_of_the_last_150_blocks() {
    let mut ledger = Ledger::new(Params { block_txs: 4, ..Params::default() });
    ledger.flood(4, 150, 1.0).unwrap();
    let used = [80, 70, 40, 120].map(|blocks| {
        ledger.mine(blocks);
        ledger.used_slots()
    });
    assert_eq!(used, [2, 4, 2, 0]);
}
