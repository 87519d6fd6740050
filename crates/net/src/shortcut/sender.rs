//! What has yet to be acknowledged, and whether datagrams may be used.
//!
//! One rule covers loss, a firewall, a narrow path, a dead TCP and a stalled peer: when an answer is
//! overdue, the shortcut closes, and only a probe that is answered opens it again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tokio::time::Instant;

use super::packet::Head;
use super::receiver::{ANSWER_DELAY, WINDOW_BYTES};
use crate::CloseCause;

/// For the peer's beat, which its answer may sleep through.
const SLACK: Duration = Duration::from_millis(40);
/// The longest on which a handshake succeeds.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(1500);
/// Between probes that get no answer. It doubles.
const PROBE_PAUSES: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(64));
/// A shortcut that keeps closing opens only this often, as each loss costs more than TCP's would.
const OPENS_EVERY: Duration = Duration::from_secs(2);
/// After a calm spell it opens so many times with no wait.
const SPARE_OPENINGS: u32 = 2;
const MAX_AWAITED: usize = 1024;

pub struct Sender {
    /// Of all that has been sent, by either way.
    end: u64,
    last_number: u64,
    received: u64,
    /// The last bytes before `end`. They have only gone by datagram, and are not acknowledged.
    unsure: BytesMut,
    /// While it is closed, only the last probe.
    awaited: VecDeque<Awaited>,
    probing: Option<Probing>,
    /// It rises at once, and falls slowly.
    round_trip: Duration,
    /// When its closings so far would have ended, at one for each `OPENS_EVERY`.
    calm_at: Instant,
    must_repeat: bool,
    has_lost_ping: bool,
}

/// It is answered once the peer has heard that number, and has the stream up to that end.
struct Awaited {
    number: u64,
    end: u64,
    at: Instant,
    is_ping: bool,
}

struct Probing {
    at: Instant,
    pause: Duration,
}

impl Sender {
    pub fn new(now: Instant) -> Self {
        Self {
            end: 0,
            last_number: 0,
            received: 0,
            unsure: BytesMut::new(),
            awaited: VecDeque::new(),
            probing: Some(Probing { at: now, pause: PROBE_PAUSES.0 }),
            round_trip: Duration::ZERO,
            calm_at: now,
            must_repeat: false,
            has_lost_ping: false,
        }
    }

    pub fn is_open(&self) -> bool {
        self.probing.is_none()
    }

    pub fn has_room(&self, bytes: usize) -> bool {
        self.is_open() && self.end - self.received + bytes as u64 <= WINDOW_BYTES as u64
    }

    pub fn has_unsure_bytes(&self) -> bool {
        !self.unsure.is_empty()
    }

    /// Whether TCP must carry something now, if only to show the life that a lost datagram would have.
    pub fn must_repeat(&self) -> bool {
        self.must_repeat
    }

