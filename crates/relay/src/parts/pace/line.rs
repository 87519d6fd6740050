//! The order in which work starts: near deadlines first, and then all business in order of arrival.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::{ConnectionId, Height};

use crate::timing::{IDLE_BEHIND_MS, LINE_OVERDUE_MS};

/// The deadline of what has begun, which no overload holds up.
pub(crate) const BEGUN: Height = 0;
/// That of letters which have time.
pub(super) const FAR: Height = LAST - 1;
/// That of new payments. They stand among those letters, but are never overdue.
pub(crate) const LAST: Height = IDLE - 1;
/// That of a hello which shows no business.
pub(crate) const IDLE: Height = Height::MAX;
/// An overdue hello gets only one start in so many. In a long overload all are overdue, and greetings
/// would leave no time for claims.
const STARTS_PER_OVERDUE_HELLO: u64 = 4;
/// So does a hello with no business, while business waits. A new leader has thousands of them.
const STARTS_PER_IDLE_HELLO: u64 = 4;

/// A time, and a number that tells those of one time apart.
pub(super) type Arrival = (u64, u64);
pub(super) type Place = (Height, Arrival, ConnectionId);

pub(super) fn place(deadline: Height, (ms, number): Arrival, connection: ConnectionId) -> Place {
    let behind_ms = if deadline == IDLE { IDLE_BEHIND_MS } else { 0 };
    (deadline.min(FAR), (ms + behind_ms, number), connection)
}

#[derive(Default)]
pub(super) struct Line {
    places: BTreeSet<Place>,
    /// Those of the hellos with no business, which are not among `places`.
    idle: BTreeSet<Place>,
    /// The places of the sessions that wait to claim.
    claims: BTreeMap<Arrival, Place>,
    /// Those of the hellos of phones with letters, whose waits add up over a phone's dials.
    hellos: BTreeMap<Arrival, Place>,
    starts_since_overdue_hello: u64,
    starts_since_idle_hello: u64,
    arrivals: u64,
}

impl Line {
    pub fn first(&self) -> Option<Place> {
        let business = self.places.first();
        let has_turn = business.is_none() || self.starts_since_idle_hello >= STARTS_PER_IDLE_HELLO;
        business.into_iter().chain(self.idle.first().filter(|_| has_turn)).min().copied()
    }

    pub fn next_arrival(&mut self, now_ms: u64) -> Arrival {
        self.arrivals += 1;
        (now_ms, self.arrivals)
    }

    pub fn add_hello(&mut self, place @ (_, arrival, _): Place, deadline: Height) {
        if deadline == IDLE { &mut self.idle } else { &mut self.places }.insert(place);
        self.hellos.extend((deadline <= FAR).then_some((arrival, place)));
    }

    pub fn add_session(&mut self, place @ (_, arrival, _): Place, deadline: Height) {
        self.places.insert(place);
        self.claims.extend((deadline <= FAR).then_some((arrival, place)));
    }

    pub fn leave(&mut self, place @ (_, arrival, _): Place) {
        self.places.remove(&place);
        self.idle.remove(&place);
        self.claims.remove(&arrival);
        self.hellos.remove(&arrival);
    }

    /// Whether work in this place would go ahead of all that waits.
    pub fn would_lead(&self, place: Place, now_ms: u64) -> bool {
        self.first().is_none_or(|first| place <= first)
            && self.overdue_hello(now_ms).is_none_or(|(_, arrival, _)| place.1 < arrival)
    }

    pub fn count_start(&mut self) {
        self.starts_since_overdue_hello += 1;
        self.starts_since_idle_hello += 1;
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
        if self.idle.contains(&next) {
            self.starts_since_idle_hello = 0;
        }
        self.leave(next);
        Some(next)
    }

    fn overdue_hello(&self, now_ms: u64) -> Option<Place> {
        let has_turn = self.starts_since_overdue_hello >= STARTS_PER_OVERDUE_HELLO;
        overdue(&self.hellos, now_ms).filter(|_| has_turn)
    }
}

fn overdue(by_arrival: &BTreeMap<Arrival, Place>, now_ms: u64) -> Option<Place> {
    let (&(since_ms, _), &place) = by_arrival.first_key_value()?;
    (since_ms + LINE_OVERDUE_MS <= now_ms).then_some(place)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_session(line: &mut Line, deadline: Height, number: u64, now_ms: u64) -> Place {
        let place = place(deadline, line.next_arrival(now_ms), ConnectionId(number));
        line.add_session(place, deadline);
        place
    }

    #[test]
    fn overdue_hellos_leave_most_starts_to_nearer_deadlines() {
        let mut line = Line::default();
        for number in 0..100 {
            let hello = place(FAR, line.next_arrival(0), ConnectionId(number));
            line.add_hello(hello, FAR);
            add_session(&mut line, 100, 100 + number, LINE_OVERDUE_MS);
        }
        let called = std::iter::from_fn(|| {
            let (deadline, ..) = line.take_next(LINE_OVERDUE_MS)?;
            line.count_start();
            Some(deadline)
        });
        assert_eq!(called.skip(4).take(40).filter(|&deadline| deadline == FAR).count(), 10);
    }

    #[test]
    fn idle_hellos_that_have_waited_long_get_a_share_of_the_starts_and_no_more() {
        let (mut line, now_ms) = (Line::default(), 2 * IDLE_BEHIND_MS);
        for (number, (deadline, at_ms)) in
            (0..).zip([[(IDLE, 0); 100], [(FAR, now_ms); 100]].concat())
        {
            let hello = place(deadline, line.next_arrival(at_ms), ConnectionId(number));
            line.add_hello(hello, deadline);
        }
        let called = Vec::from_iter(std::iter::from_fn(|| {
            let (.., connection) = line.take_next(now_ms)?;
            line.count_start();
            Some(connection.0)
        }));
        assert_eq!(called[4..44].iter().filter(|&&number| number < 100).count(), 10);
        assert_eq!(called.len(), 200);
    }

    #[test]
    fn a_late_deadline_waits_behind_nearer_ones_but_not_for_ever() {
        let mut line = Line::default();
        add_session(&mut line, LAST, 0, 0);
        let merchant = add_session(&mut line, FAR, 1, 0);
        let is_called = |&now_ms: &u64| {
            add_session(&mut line, 100, now_ms + 2, now_ms);
            line.take_next(now_ms) == Some(merchant)
        };
        assert_eq!((0..30_000).step_by(10).find(is_called), Some(LINE_OVERDUE_MS));
    }

    #[test]
    fn payers_and_payees_go_as_they_came_and_the_idle_a_while_later() {
        let mut line = Line::default();
        let arrivals = [(IDLE, 0), (FAR, 1), (LAST, 2), (FAR, 3), (LAST, IDLE_BEHIND_MS + 1)];
        for (number, (deadline, at_ms)) in (0..).zip(arrivals) {
            add_session(&mut line, deadline, number, at_ms);
        }
        let called = std::iter::from_fn(|| line.take_next(IDLE_BEHIND_MS + 1)).map(|it| it.2.0);
        assert!(called.eq([1, 2, 3, 0, 4]));
    }
}
