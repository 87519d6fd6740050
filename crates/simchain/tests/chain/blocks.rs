//! Slots, forced transactions, the faucet, reorgs and what the chain says of outputs.

use bitcoin::{Sequence, Transaction};
use tallyfern_chain::{ChainEvent, Coin, Cursor, Rejection};
use tallyfern_simchain::{Ledger, Params};
use tallyfern_wire::chain::{OutputStatus, Spend};

use crate::txs::*;

fn breach<const N: usize>(ledger: &mut Ledger) -> [Transaction; N] {
    let funding = Funding::new(1);
    [(); N].map(|()| {
        let outpoint = ledger.fund(funding.script.clone(), COIN).unwrap();
        let commitment = funding.commitment(Coin { outpoint, amount: COIN }, anyone(), 0);
        ledger.force(commitment.clone()).unwrap();
        commitment
    })
}

#[test]
fn a_transaction_takes_one_slot_for_each_commitment_that_it_spends_from() {
    let mut ledger = ledger_with_slots(3);
    let [a, b, c, d] = breach(&mut ledger);
    let plain = spend(&coins::<4>(&mut ledger), 300);
    let greedy = spend(&[&a, &b, &c, &d].map(|commitment| output(commitment, 0)), 9000);
    assert_eq!(ledger.submit(greedy), Err(Rejection::TooManySlots { slots: 4, block_txs: 3 }));

    let first = spend(&[output(&a, 0), output(&a, 1), output(&b, 0)], 9000);
    let second = spend(&[output(&c, 0), output(&d, 0)], 2000);
    for tx in [&first, &second, &plain] {
        ledger.submit(tx.clone()).unwrap();
    }
    assert_eq!(mined(&mut ledger), txids([&first, &plain]));
    assert_eq!(mined(&mut ledger), txids([&second]));
}

#[test]
fn an_unconfirmed_commitment_counts_for_slots_too() {
    let mut ledger = ledger_with_slots(1);
    let merged = spend(&breach::<2>(&mut ledger).map(|commitment| output(&commitment, 0)), 900);
    assert_eq!(ledger.submit(merged), Err(Rejection::TooManySlots { slots: 2, block_txs: 1 }));
}

#[test]
fn forced_transactions_ignore_the_cap_and_the_mempools_bids() {
    let mut ledger = ledger_with_slots(1);
    let [a, b, c] = coins(&mut ledger);
    let (outbid, parent, best) = (spend(&[a], 9000), spend(&[b], 200), spend(&[c], 5000));
    ledger.submit_package(vec![outbid, parent.clone(), best.clone()]).unwrap();
    let forced = [spend(&[a], 0), child(&parent, 0)];
    forced.iter().for_each(|tx| ledger.force(tx.clone()).unwrap());
    assert_eq!(ledger.submit(spend(&[a], 90_000)), Err(Rejection::AlreadySpent(a.outpoint)));
    assert_eq!(mined(&mut ledger), txids([&forced[0], &parent, &forced[1], &best]));
}

#[test]
fn a_repeated_faucet_request_makes_its_coins_once() {
    let (mut ledger, grants) = (Ledger::default(), [(key(1).public(), 5), (key(2).public(), 7)]);
    let first = ledger.faucet_once([1; 32], &grants).unwrap();
    assert_eq!(ledger.faucet_once([1; 32], &grants).unwrap(), first);
    ledger.mine(1);
    assert_eq!(ledger.faucet_once([1; 32], &grants).unwrap(), first);
    ledger.mine(1);
    assert_eq!(ledger.coins(&key(2).public()), [first[1]]);
    assert_ne!(ledger.faucet(&grants).unwrap(), ledger.faucet(&grants).unwrap());
}

