//! Taking a payee's release, and never past the cutoff (R21).

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Release;
use tallyfern_wire::{Height, PaymentHash, Preimage, RelayId};

use super::record::Payment;
use crate::Relay;

/// Further than this from its cutoff, a release need not wait for a read of the tip.
pub(crate) const NEAR_CUTOFF_BLOCKS: Height = 100;

/// Nearest expiry first. Each is for a payment to that relay, so there are no more than held payments.
type Queue = BTreeSet<(Height, PaymentHash, RelayId)>;

/// The releases that wait for the chain's word. A new leader has none: they are sent again.
#[derive(Default)]
pub(crate) struct Releases {
    /// These came before the read that is under way was asked.
    asked: Queue,
    unasked: Queue,
    /// The preimages of those that were claimed with no lock. Each waits while its payment is held.
    claims: BTreeMap<PaymentHash, Preimage>,
}

impl Releases {
    pub fn on_tip_asked(&mut self) {
        self.asked.append(&mut self.unasked);
    }

    pub fn has_claim(&self, hash: &PaymentHash) -> bool {
        self.claims.contains_key(hash)
    }
}

impl Relay {
    pub(crate) fn on_release(&mut self, relay: RelayId, Release { hash, token }: Release) {
        let is_its_own = self.payments.get(&hash).is_some_and(|it| it.release_hash == token.hash());
        if is_its_own && self.has_lost_its_lock(relay, &hash) {
            // A relay asks for a lock only while no claim lock stands, so it has given the last up (R2).
            self.on_attempt_failed(hash);
        }
        let Some(face) = self.releasable(relay, &hash).filter(|_| is_its_own) else {
            // A lock may have kept the letter when its relay heard of the refund.
            self.withdraw_if_refunded(relay, hash);
            return self.tell_peer(relay, ToPeer::ReleaseRefused(hash));
        };
        self.admit_release(relay, face, None);
    }

    pub(crate) fn is_far_from_cutoff(&self, face: Face) -> bool {
        self.highest_tip()
            .is_some_and(|tip| tip + NEAR_CUTOFF_BLOCKS < self.margins().cutoff(face.expiry))
    }

    /// `claim` is the preimage, if the payee has been paid already.
    pub(super) fn admit_release(&mut self, relay: RelayId, face: Face, claim: Option<Preimage>) {
        let hash = face.hash;
        if self.is_far_from_cutoff(face) {
            return self.end_release(relay, hash, self.releasable(relay, &hash), claim);
        }
        self.releases.claims.extend(claim.map(|preimage| (hash, preimage)));
        let waiting = (face.expiry, hash, relay);
        if !self.releases.asked.contains(&waiting) {
            self.releases.unasked.insert(waiting);
            self.chain.tip.want();
        }
    }

    /// Ends the wait of the releases that came before `tip` was asked for. A refused one's payment
    /// stays held.
    pub(crate) fn judge_releases(&mut self, tip: Option<Height>) {
        let tip = tip.filter(|_| self.is_fresh());
        for (expiry, hash, relay) in take(&mut self.releases.asked) {
            let is_in_time = tip.is_some_and(|tip| tip <= self.margins().cutoff(expiry));
            let face = self.releasable(relay, &hash).filter(|_| is_in_time);
            let claim = self.releases.claims.remove(&hash);
            self.end_release(relay, hash, face, claim);
        }
    }

    fn end_release(
        &mut self,
        relay: RelayId,
        hash: PaymentHash,
        admitted: Option<Face>,
        claim: Option<Preimage>,
    ) {
        match (admitted, claim) {
            (Some(face), None) => self.take_release(relay, face),
            (Some(_), Some(preimage)) => self.deliver_held(relay, preimage),
            (None, Some(preimage)) => self.refuse_claim(relay, preimage),
            (None, None) => self.tell_peer(relay, ToPeer::ReleaseRefused(hash)),
        }
    }

    /// An answer would end the peer's asking, so a claim on a held payment waits for the next read.
    fn refuse_claim(&mut self, relay: RelayId, preimage: Preimage) {
        let hash = preimage.hash();
        let Some(held) = self.payments.to(relay, &hash).filter(|it| it.is_held()) else {
            return self.answer_claim(relay, preimage);
        };
        self.releases.unasked.insert((held.face.expiry, hash, relay));
        self.releases.claims.insert(hash, preimage);
    }

    /// Whether its lock went with a void or breached trunk, where `relay` cannot give it back.
    pub(crate) fn has_lost_its_lock(&self, relay: RelayId, hash: &PaymentHash) -> bool {
        relay != self.settings.id
            && self.payments.to(relay, hash).is_some_and(Payment::is_forwarded_without_lock)
            && self.has_left_closed_trunks(relay)
    }

    pub(super) fn releasable(&self, relay: RelayId, hash: &PaymentHash) -> Option<Face> {
        let held = self.payments.to(relay, hash).filter(|payment| payment.is_held());
        let held = held.filter(|payment| !self.is_unfunded(&payment.channel));
        held.map(|payment| payment.face)
            .filter(|face| self.height() <= self.margins().cutoff(face.expiry))
    }

    fn take_release(&mut self, relay: RelayId, face @ Face { hash, .. }: Face) {
        let trunk = match self.link_to(relay) {
            Some(None) => Some(None),
            Some(Some(_)) => self.reserve_room(relay, face).map(Some),
            // The link was lost while the release waited.
            None => None,
        };
        let Some(trunk) = trunk else {
            return self.tell_peer(relay, ToPeer::ReleaseRefused(hash));
        };
        self.payments.forward(&hash, trunk);
        match trunk {
            Some(tag) => self.wish_for(relay, tag, hash),
            None if self.on_upstream_lock(relay, face, None) => {}
            None => self.on_attempt_failed(hash),
        }
    }
}
