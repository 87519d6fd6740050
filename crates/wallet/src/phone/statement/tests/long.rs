//! A past day of a long history.

use super::*;
use crate::Payment;
use crate::phone::tests::bytes_read;

/// Each is for 1.
fn sell(rig: &mut Rig, hours: i64, numbers: std::ops::Range<u64>, stage: IncomingStage) {
    let mut line = turn(1..2, &[1]).payments.remove(0);
    let Direction::Incoming(got) = &mut line.direction else { unreachable!() };
    got.stage = stage;
    let payments = numbers.map(|number| Payment { number, ..line.clone() }).collect();
    write(rig, hours, Turn { payments, ..Turn::default() }, &[]);
}

#[test]
fn it_reads_little_of_what_came_after() {
    let mut rig = Rig::new();
    sell(&mut rig, 0, 0..300, IncomingStage::Received);
    let [short, long] = [300..2100, 2100..20_500].map(|numbers| {
        sell(&mut rig, 48, numbers, IncomingStage::Received);
        let store = rig.phone.store.reader().unwrap();
        let day = Period::as_of(u64::from(u32::MAX) * 1000, None, Some("2027-01-16"), Some("UTC"));
        let before = bytes_read();
        assert!(store.statement(&day.unwrap()).unwrap().lines.is_empty());
        bytes_read() - before
    });
    assert!(long < 2 * short, "{short} and {long} bytes");
}

#[test]
fn its_figures_are_those_of_a_reading_of_every_line() {
    let mut rig = Rig::new();
    let check = |rig: &Rig| {
        let whole = statement(rig, 14, 31, "UTC");
        for day in &whole.days {
            let date = day.first_day[8..].parse().unwrap();
            assert_eq!(&statement(rig, date, date, "UTC").total, day);
        }
        whole.days.len()
    };
    for day in 0..4 {
        sell(
            &mut rig,
            24 * day,
            (700 * day as u64)..(700 * day as u64 + 700),
            IncomingStage::Received,
        );
    }
    assert_eq!(check(&rig), 4);
    // Lines of runs that have their sums change, and those runs are summed up again.
    for (day, numbers) in [(4, 1000..1010), (5, 1500..1540), (6, 2300..2400)] {
        sell(&mut rig, 24 * day, numbers, IncomingStage::Lapsed);
        assert_eq!(check(&rig), day as usize + 1);
    }
    rig.sql("DELETE FROM payments WHERE number = 2000; UPDATE sums SET body = x'00' WHERE run = 6");
    rig.sql("UPDATE payments SET created_ms = created_ms - 86400000 WHERE number = 1100");
    check(&rig);
}
