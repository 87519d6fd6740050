//! A connection that has answered: how slow it is, when to ping it, and when to take it for dead.

use std::collections::VecDeque;

use tallyfern_wire::codec;
use tallyfern_wire::limits::SLOW_LINK_MS;
use tallyfern_wire::phone::{ToPhone, ToRelay};

use crate::invariants::{Broken, holds};
use crate::io::LinkId;
use crate::parts::link::notice::Notice;
use crate::parts::link::round_trip::RoundTrip;
use crate::parts::link::session::Session;
use crate::parts::link::width::Width;
use crate::parts::purse::float_ask::FloatAsk;
use crate::timing::{
    BUSY_MEMORY_MS, BUSY_PONG_MS, DIAL_REST_MS, FIRST_ANSWER_MS, IDLE_PING_MS, NARROW_DIAL_MS,
    NARROW_PING_MS, PAYERS_PING_MS, QUIET_MS, SERVICE_MS, SLOW_FRAME_MS,
};

/// The least that a link carries which is not slow to answer: 16 kbit/s.
pub(crate) const BYTES_PER_MS: u64 = 2;
/// Each pause is this many times as long as the link has been idle.
const IDLE_GROWTH: u64 = 8;
/// More are out at once only if the relay talks and never answers them.
const MAX_TIMED_PINGS: usize = 16;

pub(crate) struct Connection {
    link: LinkId,
    session: Session,
    dialled_ms: u64,
    dial_took_ms: u64,
    /// As far as the dial tells.
    first_round_trip_ms: u64,
    /// The dial took less than the round trip that is remembered, so only a pong can tell the new one.
    is_quicker: bool,
    quickest_pong_ms: Option<u64>,
    width: Width,
    /// When the slowest link would have carried all that was sent since the relay last spoke.
    uploaded_ms: u64,
    /// When it would have carried the frame that the relay has announced.
    downloaded_ms: u64,
    /// And what the phone has sent beside this connection.
    shared_ms: u64,
    /// When a message other than a ping or pong last moved.
    active_ms: u64,
    /// The relay has said that it may be silent until then.
    busy_until_ms: u64,
    heard_ms: u64,
    ping_at_ms: u64,
    /// When each unanswered ping was sent, oldest first.
    pinged_ms: VecDeque<u64>,
    dead_at_ms: Option<u64>,
}

impl Connection {
    pub fn new(link: LinkId, dialled_ms: u64, now_ms: u64, usual: RoundTrip) -> Self {
        let dial_took_ms = now_ms.saturating_sub(dialled_ms);
        Self {
            link,
            session: Session::default(),
            dialled_ms,
            dial_took_ms,
            first_round_trip_ms: usual.of_dial_ms(dial_took_ms),
            is_quicker: dial_took_ms < usual.ms(),
            quickest_pong_ms: None,
            width: Width::default(),
            uploaded_ms: 0,
            downloaded_ms: 0,
            shared_ms: now_ms + if dial_took_ms >= NARROW_DIAL_MS { DIAL_REST_MS } else { 0 },
            active_ms: now_ms,
            busy_until_ms: 0,
            heard_ms: now_ms,
            ping_at_ms: 0,
            pinged_ms: VecDeque::new(),
            dead_at_ms: None,
        }
    }

    pub fn link(&self) -> LinkId {
        self.link
    }

    pub fn session(&self) -> &Session {
        &self.session
    }

    pub fn session_mut(&mut self) -> &mut Session {
        &mut self.session
    }

    pub fn dialled_ms(&self) -> u64 {
        self.dialled_ms
    }

    pub fn dial_took_ms(&self) -> u64 {
        self.dial_took_ms
    }

    pub fn is_quiet(&self, now_ms: u64) -> bool {
        self.session.is_idle() && now_ms >= self.active_ms + QUIET_MS
    }

    pub fn is_busy(&self, now_ms: u64) -> bool {
        now_ms < self.busy_until_ms
    }

    pub fn dead_at_ms(&self) -> Option<u64> {
        self.dead_at_ms
    }

