//! Connections, as TCP has them: frames arrive in order, or the connection ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyfern_net::{CloseCause, Event, Limits, LinkId};
use tallyfern_wire::ConnectionId;

use super::dials::{Dial, Dialling};
use super::{Action, Env, Frame, Input};
use crate::Party;

/// Of IP, TCP and a record.
const FRAME_OVERHEAD_BYTES: u64 = 74;

#[derive(Default)]
pub(crate) struct Links {
    pub(super) ends: BTreeMap<ConnectionId, End>,
    pub(super) kept: BTreeMap<LinkId, (Party, Dial)>,
    pub(super) accepting: BTreeSet<Party>,
    last_id: u64,
    /// When a frame last left.
    pub last_sent_ms: u64,
    pub frames_sent: u64,
}

pub(super) struct End {
    pub owner: Party,
    pub state: State,
    pub link: Option<LinkId>,
    /// Nothing that it sends from now on arrives before this.
    pub busy_until_ms: u64,
    /// When a narrow link will have taken all that it was given.
    sending_until_ms: u64,
    silent_since_ms: Option<u64>,
}

pub(super) enum State {
    Dialling(Dialling),
    Joined(Party, ConnectionId),
}

impl Links {
    pub(super) fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub(super) fn add(&mut self, owner: Party, state: State, link: Option<LinkId>) -> ConnectionId {
        let id = ConnectionId(self.new_id());
        let (busy_until_ms, sending_until_ms, silent_since_ms) = Default::default();
        self.ends.insert(
            id,
            End { owner, state, link, busy_until_ms, sending_until_ms, silent_since_ms },
        );
        id
    }

    fn select(&self, test: impl Fn(&End) -> bool) -> Vec<ConnectionId> {
        self.ends.iter().filter(|(_, end)| test(end)).map(|(&id, _)| id).collect()
    }
}

pub(super) fn limits(one: Party, other: Party) -> Limits {
    match (one, other) {
        _ if !one.is_server() || !other.is_server() => Limits::phones(),
        (Party::Tower(_), _) | (_, Party::Tower(_)) => Limits::towers(),
        // A real link is replaced this soon if another answers. Here every such silence ends it.
        _ => Limits {
            idle_timeout: Duration::from_secs(1),
            keep_alive: Some(Duration::from_millis(250)),
            ..Limits::servers()
        },
    }
}

impl Env {
    /// `from`'s end of its newest connection with `to`.
    pub fn connection(&self, from: Party, to: Party) -> Option<ConnectionId> {
        let joins = |end: &End| matches!(end.state, State::Joined(peer, _) if peer == to);
        self.links.select(|end| end.owner == from && joins(end)).pop()
    }

    pub(crate) fn far_end(&self, connection: ConnectionId) -> Option<ConnectionId> {
        match self.links.ends.get(&connection)?.state {
            State::Joined(_, other) => Some(other),
            State::Dialling(_) => None,
        }
    }

    pub fn send(&mut self, connection: ConnectionId, bytes: Vec<u8>) {
        let Some(end) = self.links.ends.get_mut(&connection) else { return };
        let (from, to) = match &mut end.state {
            State::Dialling(dialling) => return dialling.queued.push(bytes),
            State::Joined(to, _) => (end.owner, *to),
        };
        if bytes.len() > limits(from, to).max_frame_bytes {
            self.find(from, "frame size", format_args!("{} bytes for {to:?}", bytes.len()));
        }
        let mut frame = Frame { from, to, connection, is_hello: false, bytes };
        let servers = from.is_server() && to.is_server();
        let breaks = if servers { self.weather.server_breaks } else { self.weather.phone_breaks };
        match self.intercept(&mut frame) {
            Action::Drop => {}
            Action::Cut => self.cut(connection),
            _ if self.chance(breaks) => {
                // The weather may clear before the next pulse.
                self.note_disturbance();
                self.cut(connection);
            }
            Action::Pass => self.transmit(connection, frame.bytes, 0),
            Action::Delay(delay_ms) => self.transmit(connection, frame.bytes, delay_ms),
        }
    }

    /// Sends a frame as if the connection's owner had, and past every tap.
    pub fn inject(&mut self, connection: ConnectionId, bytes: Vec<u8>) {
        self.transmit(connection, bytes, 0);
    }

    fn transmit(&mut self, sender: ConnectionId, bytes: Vec<u8>, delay_ms: u64) {
        let end = self.links.ends.get(&sender);
        let Some(&End { owner: from, state: State::Joined(to, receiver), .. }) = end else {
            return;
        };
        let latency_ms = self.latency_ms(from, to) + delay_ms;
        let kbit_s = self.shape.phone_kbit_s.filter(|_| !(from.is_server() && to.is_server()));
        let sending_ms =
            kbit_s.map_or(0, |it| (bytes.len() as u64 + FRAME_OVERHEAD_BYTES) * 8 / it);
        let end = self.links.ends.get_mut(&sender).expect("it was just found");
        end.sending_until_ms = end.sending_until_ms.max(self.now_ms) + sending_ms;
        end.busy_until_ms = end.busy_until_ms.max(end.sending_until_ms + latency_ms);
        let at_ms = end.busy_until_ms;
        self.errand(from, to, at_ms, move |env| {
            if env.takes_frame(receiver, (from, sender)) {
                env.hand(to, Input::Link(Event::Frame { connection: receiver, bytes }));
            } else if to.is_server() || env.links.ends.contains_key(&receiver) {
                env.reset((to, receiver), from, Some(sender), 0);
            }
        });
    }

