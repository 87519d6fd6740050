//! Hellos that wait in the line, unanswered.
//!
//! A greeting costs nearly as much as a claim. If an overloaded relay gave one to every phone that
//! woke, it would have no time left to pay any.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::{ConnectionId, Height, PhoneId};

use super::{Pace, Place};
use crate::effects::Effects;
use crate::timing::{LOBBY_WAIT_MS, REDIAL_MS};

/// There are no more than connections.
pub(super) type Lobby = BTreeMap<ConnectionId, Caller>;

pub(super) struct Caller {
    phone: PhoneId,
    hello: Vec<u8>,
    place: Place,
    until_ms: u64,
}

/// The members that have called lately, and have not been greeted.
#[derive(Default)]
pub(super) struct Waits {
    by_phone: BTreeMap<PhoneId, CallerWait>,
    by_last_call: BTreeSet<(u64, PhoneId)>,
}

struct CallerWait {
    arrival: u64,
    since_ms: u64,
    last_call_ms: u64,
}

impl Waits {
    /// Gives the number and the time of the phone's first arrival.
    pub fn resume(&mut self, phone: PhoneId, arrival: u64, now_ms: u64) -> (u64, u64) {
        while let Some(&(call_ms, gone)) = self.by_last_call.first()
            && call_ms + REDIAL_MS <= now_ms
        {
            self.end(gone);
        }
        let (arrival, since_ms) =
            self.end(phone).map_or((arrival, now_ms), |it| (it.arrival, it.since_ms));
        self.by_phone.insert(phone, CallerWait { arrival, since_ms, last_call_ms: now_ms });
        self.by_last_call.insert((now_ms, phone));
        (arrival, since_ms)
    }

    fn end(&mut self, phone: PhoneId) -> Option<CallerWait> {
        let wait = self.by_phone.remove(&phone)?;
        self.by_last_call.remove(&(wait.last_call_ms, phone));
        Some(wait)
    }
}

impl Pace {
    /// Gives the time at which the caller is dismissed, if it still waits.
    pub fn enter_lobby(
        &mut self,
        (connection, phone): (ConnectionId, PhoneId),
        hello: Vec<u8>,
        deadline: Height,
        now_ms: u64,
    ) -> u64 {
        let place = self.join_as_caller(phone, deadline, connection, now_ms);
        let until_ms = now_ms + LOBBY_WAIT_MS;
        self.lobby.insert(connection, Caller { phone, hello, place, until_ms });
        until_ms
    }

    /// The phone and its hello, if the connection that has been called is a caller's.
    pub fn take_caller(&mut self, connection: ConnectionId) -> Option<(PhoneId, Vec<u8>)> {
        self.lobby.remove(&connection).map(|caller| (caller.phone, caller.hello))
    }

    pub fn on_let_in(&mut self, phone: PhoneId, now_ms: u64) {
        self.waits.end(phone);
        self.charge(0, now_ms);
    }

    pub fn leave_lobby(&mut self, connection: ConnectionId) {
        let place = self.lobby.remove(&connection).map(|caller| caller.place);
        self.leave(place);
    }

    /// Connections are numbered in the order in which they are made.
    pub(super) fn dismiss_late_callers(&mut self, now_ms: u64, effects: &mut Effects) {
        while let Some((&connection, caller)) = self.lobby.first_key_value()
            && caller.until_ms <= now_ms
        {
            self.leave_lobby(connection);
            effects.close_at_once(connection);
        }
    }
}
