//! Our stream: what has yet to be sent, and what may have to be sent again.

use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, BytesMut};

use super::incoming::MAX_STRETCHES;
use super::round_trip::{ACK_DELAY, COPY_AFTER, LONE_ACK_DELAY, RoundTrip, SLOW_BYTE, Tries};
use super::width::Width;
use super::{Kind, MAX_WINDOW_BYTES, Packet, WINDOW_BYTES};
use crate::CloseCause;

/// With more than this under way or waiting, copies might only lengthen a narrow link's queue.
const MAX_COPIED_BYTES: usize = 4800;
/// Two datagrams. A longer greeting is not sent again whole before any of it has arrived.
const MAX_UNTRIED_BYTES: usize = 2200;
/// Nobody waits for a frame this small, and an idle phone sends little else. It gets no copy.
const PING_BYTES: usize = 5;
/// A ping that follows so long a silence is an idle phone's.
const IDLE: Duration = Duration::from_secs(10);
/// A window holds one flight for this many of its bytes. Later frames wait, and leave together.
const BYTES_A_FLIGHT: usize = 400;
/// About what a datagram adds to its data, with IP's headers.
const HEADER_BYTES: u32 = 80;
/// A slow link gets copies while both streams are at most this far ahead of `QUIET_BYTE` a byte. A
/// backlog's queues make a near link seem far, and idle.
const QUIET_BYTES: u32 = 3000;
const QUIET_BYTE: Duration = Duration::from_millis(5);
/// More than a server's beat.
const TOGETHER: Duration = Duration::from_millis(20);
const STAMP_ERROR: Duration = Duration::from_millis(2);
const LONGEST_BUSY: Duration = Duration::from_secs(30);
/// Datagrams are in doubt once something has been sent again this often for want of any answer,
const STALLED_ROUND: u32 = 2;
/// or has been lost this often while others arrived.
const STALLED_LOSSES: u8 = 4;
/// Where datagrams are trusted, it takes so many more of either. On a fast link that is about 6 s.
pub const TRUSTED_TRIES: u8 = 3;

/// A phone pings after 20 s of silence, and tries are up to 8 s apart.
const DESERTED: Duration = Duration::from_secs(12);
/// A slow link needs longer for so many tries.
const DESERTED_ROUND: u32 = 5;

#[derive(Default)]
pub struct Outgoing {
    /// From `start` on. What went into a pipe is not kept.
    kept: BytesMut,
    start: u64,
    /// All before it has gone into a pipe or a flight.
    sent: u64,
    acknowledged: u64,
    /// Nobody waits for what lies past it.
    awaited: u64,
    /// All that is kept has gone as a [`Kind::Reply`], and counts as unsent once anything else happens.
    has_replied: bool,
    /// In order of offset.
    flights: Vec<Flight>,
    /// Acknowledgements that keep coming show a queue, not a loss.
    progress_at: Duration,
    /// When the last packet came, and when the last flight began.
    heard_at: Duration,
    started_at: Duration,
    /// Until then the dial's own bytes may stand between a flight and its acknowledgement.
    dial_clears_at: Duration,
    largest_arrived_bytes: usize,
    /// In all the flights that have been acknowledged.
    delivered_bytes: u64,
    /// When the narrowest link would have carried the flights, and their copies too.
    carried_at: Duration,
    copied_at: Duration,
    /// When a quiet link would have carried both streams so far.
    quiet_at: Duration,
}

/// The piece of the stream in a datagram that has not been acknowledged.
#[derive(Clone)]
struct Flight {
    range: Range<u64>,
    tries: Tries,
    /// It gets these once something is awaited that it would hold up.
    withheld_copies: u8,
    /// How long the peer may keep its acknowledgement back.
    ack_delay: Duration,
    /// Something that was sent later has arrived.
    is_overtaken: bool,
    /// How often it has been sent again for that.
    losses: u8,
    /// As it first left.
    delivered_bytes: u64,
}

