//! How long an answer takes, and so when to send again.

use std::time::Duration;

use super::{MAX_DATAGRAM_BYTES, Outlook};

/// An acknowledgement waits this long for an answer to ride with.
pub const ACK_DELAY: Duration = Duration::from_millis(60);
/// That of a [lone](super::Kind::Lone) packet outwaits a relay's commit and its visit to towers.
pub const LONE_ACK_DELAY: Duration = Duration::from_millis(400);
/// On a fast link a copy follows this long after a small flight, before anyone can know of a loss.
pub const COPY_AFTER: Duration = Duration::from_millis(100);
/// Where an answer takes longer than `COPY_AFTER` anyway, the first copy goes this soon. A second keeps
/// its distance, as losses come in bursts.
const EARLY_COPY_AFTER: Duration = Duration::from_millis(30);
/// Less than a server's beat.
const RIDE_AFTER: Duration = Duration::from_millis(10);
/// From here on a link is slow: it is likely narrow too, so a copy goes only while it would be idle.
const SLOW: Duration = Duration::from_millis(900);
/// The phone may have moved from a better network since it last measured.
const LEAST_GUESS: Duration = Duration::from_millis(300);
const LONGEST: Duration = Duration::from_secs(8);
/// A radio that comes up late is noticed this soon.
const LONGEST_HELLO_PAUSE: Duration = Duration::from_secs(5);
/// What a byte may take on a slow link: 8 kbit/s.
pub const SLOW_BYTE: Duration = Duration::from_millis(1);
/// A relay and three towers.
const SHARERS: u32 = 4;
/// Above the longest round trip, in milliseconds.
const SHARED_BIT: u16 = 1 << 15;
/// The dialler knows [lone](super::Kind::Lone) packets.
pub const LONE_BIT: u16 = 1 << 13;
/// The longest round trip fits in these. The bit between is ignored.
const MS_BITS: u16 = (1 << 13) - 1;
/// Headers, and the answer that an acknowledgement rides with.
const ANSWER_BYTES: usize = 600;
/// The first try and the next come with a copy, and at the same pace. Then the pauses double.
const EAGER_ROUNDS: u32 = 2;
/// The least patience where nobody is in a hurry. It outlasts a full queue each way, as what is sent
/// again into one only keeps it full.
const UNHURRIED: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Debug)]
pub struct RoundTrip {
    smoothed: Duration,
    variation: Duration,
    is_measured: bool,
    /// The first exchange is a large one. Pings would hide that a link is narrow.
    began_slow: bool,
    is_shared: bool,
    is_unhurried: bool,
    shortest: Duration,
}

impl RoundTrip {
    pub fn guess(remembered: Duration) -> Self {
        let smoothed = remembered.clamp(LEAST_GUESS, LONGEST);
        let (variation, is_measured, began_slow, is_shared, is_unhurried) = Default::default();
        Self {
            smoothed,
            variation,
            is_measured,
            began_slow,
            is_shared,
            is_unhurried,
            shortest: smoothed,
        }
    }

    pub fn expected(outlook: Outlook) -> Self {
        Self { is_shared: outlook.is_shared, ..Self::guess(outlook.round_trip) }
    }

    /// As a hello tells it. The listener's own samples would show a shared link only once it is jammed.
    pub fn to_hello(self) -> u16 {
        self.smoothed.as_millis() as u16 | LONE_BIT | if self.is_shared { SHARED_BIT } else { 0 }
    }

    pub fn from_hello(field: u16) -> Self {
        let guess = Self::guess(Duration::from_millis((field & MS_BITS).into()));
        Self { is_shared: field & SHARED_BIT != 0, ..guess }
    }

    pub fn set_unhurried(&mut self, is_unhurried: bool) {
        self.is_unhurried = is_unhurried;
    }

    pub fn is_shared(&self) -> bool {
        self.is_shared
    }

    pub fn measure(&mut self, sample: Duration) {
        let sample = sample.min(LONGEST);
        if std::mem::replace(&mut self.is_measured, true) {
            self.variation = (3 * self.variation + self.smoothed.abs_diff(sample)) / 4;
            self.smoothed = (7 * self.smoothed + sample) / 8;
            self.shortest = self.shortest.min(sample);
        } else {
            self.shortest = sample;
            (self.smoothed, self.began_slow) = (sample, sample >= SLOW);
        }
    }

    pub fn smoothed(&self) -> Duration {
        self.smoothed
    }

