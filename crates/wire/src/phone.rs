//! What a phone and its relay say to each other.

mod promise;

use serde::{Deserialize, Serialize};

pub use self::promise::{Promise, Promised};
use crate::backup::{BackupStart, Bookmark, Generation, Receipt};
use crate::channel::{HoldWaivers, Open, Presigned, Step};
use crate::credit::Credit;
use crate::crypto::{DhPublic, Signature, VerifyKey};
use crate::diary::{PageId, PageUpload};
use crate::directory::{DirectoryDifference, DirectoryDigests, SignedDirectory};
use crate::docket::Docket;
use crate::envelope::{Attestation, Challenge, Envelope, GatedReveal};
use crate::features::Features;
use crate::forwarding::{Bucket, Forwarding};
use crate::pass::{Allowance, EarlierChannel};
use crate::payment::{Face, Letter, Notice, SpareKey};
use crate::peer::Revoked;
use crate::purse::{Assigned, Assignment, Backing, NoteOffer};
use crate::tower::Ticket;
use crate::{
    Amount, GroupId, Height, PaymentHash, Preimage, RefundToken, RelayId, ReleaseHash,
    ReleaseToken, RevocationHash, RevocationSecret, StateNumber, Tag, TowerId,
};

/// A wallet acts on these reasons for `OpenRefused`.
pub const AWAIT_CLOSE: &str =
    "the relay keeps payments for this phone, and has funds once its last channel has paid out";
pub const NO_COVER: &str = "the relay could not deliver the payments that wait for this phone";
pub const HAS_CHANNEL: &str = "this phone has a channel with the relay already";

/// What one datagram holds of a hello with offers and its stand-in together.
pub const MAX_QUICK_HELLO_BYTES: usize = 1074;
/// A longer one goes in pieces. If the link has become narrow, each byte takes it a millisecond.
pub const MAX_LONG_HELLO_BYTES: usize = 5140;
/// So many fit if they have no memos.
pub const MAX_EARLY_OFFERS: usize = 16;
/// Their answer takes 6 s on the narrowest link.
pub const MAX_WAIVERS: usize = 64;
/// Room for a push service's token that is sealed to the gateway.
pub const MAX_WAKE_TOKEN_BYTES: usize = 512;
/// A phone waits no longer for one `Busy` or `ComeBack`, as their leader may fail meanwhile.
pub const LONGEST_BUSY_MS: u16 = 20_000;

/// Rides in the handshake's first message. Later releases may add fields at its end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Grows with every dial, and is saved first. A relay takes each number once, in order (R26).
    pub attempt: u64,
    /// The channel that the phone wants to use, and its last complete state.
    pub channel: Option<(Tag, StateNumber)>,
    /// The phone has signed for so many states after that one, so a draft of those must stand.
    pub signed_ahead: u8,
    pub question: Option<Question>,
    /// The serial of the phone's directory. The greeting brings a later one, or tells of it.
    pub directory: u32,
    /// Where queued payments' payees would be listed, had they moved.
    pub lookups: Vec<Bucket>,
    /// `None` for a wallet that has never been restored.
    pub generation: Option<Generation>,
    /// The phone has only its seed, and wants a backup in place of a greeting.
    pub restore: bool,
    pub backup_start: Option<BackupStart>,
    pub offers: Vec<EarlyOffer>,
    pub presigned: Option<Box<Presigned>>,
    /// Its revocation hash for the state after the one that `presigned` is for, so that a blank draft
    /// can follow the proposal at once.
    pub hash_ahead: Option<RevocationHash>,
    /// It stands in for a long hello, which has offers.
    pub lacks_offers: bool,
    /// All that the phone has.
    pub features: Features,
}

