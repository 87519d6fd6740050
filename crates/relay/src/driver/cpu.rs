//! How much CPU this process could have, and whether its logic waits for a core. Linux tells both.

use std::collections::VecDeque;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use rustix::thread::sched_getaffinity;
use rustix::time::{ClockId::ProcessCPUTime, clock_gettime};
use tallyfern_admin::Load;
use tokio::sync::watch;

/// The kernel counts idle time in hundredths of a second.
const SAMPLE_EVERY: Duration = Duration::from_millis(500);
/// The load is that over so many samples.
const LOAD_SAMPLES: usize = 10;
/// Of all time, the share for which a starved thread could run and does not.
const STARVED_SHARE: f64 = 0.2;
/// A leader has no use for more.
const USEFUL_CORES: f64 = 4.0;

/// The default is for a system that does not tell, and moves no leader.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Cpu {
    pub millicores: u32,
    pub is_starved: bool,
}

pub(super) struct CpuMeter {
    schedstat: PathBuf,
    /// The latest is last.
    samples: VecDeque<Sample>,
    read_at: Option<Instant>,
    cpu: Cpu,
    load: watch::Sender<Option<Load>>,
}

struct Sample {
    at: Instant,
    process: Duration,
    /// Of the logic's thread, on a core and in line for one.
    ran: Duration,
    waited: Duration,
    cores: Cores,
}

/// The totals of the cores that this process may use, in the kernel's ticks.
#[derive(Default)]
struct Cores {
    count: u32,
    idle: f64,
    busy: f64,
    /// By other tenants of the same hardware.
    stolen: f64,
}

impl CpuMeter {
    /// Call it on the logic's thread.
    pub fn new() -> Self {
        let schedstat = fs::canonicalize("/proc/thread-self/schedstat").unwrap_or_default();
        let (samples, read_at, cpu, load) = Default::default();
        Self { schedstat, samples, read_at, cpu, load }
    }

    /// It follows the calls of [`Self::read`].
    pub fn load(&self) -> watch::Receiver<Option<Load>> {
        self.load.subscribe()
    }

    pub fn read(&mut self) -> Cpu {
        if self.read_at.is_none_or(|at| at.elapsed() >= SAMPLE_EVERY) {
            let sample = self.sample();
            let both = sample.as_ref().zip(self.samples.back());
            self.cpu = both.and_then(|(now, last)| now.since(last)).unwrap_or_default();
            let both = sample.as_ref().zip(self.samples.front());
            self.load.send_replace(both.map(|(now, first)| now.load_since(first)));
            self.read_at = Some(Instant::now());
            self.samples.extend(sample);
            if self.samples.len() > LOAD_SAMPLES {
                self.samples.pop_front();
            }
        }
        self.cpu
    }

    fn sample(&self) -> Option<Sample> {
        let schedstat = fs::read_to_string(&self.schedstat).ok()?;
        let mut times = schedstat.split(' ').map(|ns| ns.parse().ok().map(Duration::from_nanos));
        let allowed = sched_getaffinity(None).ok()?;
        let is_allowed = |core| core < rustix::thread::CpuSet::MAX_CPU && allowed.is_set(core);
        Some(Sample {
            at: Instant::now(),
            process: clock_gettime(ProcessCPUTime).try_into().ok()?,
            ran: times.next()??,
            waited: times.next()??,
            cores: Cores::parse(&fs::read_to_string("/proc/stat").ok()?, is_allowed),
        })
    }
}

impl Sample {
    fn load_since(&self, first: &Self) -> Load {
        let percent = |share: f64| (share * 100.0).round().clamp(0.0, 100.0) as u8;
        let taken = |it: &Self| it.cores.busy + it.cores.stolen;
        let (taken, idle) = (taken(self) - taken(first), self.cores.idle - first.cores.idle);
        let logic = (self.ran + self.waited).saturating_sub(first.ran + first.waited);
        Load {
            logic_percent: percent(logic.div_duration_f64(self.at - first.at)),
            cores_percent: percent(taken / (taken + idle)),
        }
    }

    fn since(&self, last: &Self) -> Option<Cpu> {
        let (now, then, passed) = (&self.cores, &last.cores, self.at - last.at);
        let (idle, busy, stolen) =
            (now.idle - then.idle, now.busy - then.busy, now.stolen - then.stolen);
        let ticks_a_core = (idle + busy + stolen) / f64::from(now.count);
        (now.count == then.count && ticks_a_core > 0.0).then_some(())?;
        let share = |now: Duration, then| now.saturating_sub(then).div_duration_f64(passed);
        // A machine that does next to nothing says little of how much would be stolen.
        let speed = 1.0 - stolen / (busy + stolen).max(ticks_a_core / 2.0);
        let cores = share(self.process, last.process) + idle / ticks_a_core * speed;
        let stolen_from_logic = share(self.ran, last.ran) * (1.0 - speed) / speed.max(0.01);
        let is_starved = share(self.waited, last.waited) + stolen_from_logic >= STARVED_SHARE;
        Some(Cpu {
            millicores: (cores.min(USEFUL_CORES * speed) * 1000.0).round() as u32,
            is_starved,
        })
    }
}

impl Cores {
    fn parse(stat: &str, is_allowed: impl Fn(usize) -> bool) -> Self {
        let mut cores = Self::default();
        for line in stat.lines().filter_map(|line| line.strip_prefix("cpu")) {
            let numbers: Vec<f64> = line.split(' ').map_while(|it| it.parse().ok()).collect();
            if let [core, user, nice, system, idle, io_wait, irq, soft_irq, stolen, ..] =
                numbers[..]
                && is_allowed(core as usize)
            {
                cores.count += 1;
                cores.idle += idle + io_wait;
                cores.busy += user + nice + system + irq + soft_irq;
                cores.stolen += stolen;
            }
        }
        cores
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One second on eight cores that are alike, of which the process may use `allowed`.
    fn measured(
        allowed: usize,
        [busy, idle, stolen]: [u64; 3],
        ran_ms: u64,
        waited_ms: u64,
    ) -> (u32, bool) {
        let began = Instant::now();
        let sample = |seconds: u64| {
            let [busy, idle, stolen] = [busy, idle, stolen].map(|ticks| ticks * seconds);
            let line = |core| format!("cpu{core} {busy} 0 0 {idle} 0 0 0 {stolen} 0 0\n");
            let stat = format!(
                "cpu  1 2 3 4 5 6 7 8 9 0\n{}intr 7\n",
                String::from_iter((0..8).map(line))
            );
            let [at, ran, waited] =
                [1000, ran_ms, waited_ms].map(|ms| Duration::from_millis(ms * seconds));
            let cores = Cores::parse(&stat, |core| core < allowed);
            Sample { at: began + at, process: ran, ran, waited, cores }
        };
        let cpu = sample(2).since(&sample(1)).unwrap();
        (cpu.millicores, cpu.is_starved)
    }

    #[test]
    fn a_process_can_have_what_it_uses_and_what_is_idle_and_not_stolen() {
        assert_eq!(measured(1, [100, 0, 0], 200, 700), (200, true));
        assert_eq!(measured(8, [90, 10, 0], 900, 50), (1700, false));
        assert_eq!(measured(8, [20, 80, 0], 1000, 0), (4000, false));
        assert_eq!(measured(8, [15, 75, 10], 500, 0), (2400, true));
    }
}
