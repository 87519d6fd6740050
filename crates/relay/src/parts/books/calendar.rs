//! The day that the books are open for. One wrong clock of three moves it neither way.

use tallyfern_admin::Day;

/// `open` is the day so far, or 0 in new books. An only replica has no `mates`, and a mate that
/// is cut off has no date.
pub(super) fn open_day(open: Day, own: Day, mates: Option<[Option<Day>; 2]>) -> Day {
    let day = match mates {
        Some([Some(one), Some(other)]) => own.clamp(one.min(other), one.max(other)),
        // A clock that is before the open day is the wrong one. Otherwise the later may be, and a
        // day that it opened could never be taken back.
        Some([Some(mate), None] | [None, Some(mate)]) if own.min(mate) < open => own.max(mate),
        Some([Some(mate), None] | [None, Some(mate)]) => own.min(mate),
        Some([None, None]) if open > 0 => open,
        Some([None, None]) | None => own,
    };
    day.max(open)
}

/// The latest day that can have begun, if a mate's clock bears the leader's out. A row past it was
/// opened by a fast clock.
pub(super) fn latest_begun(own: Day, mates: Option<[Option<Day>; 2]>) -> Option<Day> {
    mates?.into_iter().flatten().max().map(|mate| mate.max(own))
}

#[cfg(test)]
mod tests {
    use super::open_day;

    #[test]
    fn with_a_mate_down_a_wrong_clock_neither_reopens_nor_skips_a_day() {
        assert_eq!(open_day(10, 8, Some([Some(11), None])), 11);
        assert_eq!(open_day(10, 400, Some([None, Some(10)])), 10);
        assert_eq!(open_day(10, 400, Some([None, None])), 10);
        assert_eq!(open_day(10, 8, None), 10);
    }
}
