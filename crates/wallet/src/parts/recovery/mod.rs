//! How far a restore from the words has come (R8).

pub(crate) mod backup_fetch;
pub(crate) mod backup_starts;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyfern_wire::backup::Generation;
use tallyfern_wire::{Height, RelayId, upgrade};

use crate::parts::relays::spend_try;
use crate::parts::stored::Stored;
use crate::records::clocks::{Boot, Clocks, Elapsed};
use crate::records::home::Home;

/// A retired relay may be gone for good. Any other is asked until it answers.
pub(crate) const RETIRED_TRIES: u8 = 64;
/// By which a generation counts on from the last.
pub(crate) const MAX_STEP: u64 = 1 << 16;
/// Puts generations above those of 0.4.0, which were the clock's milliseconds.
pub(crate) const CLOCK_ERA_BLOCKS: Height = 1024;
/// By so many the tip that a restore took for its generation may have been behind.
const STALE_BLOCKS: Height = 2;
/// Blocks are too coarse to place a restore that was asked for less long ago.
const FRESH_MS: u64 = 60_000;
const PAGE_KEYS: u32 = 64;
/// Past the last index that a relay has named, in case one that knew more is gone.
const SPARE_KEYS: u32 = 32;
/// The first this many are looked at, and as many up to each named index. Only a lie leaves a gap.
const END_KEYS: u32 = 8192;

pub(crate) type Recovery = Stored<RecoveryRecord>;

pub(crate) struct RecoveryRecord {
    pub restore: Option<Restore>,
    /// A restored wallet has yet to look for its coins.
    pub scans: bool,
    /// Relays that have yet to give a restored wallet their backup, likewise.
    pub unasked: BTreeMap<RelayId, u8>,
    /// Those that are called no more, as each call can hold a wake up. That is no answer.
    pub given_up: BTreeSet<RelayId>,
    /// The channel index that the look for coins has reached.
    pub scanned: u32,
    /// The last index that each relay has named. Any of them may be a lie, so the look takes in all.
    pub named_indexes: BTreeMap<RelayId, u32>,
    /// 0 until the words are restored, and higher with each restore.
    pub generation: u64,
    /// Towers that have not answered may yet tell how a payment has ended.
    pub awaits_diary: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Restore {
    /// A generation needs the chain's height, which comes with the first coverage.
    pub has_generation: bool,
    /// The last relay that knew the phone.
    pub known_at: Option<RelayId>,
    /// When its user last asked for it, by this phone's clock. 0 until the next turn.
    #[serde(with = "upgrade::added_since_0_7")]
    asked_ms: u64,
    #[serde(with = "upgrade::added_since_0_8")]
    asked_boot: Option<Boot>,
}

impl Restore {
    /// Whether `generation` was taken after this restore was asked for. The other phone's clock can be
    /// wrong, so it only clears a fresh restore, and blocks decide. `None` while that needs the `tip`.
    pub fn is_before(
        &self,
        generation: u64,
        (tip, block_ms): (Option<Height>, u64),
        now: Clocks,
    ) -> Option<bool> {
        let asked = Clocks::new(self.asked_ms, self.asked_boot);
        let waited_ms = now.since(asked).map_or(0, Elapsed::ms);
        let age_ms = u64::from((now.unix_ms() as u32).wrapping_sub(generation as u32));
        if waited_ms <= FRESH_MS && age_ms >= waited_ms {
            return Some(false);
        }
        // Blocks are coarse, so within their error the clocks still decide.
        let blocks = tip?.saturating_sub(height_of(generation));
        let blocks = match age_ms >= waited_ms {
            true => blocks.saturating_add(STALE_BLOCKS),
            false => blocks.saturating_sub(STALE_BLOCKS),
        };
        Some(u64::from(blocks).saturating_mul(block_ms) < waited_ms)
    }
}

fn height_of(generation: u64) -> Height {
    ((generation >> 32) as Height).saturating_sub(CLOCK_ERA_BLOCKS)
}

impl Recovery {
    pub fn unasked_relays(&self) -> impl Iterator<Item = RelayId> {
        self.unasked.keys().copied()
    }

    /// The diary shows the generations that relays may be unable to tell of.
    pub fn count_generations_from(&mut self, last: u64) {
        if self.awaits_generation() {
            self.edit().generation = last.max(self.generation);
        }
    }

    /// The height of the last restore, once that has stopped waiting for relays.
    pub fn restored_at(&self) -> Option<Height> {
        self.restore.is_none().then(|| self.generations_height())
    }

    pub fn generations_height(&self) -> Height {
        height_of(self.generation)
    }

    pub fn awaits_generation(&self) -> bool {
        self.restore.as_ref().is_some_and(|it| !it.has_generation)
    }

