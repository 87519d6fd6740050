//! Keeping one live connection to the relay's leader: dialling, pinging and backing off.

mod bustle;
mod connection;
mod notice;
mod relay_link;
mod round_trip;
mod width;

use std::time::Duration;

use tallyfern_net::datagram::Outlook;
use tallyfern_wire::phone::{Hello, ToPhone, ToRelay};
use tallyfern_wire::{codec, frame};

pub(crate) use self::bustle::Bustle;
use self::connection::Connection;
pub(crate) use self::relay_link::RelayLink;
pub(crate) use self::round_trip::RoundTrip;
use crate::invariants::{Broken, holds};
use crate::session::Session;
use crate::{Event, LinkId, Output, Wallet};

/// What a healthy relay may add to a round trip.
const SERVICE_MS: u64 = 600;
/// The least that a link carries which is not slow to answer: 16 kbit/s.
pub(crate) const BYTES_PER_MS: u64 = 2;
/// The least that a dial takes at 8 kbit/s.
pub(crate) const NARROW_DIAL_MS: u64 = 900;
/// An earlier relay is passed over after this many failures.
const GIVE_UP_AFTER: u32 = 1;
/// And after this much talk, since it could talk for ever.
const PASSING_MS: u64 = 10_000;

/// A link that may be narrow is allowed 8 kbit/s, shared with as many bytes again.
fn transfer_ms(bytes: u64, may_be_narrow: bool) -> u64 {
    if may_be_narrow { 2 * bytes } else { bytes / BYTES_PER_MS }
}

impl Wallet {
    /// The round trip to the relay, as the last session found it. It outlasts a restart.
    pub fn round_trip_ms(&self) -> u64 {
        self.account.round_trip.ms()
    }

    /// What the transport should expect of a dial.
    pub fn outlook(&self) -> Outlook {
        let round_trip = Duration::from_millis(self.round_trip_ms());
        let is_shared = self.is_link_unmeasured()
            || (self.link().is_some_and(RelayLink::is_narrow) && self.has_tower_links());
        Outlook { round_trip, long_answer: self.account.bustle.expects_many(), is_shared }
    }

    /// A restore calls many servers at once, and has no session that could tell how wide its link is.
    pub(crate) fn is_link_unmeasured(&self) -> bool {
        self.account.recovery.is_some() || self.is_calling(self.account.relay)
    }

    fn link(&self) -> Option<&RelayLink> {
        self.coverage.as_ref().map(|coverage| &coverage.link)
    }

    fn connection(&self) -> Option<&Connection> {
        self.link()?.connection()
    }

    fn connection_mut(&mut self) -> Option<&mut Connection> {
        self.coverage.as_mut()?.link.connection_mut()
    }

    pub(crate) fn session(&self) -> Option<&Session> {
        self.connection().map(Connection::session)
    }

    pub(crate) fn session_mut(&mut self) -> Option<&mut Session> {
        self.connection_mut().map(Connection::session_mut)
    }

    pub(crate) fn relay_link(&self) -> Option<LinkId> {
        self.link()?.id()
    }

    pub(crate) fn is_relay_link(&self, link: LinkId) -> bool {
        self.relay_link() == Some(link)
    }

    /// How long an answer that needs `round_trips` may take.
    pub(crate) fn patience_ms(&mut self, round_trips: u64) -> u64 {
        let usual = self.account.round_trip;
        self.covered().link.patience_ms(round_trips, usual)
    }

    /// The round trip that is allowed for, if the link is up and slow.
    pub(crate) fn slow_round_trip_ms(&self) -> Option<u64> {
        self.connection().filter(|it| it.is_slow()).map(Connection::allowed_round_trip_ms)
    }

    /// What the dial took, and the round trip, if the link is up.
    pub(crate) fn dial_and_round_trip_ms(&self) -> Option<(u64, u64)> {
        self.connection().map(|it| (it.dial_took_ms(), it.round_trip_ms()))
    }

