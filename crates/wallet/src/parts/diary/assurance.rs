//! What a diary's writer tells a later restore about the pages that it must find.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_wire::diary::{PageId, PageSet};
use tallyfern_wire::{Amount, RelayId, StateNumber, Tag};

/// One update adds a hold, and the next can take it away. Until then the backup has its id.
const UPDATES_OF_A_PAYMENT: StateNumber = 2;

/// It has a doubt's evidence and not its verdict, so a restore that finds more has less doubt.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assurance {
    /// The pages from here on have every id, and all that is open.
    pub(super) from: PageId,
    /// The last page that each volume is known to have.
    pub(super) ends: BTreeMap<u64, u32>,
    /// The relays that may have payments which no page has.
    pub(super) silent: BTreeSet<RelayId>,
    /// The backups that have come further than the pages explain.
    pub(super) ahead: BTreeSet<Sighting>,
    /// The words had a channel before this volume, so some page must be older. No page is older
    /// than volume 0, which a file from before diaries names until it has told all its ids.
    pub(super) used_before: Option<u64>,
    /// Something is missing that no reading will find.
    pub(super) is_lost: bool,
    /// Its writer has heard from every group, so it replaces those of earlier volumes.
    pub(super) is_final: bool,
}

impl Assurance {
    pub(super) fn need(&mut self, PageId { volume, number }: PageId) {
        let end = self.ends.entry(volume).or_default();
        *end = number.max(*end);
    }

    fn last_pages(&self) -> impl Iterator<Item = PageId> {
        self.ends.iter().map(|(&volume, &number)| PageId { volume, number })
    }

    pub(super) fn join(&mut self, other: &Self) {
        let from = self.from.max(other.from);
        other.last_pages().for_each(|page| self.need(page));
        self.ends.retain(|&volume, &mut number| PageId { volume, number } >= from);
        self.from = from;
        self.silent.extend(&other.silent);
        self.ahead.extend(&other.ahead);
        self.is_lost |= other.is_lost;
        other.used_before.into_iter().for_each(|volume| self.note_use_before(volume));
    }

    pub(super) fn note_use_before(&mut self, volume: u64) {
        self.used_before = Some(self.used_before.map_or(volume, |it| it.min(volume)));
    }

    /// Whether `read` lacks a page that it needs, from `start` on.
    pub(super) fn lacks_pages(&self, read: &PageSet, start: PageId) -> bool {
        let start = start.max(self.from);
        let is_read = |last| read.has_run(start.max(PageId { number: 0, ..last }), last);
        self.last_pages().any(|last| last >= start && !is_read(last))
    }
}

/// A channel's last state in the diary.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Told {
    pub(super) state: StateNumber,
    #[serde(with = "tallyfern_wire::upgrade::added_since_0_7")]
    pub(super) balance: Amount,
}

/// A channel as a relay's backup had it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Sighting {
    /// Of the restore that saw it. That volume only repeats the backup.
    pub volume: u64,
    pub tag: Tag,
    pub state: StateNumber,
    /// The relay has left out a payment that this state has held, so the diary must reach it.
    pub hidden_in: StateNumber,
    /// A channel from before diaries may never have been in one.
    pub was_told: bool,
    /// The phone's balance and the backup's payments together, if its relay vouches that it has
    /// every payment past a bookmark.
    pub worth: Option<Amount>,
}

impl Sighting {
    /// `None` if the diary explains it. Otherwise the sum that is missing, as far as that is known.
    pub(super) fn shortfall(&self, told: &BTreeMap<Tag, Told>) -> Option<Amount> {
        let Some(told) = told.get(&self.tag) else { return self.was_told.then_some(0) };
        let hidden = (told.state < self.hidden_in).then_some(0);
        if self.state.saturating_sub(told.state) < UPDATES_OF_A_PAYMENT {
            return hidden;
        }
        let missing = |worth| told.balance.checked_sub(worth).filter(|&sum| sum > 0);
        self.worth.map_or(Some(0), missing).or(hidden)
    }
}
