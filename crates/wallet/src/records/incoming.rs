//! The stored record of a payment that this wallet claims.

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::digest;
use tallyfern_wire::payment::Face;
use tallyfern_wire::sale::{Bill, Slip};
use tallyfern_wire::{PaymentHash, Preimage, RefundHash, StateNumber, codec, upgrade};

use crate::invariants::{Broken, holds};
use crate::records::home::{Line, NO_LINE};

/// A receipt proves the amount, and names no state.
pub(crate) const NO_STATE: StateNumber = StateNumber::MAX;

/// A payment whose preimage the wallet has sent out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    pub face: Face,
    pub memo: String,
    pub stage: IncomingStage,
    pub(crate) preimage: Preimage,
    pub(crate) line: Line,
    /// `None` for a payment that 0.2.0 took from a backup.
    pub(crate) refund_hash: Option<RefundHash>,
    /// The money is in this phone's balance, or in its coins on chain.
    pub(crate) settled: bool,
    /// Towers or the chain keep the relay from taking the money back.
    pub(crate) guarded: bool,
    /// The relay's word, which is not yet shown if the money is not yet guarded.
    pub(crate) delivered: bool,
    /// The relay has shown the preimage.
    pub(crate) known_to_relay: bool,
    /// The first state known to have the money in this phone's balance (R18), or `NO_STATE`.
    pub(crate) paid_from: Option<StateNumber>,
    /// The last such state, if it is later. One after that may have handed the money back.
    pub(crate) paid_until: Option<StateNumber>,
    /// Its bill, if it has one, is this wallet's own.
    #[serde(with = "upgrade::added")]
    pub slip: Slip,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IncomingStage {
    Pending,
    Received,
    /// The payer was refunded.
    Lapsed,
    /// This wallet has no proof of how it ended. What the claim paid is kept.
    Elsewhere,
    /// Its lock timed out with a nearer payment, and paid nothing. Its payer may still hold it, and
    /// a later claim has a line of its own.
    Interrupted,
}

/// A smaller part is a plain payment unless it is a note, so that no order has many to add up.
const MOST_PARTS: u64 = 20;

pub(crate) fn counted_bill(face: Face, slip: &Slip) -> Option<&Bill> {
    let is_note = slip.details().part_of.is_some();
    slip.bill().filter(|bill| is_note || face.amount >= bill.amount().div_ceil(MOST_PARTS))
}

/// Names a payment's sale. Anybody can call a payment a part of another's sale, so the payer counts too.
pub(crate) fn sale_hash(face: Face, slip: &Slip) -> PaymentHash {
    let details = slip.details();
    let of_notes = |sale| digest("sale in notes", &[&codec::encode(&(sale, details.return_to))]);
    details.part_of.map(of_notes).map_or(face.hash, PaymentHash)
}

impl Incoming {
    pub(crate) fn sale_hash(&self) -> PaymentHash {
        sale_hash(self.face, &self.slip)
    }

    pub(crate) fn is_received(&self) -> bool {
        self.stage == IncomingStage::Received
    }

    /// Whether it is delivered and guarded. It is shown once towers have a docket that says so (R5).
    pub(crate) fn awaits_docket(&self) -> bool {
        self.stage == IncomingStage::Pending && self.delivered && self.guarded
    }

    /// Whether this claim has ended with no payment for its payee.
    pub(crate) fn has_failed(&self) -> bool {
        matches!(self.stage, IncomingStage::Lapsed | IncomingStage::Interrupted)
    }

    /// 0.8.0 kept an interrupted payment pending, in no channel.
    pub(crate) fn is_unlocked(&self) -> bool {
        self.stage == IncomingStage::Pending && self.line == NO_LINE
    }

    /// Tells whether it was one.
    pub(crate) fn interrupt_if_unlocked(&mut self) -> bool {
        let is_unlocked = self.is_unlocked();
        if is_unlocked {
            self.stage = IncomingStage::Interrupted;
        }
        is_unlocked
    }

    /// The order that it counts towards.
    pub fn bill(&self) -> Option<&Bill> {
        counted_bill(self.face, &self.slip)
    }

    pub fn is_for(&self, bill: &Bill) -> bool {
        self.bill().is_some_and(|it| it.is_for_order_of(bill))
    }

    /// Whether a phone with these words is known to have claimed this very amount.
    pub(crate) fn is_vouched(&self) -> bool {
        self.paid_from.is_some()
    }

    pub(crate) fn paying_state(&self) -> Option<StateNumber> {
        self.paid_from.filter(|&state| state != NO_STATE)
    }

    /// As [`Self::paying_state`], for a wallet that has not seen every update up to `published`.
    pub(crate) fn paying_state_up_to(&self, published: StateNumber) -> Option<StateNumber> {
        let is_kept = |from: StateNumber| published <= self.paid_until.unwrap_or(0).max(from);
        self.paying_state().map(|from| if is_kept(from) { from } else { NO_STATE })
    }

    /// Whether a phone with these words had gone past `state` for good while it had this claim. It
    /// signs one state ahead of the one that it can publish, and no further.
    pub(crate) fn has_outlived(&self, state: StateNumber) -> bool {
        let signed = self.paying_state().map(|from| from.max(self.paid_until.unwrap_or(0)));
        signed.is_some_and(|signed| state < signed.saturating_sub(1))
    }

    pub(crate) fn check(&self) -> Result<(), Broken> {
        holds(self.preimage.hash() == self.face.hash, "a claimed payment has its preimage")
    }
}

pub(crate) fn awaits_only_verdict(got: &Incoming) -> bool {
    got.stage == IncomingStage::Pending && got.settled && got.guarded
}

pub(crate) fn is_owed_back(got: &Incoming) -> bool {
    got.stage == IncomingStage::Lapsed && got.settled
}