    /// The best estimate, which a lost packet or an election does not spoil for long.
    pub fn round_trip_ms(&self) -> u64 {
        self.quickest_pong_ms.map_or(self.first_round_trip_ms, |ms| ms.min(self.dial_took_ms))
    }

    /// What to allow for a round trip. Pongs are small, so the dial knows a narrow link better,
    /// unless a batch of offers has been timed since.
    pub fn allowed_round_trip_ms(&self) -> u64 {
        let is_wide = self.session.offers.have_shown_wide_link();
        self.round_trip_ms().max(if is_wide { 0 } else { self.dial_took_ms / 2 })
    }

    pub fn is_slow(&self) -> bool {
        self.width.is_narrow() || self.allowed_round_trip_ms() >= SLOW_LINK_MS
    }

    pub fn found_narrow(&self) -> Option<bool> {
        self.width.is_known().then(|| self.width.is_narrow())
    }

    /// A narrow link is slow to answer a dial too.
    pub fn is_quick(&self) -> bool {
        !self.is_slow() && self.dial_took_ms < NARROW_DIAL_MS
    }

    pub fn may_be_narrow(&self) -> bool {
        self.width.is_in_mid_flight() || !self.is_quick()
    }

    fn transfer_ms(&self, bytes: u64) -> u64 {
        transfer_ms(bytes, self.may_be_narrow())
    }

    /// How long a narrow link may still take over what the phone has sent.
    pub fn queued_ms(&self, now_ms: u64) -> u64 {
        if self.may_be_narrow() { self.uploaded_ms.saturating_sub(now_ms) } else { 0 }
    }

    /// `bytes` have gone beside this connection. Gives when the link will have carried all such.
    pub fn share(&mut self, bytes: u64, now_ms: u64) -> u64 {
        if self.may_be_narrow() {
            self.shared_ms = self.shared_ms.max(now_ms) + self.transfer_ms(bytes);
        }
        self.shared_ms
    }

    pub fn on_frame(&mut self, bytes: &[u8], now_ms: u64) {
        let announced = match Notice::read(bytes) {
            Some(Notice::Busy { ms }) => return self.on_busy(now_ms + ms),
            Some(Notice::LongFrame { bytes }) => Some(bytes),
            _ => None,
        };
        if bytes != codec::encode(&ToPhone::Pong) {
            self.active_ms = now_ms;
        }
        // What a dial has sent twice comes down behind the whole of its first answer.
        if self.quickest_pong_ms.is_none() && now_ms < self.shared_ms {
            let latest_ms = self.dialled_ms + self.dial_took_ms + DIAL_REST_MS + FIRST_ANSWER_MS;
            self.shared_ms = self.shared_ms.max(latest_ms.min(self.shared_ms + bytes.len() as u64));
        }
        let idle_ms = now_ms.saturating_sub(self.active_ms);
        match announced {
            Some(_) => self.width.on_notice(now_ms),
            None => self.width.on_frame(bytes.len(), now_ms),
        }
        let least_ms = if self.width.is_narrow() { NARROW_PING_MS } else { IDLE_PING_MS.0 };
        let pause_ms = (idle_ms * IDLE_GROWTH).clamp(least_ms, IDLE_PING_MS.1);
        (self.heard_ms, self.ping_at_ms) = (now_ms, (now_ms + pause_ms).max(self.busy_until_ms));
        self.downloaded_ms = announced.map_or(0, |bytes| now_ms + self.transfer_ms(bytes));
        // The relay may speak while the phone's own bytes are still queued.
        let queued_ms = if self.may_be_narrow() { now_ms + SLOW_FRAME_MS } else { 0 };
        (self.uploaded_ms, self.dead_at_ms) = (self.uploaded_ms.min(queued_ms), None);
    }

    fn on_busy(&mut self, until_ms: u64) {
        (self.busy_until_ms, self.dead_at_ms) = (until_ms, None);
        self.ping_at_ms = self.ping_at_ms.max(until_ms);
    }

    pub fn ping_now(&mut self) {
        self.ping_at_ms = 0;
    }

    /// Whether a ping is due that only a phone which awaits something has use for.
    pub fn has_early_ping(&self, now_ms: u64) -> bool {
        self.dead_at_ms.is_none()
            && (!self.is_quicker || self.quickest_pong_ms.is_some())
            && (self.ping_at_ms..self.latest_ping_ms()).contains(&now_ms)
    }

