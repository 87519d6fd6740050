//! The one link to the relay: waiting, dialling or up, and how its attempts have gone.
//!
//! A dial is given up only if a replica has moved. The next one has a later hello, which displaces a
//! session that was about to begin. The transport repeats the same hello, and ends the dial in the end.
//!
//! A busy relay says how long to wait. That counts as no failure, and the phone sends nothing meanwhile.

use std::sync::Arc;

use tallyfern_wire::channel::Changes;
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::phone::ToRelay;

use crate::context::Context;
use crate::invariants::{Broken, holds};
use crate::io::LinkId;
use crate::parts::link::connection::Connection;
use crate::parts::link::effort::{Effort, Stake};
use crate::parts::link::notice::Notice;
use crate::parts::link::round_trip::RoundTrip;
use crate::parts::link::session::Session;
use crate::records::home::Home;
use crate::timing::{DIAL_RETRIES, EAGER_MS, GUESS_MS, OWED_PATIENCE_MS, SERVICE_MS, STEADY_MS};

/// A machine that is off refuses nothing, and each silence takes longer than all quick retries.
const SILENCES_TO_SEEK: u32 = 2;
const MAX_DOUBLINGS: u32 = 4;
/// A dial takes two. Each time that this many more pass, it counts as a silence.
const DIAL_ROUND_TRIPS: u64 = 4;

#[derive(Default)]
pub(crate) struct RelayLink {
    state: State,
    key: Option<Arc<DhKey>>,
    /// Those of the last dial.
    addresses: Vec<String>,
    /// Since the last welcome.
    failures: u32,
    /// Each silence doubles the patience, so that an overloaded relay is not dialled to death.
    silences: u32,
    /// The first dial since it started afresh.
    began_ms: Option<u64>,
    /// By the last connection that could tell.
    is_narrow: bool,
    /// By the last connection, which may have ended.
    seemed_narrow: bool,
    /// The relay's last word was that the phone must wait for its greeting.
    is_in_line: bool,
    /// The last hello showed payments that wait to be saved.
    has_shown_outbox: bool,
    /// When its greeting came, if it had to wait for that.
    in_line_ms: Option<u64>,
    /// Until then it pauses after any loss, or a relay could keep it dialling.
    hurries_from_ms: u64,
    effort: Effort,
}

enum State {
    Waiting { until_ms: u64 },
    Dialling { link: LinkId, since_ms: u64, counted_ms: u64 },
    InLine { link: LinkId, dial_took_ms: u64, until_ms: u64 },
    Up(Box<Connection>),
}

impl Default for State {
    fn default() -> Self {
        State::Waiting { until_ms: 0 }
    }
}

impl RelayLink {
    pub fn failures(&self) -> u32 {
        self.failures
    }

    /// Whether a dial or a connection has ended. One that is only overdue may be slow.
    pub fn was_cut(&self) -> bool {
        self.failures > self.silences
    }

    pub fn is_in_line(&self) -> bool {
        self.is_in_line
    }

    pub fn note_hello(&mut self, shows_outbox: bool) {
        self.has_shown_outbox = shows_outbox;
    }

    /// Gives the link to hang up, if the outbox has filled since a hello that still waits. That one
    /// stands behind all business, and the next moves the phone up to its old place among it.
    pub fn leave_line_for(&mut self, has_outbox: impl FnOnce() -> bool) -> Option<LinkId> {
        let State::InLine { link, .. } = self.state else { return None };
        (!self.has_shown_outbox && has_outbox()).then(|| self.state = State::default())?;
        Some(link)
    }

    /// Gives the dial to hang up, if the relay has an address now that it does not try.
    pub fn leave_dial_for(&mut self, addresses: &[String]) -> Option<LinkId> {
        let State::Dialling { link, .. } = self.state else { return None };
        addresses
            .iter()
            .any(|it| !self.addresses.contains(it))
            .then(|| self.state = State::default())?;
        Some(link)
    }

    pub fn on_welcome(&mut self) {
        self.failures = 0;
    }