impl Hello {
    /// What the handshake itself carries, if this has offers.
    pub fn stand_in(&self) -> Option<Vec<u8>> {
        (!self.offers.is_empty()).then(|| {
            let (offers, presigned, lookups) = (Vec::new(), None, self.lookups.clone());
            let short =
                Self { offers, presigned, hash_ahead: None, lookups, lacks_offers: true, ..*self };
            crate::codec::encode(&short)
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyOffer {
    pub offer: Offer,
    /// The height that its expiry was counted from, if it was.
    pub guess: Option<Height>,
}

/// Asks a group of towers for the height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Question {
    pub request: u32,
    pub group: GroupId,
    pub challenge: Challenge,
    /// The request and the group to use instead, if that group is down.
    pub reserve: Option<(u32, GroupId)>,
}

/// A hold that the phone wants added.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    pub face: Face,
    pub fee: Amount,
    pub release_hash: ReleaseHash,
    pub payee_relay: RelayId,
    pub notice: Notice,
    pub spare: SpareKey,
    /// Of the invoice's payee, and its version as the phone knows it.
    pub bucket: (Bucket, u64),
    /// Sealed by the phone for itself, should it be lost.
    #[serde(with = "serde_bytes")]
    pub label: Vec<u8>,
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
    /// Opens a channel, or answers `Invitation`.
    Request {
        request: Box<Open>,
        uploader: DhPublic,
        /// For the phone's backup.
        index: u32,
    },
    Open(Box<Open>),
    /// Asks for an `Invitation`.
    WantSplice,
    /// Revokes the last state of a channel whose splice is final.
    LastSecret(RevocationSecret),
    /// Asks for a `Farewell` that pays this key.
    Leave(VerifyKey),
    /// The phone has come here from another relay.
    Moved(Box<Forwarding>),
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
    /// The phone has shown what this verdict means.
    VerdictStored(PaymentHash),
    /// The phone has shown a refund, or a delivery whose channel has ended.
    OutcomeStored(PaymentHash),
    /// For a payment that was refunded in doubt, once the money is safe.
    RefundToken(PaymentHash, RefundToken),
    /// The phone will hand back a refunded payment that it was paid.
    Repay(PaymentHash),
    /// The phone has covered its spliced channel, and the session goes on in this one.
    Switch(Tag),
    /// For the phone's backup. It comes before the signature that it stands for.
    Receipt(PaymentHash, Receipt),
    /// For a payment whose money is back, and whose outcome has not been told.
    AskOutcome(PaymentHash),
    /// The MACs of a `Receipt` for each payment in this state's claim locks, in their order.
    ClaimReceipts(StateNumber, Vec<[u8; 8]>),
    /// The phone is publishing its state.
    Closing,
    /// For a payment in a claim lock that is on chain, and that the phone has not opened.
    AskLetter(PaymentHash),
    /// Answers `Behind`.
    Revoked(Revoked),
    /// The phone has not signed the draft of this state, and will not.
    Refuse(StateNumber),
    /// Its revocation hash for this state, so that a draft need not wait for its revocation.
    HashAhead(StateNumber, RevocationHash),
    /// The relay may act on `Switch` as soon as a quorum has stored the upload that follows.
    SwitchAhead(Tag),
    /// How many letters the phone's link can carry at once.
    ShowAtMost(u16),
    /// For a group of towers. Pages have request numbers of their own.
    Page {
        request: u32,
        group: GroupId,
        upload: Box<PageUpload>,
    },
    /// For up to `MAX_WAIVERS` refunded payments whose holds stand in published commitments.
    AskWaivers(Vec<PaymentHash>),
    /// With [`Features::WAKE`]. For the push gateway. An empty one takes the last back.
    WakeToken(#[serde(with = "serde_bytes")] Vec<u8>),
    /// Once in a session, for a payment that has been proposed.
    WantPromise(PaymentHash),
    /// Unless the payment is saved already, it is to end as `NeverSaved`.
    CallOff(PaymentHash),
    /// As `Decline`, for a letter whose order has another payment. Its payer is refunded at once.
    DeclinePaid(PaymentHash),
    /// It is answered as an `Offer` is.
    OfferNote(Box<NoteOffer>),
    /// For saved, unspent notes of one purse. It is repeated until `Backing` comes.
    AskBacking(Vec<PaymentHash>),
    /// From the notes' payer or their payee. It is repeated until `Assigned` comes.
    Assign(Box<Assignment>),
    /// Answers `LaterDirectory`, when the phone has time for it.
    AskDirectory(DirectoryDigests),
    /// It comes before each word that lets the relay forget a payment.
    Bookmark(Bookmark),
    /// As `Repay`, for this amount, whichever channel and relay had paid it.
    HandBack(PaymentHash, Amount),
    /// Before their releases. These letters are one sale's notes, and go in one update.
    Together(Vec<PaymentHash>, Extent, Goods),
    /// Signs the early timeout of the published claim lock that begins with this payment.
    WaiveClaim(PaymentHash, Signature),
    /// Wrapped, before a `Request`, from a wallet that may have no pass as its relay has ended.
    HadChannel(Box<EarlierChannel>),
    /// Wrapped, ahead of a revocation. No copy from before that has this page, or a later one.
    NextPage(PageId),
    /// Asks for coins to be set aside for so much in open notes, and gives back any beyond that.
    AskFloat(Amount),
    /// Ahead of a `Request` for a first channel: these payments will follow the phone here.
    Expect(Credit),
    /// Wrapped, ahead of a `Decline`. An earlier channel has paid this letter, so it is delivered.
    Kept(Preimage),
    /// Wrapped. For a group of towers.
    Docket(Box<Docket>),
    /// Wrapped, ahead of a `Together` for a sale that only a lost phone may have accepted.
    OfLostPhone,
    /// Wrapped. Answers each `SalesLimit` that comes after the welcome.
    KnowsLimit,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToPhone {
    /// Ends the greeting: every verdict and step that was waiting comes before it, and every outcome
    /// but those of `MoreOutcomes`.
    Welcome(ChannelStatus),
    Pong,
    Directory(Box<SignedDirectory>),
    /// The parts of a `Backup`, in order. The welcome follows the last, and `ComeBack` a portion.
    BackupPart(#[serde(with = "serde_bytes")] Vec<u8>),
    Ticket(Box<Ticket>),
    Open(Box<Open>),
    /// The channel is at rest, and stays so for the phone's `Request` to splice it. One in a
    /// greeting lapses at `Ready`.
    Invitation,
    LastSecret(RevocationSecret),
    /// The relay's signature on a friendly close that pays this key. The channel updates no more.
    Farewell(VerifyKey, Signature),
    /// The records of a bucket come before its `Bucket`.
    Forwarding(Box<Forwarding>),
    Bucket(Bucket, u64),
    /// The offer must be made again, as when its bucket has a later version. To a phone that names
    /// no channel: the relay will have more to say of this payment.
    LookAgain(PaymentHash),
    /// The relay has the phone's forwarding records, and is passing them on.
    MoveStored,
    OpenRefused(String),
    Step(Box<Step>),
    /// The last secret that the phone revealed, for one that seems behind. It proves to a wallet with
    /// old storage that it must not publish (R8).
    LastRevoked(StateNumber, RevocationSecret),
    /// The holds of this state are irrevocable and replicated.
    Saved(StateNumber),
    Rejected(PaymentHash, Rejection),
    Outcome(Outcome),
    Letter(Box<Letter>),
    /// The letter has passed its cutoff, or its payment has been refunded or sent elsewhere.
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
    /// In a greeting, while the claim lock stands or the verdict is to come. A late claim would give
    /// nothing away.
    Revealed(Preimage),
    /// Another copy of the wallet has shown the outcome, and the relay has dropped it.
    Forgotten(PaymentHash),
    /// In place of a greeting: the phone's words have been restored since.
    Superseded(Generation),
    /// Answers `AskLetter`. There is none if the relay has the payment in no claim lock.
    LockedLetter(PaymentHash, Option<Box<Letter>>),
    /// Whether letters wait that have not been shown, for want of a place or of a channel. It is
    /// false until the relay says otherwise.
    MoreLetters(bool),
    /// In place of a greeting: the hello names a state that the relay has not reached (R24).
    Behind,
    /// In place of a greeting: the relay has lost its latest records. It hangs up after one frame.
    Halted,
    /// In place of a greeting: the relay has taken this attempt, little-endian, and no earlier one counts.
    Stale([u8; 8]),
    /// An update that the relay signs last. It withdraws it if the phone says that it has not signed.
    Draft(Box<Step>),
    /// The relay has had no link to a quorum of this request's group for a while.
    Unreached(u32),
    /// From an abandoned relay with no record of the payment: this relay had its letter, with this
    /// expiry, unclaimed. Only the payer knows whether that is its payee's relay (R24).
    ReportedUnclaimed(RelayId, PaymentHash, Height),
    /// Whether outcomes wait that have not been told. Their holds stand. It is false until the relay
    /// says otherwise.
    MoreOutcomes(bool),
    /// Alone in its frame: the next has this many bytes, so a narrow link may be silent for long.
    LongFrame(u32),
    PageAttestation {
        request: u32,
        tower: TowerId,
        attestation: Attestation,
    },
    /// The relay cannot reach that group, or carries no more pages for this phone.
    PageUncarried(u32),
    /// The parts that follow go on from the hello's `backup_start`.
    BackupResumed,
    /// Answers `AskWaivers`, by channel. It is empty for a second question in one block.
    Waivers(Vec<HoldWaivers>),
    /// On a narrow link, ahead of their `Outcome`s: payments that were delivered, and when.
    Deliveries(Vec<(PreimageStart, Height)>),
    /// In a greeting, unless there are none: those of the hello's features that this session uses.
    Features(Features),
    /// With [`Features::WAKE`]. Answers `WakeToken`.
    WakeTokenStored,
    /// Alone in its frame: the relay lives, and may be silent for this many milliseconds. Ahead of a
    /// greeting, it has the hello in its line.
    Busy(u16),
    /// Alone in its frame, in place of a greeting: the line is full. Dial again in this many milliseconds.
    /// In place of a welcome, after parts of a backup: dial again for the rest.
    ComeBack(u16),
    /// Answers `WantPromise` once the payee's relay has the letter, unless the payment ends first.
    Promise(PaymentHash, Box<Promise>),
    /// Answers `AskBacking`.
    Backing(Box<Backing>),
    /// Answers `Assign`.
    Assigned(Box<Assigned>),
    /// With a signed proposal: the relay's revocation hash for the state after it, so that the phone
    /// can guess that update a round trip sooner.
    HashAhead(StateNumber, RevocationHash),
    /// In a greeting, in place of `Directory`, if the hello's channel is open and its group serves.
    LaterDirectory,
    /// Answers `AskDirectory`.
    DirectoryDifference(Box<DirectoryDifference>),
    /// Whether letters that are named as [`Extent::Lacking`] give their places to others.
    MakesWay(bool),
    /// In a greeting, if the relay's replicas agree on the day: its Unix time in seconds. It only
    /// dates the history.
    Date(u64),
    /// In a greeting: only the hello that `lacks_offers` has come, so all must be made again.
    OffersMissed,
    /// Answers `AskBacking` for the purse of this note: the relay that it is bound to is out of reach.
    BackingWaits(PaymentHash),
    /// If the network requires passes: in a greeting, when the pass changes, and ahead of an
    /// `OpenRefused` that it causes.
    Pass(Allowance),
    /// Ahead of the first `LockedLetter` of a published state. The close may have overtaken them.
    Successes(Tag, StateNumber, Vec<Signature>),
    /// This is the channel's first group, and only its second would take a claim now.
    Stalled(GroupId),
    /// Answers `AskFloat`: coins are set aside for so much in notes that expire by this height.
    Float(Amount, Height),
    /// In the greeting of a relay that no longer serves: the payments that will follow the phone.
    Following(Credit),
    DocketAttestation {
        request: u32,
        tower: TowerId,
        attestation: Attestation,
    },
    /// As `PageUncarried`.
    DocketUncarried(u32),
    /// Wrapped, if the network has tiers: the balance that `accept` must keep to, whatever directory
    /// the phone takes later.
    SalesLimit(Amount),
    /// Wrapped. A sale of this amount may have been accepted, and is paid only once the balance is lower.
    SaleWaits(Amount),
}

/// How much of a sale the letters are that a payee names together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Extent {
    Whole,
    /// Any letter with their origin and expiry may belong to it.
    Unknown,
    /// None of them is to be locked until it is named again.
    Lacking,
}

/// Whether a payee may have given goods for a sale's notes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Goods {
    /// The sale is paid whole, or refunded whole.
    Kept,
    /// If the sale is too large to go as one payment, its notes go one by one.
    Given,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelStatus {
    Unknown,
    Funding,
    /// With the relay's last complete state.
    Open(StateNumber),
    /// The relay has signed a splice, which is final or may yet be.
    Splicing,
    Closing,
}

/// Why a relay turns an offer down. No money has moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the amount is zero or too large for the relays to carry")]
    Amount,
    #[error("the relay's fee has risen since this payment was queued; pay again at the new fee")]
    Fee,
    #[error("the expiry is too near")]
    ExpiryTooNear,
    #[error("the expiry is more than 30 days away")]
    ExpiryTooFar,
    #[error("the payee's relay is not in the directory")]
    UnknownRelay,
    #[error("the payee's relay has been retired")]
    RetiredRelay,
    #[error("the relay is short of funds to pass the payment on; try again later")]
    RelayFunds,

    #[error("another payment has the same hash")]
    Duplicate,
    #[error("the channel holds too little money")]
    Balance,
    #[error("too many payments are held for this phone already")]
    TooManyHolds,
    #[error("the payment could not be saved in time")]
    Lapsed,
    #[error("the channel closed before the payment was saved")]
    ChannelClosed,
    #[error("the network requires a feature that this wallet lacks; update it")]
    UpdateNeeded,
    #[error("the payment was cancelled")]
    Cancelled,
    #[error("the payment waited in the outbox for too long, and was not sent")]
    Unsent,
    #[error("the operator has suspended this wallet")]
    Suspended,
    #[error("the amount is over this wallet's limit for one payment")]
    PaymentLimit,
    #[error("the payment would take this wallet over its limit for a day")]
    DayLimit,
    #[error("the relay has yet to learn what this wallet has paid at another; try again later")]
    LimitsUnknown,
}

/// Enough of a preimage to prove a delivery to the payer, who knows the rest.
pub type PreimageStart = [u8; 8];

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
    /// As `Refunded`, because the payee has another payment for its order.
    Declined(PaymentHash),
}

impl Ending {
    pub fn hash(&self) -> PaymentHash {
        match *self {
            Ending::Delivered(preimage) => preimage.hash(),
            Ending::Refunded(hash)
            | Ending::RefundedInDoubt(hash)
            | Ending::NeverSaved(hash)
            | Ending::Declined(hash) => hash,
        }
    }
}

/// What the payer's relay recorded for a payment that the payee has claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Delivered,
    Refunded(RefundToken),
}
