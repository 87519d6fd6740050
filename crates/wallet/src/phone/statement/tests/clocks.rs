//! Wrong clocks and lying relays. Times are hours from `EVENING_MS`, and a block takes an hour.

use super::*;
use crate::records::calendar::{Calendar, ToldDate};
use crate::records::clocks::{Boot, Clocks};

const WEEK: i64 = 7 * 24;
const YEAR: i64 = 365 * 24;
/// 1970.
const RESET: i64 = -57 * YEAR;

struct Device {
    rig: Rig,
    hour: u32,
    booted: u32,
    fast_by: i64,
}

fn unix_ms(hour: i64) -> u64 {
    EVENING_MS.saturating_add_signed(hour * HOUR_MS.cast_signed())
}

impl Device {
    fn new() -> Self {
        Self { rig: Rig::new(), hour: 0, booted: 0, fast_by: 0 }
    }

    fn at(&mut self, hour: u32, fast_by: i64) -> &mut Self {
        (self.hour, self.fast_by) = (hour, fast_by);
        self
    }

    fn boot(&mut self) -> &mut Self {
        self.booted = self.hour;
        self
    }

    fn clocks(&self) -> Clocks {
        let boot =
            Boot::new(Some(self.booted.into()), u64::from(self.hour - self.booted) * HOUR_MS);
        Clocks::new(unix_ms(i64::from(self.hour) + self.fast_by), Some(boot))
    }

    fn date_ms(&self, hear: impl FnOnce(&mut Calendar)) -> u64 {
        self.rig.phone.store.check_date(self.clocks(), hear).unwrap().date_ms(self.clocks())
    }

    /// The greeting comes before the towers' height.
    fn hear(&mut self, lie: i64) -> &mut Self {
        let now = self.clocks();
        let told = ToldDate::new(unix_ms(i64::from(self.hour) + lie) / 1000, now).unwrap();
        for height in [None, Some(self.hour)] {
            self.date_ms(|it| it.hear(told, now, height, HOUR_MS));
        }
        self
    }

    fn sync(&mut self) -> &mut Self {
        self.hear(0)
    }

    fn book(&mut self, number: u8, stage: IncomingStage) -> &mut Self {
        let since_ms = self.date_ms(|_| {}).cast_signed() - EVENING_MS.cast_signed();
        store(&mut self.rig, since_ms / HOUR_MS.cast_signed(), number, stage, "");
        self
    }

    fn sell(&mut self, number: u8) -> &mut Self {
        self.book(number, IncomingStage::Pending)
    }

    /// The day's takings, and the amounts of its unplaced lines.
    fn day(&self, day: u8) -> (i64, Vec<i64>) {
        let it = statement_as_of(self.date_ms(|_| {}), &self.rig, [day; 2], "UTC");
        assert_eq!(it.to_csv(None).contains(",warning,"), !it.unplaced.is_empty());
        (it.total.money_in, it.unplaced.iter().map(|line| line.amount).collect())
    }

    fn takings<const N: usize>(&self, days: [u8; N]) -> [i64; N] {
        days.map(|day| statement(&self.rig, day, day, "UTC").total.money_in)
    }
}

#[test]
fn a_clock_that_is_always_wrong_dates_no_line() {
    for fast_by in [WEEK, -WEEK, -24, YEAR, RESET] {
        let mut it = Device::new();
        it.at(0, fast_by).sync().sell(10);
        it.at(24, fast_by).sell(20);
        it.at(48, fast_by).boot().sell(30);
        assert_eq!(it.takings([15, 16, 17]), [10, 20, 30], "{fast_by}");
    }
}

#[test]
fn a_clock_that_is_set_back_or_put_right_between_syncs_dates_no_line() {
    for (before, after) in [(0, -WEEK), (0, RESET), (WEEK, 0), (-WEEK, 0), (RESET, 0)] {
        let mut it = Device::new();
        it.at(0, before).sync().sell(10);
        it.at(24, after).sell(20);
        assert_eq!(it.takings([15, 16]), [10, 20], "{before} {after}");
    }
    let mut it = Device::new();
    it.at(0, RESET).sync().at(48, 0).boot().sell(30);
    assert_eq!(it.takings([17]), [30]);
}

#[test]
fn a_statement_has_what_a_clock_dated_that_was_fast_from_the_first_line() {
    let mut it = Device::new();
    it.at(0, 8 * 24).sell(50);
    it.at(24, 0).sync().sell(70);
    let closing = statement(&it.rig, 15, 16, "UTC").total.closing;
    assert_eq!(closing, 120, "the statement lacks the first sale");
}

#[test]
fn a_clock_that_was_a_week_ahead_dates_no_line_once_it_is_right() {
    let mut it = Device::new();
    it.sync().at(1, WEEK).sell(50);
    it.at(2, 0).sell(70);
    assert_eq!(it.takings([15, 22]), [120, 0]);
}

