mod clocks;
mod first_lines;
mod long;

use super::*;
use crate::phone::store::Booked;
use crate::phone::tests::{Rig, turn};
use crate::phone::{Transfer, TransferStatus};
use crate::{Direction, IncomingStage, Turn};

/// 2027-01-15 at 20:00 UTC, which is 23:00 in Nairobi.
const EVENING_MS: u64 = 1_800_043_200_000;
const HOUR_MS: u64 = 3_600_000;

/// A payment whose amount is its number.
fn store(rig: &mut Rig, hours: i64, number: u8, stage: IncomingStage, memo: &str) {
    let finished = Vec::from_iter((stage != IncomingStage::Pending).then_some(number));
    let mut turn = turn(number..number + 1, &finished);
    let Direction::Incoming(got) = &mut turn.payments[0].direction else { unreachable!() };
    (got.stage, got.memo) = (stage, memo.into());
    write(rig, hours, turn, &[]);
}

fn write(rig: &mut Rig, hours: i64, mut turn: Turn, transfers: &[Transfer]) {
    let now_ms = EVENING_MS.saturating_add_signed(hours * HOUR_MS.cast_signed());
    rig.phone.store.revise(&mut turn, transfers, now_ms).unwrap();
    rig.phone.store.write(&turn, &Booked { books: None, transfers }, now_ms).unwrap();
}

fn statement(rig: &Rig, first: u8, last: u8, zone: &str) -> Statement {
    statement_as_of(EVENING_MS + 1000 * HOUR_MS, rig, [first, last], zone)
}

fn statement_as_of(today_ms: u64, rig: &Rig, days: [u8; 2], zone: &str) -> Statement {
    let [first, last] = days.map(|day| format!("2027-01-{day}"));
    let period = Period::as_of(today_ms, Some(&first), Some(&last), Some(zone));
    rig.phone.store.statement(&period.unwrap()).unwrap()
}

fn figures(it: &Subtotal) -> [i64; 4] {
    [it.opening, it.money_in, it.money_out, it.closing]
}

#[test]
fn a_day_that_is_over_keeps_its_figures_when_one_of_its_lines_changes() {
    let mut rig = Rig::new();
    store(&mut rig, 0, 50, IncomingStage::Pending, "");
    store(&mut rig, 0, 70, IncomingStage::Pending, "");
    let printed = statement(&rig, 15, 15, "+03:00").to_csv(None);
    store(&mut rig, 2, 50, IncomingStage::Lapsed, "");
    assert_eq!(statement(&rig, 15, 15, "+03:00").to_csv(None), printed);

    let both = statement(&rig, 14, 17, "+03:00");
    assert_eq!(Vec::from_iter(both.days.iter().map(figures)), [[0, 120, 0, 120], [120, 0, 50, 70]]);
    assert_eq!(figures(&both.total), [0, 120, 50, 70]);
    let second = statement(&rig, 16, 16, "+03:00");
    assert!(matches!(&second.lines[..], [it] if it.is_revision && it.status == "lapsed"));
    assert_eq!(figures(&statement(&rig, 15, 15, "UTC").total), [0, 70, 0, 70]);
    assert_eq!(figures(&statement(&rig, 20, 21, "UTC").total), [70, 0, 0, 70]);

    store(&mut rig, -100, 70, IncomingStage::Lapsed, "");
    assert_eq!(figures(&statement(&rig, 10, 14, "UTC").total), [0; 4], "the clock went back");
}

fn sell_with_a_clock_that_is_back(hours: i64) {
    let mut rig = Rig::new();
    store(&mut rig, 0, 50, IncomingStage::Pending, "");
    store(&mut rig, 24, 60, IncomingStage::Pending, "");
    let printed = statement(&rig, 15, 15, "UTC").to_csv(None);
    store(&mut rig, 25 - hours, 70, IncomingStage::Pending, "");
    assert_eq!(statement(&rig, 15, 15, "UTC").to_csv(None), printed, "a past day has changed");
    assert_eq!(figures(&statement(&rig, 16, 16, "UTC").total), [50, 130, 0, 180]);
}

