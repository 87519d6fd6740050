//! Noting in each payment's record the money that has moved for it, for the books.

use tallyfern_admin::Money;
use tallyfern_channel::State;
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Lock};
use tallyfern_wire::{PaymentHash, Preimage, Tag};

use crate::borrows::ClearPaymentsHandler;
use crate::parts::channels::Party;

/// Each method gives what the relay has gained in the channel.
impl ClearPaymentsHandler<'_> {
    /// For the update that followed `before`.
    pub fn clear_update(&mut self, tag: Tag, before: &State, changes: &Changes) -> Money {
        let (side, mut gain) = (self.channels.seen(&tag).channel.side(), 0);
        for hash in changes.settled.iter().map(Preimage::hash) {
            gain += before.lock(&hash).map_or(0, |lock| self.clear_lock(tag, lock));
        }
        if changes.claim_end == Some(ClaimEnd::Settled) {
            gain += before.claims.iter().map(|claim| self.clear_claim(tag, claim)).sum::<Money>();
        }
        for repayment in &changes.repaid {
            let amount = repayment.amount.cast_signed();
            if repayment.by == side {
                self.payments.clear(repayment.hash, -amount);
                gain -= Money::from(amount);
            } else {
                self.clear_letter(tag, repayment.hash, amount);
                gain += Money::from(amount);
            }
        }
        gain
    }

    /// For a hold or a trunk lock that has gone to its receiver.
    pub fn clear_lock(&mut self, tag: Tag, lock: &Lock) -> Money {
        let (record, amount) = (self.channels.seen(&tag), lock.amount.cast_signed());
        let is_own = lock.offered_by == record.channel.side();
        let gain = if is_own { amount.saturating_neg() } else { amount };
        match is_own || record.phone().is_some() {
            true => self.payments.clear(lock.hash, gain),
            false => self.clear_letter(tag, lock.hash, gain),
        }
        gain.into()
    }

    /// For a claim lock that has gone to its payee.
    pub fn clear_claim(&mut self, tag: Tag, claim: &ClaimLock) -> Money {
        let Some((last, others)) = claim.hashes.split_last() else { return 0 };
        let (mut rest, payee) = (claim.amount, self.channels.phone_of(&tag));
        for hash in others {
            let mail = payee.and_then(|payee| self.mail.get((payee, *hash)));
            let amount = mail.map_or(0, |it| it.letter.face.amount).min(rest);
            self.clear_letter(tag, *hash, amount.cast_signed().saturating_neg());
            rest -= amount;
        }
        self.clear_letter(tag, *last, rest.cast_signed().saturating_neg());
        -Money::from(claim.amount)
    }

    /// For the letter that this channel's phone gets, or that its peer has sent.
    fn clear_letter(&mut self, tag: Tag, hash: PaymentHash, amount: i64) {
        match self.channels.seen(&tag).party {
            Party::Phone { id, .. } => self.mail.clear((id, hash), amount),
            Party::Relay(origin) => self.mail.clear((origin, hash), amount),
        }
    }
}
