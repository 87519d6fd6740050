//! Admission control: starting work no faster than it can be finished, and telling phones to wait.
//!
//! What has begun never waits here, so its messages stay quick under any load. A wake waits once, for
//! its greeting: what it then starts is charged to the brake, and so delays later wakes instead.

mod brake;
#[cfg(test)]
mod brake_tests;
mod delay;
mod lateness;
mod line;
mod load;
#[cfg(test)]
mod load_tests;
mod lobby;
mod stranded;

use std::collections::BTreeMap;

use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::{ConnectionId, Height, PhoneId};

use self::brake::Brake;
use self::delay::Delay;
pub use self::lateness::Delays;
use self::lateness::Lateness;
use self::line::{Arrival, FAR, Line, Place, place};
pub(crate) use self::line::{BEGUN, IDLE, LAST};
use self::load::Load;
pub(crate) use self::lobby::Call;
use self::lobby::Lobby;
use self::stranded::Stranded;
use crate::config::Settings;
use crate::effects::{Effects, Timer};
use crate::timing::{
    BRAKED_WAKE_MS, BUSY_COMMIT_MS, NEAR_CUTOFF_BLOCKS, OVERLOAD_PAUSE_US, SHORT_WAIT_MS,
    TAKEOVER_PAUSE_US, WAKE_MS,
};

/// A turn ends after proposing states with this many locks, which bounds its time and its batch.
const TURN_LOCKS: usize = 16_384;
/// A state with no locks counts as this many.
const STATE_LOCKS: usize = 64;
/// So many that the brake holds back are a crowd, and stay one for this long. Fewer leave the network
/// room for copies, TCP and detours, which a phone with a bad path needs.
const CROWD: (usize, u64) = (16, 5000);

#[derive(Default)]
pub(crate) struct Pace {
    line: Line,
    /// Where each session that waits to start something stands in the line.
    sessions: BTreeMap<ConnectionId, Place>,
    /// Of the members' sessions.
    wakes: BTreeMap<ConnectionId, Wake>,
    /// The last expiry that is near enough to go ahead of earlier business.
    horizon: Height,
    lobby: Lobby,
    /// The one that has just left the head of the line.
    called: Option<Place>,
    load: Load,
    lateness: Lateness,
    brake: Brake,
    /// As the log last had it.
    was_braked: bool,
    crowded_until_ms: u64,
    stranded: Stranded,
    /// A new leader's pause ends.
    ready_at_us: u64,
    delay: Delay,
    turn_locks: usize,
}

struct Wake {
    phone: PhoneId,
    /// Its hello's.
    arrival: Arrival,
    until_ms: u64,
    /// A phone keeps its place over one broken session only, or it could take all the starts.
    may_keep_place: bool,
}

impl Pace {
    pub fn on_overload(&mut self, now_ms: u64) {
        self.load.on_overload();
        self.brake.pause_until(now_ms * 1000 + OVERLOAD_PAUSE_US);
    }

    pub fn on_slow_turn(&mut self) {
        self.load.on_slow_turn();
    }

    /// How long most towers keep this relay's frames waiting.
    pub fn set_backlog(&mut self, backlog_ms: u64) {
        self.load.set_backlog(backlog_ms);
    }

    /// The next commit has been awaited for `awaited_ms`.
    pub fn on_delays(&mut self, awaited_ms: u64, delays: Delays, now_ms: u64) {
        let level = self.lateness.look(awaited_ms, delays, now_ms);
        self.brake.look(level, &self.load, self.line.first().is_some(), now_ms);
        if self.is_braked() && self.lobby.count() + self.sessions.len() >= CROWD.0 {
            self.crowded_until_ms = now_ms + CROWD.1;
        }
        if let Some(rate) = self.brake.rate() {
            let commit_ms = self.delay_ms();
            tracing::trace!(?level, rate, commit_ms, awaited_ms, ?delays, "the brake is on");
        }
        let is_braked = self.is_braked();
        match (std::mem::replace(&mut self.was_braked, is_braked), is_braked) {
            (false, true) => tracing::info!("servers are late or busy, so phones wait in line"),
            (true, false) => tracing::info!("phones are let in freely again"),
            _ => {}
        }
    }

    pub fn on_towers_answered(&mut self, now_ms: u64) {
        self.lateness.on_towers_answered(now_ms);
    }

    pub fn expect_crowd(&mut self, now_ms: u64) {
        self.brake.put_on(now_ms);
        self.crowded_until_ms = now_ms + CROWD.1;
    }

