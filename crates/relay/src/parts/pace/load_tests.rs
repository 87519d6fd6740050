//! The brake at a relay that is short of CPU, or whose towers are.

use std::collections::VecDeque;

use super::brake::Brake;
use super::lateness::Level;
use super::load::Load;

/// A wake's work reaches its towers so long after its greeting.
const LAG_MS: usize = 1000;

#[derive(Default)]
struct Model {
    brake: Brake,
    load: Load,
    now_ms: u64,
    in_line: f64,
    on_the_way: VecDeque<f64>,
    at_towers: VecDeque<(u64, f64)>,
    longest_ms: u64,
    has_slow_turns: bool,
}

impl Model {
    /// Gives how many finish in a second, on average.
    fn run(&mut self, seconds: u64, arrivals: f64, capacity: f64) -> f64 {
        let mut finished = 0.0;
        for _ in 0..seconds * 1000 {
            self.now_ms += 1;
            self.in_line += arrivals / 1000.0;
            let backlog_ms = self.at_towers.front().map_or(0, |it| self.now_ms - it.0);
            self.longest_ms = self.longest_ms.max(backlog_ms);
            self.load.set_backlog(if backlog_ms < 100 { 0 } else { backlog_ms });
            self.has_slow_turns.then(|| self.load.on_slow_turn());
            self.brake.look(Level::Prompt, &self.load, self.in_line >= 1.0, self.now_ms);
            self.load.end_turn(self.now_ms);
            let mut started = 0.0;
            while self.in_line >= 1.0 && self.brake.free_at_us() <= self.now_ms * 1000 {
                self.brake.charge(0, self.now_ms);
                (started, self.in_line) = (started + 1.0, self.in_line - 1.0);
            }
            self.on_the_way.push_back(started);
            if self.on_the_way.len() > LAG_MS {
                let come = self.on_the_way.pop_front().filter(|&it| it > 0.0);
                self.at_towers.extend(come.map(|it| (self.now_ms, it)));
            }
            let mut time = capacity / 1000.0;
            while let Some((_, work)) = self.at_towers.front_mut().filter(|_| time > 0.0) {
                let done = work.min(time);
                (*work, time, finished) = (*work - done, time - done, finished + done);
                self.at_towers.pop_front_if(|it| it.1 <= 0.0);
            }
        }
        finished / seconds as f64
    }
}

#[test]
fn at_twice_the_capacity_towers_stay_busy_and_no_phone_has_to_turn_to_them() {
    for capacity in [30.0, 200.0, 2000.0] {
        let mut model = Model::default();
        model.run(20, 2.0 * capacity, 4.0 * capacity);
        assert!(model.run(40, 2.0 * capacity, capacity) >= 0.95 * capacity, "{capacity}");
        assert!(model.longest_ms < 2500, "{} ms at {capacity}", model.longest_ms);
    }
}

#[test]
fn the_line_is_gone_soon_after_the_towers_have_time_again() {
    let mut model = Model::default();
    model.run(20, 200.0, 400.0);
    model.run(20, 200.0, 100.0);
    assert!(model.in_line > 1500.0);
    model.run(12, 200.0, 1000.0);
    assert!(model.in_line < 1.0, "{}", model.in_line);
}

#[test]
fn slow_turns_leave_80_starts_a_second_and_the_rate_returns_while_phones_wait() {
    const IDLE_TOWERS: f64 = 1e6;
    let mut model = Model::default();
    model.run(10, 150.0, IDLE_TOWERS);
    model.has_slow_turns = true;
    model.run(10, 150.0, IDLE_TOWERS);
    let least = model.run(10, 150.0, IDLE_TOWERS);
    assert!((79.0..=81.0).contains(&least) && model.in_line > 1000.0, "{least}");
    model.has_slow_turns = false;
    let seconds_until = |model: &mut Model, is_reached: fn(&Model) -> bool| {
        (1..60).find(|_| (model.run(1, 150.0, IDLE_TOWERS), is_reached(model)).1).unwrap()
    };
    let has_old_rate = seconds_until(&mut model, |it| it.brake.rate() >= Some(150));
    let has_no_line = seconds_until(&mut model, |it| it.in_line < 1.0);
    assert!(has_old_rate <= 5 && has_no_line <= 6, "{has_old_rate} s and {has_no_line} s more");
}

#[test]
fn after_a_long_overload_work_starts_a_little_at_a_time() {
    let (mut brake, mut load) = (Brake::default(), Load::default());
    let mut starts_after = |turns_ms: std::ops::Range<u64>, is_overloaded: bool| {
        for now_ms in turns_ms.clone().step_by(100) {
            is_overloaded.then(|| load.on_overload());
            brake.look(Level::Prompt, &load, false, now_ms);
            load.end_turn(now_ms);
        }
        let now_ms = turns_ms.end;
        let start = || (brake.free_at_us() <= now_ms * 1000).then(|| brake.charge(0, now_ms));
        std::iter::from_fn(start).count()
    };
    assert_eq!(starts_after(1000..1100, false), 101);
    assert_eq!(starts_after(1100..1200, true), 101);
    assert_eq!(starts_after(1200..3000, true), 5);
    assert_eq!(starts_after(3000..9000, false), 101);
}

#[test]
fn one_stall_is_no_strain_and_a_lasting_overload_is_remembered() {
    let mut load = Load::default();
    let mut is_strained = |now_ms, is_overloaded: bool| {
        is_overloaded.then(|| load.on_overload());
        load.end_turn(now_ms);
        load.was_strained(now_ms)
    };
    assert!(!is_strained(5000, true) && !is_strained(5300, false));
    assert!(!is_strained(5600, true) && is_strained(5900, true));
    assert!(is_strained(15_000, false) && !is_strained(20_000, false));
}
