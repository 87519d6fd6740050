//! Which pages of a diary somebody has.

use serde::{Deserialize, Serialize};

use super::PageId;

/// Pages are written in order, so they lie in few runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Encoded", into = "Encoded")]
pub struct PageSet(Vec<Run>);

/// The first page, and the number after the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Run(PageId, u32);

impl Run {
    fn end(self) -> PageId {
        PageId { number: self.1, ..self.0 }
    }
}

/// Each run as its first page, and how many follow that.
type Encoded = Vec<(PageId, u32)>;

impl From<PageSet> for Encoded {
    fn from(set: PageSet) -> Self {
        set.0.into_iter().map(|Run(first, end)| (first, end - first.number - 1)).collect()
    }
}

impl TryFrom<Encoded> for PageSet {
    type Error = &'static str;

    fn try_from(runs: Encoded) -> Result<Self, Self::Error> {
        let run = |(first, more): (PageId, u32)| {
            Some(Run(first, first.number.checked_add(more)?.checked_add(1)?))
        };
        let runs = runs.into_iter().map(run).collect::<Option<Vec<_>>>();
        let runs = runs.filter(|runs| runs.is_sorted_by(|a, b| a.end() < b.0));
        runs.map(Self).ok_or("runs of pages are too long or out of order")
    }
}

impl PageSet {
    pub fn run_count(&self) -> usize {
        self.0.len()
    }

    pub fn last(&self) -> Option<PageId> {
        self.last_of_runs().next_back()
    }

    /// Each page whose successor it lacks.
    pub fn last_of_runs(&self) -> impl DoubleEndedIterator<Item = PageId> {
        self.0.iter().map(|run| PageId { number: run.1 - 1, ..run.0 })
    }

    /// Of the first run that ends after `id`.
    fn place_of(&self, id: PageId) -> usize {
        self.0.partition_point(|run| run.end() <= id)
    }

    fn run_with(&self, id: PageId) -> Option<Run> {
        self.0.get(self.place_of(id)).copied().filter(|run| run.0 <= id)
    }

    pub fn contains(&self, id: PageId) -> bool {
        self.run_with(id).is_some()
    }

    /// Whether it has all from `first` to `last`, which are of one volume.
    pub fn has_run(&self, first: PageId, last: PageId) -> bool {
        self.run_with(first).is_some_and(|run| last < run.end())
    }

    /// `id` is that of a genuine page, so it has a successor.
    pub fn insert(&mut self, id: PageId) {
        if self.contains(id) {
            return;
        }
        self.0.insert(self.place_of(id), Run(id, id.number + 1));
        self.0.dedup_by(|later, earlier| {
            let touches = earlier.end() == later.0;
            earlier.1 = if touches { later.1 } else { earlier.1 };
            touches
        });
    }

    /// Takes out the first page, if it comes before `end`.
    pub fn pop_before(&mut self, end: PageId) -> Option<PageId> {
        let run = self.0.first_mut().filter(|run| run.0 < end)?;
        let first = run.0;
        run.0.number += 1;
        if run.0 == run.end() {
            self.0.remove(0);
        }
        Some(first)
    }

    /// The first of these pages, from `from` on, that `other` lacks.
    pub fn first_lacked_by(&self, other: &Self, mut from: PageId) -> Option<PageId> {
        loop {
            let first = self.0.get(self.place_of(from))?.0.max(from);
            match other.run_with(first) {
                Some(run) => from = run.end(),
                None => return Some(first),
            }
        }
    }

    pub(super) fn runs_from(&self, from: PageId, most: usize) -> Self {
        Self(self.0[self.place_of(from)..].iter().copied().take(most).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::codec;

    /// Each bit stands for one of six pages in two volumes.
    fn ids(bits: u32) -> impl DoubleEndedIterator<Item = PageId> {
        let set = (0..6).filter(move |bit| bits >> bit & 1 == 1);
        set.map(|bit| PageId { volume: u64::from(bit / 4), number: bit % 4 })
    }

    fn set_of(ids: impl Iterator<Item = PageId>) -> PageSet {
        let mut set = PageSet::default();
        ids.for_each(|id| set.insert(id));
        set
    }

    #[test]
    fn it_agrees_with_a_plain_set_for_every_pair_of_small_ones() {
        for (own, other) in (0..64).flat_map(|own| (0..64).map(move |other| (own, other))) {
            let mut set = set_of(ids(own & other).chain(ids(own).rev()));
            assert_eq!(codec::decode(&codec::encode(&set)), Ok(set_of(ids(own))));
            assert_eq!(set.last(), ids(own).last());
            let (lacked, other) = (BTreeSet::from_iter(ids(own & !other)), set_of(ids(other)));
            for from in ids(63) {
                let first = lacked.range(from..).next().copied();
                assert_eq!(set.first_lacked_by(&other, from), first);
            }
            let end = PageId { volume: 1, number: 1 };
            assert!(std::iter::from_fn(|| set.pop_before(end)).eq(ids(own & 31)));
        }
    }

    #[test]
    fn runs_out_of_order_are_not_read() {
        let run = |number, more: u32| (PageId { volume: 0, number }, more);
        for runs in [vec![run(3, u32::MAX)], vec![run(4, 6), run(0, 2)], vec![run(0, 4), run(2, 6)]]
        {
            assert!(codec::decode::<PageSet>(&codec::encode(&runs)).is_err());
        }
    }
}
