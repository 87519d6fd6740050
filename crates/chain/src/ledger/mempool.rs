//! Unconfirmed transactions, in the order in which blocks take them and eviction drops them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::{AddAssign, SubAssign};

use bitcoin::{OutPoint, Txid};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::USUAL_FEE_RATE;

use super::rules::Offer;

/// Packages that a nearly full block passes over before it stops looking for one that fits.
const MAX_MISFITS: usize = 1000;

/// Counts up, so a parent's is below its child's.
pub(super) type Arrival = u64;

/// What one transaction, or several together, pays and takes.
#[derive(Clone, Copy, Default)]
pub(super) struct Bid {
    pub fee: u128,
    pub vbytes: u64,
    pub slots: u64,
}

impl Bid {
    /// In millionths for each virtual byte.
    fn rate(self) -> u128 {
        self.fee * 1_000_000 / u128::from(self.vbytes)
    }
}

impl AddAssign for Bid {
    fn add_assign(&mut self, other: Self) {
        self.fee += other.fee;
        self.vbytes += other.vbytes;
        self.slots += other.slots;
    }
}

impl SubAssign for Bid {
    fn sub_assign(&mut self, other: Self) {
        self.fee -= other.fee;
        self.vbytes -= other.vbytes;
        self.slots -= other.slots;
    }
}

#[derive(Clone)]
pub(super) struct Entry {
    pub offer: Offer,
    pub own: Bid,
    with_ancestors: Bid,
    parents: BTreeSet<Arrival>,
    children: BTreeSet<Arrival>,
}

/// Best first; among equals, first come.
type Rank = (Reverse<u128>, Arrival);

#[derive(Clone, Default)]
pub(super) struct Mempool {
    entries: BTreeMap<Arrival, Box<Entry>>,
    arrivals: HashMap<Txid, Arrival>,
    spenders: HashMap<OutPoint, Arrival>,
    by_ancestor_rate: BTreeSet<Rank>,
    /// Only these are evicted, so a parent stays as long as a child pays for it.
    childless: BTreeSet<Rank>,
    next_arrival: Arrival,
    slots: u64,
    memory_bytes: u64,
}

impl Mempool {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn entry(&self, arrival: Arrival) -> &Entry {
        &self.entries[&arrival]
    }

    pub fn arrival(&self, txid: Txid) -> Option<Arrival> {
        self.arrivals.get(&txid).copied()
    }

    pub fn spender(&self, outpoint: OutPoint) -> Option<Arrival> {
        self.spenders.get(&outpoint).copied()
    }

    /// Parents first.
    pub fn offers(&self) -> impl Iterator<Item = (Arrival, &Offer)> {
        self.entries.iter().map(|(&arrival, entry)| (arrival, &entry.offer))
    }

    pub fn parents_of(&self, offer: &Offer) -> BTreeSet<Arrival> {
        offer.tx.input.iter().filter_map(|input| self.arrival(input.previous_output.txid)).collect()
    }

    pub fn with_ancestors(&self, start: BTreeSet<Arrival>) -> BTreeSet<Arrival> {
        self.closure(start, |entry| &entry.parents)
    }

    pub fn with_descendants(&self, start: BTreeSet<Arrival>) -> BTreeSet<Arrival> {
        self.closure(start, |entry| &entry.children)
    }

    fn closure(
        &self,
        mut found: BTreeSet<Arrival>,
        links: fn(&Entry) -> &BTreeSet<Arrival>,
    ) -> BTreeSet<Arrival> {
        let mut unvisited: Vec<_> = found.iter().copied().collect();
        while let Some(arrival) = unvisited.pop() {
            unvisited.extend(links(self.entry(arrival)).iter().filter(|&&link| found.insert(link)));
        }
        found
    }

    /// `offer` must conflict with nothing here.
    pub fn insert(&mut self, offer: Offer, own: Bid) {
        let arrival = self.next_arrival;
        self.next_arrival += 1;
        let parents = self.parents_of(&offer);
        let mut with_ancestors = own;
        for ancestor in self.with_ancestors(parents.clone()) {
            with_ancestors += self.entry(ancestor).own;
        }
        for &parent in &parents {
            self.edit(parent, |parent| parent.children.insert(arrival));
        }
        self.arrivals.insert(offer.txid, arrival);
        self.spenders.extend(offer.tx.input.iter().map(|input| (input.previous_output, arrival)));
        self.slots += own.slots;
        self.memory_bytes += offer.memory_bytes;
        let entry = Entry { offer, own, with_ancestors, parents, children: BTreeSet::new() };
        self.attach(arrival, Box::new(entry));
    }

