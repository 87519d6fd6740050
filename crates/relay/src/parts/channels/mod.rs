//! Every channel of this relay. Its indexes follow from each channel's phase, which changes only here.

mod blanks;
mod close;
mod funding;
mod index;
mod questions;
mod record;
mod share;
mod summons;

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use tallyfern_admin::Money;
use tallyfern_channel::Channel;
use tallyfern_replica::StateView;
use tallyfern_wire::{PhoneId, Tag};

use self::blanks::BlankLocks;
pub(crate) use self::close::{Close, spends_from};
pub(crate) use self::funding::{Offered, Spent, Unconfirmed, drop_offered};
use self::index::ChannelIndex;
pub(crate) use self::record::{ChannelRecord, Party, Phase};
use crate::invariants::{Broken, holds};
use crate::parts::recent::Recent;
use crate::parts::towers::GrantRound;
use crate::store::{
    Groups, Indexer, LoadError, PagedTable, Prefix, Readings, Survey, stored, tags_at,
};

/// Channels, each with the relay's share of it.
pub(crate) type Shares = Vec<(Tag, Money)>;

pub(crate) struct Channels {
    table: PagedTable<Tag, ChannelRecord>,
    index: PhaseIndex,
    stored: ChannelIndex,
    blanks: BlankLocks,
    /// Those that this turn has added, and those that it has removed.
    turnover: (Shares, Shares),
}

stored!(Channels: table, stored);

/// Of the channels that are not simply open. A new leader makes it from their records.
#[derive(Default, PartialEq)]
struct PhaseIndex {
    attempts: Groups<PhoneId, Tag>,
    replaced: Groups<PhoneId, Tag>,
    closing: Groups<PhoneId, Tag>,
    /// The inputs of fundings that are not final.
    inputs: BTreeSet<(OutPoint, Tag)>,
    unsettled: BTreeSet<Tag>,
    ended: BTreeSet<Tag>,
}

impl PhaseIndex {
    fn set(&mut self, tag: Tag, record: &ChannelRecord, is_in: bool) {
        for &outpoint in record.funding().into_iter().flat_map(Unconfirmed::inputs) {
            set(&mut self.inputs, (outpoint, tag), is_in);
        }
        if let Phase::Funding(_) | Phase::Closing(_) = record.phase {
            set(&mut self.unsettled, tag, is_in);
        }
        if let Phase::Closing(_) | Phase::Replaced { .. } = record.phase {
            set(&mut self.ended, tag, is_in);
        }
        let Some(phone) = record.phone() else { return };
        match record.phase {
            Phase::Funding(_) => self.attempts.set(phone, tag, is_in),
            Phase::Replaced { phone_has_left: false } => self.replaced.set(phone, tag, is_in),
            Phase::Closing(_) => self.closing.set(phone, tag, is_in),
            Phase::Open | Phase::Splicing | Phase::Replaced { .. } => {}
        }
    }
}

impl Channels {
    pub fn load(state: &StateView, indexer: &Indexer) -> Result<(Self, Survey<Tag>), LoadError> {
        let is_resting = |it: &ChannelRecord| it.phone().is_some() && it.is_resting();
        // A trunk's locks all change within a second, which the log's deltas carry better.
        let has_holds = |it: &ChannelRecord| it.phone().is_some();
        let table = PagedTable::open(state, Prefix::Channels)?.in_pieces(has_holds);
        let mut table = table.with_roster(Prefix::ActiveChannels, is_resting)?;
        let stored = ChannelIndex::open(state, &mut table, indexer)?;
        let mut survey = Survey { active: Vec::new(), last_relay: None };
        let (mut index, mut blanks) = (PhaseIndex::default(), BlankLocks::default());
        for (tag, record) in table.read_active()? {
            blanks.recount(tag, &record.channel);
            index.set(tag, record, true);
            survey.active.push(tag);
            if let Party::Relay(relay) = record.party {
                survey.last_relay = survey.last_relay.max(Some(relay));
            }
        }
        Ok((Self { table, index, stored, blanks, turnover: Default::default() }, survey))
    }

    /// Those of a kind from before 0.6.0.
    pub fn obsolete(&self) -> Vec<Tag> {
        self.stored.obsolete().collect()
    }

    pub fn take_turnover(&mut self) -> (Shares, Shares) {
        std::mem::take(&mut self.turnover)
    }

    pub fn get(&self, tag: &Tag) -> Option<&ChannelRecord> {
        self.table.get(tag)
    }

    pub fn len(&self) -> usize {
        self.stored.len()
    }

    /// How many are closing, or have been replaced by a splice.
    pub fn ended(&self) -> usize {
        self.index.ended.len()
    }

    /// The phone's channel that is open, or being spliced.
    pub fn current(&self, phone: &PhoneId) -> Option<Tag> {
        self.stored.current(phone)
    }

    pub fn read_ahead(&self, phone: PhoneId, readings: &mut Readings) {
        self.stored.read_current_ahead(phone, &self.table, readings);
    }

    pub fn all_current(&self) -> impl Iterator<Item = Tag> {
        self.stored.all_current()
    }

    /// The phone's signed fundings that are not final.
    pub fn attempts(&self, phone: PhoneId) -> impl Iterator<Item = Tag> {
        self.index.attempts.of(&phone).copied()
    }

    /// Its spliced channels that the phone may still name.
    pub fn replaced(&self, phone: PhoneId) -> impl Iterator<Item = Tag> {
        self.index.replaced.of(&phone).copied()
    }

    pub fn closing(&self, phone: PhoneId) -> impl Iterator<Item = Tag> {
        self.index.closing.of(&phone).copied()
    }

