//! Making connections, as the switchboard does: one hello to every address, and the first answer wins.

use std::time::Duration;

use tallyfern_net::datagram::{MAX_FIRST_HELLO_BYTES, Outlook, longest_hello_pauses};
use tallyfern_net::{CloseCause, Event, LinkId};
use tallyfern_wire::ConnectionId;
use tallyfern_wire::crypto::DhPublic;

use super::links::{End, State, limits};
use super::{Action, Env, Frame, Input};
use crate::Party;

const ASK_AGAIN_MS: u64 = 250;

#[derive(Clone)]
pub struct Dial {
    pub to: Vec<Party>,
    /// What the handshake proves of the dialler.
    pub own_key: DhPublic,
    pub hello: Vec<u8>,
}

impl Dial {
    pub fn new(addresses: &[String], own_key: DhPublic, hello: Vec<u8>) -> Self {
        let party = |address: &String| Party::at(address).expect("it is from the directory");
        Self { to: addresses.iter().map(party).collect(), own_key, hello }
    }
}

pub(super) struct Dialling {
    pub dial: Dial,
    pub queued: Vec<Vec<u8>>,
    /// Those that have not refused.
    hopes: Vec<Party>,
    /// Those that took the hello, and have lost it without a word.
    forgetful: Vec<Party>,
}

impl Env {
    pub fn set_accepting(&mut self, me: Party, accepting: bool) {
        super::set_member(&mut self.links.accepting, me, accepting);
        if accepting && me.relay().is_some() {
            self.announce_takeover(me);
        }
    }

    pub fn is_accepting(&self, party: Party) -> bool {
        self.links.accepting.contains(&party)
    }

    pub fn dial(&mut self, me: Party, dial: Dial) -> ConnectionId {
        self.start_dial(me, dial, None)
    }

    /// A phone's dial also repeats its `short` hello by datagram. Only the repeats to a server that has
    /// lost the hello are played: one that still has it ignores them, and the others are asked by TCP.
    pub(crate) fn call(
        &mut self,
        me: Party,
        dial: Dial,
        short: &[u8],
        outlook: Outlook,
    ) -> ConnectionId {
        let (targets, bytes) = (dial.to.clone(), short.len() + dial.hello.len());
        let bytes = if dial.hello == short { short.len() } else { bytes };
        let connection = self.dial(me, dial);
        if short.len() > MAX_FIRST_HELLO_BYTES {
            return connection;
        }
        for (place, &to) in targets.iter().enumerate() {
            let mut age = Duration::ZERO;
            for pause in longest_hello_pauses(outlook, bytes, targets.len(), place) {
                age += pause;
                if age >= limits(me, to).handshake_timeout {
                    break;
                }
                let frame = Frame { from: me, to, connection, is_hello: true, bytes: short.into() };
                let at_ms = self.now_ms + age.as_millis() as u64;
                self.errand(me, me, at_ms, move |env| env.repeat_hello(frame));
            }
        }
        connection
    }

    pub(super) fn forget_hello(&mut self, server: Party, dial: ConnectionId) {
        if let Some((_, dialling)) = self.dialling(dial) {
            dialling.forgetful.push(server);
        }
    }

    fn has_forgotten(&mut self, server: Party, dial: ConnectionId) -> bool {
        self.dialling(dial).is_some_and(|(_, it)| it.forgetful.contains(&server))
    }

    /// A datagram needs no connection, and is not refused.
    fn repeat_hello(&mut self, mut frame: Frame) {
        let Frame { from, to, connection, .. } = frame;
        if !self.has_forgotten(to, connection) || self.is_cut(from, to) {
            return;
        }
        let delay_ms = match self.intercept(&mut frame) {
            Action::Drop => return,
            Action::Cut => return self.cut(connection),
            Action::Pass => 0,
            Action::Delay(delay_ms) => delay_ms,
        };
        let at_ms = self.now_ms + self.latency_ms(from, to) + delay_ms;
        self.errand(from, to, at_ms, move |env| {
            if env.is_accepting(to)
                && env.has_forgotten(to, connection)
                && let Some((_, dialling)) = env.dialling(connection)
            {
                dialling.forgetful.retain(|&it| it != to);
                let key = dialling.dial.own_key;
                env.on_hello(frame, key);
            }
        });
    }

    pub fn keep_dialling(&mut self, me: Party, dial: Dial) -> LinkId {
        let link = LinkId(self.links.new_id());
        self.links.kept.insert(link, (me, dial.clone()));
        self.start_dial(me, dial, Some(link));
        link
    }