#[test]
fn a_clock_that_a_flat_battery_has_reset_changes_no_past_day() {
    [57, 27, 4].into_iter().for_each(|years| sell_with_a_clock_that_is_back(years * 365 * 24));
}

#[test]
fn a_clock_that_is_a_day_behind_changes_no_past_day() {
    sell_with_a_clock_that_is_back(24);
}

#[test]
fn a_clock_that_is_a_week_behind_changes_no_past_day() {
    sell_with_a_clock_that_is_back(7 * 24);
}

#[test]
fn a_line_that_came_to_nothing_and_comes_back_changes_no_past_day() {
    let mut rig = Rig::new();
    for (hours, amount) in [(0, 500), (1, 0), (24, 7), (48, 0)] {
        let status = TransferStatus::Corrected;
        let line = Transfer { amount, ..Transfer::new(9, status) };
        write(&mut rig, hours, turn(1..2, &[]), &[line]);
        assert_eq!(statement(&rig, 15, 15, "UTC").total.money_in, 1 + 500 * i64::from(hours == 0));
    }
    assert_eq!(statement(&rig, 16, 16, "UTC").total.money_in, 7);
}

#[test]
fn a_restore_across_midnight_leaves_no_trace_in_either_day() {
    for found in [0, 40] {
        let mut rig = Rig::new();
        store(&mut rig, 0, 50, IncomingStage::Pending, "");
        for (hours, amount) in [(1, -1_000_000), (24, 300), (25, found)] {
            let status = TransferStatus::BroughtForward;
            let line = Transfer { amount, ..Transfer::new(90, status) };
            write(&mut rig, hours, turn(50..51, &[]), &[line]);
        }
        let both = statement(&rig, 15, 16, "UTC");
        let days = Vec::from_iter(both.days.iter().map(|it| (it.money_in, it.money_out)));
        assert_eq!(days, [(50 + found, 0)]);
    }
}

#[test]
fn a_memo_stays_text_in_a_spreadsheet_and_amounts_name_their_unit() {
    let mut rig = Rig::new();
    for (number, memo) in (5..).zip(["=1+1", "007", "a;=cmd()", "\"\n@x,-1"]) {
        store(&mut rig, 0, number, IncomingStage::Pending, memo);
    }
    let sheet = statement(&rig, 15, 15, "UTC").to_csv(Some(&"KES:2".parse().unwrap()));
    let mut reader = csv::Reader::from_reader(sheet.as_bytes());
    assert_eq!(&reader.headers().unwrap()[3], "amount (KES)");
    let rows = Vec::from_iter(reader.records().map(Result::unwrap).filter(|it| &it[1] == "line"));
    assert_eq!((rows.len(), &rows[0][3], sheet.lines().count()), (4, "0.05", 8));
    assert!(rows.iter().all(|row| row[14].starts_with('"')) && !sheet.contains(";="));
}

#[test]
fn a_date_or_a_zone_that_leaves_a_doubt_is_refused() {
    for date in ["01/02/2027", "27-01-02", "2027-02-30", "2027-01-02T10:00", ""] {
        assert_eq!(
            Period::as_of(EVENING_MS, None, Some(date), None).unwrap_err(),
            PeriodError::Date
        );
    }
    for zone in ["UTC+3", "EAT-3", "Mars/Olympus", "3", ""] {
        assert_eq!(
            Period::as_of(EVENING_MS, None, None, Some(zone)).unwrap_err(),
            PeriodError::Zone,
            "{zone}"
        );
    }
    let backwards = Period::as_of(EVENING_MS, Some("2027-01-02"), Some("2027-01-01"), None);
    assert_eq!(backwards.unwrap_err(), PeriodError::Backwards);
}
