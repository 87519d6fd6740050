//! What a leader knows of its trunks with one peer, beyond their channels' records.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use tallyfern_channel::tx::{lock_cost, reserve};
use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::channel::{Changes, Lock, Side};
use tallyfern_wire::limits::{MAX_AMOUNT, MAX_BATCH, MAX_TRUNK_LOCKS};
use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::Wish;
use tallyfern_wire::{Amount, Height, PaymentHash, Tag};

use super::haggle::Haggle;
use super::pins::Pins;
use super::wishes::wish_hash;
use crate::invariants::{Broken, holds};
use crate::parts::channels::Channels;
use crate::plan::{Wait, Waits};
use crate::timing::{
    FLOW_BLOCKS, OVERDUE_WAIT_BLOCKS, TRUNK_OPENING_BLOCKS, TRUNK_PARTING_BLOCKS, WAIT_BLOCKS,
};

/// An add and a removal for every lock, and the repayments.
const MAX_WISHES: usize = 4 * MAX_TRUNK_LOCKS + 2 * MAX_BATCH;
const MAX_UNAWAITED_LOCKS: usize = 64;

#[derive(Default)]
pub(crate) struct Trunks {
    by_tag: BTreeMap<Tag, Trunk>,
    /// Those of the peer's last `Sync`.
    called_open: BTreeSet<Tag>,
    refused: Waits,
    asked_caps: Waits,
    /// Below this height, a release that either relay has refused may wait for a lock to go.
    crowded_until: Height,
    haggle: Haggle,
    /// By span of `FLOW_BLOCKS`.
    sent: BTreeMap<Height, Amount>,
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

    pub(super) fn remove(&mut self, tag: &Tag) -> Option<Trunk> {
        self.by_tag.remove(tag)
    }

    pub fn on_link_lost(&mut self) {
        self.by_tag.values_mut().for_each(Trunk::suspend);
        self.haggle = Haggle::default();
    }

    pub fn on_sync(&mut self, called_open: impl Iterator<Item = Tag>) {
        self.called_open = called_open.collect();
    }

    /// Those that the peer last said it uses.
    pub fn called_open(&self) -> impl Iterator<Item = &Tag> {
        self.tags().filter(|tag| self.called_open.contains(tag))
    }

    /// The payments that have lately found no trunk.
    pub fn refused(&self, height: Height) -> Vec<Wait> {
        self.refused.at(height)
    }

    pub fn on_no_room(&mut self, amount: Amount, height: Height) {
        self.refused.note(amount, height);
        self.on_refusal(height);
    }

    pub fn on_refusal(&mut self, height: Height) {
        self.crowded_until = height + OVERDUE_WAIT_BLOCKS;
    }

    pub fn is_crowded(&self, height: Height) -> bool {
        height < self.crowded_until
    }

    pub fn take_new_wait(&mut self, height: Height) -> bool {
        self.refused.take_news(height) | self.asked_caps.take_news(height)
    }

    /// Once a block.
    pub fn look_for_pins(&mut self, channels: &Channels, height: Height) {
        for (tag, trunk) in &mut self.by_tag {
            let locks = channels.get(tag).map_or(&[][..], |it| &it.channel.state().locks);
            trunk.pins.look(locks, height);
        }
    }

    pub fn on_room_found(&mut self, face: Face, height: Height) {
        self.refused.on_met(face.amount);
        let sent = self.sent.entry(height / FLOW_BLOCKS).or_default();
        *sent = (*sent + face.amount).min(MAX_AMOUNT);
        if self.sent.len() > 2 {
            self.sent.pop_first();
        }
    }

    pub fn sent_lately(&self, height: Height) -> Amount {
        self.sent.range((height / FLOW_BLOCKS).saturating_sub(1)..).map(|(_, sent)| sent).sum()
    }

    /// The caps that the peer has lately insisted on in vain.
    pub fn asked_caps(&self, height: Height) -> Vec<Wait> {
        self.asked_caps.at(height)
    }

    pub fn on_cap_denied(&mut self, cap: Amount, height: Height) {
        self.asked_caps.note(cap, height);
    }

    pub fn on_cap_granted(&mut self, cap: Amount) {
        self.asked_caps.on_met(cap);
    }

    pub fn haggle(&mut self) -> &mut Haggle {
        &mut self.haggle
    }

