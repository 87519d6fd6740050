//! What each relay has said of the book, and whether enough have. It has no socket and no clock.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use tallyfern_wire::checkpoint::{Advance, Checkpoint};
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::{ConnectionId, RelayId, codec};

use crate::{Book, BookError};

/// Any half of the relays has one of any majority, so no reader misses a change that was confirmed.
#[derive(Clone, Copy)]
pub(super) enum Need {
    /// Half of the relays hold no checkpoint that the book lacks.
    Latest,
    /// Most relays hold the book's present checkpoint.
    Stored,
}

/// Only answers to what was asked after it count, as the machine may have been put back since.
#[derive(Clone, Copy)]
pub(super) struct Question {
    need: Need,
    round: u64,
    count: u64,
}

#[derive(Default)]
struct Witness {
    /// From the relay's first frame on.
    connection: Option<ConnectionId>,
    /// The round of the frame that it has yet to answer.
    asked: Option<u64>,
    answered: u64,
    held: Option<Checkpoint>,
}

pub(super) struct Roll {
    book: Book,
    key: SignKey,
    witnesses: BTreeMap<RelayId, Witness>,
    /// Those that the book has recorded. Relays may have come and gone while it lay on an old disk.
    recorded: BTreeSet<RelayId>,
    callers: BTreeMap<ConnectionId, RelayId>,
    round: u64,
}

impl Roll {
    pub fn new(book: Book, key: SignKey) -> Result<Self, BookError> {
        let (recorded, witnesses, callers) = (book.witnesses()?, BTreeMap::new(), BTreeMap::new());
        Ok(Self { book, key, witnesses, recorded, callers, round: 1 })
    }

    pub fn set_relays(&mut self, relays: &[RelayId]) {
        self.witnesses.retain(|id, _| relays.contains(id));
        relays.iter().for_each(|&id| _ = self.witnesses.entry(id).or_default());
    }

    pub fn is_empty(&self) -> bool {
        self.witnesses.is_empty()
    }

    pub fn ask(&mut self, need: Need) -> Result<Question, BookError> {
        self.round += 1;
        Ok(Question { need, round: self.round, count: self.book.checkpoints_count()? })
    }

    pub fn has_answer(&self, Question { need, round, count }: Question) -> bool {
        let (all, heard) =
            (self.witnesses.len(), self.witnesses.values().filter(|it| it.answered >= round));
        match need {
            Need::Latest => all > 0 && all - heard.count() <= self.most_silent(),
            Need::Stored => 2 * heard.filter(|it| it.holds(count)).count() > all,
        }
    }

    /// Of any majority since the record, more than this many are still witnesses.
    fn most_silent(&self) -> usize {
        let ended = self.recorded.iter().filter(|it| !self.witnesses.contains_key(it)).count();
        let then =
            if self.recorded.is_empty() { self.witnesses.len() } else { self.recorded.len() };
        (then / 2).saturating_sub(ended)
    }

    /// The present relays take over once the recorded ones have vouched, and most hold the checkpoint.
    fn record_witnesses(&mut self) -> Result<(), BookError> {
        if self.witnesses.keys().eq(&self.recorded) {
            return Ok(());
        }
        let count = self.book.checkpoints_count()?;
        let is_met = |need| self.has_answer(Question { need, round: 1, count });
        if is_met(Need::Latest) && is_met(Need::Stored) {
            self.recorded = self.witnesses.keys().copied().collect();
            if let Err(error) = self.book.set_witnesses(&self.recorded) {
                tracing::warn!(%error, "the book cannot record its witnesses");
            }
        }
        Ok(())
    }

    pub fn on_dialled(&mut self, connection: ConnectionId, relay: RelayId) {
        self.callers.retain(|_, it| *it != relay);
        self.callers.insert(connection, relay);
        self.witnesses.entry(relay).and_modify(Witness::unlink);
    }

    pub fn on_closed(&mut self, connection: ConnectionId) {
        if let Some(relay) = self.callers.remove(&connection) {
            self.witnesses.entry(relay).and_modify(Witness::unlink);
        }
    }

    /// Tells whether the frame was in order. It fails if the book is old.
    pub fn on_frame(&mut self, connection: ConnectionId, bytes: &[u8]) -> Result<bool, BookError> {
        let (relay, round, held) = match self.read(connection, bytes) {
            Ok(Some(answer)) => answer,
            Ok(None) => return Ok(true),
            Err(error) => {
                tracing::warn!("a relay's link is ended: {error:#}");
                self.on_closed(connection);
                return Ok(false);
            }
        };
        if let Some(checkpoint) = &held
            && !self.book.has_passed(checkpoint)?
        {
            self.book.mark_as_old(checkpoint.count())?;
            return Err(BookError::Old);
        }
        self.witnesses.entry(relay).and_modify(|it| (it.answered, it.held) = (round, held));
        Ok(true)
    }

    fn read(
        &mut self,
        connection: ConnectionId,
        bytes: &[u8],
    ) -> anyhow::Result<Option<(RelayId, u64, Option<Checkpoint>)>> {
        let relay = *self.callers.get(&connection).context("a frame on an earlier link")?;
        let witness = self.witnesses.get_mut(&relay).context("it is no longer asked")?;
        if witness.connection.replace(connection).is_none() {
            return Ok(None);
        }
        let round = witness.asked.take().context("an answer out of turn")?;
        let held: Option<Checkpoint> = codec::decode(bytes)?;
        let is_true = held == witness.held || held.iter().all(|it| it.is_by(&self.key.public()));
        ensure!(is_true, "it shows a checkpoint that this registrar has not signed");
        Ok(Some((relay, round, held)))
    }

    /// The frames that are due. Call it often, as other connections change the book too.
    pub fn take_frames(&mut self) -> Result<Vec<(ConnectionId, Vec<u8>)>, BookError> {
        self.record_witnesses()?;
        let (round, count) = (self.round, self.book.checkpoints_count()?);
        let is_due = |it: &&mut Witness| {
            it.connection.is_some()
                && it.asked.is_none()
                && (it.answered < round || !it.holds(count))
        };
        let due = Vec::from_iter(self.witnesses.values_mut().filter(is_due));
        if due.is_empty() {
            return Ok(Vec::new());
        }
        let to = self.book.checkpoint(&self.key)?;
        let ask = |it: &mut Witness| {
            it.asked = Some(round);
            Some((
                it.connection?,
                codec::encode(&Advance { from: it.held.clone(), to: to.clone() }),
            ))
        };
        Ok(due.into_iter().filter_map(ask).collect())
    }
}

impl Witness {
    fn holds(&self, count: u64) -> bool {
        self.held.as_ref().is_some_and(|it| it.count() >= count)
    }

    fn unlink(&mut self) {
        // A new link is asked at once, as a relay can have heard from another disk meanwhile.
        (self.connection, self.asked, self.answered) = (None, None, 0);
    }
}

#[cfg(test)]
mod tests;
