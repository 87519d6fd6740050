//! The order in which work starts: nearest deadline first, but nothing with a deadline waits for ever.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::{ConnectionId, Height};

use crate::timing::LINE_OVERDUE_MS;

/// The deadline of new payments.
pub(crate) const LAST: Height = Height::MAX;
/// The deadline of what has begun, which no overload holds up.
pub(crate) const BEGUN: Height = 0;
/// An overdue hello gets only one start in so many. In a long overload all are overdue, and greetings
/// would leave no time for claims.
const STARTS_PER_OVERDUE_HELLO: u64 = 4;

/// A deadline, and then the order of arrival.
pub(super) type Place = (Height, u64, ConnectionId);

#[derive(Default)]
pub(super) struct Line {
    places: BTreeSet<Place>,
    /// The sessions' places that have a deadline, by arrival, and since when each waits.
    claims: BTreeMap<u64, (u64, Place)>,
    /// The same for hellos, whose waits add up over a phone's dials.
    hellos: BTreeMap<u64, (u64, Place)>,
    starts_since_overdue_hello: u64,
    arrivals: u64,
}

impl Line {
    pub fn first(&self) -> Option<Place> {
        self.places.first().copied()
    }

    pub fn next_arrival(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }

    pub fn add_hello(&mut self, place @ (deadline, arrival, _): Place, since_ms: u64) {
        self.places.insert(place);
        self.hellos.extend((deadline != LAST).then_some((arrival, (since_ms, place))));
    }

    pub fn add_session(&mut self, deadline: Height, session: ConnectionId, now_ms: u64) -> Place {
        let place = (deadline, self.next_arrival(), session);
        self.places.insert(place);
        self.claims.extend((deadline != LAST).then_some((self.arrivals, (now_ms, place))));
        place
    }

    pub fn leave(&mut self, place @ (_, arrival, _): Place) {
        self.places.remove(&place);
        self.claims.remove(&arrival);
        self.hellos.remove(&arrival);
    }

    /// Whether work with this deadline would go ahead of all that waits.
    pub fn would_lead(&self, deadline: Height, now_ms: u64) -> bool {
        self.first().is_none_or(|(first, ..)| deadline < first)
            && self.overdue_hello(now_ms).is_none()
    }

    pub fn count_start(&mut self) {
        self.starts_since_overdue_hello += 1;
    }

    pub fn take_next(&mut self, now_ms: u64) -> Option<Place> {
        let next = match (self.first()?, self.overdue_hello(now_ms)) {
            (first @ (BEGUN, ..), _) => first,
            (_, Some(hello)) => {
                self.starts_since_overdue_hello = 0;
                hello
            }
            (first, None) => overdue(&self.claims, now_ms).unwrap_or(first),
        };
        self.leave(next);
        Some(next)
    }

    fn overdue_hello(&self, now_ms: u64) -> Option<Place> {
        let has_turn = self.starts_since_overdue_hello >= STARTS_PER_OVERDUE_HELLO;
        overdue(&self.hellos, now_ms).filter(|_| has_turn)
    }
}

fn overdue(by_arrival: &BTreeMap<u64, (u64, Place)>, now_ms: u64) -> Option<Place> {
    let &(since_ms, place) = by_arrival.values().next()?;
    (since_ms + LINE_OVERDUE_MS <= now_ms).then_some(place)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overdue_hellos_leave_most_starts_to_nearer_deadlines() {
        let mut line = Line::default();
        for number in 0..100 {
            let place = (5000, line.next_arrival(), ConnectionId(number));
            line.add_hello(place, 0);
            line.add_session(100, ConnectionId(100 + number), LINE_OVERDUE_MS);
        }
        let called = std::iter::from_fn(|| {
            let (deadline, ..) = line.take_next(LINE_OVERDUE_MS)?;
            line.count_start();
            Some(deadline)
        });
        assert_eq!(called.skip(4).take(40).filter(|&deadline| deadline == 5000).count(), 10);
    }

    #[test]
    fn a_late_deadline_waits_behind_nearer_ones_but_not_for_ever() {
        let mut line = Line::default();
        line.add_session(LAST, ConnectionId(0), 0);
        let merchant = line.add_session(5000, ConnectionId(1), 0);
        let is_called = |&now_ms: &u64| {
            line.add_session(100, ConnectionId(now_ms + 2), now_ms);
            line.take_next(now_ms) == Some(merchant)
        };
        assert_eq!((0..30_000).step_by(10).find(is_called), Some(LINE_OVERDUE_MS));
    }
}
