//! Fees, replacement, packages and bounds.

use bitcoin::Witness;
use rand::{Rng, SeedableRng};
use tallyfern_chain::{Coin, MAX_PACKAGE_TXS, Rejection};
use tallyfern_simchain::{Ledger, MAX_ANCESTORS, Params};
use tallyfern_wire::chain::OutputStatus;

use crate::txs::*;

/// The size of a `spend` of one coin.
const VBYTES: u64 = 96;

#[test]
fn the_usual_rate_is_the_minimum() {
    let mut ledger = Ledger::default();
    let coin = coins::<1>(&mut ledger);
    let too_low = Rejection::FeeTooLow { fee: VBYTES - 1, required: VBYTES };
    assert_eq!(ledger.submit(spend(&coin, VBYTES - 1)), Err(too_low));
    assert_eq!(ledger.submit(spend(&coin, VBYTES)), Ok(()));
}

#[test]
fn offering_again_is_ok_and_changes_nothing() {
    let mut ledger = Ledger::default();
    let tx = spend(&coins::<1>(&mut ledger), 200);
    assert_eq!((ledger.submit(tx.clone()), ledger.submit(tx.clone())), (Ok(()), Ok(())));
    assert_eq!(mined(&mut ledger), txids([&tx]));
    assert_eq!((ledger.submit(tx.clone()), ledger.force(tx)), (Ok(()), Ok(())));
    assert_eq!(mined(&mut ledger), []);
}

#[test]
fn blocks_take_the_best_rates_and_among_equals_the_first() {
    let mut ledger = ledger_with_slots(2);
    let [a, b, c, d, e] = coins(&mut ledger);
    let (first, second) = (spend(&[a], 200), spend(&[b], 200));
    let (best, large) = (spend(&[c], 300), spend(&[d, e], 250));
    for tx in [&large, &first, &second, &best] {
        ledger.submit(tx.clone()).unwrap();
    }
    assert_eq!(mined(&mut ledger), txids([&best, &first]));
    assert_eq!(mined(&mut ledger), txids([&large, &second]));
}

#[test]
fn a_child_pays_for_its_parent_at_their_joint_rate() {
    let mut ledger = ledger_with_slots(2);
    let [a, b, c, d] = coins(&mut ledger);
    let parent = spend(&[a], 0);
    let rivals = [spend(&[b], 600), spend(&[c], 600), spend(&[d], 400)];
    rivals.iter().for_each(|tx| ledger.submit(tx.clone()).unwrap());
    let short = ledger.submit_package(vec![parent.clone(), child(&parent, 2 * VBYTES - 1)]);
    assert!(matches!(short, Err(Rejection::FeeTooLow { .. })));
    ledger.submit_package(vec![parent.clone(), child(&parent, 1000)]).unwrap();
    assert_eq!(mined(&mut ledger), txids(&rivals[..2]));
    assert_eq!(mined(&mut ledger), txids([&parent, &child(&parent, 1000)]));
}

#[test]
fn a_child_is_ranked_alone_once_its_parent_is_in_the_block() {
    let mut ledger = ledger_with_slots(3);
    let [a, b] = coins(&mut ledger);
    let mut parent = spend(&[a], 0);
    parent.output = vec![pay(anyone(), COIN / 2); 2];
    let (rich, modest) = (child(&parent, 5000), spend(&[output(&parent, 1)], 500));
    ledger.submit_package(vec![parent.clone(), rich.clone(), modest.clone()]).unwrap();
    ledger.submit(spend(&[b], 400)).unwrap();
    assert_eq!(mined(&mut ledger), txids([&parent, &rich, &modest]));
}