    /// Those that are funding or closing, whose records a reorg can change.
    pub fn unsettled(&self) -> impl Iterator<Item = Tag> {
        self.index.unsettled.iter().copied()
    }

    /// Those that a spend of `outpoint` would fund, undo or end.
    pub fn watchers(&self, outpoint: OutPoint) -> impl Iterator<Item = Tag> {
        let mut tags = self.stored.funded_by(outpoint);
        tags.extend(tags_at(&self.index.inputs, outpoint));
        tags.sort_unstable();
        tags.into_iter()
    }

    /// A bell is a funding's neighbour, and so needs no index.
    pub fn with_bell(&self, bell: OutPoint) -> Option<Tag> {
        let has_it =
            |tag: &Tag| self.get(tag).is_some_and(|it| it.channel.terms().bell() == Some(bell));
        self.watchers(OutPoint::new(bell.txid, 0)).find(has_it)
    }

    pub fn add(&mut self, record: ChannelRecord) -> Tag {
        let tag = record.channel.terms().tag();
        self.index.set(tag, &record, true);
        self.stored.set(tag, &record, true);
        self.turnover.0.push((tag, record.share()));
        self.table.insert(tag, record);
        tag
    }

    pub fn set_phase(&mut self, tag: Tag, phase: Phase) -> &ChannelRecord {
        let record = self.table.edit(&tag).expect("the caller has seen the channel");
        self.index.set(tag, record, false);
        record.phase = phase;
        self.index.set(tag, record, true);
        self.stored.on_new_phase(tag, record);
        record
    }

    pub fn remove(&mut self, tag: Tag) -> ChannelRecord {
        let record = self.table.remove(&tag).expect("the caller has seen the channel");
        self.index.set(tag, &record, false);
        self.stored.set(tag, &record, false);
        self.blanks.forget(tag);
        self.turnover.1.push((tag, record.share()));
        record
    }

    /// Its states and secrets, which `Channel` guards.
    pub fn update(&mut self, tag: &Tag) -> &mut Channel {
        Arc::make_mut(&mut self.edit(tag).channel)
    }

    /// After each step of its phone's, and when a blank draft is made or withdrawn.
    pub fn recount_blanks(&mut self, tag: Tag) {
        self.table.get(&tag).inspect(|record| self.blanks.recount(tag, &record.channel));
    }

    pub fn blanks_mut(&mut self) -> &mut BlankLocks {
        &mut self.blanks
    }

    pub fn note_grant_rounds(&mut self, tag: &Tag, rounds: [Option<GrantRound>; 2]) {
        self.edit(tag).grant_rounds = rounds;
    }

    pub fn note_grant(&mut self, tag: &Tag) {
        if self.get(tag).is_some_and(|record| !record.has_had_grant) {
            self.edit(tag).has_had_grant = true;
        }
    }

    pub fn on_funding_signed(&mut self, tag: &Tag, tx: Transaction) {
        self.edit_funding(tag).tx = Some(tx);
    }

    /// `None` if a reorg has undone the spend.
    pub fn set_funding_spent(&mut self, tag: &Tag, spent: Option<Spent>) {
        self.edit_funding(tag).spent = spent;
    }

    /// Gives the funding's inputs, unless it was abandoned already.
    pub fn abandon_funding(&mut self, tag: &Tag) -> Option<&[OutPoint]> {
        let funding = self.edit_funding(tag);
        (!std::mem::replace(&mut funding.abandoned, true)).then_some(funding.inputs())
    }

    fn edit_funding(&mut self, tag: &Tag) -> &mut Unconfirmed {
        let Phase::Funding(funding) = &mut self.edit(tag).phase else {
            unreachable!("the caller has seen the funding")
        };
        funding
    }

    pub fn edit_close(&mut self, tag: &Tag) -> &mut Close {
        let Phase::Closing(close) = &mut self.edit(tag).phase else {
            unreachable!("the caller has seen the close")
        };
        close
    }

    fn edit(&mut self, tag: &Tag) -> &mut ChannelRecord {
        self.table.edit(tag).expect("the caller has seen the channel")
    }

    pub fn peek<T>(&self, tag: &Tag, read: impl FnOnce(&ChannelRecord) -> T) -> Option<T> {
        self.table.peek(tag, read)
    }

    pub fn inspect(
        &self,
        check: impl FnMut(&Tag, &ChannelRecord) -> Result<(), Broken>,
    ) -> Result<(), Broken> {
        self.table.inspect(check)
    }

    pub fn check(&self) -> Result<(), Broken> {
        let mut index = PhaseIndex::default();
        self.stored.check(&self.table, |tag, record| {
            index.set(tag, record, true);
            let is_spliced = matches!(record.phase, Phase::Splicing | Phase::Replaced { .. });
            holds(record.channel.terms().tag() == tag, "a channel lies under its tag")?;
            holds(!is_spliced || record.phone().is_some(), "only a phone's channel is spliced")?;
            holds(!is_spliced || !record.has_claims(), "a spliced channel has no claim lock")
        })?;
        holds(self.index == index, "the channels' indexes follow from their phases")
    }

    /// The phone's closing channels that the relay's money is yet to come out of.
    pub fn paying_out(&self, phone: PhoneId, recent: &Recent) -> impl Iterator<Item = Tag> {
        self.closing(phone).filter(|tag| self.is_paying_out(tag, recent))
    }
}

fn set<T: Ord>(items: &mut BTreeSet<T>, item: T, is_in: bool) {
    _ = if is_in { items.insert(item) } else { items.remove(&item) };
}