#[test]
fn what_a_fast_clock_has_dated_counts_for_good_on_the_day_when_it_was_put_right() {
    let mut it = Device::new();
    it.sync().sell(10);
    it.at(1, 190).boot().sell(50).book(10, IncomingStage::Lapsed);
    it.at(24, 0).sync().sell(70);
    it.at(216, 0).sync().sell(80);
    assert_eq!(figures(&statement(&it.rig, 16, 16, "UTC").total), [10, 120, 10, 120]);
    assert_eq!(figures(&statement(&it.rig, 23, 24, "UTC").total), [120, 80, 0, 200]);
}

#[test]
fn a_fast_clock_that_is_set_back_too_far_moves_no_true_line() {
    let mut it = Device::new();
    it.at(24, 0).sync().sell(10);
    [9000, -24, 0].into_iter().for_each(|fast_by| _ = it.at(24, fast_by).sync());
    assert_eq!(it.takings([16]), [10]);
}

#[test]
fn a_slow_clock_moves_no_line_that_a_true_one_has_dated() {
    let mut it = Device::new();
    for (day, fast_by, number) in [(0, 0, 10), (7, 0, 20), (8, 0, 30), (9, -72, 40), (10, 0, 50)] {
        it.at(day * 24, fast_by).boot().sync().sell(number);
    }
    assert_eq!(it.takings([22, 23, 24, 25]), [20, 30, 40, 50]);
}

#[test]
fn a_lying_relay_dates_no_line_once_it_has_agreed_with_the_clock() {
    for (fast_by, lie) in [(0, -24), (0, -YEAR), (0, 24), (0, YEAR), (-WEEK, -WEEK)] {
        let mut it = Device::new();
        it.sync().sell(10).at(24, 0).sell(20);
        it.at(72, fast_by).hear(lie).sell(30);
        assert_eq!(it.takings([15, 16, 17, 18]), [10, 20, 0, 30], "{lie}");
    }
}

#[test]
fn a_relays_word_alone_moves_two_days_of_lines_at_most() {
    let mut it = Device::new();
    (0..6).for_each(|day| _ = it.at(24 * u32::from(day), 0).sell(10 + day));
    it.hear(-YEAR).at(144, 0).sell(16);
    assert_eq!(it.takings([15, 16, 17, 18, 19, 20, 21]), [10, 11, 12, 13, 14, 15, 16]);
    (1..9).for_each(|days| _ = it.hear(-24 * days));
    assert_eq!(it.takings([15, 16, 17, 18, 21]), [10, 11, 12, 13 + 14 + 15 + 16, 0]);
}

#[test]
fn a_line_that_the_diary_dates_in_the_future_counts_from_the_restore() {
    let mut it = Device::new();
    it.sync().sell(20);
    let mut recalled = turn(10..11, &[]);
    recalled.recalled_ms.insert(10, unix_ms(YEAR));
    assert!(it.rig.phone.store.expect_future_lines(&recalled, unix_ms(0)).unwrap());
    write(&mut it.rig, 0, recalled, &[]);
    it.date_ms(|_| {});
    assert_eq!(it.takings([15]), [30]);
}

#[test]
fn a_statement_lists_what_a_clock_that_was_set_forward_has_dated_later() {
    for fast_by in [5, WEEK, YEAR] {
        let mut it = Device::new();
        it.sync().sell(10).at(1, fast_by).sell(50);
        assert_eq!(it.day(15), (10, vec![50]), "the clock is fast by {fast_by}");
        it.at(2, 0).boot().sell(70);
        assert_eq!(it.day(15), (10, vec![50, 70]), "it was put right after a reboot");
        assert_eq!(it.day(14), (0, vec![]), "that day was over before");
        assert_eq!(it.at(3, 0).sync().day(15), (130, vec![]));
    }
}

#[test]
fn a_line_stays_unplaced_though_its_wrong_date_has_passed() {
    let mut it = Device::new();
    it.sync().at(1, 24).sell(50);
    assert_eq!(it.at(72, 24).day(15), (0, vec![50]));
}

#[test]
fn a_day_that_a_checked_clock_has_ended_has_no_unplaced_line() {
    let mut it = Device::new();
    it.sync().sell(10).at(24, 0).sell(20).at(25, 0).boot().sell(30);
    assert_eq!([it.day(15), it.day(16)], [(10, vec![]), (50, vec![])]);
}

#[test]
fn the_history_has_a_line_that_was_set_back_where_the_statement_has_it() {
    let mut device = Device::new();
    device.sync().sell(10).at(1, WEEK).boot().sell(20).at(2, 0).sync().at(30, 0).sync().sell(30);
    let times = |hours: std::ops::Range<i64>| {
        let created_ms = unix_ms(hours.start)..unix_ms(hours.end);
        let page =
            crate::phone::Selection { before: None, limit: 9, created_ms, is_incoming: None };
        Vec::from_iter(
            device.rig.phone.store.select(&page).unwrap().iter().map(|it| it.created_ms()),
        )
    };
    assert_eq!(times(0..YEAR), [30, 2, 0].map(unix_ms));
    assert_eq!(times(1..3), [unix_ms(2)]);
    assert_eq!(times(3..YEAR), [unix_ms(30)]);
}
