//! Locks, and the messages that open and update a channel.

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};

use crate::crypto::{Signature, VerifyKey};
use crate::deadlines::Margins;
use crate::{Amount, Height, PaymentHash, Preimage, RevocationHash, RevocationSecret, StateNumber};

/// The host proposes every update and pays the channel's chain fees. It is the relay in a
/// phone's channel, and the relay with the lower number on a trunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Side {
    Host,
    Guest,
}

impl Side {
    pub fn other(self) -> Side {
        match self {
            Side::Host => Side::Guest,
            Side::Guest => Side::Host,
        }
    }
}

/// One value for each side.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sides<T> {
    pub host: T,
    pub guest: T,
}

impl<T> Sides<T> {
    pub fn from_fn(mut value: impl FnMut(Side) -> T) -> Self {
        Self { host: value(Side::Host), guest: value(Side::Guest) }
    }
}

impl<T> std::ops::Index<Side> for Sides<T> {
    type Output = T;

    fn index(&self, side: Side) -> &T {
        match side {
            Side::Host => &self.host,
            Side::Guest => &self.guest,
        }
    }
}

impl<T> std::ops::IndexMut<Side> for Sides<T> {
    fn index_mut(&mut self, side: Side) -> &mut T {
        match side {
            Side::Host => &mut self.host,
            Side::Guest => &mut self.guest,
        }
    }
}

/// A lock on one payment: a hold in a phone's channel (always offered by the phone, fee
/// included), or a trunk lock. Its timeouts follow from `expiry`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lock {
    pub hash: PaymentHash,
    pub amount: Amount,
    pub expiry: Height,
    pub offered_by: Side,
}

/// A batch of payments that a relay offers its phone, to be taken whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "MarkedLock", into = "MarkedLock")]
pub struct ClaimLock {
    pub hashes: Vec<PaymentHash>,
    pub amount: Amount,
    pub timeout: Height,
    /// Blocks after the commitment in which only the payee can spend the lock.
    pub window: u16,
    /// In the host's commitment, the payee can give it back before its timeout.
    pub is_waivable: bool,
}

/// No height has this bit, so an earlier release refuses a lock with it.
const WAIVABLE: u32 = 1 << 31;

impl ClaimLock {
    /// The timeout as it is sent and stored.
    pub fn marked_timeout(&self) -> u32 {
        if self.is_waivable { self.timeout | WAIVABLE } else { self.timeout }
    }

    pub fn from_marked(
        hashes: Vec<PaymentHash>,
        amount: Amount,
        timeout: u32,
        window: u16,
    ) -> Self {
        let (timeout, is_waivable) = (timeout & !WAIVABLE, timeout & WAIVABLE != 0);
        Self { hashes, amount, timeout, window, is_waivable }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "ClaimLock")]
struct MarkedLock {
    hashes: Vec<PaymentHash>,
    amount: Amount,
    timeout: u32,
    window: u16,
}

impl From<MarkedLock> for ClaimLock {
    fn from(MarkedLock { hashes, amount, timeout, window }: MarkedLock) -> Self {
        Self::from_marked(hashes, amount, timeout, window)
    }
}

impl From<ClaimLock> for MarkedLock {
    fn from(lock: ClaimLock) -> Self {
        let (amount, timeout, window) = (lock.amount, lock.marked_timeout(), lock.window);
        Self { hashes: lock.hashes, amount, timeout, window }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimEnd {
    Settled,
    Cancelled,
}

/// What one update does. Removals apply before additions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Changes {
    /// Locks that go to their receiver.
    pub settled: Vec<Preimage>,
    /// Locks that go back to the side that offered them.
    pub returned: Vec<PaymentHash>,
    pub added: Vec<Lock>,
    /// Present exactly when the previous state has claim locks: they live in one state only.
    pub claim_end: Option<ClaimEnd>,
    pub claims: Vec<ClaimLock>,
    pub repaid: Vec<Repayment>,
}

impl Changes {
    /// The locks that end, settled or returned.
    pub fn resolved(&self) -> impl Iterator<Item = PaymentHash> {
        self.settled.iter().map(Preimage::hash).chain(self.returned.iter().copied())
    }

