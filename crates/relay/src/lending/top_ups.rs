//! Room that phones were given for peers' letters, and have not used. A peer can make letters up.

use std::collections::BTreeMap;

use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::{Amount, PhoneId, RelayId};

use crate::table::Table;
use crate::{LoadError, Prefix, Relay};

/// Beyond a peer's own balance on trunks, its word gets phones this part of the funds.
const TRUSTED_PART: Amount = 4;

type ByPeer = BTreeMap<RelayId, Amount>;

pub(crate) struct TopUps {
    unused: Table<PhoneId, ByPeer>,
    totals: ByPeer,
}

impl TopUps {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let unused = Table::<_, ByPeer>::load(state, Prefix::TopUps)?;
        let mut totals = ByPeer::new();
        for (&peer, amount) in unused.iter().flat_map(|(_, by_peer)| by_peer) {
            *totals.entry(peer).or_default() += amount;
        }
        Ok(Self { unused, totals })
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.unused.write_changes(batch);
    }

    /// Any payment uses room, whoever's letter it was given for.
    pub fn on_claimed(&mut self, phone: PhoneId, mut amount: Amount) {
        let mut by_peer = self.take(phone);
        for unused in by_peer.values_mut() {
            let used = amount.min(*unused);
            (*unused, amount) = (*unused - used, amount - used);
        }
        self.put(phone, by_peer);
    }

    pub(super) fn take(&mut self, phone: PhoneId) -> ByPeer {
        let by_peer = self.unused.remove(&phone).unwrap_or_default();
        by_peer.iter().for_each(|(&peer, it)| *self.totals.entry(peer).or_default() -= it);
        by_peer
    }

    fn put(&mut self, phone: PhoneId, mut by_peer: ByPeer) {
        by_peer.retain(|_, amount| *amount > 0);
        by_peer.iter().for_each(|(&peer, it)| *self.totals.entry(peer).or_default() += it);
        if !by_peer.is_empty() {
            self.unused.insert(phone, by_peer);
        }
    }

    fn of(&self, phone: PhoneId, peer: RelayId) -> Amount {
        self.unused.get(&phone).and_then(|it| it.get(&peer)).copied().unwrap_or(0)
    }
}

impl Relay {
    /// What waits for the phone, as far as a top-up may rest on each payer's relay's word.
    pub(crate) fn believed_letters(&self, phone: PhoneId) -> ByPeer {
        let mut waiting = ByPeer::new();
        for mail in self.mail.of(phone).filter(|mail| mail.is_waiting() && mail.claim.is_none()) {
            let sum = waiting.entry(mail.origin).or_default();
            *sum = sum.saturating_add(mail.letter.face.amount);
        }
        for (&peer, sum) in waiting.iter_mut().filter(|(peer, _)| **peer != self.settings.id) {
            *sum = (*sum).min(self.top_ups.of(phone, peer) + self.credit(peer));
        }
        waiting
    }

    /// A peer that has none left still gets what a stranger would be lent.
    fn credit(&self, peer: RelayId) -> Amount {
        let unused = self.top_ups.totals.get(&peer).copied().unwrap_or(0);
        let most = self.funds() / TRUSTED_PART + self.peers_balance(peer);
        most.saturating_sub(unused).max(self.lendable(0))
    }

    /// The phone is offered a splice to this `room`, for these `letters`.
    pub(crate) fn count_top_up(&mut self, phone: PhoneId, letters: ByPeer, room: Amount) {
        let mut unused = self.top_ups.take(phone);
        for (peer, sum) in letters.into_iter().filter(|&(peer, _)| peer != self.settings.id) {
            let counted = unused.entry(peer).or_default();
            *counted = sum.min(room).max(*counted);
        }
        self.top_ups.put(phone, unused);
    }
}
