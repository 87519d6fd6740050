//! Hellos that wait in the line, unanswered.
//!
//! A greeting costs nearly as much as a claim. If an overloaded relay gave one to every phone that
//! woke, it would have no time left to pay any.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::{ConnectionId, Height, PhoneId};

use super::{BEGUN, LAST, Place};
use crate::relay::Timer;
use crate::{Output, Relay};

/// After this the phone may have lost coverage unheard. One that has not dials again.
const WAIT_MS: u64 = 3000;
/// A phone that is still awake has dialled again within this of its last hello.
const REDIAL_MS: u64 = 15_000;
/// Every short claim is of a payment that expires within this.
const CLOSING_BLOCKS: Height = 150;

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
    by_phone: BTreeMap<PhoneId, Wait>,
    by_last_call: BTreeSet<(u64, PhoneId)>,
}

struct Wait {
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
        self.by_phone.insert(phone, Wait { arrival, since_ms, last_call_ms: now_ms });
        self.by_last_call.insert((now_ms, phone));
        (arrival, since_ms)
    }

    fn end(&mut self, phone: PhoneId) -> Option<Wait> {
        let wait = self.by_phone.remove(&phone)?;
        self.by_last_call.remove(&(wait.last_call_ms, phone));
        Some(wait)
    }
}

impl Relay {
    /// The hello is taken at once, unless more urgent work waits. A stranger's costs no record and no
    /// tower, and is how tools find the leader.
    pub(crate) fn on_caller(&mut self, connection: ConnectionId, phone: PhoneId, hello: Vec<u8>) {
        let deadline = self.mail.first_expiry(&phone).unwrap_or(LAST);
        if self.members.get(&phone).is_none() {
            return self.on_hello(connection, phone, &hello);
        }
        if self.pace.is_next(deadline, self.now_ms) {
            return self.let_in(connection, phone, &hello);
        }
        let is_near = deadline <= self.height() + CLOSING_BLOCKS;
        let deadline = if is_near && self.is_in_mid_claim(&phone) { BEGUN } else { deadline };
        let place = self.pace.join_as_caller(phone, deadline, connection, self.now_ms);
        let until_ms = self.now_ms + WAIT_MS;
        self.pace.lobby.insert(connection, Caller { phone, hello, place, until_ms });
        self.is_due(until_ms, Timer::Line);
    }

    /// Such a phone has most likely taken a slow relay for a dead one. Its wait would end in a close.
    fn is_in_mid_claim(&self, phone: &PhoneId) -> bool {
        let channel = self.channels.current(phone).and_then(|tag| self.open_channel(&tag));
        channel.is_some_and(|it| it.live_states().any(|live| !live.state.claims.is_empty()))
    }

    /// Tells whether the connection was a caller's.
    pub(super) fn call_in(&mut self, connection: ConnectionId) -> bool {
        let Some(Caller { phone, hello, .. }) = self.pace.lobby.remove(&connection) else {
            return false;
        };
        self.let_in(connection, phone, &hello);
        true
    }

    fn let_in(&mut self, connection: ConnectionId, phone: PhoneId, hello: &[u8]) {
        self.pace.waits.end(phone);
        self.pace.charge(0, self.now_ms);
        self.on_hello(connection, phone, hello);
    }

    pub(crate) fn leave_lobby(&mut self, connection: ConnectionId) {
        let place = self.pace.lobby.remove(&connection).map(|caller| caller.place);
        self.pace.leave(place);
    }

    /// Connections are numbered in the order in which they are made.
    pub(super) fn dismiss_late_callers(&mut self) {
        while let Some((&connection, caller)) = self.pace.lobby.first_key_value()
            && caller.until_ms <= self.now_ms
        {
            self.leave_lobby(connection);
            self.turn.at_once.push(Output::Close { connection });
        }
    }
}