    pub fn only_settles(&self) -> bool {
        let Self { settled: _, returned, added, claim_end, claims, repaid } = self;
        claim_end.is_none() && returned.len() + added.len() + claims.len() + repaid.len() == 0
    }
}

/// Money that one side hands the other outright, because payment `hash` left it on the wrong side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Repayment {
    pub hash: PaymentHash,
    pub amount: Amount,
    pub by: Side,
}

/// One side's signatures on the splits of the host's and the guest's commitment.
pub type SplitSignatures = Sides<Signature>;

/// What the receiver needs to publish its own commitment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitmentSignatures {
    pub commitment: Signature,
    /// One for each claim lock, in order. The host gives none for a state that stays blank.
    pub second_stages: Vec<Signature>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    /// Revokes the sender's commitment before the one being agreed.
    pub secret: RevocationSecret,
    /// For the sender's commitment after the one being agreed.
    pub next_hash: RevocationHash,
}

/// One side's next contribution to the update that leads to `state`.
///
/// A side sends each part as soon as it may: its split signatures once it knows the changes, its
/// commitment signatures once it holds the other's split signatures (or no split exists), and its
/// revocation once it holds the other's commitment signatures. Repeats are harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    pub state: StateNumber,
    /// From the host only. Unless it is a draft, it stands until the update completes.
    pub changes: Option<Changes>,
    pub splits: Option<SplitSignatures>,
    /// With `changes`. For each claim lock, the host's signatures on its successes in the host's
    /// commitment, and then on its dear second stage if it has one. A blank draft has none. They
    /// then come with `commitment`, or never (R32).
    pub successes: Vec<Signature>,
    pub commitment: Option<CommitmentSignatures>,
    pub revocation: Option<Revocation>,
}

/// The guest's split signatures for the update that it expects, which save a round trip if it
/// guessed right.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Presigned {
    pub state: StateNumber,
    /// The holds that it expects to end. It has not heard of any other outcome.
    pub resolved: Vec<HashStart>,
    /// The first bytes of the expected host commitment's txid.
    pub guess: [u8; 8],
    pub splits: SplitSignatures,
}

/// Enough of a hash where a mix-up costs only a wrong guess.
pub type HashStart = [u8; 2];

