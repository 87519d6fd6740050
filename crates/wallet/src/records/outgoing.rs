//! The stored record of a payment that this wallet makes.

use serde::{Deserialize, Serialize};
use tallyfern_wire::backup::PAYEE_MARK_BYTES;
use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::crypto::{Secret, digest};
use tallyfern_wire::invoice::Payee;
use tallyfern_wire::payment::ticket::PaymentTicket;
use tallyfern_wire::payment::{Face, PaymentSecret};
use tallyfern_wire::phone::{Ending, Outcome, Rejection};
use tallyfern_wire::{Amount, Height, Preimage, RelayId, StateNumber, upgrade};

use crate::invariants::{Broken, holds};
use crate::records::handling::Handling;
use crate::records::home::Line;
use crate::records::note::{NotePlace, PurseId};
use crate::records::purchase::Purchase;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// Blocks from the moment of locking.
    After(Height),
    At(Height),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    pub id: u64,
    /// `None` for a payment that came back from a backup.
    pub payee: Option<Payee>,
    /// Its expiry is 0 until the payment is first offered.
    pub face: Face,
    pub fee: Amount,
    pub memo: String,
    pub stage: OutgoingStage,
    pub(crate) line: Line,
    pub(crate) origin: Origin,
    /// The relay's word, which is shown once a refund's money is safe, or the diary has a delivery.
    pub(crate) outcome: Option<Outcome>,
    /// The last state with the hold, once an update has given the hold back.
    pub(crate) returned_after: Option<StateNumber>,
    /// The hold's money is back, and the relay can no longer take it.
    pub(crate) safe: bool,
    /// The first state known to have given the hold back. In a restored channel, a `safe` payment
    /// without it has only left the channel, perhaps as paid (R18).
    pub(crate) back_from: Option<StateNumber>,
    #[serde(with = "upgrade::added")]
    pub purchase: Purchase,
    #[serde(with = "upgrade::added")]
    pub(crate) handling: Handling,
    /// It was only queued when it was called off, or this file lost its channel. It holds no money
    /// and is never offered, but another copy may have sent it.
    #[serde(with = "upgrade::added_since_0_7")]
    pub(crate) is_stranded: bool,
}

/// The first two are stored as the two cases of an `Option` once were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Origin {
    /// A backup whose label does not mark the payee, as up to 0.4.0.
    UnmarkedLabel,
    Order(Sealing),
    Label(PayeeMark),
    /// An order that was offered for this relay, as its payee had left the invoice's.
    Redirected(Sealing, RelayId),
    /// A label that also names the state of this channel in which the payment was offered.
    LabelInState(PayeeMark, StateNumber),
}

/// Tells a payee from others, at whichever relay it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PayeeMark([u8; PAYEE_MARK_BYTES]);

impl PayeeMark {
    pub fn of(payee: &Payee) -> Self {
        Self::of_key(&payee.payment_key)
    }

    pub(crate) fn of_key(payment_key: &tallyfern_wire::crypto::DhPublic) -> Self {
        let whole = digest("payee mark", &[&payment_key.0]);
        Self(*whole.first_chunk().expect("a digest is longer"))
    }
}

impl std::fmt::Display for PayeeMark {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", u64::from_be_bytes(self.0))
    }
}

/// What it takes to offer a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sealing {
    pub expiry: Expiry,
    pub ephemeral: Secret,
    pub secret: PaymentSecret,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutgoingStage {
    /// In the outbox, or offered and not yet acknowledged.
    Queued,
    Saved,
    Delivered {
        decided: Height,
    },
    Refunded {
        decided: Height,
    },
    Rejected(Rejection),
    /// This wallet has no proof of how it ended. Nothing is held for it any more.
    Elsewhere,
}

impl Outgoing {
    /// What the payment takes from the balance.
    pub fn total(&self) -> Amount {
        self.face.amount + self.fee
    }

    /// What its payer shows its payee, if it was wished for and has come.
    pub fn ticket(&self) -> Option<PaymentTicket> {
        self.handling.ticket().cloned()
    }

    pub fn is_note(&self) -> bool {
        self.purchase.note.is_some()
    }

    pub(crate) fn purse(&self) -> Option<PurseId> {
        let NotePlace::Purse(id) = self.purchase.note?.place else { return None };
        Some(id)
    }

    /// Such a note is in no history. One that a lost phone has spent is shown once it is delivered.
    pub fn is_unspent_note(&self) -> bool {
        self.purse().is_some() && !matches!(self.stage, OutgoingStage::Delivered { .. })
    }

    /// From another record of the same payment.
    pub(crate) fn take_terms(&mut self, other: &Self) {
        Self {
            id: self.id,
            payee: self.payee,
            memo: self.memo,
            origin: self.origin,
            purchase: self.purchase,
            handling: self.handling,
            ..
        } = other.clone();
    }

    /// What was ordered: for a note, its whole sale.
    pub fn price(&self) -> Amount {
        match self.purchase.note.map(|it| it.place) {
            Some(NotePlace::Sale(price)) => price,
            _ => self.face.amount,
        }
    }

    pub(crate) fn is_queued(&self) -> bool {
        self.stage == OutgoingStage::Queued
    }