#[test]
fn outputs_and_coins_follow_blocks_and_reorgs_but_not_the_mempool() {
    let (mut ledger, owner) = (Ledger::default(), key(1));
    let coin = ledger.faucet(&[(owner.public(), COIN)]).unwrap()[0];
    let seen = |ledger: &Ledger| (ledger.output(coin.outpoint), ledger.coins(&owner.public()));
    let unknown = (OutputStatus::Unknown, vec![]);
    let unspent = (OutputStatus::Unspent { height: 1, amount: COIN }, vec![coin]);
    let tx = sign(spend(&[coin], 200), &owner, COIN);
    let spent_at = |height| (OutputStatus::Spent(Spend::new(height, tx.clone())), vec![]);
    assert_eq!(seen(&ledger), unknown);
    ledger.mine(1);
    ledger.submit(tx.clone()).unwrap();
    assert_eq!(seen(&ledger), unspent);
    ledger.mine(1);
    assert_eq!(seen(&ledger), spent_at(2));
    ledger.reorg(1).unwrap();
    assert_eq!(seen(&ledger), unspent);
    ledger.mine(1);
    assert_eq!(seen(&ledger), spent_at(3));
    ledger.reorg(3).unwrap();
    assert_eq!(seen(&ledger), unknown);
    ledger.mine(1);
    assert_eq!(seen(&ledger), spent_at(4));
}

#[test]
fn a_reorg_restarts_relative_locks_and_keeps_everything_else() {
    let mut ledger = Ledger::default();
    let [a, b, c] = coins(&mut ledger);
    let (free, parent) = (spend(&[a], 0), spend(&[b], 200));
    let (waiting, forced) = (child(&free, 200), spend(&[c], 0));
    let mut delayed = child(&parent, 200);
    delayed.input[0].sequence = Sequence::from_height(1);
    for tx in [&free, &parent, &delayed] {
        ledger.force(tx.clone()).unwrap();
        ledger.mine(1);
    }
    ledger.submit_package(vec![waiting.clone(), child(&delayed, 200)]).unwrap();
    ledger.force(forced.clone()).unwrap();
    assert_eq!(ledger.reorg(3).unwrap().height, 4);
    assert!((2..=4).all(|height| ledger.block(height).unwrap().txs.is_empty()));
    assert_eq!(mined(&mut ledger), txids([&forced, &free, &parent, &waiting]));
    assert_eq!(ledger.submit(delayed), Ok(()));
}

#[test]
fn a_follower_is_rewound_to_the_fork_across_several_reorgs() {
    let mut ledger = Ledger::default();
    let (fork, old) = (ledger.mine(2), ledger.mine(3));
    assert_ne!(ledger.reorg(1).unwrap(), old, "an empty block differs from the one it replaces");
    ledger.reorg(3).unwrap();
    let connected =
        (3..=5).map(|height| ChainEvent::Connected(ledger.block(height).unwrap().into()));
    let mut expected = vec![ChainEvent::Rewound { to: fork }];
    expected.extend(connected.chain([ChainEvent::AtTip { height: 5 }]));
    assert_eq!(ledger.events_after(old).collect::<Vec<_>>(), expected);

    let foreign = Cursor { height: u32::MAX, ..fork };
    assert_eq!(Vec::from_iter(ledger.events_after(foreign)), [ChainEvent::Lost]);
    assert!(ledger.reorg(6).unwrap_err().0.contains("from 1 to 5"));
}

#[test]
fn a_crash_keeps_what_was_promised_and_loses_the_mempool() {
    let mut ledger = Ledger::default();
    let [a, b] = coins(&mut ledger);
    ledger.reorg(1).unwrap();
    ledger.force(spend(&[a], 0)).unwrap();
    ledger.submit(spend(&[b], 200)).unwrap();
    let restart = |ledger: &Ledger| Ledger::open(ledger.store().clone(), Params::default());
    let mut ledger = restart(&ledger);
    assert_eq!(mined(&mut ledger), txids([&spend(&[a], 0)]));
    assert_eq!(ledger.output(b.outpoint), OutputStatus::Unspent { height: 2, amount: COIN });
    assert_eq!(restart(&ledger).mempool_len(), 0);
}

#[test]
fn a_chain_that_has_the_funding_holds_an_anchor_from_another_branch() {
    let mut ledger = Ledger::default();
    let funding = ledger.faucet(&[(key(1).public(), 50_000)]).unwrap()[0].outpoint;
    ledger.mine(1);
    let mut snapshot = ledger.clone();
    snapshot.mine(5);
    let anchor = tallyfern_chain::Anchor { funding, block: snapshot.tip() };
    assert!(ledger.holds(anchor) && !Ledger::default().holds(anchor));
}