impl PaymentHash {
    pub fn start(&self) -> HashStart {
        *self.0.first_chunk().expect("a hash is longer")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelKind {
    /// A phone's channel from the first release, whose commitments have no seal on their holds.
    /// It lasts until its next splice.
    UnsealedPhone,
    /// A trunk from before 0.4.0, whose locks cannot be waived. It lasts until it is retired.
    UnwaivableTrunk {
        in_flight_cap: Amount,
    },
    /// A phone's channel from before 0.6.0, where the phone alone signs a claim on the host's
    /// commitment. It lasts until its next splice.
    SoloClaimPhone,
    /// A trunk from before 0.6.0. Its host pays for all locks, and a waiver is a signature for the
    /// preimage's branch too. It lasts until it is retired.
    HostPaidTrunk {
        in_flight_cap: Amount,
    },
    /// A trunk from before 0.7.0, whose locks time out 4 blocks before their expiry. It lasts until
    /// it is retired.
    LateTimeoutTrunk {
        in_flight_cap: Amount,
    },
    /// A phone's channel from before 0.7.0, which has no bell and so no exit. It lasts until its next
    /// splice.
    NoBellPhone,
    Trunk {
        /// Bounds the locks of both directions together, with what they cost on chain. Each
        /// direction may use half.
        in_flight_cap: Amount,
        /// A lock times out this long before its expiry.
        timeout_blocks: Height,
    },
    Phone,
    /// The same, but its reserve pays for the spends of hundreds of holds. It needs the feature `returns`.
    PrepaidPhone,
}

impl ChannelKind {
    /// The kind of trunk that is opened under these margins.
    pub const fn trunk(in_flight_cap: Amount, margins: Margins) -> Self {
        Self::Trunk { in_flight_cap, timeout_blocks: margins.trunk_timeout_blocks() }
    }

    /// When a lock with this expiry times out. `None` for a phone's channel.
    pub fn trunk_timeout(self, expiry: Height) -> Option<Height> {
        match self {
            Self::Trunk { timeout_blocks, .. } => Some(expiry.saturating_sub(timeout_blocks)),
            _ => self.is_trunk().then(|| Margins::SHORT.trunk_timeout(expiry)),
        }
    }

    pub fn is_trunk(self) -> bool {
        self.in_flight_cap().is_some()
    }

    /// `None` for a phone's channel.
    pub fn in_flight_cap(self) -> Option<Amount> {
        match self {
            Self::Trunk { in_flight_cap, .. }
            | Self::LateTimeoutTrunk { in_flight_cap }
            | Self::HostPaidTrunk { in_flight_cap }
            | Self::UnwaivableTrunk { in_flight_cap } => Some(in_flight_cap),
            Self::Phone
            | Self::PrepaidPhone
            | Self::NoBellPhone
            | Self::SoloClaimPhone
            | Self::UnsealedPhone => None,
        }
    }

    /// Whether a split fits one state only.
    pub fn seals_holds(self) -> bool {
        matches!(self, Self::Phone | Self::PrepaidPhone | Self::NoBellPhone | Self::SoloClaimPhone)
    }

    /// Whether the host signs every spend that a phone can make of a claim lock.
    pub fn has_joint_successes(self) -> bool {
        matches!(self, Self::Phone | Self::PrepaidPhone | Self::NoBellPhone)
    }

    /// Whether the phone can summon its relay, and its commitment shows how to sweep a plain vault.
    pub const fn has_bell(self) -> bool {
        matches!(self, Self::Phone | Self::PrepaidPhone)
    }

    /// Whether a relay can give a hold back at once when it is on chain.
    pub fn waives_holds(self) -> bool {
        self.has_bell()
    }

    /// Whether a trunk lock's receiver can give it back once it is on chain.
    pub fn has_waivers(self) -> bool {
        matches!(
            self,
            Self::Trunk { .. } | Self::LateTimeoutTrunk { .. } | Self::HostPaidTrunk { .. }
        )
    }

    /// Whether it is a trunk of a kind that is no longer opened.
    pub fn is_outdated_trunk(self) -> bool {
        self.is_trunk() && !matches!(self, Self::Trunk { .. })
    }
}

/// A plain output: Taproot, with `key` as its output key, untweaked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coin {
    pub outpoint: OutPoint,
    pub amount: Amount,
    pub key: VerifyKey,
}

/// What one side brings to a new channel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution {
    pub balance: Amount,
    /// Made for this channel alone.
    pub channel_key: VerifyKey,
    /// For states 0 and 1.
    pub revocation_hashes: [RevocationHash; 2],
    pub coins: Vec<Coin>,
    pub change_key: VerifyKey,
}

/// The host's signatures on a channel's summons, and on the two inputs of its exit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExitSignatures {
    pub summons: Signature,
    pub funding: Signature,
    pub summoned: Signature,
}

/// A relay's consent that refunded holds of one published commitment go back to its phone at once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldWaivers {
    /// On the early split, unless a split has confirmed.
    pub split: Option<Signature>,
    /// On each hold, as that split has it.
    pub holds: Vec<(PaymentHash, Signature)>,
}

/// The messages that open or splice a channel, in turn from the guest and the host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Open {
    /// `host_balance` is a wish. `splice_fee` is `Some` in answer to an invitation to splice.
    Request {
        kind: ChannelKind,
        guest: Contribution,
        host_balance: Amount,
        splice_fee: Option<Amount>,
    },
    Accept {
        host: Contribution,
        splits: Option<SplitSignatures>,
        /// For a phone, whose towers can then store them while the rest is signed.
        exit: Option<Box<ExitSignatures>>,
    },
    Commit {
        splits: Option<SplitSignatures>,
        commitment: Signature,
    },
    /// `inputs` signs the spliced channel's funding and bell, if any, and then each of the host's coins.
    Fund {
        commitment: Signature,
        inputs: Vec<Signature>,
    },
    /// The guest broadcasts it too.
    Signed(Transaction),
}

/// What a phone pays for a splice that deposits or withdraws: about what the chain costs its relay.
pub const SPLICE_FEE: Amount = 700;
/// With the feature `returns`, a splice takes in so many payouts of a close with holds for no fee:
/// one for each purse.
pub const MAX_RETURNED_COINS: usize = 8;
