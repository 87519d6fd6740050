//! Keeping one live connection to the relay's leader: dialling, pinging and backing off.

use std::sync::Arc;

use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::phone::{Hello, ToRelay};
use tallyfern_wire::{codec, frame};

use crate::session::Session;
use crate::{Event, LinkId, Output, Wallet};

/// What a healthy relay may add to a round trip.
const SERVICE_MS: u64 = 600;
/// The slowest upload that is not taken for a dead link: 16 kbit/s.
pub(crate) const BYTES_PER_MS: u64 = 2;
/// An idle link is pinged ever more rarely, within these bounds. A new leader makes itself known
/// sooner, and the longest still leaves a payee its 30 s where that news is lost.
const IDLE_PING_MS: (u64, u64) = (500, 20_000);
/// A connection that has lasted this long shows that earlier silences had another cause.
const STEADY_MS: u64 = 5000;
const FIRST_RETRY_MS: u64 = 100;
/// A failover takes about a second, so the first retries do not slow down.
const QUICK_RETRIES: u32 = 10;
/// A machine that is off refuses nothing, and each silence takes longer than all quick retries.
const SILENCES_TO_SEEK: u32 = 2;
const MAX_RETRY_MS: u64 = 5000;
/// An earlier relay is passed over after this many failures.
const GIVE_UP_AFTER: u32 = 1;
/// And after this much talk, since it could talk for ever.
const PASSING_MS: u64 = 10_000;
const MAX_DOUBLINGS: u32 = 4;

#[derive(Default)]
pub(crate) struct RelayLink {
    state: State,
    key: Option<Arc<DhKey>>,
    /// Attempts since the last welcome.
    pub failures: u32,
    /// Each silence doubles the patience, so that an overloaded relay is not dialled to death.
    silences: u32,
}

enum State {
    Waiting { until_ms: u64 },
    Dialling { link: LinkId, since_ms: u64 },
    Up(Box<Connection>),
}

impl Default for State {
    fn default() -> Self {
        State::Waiting { until_ms: 0 }
    }
}

struct Connection {
    link: LinkId,
    session: Session,
    since_ms: u64,
    /// When the slowest link would have carried all that was sent since the relay last spoke.
    uploaded_ms: u64,
    /// When a message other than a ping or pong last moved.
    active_ms: u64,
    ping_at_ms: u64,
    /// When to give up on a ping that is out.
    dead_at_ms: Option<u64>,
}

impl Wallet {
    fn connection(&mut self) -> Option<&mut Connection> {
        match &mut self.coverage.as_mut()?.link.state {
            State::Up(connection) => Some(connection),
            _ => None,
        }
    }

    pub(crate) fn session(&self) -> Option<&Session> {
        match &self.coverage.as_ref()?.link.state {
            State::Up(connection) => Some(&connection.session),
            _ => None,
        }
    }

    pub(crate) fn session_mut(&mut self) -> Option<&mut Session> {
        self.connection().map(|connection| &mut connection.session)
    }

    fn relay_link(&self) -> Option<LinkId> {
        match &self.coverage.as_ref()?.link.state {
            State::Waiting { .. } => None,
            State::Dialling { link, .. } => Some(*link),
            State::Up(connection) => Some(connection.link),
        }
    }

    pub(crate) fn is_relay_link(&self, link: LinkId) -> bool {
        self.relay_link() == Some(link)
    }

    /// How long an answer that needs `round_trips` may take.
    pub(crate) fn patience_ms(&self, round_trips: u64) -> u64 {
        let silences = self.coverage.as_ref().map_or(0, |coverage| coverage.link.silences);
        (round_trips * self.rtt_ms + SERVICE_MS) << silences.min(MAX_DOUBLINGS)
    }

    /// Queues a message for the relay. With no session it is dropped: each session starts afresh.
    pub(crate) fn say(&mut self, message: &ToRelay) {
        if let Some(session) = self.session_mut() {
            session.frames.push(message);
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
            let until_ms = self.connection().map(|it| it.since_ms + PASSING_MS);
            if until_ms.is_some_and(|at_ms| self.is_due(at_ms))
                || (self.covered().link.failures > GIVE_UP_AFTER && self.session().is_none())
            {
                self.end_visit();
            }
        }
        let link = &self.covered().link;
        let may_be_gone = link.failures > QUICK_RETRIES || link.silences >= SILENCES_TO_SEEK;
        if may_be_gone && self.session().is_none() {
            self.seek_directory();
        }
        let patience_ms = self.patience_ms(4);
        let due_ms = match &self.covered().link.state {
            State::Waiting { until_ms } => *until_ms,
            State::Dialling { since_ms, .. } => since_ms + patience_ms,
            State::Up(connection) => connection.dead_at_ms.unwrap_or(u64::MAX),
        };
        if due_ms == u64::MAX || !self.is_due(due_ms) {
            return;
        }
        if let Some(link) = self.relay_link() {
            self.output(Output::Close { link });
            self.covered().link.silences += 1;
            self.covered().link.failures += 1;
        }
        self.dial();
        self.keep_link();
    }

