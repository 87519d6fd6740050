//! The moments at which a fast clock was put right. What it had dated later counts from then.
//!
//! A clock that goes back may also have gone wrong, and only the chain can tell. A height with the
//! time at which it was heard dates the chain's first block. A true clock keeps that date steady.

use serde::{Deserialize, Serialize};
use tallyfern_wire::upgrade::{Format, Layout};

use super::{Store, at};
use crate::parts::payer::early::LastHeight;
use crate::phone::Error;

const PART: &str = "setbacks";
const SETBACKS: Format = Format::new(&[(1, Layout::Of080), (2, Layout::Current)]);
/// The latest are kept.
const MAX_SETBACKS: usize = 1000;
/// The chain may have stood still for this long between two syncs.
const STEADY_MS: u64 = 2 * 86_400_000;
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

/// A time for which the clock has kept pace with the chain.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Spell {
    first_block_ms: u64,
    /// In the chain's time.
    from_ms: u64,
    until_ms: u64,
}

impl Spell {
    fn length_ms(self) -> u64 {
        self.until_ms.saturating_sub(self.from_ms)
    }

    fn joined(self, next: Self) -> Option<Self> {
        let is_steady = self.first_block_ms.abs_diff(next.first_block_ms) <= STEADY_MS;
        is_steady.then_some(Self { from_ms: self.from_ms, ..next })
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Setbacks {
    all: Vec<Setback>,
    /// The longest spell, which counts as the true one.
    usual: Option<Spell>,
    /// The current one, if it is another.
    odd: Option<Spell>,
    /// The latest time that the usual spell has shown. A clock may be set back too far.
    true_ms: u64,
}

impl Setbacks {
    pub fn lines_time(&self, number: u64, dated_ms: u64) -> u64 {
        self.all.iter().filter(|it| number <= it.line).map(|it| it.to_ms).fold(dated_ms, u64::min)
    }

    pub fn revisions_time(&self, place: u64, dated_ms: u64) -> u64 {
        self.all
            .iter()
            .filter(|it| place <= it.revision)
            .map(|it| it.to_ms)
            .fold(dated_ms, u64::min)
    }

    /// Tells whether a fast clock has been put right.
    fn hear(&mut self, now: Spell) -> bool {
        let (usual, odd) = (*self.usual.get_or_insert(now), self.odd.take());
        if let Some(usual) = usual.joined(now) {
            self.usual = Some(usual);
            return odd.is_some_and(|it| it.first_block_ms > now.first_block_ms);
        }
        let odd = odd.and_then(|it| it.joined(now)).unwrap_or(now);
        match odd.length_ms() > usual.length_ms().max(STEADY_MS) {
            true => self.usual = Some(odd),
            false => self.odd = Some(odd),
        }
        false
    }
}

impl Store {
    pub(super) fn setbacks(&self) -> Result<Setbacks, Error> {
        at(&self.path, || Ok(self.read_part(PART, |it| SETBACKS.decode(it))?.unwrap_or_default()))
    }

    pub(in crate::phone) fn check_clock(
        &self,
        heard: LastHeight,
        block_ms: u64,
    ) -> Result<(), Error> {
        let chain_ms = u64::from(heard.height).saturating_mul(block_ms);
        let (first_block_ms, mut setbacks) =
            (heard.at_ms.saturating_sub(chain_ms), self.setbacks()?);
        let before = SETBACKS.encode(&setbacks);
        let is_put_right =
            setbacks.hear(Spell { first_block_ms, from_ms: chain_ms, until_ms: chain_ms });
        if setbacks.odd.is_none() {
            setbacks.true_ms =
                setbacks.true_ms.clamp(heard.at_ms, heard.at_ms.saturating_add(STEADY_MS));
        }
        if is_put_right {
            let last_rows =
                || Ok(self.connection.query_row(LAST_ROWS, [], |row| row.try_into())?);
            let (line, revision) = at(&self.path, last_rows)?;
            setbacks.all.push(Setback { to_ms: setbacks.true_ms, line, revision });
            setbacks.all.drain(..setbacks.all.len().saturating_sub(MAX_SETBACKS));
        }
        match SETBACKS.encode(&setbacks) {
            after if after == before => Ok(()),
            after => self.transact(|it| it.put_part(PART, &after)),
        }
    }
}
