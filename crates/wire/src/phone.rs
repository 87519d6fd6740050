//! What a phone and its relay say to each other.

use serde::{Deserialize, Serialize};

use crate::channel::{Open, Presigned, Step};
use crate::crypto::DhPublic;
use crate::envelope::{Attestation, Challenge, Envelope, GatedReveal};
use crate::payment::{Face, Letter, Notice};
use crate::tower::Ticket;
use crate::{
    Amount, GroupId, Height, PaymentHash, Preimage, RefundToken, RelayId, ReleaseHash,
    ReleaseToken, RevocationSecret, StateNumber, Tag, TowerId,
};

/// Rides in the handshake's first message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Grows with every dial, so that a late or replayed hello cannot displace a newer session.
    pub attempt: u64,
    /// The channel that the phone wants to use, and its last complete state.
    pub channel: Option<(Tag, StateNumber)>,
    pub question: Option<Question>,
}

/// Asks a group of towers for the height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub request: u32,
    pub group: GroupId,
    pub challenge: Challenge,
}

/// A hold that the phone wants added.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub face: Face,
    pub fee: Amount,
    pub release_hash: ReleaseHash,
    pub payee_relay: RelayId,
    pub notice: Notice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    pub hash: PaymentHash,
    pub token: ReleaseToken,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upload {
    pub request: u32,
    pub group: GroupId,
    pub envelope: Envelope,
    pub reveal: Option<GatedReveal>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToRelay {
    /// The phone has said all that it has to say about the welcome.
    Ready,
    Ping,
    Open {
        message: Box<Open>,
        uploader: DhPublic,
    },
    Step(Box<Step>),
    Offer(Box<Offer>),
    Presigned(Box<Presigned>),
    Release(Release),
    /// The letter does not open, so the phone will never release it.
    Decline(PaymentHash),
    Ask(Question),
    Upload(Box<Upload>),
    /// For a phone that got its acknowledgements from the towers directly.
    Reveal(Vec<Preimage>),
    /// The phone will not reveal for the claim locks of this state.
    CancelClaims(StateNumber),
    /// For a pending payment whose channel has ended.
    AskVerdict(PaymentHash),
    /// The phone has stored this verdict.
    VerdictStored(PaymentHash),
    /// The phone has stored the outcome of a payment whose channel has ended.
    OutcomeStored(PaymentHash),
    /// For a payment that was refunded in doubt, once the money is safe.
    RefundToken(PaymentHash, RefundToken),
    /// The phone will hand back a refunded payment that it was paid.
    Repay(PaymentHash),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToPhone {
    /// Ends the greeting: every outcome, verdict and step that was waiting comes before it.
    Welcome(ChannelStatus),
    Pong,
    Open {
        message: Box<Open>,
        ticket: Box<Ticket>,
    },
    OpenRefused(String),
    Step(Box<Step>),
    /// The last secret that the phone revealed, for one that seems behind. It proves to a wallet
    /// with old storage that it must not publish (R8).
    LastRevoked(StateNumber, RevocationSecret),
    /// The holds of this state are irrevocable and replicated.
    Saved(StateNumber),
    Rejected(PaymentHash, Rejection),
    Outcome(Outcome),
    Letter(Box<Letter>),
    /// The letter has passed its cutoff.
    LetterWithdrawn(PaymentHash),
    Verdict(PaymentHash, Verdict),
    /// The relay never got the preimage, so no verdict will come.
    Unclaimed(PaymentHash),
    TokenStored(PaymentHash),
    Attestation {
        request: u32,
        tower: TowerId,
        attestation: Attestation,
    },
    /// The channel's funding is spent, or the relay has resolved to close it.
    Closing,
    /// In a greeting, for a claim lock that still stands: a late claim would give nothing away.
    Revealed(Preimage),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelStatus {
    Unknown,
    Funding,
    /// With the relay's last complete state.
    Open(StateNumber),
    Closing,
}

/// Why a relay turns an offer down. No money has moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the amount is zero or too large for the relays to carry")]
    Amount,
    #[error("the fee is not the relay's published fee")]
    Fee,
    #[error("the expiry is too near")]
    ExpiryTooNear,
    #[error("the expiry is more than 30 days away")]
    ExpiryTooFar,
    #[error("the payee's relay is not in the directory")]
    UnknownRelay,
    #[error("the notice is too long")]
    Notice,
    #[error("another payment has the same hash")]
    Duplicate,
    #[error("the channel holds too little money")]
    Balance,
    #[error("too many payments are held for this phone already")]
    TooManyHolds,
    #[error("the payment reached its cutoff before it was saved")]
    Lapsed,
    #[error("the channel closed before the payment was saved")]
    ChannelClosed,
}

/// How a payment ended, as its payer's relay recorded it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    pub ending: Ending,
    pub decided: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Delivered(Preimage),
    Refunded(PaymentHash),
    /// The payee may have been paid, and will hand the money back for the refund token.
    RefundedInDoubt(PaymentHash),
    /// The hold never became irrevocable in time, so the payee never heard of it.
    NeverSaved(PaymentHash),
}

impl Ending {
    pub fn hash(&self) -> PaymentHash {
        match *self {
            Ending::Delivered(preimage) => preimage.hash(),
            Ending::Refunded(hash) | Ending::RefundedInDoubt(hash) | Ending::NeverSaved(hash) => {
                hash
            }
        }
    }
}

/// What the payer's relay recorded for a payment that the payee has claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Delivered,
    Refunded(RefundToken),
}
