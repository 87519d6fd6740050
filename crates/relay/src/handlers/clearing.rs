//! Noting in each payment's record the money that has moved for it, for the books.

use tallyfern_admin::Money;
use tallyfern_channel::State;
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Lock};
use tallyfern_wire::{Preimage, Tag};

use crate::borrows::ClearingHandler;

/// Each method gives what the relay has gained in the channel.
impl ClearingHandler<'_> {
    /// For the update that followed `before`.
    pub fn clear_update(&mut self, tag: Tag, before: &State, changes: &Changes) -> Money {
        let (side, mut gain) = (self.channels.seen(&tag).channel.side(), 0);
        for hash in changes.settled.iter().map(Preimage::hash) {
            gain += before.lock(&hash).map_or(0, |lock| self.clear_lock(tag, lock));
        }
        if changes.claim_end == Some(ClaimEnd::Settled) {
            gain += before.claims.iter().map(|claim| self.clear_claim(claim)).sum::<Money>();
        }
        for repayment in &changes.repaid {
            let amount = repayment.amount.cast_signed();
            if repayment.by == side {
                self.payments.clear(repayment.hash, -amount);
                gain -= Money::from(amount);
            } else {
                self.mail.clear(repayment.hash, amount);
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
            false => self.mail.clear(lock.hash, gain),
        }
        gain.into()
    }

    /// For a claim lock that has gone to its payee.
    pub fn clear_claim(&mut self, claim: &ClaimLock) -> Money {
        let Some((last, others)) = claim.hashes.split_last() else { return 0 };
        let mut rest = claim.amount;
        for hash in others {
            let amount = self.mail.get(hash).map_or(0, |it| it.letter.face.amount).min(rest);
            self.mail.clear(*hash, amount.cast_signed().saturating_neg());
            rest -= amount;
        }
        self.mail.clear(*last, rest.cast_signed().saturating_neg());
        -Money::from(claim.amount)
    }
}