    pub fn on_opened(&mut self) {
        (self.haggle, self.stalled) = Default::default();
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
    /// This relay's locks, from the moment when they are wished for until they are gone, with
    /// their expiries.
    offered: BTreeMap<PaymentHash, (Amount, Height)>,
    offered_amount: Amount,
    /// On the host, by wisher.
    wishes: BTreeMap<(PaymentHash, Side), Wish>,
    propose_at_ms: Option<u64>,
    /// On the host, when either relay last used it.
    used_ms: u64,
    /// From this height on it takes no new lock.
    retire_at: Option<Height>,
    /// By this height it should have closed. That outlasts its use.
    back_by: Height,
    /// A payee waits for its money.
    is_hurried: bool,
    /// Below this height, a payment may wait whose hash the peer has in a lock here.
    clashes_until: Height,
    pins: Pins,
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

    pub fn offered_amount(&self) -> Amount {
        self.offered_amount
    }

    pub fn has_offered(&self, hash: &PaymentHash) -> bool {
        self.offered.contains_key(hash)
    }

    pub fn expiries(&self) -> impl Iterator<Item = Height> {
        self.offered.values().map(|&(_, expiry)| expiry)
    }

    /// Tells whether the lock is new.
    pub(super) fn offer(&mut self, face: Face) -> bool {
        let is_new = self.offered.insert(face.hash, (face.amount, face.expiry)).is_none();
        if is_new {
            self.offered_amount += face.amount;
        }
        is_new
    }

    /// Gives its expiry, if it was offered.
    pub(super) fn on_lock_gone(&mut self, hash: &PaymentHash) -> Option<Height> {
        let (amount, expiry) = self.offered.remove(hash)?;
        self.offered_amount -= amount;
        Some(expiry)
    }

    pub fn takes_guests_wish(&self) -> Result<(), Violation> {
        require(self.wishes.len() < MAX_WISHES, "too many wishes")
    }

    pub fn note_wish(&mut self, wish: Wish, wisher: Side, by_ms: u64) {
        let hash = wish_hash(&wish);
        self.wishes.insert((hash, wisher), wish);
        let pays =
            |side| matches!(self.wishes.get(&(hash, side)), Some(Wish::Add(_) | Wish::Repay(_)));
        if pays(Side::Guest) && pays(Side::Host) {
            self.wishes.remove(&(hash, Side::Guest));
        }
        self.used_ms = by_ms;
        self.propose_at_ms = Some(self.propose_at_ms.map_or(by_ms, |ms| ms.min(by_ms)));
    }

    pub fn used_ms(&self) -> u64 {
        self.used_ms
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
        self.back_by = *self.retire_at.insert(self.retire_at.map_or(at, |it| it.min(at)))
            + TRUNK_PARTING_BLOCKS;
    }

    pub fn on_clash(&mut self, height: Height) {
        self.clashes_until = height + WAIT_BLOCKS;
    }

    pub fn has_clash(&self, height: Height) -> bool {
        height < self.clashes_until
    }

    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn is_hurried(&self) -> bool {
        self.is_hurried
    }

    pub fn is_retiring(&self) -> bool {
        self.retire_at.is_some()
    }

    /// Whether it takes no new lock.
    pub fn has_retired(&self, height: Height) -> bool {
        self.retire_at.is_some_and(|at| at <= height)
    }

    /// Whether it is retired, and its money is not yet late.
    pub fn is_due_back(&self, height: Height) -> bool {
        height < self.back_by
    }

    /// Whether a lock keeps it from closing, which can last until that expires.
    pub fn is_pinned(&self) -> bool {
        self.pins.has_any()
    }

    pub fn has_locks(&self, channel: &Channel) -> bool {
        !self.offered.is_empty() || !channel.state().locks.is_empty()
    }

    /// While a lock pins a retired trunk, its money is of use nowhere else.
    pub fn takes_locks(&self, channel: &Channel, height: Height) -> bool {
        !self.has_retired(height) || (!self.is_due_back(height) && self.has_locks(channel))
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

    /// What this relay would have back from it.
    pub fn own(channel: &Channel) -> Amount {
        let reserve = if channel.side() == Side::Host { reserve(channel.terms().kind) } else { 0 };
        channel.state().balances[channel.side()] + reserve
    }

    /// The largest payment that it can take beside its locks.
    pub fn room(&self, channel: &Channel) -> Amount {
        let in_flight = self.in_flight(channel) + lock_cost(channel.terms().kind);
        let spare = Self::spare(channel, channel.side()).saturating_sub(self.offered_amount);
        let room = spare.min((in_flight_cap(channel) / 2).saturating_sub(in_flight));
        if self.offered.len() < MAX_TRUNK_LOCKS { room } else { 0 }
    }

    pub fn check(&self) -> Result<(), Broken> {
        let sum: Amount = self.offered.values().map(|(amount, _)| amount).sum();
        holds(sum == self.offered_amount, "offers add up")?;
        holds(self.offered.len() <= MAX_TRUNK_LOCKS, "a trunk's locks are within their limit")?;
        holds(self.wishes.is_empty() == self.propose_at_ms.is_none(), "every wish has its time")
    }
}

pub(crate) fn in_flight_cap(channel: &Channel) -> Amount {
    channel.terms().kind.in_flight_cap().expect("a peer's channels are trunks")
}
