//! What the payer's relay stores of one payment.

use serde::{Deserialize, Serialize};
use tallyfern_wire::channel::{Lock, Repayment, Side};
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::pass::Hour;
use tallyfern_wire::payment::{Face, Notice};
use tallyfern_wire::peer::{Marks, Wish};
use tallyfern_wire::phone::{Ending, Outcome};
use tallyfern_wire::purse::NoteTerms;
use tallyfern_wire::{
    Amount, Height, PhoneId, Preimage, RefundToken, RelayId, ReleaseHash, Tag, upgrade,
};

use super::{Destination, Offered};
use crate::effects::Due;
use crate::parts::peers::Errand;

/// All may read it, and only `Payments` can change it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Payment {
    pub payer: PhoneId,
    pub channel: Tag,
    pub face: Face,
    pub fee: Amount,
    /// Sealed by the payer, for its backup.
    pub label: Box<[u8]>,
    /// Its payer had many payments held.
    pub crowded: bool,
    pub release_hash: ReleaseHash,
    pub payee_relay: RelayId,
    /// Until the payee's relay has it.
    pub notice: Option<Box<Notice>>,
    pub status: PaymentStatus,
    /// Where a lock for it stands, or has been offered.
    pub trunk: Option<Tag>,
    /// The hold is in a live state, or on chain.
    pub has_hold: bool,
    /// The payer has shown the outcome and, if that is in doubt, has handed out its token.
    pub(super) payer_done: bool,
    /// Until the payee's relay has it.
    pub refund_token: Option<Box<RefundToken>>,
    /// Its trunk lock timed out, so if it is delivered the payee's relay must be repaid (R3).
    pub owes_peer: bool,
    /// It was refunded before its cutoff, and its payee's relay has yet to say that it knows.
    #[serde(with = "upgrade::added")]
    pub has_stale_letter: bool,
    /// What has come in for it, less what has gone out and the fee that it has earned. It should end at 0.
    #[serde(with = "upgrade::added")]
    pub uncleared: i64,
    /// Its payee has another payment for its order.
    #[serde(with = "upgrade::added")]
    pub is_declined: bool,
    /// It was offered as a note.
    #[serde(with = "upgrade::added")]
    pub(super) note: Option<NoteState>,
    /// When the relay first signed a promise for it.
    #[serde(with = "upgrade::added")]
    pub(super) promised_at: Option<Height>,
    #[serde(with = "upgrade::added_since_0_7")]
    _room_lacking: upgrade::DroppedSince09<Amount>,
    /// The hour in which it counts towards its payer's limit for a day.
    #[serde(with = "upgrade::added_since_0_8")]
    pub(super) counted_in: Option<Hour>,
    /// A relay took a notice of it before its last notice was made.
    #[serde(with = "upgrade::added_since_0_9")]
    pub(super) was_taken_before: bool,
    #[serde(with = "upgrade::added_since_0_9")]
    pub(super) draw: Draw,
}

/// On the credit that its payee's relay has granted.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Draw {
    #[default]
    Own,
    /// It was saved before its payee's relay was known, so that has set nothing aside for it.
    None,
    /// A bound note, with which its purse took so much of a trunk. That stays drawn until it is decided.
    /// No sale is larger than what the latest of its notes has here.
    InAPurse(Amount),
}

#[derive(Serialize, Deserialize)]
pub(super) enum NoteState {
    /// It has no notice, and names this relay as its payee's.
    Unspent(Box<NoteTerms>),
    Spent,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum PaymentStatus {
    /// The hold is not yet irrevocable.
    Proposed,
    Held,
    /// `sighted` is its preimage, in a block that is not yet final.
    Forwarded {
        sighted: Option<(Preimage, Height)>,
    },
    Ended(Outcome),
}

impl Payment {
    pub fn proposed(
        payer: PhoneId,
        channel: Tag,
        offer: Offered,
        crowded: bool,
        own: RelayId,
    ) -> Self {
        let (payee_relay, notice, note) = match offer.to {
            Destination::Payee(relay, address) => (relay, Some(address.notice.into()), None),
            Destination::Purse(terms) => (own, None, Some(NoteState::Unspent(terms.into()))),
        };
        Self {
            payer,
            channel,
            face: offer.face,
            fee: offer.fee,
            label: offer.label.into(),
            crowded,
            release_hash: offer.release_hash,
            payee_relay,
            notice,
            note,
            status: PaymentStatus::Proposed,
            trunk: None,
            has_hold: true,
            payer_done: false,
            refund_token: None,
            owes_peer: false,
            has_stale_letter: false,
            uncleared: 0,
            is_declined: false,
            promised_at: None,
            _room_lacking: <_>::default(),
            counted_in: None,
            was_taken_before: false,
            draw: Draw::Own,
        }
    }

    pub fn counting_in(self, counted_in: Option<Hour>) -> Self {
        Self { counted_in, ..self }
    }

