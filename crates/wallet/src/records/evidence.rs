//! What the end of a channel proves of one payment (R18). It reads nothing but its arguments.

use tallyfern_channel::closing::{Fate, Published, Resolution, Standing};
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::{Height, PaymentHash, Preimage, StateNumber};

use crate::records::incoming::{Incoming, IncomingStage};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HoldProof {
    /// The relay has taken the hold, so the payment was delivered.
    Taken { preimage: Preimage, height: Height },
    /// Its money is the payer's again.
    Back,
    /// The hold is gone, and nothing shows whose its money is.
    Vanished,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClaimProof {
    /// The payee has taken the lock on chain.
    Taken,
    /// The lock has no more say. Whether the close pays its money is judged next.
    Settled,
    /// The close has paid a settled payment out.
    PaidOut,
    Lost,
    /// The close has paid out, and nothing shows that this payment was in it.
    Unproved,
    /// The money looks stolen, by a backup's word alone.
    Unprovable,
}

/// A final spend of a funding, and what has become of it.
pub(crate) struct End<'a> {
    pub resolution: &'a Resolution,
    /// `None` for a friendly close or a splice.
    pub published: Option<Published>,
    pub tip: Height,
    pub is_restored: bool,
    /// The published state is revoked, and no tower has its record. So it is kept if it has holds.
    pub is_uncovered: bool,
    /// A void channel's gains are proved only by their payment.
    pub lacks_amends: bool,
}

impl End<'_> {
    /// `back_from` is the first state that is known to have the hold's money back. `None` while nothing is proved.
    pub fn of_hold(&self, hash: &PaymentHash, back_from: Option<StateNumber>) -> Option<HoldProof> {
        let back_if = |is_back| if is_back { HoldProof::Back } else { HoldProof::Vanished };
        let fate = self.resolution.locks.get(hash).copied().unwrap_or(Fate::Absent);
        let is_gone = match fate {
            Fate::Succeeded { preimage, height } => {
                return Some(HoldProof::Taken { preimage, height });
            }
            Fate::Penalized { height } => {
                return self.is_final(height).then(|| back_if(self.penalty_pays(back_from)));
            }
            Fate::TimedOut { height } | Fate::Returned { height } => {
                return self.is_final(height).then_some(HoldProof::Back);
            }
            // The state was from before the hold.
            Fate::Stolen { height } => {
                self.is_final(height) && (self.is_uncovered || self.is_restored)
            }
            Fate::Absent => self.has_paid_out(),
            // A hold that is not worth its fee, or a commitment that the phone has no record of.
            Fate::Open => self.resolution.done,
        };
        let stands = self.is_live() && fate == Fate::Open;
        is_gone.then(|| back_if(!self.is_restored || stands || self.has_paid(back_from)))
    }

    /// `None` while nothing more is proved.
    pub fn of_claim(&self, got: &Incoming) -> Option<ClaimProof> {
        if got.settled { self.of_settled(got) } else { self.of_locked(got) }
    }

    fn of_locked(&self, got: &Incoming) -> Option<ClaimProof> {
        Some(match self.resolution.claims.get(&got.face.hash).copied().unwrap_or(Fate::Absent) {
            Fate::Succeeded { height, .. } if self.is_final(height) => ClaimProof::Taken,
            Fate::Penalized { height } if self.is_final(height) => ClaimProof::Settled,
            Fate::Absent if self.has_paid_out() => ClaimProof::Settled,
            // The relay may never take its penalty, and can offer the payment again already.
            Fate::Open if self.is_forfeited() || self.has_forfeited(got) => ClaimProof::Settled,
            // The lock of a live state stands, and it is too late to take it (R4).
            Fate::Open if self.resolution.done && self.is_live() => ClaimProof::Lost,
            Fate::Open if self.resolution.done => ClaimProof::Settled,
            Fate::TimedOut { height } if self.is_final(height) => ClaimProof::Lost,
            Fate::Stolen { height } if self.is_final(height) => self.of_stolen(),
            _ => return None,
        })
    }

    fn of_settled(&self, got: &Incoming) -> Option<ClaimProof> {
        let paying_state = match self.published.filter(|_| self.is_restored) {
            Some(published) => got.paying_state_up_to(published.state),
            None => got.paying_state(),
        };
        // A lost phone may have settled it by taking the lock, which then is in no state's balance.
        let is_taken = self.of_locked(got) == Some(ClaimProof::Taken) && !self.is_forfeited();
        if is_taken || self.has_paid(paying_state) || self.has_forfeited(got) {
            Some(ClaimProof::PaidOut)
        } else if self.resolution.done && self.is_all_stolen() {
            Some(self.of_stolen())
        } else {
            self.has_paid_out().then_some(ClaimProof::Unproved)
        }
    }

    /// A backup can make any swept commitment look revoked, and that one may have paid the payment.
    fn of_stolen(&self) -> ClaimProof {
        if self.is_restored { ClaimProof::Unprovable } else { ClaimProof::Lost }
    }

    pub fn is_live(&self) -> bool {
        self.published.is_some_and(|it| it.standing == Standing::Live)
    }

    fn is_forfeited(&self) -> bool {
        self.published.is_some_and(|it| it.by == Side::Guest && it.standing == Standing::Revoked)
    }

    /// An empty vault is never taken, so no penalty shows a restored wallet that its own commitment
    /// was revoked. Its receipt does, which no backup can make up.
    fn has_forfeited(&self, got: &Incoming) -> bool {
        let is_outlived = |it: Published| {
            (it.by, it.standing) == (Side::Guest, Standing::Unknown) && got.has_outlived(it.state)
        };
        self.is_restored && !self.lacks_amends && self.published.is_some_and(is_outlived)
    }

    /// What a revoked commitment leaves out comes back only with the penalty.
    fn has_paid_out(&self) -> bool {
        self.resolution.done || (self.is_live() && !self.lacks_amends)
    }

    /// Whether the phone has been paid money that was in its balance `from` that state on.
    fn has_paid(&self, from: Option<StateNumber>) -> bool {
        let is_punished =
            |fate| matches!(fate, Fate::Penalized { height } if self.is_final(height));
        if self.lacks_amends {
            return false;
        }
        let Some(published) = self.published else { return !self.is_restored };
        from.is_some_and(|from| from <= published.state)
            || (self.resolution.penalty.is_some_and(is_punished) && self.penalty_pays(from))
            || (!self.is_restored && self.is_live())
            // A phone that cheats has been paid, and has forfeited that.
            || ((self.is_forfeited() || self.resolution.penalty_suffered > 0)
                && self.penalty_pays(from))
    }

    /// A penalty takes only what the relay has left. A backup may be from before the payment went
    /// the relay's way, so a restored wallet needs its receipt too.
    fn penalty_pays(&self, from: Option<StateNumber>) -> bool {
        !self.is_restored || from.is_some()
    }

    fn is_all_stolen(&self) -> bool {
        matches!(self.resolution.penalty, Some(Fate::Stolen { .. }))
            && self.resolution.penalty_taken == 0
    }

    pub fn is_final(&self, height: Height) -> bool {
        is_final(height, self.tip)
    }
}

/// R5: the height of a pending payment's claim, if the payer's relay sees that before it could refund.
pub(crate) fn timely_claim(got: &Incoming, resolution: &Resolution) -> Option<Height> {
    let &Fate::Succeeded { height, .. } = resolution.claims.get(&got.face.hash)? else {
        return None;
    };
    (got.stage == IncomingStage::Pending && is_final(height, got.face.expiry)).then_some(height)
}
