//! Unconfirmed transactions, in the order in which blocks take them and eviction drops them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::{AddAssign, SubAssign};

use bitcoin::{OutPoint, Txid};
use tallyfern_chain::Rejection;
use tallyfern_wire::Amount;
use tallyfern_wire::chain::USUAL_FEE_RATE;

use super::MAX_ANCESTORS;
use super::rules::Offer;

/// The most that a family takes if none of it spends from several commitments.
const MAX_PLAIN_FAMILY_SLOTS: u64 = MAX_ANCESTORS as u64 + 1;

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
    pub fn usual_fee(self) -> Amount {
        self.vbytes * USUAL_FEE_RATE
    }

    /// In millionths for each virtual byte.
    pub fn rate(self) -> u128 {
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

/// What is left of a block that is being filled.
pub(super) struct Space {
    free_slots: u64,
    /// Out of the ranking until the block ends, so that each is passed over once.
    misfits: Vec<Arrival>,
    slots: u64,
    lowest_rate: Option<u128>,
    /// The lowest rate in the block when an ordinary family first found no room in it.
    crowded_at: Option<u128>,
}

impl Space {
    pub fn new(slots: u64) -> Self {
        Self { free_slots: slots, misfits: Vec::new(), slots, lowest_rate: None, crowded_at: None }
    }

    pub fn is_full(&self) -> bool {
        self.free_slots == 0
    }

    pub fn used_slots(&self) -> u64 {
        self.slots - self.free_slots
    }

    pub fn has_left_out(&self) -> bool {
        self.crowded_at.is_some()
    }

    pub fn fits(&self, bid: Bid) -> bool {
        bid.slots <= self.free_slots
    }

    pub fn fill(&mut self, bid: Bid, rate: u128) {
        self.free_slots -= bid.slots;
        self.lowest_rate = Some(self.lowest_rate.map_or(rate, |lowest| lowest.min(rate)));
    }

    /// The lowest whole rate that would have got one more into the block.
    pub fn price(&self) -> Amount {
        let when_full = self.lowest_rate.filter(|_| self.is_full());
        self.crowded_at.or(when_full).map_or(USUAL_FEE_RATE, rate_above)
    }

    /// A huge family does not count, or one dear transaction ahead of it would set the price.
    pub fn note_left_out(&mut self, family: Bid) {
        if family.slots <= MAX_PLAIN_FAMILY_SLOTS.min(self.slots) {
            self.crowded_at = self.crowded_at.or(self.lowest_rate);
        }
    }
}

fn rate_above(rate: u128) -> Amount {
    USUAL_FEE_RATE.max((rate / 1_000_000) as Amount + 1)
}

/// What has left the mempool, and where it stood.
type Removed = BTreeMap<Arrival, (Offer, Bid)>;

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
        self.next_arrival += 1;
        self.insert_at(self.next_arrival, offer, own);
    }

    fn insert_at(&mut self, arrival: Arrival, offer: Offer, own: Bid) {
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

    /// Whether the same transaction waits with a larger witness. Anyone can pad an anchor's.
    pub fn has_heavier(&self, offer: &Offer) -> bool {
        self.arrival(offer.txid).is_some_and(|at| self.entry(at).offer.vbytes > offer.vbytes)
    }

    /// Puts `offer` in the place of its heavier twin, if it has one.
    pub fn lighten(&mut self, offer: &Offer) {
        let twin = self.arrival(offer.txid).filter(|_| self.has_heavier(offer));
        for (arrival, (waiting, bid)) in self.evict(twin.into_iter().collect()) {
            let offer = if Some(arrival) == twin { offer.clone() } else { waiting };
            let bid = Bid { vbytes: offer.vbytes, ..bid };
            self.insert_at(arrival, offer, bid);
        }
    }

    /// Drops `start` and all that spends from it.
    pub fn evict(&mut self, start: BTreeSet<Arrival>) -> Removed {
        self.with_descendants(start).into_iter().rev().map(|at| (at, self.remove(at))).collect()
    }

    /// Puts `package` in place of `conflicts`, and gives all that has gone for it, parents first.
    /// If it finds no room, or more than `max_gone_bytes` would go, nothing changes.
    pub fn replace(
        &mut self,
        conflicts: BTreeSet<Arrival>,
        package: impl Iterator<Item = (Offer, Bid)>,
        max_bytes: u64,
        max_gone_bytes: u64,
    ) -> Result<Vec<(Offer, Bid)>, Rejection> {
        let (mut gone, first) = (self.evict(conflicts), self.next_arrival + 1);
        package.for_each(|(offer, bid)| self.insert(offer, bid));
        gone.extend(self.trim(max_bytes));
        let rejection = if !gone.split_off(&first).is_empty() {
            Rejection::MempoolFull
        } else if gone.values().map(|(offer, _)| offer.memory_bytes).sum::<u64>() > max_gone_bytes {
            Rejection::TooManyReplacements
        } else {
            return Ok(gone.into_values().collect());
        };
        self.evict(self.entries.range(first..).map(|(&arrival, _)| arrival).collect());
        gone.into_iter().for_each(|(arrival, (offer, bid))| self.insert_at(arrival, offer, bid));
        Err(rejection)
    }

    /// Takes `start` and its ancestors out for a block, parents first.
    pub fn take(&mut self, start: BTreeSet<Arrival>) -> Vec<Offer> {
        self.with_ancestors(start).into_iter().map(|arrival| self.remove(arrival).0).collect()
    }

    /// Takes all that fits and pays `least_rate`, best first. [`Self::end_block`] must follow.
    pub fn take_best(&mut self, space: &mut Space, least_rate: u128) -> Vec<Offer> {
        if least_rate == 0 && self.slots <= space.free_slots {
            let last = self.by_ancestor_rate.last().map(|&(Reverse(rate), _)| rate);
            space.lowest_rate = space.lowest_rate.into_iter().chain(last).min();
            space.free_slots -= self.slots;
            space.misfits.clear();
            return std::mem::take(self).entries.into_values().map(|entry| entry.offer).collect();
        }
        let mut block = Vec::new();
        while let Some(&(Reverse(rate), arrival)) = self.by_ancestor_rate.first()
            && rate >= least_rate
        {
            let family = self.entry(arrival).with_ancestors;
            if space.fits(family) {
                space.fill(family, rate);
                block.extend(self.take([arrival].into()));
            } else {
                space.note_left_out(family);
                if space.is_full() && space.has_left_out() {
                    break;
                }
                self.by_ancestor_rate.pop_first();
                space.misfits.push(arrival);
            }
        }
        block
    }

    pub fn end_block(&mut self, space: Space) {
        let rank = |at| Some((Reverse(self.entries.get(&at)?.mining_rate()), at));
        self.by_ancestor_rate.extend(space.misfits.into_iter().filter_map(rank));
    }

    pub fn trim(&mut self, max_bytes: u64) -> Removed {
        let mut trimmed = Removed::new();
        while self.memory_bytes > max_bytes
            && let Some(&(_, worst)) = self.childless.last()
        {
            trimmed.insert(worst, self.remove(worst));
        }
        trimmed
    }

    /// The entry must have no parents here or no children.
    fn remove(&mut self, arrival: Arrival) -> (Offer, Bid) {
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
        (offer, own)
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
            self.childless.insert((Reverse(entry.keeping_rate()), arrival));
        }
        self.entries.insert(arrival, entry);
    }

    fn detach(&mut self, arrival: Arrival) -> Box<Entry> {
        let entry = self.entries.remove(&arrival).expect("links name only present entries");
        self.by_ancestor_rate.remove(&(Reverse(entry.mining_rate()), arrival));
        self.childless.remove(&(Reverse(entry.keeping_rate()), arrival));
        entry
    }
}

impl Entry {
    /// None if its family takes so many slots that a few other transactions can keep it out of
    /// every block. Its fee would never be paid. Once replaced, it still competes.
    pub fn bid_to_beat(&self) -> Option<Bid> {
        (self.with_ancestors.slots <= MAX_PLAIN_FAMILY_SLOTS).then_some(self.own)
    }

    fn keeping_rate(&self) -> u128 {
        self.bid_to_beat().map_or(0, Bid::rate)
    }

    /// A child can lift its ancestors, but gains nothing from richer ones.
    fn mining_rate(&self) -> u128 {
        self.own.rate().min(self.with_ancestors.rate())
    }
}