    /// How long the phone's link may take over sending `bytes`.
    pub(crate) fn transfer_ms(&self, bytes: u64) -> u64 {
        // A backup comes down meanwhile, and the answers wait behind it.
        if self.is_link_unmeasured() {
            return 2 * transfer_ms(bytes, true);
        }
        let was_narrow = self.link().is_some_and(RelayLink::is_narrow);
        transfer_ms(bytes, was_narrow || self.connection().is_some_and(Connection::may_be_narrow))
    }

    /// Behind what the turn has said, unless a ping is out.
    pub(crate) fn ping_now(&mut self) {
        self.connection_mut().into_iter().for_each(Connection::ping_now);
    }

    /// So many bytes have gone to towers, and a ping would wait behind them.
    pub(crate) fn share_link(&mut self, bytes: u64) {
        let now_ms = self.now_ms;
        self.connection_mut().into_iter().for_each(|it| it.share(bytes, now_ms));
    }

    /// Queues a message for the relay. With no session it is dropped: each session starts afresh.
    pub(crate) fn say(&mut self, message: &ToRelay) {
        if !self.holds_back_for_diary(message) {
            self.say_now(message);
        }
    }

    pub(crate) fn say_now(&mut self, message: &ToRelay) {
        if let Some(session) = self.session_mut() {
            session.say(message);
        }
    }

    pub(crate) fn keep_link(&mut self) {
        // A relay has one session for each phone.
        let would_displace = self.read_only().is_some()
            || self.account.recovery.is_some()
            || self.is_calling(self.dialled_relay());
        if would_displace && self.relay_link().is_none() {
            return;
        }
        if self.is_visiting() {
            let until_ms = self.covered().link.began_ms().map(|ms| ms + PASSING_MS);
            let (is_courtesy, usual) = (self.is_last_courtesy(), self.account.round_trip);
            let allowed = if is_courtesy { 0 } else { GIVE_UP_AFTER };
            // The silences that showed a relay to be gone are no reason to wait longer for it.
            let silent_ms = self.covered().link.undoubled_due_ms(usual).filter(|_| is_courtesy);
            if until_ms.into_iter().chain(silent_ms).any(|at_ms| self.is_due(at_ms))
                || (self.covered().link.failures() > allowed && self.session().is_none())
            {
                self.end_visit();
            }
        }
        if self.covered().link.may_be_gone() {
            self.make_put_off_visits();
        }
        let (now_ms, usual) = (self.now_ms, self.account.round_trip);
        if !self.covered().link.due_ms(usual).is_some_and(|at_ms| self.is_due(at_ms)) {
            return;
        }
        if let Some(link) = self.covered().link.on_due(now_ms) {
            self.output(Output::Close { link });
        }
        if self.relay_link().is_none() {
            self.dial();
        }
        self.keep_link();
    }

    fn dial(&mut self) {
        let (link, since_ms) = (self.new_link(), self.now_ms);
        self.covered().link.on_dial(link, since_ms);
        let next = self.account.next.as_ref().map(|next| &next.home);
        let home = self.account.home.as_ref().or(next).filter(|_| !self.is_visiting());
        let channel = home.map(|home| (home.ticket.tag, home.channel.state().number));
        let mut hello = Hello {
            has_signed_next: home.is_some_and(|home| home.channel.pending_changes().is_some()),
            attempt: self.next_attempt(),
            channel,
            question: self.first_question(),
            directory: self.setup.directory.serial,
            lookups: self.lookups(),
            generation: self.generation(),
            features: self.features(),
            ..Hello::default()
        };
        self.offer_early(&mut hello);
        let seed = self.setup.seed;
        let own_key = self.covered().link.key(&seed);
        let relay =
            self.setup.directory.relay(self.dialled_relay()).expect("relays keep their numbers");
        let (addresses, peer_key) = (relay.addresses.clone(), relay.link_key);
        self.output(Output::Dial {
            link,
            addresses,
            own_key,
            peer_key,
            hello: codec::encode(&hello),
        });
    }

