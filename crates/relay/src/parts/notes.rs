//! The hashes that notes have taken: those that this relay's phones have spent,
//! and those that other relays have reserved.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::limits::MAX_HOLDS;
use tallyfern_wire::purse::{AddressDigest, Spend};
use tallyfern_wire::{ConnectionId, Height, PaymentHash, PhoneId, RelayId};

use crate::invariants::{Broken, holds};
use crate::store::{LoadError, PagedTable, Prefix, stored};

/// With this many notes in its stored spends, a phone can lock no more.
const MAX_SPENT: usize = MAX_HOLDS;
/// For one other relay.
const MAX_RESERVED: usize = 1 << 20;
/// So that a crowded height does not hold up the phones that are awake.
const FORGOTTEN_PER_BLOCK: usize = 2000;
/// The notes that one connection may name in a second. A phone asks again for what gets no answer.
const NAMED_PER_SECOND: usize = 512;

pub(crate) struct Notes {
    table: PagedTable<PaymentHash, (Height, Taken)>,
    /// Big-endian, so that the stored rows are in order.
    by_expiry: PagedTable<([u8; 4], PaymentHash), ()>,
    /// No row has an earlier expiry.
    least_expiry: Height,
    counts: PagedTable<Owner, usize>,
    /// In the second that it names.
    named: (u64, BTreeMap<ConnectionId, usize>),
}

stored!(Notes: table, by_expiry, counts);

