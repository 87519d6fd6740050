//! The links of relays and phones, and how much phones may ask.

use std::collections::BTreeMap;

use tallyfern_net::ConnectionId;
use tallyfern_wire::RelayId;

/// Each can cost a key agreement and a signature check. A phone that asks more is cut off.
const PHONE_REQUESTS_PER_SECOND: usize = 64;
/// From all phones together, so that strangers can take only a part of the tower from the relays.
const DIRECT_REQUESTS_PER_SECOND: usize = 5000;
/// So many of a link's first requests are served whatever other phones ask, so that strangers
/// cannot shut R19's direct path. Its handshake has cost as much.
const SURE_REQUESTS: usize = 8;

enum Asker {
    Relay(RelayId),
    Phone(Meter),
}

/// Counts the requests of the current second, and all so far.
#[derive(Default)]
struct Meter {
    second: u64,
    requests: usize,
    ever: usize,
}

impl Meter {
    fn add(&mut self, now_ms: u64, requests: usize) -> usize {
        let earlier = if self.second == now_ms / 1000 { self.requests } else { 0 };
        *self = Self {
            second: now_ms / 1000,
            requests: earlier + requests,
            ever: self.ever + requests,
        };
        self.requests
    }
}

#[derive(Default)]
pub(crate) struct Askers {
    links: BTreeMap<ConnectionId, Asker>,
    direct: Meter,
}

impl Askers {
    pub fn add_relay(&mut self, connection: ConnectionId, relay: RelayId) {
        self.links.insert(connection, Asker::Relay(relay));
    }

    pub fn add_phone(&mut self, connection: ConnectionId) {
        self.links.insert(connection, Asker::Phone(Meter::default()));
    }

    pub fn has(&self, connection: ConnectionId) -> bool {
        self.links.contains_key(&connection)
    }

    pub fn relay_at(&self, connection: ConnectionId) -> Option<RelayId> {
        match self.links.get(&connection)? {
            Asker::Relay(relay) => Some(*relay),
            Asker::Phone(_) => None,
        }
    }

    /// Counts the requests, and returns whether they are within the limits. Relays have none.
    pub fn admit(&mut self, now_ms: u64, from: ConnectionId, requests: usize) -> bool {
        let Some(Asker::Phone(meter)) = self.links.get_mut(&from) else { return true };
        meter.add(now_ms, requests) <= PHONE_REQUESTS_PER_SECOND
            && (self.direct.add(now_ms, requests) <= DIRECT_REQUESTS_PER_SECOND
                || meter.ever <= SURE_REQUESTS)
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
    }
}
