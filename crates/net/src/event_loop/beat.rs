//! Pacing work that costs much the same however much it carries.

use std::fs;
use std::time::{Duration, Instant};

use super::doze_until;

/// After a quiet spell this many more may come without waiting.
const SPARE: u32 = 4;
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// For each second that its thread runs, how long it waits for a core when a beat begins to grow,
/// and when that is longest. It waits half as long as it runs on a machine that is a quarter idle.
const WAITS: (f32, f32) = (0.7, 1.5);
const MOST_STRETCH: f32 = 2.0;
/// How far one look moves the beat, up and down. A longer beat frees the cores that would shorten it.
const STEPS: (f32, f32) = (0.6, 0.15);

/// While the machine is short of CPU its beats grow longer, so that each carries more.
pub struct Beat {
    shortest: Duration,
    stretch: f32,
    most_stretch: f32,
    next: Instant,
    looked_at: Instant,
    times: Option<CoreTimes>,
}

/// How long a thread has run, and how long it has waited for a core, in nanoseconds.
#[derive(Clone, Copy)]
struct CoreTimes {
    ran: u64,
    waited: u64,
}

impl CoreTimes {
    /// Only Linux tells.
    fn of_this_thread() -> Option<Self> {
        let text = fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut times = text.split(' ').map(str::parse);
        Some(Self { ran: times.next()?.ok()?, waited: times.next()?.ok()? })
    }
}

impl Beat {
    pub fn new(shortest: Duration) -> Self {
        Self { most_stretch: MOST_STRETCH, ..Self::fixed(shortest) }
    }

    /// For work that follows another beat.
    pub fn fixed(interval: Duration) -> Self {
        let now = Instant::now();
        Self {
            shortest: interval,
            stretch: 1.0,
            most_stretch: 1.0,
            next: now,
            looked_at: now,
            times: None,
        }
    }

    pub fn is_due(&self) -> bool {
        self.next <= Instant::now()
    }

    pub fn due_at(&self) -> Instant {
        self.next
    }

    pub fn take(&mut self) {
        let now = Instant::now();
        if self.most_stretch > 1.0 && now >= self.looked_at + LOOK_EVERY {
            self.looked_at = now;
            CoreTimes::of_this_thread().inspect(|&times| self.follow(times));
        }
        let interval = self.shortest.mul_f32(self.stretch);
        self.next = self.next.max(now - SPARE * interval) + interval;
    }

    fn follow(&mut self, now: CoreTimes) {
        let Some(last) = self.times.replace(now) else { return };
        let (ran, waited) =
            (now.ran.saturating_sub(last.ran), now.waited.saturating_sub(last.waited));
        let shortage = (waited as f32 / ran.max(1) as f32 - WAITS.0) / (WAITS.1 - WAITS.0);
        let wanted = 1.0 + (self.most_stretch - 1.0) * shortage.clamp(0.0, 1.0);
        let step = if wanted > self.stretch { STEPS.0 } else { STEPS.1 };
        self.stretch += (wanted - self.stretch) * step;
    }

    /// Serves sockets and timers meanwhile.
    pub async fn due_awake(&self) {
        if !self.is_due() {
            tokio::time::sleep_until(self.next.into()).await;
        }
    }

    /// See [`doze_until`].
    pub async fn due_asleep(&self) {
        doze_until(self.next).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_beat_grows_soon_while_its_thread_waits_for_cores_and_shrinks_slowly_afterwards() {
        let (mut beat, mut times) = (Beat::new(LOOK_EVERY), CoreTimes { ran: 0, waited: 0 });
        let mut stretch_after = |looks, waited| {
            for _ in 0..looks {
                times = CoreTimes { ran: times.ran + 100, waited: times.waited + waited };
                beat.follow(times);
            }
            (beat.stretch * 10.0).round() / 10.0
        };
        assert_eq!(stretch_after(10, 60), 1.0);
        assert_eq!([stretch_after(2, 500), stretch_after(50, 500)], [1.8, MOST_STRETCH]);
        assert_eq!([stretch_after(2, 0), stretch_after(30, 0)], [1.7, 1.0]);
    }
}