    pub fn effort(&self) -> &Effort {
        &self.effort
    }

    /// An idle phone's pause ends as soon as it has something to do.
    pub fn set_stake(&mut self, stake: Stake) {
        if self.effort.is_idle() && stake != Stake::Nothing && self.id().is_none() {
            self.state = State::default();
        }
        self.effort.set_stake(stake);
    }

    fn note_quiet_end(&mut self, now_ms: u64, fell_silent: bool) {
        if self.connection().is_some_and(|it| it.is_quiet(now_ms)) {
            self.effort.on_quiet_link_lost(fell_silent);
        }
    }

    pub fn session_mut(&mut self) -> Option<&mut Session> {
        self.connection_mut().map(Connection::session_mut)
    }

    pub fn is_narrow(&self) -> bool {
        self.is_narrow
    }

    pub fn seemed_narrow(&self) -> bool {
        self.is_narrow || self.seemed_narrow
    }

    /// Whether it is up, and neither its dial nor its letters have shown it to be slow or narrow.
    pub fn is_quick(&self) -> bool {
        self.connection().is_some_and(Connection::is_quick) && !self.seemed_narrow()
    }

    pub fn began_ms(&self) -> Option<u64> {
        self.began_ms
    }

    pub fn id(&self) -> Option<LinkId> {
        match &self.state {
            State::Waiting { .. } => None,
            State::Dialling { link, .. } | State::InLine { link, .. } => Some(*link),
            State::Up(connection) => Some(connection.link()),
        }
    }

    pub fn connection(&self) -> Option<&Connection> {
        if let State::Up(connection) = &self.state { Some(connection) } else { None }
    }

    pub fn connection_mut(&mut self) -> Option<&mut Connection> {
        if let State::Up(connection) = &mut self.state { Some(connection) } else { None }
    }

    pub fn key(&mut self, seed: &Secret) -> Arc<DhKey> {
        self.key.get_or_insert_with(|| seed.link_key().into()).clone()
    }

    pub fn may_be_gone(&self) -> bool {
        (self.failures > DIAL_RETRIES.budget() || self.silences >= SILENCES_TO_SEEK)
            && self.connection().is_none()
    }

    pub fn patience_ms(&self, round_trips: u64, usual: RoundTrip) -> u64 {
        self.first_patience_ms(round_trips, usual) << self.silences.min(MAX_DOUBLINGS)
    }

    /// The least that towers get to answer through the relay. If that is busy, so may they be, and
    /// asking again would add to their work.
    pub fn towers_patience_ms(&self, now_ms: u64) -> u64 {
        let is_busy = self.connection().is_some_and(|it| it.is_busy(now_ms))
            || self.in_line_ms.is_some_and(|ms| now_ms < ms + SERVICE_MS);
        if is_busy { OWED_PATIENCE_MS } else { 0 }
    }

    fn first_patience_ms(&self, round_trips: u64, usual: RoundTrip) -> u64 {
        // The phone may have left the fast link that it remembers.
        let usual_ms = usual.ms().max(GUESS_MS);
        let round_trip_ms = self.connection().map_or(usual_ms, Connection::allowed_round_trip_ms);
        round_trips * round_trip_ms + SERVICE_MS
    }

    /// If earlier silences have lengthened a dial's patience: when it would have run out without them.
    pub fn undoubled_due_ms(&self, usual: RoundTrip) -> Option<u64> {
        let State::Dialling { since_ms, .. } = self.state else { return None };
        (self.silences > 0).then(|| since_ms + self.first_patience_ms(DIAL_ROUND_TRIPS, usual))
    }

    /// When the pause ends, or the silence has lasted too long.
    pub fn due_ms(&self, usual: RoundTrip) -> Option<u64> {
        match &self.state {
            State::Waiting { until_ms } => Some(*until_ms),
            State::Dialling { counted_ms, .. } => {
                Some(counted_ms + self.patience_ms(DIAL_ROUND_TRIPS, usual))
            }
            State::InLine { until_ms, .. } => Some(until_ms + self.patience_ms(1, usual)),
            State::Up(connection) => connection.dead_at_ms(),
        }
    }