impl Flight {
    fn bytes(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    /// Orders flights by when they last left. Copies do not count.
    fn turn(&self) -> (Duration, u64) {
        (self.tries.began(), self.range.start)
    }

    fn is_original(&self) -> bool {
        self.tries.round() == 0 && self.losses == 0
    }

    fn is_stalled(&self) -> bool {
        self.has_been_stalled_for(0)
    }

    fn has_been_stalled_for(&self, tries: u8) -> bool {
        self.tries.round() >= STALLED_ROUND + u32::from(tries)
            || self.losses >= STALLED_LOSSES + tries
    }

    /// A loss among packets that arrive is no reason to wait longer for the next.
    fn note_retry(&mut self, now: Duration, with_copy: bool) {
        let copies = u8::from(with_copy && self.is_original());
        self.ack_delay = ACK_DELAY;
        if std::mem::take(&mut self.is_overtaken) {
            (self.tries, self.losses) = (Tries::first(now, copies), self.losses.saturating_add(1));
        } else {
            self.tries.note_retry(now, copies);
        }
    }
}

/// What an acknowledgement shows of the flights that had been sent again.
#[derive(Default)]
pub struct Retries {
    pub was_held_up: bool,
    pub was_lost: bool,
}

pub struct Piece {
    pub offset: u64,
    pub data: Vec<u8>,
    pub kind: Kind,
}

fn slow_time(range: &Range<u64>) -> Duration {
    SLOW_BYTE * ((range.end - range.start) as u32 + HEADER_BYTES)
}

impl Outgoing {
    pub fn push(&mut self, bytes: BytesMut) {
        self.kept.unsplit(bytes);
        self.awaited = self.end();
        self.doubt_reply();
    }

    pub fn await_only(&mut self, bytes: u64) {
        self.awaited = bytes;
    }

    pub fn take_reply(&mut self) -> Option<Piece> {
        self.has_replied = self.sent == self.start && self.kept.len() == PING_BYTES;
        self.has_replied.then(|| self.piece(self.start..self.end(), Kind::Reply))
    }

    pub fn doubt_reply(&mut self) {
        self.has_replied = false;
    }

    pub fn expect_dial_until(&mut self, at: Duration) {
        self.dial_clears_at = at;
    }

    pub fn held_bytes(&self) -> usize {
        self.kept.len()
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }

    pub fn end(&self) -> u64 {
        self.start + self.kept.len() as u64
    }

    pub fn has_flights(&self) -> bool {
        !self.flights.is_empty()
    }

    pub fn flying_bytes(&self) -> u64 {
        self.flights.iter().map(|it| it.range.end - it.range.start).sum()
    }

    /// The most data in one datagram that has arrived.
    pub fn largest_arrived_bytes(&self) -> usize {
        self.largest_arrived_bytes
    }

    /// Whether such a ping is all that is under way.
    pub fn is_idle_ping(&self) -> bool {
        let is_late = |it: &Flight| it.tries.began() >= self.progress_at + IDLE;
        self.kept.len() <= PING_BYTES && self.flights.first().is_some_and(is_late)
    }

    pub fn is_stalled(&self) -> bool {
        self.flights.iter().any(Flight::is_stalled)
    }

    /// Whether the oldest flight has gone again twice, and no packet has come since it last did.
    pub fn is_unanswered(&self) -> bool {
        let tries = self.flights.first().map(|it| it.tries);
        tries.is_some_and(|it| it.round() >= STALLED_ROUND && it.began() > self.heard_at)
    }

    /// Whether the peer has most likely lost its coverage. If not, its next ping comes before another
    /// try would, or soon enough for what nobody awaits.
    pub fn is_deserted(&self) -> bool {
        if self.awaited <= self.start {
            return self.is_unanswered();
        }
        let stirred_at = self.heard_at.max(self.started_at);
        let tries = self.flights.first().map(|it| it.tries);
        tries.is_some_and(|it| it.round() >= DESERTED_ROUND && it.began() >= stirred_at + DESERTED)
    }

    pub fn is_long_stalled(&self) -> bool {
        self.flights.iter().any(|it| it.has_been_stalled_for(TRUSTED_TRIES))
    }

