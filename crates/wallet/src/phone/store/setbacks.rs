//! The history's date, and the moments at which it showed earlier lines to be in the future. Those
//! lines count from then.

use rusqlite::{Connection, OptionalExtension};
use serde::{Deserialize, Serialize};
use tallyfern_wire::upgrade::{self, Format, Layout};

use super::{Store, at};
use crate::phone::{Error, Problem, clock};
use crate::records::calendar::Calendar;
use crate::records::clocks::{CLOCK_SLACK_MS, Clocks};
use crate::{Turn, Wallet};

const PART: &str = "setbacks";
const SETBACKS: Format = Format::new(&[(1, Layout::Of080), (2, Layout::Current)]);
/// The latest are kept.
const MAX_SETBACKS: usize = 1000;
/// Two dates that were both believed differ by no more.
const AHEAD_MS: u64 = 2 * CLOCK_SLACK_MS;
/// A relay's word alone moves lines that span no more.
pub(super) const MOST_MOVED_MS: u64 = 2 * 86_400_000;
/// Each table with its key and its date.
const DATED: [[&str; 3]; 3] = [
    ["payments", "number", "created_ms"],
    ["transfers", "number", "created_ms"],
    ["revisions", "place", "revised_ms"],
];
const LAST_ROWS: &str = "SELECT
    max((SELECT ifnull(max(number), 0) FROM payments), (SELECT ifnull(max(number), 0) FROM transfers)),
    (SELECT ifnull(max(place), 0) FROM revisions)";

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Setback {
    to_ms: u64,
    /// The last that the fast clock can have dated.
    line: u64,
    revision: u64,
}

/// How 0.8.0 compared the clock with the chain.
type Spell = upgrade::DroppedSince08<Option<(u64, u64, u64)>>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Setbacks {
    all: Vec<Setback>,
    _spells: (Spell, Spell, upgrade::DroppedSince08<u64>),
    #[serde(with = "upgrade::added_since_0_8")]
    calendar: Calendar,
    /// No line is dated after the last ones. A restore or an earlier release can leave some that are.
    #[serde(with = "upgrade::added_since_0_8")]
    is_in_order: bool,
    /// While only the wall clock dates lines: the last date that had more behind it.
    #[serde(with = "upgrade::added_since_0_8")]
    unchecked_since_ms: Option<u64>,
}

impl Setbacks {
    pub fn lines_time(&self, number: u64, dated_ms: u64) -> u64 {
        self.all.iter().filter(|it| number <= it.line).map(|it| it.to_ms).fold(dated_ms, u64::min)
    }

    /// The lines with lower numbers have been set back to before `at_ms`.
    pub fn lines_before(&self, at_ms: u64) -> u64 {
        self.all.iter().filter(|it| it.to_ms < at_ms).map(|it| it.line + 1).max().unwrap_or(0)
    }

    pub fn revisions_time(&self, place: u64, dated_ms: u64) -> u64 {
        self.all
            .iter()
            .filter(|it| place <= it.revision)
            .map(|it| it.to_ms)
            .fold(dated_ms, u64::min)
    }

    fn rows_time(&self, table: &str, (key, dated_ms): (u64, u64)) -> u64 {
        let time = if table == "revisions" { Self::revisions_time } else { Self::lines_time };
        time(self, key, dated_ms)
    }

    /// From when the last line or revision counts.
    pub fn last_time(&self, connection: &Connection) -> Result<u64, Problem> {
        DATED.iter().try_fold(0, |latest, [table, key, date]| {
            let query = format!("SELECT {key}, {date} FROM {table} ORDER BY {key} DESC LIMIT 1");
            let row = connection.prepare_cached(&query)?.query_row([], |it| it.try_into());
            Ok(row.optional()?.map_or(latest, |it| self.rows_time(table, it).max(latest)))
        })
    }

    /// If any line counts from after `after_ms`, the time that those which were dated so span. It
    /// takes in lines that have been set back, or a relay could move all by small steps.
    fn span_after(&self, connection: &Connection, after_ms: u64) -> Result<Option<u64>, Problem> {
        let (mut first_ms, mut last_ms, mut is_any_ahead) = (u64::MAX, 0, false);
        for [table, key, date] in DATED {
            let query = format!("SELECT {key}, {date} FROM {table} WHERE {date} > ?");
            for row in connection.prepare(&query)?.query_map([after_ms], |it| it.try_into())? {
                let row: (u64, u64) = row?;
                (first_ms, last_ms) = (first_ms.min(row.1), last_ms.max(row.1));
                is_any_ahead |= self.rows_time(table, row) > after_ms;
            }
        }
        Ok(is_any_ahead.then(|| last_ms - first_ms))
    }

