//! The relay's transactions of the last 100 blocks, and those that a reorg has undone.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::{OutPoint, Transaction, Txid};
use serde::{Deserialize, Serialize};
use tallyfern_admin::Money;
use tallyfern_replica::StateView;
use tallyfern_wire::chain::shown_preimages;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};
use tallyfern_wire::{Height, PaymentHash, Preimage};

use crate::parts::utxos::{Coins, UtxoPool};
use crate::store::{LoadError, Prefix, Table, stored};
use crate::timing::RESTRAINT_BLOCKS;

#[derive(Serialize, Deserialize)]
struct RecentTx {
    tx: Transaction,
    inclusion: Inclusion,
    was_final: bool,
    /// The pool's coins that it spent, while it is in a block.
    spent: Coins,
    /// Those that it made, while it is not.
    made: Coins,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Inclusion {
    InBlock(Height),
    Undone,
    /// Given up at this height.
    Void(Height),
}

/// What a transaction did to the pool when it confirmed.
pub(crate) struct Movement {
    pub tx: Transaction,
    pub txid: Txid,
    pub coins_spent: usize,
    pub spent: Money,
    pub coins_made: Vec<(OutPoint, Money)>,
    /// A reorg has just taken that back.
    pub is_undone: bool,
}

impl Movement {
    /// While the pool has all that it made.
    fn of(entry: &RecentTx, utxos: &UtxoPool, is_undone: bool) -> Self {
        let (tx, txid) = (entry.tx.clone(), entry.tx.compute_txid());
        let outputs = (0..tx.output.len() as u32).map(|vout| OutPoint { txid, vout });
        let coins_made = outputs.filter_map(|it| Some((it, utxos.worth_of(&it)?.into()))).collect();
        let spent = entry.spent.iter().map(|(_, coin)| Money::from(coin.amount())).sum();
        Self { tx, txid, coins_spent: entry.spent.len(), spent, coins_made, is_undone }
    }

    pub fn made(&self) -> Money {
        self.coins_made.iter().map(|(_, amount)| amount).sum()
    }
}

pub(crate) struct Recent {
    /// Numbered as they first confirmed, so parents come first.
    entries: Table<u64, RecentTx>,
    next_number: u64,
    numbers: BTreeMap<Txid, u64>,
    /// All but the undone.
    by_height: BTreeSet<(Height, u64)>,
    by_input: BTreeSet<(OutPoint, u64)>,
    /// With the blocks that had room and left each out, since this leader took over.
    undone: BTreeMap<u64, Height>,
    /// Those that are in no block: undone or void.
    absent: BTreeSet<Txid>,
    /// What those showed that were final. No other sighting has delivered a payment (R3).
    preimages: BTreeMap<(PaymentHash, u64), Preimage>,
    /// Until the books take them.
    movements: Vec<Movement>,
}

stored!(Recent: entries);

impl Recent {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let entries = Table::<u64, RecentTx>::load(state, Prefix::RecentTransactions)?;
        let known: Vec<_> = entries.iter().map(|(&number, _)| number).collect();
        let (numbers, by_height, by_input, undone, absent, preimages) = Default::default();
        let next_number = known.last().map_or(0, |last| last + 1);
        let mut recent = Self {
            entries,
            next_number,
            numbers,
            by_height,
            by_input,
            undone,
            absent,
            preimages,
            movements: Vec::new(),
        };
        known.into_iter().for_each(|number| recent.index(number));
        Ok(recent)
    }

    /// The inputs of what is undone are kept for it.
    pub fn reserve_inputs(&self, utxos: &mut UtxoPool) {
        self.undone().flat_map(inputs).for_each(|input| utxos.reserve(input));
    }

    pub fn take_movements(&mut self) -> Vec<Movement> {
        std::mem::take(&mut self.movements)
    }

    pub fn lacks_any(&self) -> bool {
        !self.absent.is_empty()
    }

    pub fn is_absent(&self, txid: &Txid) -> bool {
        self.absent.contains(txid)
    }

    pub fn knows(&self, txid: &Txid) -> bool {
        self.numbers.contains_key(txid)
    }

    /// Those that a reorg of the tip alone could replace.
    pub fn unfinal(&self, tip: Height) -> BTreeSet<Txid> {
        let newest = self.by_height.iter().rev().take_while(|it| !is_final(it.0, tip));
        newest.map(|&(_, number)| self.entry(number).tx.compute_txid()).collect()
    }

    pub fn void_since(&self, txid: &Txid) -> Option<Height> {
        match self.entry(*self.numbers.get(txid)?).inclusion {
            Inclusion::Void(height) => Some(height),
            _ => None,
        }
    }

    pub fn undone(&self) -> impl Iterator<Item = &Transaction> {
        self.undone.keys().map(|&number| &self.entry(number).tx)
    }