    /// Drops `start` and all that spends from it.
    pub fn evict(&mut self, start: BTreeSet<Arrival>) {
        for arrival in self.with_descendants(start).into_iter().rev() {
            self.remove(arrival);
        }
    }

    /// Takes `start` and its ancestors out for a block, parents first.
    pub fn take(&mut self, start: BTreeSet<Arrival>) -> Vec<Offer> {
        self.with_ancestors(start).into_iter().map(|arrival| self.remove(arrival)).collect()
    }

    pub fn take_best(&mut self, mut free_slots: u64) -> Vec<Offer> {
        if self.slots <= free_slots {
            return std::mem::take(self).entries.into_values().map(|entry| entry.offer).collect();
        }
        let mut block = Vec::new();
        while free_slots > 0 {
            let best = self.by_ancestor_rate.iter().take(MAX_MISFITS);
            let mut best = best.map(|&(_, at)| (at, self.entry(at).with_ancestors.slots));
            let Some((arrival, slots)) = best.find(|&(_, slots)| slots <= free_slots) else {
                break;
            };
            free_slots -= slots;
            block.extend(self.take([arrival].into()));
        }
        block
    }

    pub fn trim(&mut self, max_bytes: u64) {
        while self.memory_bytes > max_bytes
            && let Some(&(_, worst)) = self.childless.last()
        {
            self.remove(worst);
        }
    }

    /// The lowest whole rate that outbids the last transaction to fit in `block_slots`.
    pub fn fee_rate(&self, block_slots: u64) -> Amount {
        if self.slots < block_slots {
            return USUAL_FEE_RATE;
        }
        let (mut counted, mut slots) = (BTreeSet::new(), 0);
        let last = self.by_ancestor_rate.iter().find(|&&(_, arrival)| {
            let new = self.with_ancestors([arrival].into()).into_iter();
            slots += new
                .filter(|&at| counted.insert(at))
                .map(|at| self.entry(at).own.slots)
                .sum::<u64>();
            slots >= block_slots
        });
        last.map_or(USUAL_FEE_RATE, |(rate, _)| {
            USUAL_FEE_RATE.max((rate.0 / 1_000_000) as Amount + 1)
        })
    }

    /// The entry must have no parents here or no children.
    fn remove(&mut self, arrival: Arrival) -> Offer {
        let Entry { offer, own, parents, children, .. } = *self.detach(arrival);
        for parent in parents {
            self.edit(parent, |parent| parent.children.remove(&arrival));
        }
        for descendant in self.with_descendants(children) {
            self.edit(descendant, |descendant| {
                descendant.with_ancestors -= own;
                descendant.parents.remove(&arrival)
            });
        }
        self.arrivals.remove(&offer.txid);
        for input in &offer.tx.input {
            self.spenders.remove(&input.previous_output);
        }
        self.slots -= own.slots;
        self.memory_bytes -= offer.memory_bytes;
        offer
    }

    /// Changes an entry and keeps both orders true to it.
    fn edit<T>(&mut self, arrival: Arrival, change: impl FnOnce(&mut Entry) -> T) {
        let mut entry = self.detach(arrival);
        change(&mut entry);
        self.attach(arrival, entry);
    }

    fn attach(&mut self, arrival: Arrival, entry: Box<Entry>) {
        self.by_ancestor_rate.insert((Reverse(entry.mining_rate()), arrival));
        if entry.children.is_empty() {
            self.childless.insert((Reverse(entry.own.rate()), arrival));
        }
        self.entries.insert(arrival, entry);
    }

    fn detach(&mut self, arrival: Arrival) -> Box<Entry> {
        let entry = self.entries.remove(&arrival).expect("links name only present entries");
        self.by_ancestor_rate.remove(&(Reverse(entry.mining_rate()), arrival));
        self.childless.remove(&(Reverse(entry.own.rate()), arrival));
        entry
    }
}

impl Entry {
    /// A child can lift its ancestors, but gains nothing from richer ones.
    fn mining_rate(&self) -> u128 {
        self.own.rate().min(self.with_ancestors.rate())
    }
}
