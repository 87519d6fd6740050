//! A tower that is short of time gives new callers only a share of it.
//!
//! A phone whose claim is late dials its towers, which costs each far more than the claim does. Their
//! handshakes come ahead of all else, so they would make every other claim late too.

use std::sync::Mutex;
use std::time::Duration;

use rustix::time::{ClockId::ProcessCPUTime, clock_gettime};
use tokio::time::Instant;

use crate::Switchboard;

/// A caller costs about an eighth of this. So a tower with a whole core still takes 125 a second.
const CPU_FOR_A_CALLER: Duration = Duration::from_millis(8);
const BURST_CALLERS: u32 = 4;

#[derive(Default)]
pub struct Ration(Mutex<Option<Limit>>);

struct Limit {
    ends_at: Instant,
    /// By the process's CPU clock.
    free_at: Duration,
}

impl Switchboard {
    /// For so long, callers that begin with a datagram or a pipe get a small share of this process's
    /// CPU time, however urgent they are. The others get a receipt, and ask again some seconds later.
    pub fn ration_callers(&self, time: Duration) {
        self.post().ration.keep_until(Instant::now() + time);
    }
}

impl Ration {
    fn keep_until(&self, ends_at: Instant) {
        let limit = &mut *self.0.lock().expect("no holder panics");
        limit.get_or_insert(Limit { ends_at, free_at: Duration::ZERO }).ends_at = ends_at;
    }

    pub fn lets_in(&self, now: Instant) -> bool {
        self.lets_in_by(now, || clock_gettime(ProcessCPUTime).try_into().unwrap_or_default())
    }

    fn lets_in_by(&self, now: Instant, cpu_time: impl FnOnce() -> Duration) -> bool {
        let limit = &mut *self.0.lock().expect("no holder panics");
        limit.take_if(|it| it.ends_at <= now);
        let Some(Limit { free_at, .. }) = limit else { return true };
        let cpu_time = cpu_time();
        let has_turn = *free_at < cpu_time + BURST_CALLERS * CPU_FOR_A_CALLER;
        if has_turn {
            *free_at = cpu_time.max(*free_at) + CPU_FOR_A_CALLER;
        }
        has_turn
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn callers_get_in_as_the_process_gets_cpu_time_and_freely_once_the_ration_ends() {
        let (ration, start) = (Ration::default(), Instant::now());
        let let_in = |second: u32, cpu_share: f64| {
            let times =
                (second * 1000..(second + 1) * 1000).map(|ms| Duration::from_millis(ms.into()));
            times.filter(|&it| ration.lets_in_by(start + it, || it.mul_f64(cpu_share))).count()
        };
        assert_eq!(let_in(0, 0.04), 1000);
        ration.keep_until(start + Duration::from_secs(4));
        assert!((5..=10).contains(&let_in(1, 0.04)));
        assert!((125..=130).contains(&let_in(3, 1.0)));
        assert_eq!(let_in(4, 1.0), 1000);
    }
}