    /// For a note that is bound to a peer's phone.
    pub fn in_a_purse(self, on_trunk: Option<Amount>) -> Self {
        Self { draw: on_trunk.map_or(self.draw, Draw::InAPurse), ..self }
    }

    /// `None` for a note of 0.9.0 too.
    pub fn purse_size(&self) -> Option<Amount> {
        if let Draw::InAPurse(size) = self.draw { Some(size) } else { None }
    }

    pub fn counted_in(&self) -> Option<Hour> {
        self.counted_in
    }

    pub fn outcome(&self) -> Option<Outcome> {
        match self.status {
            PaymentStatus::Ended(outcome) => Some(outcome),
            _ => None,
        }
    }

    /// A wallet that was restored while the hold stood may need to hear it too.
    pub fn untold_outcome(&self) -> Option<Outcome> {
        self.outcome().filter(|_| !self.payer_done || self.has_hold)
    }

    pub fn is_unshown(&self) -> bool {
        !self.payer_done
    }

    pub fn preimage(&self) -> Option<Preimage> {
        match self.outcome()?.ending {
            Ending::Delivered(preimage) => Some(preimage),
            _ => None,
        }
    }

    /// What this relay, as `side`, asks of the payment's trunk.
    pub fn wish(&self, side: Side) -> Wish {
        let Face { hash, amount, expiry } = self.face;
        match self.owes_peer {
            true => Wish::Repay(Repayment { hash, amount, by: side }),
            false => Wish::Add(Lock { hash, amount, expiry, offered_by: side }),
        }
    }

    pub fn is_debt(&self) -> bool {
        self.owes_peer && self.preimage().is_some()
    }

    pub fn notice_errand(&self) -> Errand {
        Errand::Notice { crowded: self.crowded }
    }

    /// Whether any relay has taken a notice of it. A note's notice also goes when it is refused.
    pub fn was_taken(&self) -> bool {
        !self.is_note() && (self.was_taken_before || self.notice.is_none() || self.is_promised())
    }

    /// The relay whose credit it draws on, until that has answered its notice.
    pub(super) fn draws_on(&self) -> Option<RelayId> {
        (self.notice.is_some() && self.draw != Draw::None).then_some(self.payee_relay)
    }

    pub fn marks(&self) -> Marks {
        Marks {
            crowded: self.crowded,
            is_note: self.is_note(),
            was_taken: self.was_taken(),
            backed_at: self.promised_at.filter(|_| self.is_note()),
            has_draw: self.draw != Draw::None,
        }
    }

    pub(super) fn is_in_doubt(&self) -> bool {
        self.outcome().is_some_and(|outcome| matches!(outcome.ending, Ending::RefundedInDoubt(_)))
    }

    pub fn is_proposed(&self) -> bool {
        matches!(self.status, PaymentStatus::Proposed)
    }

    pub fn was_saved(&self) -> bool {
        !self.is_proposed()
            && !self.outcome().is_some_and(|it| matches!(it.ending, Ending::NeverSaved(_)))
    }

    pub fn is_note(&self) -> bool {
        self.note.is_some()
    }

    /// Of a note that has neither an address nor an outcome.
    pub fn unspent_note(&self) -> Option<&NoteTerms> {
        let Some(NoteState::Unspent(terms)) = &self.note else { return None };
        self.outcome().is_none().then_some(terms)
    }

    pub fn is_promised(&self) -> bool {
        self.promised_at.is_some()
    }

    /// Whether it can be paid: from its hold, or else from a penalty or the relay's own funds (R29).
    pub fn is_backed(&self) -> bool {
        self.has_hold || self.is_promised()
    }

    pub fn can_be_promised(&self) -> bool {
        (self.is_held() || self.is_forwarded()) && self.notice.is_none() && self.is_backed()
    }

    pub fn is_held(&self) -> bool {
        matches!(self.status, PaymentStatus::Held)
    }

    pub fn is_forwarded(&self) -> bool {
        matches!(self.status, PaymentStatus::Forwarded { .. })
    }

    /// The block, not yet final, that shows its preimage.
    pub fn sighted_at(&self) -> Option<Height> {
        match self.status {
            PaymentStatus::Forwarded { sighted } => sighted.map(|(_, height)| height),
            _ => None,
        }
    }

    /// Whether it is forwarded, with nothing to show for that on any trunk or on chain.
    pub fn is_forwarded_without_lock(&self) -> bool {
        matches!(self.status, PaymentStatus::Forwarded { sighted: None })
            && self.trunk.is_none()
            && !self.owes_peer
    }

    /// Whether it only waits for its payee or its payer.
    pub fn is_resting(&self) -> bool {
        matches!(self.status, PaymentStatus::Held | PaymentStatus::Ended(_))
            && self.notice.is_none()
            && self.trunk.is_none()
            && self.refund_token.is_none()
            && !self.owes_peer
            && !self.has_stale_letter
    }

    pub fn past_cutoff(&self, margins: Margins) -> (Height, Due) {
        (margins.cutoff(self.face.expiry) + 1, Due::Payment(self.face.hash))
    }
}
