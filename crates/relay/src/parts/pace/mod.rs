//! Starting work no faster than it can be finished, nearest deadline first and new payments last.
//!
//! What has begun never waits here. Its messages then stay quick under any load, so that phones do
//! not take a busy relay for a dead one and begin again.

mod delay;
mod lobby;

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::{ConnectionId, Height, PhoneId};

use self::delay::Delay;
use self::lobby::{Lobby, Waits};
use crate::config::Settings;
use crate::effects::{Effects, Timer};
use crate::timing::{
    DOUBLING_MS, LINE_OVERDUE_MS, OVERLOAD_PAUSE_US, STRAINED_MS, TAKEOVER_PAUSE_US, WAVE_MS,
};

/// The deadline of new payments.
pub(crate) const LAST: Height = Height::MAX;
/// The deadline of what has begun, which no overload holds up.
pub(crate) const BEGUN: Height = 0;
/// What starting costs in the end, at the very least: a greeting or an update, and each payment. The
/// real cost shows only a round trip later, and these bound what can be started before that.
const START_US: u64 = 200;
const PAYMENT_US: u64 = 20;
const BURST_US: u64 = 20_000;
const MAX_DOUBLINGS: u64 = 6;
/// An overdue hello gets only one start in so many. In a long overload all are overdue, and greetings
/// would leave no time for claims.
const STARTS_PER_OVERDUE_HELLO: u64 = 4;
/// A turn ends after proposing states with this many locks, which bounds its time and its batch.
const TURN_LOCKS: usize = 16_384;
/// A state with no locks counts as this many.
const STATE_LOCKS: usize = 64;

/// A deadline, and then the order of arrival.
pub(super) type Place = (Height, u64, ConnectionId);

#[derive(Default)]
pub(crate) struct Pace {
    line: BTreeSet<Place>,
    /// The places that have a deadline, by arrival, and since when each waits.
    claims: BTreeMap<u64, (u64, Place)>,
    /// The same for hellos, whose waits add up over a phone's dials.
    hellos: BTreeMap<(u64, ConnectionId), (u64, Place)>,
    starts_since_overdue_hello: u64,
    /// Where each session that waits to start something stands in the line.
    sessions: BTreeMap<ConnectionId, Place>,
    lobby: Lobby,
    waits: Waits,
    arrivals: u64,
    /// The one that has just left the head of the line.
    called: Option<Place>,
    /// Nothing starts before this.
    free_at_us: u64,
    /// Nor in this turn, however long it takes.
    is_overloaded: bool,
    strain_ms: u64,
    strained_until_ms: u64,
    turn_ended_ms: u64,
    /// A new leader's pause ends.
    ready_at_us: u64,
    delay: Delay,
    turn_locks: usize,
}

impl Pace {
    pub fn on_overload(&mut self, now_ms: u64) {
        self.free_at_us = self.free_at_us.max(now_ms * 1000 + OVERLOAD_PAUSE_US);
        self.is_overloaded = true;
    }

    pub fn on_ready(&mut self, now_ms: u64) {
        self.ready_at_us = now_ms * 1000 + TAKEOVER_PAUSE_US;
        self.free_at_us = self.ready_at_us;
    }

    /// The nearest deadline that waits.
    pub fn first_deadline(&self) -> Height {
        self.line.first().map_or(LAST, |&(deadline, ..)| deadline)
    }

    pub fn delay_ms(&self) -> u64 {
        self.delay.peak_ms()
    }

    pub fn was_strained(&self, now_ms: u64) -> bool {
        now_ms < self.strained_until_ms
    }

    pub fn count_proposal(&mut self, locks: usize) {
        self.turn_locks += STATE_LOCKS + locks;
    }

    fn leave(&mut self, place: Option<Place>) {
        if let Some(place @ (_, arrival, connection)) = place {
            self.line.remove(&place);
            self.claims.remove(&arrival);
            self.hellos.remove(&(arrival, connection));
        }
    }

    /// Whether work with this deadline could start now, ahead of all that waits.
    pub fn is_next(&self, deadline: Height, now_ms: u64) -> bool {
        self.line.first().is_none_or(|&(first, ..)| deadline < first)
            && self.is_free(now_ms)
            && self.overdue_hello(now_ms).is_none()
    }