    /// Call it at `due_ms`. A dial goes on. Gives the connection that is dead, which it forgets.
    pub fn on_due(&mut self, now_ms: u64) -> Option<LinkId> {
        let link = self.id()?;
        (self.silences, self.failures) = (self.silences + 1, self.failures + 1);
        self.is_in_line = false;
        if let State::Dialling { counted_ms, .. } = &mut self.state {
            *counted_ms = now_ms;
            return None;
        }
        self.note_quiet_end(now_ms, true);
        self.state = State::default();
        Some(link)
    }

    pub fn on_dial(&mut self, link: LinkId, addresses: &[String], now_ms: u64) {
        assert!(self.id().is_none(), "a relay has one session for each phone");
        self.addresses = addresses.into();
        self.began_ms.get_or_insert(now_ms);
        self.effort.on_dial(now_ms);
        self.state = State::Dialling { link, since_ms: now_ms, counted_ms: now_ms };
    }

    /// A link that has had no greeting, and what its dial took without the wait in line.
    fn answered_dial(&self, now_ms: u64) -> Option<(LinkId, u64)> {
        match self.state {
            State::Dialling { link, since_ms, .. } => Some((link, now_ms.saturating_sub(since_ms))),
            State::InLine { link, dial_took_ms, .. } => Some((link, dial_took_ms)),
            State::Waiting { .. } | State::Up(_) => None,
        }
    }

    /// Takes a frame that puts the greeting off, and tells whether it was one.
    pub fn take_delay(&mut self, bytes: &[u8], now_ms: u64) -> bool {
        let Some((link, dial_took_ms)) = self.answered_dial(now_ms) else { return false };
        self.state = match Notice::read(bytes) {
            Some(Notice::Busy { ms }) => {
                State::InLine { link, dial_took_ms, until_ms: now_ms + ms }
            }
            Some(Notice::ComeBack { ms }) => State::Waiting { until_ms: now_ms + ms },
            _ => return false,
        };
        self.is_in_line = true;
        self.effort.on_answer(now_ms, false);
        true
    }

    pub fn on_frame(&mut self, bytes: &[u8], now_ms: u64, usual: RoundTrip) {
        if let Some((link, took_ms)) = self.answered_dial(now_ms) {
            let since_ms = now_ms.saturating_sub(took_ms);
            self.in_line_ms = std::mem::take(&mut self.is_in_line).then_some(now_ms);
            self.state = State::Up(Box::new(Connection::new(link, since_ms, now_ms, usual)));
        }
        let connection = self.connection_mut().expect("frames come only on a dialled link");
        connection.on_frame(bytes, now_ms);
        let is_steady = now_ms >= connection.dialled_ms() + STEADY_MS;
        let has_lasted = now_ms >= connection.dialled_ms() + connection.dial_took_ms() + EAGER_MS;
        let may_be_narrow = connection.may_be_narrow();
        self.is_narrow = connection.found_narrow().unwrap_or(self.is_narrow);
        self.seemed_narrow = may_be_narrow;
        self.effort.on_answer(now_ms, has_lasted);
        if is_steady {
            self.silences = 0;
        }
    }

    pub fn on_loss(&mut self, context: &Context) {
        let now_ms = context.now_ms();
        self.note_quiet_end(now_ms, false);
        let took_ms = match self.state {
            State::Dialling { since_ms, .. } => now_ms.saturating_sub(since_ms),
            _ => 0,
        };
        let mut until_ms = self.effort.pause(self.failures, took_ms, now_ms).ends_ms(context);
        // A session's first loss is most likely a takeover, whose news the new leader has paced.
        if self.failures == 0 && self.connection().is_some() && now_ms >= self.hurries_from_ms {
            (until_ms, self.hurries_from_ms) = (now_ms, now_ms + STEADY_MS);
        }
        (self.state, self.failures) = (State::Waiting { until_ms }, self.failures + 1);
        self.is_in_line = false;
    }

