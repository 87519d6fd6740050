//! What a leader knows of its trunks with one peer, beyond their channels' records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use tallyfern_channel::tx::{lock_cost, reserve};
use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::channel::{Changes, ChannelKind, Lock, Side};
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::limits::{MAX_BATCH, MAX_TRUNK_LOCKS};
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::Wish;
use tallyfern_wire::{Amount, Height, PaymentHash, Tag};

use super::wishes::wish_hash;
use crate::invariants::{Broken, holds};
use crate::timing::TRUNK_OPENING_BLOCKS;

/// An add and a removal for every lock, and the repayments.
const MAX_WISHES: usize = 4 * MAX_TRUNK_LOCKS + 2 * MAX_BATCH;
const MAX_UNAWAITED_LOCKS: usize = 64;
const MAX_CAP_HALVINGS: u32 = 12;
/// The first refusals may only mean that the peer's coins are taken for a block.
const FORGIVEN_REFUSALS: u32 = 2;
pub(crate) const ANY_TRUNK: ChannelKind = ChannelKind::trunk(0, Margins::LONG);
pub(crate) const TRUNK_RESERVE: Amount = reserve(ANY_TRUNK);

/// Each direction has half of a cap, and a large payment must fit beside the small ones.
pub(crate) fn cap_for(payment: Amount) -> Amount {
    if payment == 0 { 0 } else { (3 * payment).max(2 * (payment + lock_cost(ANY_TRUNK))) }
}

#[derive(Default)]
pub(crate) struct Trunks {
    by_tag: BTreeMap<Tag, Trunk>,
    /// Those of the peer's last `Sync`.
    called_open: BTreeSet<Tag>,
    unmet: Amount,
    refusals: u32,
    /// The blocks that have found an opening unfinished since one last was, and the latest of them.
    stalled: (Height, Height),
    /// No coins go into an opening below this height.
    resting_until: Height,
}

impl Trunks {
    pub fn get(&self, tag: &Tag) -> Option<&Trunk> {
        self.by_tag.get(tag)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Tag, &Trunk)> {
        self.by_tag.iter()
    }

    pub fn tags(&self) -> impl ExactSizeIterator<Item = &Tag> {
        self.by_tag.keys()
    }

    pub fn add(&mut self, tag: Tag) {
        self.by_tag.entry(tag).or_default();
    }

    pub fn remove(&mut self, tag: &Tag) {
        self.by_tag.remove(tag);
    }

    pub fn on_link_lost(&mut self) {
        self.by_tag.values_mut().for_each(Trunk::suspend);
    }

    pub fn on_sync(&mut self, called_open: impl Iterator<Item = Tag>) {
        self.called_open = called_open.collect();
    }

    /// Those that the peer last said it uses.
    pub fn called_open(&self) -> impl Iterator<Item = &Tag> {
        self.tags().filter(|tag| self.called_open.contains(tag))
    }

    /// The largest payment that was too large for every trunk.
    pub fn unmet(&self) -> Amount {
        self.unmet
    }

    pub fn on_too_large(&mut self, amount: Amount) {
        self.unmet = self.unmet.max(amount);
    }

    /// `need` is all that is still to be sent.
    pub fn cap_unmet(&mut self, need: Amount) {
        self.unmet = self.unmet.min(need);
    }

    pub fn reserve(&mut self, tag: &Tag, face: Face) {
        self.unmet = if face.amount >= self.unmet { 0 } else { self.unmet };
        self[tag].offer(face);
    }

    /// The peer may lack the funds to match a cap, so each refusal makes the next smaller.
    pub fn cap_halvings(&self) -> u32 {
        self.refusals.saturating_sub(FORGIVEN_REFUSALS)
    }

    pub fn on_refused(&mut self) {
        self.refusals = (self.refusals + 1).min(MAX_CAP_HALVINGS);
    }

    /// A host that asks for a trunk has funds, whatever it has refused.
    pub fn on_asked(&mut self) {
        self.refusals = self.refusals.saturating_sub(1);
    }

    pub fn on_opened(&mut self) {
        (self.refusals, self.stalled) = (self.refusals / 2, (0, 0));
    }

    /// Tells whether the opening must give its coins up. Beginning it anew gains no time.
    pub fn on_opening_unfinished(&mut self, height: Height) -> bool {
        self.stalled = (self.stalled.0 + Height::from(self.stalled.1 != height), height);
        let is_overdue = self.stalled.0 >= TRUNK_OPENING_BLOCKS;
        if is_overdue {
            (self.stalled.0, self.resting_until) = (0, height + TRUNK_OPENING_BLOCKS);
        }
        is_overdue
    }

    pub fn is_resting(&self, height: Height) -> bool {
        (self.resting_until.saturating_sub(TRUNK_OPENING_BLOCKS)..self.resting_until)
            .contains(&height)
    }
}

impl Index<&Tag> for Trunks {
    type Output = Trunk;

    fn index(&self, tag: &Tag) -> &Trunk {
        self.get(tag).expect("the caller has seen the trunk")
    }
}

impl IndexMut<&Tag> for Trunks {
    fn index_mut(&mut self, tag: &Tag) -> &mut Trunk {
        self.by_tag.get_mut(tag).expect("the caller has seen the trunk")
    }
}