    /// It is offered no more, and ends unpaid unless its relay has saved it.
    pub fn is_being_called_off(&self) -> bool {
        self.is_queued() && self.handling.called_off().is_some()
    }

    /// Its relay has ended it as never saved, and that is not shown yet.
    pub(crate) fn has_lapsed(&self) -> bool {
        self.is_queued()
            && self.outcome.is_some_and(|it| matches!(it.ending, Ending::NeverSaved(_)))
    }

    /// It has lapsed, and its order still stands. No receipt for its hold's return has left.
    pub(crate) fn wants_renewal(&self) -> bool {
        self.has_lapsed()
            && self.handling.called_off().is_none()
            && self.sealing().is_some_and(|it| matches!(it.expiry, Expiry::After(_)))
            && self.back_from.unwrap_or(0) == 0
    }

    /// It wants renewal, and an update has given its hold back.
    pub(crate) fn is_withdrawn(&self) -> bool {
        self.wants_renewal() && self.returned_after.is_some()
    }

    /// This file will never send it, and has its money free. Its end is shown once the diary has it.
    pub fn is_cancelling(&self) -> bool {
        self.is_stranded && self.is_being_called_off()
    }

    /// Whether it was refunded because its payee has another payment for its order.
    pub fn is_declined(&self) -> bool {
        matches!(self.stage, OutgoingStage::Refunded { .. })
            && self.outcome.is_some_and(|it| matches!(it.ending, Ending::Declined(_)))
    }

    /// `None` if the wallet cannot tell.
    pub(crate) fn is_to(&self, payee: &Payee) -> Option<bool> {
        let is_its_key = self.payee.map(|it| it.payment_key == payee.payment_key);
        is_its_key.or_else(|| Some(self.payee_mark()? == PayeeMark::of(payee)))
    }

    pub(crate) fn payee_mark(&self) -> Option<PayeeMark> {
        match self.origin {
            Origin::Label(mark) | Origin::LabelInState(mark, _) => Some(mark),
            _ => self.payee.as_ref().map(PayeeMark::of),
        }
    }

    /// Whether its money is sure to be back.
    pub(crate) fn has_failed(&self) -> bool {
        matches!(self.stage, OutgoingStage::Rejected(_) | OutgoingStage::Refunded { .. })
            || self.is_cancelling()
    }

    pub(crate) fn sealing(&self) -> Option<Sealing> {
        match self.origin {
            Origin::Order(sealing) | Origin::Redirected(sealing, _) => Some(sealing),
            Origin::UnmarkedLabel | Origin::Label(_) | Origin::LabelInState(..) => None,
        }
    }

    /// Whether its label shows that no state before `state` has had its hold.
    pub(crate) fn is_unheld_before(&self, state: StateNumber) -> bool {
        self.stage == OutgoingStage::Queued
            && matches!(self.origin, Origin::LabelInState(_, offered_in) if state <= offered_in + 1)
    }

    /// Where its notice went first.
    pub(crate) fn payees_relay(&self) -> Option<RelayId> {
        match self.origin {
            Origin::Redirected(_, relay) => Some(relay),
            _ => self.payee.map(|payee| payee.relay),
        }
    }

    pub(crate) fn hold(&self) -> Lock {
        let Face { hash, expiry, .. } = self.face;
        Lock { hash, amount: self.total(), expiry, offered_by: Side::Guest }
    }

    /// Its money is back, and only the relay's word is missing.
    pub(crate) fn awaits_outcome(&self) -> bool {
        self.is_undecided() && self.safe && self.outcome.is_none()
    }

    /// The proof that it is delivered and the height of that, whether or not this is shown yet.
    pub(crate) fn delivery(&self) -> Option<(Preimage, Height)> {
        let Outcome { ending: Ending::Delivered(preimage), decided } = self.outcome? else {
            return None;
        };
        Some((preimage, decided))
    }

    pub(crate) fn is_undecided(&self) -> bool {
        matches!(self.stage, OutgoingStage::Queued | OutgoingStage::Saved)
    }

    pub(crate) fn check(&self) -> Result<(), Broken> {
        let ending = self.outcome.map(|outcome| outcome.ending);
        holds(ending.is_none_or(|it| it.hash() == self.face.hash), "an outcome is its payment's")?;
        let is_proved = self.delivery().is_some();
        holds(
            match self.stage {
                OutgoingStage::Saved => true,
                // A short page of the diary has no preimages.
                OutgoingStage::Delivered { .. } => is_proved || ending.is_none(),
                _ => !is_proved,
            },
            "a payment whose preimage is known ends as delivered, and that has no other outcome",
        )?;
        holds(
            !matches!(self.stage, OutgoingStage::Refunded { .. })
                || (self.safe && ending.is_some()),
            "a refund is shown only with its money safe and its outcome told",
        )?;
        holds(self.returned_after.is_none() || ending.is_some(), "a returned hold has an outcome")?;
        let was_saved = matches!(
            self.stage,
            OutgoingStage::Saved | OutgoingStage::Delivered { .. } | OutgoingStage::Refunded { .. }
        );
        holds(!was_saved || self.face.expiry > 0, "only a payment that was offered is saved")?;
        holds(
            self.is_note() || self.payee.is_some() == self.sealing().is_some(),
            "an order has all that its offer takes",
        )
    }
}
