//! The moments at which a fast clock was put right. What it had dated later counts from then.
//!
//! A clock that falls behind the history may also have gone wrong. A fast one has left a trace: the
//! history leaps forward by at least as much as the clock now goes back.

use serde::{Deserialize, Serialize};
use tallyfern_wire::codec;

use super::revisions::Dates;
use super::{Store, at};
use crate::phone::Error;

const PART: &str = "setbacks";
const SETBACKS_VERSION: u8 = 1;
/// The latest are kept.
const MAX_SETBACKS: usize = 1000;
const AROUND: &str = "WITH times (ms, number, place) AS (
        SELECT created_ms, number, 0 FROM payments
        UNION ALL SELECT created_ms, number, 0 FROM transfers
        UNION ALL SELECT revised_ms, 0, place FROM revisions)
    SELECT max(ms) FILTER (WHERE ms <= ?1),
        min(ms) FILTER (WHERE ms > ?1 AND (number > ?2 OR place > ?3)),
        max(number), max(place)
    FROM times";

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Setback {
    to_ms: u64,
    /// The last that the fast clock can have dated.
    line: u64,
    revision: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Setbacks(Vec<Setback>);

impl Setbacks {
    pub fn lines_time(&self, number: u64, dated_ms: u64) -> u64 {
        self.0.iter().filter(|it| number <= it.line).map(|it| it.to_ms).fold(dated_ms, u64::min)
    }

    pub fn revisions_time(&self, place: u64, dated_ms: u64) -> u64 {
        self.0.iter().filter(|it| place <= it.revision).map(|it| it.to_ms).fold(dated_ms, u64::min)
    }
}

impl Store {
    /// Also tells whether `clock_ms` shows one that is not stored yet.
    pub(super) fn setbacks_at(&self, clock_ms: u64) -> Result<(Setbacks, bool), Error> {
        let Setbacks(mut all) = self.optional_part(PART, SETBACKS_VERSION)?.unwrap_or_default();
        let last = all.last().copied().unwrap_or_default();
        let new = at(&self.path, || {
            let back_ms = Dates::read(&self.connection, clock_ms)?.set_back_ms();
            if back_ms == 0 {
                return Ok(None);
            }
            let values = (clock_ms, last.line, last.revision);
            let (before, after, line, revision): (Option<u64>, Option<u64>, _, _) =
                self.connection.query_row(AROUND, values, |row| row.try_into())?;
            let has_leapt =
                before.zip(after).is_some_and(|(before, after)| after - before >= back_ms);
            Ok(has_leapt.then_some(Setback { to_ms: clock_ms, line, revision }))
        })?;
        all.extend(new);
        all.drain(..all.len().saturating_sub(MAX_SETBACKS));
        Ok((Setbacks(all), new.is_some()))
    }

    /// Call it before a line is dated by `clock_ms`.
    pub(super) fn note_setback(&self, clock_ms: u64) -> Result<(), Error> {
        let (all, true) = self.setbacks_at(clock_ms)? else { return Ok(()) };
        self.transact(|it| it.put_part(PART, &codec::encode_versioned(SETBACKS_VERSION, &all)))
    }
}
