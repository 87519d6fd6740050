//! A stored set that a new leader reads whole, and whose members come and go all the time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::Hash;

use foldhash::HashMap;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_replica::{Batch, StateView};

use super::{AnyTable, LoadError, Prefix, Table};

/// Each member lies in the lowest slot that was free. If members were keys, each that had left
/// would leave a tombstone for the next leader to read past.
pub(crate) struct Roster<T> {
    slots: Table<u32, T>,
    slot_of: HashMap<T, u32>,
    /// All the free slots below `next`, and maybe others.
    free: BinaryHeap<Reverse<u32>>,
    next: u32,
}

impl<T: Copy + Ord + Hash + Serialize + DeserializeOwned> Roster<T> {
    pub fn load(state: &StateView, prefix: Prefix) -> Result<Self, LoadError> {
        let slots = Table::load(state, prefix)?;
        let slot_of = slots.iter().map(|(&slot, &member)| (member, slot)).collect();
        Ok(Self { slots, slot_of, free: BinaryHeap::new(), next: 0 })
    }

    /// In order.
    pub fn iter(&self) -> impl Iterator<Item = T> {
        let mut members = Vec::from_iter(self.slot_of.keys().copied());
        members.sort_unstable();
        members.into_iter()
    }

    pub fn has(&self, member: &T) -> bool {
        self.slot_of.contains_key(member)
    }

    pub fn set(&mut self, member: T, is_in: bool) {
        if is_in && !self.slot_of.contains_key(&member) {
            let slot = self.free.pop().map_or_else(|| self.unused_slot(), |Reverse(it)| it);
            self.slots.insert(slot, member);
            self.slot_of.insert(member, slot);
        } else if !is_in && let Some(slot) = self.slot_of.remove(&member) {
            self.slots.remove(&slot);
            self.free.push(Reverse(slot));
        }
    }

    fn unused_slot(&mut self) -> u32 {
        while self.slots.get(&self.next).is_some() {
            self.next += 1;
        }
        self.next
    }
}

impl<T: Serialize> AnyTable for Roster<T> {
    fn prefix(&self) -> Prefix {
        self.slots.prefix()
    }

    fn has_changes(&self) -> bool {
        self.slots.has_changes()
    }

    fn write_changes(&mut self, batch: &mut Batch) {
        self.slots.write_changes(batch);
    }
}