    /// With the parents of the transactions that showed it.
    pub fn undone_preimage(&self, hash: &PaymentHash) -> Option<(Preimage, BTreeSet<Txid>)> {
        let shown = self.preimages.range((*hash, 0)..=(*hash, u64::MAX));
        let (_, &preimage) = shown.clone().next()?;
        let spent = shown.flat_map(|(&(_, number), _)| inputs(&self.entry(number).tx));
        Some((preimage, spent.map(|outpoint| outpoint.txid).collect()))
    }

    pub fn inputs_of(&self, txid: &Txid) -> Vec<OutPoint> {
        self.numbers.get(txid).into_iter().flat_map(|&it| inputs(&self.entry(it).tx)).collect()
    }

    pub fn spenders_of(&self, outpoint: OutPoint) -> impl Iterator<Item = &Transaction> {
        self.spenders(outpoint).map(|number| &self.entry(number).tx)
    }

    pub fn is_awaited_by_undone(&self, outpoint: OutPoint) -> bool {
        self.spenders(outpoint).any(|number| self.undone.contains_key(&number))
    }

    /// Whether `tx` shares an input with an absent transaction, or is one.
    pub fn meets_absent(&self, tx: &Transaction) -> bool {
        let mut spenders = inputs(tx).filter(|_| self.lacks_any()).flat_map(|it| self.spenders(it));
        spenders.any(|number| !matches!(self.entry(number).inclusion, Inclusion::InBlock(_)))
    }

    /// The undone transactions that have a rival which is final at `tip`, with its height.
    pub fn beaten(&self, tip: Height) -> Vec<(Txid, Height)> {
        let final_at = |number| match self.entry(number).inclusion {
            Inclusion::InBlock(height) if is_final(height, tip) => Some(height),
            _ => None,
        };
        let beaten = |tx| {
            let height = inputs(tx).flat_map(|input| self.spenders(input)).find_map(final_at)?;
            Some((tx.compute_txid(), height))
        };
        // All of the faucet's grants have the null input, and none is another's rival.
        self.undone().filter(|tx| !tx.is_coinbase()).filter_map(beaten).collect()
    }

    /// Whether `tx` could displace a transaction that was final, and is on its way back.
    pub fn would_displace(&self, tx: &Transaction) -> bool {
        let mut rivals = inputs(tx).flat_map(|input| self.spenders(input));
        rivals.any(|number| {
            let entry = self.entry(number);
            self.undone.get(&number).is_some_and(|&misses| misses < RESTRAINT_BLOCKS)
                && entry.was_final
                && entry.tx != *tx
        })
    }

    /// Takes a transaction of a block into the pool. Tells whether it has been absent.
    pub fn confirm(&mut self, tx: &Transaction, height: Height, utxos: &mut UtxoPool) -> bool {
        let (txid, spent) = (tx.compute_txid(), utxos.on_transaction(tx));
        let inclusion = Inclusion::InBlock(height);
        let Some(number) = self.numbers.get(&txid).copied() else {
            self.add(RecentTx {
                tx: tx.clone(),
                inclusion,
                was_final: false,
                spent,
                made: Vec::new(),
            });
            self.movements.push(Movement::of(self.entry(self.next_number - 1), utxos, false));
            return false;
        };
        self.change(number, |entry| {
            utxos.put_back(std::mem::take(&mut entry.made));
            (entry.inclusion, entry.spent) = (inclusion, spent);
        });
        self.movements.push(Movement::of(self.entry(number), utxos, false));
        self.undone_children(txid).for_each(|(input, _)| utxos.reserve(input));
        true
    }

    /// A new transaction of the relay's own, to be offered until it confirms.
    pub fn offer(&mut self, tx: Transaction, made: Coins) {
        self.numbers.get(&tx.compute_txid()).copied().map(|void| self.remove(void));
        let (inclusion, spent) = (Inclusion::Undone, Vec::new());
        self.add(RecentTx { tx, inclusion, was_final: false, spent, made });
    }

    /// Takes the blocks from `tip` back to `to` out of the pool.
    pub fn rewind(&mut self, tip: Height, to: Height, utxos: &mut UtxoPool) {
        let later = self.by_height.range((to.saturating_add(1), 0)..);
        for number in later.map(|&(_, number)| number).collect::<BTreeSet<_>>().into_iter().rev() {
            let Inclusion::InBlock(height) = self.entry(number).inclusion else { continue };
            self.movements.push(Movement::of(self.entry(number), utxos, true));
            let mut is_needed = false;
            self.change(number, |entry| {
                entry.made = utxos.take_outputs(&entry.tx);
                entry.was_final |= is_final(height, tip);
                is_needed = entry.was_final || entry.made.len() + entry.spent.len() > 0;
                utxos.put_back(std::mem::take(&mut entry.spent));
                inputs(&entry.tx).for_each(|input| utxos.reserve(input));
                entry.inclusion = Inclusion::Undone;
            });
            if !is_needed {
                self.remove(number);
            }
        }
    }