    fn overdue_hello(&self, now_ms: u64) -> Option<Place> {
        let &(since_ms, place) = self.hellos.values().next()?;
        let has_turn = self.starts_since_overdue_hello >= STARTS_PER_OVERDUE_HELLO;
        (has_turn && since_ms + LINE_OVERDUE_MS <= now_ms).then_some(place)
    }

    /// A phone that dials again takes up its old wait.
    fn join_as_caller(
        &mut self,
        phone: PhoneId,
        deadline: Height,
        connection: ConnectionId,
        now_ms: u64,
    ) -> Place {
        self.arrivals += 1;
        let (arrival, since_ms) = self.waits.resume(phone, self.arrivals, now_ms);
        let place = (deadline, arrival, connection);
        self.line.insert(place);
        self.hellos
            .extend((deadline != LAST).then_some(((arrival, connection), (since_ms, place))));
        place
    }

    fn join(&mut self, deadline: Height, connection: ConnectionId, now_ms: u64) -> Place {
        self.arrivals += 1;
        let place = (deadline, self.arrivals, connection);
        self.line.insert(place);
        self.claims.extend((deadline != LAST).then_some((self.arrivals, (now_ms, place))));
        place
    }

    fn call_next(&mut self, now_ms: u64) -> Option<Place> {
        let first = *self.line.first()?;
        let overdue = self
            .claims
            .values()
            .next()
            .filter(|(since_ms, _)| since_ms + LINE_OVERDUE_MS <= now_ms);
        self.called = match first {
            (BEGUN, ..) => (self.ready_at_us <= now_ms * 1000).then_some(first),
            _ if !self.is_free(now_ms) => None,
            _ => match self.overdue_hello(now_ms) {
                Some(hello) => {
                    self.starts_since_overdue_hello = 0;
                    Some(hello)
                }
                None => Some(overdue.map_or(first, |&(_, place)| place)),
            },
        };
        self.leave(self.called);
        self.called
    }

    fn next_call_ms(&self) -> Option<u64> {
        let &(deadline, ..) = self.line.first()?;
        Some(if deadline == BEGUN { self.ready_at_us } else { self.free_at_us }.div_ceil(1000))
    }

    fn end_turn(&mut self, now_ms: u64) {
        // The relay may have been idle for most of a longer time, or stalled.
        let passed_ms = now_ms.saturating_sub(self.turn_ended_ms).min(DOUBLING_MS);
        self.strain_ms = match std::mem::take(&mut self.is_overloaded) {
            true => (self.strain_ms + passed_ms).min(MAX_DOUBLINGS * DOUBLING_MS),
            false => self.strain_ms.saturating_sub(passed_ms),
        };
        if self.strain_ms >= STRAINED_MS {
            self.strained_until_ms = now_ms + WAVE_MS;
        }
        (self.turn_locks, self.turn_ended_ms) = (0, now_ms);
    }

    fn charge(&mut self, payments: usize, now_ms: u64) {
        self.starts_since_overdue_hello += 1;
        let cost_us = (START_US << (self.strain_ms / DOUBLING_MS)) + PAYMENT_US * payments as u64;
        self.free_at_us = self.free_at_us.max((now_ms * 1000).saturating_sub(BURST_US)) + cost_us;
    }

    fn is_free(&self, now_ms: u64) -> bool {
        !self.is_overloaded && self.free_at_us <= now_ms * 1000
    }

    pub fn on_committed(&mut self, turn_ms: u64, now_ms: u64) {
        self.delay.on_committed(turn_ms, now_ms);
    }

    /// The last session has been looked over. Tells whether the turn has time for another.
    pub fn end_visit(&mut self) -> bool {
        self.called = None;
        self.turn_locks < TURN_LOCKS
    }

    /// The caller or the session whose turn has come, if anything may start now.
    pub fn call(&mut self, now_ms: u64) -> Option<ConnectionId> {
        let (.., connection) = self.call_next(now_ms)?;
        self.sessions.remove(&connection);
        Some(connection)
    }

    pub fn is_waiting(&self, session: ConnectionId) -> bool {
        self.sessions.contains_key(&session)
    }

