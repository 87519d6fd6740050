//! Stored counts and totals of a large table's records, so that no leader has to add them up.

use std::ops::RangeBounds;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_admin::Tally;
use tallyfern_replica::StateView;
use tallyfern_wire::Amount;

use super::{AnyTable, LoadError, Prefix, Stored, Table};

/// It keeps no sum of nothing.
pub(crate) struct Sums<K>(Table<K, Tally>);

impl<K: Copy + Ord + Serialize + DeserializeOwned> Sums<K> {
    pub fn load(state: &StateView, prefix: Prefix) -> Result<Self, LoadError> {
        Table::load(state, prefix).map(Self)
    }

    /// Then the table has no records, or an earlier release has left it with no indexes.
    pub fn is_empty(&self) -> bool {
        self.0.len() == 0
    }

    pub fn get(&self, key: K) -> Tally {
        self.0.get(&key).copied().unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (K, Tally)> {
        self.0.iter().map(|(key, sum)| (*key, *sum))
    }

    pub fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = Tally> {
        self.0.range(keys).copied()
    }

    pub fn first_in(&self, keys: impl RangeBounds<K>) -> Option<K> {
        self.0.first_in(keys)
    }

    /// Counts one record in, or takes it out again.
    pub fn set(&mut self, key: K, amount: Amount, is_in: bool) {
        let mut sum = self.get(key);
        match is_in {
            true => sum += Tally::one(amount),
            false => sum -= Tally::one(amount),
        }
        match sum.count {
            0 => drop(self.0.remove(&key)),
            _ => self.0.insert(key, sum),
        }
    }

    pub fn clear(&mut self) {
        self.retain(|_| false);
    }

    pub fn retain(&mut self, is_kept: impl Fn(K) -> bool) {
        for (key, _) in Vec::from_iter(self.iter().filter(|(key, _)| !is_kept(*key))) {
            self.0.remove(&key);
        }
    }

    pub fn are_of(&self, mut summands: Vec<(K, Amount)>) -> bool {
        summands.sort_unstable();
        let groups = summands.chunk_by(|one, next| one.0 == next.0);
        groups.map(|all| (all[0].0, all.iter().map(|it| Tally::one(it.1)).sum())).eq(self.iter())
    }
}

impl<K: Ord + Serialize> Stored for Sums<K> {
    fn visit_tables<'a>(&'a mut self, visit: &mut impl FnMut(&'a mut dyn AnyTable)) {
        visit(&mut self.0);
    }
}