    pub fn take_lost_ping(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_ping)
    }

    /// Gives the number of a datagram with `data`, and that data's offset.
    pub fn number(&mut self, data: &[u8]) -> (u64, u64) {
        let offset = self.end;
        self.unsure.extend_from_slice(data);
        (self.end, self.last_number) = (offset + data.len() as u64, self.last_number + 1);
        (self.last_number, offset)
    }

    /// The one that was numbered last.
    pub fn await_datagram(&mut self, is_ping: bool, now: Instant) {
        let (number, end) = (self.last_number, self.end);
        self.awaited.push_back(Awaited { number, end, at: now, is_ping });
    }

    /// For so many new bytes. Gives those that must go ahead of them, and their offset.
    pub fn turn_to_tcp(&mut self, bytes: usize, now: Instant) -> (u64, BytesMut) {
        let offset = self.end - self.unsure.len() as u64;
        (self.end, self.must_repeat) = (self.end + bytes as u64, false);
        if self.is_open() {
            self.awaited.push_back(Awaited { number: 0, end: self.end, at: now, is_ping: false });
        }
        (offset, std::mem::take(&mut self.unsure))
    }

    /// Gives the round trip, if this answers a ping.
    pub fn hear(&mut self, head: &Head, now: Instant) -> Result<Option<Duration>, CloseCause> {
        if head.received > self.end {
            return Err(CloseCause::Corrupt);
        }
        self.received = self.received.max(head.received);
        let unanswered = usize::try_from(self.end - self.received).unwrap_or(usize::MAX);
        self.unsure.advance(self.unsure.len().saturating_sub(unanswered));
        let (mut first_at, mut has_ping) = (None, false);
        while let Some(Awaited { at, is_ping, .. }) =
            self.awaited.pop_front_if(|it| it.number <= head.heard && it.end <= head.received)
        {
            (first_at, has_ping) = (first_at.or(Some(at)), has_ping || is_ping);
        }
        let held = Duration::from_millis(head.held_ms.into());
        let took = first_at.map(|at| (now - at).saturating_sub(held));
        if let Some(took) = took {
            self.round_trip = took.max((7 * self.round_trip + took) / 8).min(LONGEST_ROUND_TRIP);
            self.probing = None;
        }
        // A gap in what TCP carries fills by itself.
        let lacks_datagram = head.received == self.received && self.unsure.len() == unanswered;
        if head.has_gap && lacks_datagram && unanswered > 0 && self.is_open() {
            self.close(now);
        }
        Ok(took.filter(|_| has_ping))
    }

    pub fn due(&self) -> Option<Instant> {
        let overdue = |first: &Awaited| first.at + ANSWER_DELAY + SLACK + self.round_trip * 3 / 2;
        self.probing.as_ref().map(|it| it.at).or_else(|| self.awaited.front().map(overdue))
    }

    pub fn close_if_overdue(&mut self, now: Instant) {
        let is_overdue = self.due().is_some_and(|at| at <= now);
        if self.is_open() && (is_overdue || self.awaited.len() > MAX_AWAITED) {
            self.close(now);
        }
    }

    fn close(&mut self, now: Instant) {
        self.has_lost_ping |= self.awaited.drain(..).any(|it| it.is_ping);
        self.must_repeat = true;
        self.calm_at = self.calm_at.max(now) + OPENS_EVERY;
        let wait = (self.calm_at - now).saturating_sub(SPARE_OPENINGS * OPENS_EVERY);
        self.probing = Some(Probing { at: now + wait, pause: PROBE_PAUSES.0 });
    }

    /// Gives its number.
    pub fn take_probe(&mut self, now: Instant) -> Option<u64> {
        let Probing { at, pause } = self.probing.as_mut().filter(|it| it.at <= now)?;
        (*at, *pause) = (now + *pause, PROBE_PAUSES.1.min(2 * *pause));
        self.awaited.clear();
        let (number, _) = self.number(&[]);
        self.await_datagram(false, now);
        Some(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shortcut::packet::Kind;
    use crate::shortcut::receiver::Receiver;

    const fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// One direction of a link, whose packets take 10 ms.
    struct Link {
        sender: Sender,
        receiver: Receiver,
        epoch: Instant,
        now: Instant,
    }

    impl Link {
        fn opened() -> Self {
            let now = Instant::now();
            let (sender, receiver) = (Sender::new(now), Receiver::default());
            let mut link = Self { sender, receiver, epoch: now, now };
            link.reopen();
            link
        }

        fn reopen(&mut self) {
            self.now = self.sender.due().unwrap();
            let number = self.sender.take_probe(self.now).unwrap();
            self.arrive((number, 0), Kind::Probe, &[]);
            self.answer();
            assert!(self.sender.is_open());
        }

        fn send(&mut self, data: &[u8], is_lost: bool) {
            let place = self.sender.number(data);
            self.sender.await_datagram(true, self.now);
            if !is_lost {
                self.arrive(place, Kind::Awaited, data);
            }
        }

        fn arrive(&mut self, (number, offset): (u64, u64), kind: Kind, data: &[u8]) {
            self.now += ms(10);
            let head = Receiver::default().head(kind, offset, self.now);
            self.receiver.take_datagram((number, &head), data, &mut BytesMut::new(), self.now);
        }

        /// When it is due, as no flight comes for it.
        fn answer(&mut self) -> Option<Duration> {
            self.now = self.receiver.answer_due(self.epoch).unwrap();
            let head = self.receiver.head(Kind::Plain, 0, self.now);
            self.receiver.on_answered();
            self.now += ms(10);
            self.sender.close_if_overdue(self.now);
            self.sender.hear(&head, self.now).unwrap()
        }
    }

    #[test]
    fn an_answer_waits_for_a_flight_and_that_neither_closes_the_shortcut_nor_slows_a_ping() {
        let mut link = Link::opened();
        for _ in 0..20 {
            let sent = link.now;
            link.send(b"frame", false);
            assert_eq!(link.answer(), Some(ms(20)));
            assert!(link.now - sent > ms(160));
            assert!(link.sender.is_open() && !link.sender.has_unsure_bytes());
            link.now += ms(7);
        }
    }

    #[test]
    fn the_next_datagram_shows_a_loss_within_a_round_trip() {
        let mut link = Link::opened();
        let sent = link.now;
        link.send(b"lost", true);
        link.send(b"next", false);
        link.answer();
        assert_eq!(link.now - sent, ms(20));
        assert!(link.sender.must_repeat() && link.sender.take_lost_ping());
        assert_eq!(link.sender.turn_to_tcp(0, link.now), (0, BytesMut::from("lostnext")));
    }

    #[test]
    fn a_shortcut_that_keeps_losing_stays_closed_for_most_of_the_time() {
        let mut link = Link::opened();
        for _ in 0..12 {
            link.send(&[], true);
            link.now = link.sender.due().unwrap();
            link.sender.close_if_overdue(link.now);
            link.reopen();
        }
        assert!(link.now - link.epoch >= 10 * OPENS_EVERY);
    }
}