    pub fn is_crowded(&self, now_ms: u64) -> bool {
        now_ms < self.crowded_until_ms
    }

    fn is_braked(&self) -> bool {
        self.brake.on_since_ms().is_some()
    }

    fn is_free(&self, now_ms: u64) -> bool {
        !self.load.is_overloaded() && self.brake.free_at_us() <= now_ms * 1000
    }

    pub fn on_ready(&mut self, now_ms: u64) {
        self.ready_at_us = now_ms * 1000 + TAKEOVER_PAUSE_US;
        self.brake.pause_until(self.ready_at_us);
    }

    pub fn has_led_for(&self, ms: u64, now_ms: u64) -> bool {
        self.ready_at_us / 1000 + ms <= now_ms
    }

    pub fn on_committed(&mut self, turn_ms: u64, now_ms: u64) {
        if let Some(took_ms) = self.delay.on_committed(turn_ms, now_ms) {
            self.lateness.on_commit(took_ms, now_ms);
        }
    }

    pub fn set_height(&mut self, height: Height, margins: Margins) {
        self.horizon = height + margins.cutoff_blocks() + NEAR_CUTOFF_BLOCKS;
    }

    fn rank(&self, deadline: Height) -> Height {
        if deadline <= self.horizon { deadline } else { deadline.max(FAR) }
    }

    /// The nearest deadline that waits.
    pub fn first_deadline(&self) -> Height {
        self.line.first().map_or(LAST, |(deadline, ..)| deadline)
    }

    pub fn delay_ms(&self) -> u64 {
        self.delay.peak_ms()
    }

    /// What the relay's own slowness would add to a claim that began now.
    pub fn delay_blocks(&self, settings: &Settings, now_ms: u64) -> Height {
        self.delay.blocks(now_ms, settings.directory.block_ms)
    }

    pub fn was_strained(&self, now_ms: u64) -> bool {
        self.load.was_strained(now_ms)
    }

    pub fn has_slow_commits(&self) -> bool {
        self.delay_ms() >= BUSY_COMMIT_MS
    }

    /// Whether its answers may come so late that a phone or a peer would take it for dead.
    pub fn is_busy(&self, now_ms: u64) -> bool {
        self.greets_late(now_ms) || self.is_braked()
    }

    /// If so, callers are told at once to wait. That ends their dials, and with them their tries by TCP.
    fn greets_late(&self, now_ms: u64) -> bool {
        self.was_strained(now_ms)
            || self.has_slow_commits()
            || self.load.has_backlog()
            || self.is_crowded(now_ms)
    }

    pub fn count_proposal(&mut self, locks: usize) {
        self.turn_locks += STATE_LOCKS + locks;
    }

    /// Whether the phone can pass the lobby by. A busy relay's greeting is late even with no line.
    pub fn may_greet(&self, phone: &PhoneId, deadline: Height, now_ms: u64) -> bool {
        let own = place(self.rank(deadline), (now_ms, u64::MAX), ConnectionId(0));
        self.line.would_lead(own, now_ms)
            && self.is_free(now_ms)
            && !self.greets_late(now_ms)
            && !self.lobby.has_call_of(phone)
    }

    pub fn enter_lobby(&mut self, phone: PhoneId, call: Call, now_ms: u64, effects: &mut Effects) {
        let tell_at_ms = if self.greets_late(now_ms) { now_ms } else { now_ms + SHORT_WAIT_MS };
        let call = Call { deadline: self.rank(call.deadline), ..call };
        self.lobby.enter((phone, call), (now_ms, tell_at_ms), &mut self.line, effects);
        self.lobby.tend(now_ms, effects);
    }

    pub fn on_letter(&mut self, payee: PhoneId, expiry: Height) {
        self.lobby.hasten(payee, self.rank(expiry), &mut self.line);
    }

    pub fn on_outcome(&mut self, payer: PhoneId) {
        self.lobby.hasten(payer, LAST, &mut self.line);
    }

    /// The phones that are in line or have been told to come back, and since when each waits.
    pub fn callers(&self) -> impl Iterator<Item = (PhoneId, u64)> {
        self.lobby.waiting()
    }

    /// The last session has been looked over. Tells whether the turn has time for another.
    pub fn end_visit(&mut self) -> bool {
        self.called = None;
        self.turn_locks < TURN_LOCKS
    }

    /// The caller or the session whose turn has come, if anything may start now.
    pub fn call(&mut self, now_ms: u64) -> Option<ConnectionId> {
        let may_start = match self.line.first()? {
            (BEGUN, ..) => self.ready_at_us <= now_ms * 1000,
            _ => self.is_free(now_ms),
        };
        self.called = may_start.then(|| self.line.take_next(now_ms))?;
        let (.., connection) = self.called?;
        self.sessions.remove(&connection);
        Some(connection)
    }