    pub fn put_ping_off(&mut self) {
        self.ping_at_ms = self.latest_ping_ms();
    }

    /// A phone that has just paid may see its payee collect, and so looks once more before it is idle.
    fn latest_ping_ms(&self) -> u64 {
        match self.active_ms + PAYERS_PING_MS {
            at_ms if self.session.offers.has_added_hold() && self.heard_ms < at_ms => at_ms,
            _ => self.heard_ms + IDLE_PING_MS.1,
        }
    }

    pub fn on_pong(&mut self, now_ms: u64) {
        let pinged_ms = self.pinged_ms.pop_front();
        pinged_ms.inspect(|&at_ms| self.session.offers.on_pong(at_ms, now_ms));
        pinged_ms.inspect(|&at_ms| self.session.float.on_pong(at_ms));
        let took_ms = pinged_ms.map(|at_ms| now_ms.saturating_sub(at_ms));
        self.quickest_pong_ms = took_ms.into_iter().chain(self.quickest_pong_ms).min();
    }

    /// What the session has said, and a ping if the relay has been silent too long.
    pub fn take_frames(&mut self, now_ms: u64, patience_ms: u64) -> Vec<Vec<u8>> {
        let has_more = self.session.inbox.has_more() || self.session.offers.has_more_outcomes();
        if self.session.is_welcomed()
            && let Some(letters) = self.width.take_news(has_more)
        {
            self.session.say(&ToRelay::ShowAtMost(letters));
        }
        let mut frames = self.session.take_frames();
        if !frames.is_empty() {
            let upload_ms = self.transfer_ms(frames.iter().map(|frame| frame.len() as u64).sum());
            self.uploaded_ms = self.uploaded_ms.max(now_ms) + upload_ms;
            self.active_ms = now_ms;
            let overdue_ms = (now_ms + patience_ms - SERVICE_MS / 2).max(self.busy_until_ms);
            self.ping_at_ms = self.ping_at_ms.min(overdue_ms);
        }
        if let FloatAsk::Unanswered { sent_ms, .. } = self.session.float {
            self.ping_at_ms = self.ping_at_ms.min((sent_ms + patience_ms).max(self.busy_until_ms));
        }
        if self.dead_at_ms.is_none() && self.ping_at_ms <= now_ms {
            frames.push(codec::encode(&ToRelay::Ping));
            self.pinged_ms.extend((self.pinged_ms.len() < MAX_TIMED_PINGS).then_some(now_ms));
            // It waits only for what is ahead of it, so a phone that keeps talking notices too.
            let clear_ms = self.uploaded_ms.max(self.downloaded_ms).max(self.shared_ms).max(now_ms);
            let download_ms = if self.may_be_narrow() { SLOW_FRAME_MS } else { 0 };
            let was_busy = self.busy_until_ms > 0 && now_ms < self.busy_until_ms + BUSY_MEMORY_MS;
            // Otherwise a little loss would send thousands of idle phones dialling.
            let queue_ms = if was_busy || self.is_quiet(now_ms) { BUSY_PONG_MS } else { 0 };
            self.dead_at_ms = Some(clear_ms + patience_ms + download_ms.max(queue_ms));
        }
        frames
    }

    pub fn next_look_ms(&self) -> u64 {
        self.dead_at_ms.unwrap_or(self.ping_at_ms)
    }

    pub fn check(&self) -> Result<(), Broken> {
        holds(self.pinged_ms.len() <= MAX_TIMED_PINGS, "timed pings are bounded")?;
        let is_pinged = !self.pinged_ms.is_empty();
        holds(self.dead_at_ms.is_none() || is_pinged, "only an unanswered ping ends a connection")?;
        self.session.check()
    }
}

/// A link that may be narrow is allowed 8 kbit/s, shared with as many bytes again.
pub(crate) fn transfer_ms(bytes: u64, may_be_narrow: bool) -> u64 {
    if may_be_narrow { 2 * bytes } else { bytes / BYTES_PER_MS }
}
