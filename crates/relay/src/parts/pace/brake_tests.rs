//! The brake with what it listens to, at a relay to which 200 callers come in each second.

use super::brake::Brake;
use super::lateness::{Delays, Lateness};
use super::load::Load;

const STEP_MS: u64 = 5;
const CALLERS: u64 = 1000 / STEP_MS;
const READ_EVERY_MS: u64 = 500;

/// What commits and reads take: the least, and the most that chance adds.
#[derive(Clone, Copy)]
struct Weather {
    commit_ms: (u64, u64),
    read_ms: (u64, u64),
    disks_ms: u64,
    towers_answer: bool,
}

const FAIR: Weather =
    Weather { commit_ms: (25, 10), read_ms: (0, 5), disks_ms: 0, towers_answer: true };
const NEVER: (u64, u64) = (1_000_000, 0);

#[derive(Default)]
struct Bench {
    brake: Brake,
    lateness: Lateness,
    now_ms: u64,
    in_line: u64,
    longest_line: u64,
    chance: u64,
    /// When each began, and its draw.
    commit: (u64, u64),
    read: (u64, u64),
    last_read_ms: u64,
}

impl Bench {
    fn warm() -> Self {
        let mut bench = Self::default();
        bench.run(20, FAIR);
        assert!(bench.brake.on_since_ms().is_none());
        bench
    }

    fn draw(&mut self) -> u64 {
        self.chance = self.chance.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (self.chance >> 33) % 1000
    }

    /// Gives how many have started in the last of these seconds.
    fn run(&mut self, seconds: u64, weather: Weather) -> u64 {
        let last_second = |bench: &mut Self| (0..CALLERS).map(|_| bench.step(weather)).sum();
        (0..seconds).fold(0, |_, _| last_second(self))
    }

    fn step(&mut self, weather: Weather) -> u64 {
        (self.now_ms, self.in_line) = (self.now_ms + STEP_MS, self.in_line + 1);
        let now_ms = self.now_ms;
        let is_over = |(began_ms, draw), (least_ms, more_ms)| {
            began_ms + least_ms + more_ms * draw / 1000 <= now_ms
        };
        if is_over(self.commit, weather.commit_ms) {
            self.lateness.on_commit(now_ms - self.commit.0, now_ms);
            self.commit = (now_ms, self.draw());
        }
        if is_over(self.read, weather.read_ms) {
            self.last_read_ms = (now_ms - self.read.0).min(weather.read_ms.0 + weather.read_ms.1);
            self.read = (now_ms + READ_EVERY_MS, self.draw());
        }
        if weather.towers_answer {
            self.lateness.on_towers_answered(now_ms);
        }
        let chain_ms = self.last_read_ms.max(now_ms.saturating_sub(self.read.0));
        let delays = Delays { way_ms: 0, disks_ms: weather.disks_ms, chain_ms };
        let level = self.lateness.look(now_ms - self.commit.0, delays, now_ms);
        self.brake.look(level, &Load::default(), self.in_line > 1, now_ms);
        let before = self.in_line;
        while self.in_line > 0 && self.brake.free_at_us() <= now_ms * 1000 {
            self.brake.charge(0, now_ms);
            self.in_line -= 1;
        }
        self.longest_line = self.longest_line.max(self.in_line);
        before - self.in_line
    }

    fn longest_wait_s(&self) -> u64 {
        self.longest_line / CALLERS
    }
}

#[test]
fn a_stall_stops_the_line_which_then_goes_on_gently_and_is_soon_gone() {
    let no_chain = Weather { read_ms: NEVER, towers_answer: false, ..FAIR };
    for stall in [Weather { commit_ms: NEVER, ..FAIR }, no_chain] {
        let mut bench = Bench::warm();
        assert_eq!(bench.run(12, stall), 2);
        assert!((CALLERS / 2..CALLERS).contains(&bench.run(1, FAIR)));
        bench.run(20, FAIR);
        assert!(bench.in_line == 0 && bench.brake.on_since_ms().is_none());
    }
}

#[test]
fn slow_disks_and_single_lost_packets_never_put_it_on() {
    let mut bench = Bench::warm();
    for _ in 0..20 {
        (0..280 / STEP_MS).for_each(|_| _ = bench.step(Weather { commit_ms: (275, 0), ..FAIR }));
        bench.run(1, FAIR);
    }
    bench.run(60, Weather { commit_ms: (400, 1600), disks_ms: 1000, ..FAIR });
    assert_eq!(bench.longest_line, 0);
}

