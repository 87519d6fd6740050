//! Connections, and the packets on their way.

use std::collections::{BTreeMap, VecDeque};

use tallyfern_wallet::LinkId;
use tallyfern_wire::ConnectionId;
use tallyfern_wire::crypto::DhPublic;

use super::{KEYS, TOWERS, Who};

/// One direction of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub connection: ConnectionId,
    pub from: Who,
    pub to: Who,
}

impl Route {
    pub fn back(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

#[derive(Clone)]
pub enum Payload {
    Hello(DhPublic, Vec<u8>),
    Frame(Vec<u8>),
    Closed,
}

#[derive(Clone)]
pub struct Packet {
    pub route: Route,
    pub payload: Payload,
}

pub(super) struct Connection {
    /// From the dialler.
    pub route: Route,
    /// A wallet's name for it.
    pub link: LinkId,
    pub answered: bool,
    /// The end that has closed it.
    closed_by: Option<Who>,
}

#[derive(Default)]
pub struct Network {
    pub queue: VecDeque<Packet>,

    pub(super) connections: BTreeMap<ConnectionId, Connection>,
    dials: u64,
}

impl Network {
    pub fn dial(&mut self, (from, key): (Who, DhPublic), link: LinkId, to: Who, hello: Vec<u8>) {
        self.dials += 1;
        let route = Route { connection: ConnectionId(self.dials), from, to };
        let connection = Connection { route, link, answered: false, closed_by: None };
        self.connections.insert(route.connection, connection);

        self.queue.push_back(Packet { route, payload: Payload::Hello(key, hello) });
    }

    pub(super) fn redial(&mut self) {
        let towers = || (0..TOWERS).map(Who::Tower);
        let diallers = towers().chain([Who::Relay(0), Who::Relay(1)]);
        let wanted = diallers.flat_map(|from| towers().map(move |to| (from, to)));
        for (from, to) in wanted.chain([(Who::Relay(0), Who::Relay(1))]) {
            let is_up = |it: &Connection| (it.route.from, it.route.to) == (from, to);
            if from != to && !self.connections.values().any(is_up) {
                self.dial((from, KEYS.links[&from]), LinkId(0), to, Vec::new());
            }
        }
    }

    /// The connections on which `from` can send.
    pub fn routes(&self, from: Who) -> impl Iterator<Item = Route> {
        let open = self.connections.values().filter(|it| it.closed_by.is_none());
        open.flat_map(|it| [it.route, it.route.back()]).filter(move |route| route.from == from)
    }

    pub fn is_dialled(&self, route: Route) -> bool {
        self.connections.get(&route.connection).is_some_and(|it| it.route == route)
    }

    /// Whether the dialler has yet to get the first frame on this route.
    pub fn awaits_greeting(&self, route: Route) -> bool {
        self.connections.get(&route.connection).is_some_and(|it| it.route != route && !it.answered)
    }

    pub fn send(&mut self, route: Route, frame: Vec<u8>) {
        self.queue.push_back(Packet { route, payload: Payload::Frame(frame) });
    }

    /// What was sent before still arrives.
    pub fn close(&mut self, route: Route) {
        let Some(connection) = self.connections.get_mut(&route.connection) else { return };
        if *connection.closed_by.get_or_insert(route.from) == route.from {
            self.queue.push_back(Packet { route, payload: Payload::Closed });
        } else {
            self.connections.remove(&route.connection);
        }
    }

    /// `who` hears no more, even of connections that the other end has closed.
    pub fn cut_all(&mut self, who: Who) {
        let both_ways = self.connections.values().flat_map(|it| [it.route, it.route.back()]);
        let own: Vec<_> = both_ways.filter(|route| route.from == who).collect();
        own.into_iter().for_each(|route| self.close(route));
    }

    pub fn is_heard(&self, route: Route) -> bool {
        self.connections.get(&route.connection).is_some_and(|it| it.closed_by != Some(route.to))
    }
}