#[test]
fn a_bad_package_leaves_nothing_behind() {
    let mut ledger = Ledger::default();
    let [a, b] = coins(&mut ledger);
    let parent = spend(&[a], 500);
    let mut forged = child(&parent, 500);
    forged.input[0].witness = Witness::new();
    let mut refused = |package| ledger.submit_package(package).unwrap_err();
    assert!(matches!(refused(vec![parent.clone(), forged]), Rejection::Script { .. }));
    assert!(matches!(
        refused(vec![child(&parent, 500), parent.clone()]),
        Rejection::MissingInput(_)
    ));
    assert!(matches!(
        refused(vec![parent.clone(), child(&parent, 0)]),
        Rejection::FeeTooLow { .. }
    ));
    assert!(matches!(refused(vec![spend(&[b], 0), parent.clone()]), Rejection::FeeTooLow { .. }));
    assert!(matches!(refused(vec![]), Rejection::PackageSize { .. }));
    assert!(matches!(refused(vec![parent; MAX_PACKAGE_TXS + 1]), Rejection::PackageSize { .. }));
    assert_eq!(ledger.mempool_len(), 0);
}

#[test]
fn a_replacement_pays_for_all_that_it_evicts_and_for_itself() {
    let mut ledger = Ledger::default();
    let coin = coins::<1>(&mut ledger);
    let mut old = spend(&coin, 200);
    old.input[0].sequence = bitcoin::Sequence::MAX;
    ledger.submit_package(vec![old.clone(), child(&old, 1000)]).unwrap();
    let (conflict, required) = (old.compute_txid(), 1200 + VBYTES);
    let too_cheap = Rejection::ReplacementTooCheap { conflict, fee: required - 1, required };
    assert_eq!(ledger.submit(spend(&coin, required - 1)), Err(too_cheap));
    assert_eq!(ledger.submit(spend(&coin, required)), Ok(()));
    assert_eq!(mined(&mut ledger), txids([&spend(&coin, required)]));
}

#[test]
fn a_replacement_needs_a_better_rate_and_cannot_spend_what_it_replaces() {
    let mut ledger = Ledger::default();
    let [a, b, c] = coins(&mut ledger);
    let old = spend(&[a], 9600);
    ledger.submit(old.clone()).unwrap();
    let diluted = ledger.submit(spend(&[a, b, c], 12_000));
    assert!(matches!(diluted, Err(Rejection::ReplacementTooCheap { .. })));
    let circular = spend(&[a, output(&old, 0)], 90_000);
    let cause = Rejection::SpendsReplaced(output(&old, 0).outpoint);
    assert_eq!(ledger.submit(circular), Err(cause));
    assert_eq!(mined(&mut ledger), txids([&old]));
}

#[test]
fn a_package_replaces_and_a_child_is_bumped_under_a_known_parent() {
    let mut ledger = Ledger::default();
    let coin = coins::<1>(&mut ledger);
    ledger.submit(spend(&coin, 500)).unwrap();
    let parent = spend(&coin, 0);
    for fee in [2000, 3000] {
        assert_eq!(ledger.submit_package(vec![parent.clone(), child(&parent, fee)]), Ok(()));
    }
    assert_eq!(mined(&mut ledger), txids([&parent, &child(&parent, 3000)]));
}

#[test]
fn a_full_mempool_drops_the_cheapest_but_not_a_parent_that_is_paid_for() {
    let mut ledger = Ledger::new(Params { max_mempool_bytes: 2500, ..Params::default() });
    let [a, b, c, d] = coins(&mut ledger);
    let (parent, better) = (spend(&[a], 0), spend(&[d], 400));
    ledger.submit_package(vec![parent.clone(), child(&parent, 5000)]).unwrap();
    ledger.submit(spend(&[b], 300)).unwrap();
    let refused = spend(&[c], 300);
    assert_eq!(ledger.submit(refused.clone()), Err(Rejection::MempoolFull));
    assert_eq!(ledger.submit(better.clone()), Ok(()));
    let dropped = spend(&[b], 300);
    assert_eq!((ledger.mempool_len(), ledger.in_mempool(dropped.compute_txid())), (3, false));
    let block = txids([&parent, &child(&parent, 5000), &better, &dropped, &refused]);
    assert_eq!(mined(&mut ledger), block);
}