    pub fn on_gone(&mut self, connection: ConnectionId) {
        self.leave_lobby(connection);
        let place = self.sessions.remove(&connection);
        self.leave(place);
    }

    /// What the relay's own slowness would add to a claim that began now.
    pub fn delay_blocks(&self, settings: &Settings, now_ms: u64) -> Height {
        self.delay.blocks(now_ms, settings.directory.block_ms)
    }

    /// Whether the session may start on these payments now. If not, it waits in line.
    pub fn may_start(
        &mut self,
        connection: ConnectionId,
        deadline: Height,
        payments: usize,
        now_ms: u64,
    ) -> bool {
        if self.called.is_some_and(|(called, ..)| deadline <= called)
            || self.is_next(deadline, now_ms)
        {
            self.charge(payments, now_ms);
            return true;
        }
        let place = self.sessions.get(&connection).copied();
        if place.is_none_or(|(waiting, ..)| deadline < waiting) {
            self.leave(place);
            let place = self.join(deadline, connection, now_ms);
            self.sessions.insert(connection, place);
        }
        false
    }

    /// Ends the turn's count. Tells whether the line waits for nothing but the next turn.
    pub fn rest(&mut self, now_ms: u64, effects: &mut Effects) -> bool {
        self.end_turn(now_ms);
        self.dismiss_late_callers(now_ms, effects);
        self.next_call_ms().is_some_and(|at_ms| effects.is_due(at_ms, Timer::Line))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_long_overload_work_starts_a_little_at_a_time() {
        let mut pace = Pace::default();
        let mut starts_after = |turns_ms: std::ops::Range<u64>, is_overloaded: bool| {
            for now_ms in turns_ms.clone().step_by(100) {
                is_overloaded.then(|| pace.on_overload(now_ms));
                pace.end_turn(now_ms);
            }
            let now_ms = turns_ms.end;
            let start = || pace.is_free(now_ms).then(|| pace.charge(0, now_ms));
            std::iter::from_fn(start).count()
        };
        assert_eq!(starts_after(1000..1100, false), 101);
        assert_eq!(starts_after(1100..1200, true), 101);
        assert_eq!(starts_after(1200..3000, true), 2);
        assert_eq!(starts_after(3000..4500, false), 101);
    }

    #[test]
    fn one_stall_is_no_strain_and_a_lasting_overload_is_remembered() {
        let mut pace = Pace::default();
        let mut is_strained = |now_ms, is_overloaded: bool| {
            is_overloaded.then(|| pace.on_overload(now_ms));
            pace.end_turn(now_ms);
            pace.was_strained(now_ms)
        };
        assert!(!is_strained(5000, true) && !is_strained(5300, false));
        assert!(!is_strained(5600, true) && is_strained(5900, true));
        assert!(is_strained(15_000, false) && !is_strained(20_000, false));
    }

    #[test]
    fn overdue_hellos_leave_most_starts_to_nearer_deadlines() {
        let mut pace = Pace::default();
        for number in 0..100 {
            let phone = tallyfern_wire::crypto::Secret([number; 32]).link_key().public();
            pace.join_as_caller(phone, 5000, ConnectionId(number.into()), 0);
            pace.join(100, ConnectionId(100 + u64::from(number)), LINE_OVERDUE_MS);
        }
        let called = std::iter::from_fn(|| {
            let (deadline, ..) = pace.call_next(LINE_OVERDUE_MS)?;
            pace.charge(0, LINE_OVERDUE_MS);
            Some(deadline)
        });
        assert_eq!(called.skip(4).take(40).filter(|&deadline| deadline == 5000).count(), 10);
    }

    #[test]
    fn a_late_deadline_waits_behind_nearer_ones_but_not_for_ever() {
        let mut pace = Pace::default();
        pace.join(LAST, ConnectionId(0), 0);
        let merchant = pace.join(5000, ConnectionId(1), 0);
        let is_called = |&now_ms: &u64| {
            pace.join(100, ConnectionId(now_ms + 2), now_ms);
            pace.call_next(now_ms) == Some(merchant)
        };
        assert_eq!((0..30_000).step_by(10).find(is_called), Some(LINE_OVERDUE_MS));
    }
}
