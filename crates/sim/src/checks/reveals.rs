//! R4 for bare preimages. A frame can wait in the phone while its channel moves on, so each
//! preimage is judged by its own lock.

use tallyfern_channel::Channel;
use tallyfern_wire::channel::ClaimEnd;
use tallyfern_wire::{PaymentHash, Preimage, StateNumber, Tag};

use crate::{Env, Party};

/// The last current state in which a handset has stored a claim lock for a payment.
pub(super) struct StoredClaim {
    tag: Tag,
    state: StateNumber,
    /// What the update from that state does with it.
    end: Option<ClaimEnd>,
}

impl Env {
    /// The handset has just stored the channel.
    pub(crate) fn note_stored_claims(&mut self, phone: usize, channel: &Channel) {
        let (tag, state) = (channel.terms().tag(), channel.state().number);
        let end = channel.pending_changes().and_then(|it| it.claim_end);
        for &hash in channel.state().claimed_hashes() {
            self.wiretap.claims.insert((phone, hash), StoredClaim { tag, state, end });
        }
    }

    pub(super) fn check_bare_reveal(&mut self, phone: usize, preimages: &[Preimage]) {
        let (me, channel) = (Party::Phone(phone), self.stored_channel(phone));
        let stands = |hash: &PaymentHash| {
            channel.iter().flat_map(|it| it.state().claimed_hashes()).any(|it| it == hash)
        };
        let (standing, others): (Vec<_>, Vec<_>) =
            preimages.iter().map(Preimage::hash).partition(stands);
        if others.is_empty() || !standing.is_empty() {
            self.check_reveal(phone);
            let is_guarded = channel
                .is_some_and(|it| self.has_claim_quorum(it.terms().tag(), it.state().number));
            self.require(me, is_guarded, "R4", "bare preimages leave before towers have the claim");
        }
        let is_paid = others.iter().all(|&hash| self.was_guarded_and_settled(phone, hash));
        self.require(me, is_paid, "R4", "a bare preimage leaves with no lock that has paid for it");
    }

    fn was_guarded_and_settled(&self, phone: usize, hash: PaymentHash) -> bool {
        self.wiretap.claims.get(&(phone, hash)).is_some_and(|&StoredClaim { tag, state, end }| {
            self.has_claim_quorum(tag, state)
                && end == Some(ClaimEnd::Settled)
                && self.history.channels[&tag].1.state().number > state
        })
    }
}