    /// A relay that has broken the protocol gets no quick retries.
    pub fn on_violation(&mut self) {
        self.failures += DIAL_RETRIES.budget();
    }

    pub fn start_afresh(&mut self) {
        (self.state, self.failures, self.began_ms) = (State::default(), 0, None);
        (self.is_in_line, self.effort) = Default::default();
    }

    pub fn check(&self, wake_at_ms: Option<u64>, usual: RoundTrip) -> Result<(), Broken> {
        let look_ms = match &self.state {
            State::Waiting { .. } => return Ok(()),
            State::Dialling { .. } | State::InLine { .. } => self.due_ms(usual),
            State::Up(connection) => Some(connection.next_look_ms()),
        };
        holds(wake_at_ms.is_some() && wake_at_ms <= look_ms, "a silent relay will be noticed")?;
        self.connection().map_or(Ok(()), Connection::check)
    }

    pub fn may_letters_follow(&self, changes: &Changes) -> bool {
        let last = changes.claims.last().and_then(|claim| claim.hashes.last());
        self.session().zip(last).is_some_and(|(session, hash)| session.inbox.may_follow(hash))
    }

    pub fn session(&self) -> Option<&Session> {
        self.connection().map(Connection::session)
    }

    pub fn relay_link(&self) -> Option<LinkId> {
        self.id()
    }

    pub fn is_relay_link(&self, link: LinkId) -> bool {
        self.relay_link() == Some(link)
    }

    /// The round trip that is allowed for, if the link is up and slow.
    pub fn slow_round_trip_ms(&self) -> Option<u64> {
        self.connection().filter(|it| it.is_slow()).map(Connection::allowed_round_trip_ms)
    }

    /// What the dial took, and the round trip, if the link is up.
    pub fn dial_and_round_trip_ms(&self) -> Option<(u64, u64)> {
        self.connection().map(|it| (it.dial_took_ms(), it.round_trip_ms()))
    }

    /// Behind what the turn has said, unless a ping is out.
    pub fn ping_now(&mut self) {
        self.connection_mut().into_iter().for_each(Connection::ping_now);
    }

    /// So many bytes have gone to towers, and a ping would wait behind them.
    pub fn share_link(&mut self, bytes: u64, context: &Context) {
        let now_ms = context.now_ms();
        self.connection_mut().into_iter().for_each(|it| _ = it.share(bytes, now_ms));
    }

    /// Queues a message for the relay. With no session it is dropped: each session starts afresh.
    pub fn say(&mut self, message: &ToRelay) {
        if let Some(session) = self.session_mut() {
            session.say(message);
        }
    }

    pub fn send_commit(&mut self) {
        if let Some(commit) = self.session_mut().and_then(|it| it.application.take_unsent()) {
            self.say(&ToRelay::Open(commit));
        }
    }

    /// What is held for the phone comes before its outbox.
    pub fn most_offers(&self, home: &Home) -> usize {
        let Some((session, (dial_took_ms, _))) = self.session().zip(self.dial_and_round_trip_ms())
        else {
            return MAX_BATCH;
        };
        session.offers.most(dial_took_ms, self.is_collecting(home))
    }

    /// Whether offers may go ahead of the letters' claim. That delays it by a round trip, which the
    /// letters can spare once, and not on a slow link.
    pub fn may_offers_go_first(&self) -> bool {
        self.connection().is_some_and(|it| {
            let Session { inbox, presigning, .. } = it.session();
            it.is_quick() && !inbox.is_empty() && !presigning.has_gone_first()
        })
    }

    pub fn is_collecting(&self, home: &Home) -> bool {
        !home.channel.newest_state().claims.is_empty()
            || self.session().is_some_and(|it| !it.inbox.is_empty())
    }

    pub fn talk(&mut self) -> &mut Session {
        self.session_mut().expect("the caller has seen the session")
    }
}