    pub fn is_slow(&self) -> bool {
        self.is_shared || self.began_slow || self.smoothed >= SLOW
    }

    /// For how long a slow link is sure to wait for the answer to a flight. Samples hold some bytes' time.
    pub fn idle(&self) -> Duration {
        let is_far = self.shortest >= SLOW && !self.is_shared;
        if is_far { self.shortest * 3 / 4 } else { Duration::ZERO }
    }

    /// With a margin for jitter.
    pub fn at_most(&self) -> Duration {
        self.smoothed + self.smoothed / 8 + 2 * self.variation
    }

    pub fn sends_copy(&self, round: u32) -> bool {
        !self.is_slow() && round < EAGER_ROUNDS
    }

    /// How long to wait for the answer to `bytes` that have been sent again `round` times.
    pub fn patience(&self, round: u32, bytes: usize) -> Duration {
        self.patience_with(ACK_DELAY, round, bytes)
    }

    pub fn patience_with(&self, ack_delay: Duration, round: u32, bytes: usize) -> Duration {
        let least = if self.is_unhurried { UNHURRIED } else { 2 * COPY_AFTER };
        let mut first = (self.at_most() + ack_delay).max(least);
        if self.is_slow() {
            let sharers = if self.is_shared { SHARERS } else { 1 };
            first += SLOW_BYTE * (bytes + ANSWER_BYTES) as u32 * sharers;
        }
        let doublings = (round + 1).saturating_sub(EAGER_ROUNDS).min(8);
        (first * (1 << doublings)).min(LONGEST.max(first))
    }

    /// Between one hello and the next. They grow sooner: a hello goes to a whole group, and the link
    /// may have become slow. Only the server that `usually_leads` gets an early copy, and on a link that
    /// `is_clean` there is no other.
    pub fn hello_pauses(
        self,
        hello_bytes: usize,
        usually_leads: bool,
        is_clean: bool,
    ) -> impl Iterator<Item = Duration> {
        let bytes = hello_bytes + MAX_DATAGRAM_BYTES;
        let slow_copy = (!self.idle().is_zero()).then_some(SLOW_BYTE * hello_bytes as u32);
        let copy = self.sends_copy(0).then_some(COPY_AFTER).or(slow_copy).filter(|_| !is_clean);
        let early = (usually_leads && self.sends_copy(0)).then_some(EARLY_COPY_AFTER);
        let first = self.patience(0, bytes) - copy.or(early).unwrap_or_default();
        let longest = LONGEST_HELLO_PAUSE.max(first);
        let later = (EAGER_ROUNDS..).map(move |round| self.patience(round, bytes).min(longest));
        let copy = copy.map(|it| it - early.unwrap_or_default());
        early.into_iter().chain(copy).chain([first]).chain(later)
    }
}

/// The sendings so far of something that has had no answer.
#[derive(Clone, Copy, Debug)]
pub struct Tries {
    round: u32,
    began: Duration,
    latest: Duration,
    copies_left: u8,
}

impl Tries {
    pub fn first(now: Duration, copies: u8) -> Self {
        Self { round: 0, began: now, latest: now, copies_left: copies }
    }

    pub fn round(&self) -> u32 {
        self.round
    }

    pub fn began(&self) -> Duration {
        self.began
    }

    pub fn latest(&self) -> Duration {
        self.latest
    }

    pub fn copy_due(&self, round_trip: &RoundTrip) -> Option<Duration> {
        let is_early = self.latest == self.began && round_trip.smoothed > COPY_AFTER;
        let due = if is_early { self.began + EARLY_COPY_AFTER } else { self.latest + COPY_AFTER };
        (self.has_copy_left() && round_trip.sends_copy(self.round)).then_some(due)
    }

    pub fn has_copy_left(&self) -> bool {
        self.copies_left > 0
    }

    pub fn add_copies(&mut self, copies: u8) {
        self.copies_left += copies;
    }

    pub fn drop_copies(&mut self) {
        self.copies_left = 0;
    }

    pub fn note_copy(&mut self, now: Duration) {
        (self.latest, self.copies_left) = (now, self.copies_left - 1);
    }

    /// It goes in another's packet. Right behind its last sending, that would share its fate.
    pub fn note_ride(&mut self, now: Duration) {
        if now >= self.latest + RIDE_AFTER {
            self.note_copy(now);
        }
    }

    pub fn note_retry(&mut self, now: Duration, copies: u8) {
        *self = Self { round: self.round.saturating_add(1), ..Self::first(now, copies) };
    }
}