#[test]
fn unconfirmed_chains_are_bounded() {
    let mut ledger = Ledger::default();
    let mut tx = spend(&coins::<1>(&mut ledger), 200);
    for _ in 0..=MAX_ANCESTORS {
        ledger.submit(tx.clone()).unwrap();
        tx = child(&tx, 200);
    }
    assert_eq!(
        ledger.submit(tx.clone()),
        Err(Rejection::TooManyAncestors { limit: MAX_ANCESTORS })
    );
    ledger.mine(1);
    assert_eq!(ledger.submit(tx), Ok(()));
}

#[test]
fn the_quoted_rate_gets_into_a_flooded_block_and_leftovers_are_withdrawn() {
    let mut ledger = ledger_with_slots(10);
    let [a, b, c] = coins(&mut ledger);
    ledger.flood(15, 4, 5.0).unwrap();
    assert_eq!(ledger.fee_rate(), 1, "nobody has paid yet");
    ledger.mine(1);
    assert_eq!(ledger.fee_rate(), 6);
    let (patient, urgent) = (spend(&[a], 4 * VBYTES), spend(&[b], 6 * VBYTES));
    ledger.submit_package(vec![patient.clone(), urgent.clone()]).unwrap();
    let blocks = [(); 3].map(|()| mined(&mut ledger));
    assert_eq!(blocks.each_ref().map(Vec::len), [10; 3]);
    assert_eq!(blocks[0][0], urgent.compute_txid());
    assert_eq!((mined(&mut ledger), ledger.fee_rate()), (txids([&patient]), 1));
    assert!(ledger.flood(15, 3, f64::NAN).is_err() && ledger.flood(u32::MAX, 1, 1.0).is_err());
    ledger.submit(spend(&[c], VBYTES)).unwrap();
    assert_eq!(ledger.mempool_len(), 1);
}

fn churn(seed: u64) -> Ledger {
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let mut ledger = Ledger::new(Params { block_txs: 3, max_mempool_bytes: 12_000 });
    let mut known: Vec<Coin> = coins::<8>(&mut ledger).into();
    for _ in 0..600 {
        known.retain(|coin| match ledger.output(coin.outpoint) {
            OutputStatus::Unknown => ledger.in_mempool(coin.outpoint.txid),
            status => matches!(status, OutputStatus::Unspent { .. }),
        });
        let mut pick = || known[random.random_range(known.len().saturating_sub(30)..known.len())];
        let inputs = [pick(), pick()];
        let mut tx = spend(&inputs[..random.random_range(1..=2)], 0);
        let half = tx.output[0].value.to_sat().saturating_sub(random.random_range(0..3000)) / 2;
        tx.output = vec![pay(anyone(), half); 2];
        let outputs = [output(&tx, 0), output(&tx, 1)];
        match random.random_range(0..20) {
            0 => _ = ledger.reorg(random.random_range(1..4)),
            // More blocks are mined than undone, or few would be left to check.
            5..10 => _ = ledger.mine(1),
            2 | 3 => known.extend(
                ledger.fund(anyone(), COIN).map(|outpoint| Coin { outpoint, amount: COIN }),
            ),
            4 => known.extend(ledger.force(tx).iter().flat_map(|()| outputs)),
            _ => known.extend(ledger.submit(tx).iter().flat_map(|()| outputs)),
        }
    }
    ledger.mine(50);
    ledger
}

#[test]
fn random_traffic_yields_only_valid_blocks_and_the_same_ones_each_time() {
    for seed in 0..10 {
        let ledger = churn(seed);
        assert_eq!((ledger.tip(), ledger.mempool_len()), (churn(seed).tip(), 0));
        let (mut unspent, mut spends) = (std::collections::HashSet::new(), 0);
        for tx in (1..=ledger.height()).flat_map(|height| ledger.block(height).unwrap().txs) {
            for input in tx.input.iter().filter(|_| !tx.is_coinbase()) {
                assert!(unspent.remove(&input.previous_output), "seed {seed}");
                spends += 1;
            }
            for vout in 0..tx.output.len() as u32 {
                assert!(unspent.insert(output(&tx, vout).outpoint), "seed {seed}");
            }
        }
        assert!(spends > 50, "seed {seed} spent only {spends} outputs");
    }
}