    pub(super) fn redial_later(&mut self, me: Party, link: LinkId) {
        let at_ms = self.now_ms + self.between(100..=300);
        self.errand(me, me, at_ms, move |env| {
            if let Some((_, dial)) = env.links.kept.get(&link) {
                env.start_dial(me, dial.clone(), Some(link));
            }
        });
    }

    fn start_dial(&mut self, me: Party, dial: Dial, link: Option<LinkId>) -> ConnectionId {
        let targets = dial.to.clone();
        let timeout_ms = limits(me, targets[0]).handshake_timeout.as_millis() as u64;
        let dialling =
            Dialling { hopes: targets.clone(), dial, queued: Vec::new(), forgetful: Vec::new() };
        let connection = self.links.add(me, State::Dialling(dialling), link);
        targets.into_iter().for_each(|to| self.send_hello(connection, to));
        self.errand(me, me, self.now_ms + timeout_ms, move |env| {
            if env.dialling(connection).is_some() {
                env.cut(connection);
            }
        });
        connection
    }

    fn dialling(&mut self, connection: ConnectionId) -> Option<(Party, &mut Dialling)> {
        match self.links.ends.get_mut(&connection)? {
            End { owner, state: State::Dialling(dialling), .. } => Some((*owner, dialling)),
            _ => None,
        }
    }

    fn send_hello(&mut self, connection: ConnectionId, to: Party) {
        let Some((from, Dialling { dial, .. })) = self.dialling(connection) else { return };
        let (key, bytes) = (dial.own_key, dial.hello.clone());
        let mut frame = Frame { from, to, connection, is_hello: true, bytes };
        let delay_ms = match self.intercept(&mut frame) {
            Action::Drop => return,
            Action::Cut => return self.cut(connection),
            Action::Pass => 0,
            Action::Delay(delay_ms) => delay_ms,
        };
        // TCP's own round trip comes first.
        let legs = [(from, to), (to, from), (from, to)].map(|(a, b)| self.latency_ms(a, b));
        let at_ms = self.now_ms + legs.iter().sum::<u64>() + delay_ms;
        if let Some(end) = self.links.ends.get_mut(&connection) {
            end.busy_until_ms = end.busy_until_ms.max(at_ms);
        }
        if self.is_cut(from, to) {
            return self.ask_again(connection, from, to);
        }
        if self.chance(self.weather.hello_replays) {
            let (late_ms, copy) = (at_ms + self.between(0..=5000), frame.clone());
            // Whoever replays a hello cannot read the answer.
            let connection = ConnectionId(self.links.new_id());
            self.errand(from, to, late_ms, move |env| {
                env.on_hello(Frame { connection, ..copy }, key)
            });
        }
        self.errand(from, to, at_ms, move |env| env.on_hello(frame, key));
    }

    fn on_hello(&mut self, Frame { from, to, connection: dial, bytes, .. }: Frame, key: DhPublic) {
        if self.is_accepting(to) {
            let connection = self.links.add(to, State::Joined(from, dial), None);
            self.review_silence(connection);
            self.note_hello(from, to, connection, &bytes);
            self.hand(to, Input::Link(Event::Accepted { connection, peer: key, hello: bytes }));
        } else {
            let at_ms = self.now_ms + self.latency_ms(to, from);
            self.errand(to, from, at_ms, move |env| env.on_refusal(dial, to));
        }
    }

    pub(super) fn on_refusal(&mut self, connection: ConnectionId, by: Party) {
        let Some((me, dialling)) = self.dialling(connection) else { return };
        dialling.hopes.retain(|&hope| hope != by);
        if dialling.hopes.is_empty() {
            self.lose(connection, CloseCause::NotAccepting);
        } else {
            self.ask_again(connection, me, by);
        }
    }

    fn ask_again(&mut self, connection: ConnectionId, me: Party, to: Party) {
        self.errand(me, me, self.now_ms + ASK_AGAIN_MS, move |env| {
            if let Some((_, dialling)) = env.dialling(connection) {
                dialling.hopes.push(to);
                env.send_hello(connection, to);
            }
        });
    }

    pub(super) fn on_answer(&mut self, connection: ConnectionId, (by, end): (Party, ConnectionId)) {
        let own = self.links.ends.get_mut(&connection).expect("the caller has seen the dial");
        let (owner, link) = (own.owner, own.link);
        own.busy_until_ms = 0;
        let State::Dialling(dialling) = std::mem::replace(&mut own.state, State::Joined(by, end))
        else {
            return;
        };
        self.review_silence(connection);
        link.inspect(|&link| self.hand(owner, Input::Link(Event::Dialled { link, connection })));
        dialling.queued.into_iter().for_each(|bytes| self.send(connection, bytes));
    }
}
