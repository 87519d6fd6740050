//! The fate of each packet on one wake's link.

use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::packet::Packet;
use crate::fleet::radio::Lane;
use crate::script::Link;

/// What may wait for its turn at the link's rate, in each direction.
const MAX_QUEUED_BYTES: usize = 64 * 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Way {
    Up,
    Down,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Fate {
    Arrives(Instant),
    Lost,
    /// It is UDP where that is blocked, too large, or one too many for the queue.
    Refused,
}

pub(super) struct Pipe {
    link: Link,
    opened: Instant,
    /// Up and down.
    halves: [Half; 2],
}

struct Half {
    lane: Lane,
    key: [u8; 32],
    packets: u64,
}

impl Half {
    /// From 0 to 1, and the same for the same `number`.
    fn draw(&self, number: u64) -> f64 {
        let mut dice = ChaCha8Rng::from_seed(self.key);
        dice.set_stream(number);
        dice.random()
    }
}

impl Pipe {
    /// The same `dice` lose the same packets, or fade at the same times after `now`.
    pub fn new(link: Link, mut dice: impl Rng, now: Instant) -> Self {
        let half = |()| Half { lane: Lane::new(now), key: dice.random(), packets: 0 };
        Self { link, opened: now, halves: [(); 2].map(half) }
    }

    pub fn change(&mut self, link: Link) {
        self.link = link;
    }

    pub fn carry(&mut self, way: Way, packet: &Packet, now: Instant) -> Fate {
        let (link, half) = (&self.link, &mut self.halves[way as usize]);
        if packet.size() > link.mtu
            || packet.is_udp() && !link.udp
            || half.lane.has_more_waiting(link, now, MAX_QUEUED_BYTES)
        {
            return Fate::Refused;
        }
        let arrival = half.lane.carry(link, now, packet.size().into());
        half.packets += 1;
        // Time is cut into spans of a fade's length, each of which is lost or kept whole.
        let number = match Duration::from_millis(link.fade_ms.into()) {
            Duration::ZERO => half.packets,
            fade => 1 + ((arrival - self.opened).div_duration_f64(fade) + half.draw(0)) as u64,
        };
        let is_lost = half.draw(number) * 100.0 < link.loss_percent;
        if is_lost { Fate::Lost } else { Fate::Arrives(arrival) }
    }
}