    /// A block had room. Gives those that have been left out for too long to be valid.
    pub fn count_miss(&mut self) -> Vec<Txid> {
        self.undone.values_mut().for_each(|misses| *misses += 1);
        let stuck = self.undone.iter().filter(|(_, misses)| **misses > BURIED_BLOCKS);
        stuck.map(|(&number, _)| self.entry(number).tx.compute_txid()).collect()
    }

    /// Makes an undone transaction void, with all that descend from it, and gives them.
    pub fn give_up(
        &mut self,
        txid: Txid,
        height: Height,
        utxos: &mut UtxoPool,
    ) -> Vec<Transaction> {
        let (mut void, mut next) =
            (Vec::new(), BTreeSet::from_iter(self.numbers.get(&txid).copied()));
        while let Some(number) = next.pop_first().filter(|it| self.undone.contains_key(it)) {
            self.change(number, |entry| entry.inclusion = Inclusion::Void(height));
            let tx = self.entry(number).tx.clone();
            inputs(&tx).for_each(|input| utxos.release(input));
            next.extend(self.undone_children(tx.compute_txid()).map(|(_, child)| child));
            void.push(tx);
        }
        void
    }

    /// A void funding stays for as long as its channel `is_kept`.
    pub fn bury(&mut self, tip: Height, is_kept: impl Fn(Txid) -> bool) {
        let deep = self.by_height.iter().take_while(|(height, _)| height + BURIED_BLOCKS <= tip);
        for number in deep.map(|&(_, number)| number).collect::<Vec<_>>() {
            let RecentTx { tx, inclusion, .. } = self.entry(number);
            if matches!(inclusion, Inclusion::InBlock(_)) || !is_kept(tx.compute_txid()) {
                self.remove(number);
            }
        }
    }

    fn entry(&self, number: u64) -> &RecentTx {
        self.entries.get(&number).expect("it is indexed")
    }

    fn spenders(&self, outpoint: OutPoint) -> impl Iterator<Item = u64> {
        self.by_input.range((outpoint, 0)..=(outpoint, u64::MAX)).map(|&(_, number)| number)
    }

    fn undone_children(&self, txid: Txid) -> impl Iterator<Item = (OutPoint, u64)> {
        let (first, last) = (OutPoint::new(txid, 0), OutPoint::new(txid, u32::MAX));
        let children = self.by_input.range((first, 0)..=(last, 0)).copied();
        children.filter(|(_, number)| self.undone.contains_key(number))
    }

    fn add(&mut self, entry: RecentTx) {
        self.entries.insert(self.next_number, entry);
        self.index(self.next_number);
        self.next_number += 1;
    }

    fn change(&mut self, number: u64, edit: impl FnOnce(&mut RecentTx)) {
        let mut entry = self.remove(number);
        edit(&mut entry);
        self.entries.insert(number, entry);
        self.index(number);
    }

    fn index(&mut self, number: u64) {
        let RecentTx { tx, inclusion, was_final, .. } =
            self.entries.get(&number).expect("it is in the table");
        let txid = tx.compute_txid();
        self.numbers.insert(txid, number);
        self.by_input.extend(inputs(tx).map(|input| (input, number)));
        match *inclusion {
            Inclusion::InBlock(height) | Inclusion::Void(height) => {
                self.by_height.insert((height, number));
            }
            Inclusion::Undone => drop(self.undone.insert(number, 0)),
        }
        if !matches!(inclusion, Inclusion::InBlock(_)) {
            self.absent.insert(txid);
            let shown = shown_preimages(tx).filter(|_| *was_final);
            self.preimages.extend(shown.map(|it| ((it.hash(), number), it)));
        }
    }

    fn remove(&mut self, number: u64) -> RecentTx {
        let entry = self.entries.remove(&number).expect("it is indexed");
        let txid = entry.tx.compute_txid();
        self.numbers.remove(&txid);
        inputs(&entry.tx).for_each(|input| _ = self.by_input.remove(&(input, number)));
        if let Inclusion::InBlock(height) | Inclusion::Void(height) = entry.inclusion {
            self.by_height.remove(&(height, number));
        }
        self.undone.remove(&number);
        if self.absent.remove(&txid) {
            shown_preimages(&entry.tx)
                .for_each(|it| _ = self.preimages.remove(&(it.hash(), number)));
        }
        entry
    }
}

pub(crate) fn inputs(tx: &Transaction) -> impl Iterator<Item = OutPoint> {
    tx.input.iter().map(|input| input.previous_output)
}
