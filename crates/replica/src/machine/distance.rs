//! How far away another replica is. An election takes round trips, so its clock must allow for them.

use serde::{Deserialize, Serialize};

/// The usual timeouts are enough up to this round trip.
const NEAR_TICKS: u64 = 10;
/// Past that, a round trip counts as this many ticks: a replica's turn to stand then comes a trip
/// after that of the one before it.
const ROUND_TRIP_COUNTS_AS: u64 = 4;
pub(super) const MAX_STRETCH: u64 = 10;
/// Longer than a stretched timeout. Followers hear each other only in elections.
const REMEMBERED_TICKS: u64 = 200;
/// Long round trips that end within this time of each other may have waited out the same stall.
const SPELL_TICKS: u64 = 10;
/// So many spells, each soon after the last, show a link that queues or loses packets.
const CONGESTED_SPELLS: u32 = 3;

/// Rides on every message.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Stamp {
    sent_tick: u64,
    /// The receiver's last `sent_tick`, plus the time since that arrived.
    echo: Option<u64>,
}

impl Stamp {
    /// Whether its sender had heard a message that was sent after this tick of the receiver's, or
    /// has counted past it since.
    pub fn is_after(self, tick: u64) -> bool {
        self.echo.is_some_and(|echo| echo > tick)
    }
}

/// To one run of one peer.
#[derive(Default)]
pub(super) struct Distance {
    /// Its last `sent_tick`, and when that arrived.
    heard: Option<(u64, u64)>,
    /// The last two round trips. One alone may have waited out a stall.
    round_trips: [u64; 2],
    /// Since this process began. A queue does not change it.
    least_round_trip: Option<u64>,
    delays: Delays,
}

/// A congested link is quick at times. A leader that fell at its next stall would send all its phones
/// dialling, and so keep it congested.
#[derive(Clone, Copy, Default)]
struct Delays {
    spells: u32,
    /// When the last spell began.
    at_tick: u64,
    /// The longest round trip, which each later spell shortens a little.
    longest: u64,
}

impl Delays {
    fn note(&mut self, round_trip: u64, now: u64) {
        if now - self.at_tick >= REMEMBERED_TICKS {
            *self = Self::default();
        }
        if now - self.at_tick >= SPELL_TICKS {
            let longest = self.longest.min(2 * MAX_STRETCH * ROUND_TRIP_COUNTS_AS) * 15 / 16;
            *self = Self { spells: self.spells.saturating_add(1), at_tick: now, longest };
        }
        self.longest = self.longest.max(round_trip);
    }

    fn longest(&self, now: u64) -> Option<u64> {
        let is_recent = now - self.at_tick < REMEMBERED_TICKS;
        (is_recent && self.spells >= CONGESTED_SPELLS).then_some(self.longest)
    }
}

impl Distance {
    pub fn stamp(&self, now: u64) -> Stamp {
        let echo = self.heard.map(|(sent, arrived)| sent.saturating_add(now - arrived));
        Stamp { sent_tick: now, echo }
    }

    pub fn hear(&mut self, Stamp { sent_tick, echo }: Stamp, now: u64) {
        // A message that others have overtaken says nothing of the distance now.
        if self.heard.is_some_and(|(latest, _)| sent_tick < latest) {
            return;
        }
        self.heard = Some((sent_tick, now));
        if let Some(echo) = echo {
            self.round_trips = [self.round_trips[1], now.saturating_sub(echo)];
            let least = self.least_round_trip.unwrap_or(u64::MAX);
            self.least_round_trip = Some(least.min(self.round_trips[1]));
            if self.round_trips[1] > NEAR_TICKS {
                self.delays.note(self.round_trips[1], now);
            }
        }
    }

    /// The next link crosses the same network.
    pub fn on_link_failed(&mut self) {
        let Self { delays, least_round_trip, .. } = *self;
        *self = Self { delays, least_round_trip, ..Self::default() };
    }

    pub fn least_round_trip(&self) -> u64 {
        self.least_round_trip.unwrap_or(0)
    }

    /// The election's clock counts one tick in this many.
    pub fn stretch(&self, now: u64) -> u64 {
        let is_recent = self.heard.is_some_and(|(_, arrived)| now - arrived < REMEMBERED_TICKS);
        let latest = is_recent.then(|| self.round_trips[0].min(self.round_trips[1]));
        match latest.max(self.delays.longest(now)) {
            Some(ticks) if ticks > NEAR_TICKS => {
                ticks.div_ceil(ROUND_TRIP_COUNTS_AS).min(MAX_STRETCH)
            }
            _ => 1,
        }
    }
}
