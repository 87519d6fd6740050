//! The keys of a table whose changes the replica's copy may still lack.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, RangeBounds};

/// Each key has the least mark of a state that holds its value. Most tables are never read by
/// range, so keys are sorted only when that happens.
pub(super) struct Unstored<K> {
    sorted: RefCell<BTreeMap<K, u64>>,
    /// Later than all in `sorted`, and in the order of their marks.
    unsorted: RefCell<VecDeque<(K, u64)>>,
}

impl<K> Default for Unstored<K> {
    fn default() -> Self {
        Self { sorted: RefCell::default(), unsorted: RefCell::default() }
    }
}

impl<K: Copy + Ord> Unstored<K> {
    pub fn add(&mut self, key: K, mark: u64) {
        self.unsorted.get_mut().push_back((key, mark));
    }

    pub fn forget_up_to(&mut self, stored: u64) {
        self.sorted.get_mut().retain(|_, mark| *mark > stored);
        while self.unsorted.get_mut().pop_front_if(|(_, mark)| *mark <= stored).is_some() {}
    }

    /// In order.
    pub fn range(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = K> {
        self.sorted.borrow_mut().extend(self.unsorted.take());
        let mut start = keys.start_bound().cloned();
        std::iter::from_fn(move || {
            let next = *self.sorted.borrow().range((start, Bound::Unbounded)).next()?.0;
            start = Bound::Excluded(next);
            keys.contains(&next).then_some(next)
        })
    }
}