    pub fn acknowledge(
        &mut self,
        now: Duration,
        &Packet { received, ref early, .. }: &Packet,
        round_trip: Option<Duration>,
        width: &mut Width,
    ) -> Result<Retries, CloseCause> {
        if received > self.end() {
            return Err(CloseCause::Corrupt);
        }
        self.heard_at = now;
        let early = early.iter().map(|&(a, b)| received + u64::from(a)..received + u64::from(b));
        let has_arrived = |Flight { range, .. }: &mut Flight| {
            range.end <= received
                || early.clone().any(|it| it.start <= range.start && range.end <= it.end)
        };
        let (mut latest, mut retries) = (None, Retries::default());
        for flight in self.flights.extract_if(.., has_arrived) {
            self.largest_arrived_bytes = self.largest_arrived_bytes.max(flight.bytes());
            self.delivered_bytes += flight.bytes() as u64;
            (self.progress_at, self.dial_clears_at) = (self.progress_at.max(now), Duration::ZERO);
            let took = now.saturating_sub(flight.tries.began());
            if flight.is_original() {
                width.note_delivery(self.delivered_bytes - flight.delivered_bytes, took);
            }
            // An answer that comes too soon is to an earlier sending.
            if flight.is_original() || round_trip.is_some_and(|it| it <= took + STAMP_ERROR) {
                latest = latest.max(Some(flight.turn()));
                retries.was_lost |= !flight.is_original();
            } else {
                retries.was_held_up |= round_trip.is_some() && flight.tries.round() > 0;
            }
        }
        // A full list says nothing of what lies past its end.
        let is_complete = early.len() < MAX_STRETCHES;
        let latest_start = early.map(|stretch| stretch.start).max().unwrap_or(0);
        let is_missed = |it: &&mut Flight| is_complete || it.range.start < latest_start;
        for flight in self.flights.iter_mut().filter(is_missed) {
            flight.is_overtaken |= Some(flight.turn()) < latest
                || flight.is_original() && flight.range.start < latest_start;
        }
        self.acknowledged = self.acknowledged.max(received);
        self.forget_up_to(received);
        Ok(retries)
    }

    /// For bytes that need never be sent again.
    pub fn forget_up_to(&mut self, offset: u64) {
        if offset > self.start {
            self.kept.advance((offset - self.start) as usize);
            (self.start, self.sent) = (offset, self.sent.max(offset));
            self.flights.retain_mut(|Flight { range, .. }| {
                range.start = range.start.max(offset);
                !range.is_empty()
            });
        }
        // An idle connection holds no buffer.
        if self.kept.is_empty() {
            (self.kept, self.flights) = Default::default();
        }
    }

    /// All that is under way went to an address that is no longer the peer's.
    pub fn start_over(&mut self) {
        (self.sent, self.flights, self.largest_arrived_bytes) = (self.start, Vec::new(), 0);
    }

    /// Up to `room` bytes from `offset` on, if they are kept and within the first window.
    pub fn peek_opening(&self, offset: u64, room: usize) -> Option<Piece> {
        let end = self.end().min(offset + room as u64).min(WINDOW_BYTES as u64);
        (self.start <= offset && offset < end).then(|| self.piece(offset..end, Kind::Plain))
    }

    /// The oldest bytes, whether or not they are in a flight: a pipe must leave no gap behind it.
    pub fn take_for_pipe(&mut self, room: usize) -> Option<Piece> {
        let range = self.start..self.end().min(self.start + room as u64);
        let piece = (!range.is_empty()).then(|| self.piece(range.clone(), Kind::Plain))?;
        self.forget_up_to(range.end);
        Some(piece)
    }

    pub fn can_start_flight(&self, width: &Width) -> bool {
        !self.has_replied
            && self.sent < self.reach()
            && self.flights.len() < width.window_bytes() / BYTES_A_FLIGHT
            && self.flying_bytes() < width.window_bytes() as u64
    }

    /// How far the peer would take the stream.
    fn reach(&self) -> u64 {
        self.end().min(self.acknowledged + MAX_WINDOW_BYTES as u64)
    }