    pub(crate) fn lose_link(&mut self) {
        let (now_ms, jitter) = (self.now_ms, self.draw().0[0]);
        self.covered().link.on_loss(now_ms, jitter);
    }

    /// Starts a new session at once, as the channel or the relay has changed. What the turn has said
    /// so far still goes out.
    pub(crate) fn redial(&mut self) {
        self.flush_link();
        self.hang_up();
        self.covered().link.start_afresh();
        self.turn.wake_at_ms = Some(self.now_ms);
    }

    pub(crate) fn hang_up(&mut self) {
        if let Some(link) = self.relay_link() {
            self.output(Output::Close { link });
            self.lose_link();
        }
    }

    pub(crate) fn on_relay_frame(&mut self, bytes: &[u8]) {
        let (now_ms, usual) = (self.now_ms, self.account.round_trip);
        let link = self.relay_link();
        if self.covered().link.take_delay(bytes, now_ms) {
            let left = link.filter(|_| self.relay_link().is_none());
            return left.into_iter().for_each(|link| self.output(Output::Close { link }));
        }
        self.covered().link.on_frame(bytes, now_ms, usual);
        self.adopt_early_offers();
        let messages = frame::messages(bytes).map_err(|error| error.to_string());
        let outcome = messages.and_then(|all| all.into_iter().try_for_each(|it| self.hear(it)));
        self.remember_round_trip();
        if let Err(cause) = outcome {
            self.on_violation(cause);
        }
    }

    pub(crate) fn on_violation(&mut self, cause: impl std::fmt::Display) {
        self.emit(Event::Trouble(format!("the relay broke the protocol: {cause}")));
        self.covered().link.on_violation();
        self.hang_up();
    }

    fn hear(&mut self, message: ToPhone) -> Result<(), String> {
        if matches!(message, ToPhone::Step(_) | ToPhone::Draft(_) | ToPhone::Invitation) {
            self.follow_switch();
        }
        let (now_ms, is_inert, bustle) = (self.now_ms, self.is_inert(), self.account.bustle);
        let Some(connection) = self.connection_mut().filter(|_| !is_inert) else { return Ok(()) };
        if message == ToPhone::Pong {
            connection.on_pong(now_ms);
        }
        let ends_greeting = matches!(message, ToPhone::Welcome(_));
        let new_bustle = match message {
            ToPhone::Welcome { .. } => bustle.after_welcome(),
            ToPhone::Letter(_) => bustle.after_letters(connection.count_letter()),
            _ => bustle,
        };
        if new_bustle != bustle {
            self.account.edit().bustle = new_bustle;
        }
        self.on_message(message).map_err(|violation| violation.to_string())?;
        if ends_greeting {
            self.weigh_invitation();
        }
        Ok(())
    }

    fn remember_round_trip(&mut self) {
        let measured_ms = self.connection().map(Connection::round_trip_ms);
        if let Some(new) = measured_ms.and_then(|ms| self.account.round_trip.replaced_by(ms)) {
            self.account.edit().round_trip = new;
        }
    }

    /// `wake_at_ms` is what the last turn asked for.
    pub(crate) fn check_link(&self, wake_at_ms: Option<u64>) -> Result<(), Broken> {
        let Some(link) = self.link() else { return Ok(()) };
        holds(!self.is_inert() || link.id().is_none(), "a read-only file talks to no relay")?;
        let is_trading = self.trading_session().is_some();
        holds(!(is_trading && self.is_visiting()), "an earlier relay moves no payments")?;
        link.check(wake_at_ms, self.account.round_trip)
    }

    /// Sends what the turn has said, and a ping if the relay has been silent too long.
    pub(crate) fn flush_link(&mut self) {
        let (now_ms, patience_ms) = (self.now_ms, self.patience_ms(1));
        let Some(connection) = self.connection_mut() else { return };
        let frames = connection.take_frames(now_ms, patience_ms);
        let (link, next_ms) = (connection.link(), connection.next_look_ms());
        self.is_due(next_ms);
        frames.into_iter().for_each(|bytes| self.output(Output::Send { link, bytes }));
    }
}
