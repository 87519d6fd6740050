//! Getting a lock back from a trunk that has ended, so that its payment can follow its payee (R25).
//!
//! A lock on chain comes back only by a spend, for which its receiver signs a waiver. Until that
//! spend is final, the payer's relay trusts nothing and offers no other lock.

use tallyfern_channel::closing::Waiver;
use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{PaymentHash, RelayId, Tag};

use crate::mail::Upstream;
use crate::payments::Payment;
use crate::table::Table;
use crate::{LoadError, Prefix, Relay};

/// At most one for each lock of a closed trunk. They last as long as its record, since a reorg can
/// bring a lock back.
pub(crate) struct Waivers(Table<(Tag, PaymentHash), Waiver>);

impl Waivers {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Table::load(state, Prefix::Waivers).map(Self)
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.0.write_changes(batch);
    }

    pub fn get(&self, tag: Tag, hash: PaymentHash) -> Option<Waiver> {
        self.0.get(&(tag, hash)).copied()
    }

    /// Tells whether it is news. A lock that was given up stays so.
    fn keep(&mut self, tag: Tag, hash: PaymentHash, waiver: Waiver) -> bool {
        let is_news = self.get(tag, hash).is_none_or(|it| it != Waiver::Given && it != waiver);
        is_news.then(|| self.0.insert((tag, hash), waiver)).is_some()
    }

    pub fn forget_trunk(&mut self, tag: Tag) {
        let keys = self.0.iter().map(|(key, _)| *key).filter(|(of, _)| *of == tag);
        for key in keys.collect::<Vec<_>>() {
            self.0.remove(&key);
        }
    }
}

impl Relay {
    /// Once a block.
    pub(super) fn recall_locks(&mut self, relay: RelayId) {
        let closed = self.peers[relay].trunks.iter().filter(|(tag, _)| self.takes_waivers(tag));
        let published = closed.flat_map(|(&tag, trunk)| {
            let waivers = &self.waivers;
            trunk.offered().filter(move |&hash| waivers.get(tag, hash).is_none())
        });
        let is_left_behind = |hash: &PaymentHash| {
            self.payments.to(relay, hash).is_some_and(Payment::is_forwarded)
                && self.has_payee_left(hash, relay)
        };
        let recalled = published.chain(self.payments.lockless_to(relay)).filter(is_left_behind);
        for hash in recalled.collect::<Vec<_>>() {
            self.tell_peer(relay, ToPeer::Recall(hash));
        }
    }

    fn takes_waivers(&self, tag: &Tag) -> bool {
        self.is_published(tag)
            && self.channels.get(tag).is_some_and(|it| it.channel.terms().kind.has_waivers())
    }

    /// R2: the lock is given up only if nothing downstream rests on it.
    pub(crate) fn on_recall(&mut self, origin: RelayId, hash: PaymentHash) {
        let mail = self.mail.get(&hash).filter(|mail| mail.origin == origin);
        if mail.is_some_and(|mail| mail.claim.is_some() || mail.preimage.is_some()) {
            return;
        }
        match mail.and_then(|mail| mail.upstream) {
            None => self.tell_peer(origin, ToPeer::Unclaimed(hash)),
            Some(upstream @ Upstream::Trunk(tag)) if self.takes_waivers(&tag) => {
                self.waivers.keep(tag, hash, Waiver::Given);
                self.on_upstream_gone(hash, upstream);
                self.resolve_again(tag);
            }
            Some(_) => {}
        }
    }

    /// Only the close can check the signature, as a reorg can put the other commitment on chain.
    pub(crate) fn on_waiver(&mut self, relay: RelayId, tag: Tag, hash: PaymentHash, it: Signature) {
        let is_theirs = self.peers[relay].trunks.get(&tag).is_some() && self.takes_waivers(&tag);
        let is_own_lock = is_theirs && self.has_own_lock(&tag, &hash);
        if is_own_lock && self.waivers.keep(tag, hash, Waiver::Got(it)) {
            self.resolve_again(tag);
        }
    }

    /// The peer's word is enough only where it has no lock to take.
    pub(crate) fn on_unclaimed(&mut self, relay: RelayId, hash: PaymentHash) {
        if self.has_lost_its_lock(relay, &hash) {
            self.on_attempt_failed(hash);
        }
    }
}
