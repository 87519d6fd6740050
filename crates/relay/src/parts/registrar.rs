//! The registrar's link, and the requests for channels that wait for its answers.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::channel::Open;
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::pass::{Barrier, MAX_PASS_ENTRIES};
use tallyfern_wire::{ConnectionId, PhoneId};

use crate::effects::{Effects, Timer};

/// Of claims, and of requests. The registrar answers that many in well under a second.
const MAX_WAITING: usize = 8 * MAX_PASS_ENTRIES;
/// For the registrar, and for the wallet's last relay.
const PATIENCE_MS: u64 = 2000;

pub(crate) struct ChannelRequest {
    pub connection: ConnectionId,
    pub request: Open,
    /// Its uploader, and its index.
    pub keys: (DhPublic, u32),
    /// If the registrar has turned it down.
    pub barrier: Option<Barrier>,
}

/// The question that is open.
pub(crate) struct Asked {
    pub claims: Vec<PhoneId>,
    /// If it has a page of the census: the last member of that.
    pub census: Option<Option<PhoneId>>,
}

#[derive(Default)]
pub(crate) struct RegistrarLink {
    /// Each with its key. A handshake can be a replay, so one counts only from its first frame.
    callers: BTreeMap<ConnectionId, DhPublic>,
    current: Option<ConnectionId>,
    asked: Option<Asked>,
    claims: BTreeSet<PhoneId>,
    requests: BTreeMap<PhoneId, (u64, ChannelRequest)>,
    deadlines: BTreeSet<(u64, PhoneId)>,
}

impl RegistrarLink {
    pub fn on_accepted(&mut self, connection: ConnectionId, key: DhPublic) {
        self.callers.insert(connection, key);
    }

    pub fn key_of(&self, connection: ConnectionId) -> Option<DhPublic> {
        self.callers.get(&connection).copied()
    }

    pub fn current(&self) -> Option<ConnectionId> {
        self.current
    }

    pub fn adopt(&mut self, connection: ConnectionId) {
        self.current = Some(connection);
    }

    pub fn on_closed(&mut self, connection: ConnectionId) {
        self.callers.remove(&connection);
        if self.current.take_if(|it| *it == connection).is_some() {
            self.claims.extend(self.asked.take().into_iter().flat_map(|it| it.claims));
        }
    }

    pub fn claim(&mut self, phone: PhoneId) {
        if self.claims.len() < MAX_WAITING {
            self.claims.insert(phone);
        }
    }

    /// `None` unless the relay may ask now.
    pub fn free_link(&self) -> Option<(ConnectionId, DhPublic)> {
        let connection = self.current.filter(|_| self.asked.is_none())?;
        Some((connection, self.key_of(connection)?))
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
    }

    pub fn take_claims(&mut self) -> Vec<PhoneId> {
        std::iter::from_fn(|| self.claims.pop_first()).take(MAX_PASS_ENTRIES).collect()
    }

    pub fn on_asked(&mut self, asked: Asked) {
        self.asked = Some(asked);
    }

    pub fn on_answered(&mut self) -> Option<Asked> {
        self.asked.take()
    }

    /// Gives the request back if no answer can be waited for.
    pub fn hold(
        &mut self,
        phone: PhoneId,
        request: ChannelRequest,
        now_ms: u64,
    ) -> Option<ChannelRequest> {
        self.release(&phone);
        if self.current.is_none() || self.requests.len() >= MAX_WAITING {
            return Some(request);
        }
        self.claim(phone);
        self.requests.insert(phone, (now_ms + PATIENCE_MS, request));
        self.deadlines.insert((now_ms + PATIENCE_MS, phone));
        None
    }

    pub fn holds_request_of(&self, phone: &PhoneId) -> bool {
        self.requests.contains_key(phone)
    }

    /// Its request waits no longer.
    pub fn on_decided(&mut self, phone: PhoneId, barrier: Option<Barrier>) {
        if let Some(request) = self.release(&phone) {
            self.requests.insert(phone, (0, ChannelRequest { barrier, ..request }));
            self.deadlines.insert((0, phone));
        }
    }

    pub fn next_due(&mut self, effects: &mut Effects) -> Option<ChannelRequest> {
        let &(at_ms, phone) = self.deadlines.first()?;
        effects.is_due(at_ms, Timer::Registrar).then(|| self.release(&phone))?
    }

    pub fn release(&mut self, phone: &PhoneId) -> Option<ChannelRequest> {
        let (at_ms, request) = self.requests.remove(phone)?;
        self.deadlines.remove(&(at_ms, *phone));
        Some(request)
    }
}
