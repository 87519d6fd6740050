//! The round trip of a link, from pings that its far end answers with no help from its owner.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

pub const PING_EVERY: Duration = Duration::from_secs(1);
const SLOW: Duration = Duration::from_millis(250);

pub struct Stopwatch {
    ping_every: Duration,
    times: Mutex<Times>,
    started: Notify,
}

#[derive(Default)]
struct Times {
    pinged: Option<Instant>,
    heard: Option<Instant>,
    is_awaited: bool,
    round_trips: [Duration; 2],
}

impl Stopwatch {
    pub fn new(ping_every: Duration) -> Self {
        Self { ping_every, times: Mutex::default(), started: Notify::new() }
    }

    fn times(&self) -> MutexGuard<'_, Times> {
        self.times.lock().expect("no holder panics")
    }

    /// Tells whether to ping now.
    pub fn start(&self) -> bool {
        let mut times = self.times();
        let is_due = !times.is_awaited
            && times.pinged.is_none_or(|at| at.elapsed() >= self.ping_every * 3 / 4);
        if is_due {
            (times.pinged, times.is_awaited) = (Some(Instant::now()), true);
            self.started.notify_one();
        }
        is_due
    }

    pub fn is_running(&self) -> bool {
        self.times().is_awaited
    }

    /// Returns at once if a ping has left since the last call.
    pub async fn next_ping(&self) {
        self.started.notified().await;
    }

    pub fn stop(&self) {
        self.stop_at(Duration::MAX);
    }

    /// For an answer that has waited at the far end, and so took less than the time since its ping.
    pub fn stop_at(&self, round_trip: Duration) {
        let mut times = self.times();
        if let Some(took) = times.waited().map(|it| it.min(round_trip)) {
            (times.round_trips, times.is_awaited) = ([times.round_trips[1], took], false);
        }
    }

    /// For any bytes that come.
    pub fn note_life(&self) {
        self.times().heard = Some(Instant::now());
    }

    pub fn silence(&self) -> Duration {
        self.times().heard.map_or(Duration::ZERO, |at| at.elapsed())
    }

    /// Whether a ping seems lost, though the far end's own bytes may still come.
    pub fn is_unanswered(&self) -> bool {
        self.times().waited() > Some(3 * PING_EVERY)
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