    pub fn ask_later(&mut self, relay: RelayId) {
        self.edit().unasked.insert(relay, RETIRED_TRIES);
    }

    pub fn start_scan(&mut self) {
        let record = self.edit();
        (record.scans, record.scanned) = (true, 0);
    }

    /// An earlier phone can close its channel at any time, and a silent relay does not tell of it.
    pub fn scan_again(&mut self) {
        if self.generation > 0 && self.restore.is_none() && !self.scans {
            self.start_scan();
        }
    }

    /// The channel indexes to look at next.
    pub fn page_to_scan(&self) -> Range<u32> {
        let first = self.scanned;
        first..first + if self.scans { PAGE_KEYS } else { 0 }
    }

    pub fn spend_try(&mut self, relay: RelayId) {
        let record = self.edit();
        if record.unasked.get(&relay) == Some(&0) {
            record.given_up.insert(relay);
        }
        spend_try(&mut record.unasked, relay);
    }

    /// Calls each relay that was given up once more.
    pub fn ask_again(&mut self) {
        for relay in self.given_up.clone() {
            self.edit().unasked.entry(relay).or_default();
        }
    }

    /// The relays that have not answered since the restore, whether or not they are still called.
    pub fn unanswered(&self) -> BTreeSet<RelayId> {
        self.unasked_relays().chain(self.given_up.iter().copied()).collect()
    }

    pub fn ask_nobody(&mut self) {
        self.edit().unasked.clear();
        self.edit().given_up.clear();
        self.stop_awaiting_diary();
    }

    /// A restore that `is_written` down has been overtaken, and ends. Any other takes a new generation.
    pub fn on_later_generation(&mut self, later: Generation, is_written: bool) {
        let record = self.edit();
        // A restore that has read this one's page counts on from it, and so is the later of the two.
        if is_written && later.number - record.generation <= MAX_STEP {
            record.restore = None;
        }
        record.generation = later.number;
        record.restore.iter_mut().for_each(|it| it.has_generation = false);
    }

    /// Takes `number`, or goes a `step` past the last generation if that is no lower.
    pub fn begin_generation(&mut self, number: u64, step: u64) {
        let record = self.edit();
        let last = record.generation;
        record.generation = if number > last { number } else { last.saturating_add(step) };
        record.restore.iter_mut().for_each(|it| it.has_generation = true);
    }

    pub fn begin(&mut self, known_at: Option<RelayId>) {
        self.edit().restore = Some(Restore { known_at, ..Restore::default() });
        self.await_diary();
    }

    /// Only a turn knows the time.
    pub fn date_restore(&mut self, now: Clocks) {
        if self.restore.as_ref().is_some_and(|it| it.asked_ms == 0)
            && let Some(restore) = &mut self.edit().restore
        {
            (restore.asked_ms, restore.asked_boot) = (now.unix_ms(), now.boot());
        }
    }

    /// It counts as asked for in the next turn.
    pub fn redate_restore(&mut self) {
        self.edit().restore.iter_mut().for_each(|it| it.asked_ms = 0);
    }

    pub fn await_diary(&mut self) {
        self.edit().awaits_diary = true;
    }

    /// If so, none of that channel's payments may end as *elsewhere* yet.
    pub fn may_read_of(&self, home: Option<&Home>) -> bool {
        self.awaits_diary && home.is_some_and(Home::is_restored)
    }

    pub fn stop_awaiting_diary(&mut self) {
        self.edit().awaits_diary = false;
    }

    /// Outside a restore it changes nothing.
    pub fn find_at(&mut self, relay: RelayId) {
        self.edit().restore.iter_mut().for_each(|it| it.known_at = Some(relay));
    }

    pub fn finish(&mut self) {
        self.edit().restore = None;
    }

    /// `named` is the last channel index that the relay knows of.
    pub fn on_backup(&mut self, relay: RelayId, named: Option<u32>) {
        self.edit().unasked.remove(&relay);
        self.edit().given_up.remove(&relay);
        self.edit().named_indexes.extend(named.map(|index| (relay, index)));
    }

    /// Moves the look for coins past `page`, or ends it.
    pub fn on_page_scanned(&mut self, page: &Range<u32>, next_channel: u32) {
        let record = self.edit();
        let ends = record.named_indexes.values().map(|it| it + 1).chain([next_channel]);
        let next_end = ends.filter(|end| page.end < end + SPARE_KEYS).min();
        let last_ones = next_end.map_or(0, |end| end.saturating_sub(END_KEYS));
        record.scanned = if page.end < END_KEYS { page.end } else { page.end.max(last_ones) };
        record.scans = next_end.is_some();
    }

    #[cfg(test)]
    pub fn set_generation(&mut self, generation: u64) {
        self.edit().generation = generation;
    }
}
