//! Orders' ids without their orders: all that a restore knows of old history.

use serde::{Deserialize, Serialize};

/// A payment and a withdrawal may have the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderId {
    Payment(u64),
    Withdrawal(u64),
    /// A digest of a batch's key, or of its rows. A faucet's order has its id and a digest here too.
    Batch(u64),
    /// The order with this id has ended with its money back, so an equal one is new.
    Failed(u64),
}

impl OrderId {
    pub fn number(self) -> u64 {
        let (Self::Payment(id) | Self::Withdrawal(id) | Self::Batch(id) | Self::Failed(id)) = self;
        id
    }

    /// Puts all kinds on one line of numbers.
    fn place(self) -> u128 {
        let kind: u128 = match self {
            Self::Payment(_) => 0,
            Self::Withdrawal(_) => 1,
            Self::Batch(_) => 2,
            Self::Failed(_) => 3,
        };
        kind << u64::BITS | u128::from(self.number())
    }
}

/// An exact set. Ids that count up take a few bytes together, and a scattered one at most 11.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdSet {
    /// For each run of ids: the gap before it, and its length.
    runs: Vec<(u128, u128)>,
}

impl IdSet {
    /// Each range is a start and an end. They may overlap.
    fn of_ranges(ranges: impl Iterator<Item = (u128, u128)>) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort();
        let (mut runs, mut reached) = (Vec::<(u128, u128)>::new(), 0);
        for (start, end) in ranges {
            match runs.last_mut().filter(|_| start <= reached) {
                Some((_, length)) => *length += end.saturating_sub(reached),
                None => runs.push((start - reached, end - start)),
            }
            reached = reached.max(end);
        }
        Self { runs }
    }

    fn ranges(&self) -> impl Iterator<Item = (u128, u128)> {
        self.runs.iter().scan(0_u128, |reached, &(gap, length)| {
            let start = reached.saturating_add(gap);
            *reached = start.saturating_add(length);
            Some((start, *reached))
        })
    }

    pub fn union<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        Self::of_ranges(sets.into_iter().flat_map(Self::ranges))
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn contains(&self, id: OrderId) -> bool {
        self.finder()(id)
    }

    /// As [`Self::contains`], for many ids.
    pub fn finder(&self) -> impl Fn(OrderId) -> bool + use<> {
        let ranges: Vec<_> = self.ranges().collect();
        move |id| {
            let at = ranges.partition_point(|(_, end)| *end <= id.place());
            ranges.get(at).is_some_and(|(start, _)| *start <= id.place())
        }
    }

    /// The numbers of its ids from `start` up to `end`, which are of one kind.
    pub(crate) fn between(&self, start: OrderId, end: OrderId) -> impl Iterator<Item = u64> {
        let within = move |(from, to): (u128, u128)| from.max(start.place())..to.min(end.place());
        self.ranges().flat_map(within).map(|place| place as u64)
    }

    /// Up to `count` of its runs, from the one at `first` on.
    pub(crate) fn part(&self, first: usize, count: usize) -> Self {
        Self::of_ranges(self.ranges().skip(first).take(count))
    }
}

impl FromIterator<OrderId> for IdSet {
    fn from_iter<I: IntoIterator<Item = OrderId>>(ids: I) -> Self {
        Self::of_ranges(ids.into_iter().map(|id| (id.place(), id.place() + 1)))
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::codec;

    use super::OrderId::{Payment, Withdrawal};
    use super::*;

    #[test]
    fn a_set_has_just_its_ids_however_it_is_cut_and_joined() {
        let ids = [Payment(u64::MAX), Payment(0), Payment(5), Payment(6), Withdrawal(0)];
        let set = IdSet::from_iter(ids);
        assert!(ids.iter().all(|&id| set.contains(id)));
        let others = [Payment(1), Payment(4), Payment(7), Withdrawal(5), Withdrawal(u64::MAX)];
        assert!(!others.iter().any(|&id| set.contains(id)));
        assert_eq!(IdSet::union([&set.part(1, 9), &set.part(0, 2), &set.part(9, 1)]), set);
    }

    #[test]
    fn ids_that_count_up_take_a_few_bytes() {
        assert_eq!(codec::encode(&IdSet::from_iter((1..100_000).map(Payment))).len(), 5);
    }
}