#[derive(Serialize, Deserialize)]
enum Taken {
    Spent(PhoneId, Box<Spend>),
    /// By the spend that lies under this hash, and goes at the same height.
    SpentWith(PaymentHash),
    Reserved(RelayId),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Owner {
    Phone(PhoneId),
    Relay(RelayId),
}

impl Taken {
    fn charge(&self) -> Option<(Owner, usize)> {
        match self {
            Self::Spent(payer, spend) => Some((Owner::Phone(*payer), spend.notes.len())),
            Self::SpentWith(_) => None,
            Self::Reserved(origin) => Some((Owner::Relay(*origin), 1)),
        }
    }
}

impl Notes {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self {
            table: PagedTable::open(state, Prefix::Notes)?.often_unused()?,
            by_expiry: PagedTable::open(state, Prefix::NotesByExpiry)?,
            least_expiry: 0,
            counts: PagedTable::open(state, Prefix::NoteCounts)?,
            named: <_>::default(),
        })
    }

    pub fn check(&self) -> Result<(), Broken> {
        let (mut rows, mut counts) = (BTreeSet::new(), BTreeMap::<_, usize>::new());
        self.table.inspect(|&hash, (until, taken)| {
            rows.insert((until.to_be_bytes(), hash));
            taken.charge().inspect(|&(owner, count)| *counts.entry(owner).or_default() += count);
            Ok(())
        })?;
        self.counts.inspect(|owner, &count| {
            holds(counts.remove(owner) == Some(count), "an owner's notes add up")
        })?;
        holds(counts.is_empty(), "each note is counted")?;
        holds(self.by_expiry.has_just(rows), "just the notes' hashes have expiries")
    }

    pub fn has(&self, hash: &PaymentHash) -> bool {
        self.table.get(hash).is_some()
    }

    fn reserver(&self, hash: &PaymentHash) -> Option<RelayId> {
        let (_, Taken::Reserved(origin)) = self.table.get(hash)? else { return None };
        Some(*origin)
    }

    /// The one that has taken this note.
    pub fn spend_of(&self, hash: &PaymentHash) -> Option<&Spend> {
        let holder = match self.table.get(hash)? {
            (_, Taken::SpentWith(holder)) => holder,
            _ => hash,
        };
        let (_, Taken::Spent(_, spend)) = self.table.get(holder)? else { return None };
        Some(spend)
    }

    pub fn is_spent_as(&self, note: &(PaymentHash, Option<AddressDigest>)) -> bool {
        self.spend_of(&note.0).is_some_and(|spend| spend.notes.contains(note))
    }

    pub fn may_lock_more(&self, payer: PhoneId) -> bool {
        self.count(Owner::Phone(payer)) < MAX_SPENT
    }

    fn count(&self, owner: Owner) -> usize {
        self.counts.get(&owner).copied().unwrap_or(0)
    }

    /// `taken` are those of its notes that were unspent.
    pub fn keep_spend(
        &mut self,
        payer: PhoneId,
        spend: &Spend,
        taken: &[PaymentHash],
        until: Height,
    ) {
        let Some((&holder, others)) = taken.split_first() else { return };
        self.insert(holder, until, Taken::Spent(payer, spend.clone().into()));
        others.iter().for_each(|&hash| self.insert(hash, until, Taken::SpentWith(holder)));
    }

    /// Reserves all or none, and tells which.
    pub fn reserve(&mut self, origin: RelayId, hashes: &[PaymentHash], until: Height) -> bool {
        let is_free = |hash| !self.has(hash) || self.reserver(hash) == Some(origin);
        let fits = self.count(Owner::Relay(origin)) < MAX_RESERVED && hashes.iter().all(is_free);
        for &hash in hashes.iter().filter(|_| fits) {
            if self.table.get(&hash).is_none_or(|(known, _)| *known < until) {
                self.insert(hash, until, Taken::Reserved(origin));
            }
        }
        fits
    }

    fn insert(&mut self, hash: PaymentHash, until: Height, taken: Taken) {
        self.remove(hash);
        taken
            .charge()
            .inspect(|&(owner, more)| self.counts.insert(owner, self.count(owner) + more));
        self.by_expiry.insert((until.to_be_bytes(), hash), ());
        self.least_expiry = self.least_expiry.min(until);
        self.table.insert(hash, (until, taken));
    }

    fn remove(&mut self, hash: PaymentHash) {
        let Some((until, taken)) = self.table.remove(&hash) else { return };
        self.by_expiry.delete((until.to_be_bytes(), hash));
        if let Some((owner, count)) = taken.charge() {
            match self.count(owner) - count {
                0 => self.counts.delete(owner),
                left => self.counts.insert(owner, left),
            }
        }
    }

    /// Once a block.
    pub fn forget_expired(&mut self, height: Height) {
        let first = |expiry: Height| (expiry.to_be_bytes(), PaymentHash([0; 32]));
        let expired = self.by_expiry.keys(first(self.least_expiry.min(height))..first(height));
        let expired = Vec::from_iter(expired.take(FORGOTTEN_PER_BLOCK));
        let last = expired.get(FORGOTTEN_PER_BLOCK - 1);
        self.least_expiry = last.map_or(height, |&(until, _)| Height::from_be_bytes(until));
        expired.into_iter().for_each(|(_, hash)| self.remove(hash));
    }

    /// Counts a message that names `notes`, and tells whether to act on it.
    pub fn allows(&mut self, connection: ConnectionId, notes: usize, now_ms: u64) -> bool {
        if self.named.0 != now_ms / 1000 {
            self.named = (now_ms / 1000, BTreeMap::new());
        }
        let named = self.named.1.entry(connection).or_default();
        *named += notes.max(1);
        *named <= NAMED_PER_SECOND
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_replica::store::MemoryStore;

    use super::*;

    #[test]
    fn a_hash_is_reserved_for_one_relay_until_its_latest_expiry() {
        let mut notes = Notes::load(&StateView::of(&MemoryStore::default())).unwrap();
        let ([first, second], [one, other]) =
            ([1, 2].map(|it| PaymentHash([it; 32])), [1, 2].map(RelayId));
        assert!(notes.reserve(one, &[first], 20) && notes.reserve(one, &[first], 30));
        assert!(notes.reserve(one, &[first], 10));
        assert!(!notes.reserve(other, &[second, first], 40) && !notes.has(&second));
        notes.forget_expired(30);
        assert!(notes.reserver(&first) == Some(one));
        notes.forget_expired(31);
        assert!(!notes.has(&first) && notes.count(Owner::Relay(one)) == 0);
        notes.check().unwrap();
    }
}