    fn takes_frame(&mut self, receiver: ConnectionId, from: (Party, ConnectionId)) -> bool {
        match self.links.ends.get(&receiver).map(|end| &end.state) {
            None => false,
            Some(State::Joined(_, peer)) => *peer == from.1,
            Some(State::Dialling(_)) => {
                self.on_answer(receiver, from);
                true
            }
        }
    }

    /// Ends what `to` has of the connection: the end `only`, or all that the dial made.
    fn reset(
        &mut self,
        (from, sender): (Party, ConnectionId),
        to: Party,
        only: Option<ConnectionId>,
        not_before_ms: u64,
    ) {
        let at_ms = not_before_ms.max(self.now_ms + self.latency_ms(from, to));
        self.errand(from, to, at_ms, move |env| {
            let joins = |end: &End| matches!(end.state, State::Joined(_, peer) if peer == sender);
            let ends = env.links.select(|end| end.owner == to && joins(end));
            for end in ends.into_iter().filter(|&end| only.is_none_or(|only| only == end)) {
                env.lose(end, CloseCause::PeerClosed);
            }
            only.inspect(|&dial| env.on_refusal(dial, from));
        });
    }

    pub fn close(&mut self, connection: ConnectionId) {
        let Some(end) = self.remove(connection) else { return };
        let peers = match end.state {
            State::Joined(to, peer) => vec![(to, Some(peer))],
            State::Dialling(dialling) => dialling.dial.to.iter().map(|&to| (to, None)).collect(),
        };
        for (to, only) in peers {
            self.reset((end.owner, connection), to, only, end.busy_until_ms);
        }
    }

    /// Breaks the connection. Both ends hear of it.
    pub fn cut(&mut self, connection: ConnectionId) {
        self.tell_owner(connection, CloseCause::PeerClosed);
        self.close(connection);
    }

    pub(super) fn lose(&mut self, connection: ConnectionId, cause: CloseCause) {
        self.tell_owner(connection, cause);
        self.remove(connection);
    }

    fn tell_owner(&mut self, connection: ConnectionId, cause: CloseCause) {
        let Some(end) = self.links.ends.get(&connection) else { return };
        let owner = end.owner;
        if let State::Joined(peer, _) = end.state {
            self.trace(owner, format_args!("loses its connection with {peer:?}: {cause}"));
        } else if end.link.is_some() {
            return;
        }
        self.hand(owner, Input::Link(Event::Closed { connection, cause }));
    }

    fn remove(&mut self, connection: ConnectionId) -> Option<End> {
        let end = self.links.ends.remove(&connection)?;
        end.link.inspect(|&link| self.redial_later(end.owner, link));
        Some(end)
    }

    /// Tells the phones that are connected to the relay's other replicas. Some never hear it.
    pub(super) fn announce_takeover(&mut self, leader: Party) {
        let is_stale = |peer: Party| peer != leader && peer.relay() == leader.relay();
        for connection in self.links.select(|end| {
            !end.owner.is_server() && matches!(end.state, State::Joined(peer, _) if is_stale(peer))
        }) {
            let phone = self.links.ends[&connection].owner;
            let at_ms = self.now_ms + self.latency_ms(leader, phone);
            if self.between(0..=3) > 0 {
                self.errand(leader, phone, at_ms, move |env| {
                    env.tell_owner(connection, CloseCause::TakenOver);
                    env.close(connection);
                });
            }
        }
    }

    /// Ends all of the party's connections and kept links.
    pub fn drop_connections(&mut self, party: Party, silent: bool) {
        self.links.kept.retain(|_, (owner, _)| *owner != party);
        for connection in self.links.select(|end| end.owner == party) {
            if !silent {
                self.close(connection);
            } else if let Some(End { state: State::Joined(_, dial), .. }) = self.remove(connection)
            {
                self.forget_hello(party, dial);
            }
        }
        let peers =
            self.links.select(|end| matches!(end.state, State::Joined(to, _) if to == party));
        peers.into_iter().for_each(|end| self.review_silence(end));
    }

    pub(super) fn review_silences(&mut self) {
        self.links.select(|_| true).into_iter().for_each(|end| self.review_silence(end));
    }

    /// Stands in for keep-alives: an end that can hear nothing times out.
    pub(super) fn review_silence(&mut self, connection: ConnectionId) {
        let end = &self.links.ends[&connection];
        let (owner, State::Joined(peer, peers_end)) = (end.owner, &end.state) else { return };
        let (limits, now_ms) = (limits(owner, *peer), self.now_ms);
        let is_silent = !self.links.ends.contains_key(peers_end)
            || self.is_paused(*peer)
            || self.is_cut(owner, *peer);
        let since_ms = end.silent_since_ms;
        self.links.ends.get_mut(&connection).expect("it was just found").silent_since_ms =
            is_silent.then(|| since_ms.unwrap_or(now_ms));
        if is_silent && since_ms.is_none() {
            let heard_ago_ms =
                self.between(0..=limits.keep_alive.unwrap_or_default().as_millis() as u64);
            let at_ms = now_ms + limits.idle_timeout.as_millis() as u64 - heard_ago_ms;
            self.errand(owner, owner, at_ms, move |env| {
                let end = env.links.ends.get(&connection);
                if end.is_some_and(|end| end.silent_since_ms == Some(now_ms)) {
                    env.tell_owner(connection, CloseCause::IdleTimeout);
                    env.close(connection);
                }
            });
        }
    }
}