    /// The phone and its hello, if the connection that has been called is a caller's.
    pub fn take_caller(&mut self, connection: ConnectionId) -> Option<(PhoneId, Vec<u8>)> {
        self.lobby.take(connection, &mut self.line).map(|(phone, call)| (phone, call.hello))
    }

    /// Gives the time since which the phone has waited.
    pub fn on_let_in(
        &mut self,
        (connection, phone): (ConnectionId, PhoneId),
        displaced: Option<ConnectionId>,
        now_ms: u64,
    ) -> u64 {
        self.charge(0, now_ms);
        let may_keep_place = !self.lobby.has_kept_place(&phone);
        let arrival = self.lobby.forget(phone).unwrap_or_else(|| self.line.next_arrival(now_ms));
        // The session that this one displaces leaves no place behind.
        displaced.and_then(|it| self.wakes.remove(&it));
        let until_ms = now_ms + WAKE_MS;
        self.wakes.insert(connection, Wake { phone, arrival, until_ms, may_keep_place });
        arrival.0
    }

    /// The session has ended, or its phone has given it up. In a jam that is no fault of the phone's,
    /// so it does not go to the end of the line.
    pub fn keep_place(&mut self, session: ConnectionId, now_ms: u64) {
        if let Some((wake, since_ms)) = self.wakes.get_mut(&session).zip(self.brake.on_since_ms())
            && std::mem::take(&mut wake.may_keep_place)
        {
            let arrival = self.line.next_arrival(wake.arrival.0.max(since_ms));
            self.lobby.keep_place(wake.phone, arrival, now_ms);
        }
    }

    pub fn is_waiting(&self, session: ConnectionId) -> bool {
        self.sessions.contains_key(&session)
    }

    pub fn on_gone(&mut self, connection: ConnectionId, now_ms: u64) {
        self.keep_place(connection, now_ms);
        self.wakes.remove(&connection);
        self.lobby.on_gone(connection, now_ms, &mut self.line);
        self.sessions.remove(&connection).inspect(|&place| self.line.leave(place));
    }

    /// Whether the session may start on these payments now. If not, it waits in line.
    pub fn may_start(
        &mut self,
        connection: ConnectionId,
        deadline: Height,
        payments: usize,
        now_ms: u64,
    ) -> bool {
        let (deadline, held) = (self.rank(deadline), self.sessions.get(&connection).copied());
        let wake = self.wakes.get(&connection);
        let woke = wake.filter(|it| now_ms < it.until_ms).map(|it| it.arrival);
        // In a jam, a wake's locks can come long after its greeting.
        let is_unfinished = |it: &Arrival| self.is_braked() && now_ms < it.0 + BRAKED_WAKE_MS;
        let called = wake.map(|it| it.arrival).filter(is_unfinished);
        let arrival = held.map(|it| it.1).or(woke).or(called);
        let arrival = arrival.unwrap_or_else(|| self.line.next_arrival(now_ms));
        let own = place(deadline, arrival, connection);
        let has_time = match woke {
            Some(_) => !self.load.is_overloaded(),
            None => self.is_free(now_ms),
        };
        if self.called.is_some_and(|(called, ..)| own.0 <= called)
            || (has_time && self.line.would_lead(own, now_ms))
        {
            self.charge(payments, now_ms);
            return true;
        }
        let own = held.map_or(own, |held| held.min(own));
        if let Some(held) = held.filter(|&it| it != own) {
            self.line.leave(held);
        }
        self.line.add_session(own, deadline);
        self.sessions.insert(connection, own);
        false
    }

    /// Ends the turn's count. Tells whether the line waits for nothing but the next turn.
    pub fn rest(&mut self, now_ms: u64, effects: &mut Effects) -> bool {
        self.turn_locks = 0;
        self.load.end_turn(now_ms);
        self.plan_look_aside(now_ms, effects);
        self.lobby.tend(now_ms, effects);
        self.line.first().is_some_and(|(deadline, ..)| {
            let at_us = if deadline == BEGUN { self.ready_at_us } else { self.brake.free_at_us() };
            effects.is_due(at_us.div_ceil(1000), Timer::Line)
        })
    }

    fn charge(&mut self, payments: usize, now_ms: u64) {
        self.line.count_start();
        self.brake.charge(payments, now_ms);
    }
}
