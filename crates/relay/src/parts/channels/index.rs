//! The stored indexes of the channels, by which a leader finds one that it has not read.

use std::collections::BTreeMap;

use bitcoin::OutPoint;
use tallyfern_replica::StateView;
use tallyfern_wire::{PhoneId, Tag};

use super::record::{ChannelRecord, Phase};
use crate::invariants::{Broken, holds};
use crate::store::{Indexer, Lists, LoadError, PagedTable, Prefix, Readings, Roster, Sums, stored};
use crate::upgrade::is_obsolete;

type Records = PagedTable<Tag, ChannelRecord>;

pub(super) struct ChannelIndex {
    current: PagedTable<PhoneId, Tag>,
    by_funding: Lists<OutPoint, Tag>,
    obsolete: Roster<Tag>,
    all: Sums<()>,
}

stored!(ChannelIndex: current, by_funding, obsolete, all);

impl ChannelIndex {
    pub fn open(
        state: &StateView,
        table: &mut Records,
        indexer: &Indexer,
    ) -> Result<Self, LoadError> {
        let mut index = Self {
            current: PagedTable::open(state, Prefix::CurrentChannels)?,
            by_funding: Lists::open(state, Prefix::ChannelsByFunding)?,
            obsolete: Roster::load(state, Prefix::ObsoleteChannels)?,
            all: Sums::load(state, Prefix::ChannelSums)?,
        };
        // 0.7.0 listed fewer kinds as obsolete. Its sum has no amount.
        if index.all.iter().any(|((), sum)| sum.amount == 0) {
            index.all.clear();
            indexer.start_over(Prefix::Channels);
        }
        table.index_next(indexer, index.all.is_empty(), |tag, it| index.set(tag, it, true))?;
        Ok(index)
    }

    /// For a record that is added or removed.
    pub fn set(&mut self, tag: Tag, record: &ChannelRecord, is_in: bool) {
        let terms = record.channel.terms();
        self.by_funding.set(terms.funding, tag, is_in);
        self.obsolete.set(tag, is_in && is_obsolete(terms.kind));
        self.all.set((), 1, is_in);
        self.set_current(tag, record, is_in && is_current(record));
    }

    pub fn on_new_phase(&mut self, tag: Tag, record: &ChannelRecord) {
        self.set_current(tag, record, is_current(record));
    }

    fn set_current(&mut self, tag: Tag, record: &ChannelRecord, is_current: bool) {
        let Some(phone) = record.phone() else { return };
        // A splice opens before its old channel is replaced.
        match (self.current(&phone) == Some(tag), is_current) {
            (false, true) => self.current.insert(phone, tag),
            (true, false) => self.current.delete(phone),
            _ => {}
        }
    }

    pub fn len(&self) -> usize {
        self.all.get(()).count as usize
    }

    pub fn current(&self, phone: &PhoneId) -> Option<Tag> {
        self.current.get(phone).copied()
    }

    pub fn read_current_ahead(&self, phone: PhoneId, table: &Records, readings: &mut Readings) {
        let read = table.reader();
        self.current.read_ahead_and(phone, move |&tag| read(tag), readings);
    }

    /// With no effect on what stays in memory.
    pub fn all_current(&self) -> impl Iterator<Item = Tag> {
        self.current.copies(..)
    }

    /// Nearly all of a block's inputs are strangers', so none stays in memory.
    pub fn funded_by(&self, outpoint: OutPoint) -> Vec<Tag> {
        self.by_funding.peek(&outpoint)
    }

    pub fn obsolete(&self) -> impl Iterator<Item = Tag> {
        self.obsolete.iter()
    }

    /// Compares the indexes with every record, and shows each to `check`.
    pub fn check(
        &self,
        table: &Records,
        mut check: impl FnMut(Tag, &ChannelRecord) -> Result<(), Broken>,
    ) -> Result<(), Broken> {
        let (mut current, mut fundings, mut obsolete) = (BTreeMap::new(), Vec::new(), Vec::new());
        table.check(|&tag, record| {
            let phone = record.phone().filter(|_| is_current(record));
            let other = phone.and_then(|phone| current.insert(phone, tag));
            holds(other.is_none(), "a phone has at most one open channel")?;
            fundings.push((record.channel.terms().funding, tag));
            obsolete.extend(is_obsolete(record.channel.terms().kind).then_some(tag));
            check(tag, record)
        })?;
        self.current.inspect(|phone, &tag| {
            holds(current.remove(phone) == Some(tag), "a phone's current channel is open")
        })?;
        holds(current.is_empty(), "each open channel is its phone's current one")?;
        holds(self.len() == fundings.len(), "each channel is counted")?;
        holds(self.obsolete().eq(obsolete), "just the obsolete channels are listed so")?;
        holds(self.by_funding.has_just(fundings), "just the channels' fundings are watched")
    }
}

fn is_current(record: &ChannelRecord) -> bool {
    matches!(record.phase, Phase::Open | Phase::Splicing)
}