    fn note_unchecked_clock(&mut self, rows: &Connection, now: Clocks) -> Result<(), Problem> {
        if self.calendar.measured_date_ms(now).is_some() {
            self.unchecked_since_ms = None;
        } else if self.unchecked_since_ms.is_none() {
            let last_ms = Some(self.last_time(rows)?).filter(|&it| it > 0);
            self.unchecked_since_ms = last_ms.max(self.calendar.earliest_ms(now));
        }
        Ok(())
    }

    fn set_future_lines_back(
        &mut self,
        connection: &Connection,
        now: Clocks,
    ) -> Result<(), Problem> {
        let Some(to_ms) = self.calendar.measured_date_ms(now) else { return Ok(()) };
        if self.is_in_order && self.last_time(connection)? <= to_ms + AHEAD_MS {
            return Ok(());
        }
        if let Some(span_ms) = self.span_after(connection, to_ms + AHEAD_MS)? {
            if span_ms > MOST_MOVED_MS && !self.calendar.is_borne_out(now) {
                self.calendar.disbelieve();
                return Ok(());
            }
            let (line, revision) = connection.query_row(LAST_ROWS, [], |row| row.try_into())?;
            self.all.push(Setback { to_ms, line, revision });
            self.all.drain(..self.all.len().saturating_sub(MAX_SETBACKS));
        }
        self.is_in_order = true;
        Ok(())
    }
}

impl Store {
    pub(super) fn setbacks(&self) -> Result<Setbacks, Problem> {
        Ok(self.read_part(PART, |it| SETBACKS.decode(it))?.unwrap_or_default())
    }

    /// A damaged row must not keep the user from the wallet's balance or words.
    pub(super) fn tell_time(&self, wallet: &mut Wallet) {
        let (now, context) = (clock::read(), &mut wallet.parts.context);
        context.set_time(now.unix_ms());
        now.boot().into_iter().for_each(|boot| context.set_boot(now.unix_ms(), boot));
        context.set_calendar(self.setbacks().unwrap_or_default().calendar);
        context.set_last_line(self.unchecked_line_ms(context.calendar(), now).unwrap_or(0));
    }

    /// The last line's date, which a date that is not measured may lag behind. Otherwise 0.
    pub(in crate::phone) fn unchecked_line_ms(
        &self,
        calendar: Calendar,
        now: Clocks,
    ) -> Result<u64, Error> {
        match calendar.is_in_doubt(now) {
            true => at(&self.path, || self.setbacks()?.last_time(&self.connection)),
            false => Ok(0),
        }
    }

    pub(in crate::phone) fn calendar(&self) -> Result<Calendar, Error> {
        at(&self.path, || Ok(self.setbacks()?.calendar))
    }

    /// A line that is dated after this may be from any time since.
    pub(in crate::phone) fn unchecked_since_ms(&self) -> Result<Option<u64>, Error> {
        at(&self.path, || Ok(self.setbacks()?.unchecked_since_ms))
    }

    /// Lets `hear` change the calendar, and sets back what that shows to be in the future.
    pub(in crate::phone) fn check_date(
        &self,
        now: Clocks,
        hear: impl FnOnce(&mut Calendar),
    ) -> Result<Calendar, Error> {
        self.change_setbacks(|setbacks| {
            hear(&mut setbacks.calendar);
            setbacks.set_future_lines_back(&self.connection, now)?;
            setbacks.note_unchecked_clock(&self.connection, now)?;
            Ok(setbacks.calendar)
        })
    }

    /// Call it before `turn` is written. If the diary has dated a line of it after `date_ms`, it
    /// gives true, and has the next check look at all lines.
    pub(in crate::phone) fn expect_future_lines(
        &self,
        turn: &Turn,
        date_ms: u64,
    ) -> Result<bool, Error> {
        let revised = turn.revisions.iter().map(|it| it.revised_ms);
        if turn.recalled_ms.values().copied().chain(revised).all(|it| it <= date_ms + AHEAD_MS) {
            return Ok(false);
        }
        self.change_setbacks(|setbacks| {
            setbacks.is_in_order = false;
            Ok(true)
        })
    }

    fn change_setbacks<T>(
        &self,
        change: impl FnOnce(&mut Setbacks) -> Result<T, Problem>,
    ) -> Result<T, Error> {
        let mut setbacks = at(&self.path, || self.setbacks())?;
        let before = SETBACKS.encode(&setbacks);
        let answer = at(&self.path, || change(&mut setbacks))?;
        match SETBACKS.encode(&setbacks) {
            after if after == before => Ok(answer),
            after => self.transact(|it| it.put_part(PART, &after)).map(|()| answer),
        }
    }
}
