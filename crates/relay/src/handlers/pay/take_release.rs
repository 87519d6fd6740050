//! The release: locking a held payment for a payee that has woken, and never past the cutoff (R21).

use tallyfern_wire::payment::Face;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Ending, Release};
use tallyfern_wire::{Height, PaymentHash, Preimage, RelayId};

use crate::borrows::TakeReleaseHandler;
use crate::effects::Timer;
use crate::parts::payments::Payment;
use crate::plan::Size;

impl TakeReleaseHandler<'_> {
    pub fn on_release(&mut self, relay: RelayId, Release { hash, token }: Release) {
        let is_its_own = self.payments.get(&hash).is_some_and(|it| it.release_hash == token.hash());
        let Some(face) = self.releasable(relay, &hash).filter(|_| is_its_own) else {
            // A lock may have kept the letter when its relay heard of the refund.
            self.decide_payment().withdraw_if_refunded(relay, hash);
            self.withdraw_if_in_doubt(relay, hash);
            return self.peers.tell(relay, ToPeer::ReleaseRefused(hash));
        };
        self.admit_release(relay, face, None);
    }

    /// A relay releases only a letter that it has not paid for, and that needs no verdict.
    fn withdraw_if_in_doubt(&mut self, relay: RelayId, hash: PaymentHash) {
        let outcome = self.payments.to(relay, &hash).and_then(Payment::outcome);
        if outcome.is_some_and(|it| matches!(it.ending, Ending::RefundedInDoubt(_)))
            && !self.rollback.is_old()
        {
            self.peers.tell(relay, ToPeer::Refunded(hash));
        }
    }

    /// `claim` is the preimage, if the payee has been paid already.
    pub(super) fn admit_release(&mut self, relay: RelayId, face: Face, claim: Option<Preimage>) {
        let hash = face.hash;
        if self.chain.is_far_from_cutoff(face, self.settings, self.context.now_ms) {
            return self.end_release(relay, hash, self.releasable(relay, &hash), claim);
        }
        if self.releases.wait(relay, face, claim) {
            self.chain.want_tip();
        }
    }

    /// Ends the wait of the releases that came before `tip` was asked for. A refused one's payment
    /// stays held.
    fn judge_releases(&mut self, tip: Option<Height>) {
        let tip = tip.filter(|_| self.chain.is_fresh(self.context.now_ms));
        for (expiry, hash, relay) in self.releases.take_asked() {
            let is_in_time = tip.is_some_and(|tip| tip <= self.settings.margins().cutoff(expiry));
            let face = self.releasable(relay, &hash).filter(|_| is_in_time);
            let claim = self.releases.take_claim(&hash);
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
            (None, None) => self.peers.tell(relay, ToPeer::ReleaseRefused(hash)),
        }
    }

    /// Whether its lock went with a void or breached trunk, where `relay` cannot give it back.
    fn has_lost_its_lock(&self, relay: RelayId, hash: &PaymentHash) -> bool {
        relay != self.settings.id
            && self.payments.to(relay, hash).is_some_and(Payment::is_forwarded_without_lock)
            && self.peers.has_left_closed_trunks(relay, self.channels)
    }

    fn releasable(&self, relay: RelayId, hash: &PaymentHash) -> Option<Face> {
        let held = self.payments.to(relay, hash).filter(|payment| payment.is_held());
        let held = held
            .filter(|it| it.is_promised() || !self.channels.is_unfunded(&it.channel, self.recent));
        held.map(|payment| payment.face)
            .filter(|face| self.chain.height() <= self.settings.margins().cutoff(face.expiry))
    }

    fn take_release(&mut self, relay: RelayId, face @ Face { hash, .. }: Face) {
        let trunk = match self.peers.link_to(relay) {
            Some(None) => Some(None),
            Some(Some(_)) if !self.peers.timeouts().has_room(relay, face.expiry) => {
                // Another trunk would not help, so none is asked for.
                self.peers.trunks_mut(relay).on_refusal(self.chain.height());
                return self.peers.tell(relay, ToPeer::ReleaseRefused(hash));
            }
            Some(Some(_)) => self.wish_on_trunk().reserve_room(relay, face).map(Some),
            // The link was lost while the release waited.
            None => None,
        };
        let Some(trunk) = trunk else {
            self.want_room_for_sale(relay, &hash);
            return self.peers.tell(relay, ToPeer::ReleaseRefused(hash));
        };
        self.payments.forward(&hash, trunk);
        match trunk {
            Some(tag) => self.wish_on_trunk().wish_for(relay, tag, hash),
            None if self.keep_mailbox().on_upstream_lock(relay, face, None) => {}
            None => self.decide_payment().on_attempt_failed(hash),
        }
    }

    /// The notes of one sale keep their locks only together, so they need a trunk that carries all.
    fn want_room_for_sale(&mut self, relay: RelayId, hash: &PaymentHash) {
        if let Some(spend) = self.notes.spend_of(hash) {
            let notes = spend.notes.iter().filter_map(|(hash, _)| self.payments.to(relay, hash));
            let amount = Size::as_one(notes.map(|it| it.face.amount));
            let amount = amount.min(self.settings.most_on_trunk());
            self.peers.trunks_mut(relay).on_no_room(amount, self.chain.height());
        }
    }

    pub fn on_tip(&mut self, asked_ms: u64, tip: Option<Height>) {
        if self.chain.on_tip(asked_ms, tip, self.context.now_ms) {
            self.judge_releases(tip);
        }
    }

    pub fn give_up_late_read(&mut self) {
        if let Some(asked_ms) = self.chain.tip_asked_ms()
            && self.effects.is_due(asked_ms + self.chain.tip_read_ms(), Timer::Tip)
        {
            self.on_tip(asked_ms, None);
        }
    }

    /// Last in a turn, so that one read serves all of the turn's releases.
    pub fn read_tip_if_wanted(&mut self) {
        if self.chain.begin_tip_read(self.context.now_ms) {
            self.effects.read_tip();
            self.releases.on_tip_asked();
            self.effects.is_due(self.context.now_ms + self.chain.tip_read_ms(), Timer::Tip);
        }
    }

    /// The peer's word is enough only where it has no lock to take.
    pub fn on_unclaimed(&mut self, relay: RelayId, hash: PaymentHash) {
        if self.has_lost_its_lock(relay, &hash) {
            self.decide_payment().on_attempt_failed(hash);
        }
    }
}