    pub fn start_flight(
        &mut self,
        now: Duration,
        width: &Width,
        room: usize,
        wanted_copies: impl FnOnce(usize) -> u8,
    ) -> Option<Piece> {
        if !self.can_start_flight(width) {
            return None;
        }
        let range = self.sent..self.reach().min(self.sent + room as u64);
        let copies = wanted_copies((range.end - range.start) as usize);
        let copies = copies.min(self.room_for_copies(width));
        let withheld_copies = if range.start < self.awaited { 0 } else { copies.min(1) };
        let tries = Tries::first(now, if range.start < self.awaited { copies } else { 0 });
        for flight in self.flights.iter_mut().filter(|_| tries.has_copy_left()) {
            flight.tries.add_copies(std::mem::take(&mut flight.withheld_copies));
        }
        if self.flights.is_empty() {
            self.copied_at = now;
        }
        (self.sent, self.started_at) = (range.end, now);
        self.count_original(now, &range);
        self.count_load(now, (range.end - range.start) as usize);
        self.flights.push(Flight {
            range: range.clone(),
            tries,
            withheld_copies,
            ack_delay: ACK_DELAY,
            is_overtaken: false,
            losses: 0,
            delivered_bytes: self.delivered_bytes,
        });
        Some(self.piece(range, Kind::Plain))
    }

    /// For the `piece` that has just begun a flight. A backlog needs its acknowledgements soon.
    pub fn leave_alone(&mut self, piece: Piece, is_proven: bool) -> Piece {
        let is_small = self.kept.len() <= MAX_COPIED_BYTES;
        let Some(flight) = self.flights.last_mut().filter(|_| is_small) else { return piece };
        flight.ack_delay = if is_proven { LONE_ACK_DELAY } else { ACK_DELAY };
        Piece { kind: Kind::Lone, ..piece }
    }

    /// Puts the copies of the last flights in front of the `piece` that has just begun one, while all
    /// fits in `room`. They then cost no packet.
    pub fn add_riders(&mut self, now: Duration, piece: Piece, room: usize) -> Piece {
        let (mut start, end) = (piece.offset, self.sent);
        for Flight { range, tries, .. } in self.flights.iter_mut().rev().skip(1) {
            if range.end != start || end - range.start > room as u64 || !tries.has_copy_left() {
                break;
            }
            tries.note_ride(now);
            start = range.start;
        }
        if start == piece.offset { piece } else { self.piece(start..end, piece.kind) }
    }

    /// Copies use only what the link would leave idle within a round trip.
    fn room_for_copies(&self, width: &Width) -> u8 {
        let load = (self.flying_bytes() + self.end() - self.sent) as usize;
        match self.kept.len() {
            ..=PING_BYTES => 0,
            _ if self.is_unanswered() => 0,
            _ if width.is_wide() => (width.window_bytes() / load).min(2) as u8,
            bytes if bytes > MAX_COPIED_BYTES => 0,
            _ => 1 + u8::from(!width.is_narrow()),
        }
    }

    pub fn next_due(&self, round_trip: &RoundTrip) -> Option<Duration> {
        let retries = (0..self.flights.len()).filter_map(|index| self.retry_due(index, round_trip));
        retries.chain(self.flights.iter().filter_map(|it| self.copy_due(it, round_trip))).min()
    }

    /// For new bytes of either stream.
    pub fn count_load(&mut self, now: Duration, bytes: usize) {
        self.quiet_at =
            (self.quiet_at.max(now) + QUIET_BYTE * bytes as u32).min(now + LONGEST_BUSY);
    }

    fn count_original(&mut self, now: Duration, range: &Range<u64>) {
        self.carried_at = self.copied_at.max(now) + slow_time(range);
        self.copied_at = self.carried_at;
    }

    /// A slow link may be narrow, so a copy must be gone before the answer can ask for more.
    fn copy_due(&self, flight: &Flight, round_trip: &RoundTrip) -> Option<Duration> {
        let Flight { range, tries, .. } = flight;
        if !round_trip.is_slow() {
            return tries.copy_due(round_trip);
        }
        let fits = self.copied_at + slow_time(range) <= self.carried_at + round_trip.idle();
        let is_quiet = self.quiet_at <= tries.began() + QUIET_BYTE * QUIET_BYTES;
        (fits && is_quiet && tries.has_copy_left())
            .then_some(self.copied_at.max(tries.began() + COPY_AFTER))
    }