    fn dial(&mut self) {
        let (link, since_ms) = (self.new_link(), self.now_ms);
        self.covered().link.state = State::Dialling { link, since_ms };
        self.last_attempt = since_ms.max(self.last_attempt + 1);
        let next = self.account.next.as_ref().map(|next| &next.home);
        let home = self.account.home.as_ref().or(next).filter(|_| !self.is_visiting());
        let channel = home.map(|home| (home.ticket.tag, home.channel.state().number));
        let hello = Hello {
            attempt: self.last_attempt,
            channel,
            question: self.first_question(),
            directory: self.setup.directory.serial,
            lookups: self.lookups(),
            generation: self.generation(),
            restore: false,
        };
        let seed = self.setup.seed;
        let own_key = self.covered().link.key.get_or_insert_with(|| seed.link_key().into()).clone();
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
        let (now_ms, jitter) = (self.now_ms, u64::from(self.draw().0[0]));
        let link = &mut self.covered().link;
        let doublings = link.failures.saturating_sub(QUICK_RETRIES).min(16);
        let delay_ms = (FIRST_RETRY_MS << doublings).min(MAX_RETRY_MS);
        link.state = State::Waiting { until_ms: now_ms + delay_ms / 2 + delay_ms * jitter / 256 };
        link.failures += 1;
    }

    /// Starts a new session at once, as the channel or the relay has changed. What the turn has said
    /// so far still goes out.
    pub(crate) fn redial(&mut self) {
        self.flush_link();
        self.hang_up();
        let link = &mut self.covered().link;
        (link.state, link.failures) = (State::default(), 0);
        self.turn.wake_at_ms = Some(self.now_ms);
    }

    pub(crate) fn hang_up(&mut self) {
        if let Some(link) = self.relay_link() {
            self.output(Output::Close { link });
            self.lose_link();
        }
    }

    pub(crate) fn on_relay_frame(&mut self, bytes: &[u8]) {
        let now_ms = self.now_ms;
        if let State::Dialling { link, since_ms } = self.covered().link.state {
            self.rtt_ms = now_ms.saturating_sub(since_ms) / 2;
            let up = Connection {
                link,
                session: Session::default(),
                since_ms,
                uploaded_ms: 0,
                active_ms: now_ms,
                ping_at_ms: 0,
                dead_at_ms: None,
            };
            self.covered().link.state = State::Up(Box::new(up));
        }
        let is_pong = bytes == codec::encode(&tallyfern_wire::phone::ToPhone::Pong);
        let connection = self.connection().expect("frames come only on a dialled link");
        if !is_pong {
            connection.active_ms = now_ms;
        }
        let idle_ms = now_ms.saturating_sub(connection.active_ms);
        connection.ping_at_ms = now_ms + idle_ms.clamp(IDLE_PING_MS.0, IDLE_PING_MS.1);
        (connection.uploaded_ms, connection.dead_at_ms) = (0, None);
        if now_ms >= connection.since_ms + STEADY_MS {
            self.covered().link.silences = 0;
        }
        let messages = frame::messages(bytes).map_err(|error| error.to_string());
        let outcome = messages.and_then(|messages| {
            messages
                .into_iter()
                .try_for_each(|m| {
                    if self.session().is_some() && !self.is_inert() {
                        self.on_message(m)
                    } else {
                        Ok(())
                    }
                })
                .map_err(|e| e.to_string())
        });
        if let Err(cause) = outcome {
            self.emit(Event::Trouble(format!("the relay broke the protocol: {cause}")));
            self.covered().link.failures += QUICK_RETRIES;
            self.hang_up();
        }
    }

    /// Sends what the turn has said, and a ping if the relay has been silent too long.
    pub(crate) fn flush_link(&mut self) {
        let (now_ms, patience_ms) = (self.now_ms, self.patience_ms(1));
        let Some(connection) = self.connection() else { return };
        let mut frames: Vec<_> = connection.session.take_frames().collect();
        if !frames.is_empty() {
            let upload_ms =
                frames.iter().map(|frame| frame.len() as u64).sum::<u64>() / BYTES_PER_MS;
            connection.uploaded_ms = connection.uploaded_ms.max(now_ms) + upload_ms;
            connection.active_ms = now_ms;
            connection.ping_at_ms =
                connection.ping_at_ms.min(now_ms + patience_ms - SERVICE_MS / 2);
        }
        if connection.dead_at_ms.is_none() && connection.ping_at_ms <= now_ms {
            frames.push(codec::encode(&ToRelay::Ping));
            // It waits only for what is ahead of it, so a phone that keeps talking notices too.
            connection.dead_at_ms = Some(connection.uploaded_ms.max(now_ms) + patience_ms);
        }
        let (link, next_ms) =
            (connection.link, connection.dead_at_ms.unwrap_or(connection.ping_at_ms));
        self.is_due(next_ms);
        frames.into_iter().for_each(|bytes| self.output(Output::Send { link, bytes }));
    }
}
