//! The verdict: telling a payee's relay whether the payment that it has claimed is delivered.
//!
//! A claim on a payment that is still held passes the release's checks, so both share one handler.

use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Ending, Verdict};
use tallyfern_wire::{Preimage, RelayId};

use crate::borrows::TakeReleaseHandler;

impl TakeReleaseHandler<'_> {
    pub fn on_claimed(&mut self, relay: RelayId, preimage: Preimage) {
        let held = self.payments.to(relay, &preimage.hash()).filter(|it| it.is_held());
        match held.map(|payment| payment.face) {
            // The peer may be lying, so this needs all that a release would (R21, R22).
            Some(face) => self.admit_release(relay, face, Some(preimage)),
            None => self.answer_claim(relay, preimage),
        }
    }

    /// A reorg took the lock from under a claim that was paid, so its relay is repaid (R3).
    pub(super) fn deliver_held(&mut self, relay: RelayId, preimage: Preimage) {
        if relay != self.settings.id {
            self.payments.owe_peer(&preimage.hash());
        }
        self.decide_payment().end_payment(Ending::Delivered(preimage));
        self.peers.tell(relay, ToPeer::Verdict(preimage.hash(), Verdict::Delivered));
    }

    fn answer_claim(&mut self, relay: RelayId, preimage: Preimage) {
        let hash = preimage.hash();
        if self.payments.to(relay, &hash).is_some() {
            self.decide_payment().deliver(preimage);
        }
        let answer = match self.payments.was_delivered(&hash) {
            true => ToPeer::Verdict(hash, Verdict::Delivered),
            false => ToPeer::AwaitToken(hash),
        };
        self.peers.tell(relay, answer);
    }

    /// An answer would end the peer's asking, so a claim on a held payment waits for the next read.
    pub(super) fn refuse_claim(&mut self, relay: RelayId, preimage: Preimage) {
        let hash = preimage.hash();
        let Some(held) = self.payments.to(relay, &hash).filter(|it| it.is_held()) else {
            return self.answer_claim(relay, preimage);
        };
        self.releases.keep_for_next_read(relay, held.face, preimage);
    }
}