    fn retry_due(&self, index: usize, round_trip: &RoundTrip) -> Option<Duration> {
        let flight @ Flight { tries, .. } = &self.flights[index];
        if flight.is_overtaken {
            return Some(tries.latest() + round_trip.at_most());
        }
        // One flight is enough to find out whether a silent peer is back.
        if index > 0 && self.is_unanswered() {
            return None;
        }
        // On a slow link the others are most likely queued behind the first. A new link may be one.
        let is_untried = self.delivered_bytes == 0 && self.kept.len() > MAX_UNTRIED_BYTES;
        (index == 0 || flight.losses > 0 || !(round_trip.is_slow() || is_untried)).then(|| {
            tries.began().max(self.progress_at).max(self.dial_clears_at)
                + round_trip.patience_with(flight.ack_delay, tries.round(), flight.bytes())
        })
    }

    pub fn drop_all_copies(&mut self) {
        self.flights.iter_mut().for_each(|flight| flight.tries.drop_copies());
    }

    pub fn drop_copies(&mut self) {
        if self.kept.len() > MAX_COPIED_BYTES {
            self.flights.iter_mut().for_each(|flight| flight.tries.drop_copies());
        }
    }

    /// `room` is told its size, and whether it has stalled.
    pub fn take_retry(
        &mut self,
        now: Duration,
        round_trip: &RoundTrip,
        width: &Width,
        room: impl FnOnce(usize, bool) -> usize,
    ) -> Option<Piece> {
        let is_due = |&index: &usize| self.retry_due(index, round_trip).is_some_and(|at| at <= now);
        let index = (0..self.flights.len()).find(is_due)?;
        let mut retried = self.flights[index].clone();
        let with_copy = retried.range.start < self.awaited
            && (width.is_wide() || self.flying_bytes() <= MAX_COPIED_BYTES as u64);
        retried.note_retry(now, with_copy);
        let range = self.cut(index, room(retried.bytes(), retried.is_stalled()));
        self.flights[index] = Flight { range: range.clone(), ..retried };
        self.count_original(now, &range);
        Some(self.piece(range, Kind::Plain))
    }

    pub fn take_copy(
        &mut self,
        now: Duration,
        round_trip: &RoundTrip,
        (room, sure): (usize, usize),
    ) -> Option<Piece> {
        let due = |(index, flight)| Some((self.copy_due(flight, round_trip)?, index));
        let first = self.flights.iter().enumerate().filter_map(due).min();
        let (_, index) = first.filter(|&(due, _)| due <= now)?;
        let mut range = self.cut(index, room);
        self.flights[index].tries.note_copy(now);
        // Small flights share their copies. A slow link has time only for those that left together.
        let soon = self.flights[index].tries.began() + TOGETHER;
        let (soon, room) = if round_trip.is_slow() { (soon, room) } else { (now, room.min(sure)) };
        for next in &mut self.flights[index + 1..] {
            let fits = next.range.start == range.end && next.range.end <= range.start + room as u64;
            if !fits || !next.tries.has_copy_left() || next.tries.began() > soon {
                break;
            }
            match next.tries.copy_due(round_trip) {
                Some(due) if due > now + TOGETHER => next.tries.note_ride(now),
                _ => next.tries.note_copy(now),
            }
            range.end = next.range.end;
        }
        self.copied_at = self.copied_at.max(now) + slow_time(&range);
        Some(self.piece(range, Kind::Copy))
    }

    /// Leaves what does not fit in `room` to a flight of its own, which is due at once.
    fn cut(&mut self, index: usize, room: usize) -> Range<u64> {
        let flight = &mut self.flights[index];
        let mut rest = flight.clone();
        flight.range.end = flight.range.end.min(flight.range.start + room as u64);
        rest.range.start = flight.range.end;
        let range = flight.range.clone();
        if !rest.range.is_empty() {
            self.flights.insert(index + 1, rest);
        }
        range
    }

    fn piece(&self, range: Range<u64>, kind: Kind) -> Piece {
        let place = |offset: u64| (offset - self.start) as usize;
        let data = self.kept[place(range.start)..place(range.end)].to_vec();
        Piece { offset: range.start, data, kind }
    }
}
