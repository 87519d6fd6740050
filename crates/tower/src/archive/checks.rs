//! What a store that began near the tip knows of the blocks before that (R13).
//!
//! A funding that it has not seen spent may have been spent earlier. So it vouches for a tag only once
//! the chain has said that no block up to its start spends it. Those blocks are buried, so the answer
//! never ages. It is not stored: a salvage could keep a check and lose a spend.

use std::collections::BTreeSet;

use quick_cache::unsync::Cache;
use tallyfern_chain::protocol::MAX_REQUEST_ITEMS;
use tallyfern_chain::{Cursor, OldSpend};
use tallyfern_wire::Tag;

use super::{Archive, CACHED_CHANNELS, Closing, ShelfName};
use crate::store::{Result, Store};

/// Past this, the shelves are gone through again.
const MAX_WANTED: usize = 1 << 16;

pub(super) struct Checks {
    unspent: Cache<Tag, ()>,
    /// Only tags with a ticket or a grant. Questions are free, so anybody can make up others.
    wanted: BTreeSet<Tag>,
    /// The shelf after which to go on. That finds old closes whose claim locks still stand, and
    /// spares each channel's next payment the wait.
    survey: Option<Option<ShelfName>>,
}

impl Checks {
    pub fn new() -> Self {
        Self {
            unspent: Cache::new(4 * CACHED_CHANNELS),
            wanted: BTreeSet::new(),
            survey: Some(None),
        }
    }
}

impl<S: Store> Archive<S> {
    /// For a store that has read no block.
    pub fn begin_at(&mut self, start: Cursor) {
        if self.totals.cursor == Cursor::genesis() && start != Cursor::genesis() {
            (self.totals.cursor, self.totals.start) = (start, Some(start));
            self.stage_totals();
        }
    }

    /// It reads the blocks after `to`, so only those up to there are left to ask about.
    pub(super) fn rewind_start(&mut self, to: Cursor) {
        self.totals.start = self.totals.start.map(|it| if to.height < it.height { to } else { it });
    }

    /// Whether it can tell if the funding is spent.
    pub fn knows_funding(&mut self, tag: &Tag) -> Result<bool> {
        Ok(self.totals.start.is_none()
            || self.checks.unspent.get(tag).is_some()
            || self.spent(tag)?.is_some())
    }

    /// The same, for a tag that a relay vouches for. If it cannot tell, the chain will be asked.
    pub fn check_funding(&mut self, tag: &Tag) -> Result<bool> {
        let knows = self.knows_funding(tag)?;
        if !knows && self.checks.wanted.len() < MAX_WANTED {
            self.checks.wanted.insert(*tag);
        } else if !knows {
            self.checks.survey = Some(None);
        }
        Ok(knows)
    }

    /// The next question for the chain. Up to half of it is for tags that somebody waits for.
    pub fn next_check(
        &mut self,
        awaited: impl Iterator<Item = Tag>,
    ) -> Result<Option<(Cursor, Vec<Tag>)>> {
        let Some(start) = self.totals.start else { return Ok(None) };
        if self.checks.wanted.len() < MAX_REQUEST_ITEMS
            && let Some(after) = self.checks.survey
        {
            let names = self.shelves_after(after, 0).take(MAX_REQUEST_ITEMS).map(|it| Ok(it?.0));
            let names: Vec<_> = names.collect::<Result<_>>()?;
            self.checks.survey = names.last().map(|&last| Some(last));
            names.iter().try_for_each(|name| self.check_funding(&name.tag).map(drop))?;
        }
        let tags = awaited.take(MAX_REQUEST_ITEMS / 2).chain(self.checks.wanted.iter().copied());
        let tags = BTreeSet::from_iter(tags.take(MAX_REQUEST_ITEMS));
        Ok((!tags.is_empty()).then(|| (start, Vec::from_iter(tags))))
    }

    /// A spend that is found so becomes an ordinary closing.
    pub fn note_check(&mut self, tag: Tag, spend: Option<OldSpend>) -> Result<Option<Closing>> {
        self.checks.wanted.remove(&tag);
        if self.checks.unspent.get(&tag).is_some() || self.spent(&tag)?.is_some() {
            return Ok(None);
        }
        let closing = spend.map(|it| self.note_spend(tag, it.height, it.tx.as_ref()));
        if closing.is_none() {
            self.checks.unspent.insert(tag, ());
        }
        self.realign_keyless(tag).map(|()| closing)
    }
}
