//! The round trip of a link, from pings that its far end answers with no help from its owner.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

pub const PING_EVERY: Duration = Duration::from_secs(1);
const SLOW: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Stopwatch(Mutex<Times>);

#[derive(Default)]
struct Times {
    pinged: Option<Instant>,
    heard: Option<Instant>,
    is_awaited: bool,
    round_trips: [Duration; 2],
}

impl Stopwatch {
    fn times(&self) -> MutexGuard<'_, Times> {
        self.0.lock().expect("no holder panics")
    }

    /// Tells whether to ping now.
    pub fn start(&self) -> bool {
        let mut times = self.times();
        let is_due =
            !times.is_awaited && times.pinged.is_none_or(|at| at.elapsed() >= PING_EVERY * 3 / 4);
        if is_due {
            (times.pinged, times.is_awaited) = (Some(Instant::now()), true);
        }
        is_due
    }

    pub fn stop(&self) {
        let mut times = self.times();
        if let Some(waited) = times.waited() {
            (times.round_trips, times.is_awaited) = ([times.round_trips[1], waited], false);
        }
    }

    /// For any bytes that come.
    pub fn note_life(&self) {
        self.times().heard = Some(Instant::now());
    }

    pub fn silence(&self) -> Duration {
        self.times().heard.map_or(Duration::ZERO, |at| at.elapsed())
    }

    /// It takes two slow answers in a row, or one that is very late.
    pub fn is_slow(&self) -> bool {
        let times = self.times();
        let ([before, last], waited) = (times.round_trips, times.waited().unwrap_or_default());
        waited > PING_EVERY || last.min(before.max(waited)) > SLOW
    }
}

impl Times {
    fn waited(&self) -> Option<Duration> {
        self.pinged.filter(|_| self.is_awaited).map(|at| at.elapsed())
    }
}
