//! Getting a lock back from a trunk that has ended, so that its payment can follow its payee (R25).
//!
//! A lock on chain comes back only by a spend, for which its receiver signs a waiver. Until that
//! spend is final, the payer's relay trusts nothing and offers no other lock.

use tallyfern_channel::closing::Waiver;
use tallyfern_wire::crypto::Signature;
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
        let published = closed.flat_map(|(&tag, trunk)| {
            let waivers = self.closes.waivers();
            trunk.offered().filter(move |&hash| waivers.get(tag, hash).is_none())
        });
        let is_left_behind = |hash: &PaymentHash| {
            self.payments.to(relay, hash).is_some_and(Payment::is_forwarded)
                && self.forwardings.has_payee_left(hash, relay, self.payments)
        };
        let recalled = published.chain(self.payments.lockless_to(relay)).filter(is_left_behind);
        for hash in recalled.collect::<Vec<_>>() {
            self.peers.tell(relay, ToPeer::Recall(hash));
        }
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
        if is_own_lock && self.closes.waivers_mut().keep(tag, hash, Waiver::Got(it)) {
            self.closes.resolve_again(tag, self.channels);
        }
    }
}