#[test]
fn lateness_that_is_none_of_the_callers_making_holds_nobody_for_long() {
    let weathers = [
        Weather { commit_ms: (25, 150), ..FAIR },
        Weather { commit_ms: (25, 600), ..FAIR },
        Weather { commit_ms: (150, 10), ..FAIR },
        Weather { commit_ms: (400, 10), ..FAIR },
        Weather { commit_ms: (300, 300), ..FAIR },
        Weather { commit_ms: (1400, 10), ..FAIR },
        Weather { read_ms: (0, 300), ..FAIR },
        Weather { read_ms: (0, 1000), ..FAIR },
        Weather { read_ms: (0, 1900), ..FAIR },
        Weather { read_ms: (1000, 500), ..FAIR },
        Weather { read_ms: NEVER, ..FAIR },
        Weather { commit_ms: (25, 300), read_ms: (0, 1000), ..FAIR },
    ];
    for (number, weather) in weathers.into_iter().enumerate() {
        let mut bench = Bench::warm();
        bench.run(60, weather);
        let at_first = std::mem::take(&mut bench.longest_line) / CALLERS;
        bench.run(600, weather);
        let waits_s = (at_first, bench.longest_wait_s());
        assert!(waits_s.0 < 15 && waits_s.1 < 6, "{waits_s:?} in weather {number}");
    }
}

#[test]
fn jitter_that_begins_with_a_jam_is_soon_no_queue() {
    let mut bench = Bench::warm();
    bench.run(12, Weather { commit_ms: NEVER, ..FAIR });
    bench.run(40, Weather { commit_ms: (25, 80), read_ms: (0, 80), ..FAIR });
    assert!(bench.in_line == 0 && bench.brake.on_since_ms().is_none());
}

#[test]
fn a_standing_queue_is_not_taken_for_jitter() {
    let mut bench = Bench::warm();
    assert_eq!(bench.run(7, Weather { commit_ms: (250, 300), ..FAIR }), 2);
}

#[test]
fn a_long_jam_is_not_taken_for_the_way() {
    let mut bench = Bench::warm();
    bench.run(20, Weather { commit_ms: (700, 2300), ..FAIR });
    assert_eq!(bench.run(2, Weather { commit_ms: (500, 300), ..FAIR }), 2);
}

#[test]
fn a_new_leader_does_not_take_a_queue_for_its_way() {
    assert_eq!(Bench::default().run(3, Weather { commit_ms: (400, 10), ..FAIR }), 2);
}

#[test]
fn a_chain_that_is_slow_and_answers_never_puts_it_on() {
    let mut bench = Bench::warm();
    for read_ms in [(0, 1900), (0, 5), (1900, 0), (1000, 500)].repeat(3) {
        bench.run(10, Weather { read_ms, ..FAIR });
    }
    assert_eq!(bench.longest_line, 0);
}

#[test]
fn the_first_sign_of_a_queue_lowers_the_rate() {
    let mut bench = Bench::warm();
    bench.run(12, Weather { commit_ms: NEVER, ..FAIR });
    bench.run(5, FAIR);
    let free = bench.brake.rate().unwrap();
    bench.run(1, Weather { commit_ms: (100, 10), ..FAIR });
    assert!(bench.brake.rate().unwrap() < free * 9 / 10);
}

#[test]
fn a_queue_that_easing_does_not_end_holds_nobody_for_long() {
    let mut bench = Bench::warm();
    bench.run(2, Weather { commit_ms: NEVER, ..FAIR });
    bench.run(25, Weather { commit_ms: (100, 10), ..FAIR });
    assert!(bench.in_line == 0 && bench.longest_wait_s() < 6, "{}", bench.longest_wait_s());
}

#[test]
fn a_moments_stall_leaves_the_rate_as_it_was() {
    let mut bench = Bench::warm();
    (0..800 / STEP_MS).for_each(|_| _ = bench.step(Weather { commit_ms: NEVER, ..FAIR }));
    assert!(bench.brake.on_since_ms().is_some() && bench.run(1, FAIR) >= CALLERS * 9 / 10);
}

#[test]
fn a_new_leader_is_braked_at_the_rate_that_it_has_had() {
    let mut bench = Bench::default();
    bench.run(1, FAIR);
    bench.brake.put_on(bench.now_ms);
    assert!(u64::from(bench.brake.rate().unwrap()) >= CALLERS * 9 / 10);
}
