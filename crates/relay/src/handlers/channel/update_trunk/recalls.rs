//! Getting a lock back from a trunk that has ended, so that its payment can follow its payee (R25).
//!
//! A lock on chain comes back only by a spend, for which its receiver signs a waiver. Until that
//! spend is final, the payer's relay trusts nothing and offers no other lock.

use tallyfern_channel::closing::Waiver;
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{PaymentHash, RelayId, Tag};

use crate::borrows::UpdateTrunkHandler;
use crate::parts::mail::Upstream;
use crate::parts::payments::Payment;

impl UpdateTrunkHandler<'_> {
    /// Once a block.
    pub(super) fn recall_locks(&mut self, relay: RelayId) {
        let closed =
            self.peers.trunks(relay).iter().filter(|(tag, _)| self.channels.takes_waivers(tag));
        let published = closed.flat_map(|(&tag, trunk)| trunk.offered().map(move |it| (tag, it)));
        for (tag, hash) in Vec::from_iter(published) {
            self.recall_lock((relay, tag), hash);
        }
        let lockless = self.payments.lockless_to(relay).filter(|it| self.is_left_behind(relay, it));
        for hash in Vec::from_iter(lockless) {
            self.peers.tell(relay, ToPeer::Recall(hash));
        }
    }

    /// An abandoned relay is asked at once, as it may have gone by the time that the payee has moved.
    fn recall_lock(&mut self, (relay, tag): (RelayId, Tag), hash: PaymentHash) {
        match self.closes.waivers().get(tag, hash) {
            None if self.is_abandoned(relay) => {
                let forwarded = self.payments.to(relay, &hash).filter(|it| it.is_forwarded());
                if let Some(face) = forwarded.map(|it| it.face) {
                    self.peers.tell(relay, ToPeer::WantWaiver(tag, face));
                }
            }
            None if self.is_left_behind(relay, &hash) => {
                self.peers.tell(relay, ToPeer::Recall(hash))
            }
            Some(Waiver::InReserve(signature)) if self.is_left_behind(relay, &hash) => {
                self.closes.waivers_mut().keep(tag, hash, Waiver::Got(signature));
                self.closes.resolve_again(tag, self.channels);
            }
            _ => {}
        }
    }

    /// An abandoned relay may not know that its payee has claimed on chain, so the chain must say.
    fn is_left_behind(&self, relay: RelayId, hash: &PaymentHash) -> bool {
        let is_unpaid = |it: &Payment| {
            it.is_forwarded() && !(self.is_abandoned(relay) && it.sighted_at().is_some())
        };
        self.payments.to(relay, hash).is_some_and(is_unpaid)
            && self.forwardings.has_payee_left(hash, relay, self.payments)
    }

    fn is_abandoned(&self, relay: RelayId) -> bool {
        self.settings.directory.status(relay) == RelayStatus::Abandoned
    }

    /// R2: the lock is given up only if nothing downstream rests on it.
    pub fn on_recall(&mut self, origin: RelayId, hash: PaymentHash) {
        let mail = self.mail.get((origin, hash));
        if mail.is_some_and(|mail| mail.claim.is_some() || mail.preimage.is_some()) {
            return;
        }
        match mail.and_then(|mail| mail.upstream) {
            None => self.peers.tell(origin, ToPeer::Unclaimed(hash)),
            Some(upstream @ Upstream::Trunk(tag)) if self.channels.takes_waivers(&tag) => {
                self.closes.waivers_mut().keep(tag, hash, Waiver::Given);
                self.keep_mailbox().on_upstream_gone(hash, upstream);
                self.closes.resolve_again(tag, self.channels);
            }
            Some(_) => {}
        }
    }

    /// Only the close can check the signature, as a reorg can put the other commitment on chain.
    pub fn on_waiver(&mut self, relay: RelayId, tag: Tag, hash: PaymentHash, it: Signature) {
        let is_theirs =
            self.peers.trunks(relay).get(&tag).is_some() && self.channels.takes_waivers(&tag);
        let is_own_lock = is_theirs && self.channels.has_own_lock(&tag, &hash);
        let is_early = self.is_abandoned(relay) && !self.is_left_behind(relay, &hash);
        let waiver = if is_early { Waiver::InReserve(it) } else { Waiver::Got(it) };
        if is_own_lock && self.closes.waivers_mut().keep(tag, hash, waiver) {
            self.closes.resolve_again(tag, self.channels);
        }
    }
}