#[derive(Default)]
pub(crate) struct Trunk {
    in_use: bool,
    /// This relay's locks, from the moment when they are wished for until they are gone.
    offered: BTreeMap<PaymentHash, Amount>,
    offered_amount: Amount,
    /// On the host, by wisher.
    wishes: BTreeMap<(PaymentHash, Side), Wish>,
    propose_at_ms: Option<u64>,
    /// From this height on it takes no new lock.
    retire_at: Option<Height>,
}

impl Trunk {
    /// Whether both relays have called it open on this link.
    pub fn is_in_use(&self) -> bool {
        self.in_use
    }

    pub fn resume(&mut self) {
        self.in_use = true;
    }

    /// Both relays repeat their wishes when it is resumed.
    pub fn suspend(&mut self) {
        (self.in_use, self.propose_at_ms, self.retire_at) = (false, None, None);
        self.wishes.clear();
    }

    pub fn offered(&self) -> impl ExactSizeIterator<Item = PaymentHash> {
        self.offered.keys().copied()
    }

    pub fn has_offered(&self, hash: &PaymentHash) -> bool {
        self.offered.contains_key(hash)
    }

    pub fn offer(&mut self, face: Face) {
        if self.offered.insert(face.hash, face.amount).is_none() {
            self.offered_amount += face.amount;
        }
    }

    pub fn on_lock_gone(&mut self, hash: &PaymentHash) {
        self.offered_amount -= self.offered.remove(hash).unwrap_or(0);
    }

    pub fn takes_guests_wish(&self) -> Result<(), Violation> {
        require(self.wishes.len() < MAX_WISHES, "too many wishes")
    }

    pub fn note_wish(&mut self, wish: Wish, wisher: Side, by_ms: u64) {
        self.wishes.insert((wish_hash(&wish), wisher), wish);
        self.propose_at_ms = Some(self.propose_at_ms.map_or(by_ms, |ms| ms.min(by_ms)));
    }

    /// When the host should propose what has been wished for.
    pub fn propose_at_ms(&self) -> Option<u64> {
        self.propose_at_ms.filter(|_| self.in_use)
    }

    /// An older trunk's host pays for each published lock. So of the guest's locks that no payee
    /// waits for, and that will only go back, an update takes a few and the rest wait.
    pub fn take_wishes(&mut self, is_awaited: impl Fn(&Lock) -> bool) -> Changes {
        let (mut changes, mut unawaited) = (Changes::default(), 0);
        let goes_now = |&(_, wisher): &(PaymentHash, Side), wish: &mut Wish| match wish {
            Wish::Add(lock) if wisher == Side::Guest && !is_awaited(lock) => {
                unawaited += 1;
                unawaited <= MAX_UNAWAITED_LOCKS
            }
            _ => true,
        };
        for (_, wish) in self.wishes.extract_if(.., goes_now) {
            match wish {
                Wish::Add(lock) => changes.added.push(lock),
                Wish::Settle(preimage) => changes.settled.push(preimage),
                Wish::Return(hash) => changes.returned.push(hash),
                Wish::Repay(repayment) => changes.repaid.push(repayment),
            }
        }
        self.propose_at_ms.take_if(|_| self.wishes.is_empty());
        changes
    }

    pub fn retire(&mut self, at: Height) {
        self.retire_at.get_or_insert(at);
    }

    pub fn is_retiring(&self) -> bool {
        self.retire_at.is_some()
    }

    /// Whether it takes no new lock.
    pub fn has_retired(&self, height: Height) -> bool {
        self.retire_at.is_some_and(|at| at <= height)
    }

    pub fn is_idle(&self) -> bool {
        self.in_use && self.offered.is_empty() && self.wishes.is_empty()
    }

    /// Locks can stand for hours if their payees vanish, so a half-full trunk gets a neighbour.
    pub fn is_jammed(&self, channel: &Channel) -> bool {
        self.offered.len() > MAX_TRUNK_LOCKS / 2
            || self.in_flight(channel) > in_flight_cap(channel) / 4
    }

    /// What counts against this relay's half of the cap.
    fn in_flight(&self, channel: &Channel) -> Amount {
        self.offered_amount + self.offered.len() as Amount * lock_cost(channel.terms().kind)
    }

    /// What `side` can still send, beyond the balance that R11 makes it keep.
    pub fn spare(channel: &Channel, side: Side) -> Amount {
        let balance = channel.state().balances[side].min(channel.newest_state().balances[side]);
        balance.saturating_sub(in_flight_cap(channel) + 1)
    }

    pub fn has_room(&self, channel: &Channel, amount: Amount) -> bool {
        let in_flight = self.in_flight(channel) + amount + lock_cost(channel.terms().kind);
        self.in_use
            && self.offered.len() < MAX_TRUNK_LOCKS
            && self.offered_amount + amount <= Self::spare(channel, channel.side())
            && in_flight <= in_flight_cap(channel) / 2
    }

    pub fn check(&self) -> Result<(), Broken> {
        holds(self.offered.values().sum::<Amount>() == self.offered_amount, "offers add up")?;
        holds(self.offered.len() <= MAX_TRUNK_LOCKS, "a trunk's locks are within their limit")?;
        holds(self.wishes.is_empty() == self.propose_at_ms.is_none(), "every wish has its time")
    }
}

pub(crate) fn in_flight_cap(channel: &Channel) -> Amount {
    channel.terms().kind.in_flight_cap().expect("a peer's channels are trunks")
}
