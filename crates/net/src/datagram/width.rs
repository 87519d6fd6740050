//! How much may be under way by datagram, and how fast it may leave.
//!
//! Both follow the link's rate, which is known in two ways. The peer [times trains](super::trains) of
//! packets, so a backlog needs no slow start. And acknowledgements show what is really delivered,
//! which decides once there is a queue or heavy loss. Random loss lowers nothing.

use std::time::Duration;

use super::round_trip::ACK_DELAY;
use super::trains::{Car, MAX_KBIT_S, Trains};
use super::{MAX_WINDOW_BYTES, WINDOW_BYTES};

/// In bytes a second.
type Rate = u64;

const KBIT_S: Rate = 125;
/// From here on a link has room for copies.
const WIDE: Rate = 800 * KBIT_S;
/// IPv4's and UDP's headers.
pub const IP_BYTES: usize = 28;
/// What a busy server has saved up between two beats may leave at once.
const BURST: Duration = Duration::from_millis(20);
/// A round trip this much above the shortest shows a queue.
const QUEUE: Duration = Duration::from_millis(250);
/// What is sent again waits behind the window, so on a narrow link that shrinks to this much time.
const LONGEST_QUEUE: Duration = Duration::from_millis(700);
/// Enough packets that the others show when one is lost.
const LEAST_WINDOW_BYTES: usize = 5000;
/// Loss is heavy if this many packets must be sent again, and one in `SENT_TO_LOST`, in two spans
/// in a row. One may be a fade.
const HEAVY_LOSS: u32 = 12;
const SENT_TO_LOST: u32 = 4;
const WARY_FOR: Duration = Duration::from_secs(10);
const SPAN_ROUND_TRIPS: u32 = 3;

#[derive(Default)]
pub struct Width {
    /// Of the way here.
    trains: Trains,
    /// Of the way there, as the peer has timed it. 0 if it has not.
    told_kbit_s: u16,
    shortest_round_trip: Duration,
    has_round_trip: bool,
    queue_until: Option<Duration>,
    loss_until: Option<Duration>,
    span_ends: Duration,
    /// This one and the last.
    spans: [Span; 2],
    /// When all that was sent would have left at the pace.
    paid_until: Duration,
}

#[derive(Clone, Copy, Default)]
struct Span {
    best_delivery: Rate,
    sent: u32,
    retries: u32,
}

fn time_of(bytes: usize, rate: Rate) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / rate)
}

fn bytes_in(time: Duration, rate: Rate) -> usize {
    (rate * time.as_millis() as u64 / 1000) as usize
}

fn rate_of(bytes: u64, time: Duration) -> Rate {
    bytes * 1_000_000 / (time.as_micros() as u64).max(1)
}

impl Width {
    pub fn new(guessed_round_trip: Duration) -> Self {
        Self { shortest_round_trip: guessed_round_trip, ..Self::default() }
    }

    /// What to tell the peer.
    pub fn arriving_kbit_s(&self) -> u16 {
        self.trains.kbit_s()
    }

    pub fn is_congested(&self) -> bool {
        self.queue_until.or(self.loss_until).is_some()
    }

    pub fn is_wide(&self) -> bool {
        self.timed_rate() >= WIDE && !self.is_congested()
    }

    /// A link that has not been timed is neither this nor wide.
    pub fn is_narrow(&self) -> bool {
        (1..WIDE).contains(&self.timed_rate()) || self.is_congested()
    }

    /// Until the peer has timed our way, the other way stands for it. An uplink is often the narrower.
    fn timed_rate(&self) -> Rate {
        match self.told_kbit_s {
            0 => Rate::from(self.trains.kbit_s()) * KBIT_S / 2,
            told => Rate::from(told) * KBIT_S,
        }
    }

    /// Trains flatter a link that is shared or policed. Sending more than is delivered finds new room.
    fn rate(&self) -> Rate {
        let delivered = self.spans[0].best_delivery.max(self.spans[1].best_delivery);
        let timed = self.timed_rate();
        let rate = match (self.loss_until, self.queue_until) {
            (Some(_), _) => timed.clamp(delivered, delivered * 5 / 4),
            (None, Some(_)) => timed.clamp(delivered, delivered * 2),
            (None, None) if timed >= delivered => timed.max(delivered * 5 / 4),
            (None, None) => delivered * 2,
        };
        rate.min(Rate::from(MAX_KBIT_S) * KBIT_S)
    }

    /// From a packet's leaving to its acknowledgement, with no queue.
    fn lap(&self) -> Duration {
        self.shortest_round_trip + ACK_DELAY
    }

    pub fn window_bytes(&self) -> usize {
        bytes_in(self.lap(), self.rate()).clamp(self.least_window_bytes(), MAX_WINDOW_BYTES)
    }

    /// It may leave at once.
    fn least_window_bytes(&self) -> usize {
        let bytes = match self.told_kbit_s {
            _ if self.loss_until.is_some() => 0,
            0 => WINDOW_BYTES,
            _ => bytes_in(self.lap() + LONGEST_QUEUE, self.timed_rate()),
        };
        bytes.clamp(LEAST_WINDOW_BYTES, WINDOW_BYTES)
    }

    fn pace(&self) -> Rate {
        self.rate().max(rate_of(self.least_window_bytes() as u64 * 5 / 4, self.lap()))
    }

    /// When the next packet with data may leave.
    pub fn free_at(&self) -> Duration {
        let with_headers = self.least_window_bytes() * 6 / 5;
        self.paid_until.saturating_sub(BURST.max(time_of(with_headers, self.pace())))
    }

    pub fn advance_to(&mut self, now: Duration) {
        self.queue_until.take_if(|until| *until <= now);
        self.loss_until.take_if(|until| *until <= now);
        if self.span_ends <= now {
            let span = self.lap() * SPAN_ROUND_TRIPS;
            let last = if now < self.span_ends + span { self.spans[0] } else { Span::default() };
            (self.spans, self.span_ends) = ([Span::default(), last], now + span);
        }
    }

    /// The peer has moved to another network.
    pub fn start_over(&mut self, now: Duration) {
        let queue_until = Some(now + WARY_FOR);
        *self = Self { queue_until, ..Self::new(self.shortest_round_trip) };
    }

    pub fn note_arrival(&mut self, car: Car, bytes: usize, told_kbit_s: u16) {
        self.trains.note(car, bytes + IP_BYTES);
        self.told_kbit_s = told_kbit_s;
    }

    pub fn note_round_trip(&mut self, now: Duration, sample: Duration) {
        if !std::mem::replace(&mut self.has_round_trip, true) || sample < self.shortest_round_trip {
            self.shortest_round_trip = sample;
        } else if sample > self.shortest_round_trip + QUEUE {
            self.queue_until = Some(now + WARY_FOR);
        }
    }

    /// `bytes` were acknowledged in the `time` that one packet was under way.
    pub fn note_delivery(&mut self, bytes: u64, time: Duration) {
        let rate = rate_of(bytes, time.max(self.lap()));
        self.spans[0].best_delivery = self.spans[0].best_delivery.max(rate);
    }

    pub fn note_retry(&mut self, now: Duration) {
        self.spans[0].retries += 1;
        if self.spans.iter().all(|it| it.retries >= HEAVY_LOSS.max(it.sent / SENT_TO_LOST)) {
            self.loss_until = Some(now + WARY_FOR);
        }
    }

    pub fn note_sent(&mut self, now: Duration, bytes: usize) {
        self.paid_until = self.paid_until.max(now) + time_of(bytes, self.pace());
        self.spans[0].sent += 1;
    }
}
