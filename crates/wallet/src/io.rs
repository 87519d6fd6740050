//! What goes into the wallet, and what comes out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_chain::{Anchor, Cursor, KnownDirectory};
use tallyfern_wire::chain::{Coin, OutputStatus};
use tallyfern_wire::crypto::{DhKey, DhPublic, VerifyKey};
use tallyfern_wire::directory::{Directory, SignedDirectory};
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, Height, PaymentHash, RelayId, StateNumber, TowerId, channel};

use crate::records::ids::IdSet;
use crate::records::mark::Mark;
use crate::records::payment::Payment;
use crate::records::revision::Revision;
use crate::records::transfer::TransferFact;

/// One connection, named by the wallet. Never reused while the wallet runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

#[derive(Debug)]
pub enum Input {
    /// Coverage starts.
    Online,
    /// Coverage ends. The wallet forgets its links and its question to the chain, and says no more.
    Offline,
    Frame {
        link: LinkId,
        bytes: Vec<u8>,
    },
    /// The link ended, or its dial failed.
    Closed {
        link: LinkId,
    },
    /// The answer to `Output::AskChain`, or `None` if the chain could not be reached.
    Chain(Option<ChainAnswer>),
}

pub enum Output {
    /// Try all addresses at once. `hello` rides in the handshake.
    Dial {
        link: LinkId,
        addresses: Vec<String>,
        own_key: Arc<DhKey>,
        peer_key: DhPublic,
        hello: Vec<u8>,
        /// The same with an outbox. The server may get either.
        long_hello: Option<Vec<u8>>,
    },
    Send {
        link: LinkId,
        bytes: Vec<u8>,
    },
    Close {
        link: LinkId,
    },
    /// At most one is unanswered at a time.
    AskChain(ChainQuery),
}

/// Broadcast first, then read the tip, then the outputs.
#[derive(Clone, Debug, Default)]
pub struct ChainQuery {
    /// A chain that has lost it must give no answer.
    pub anchor: Option<Anchor>,
    /// Packages. One that the chain refuses is no failure.
    pub broadcast: Vec<Vec<Transaction>>,
    pub outputs: Vec<OutPoint>,
    /// Whose unspent coins are wanted.
    pub keys: Vec<VerifyKey>,
    /// Coins that a relay says it has.
    pub promised: Vec<channel::Coin>,
    /// Asks for the network's directory.
    pub directory: Option<KnownDirectory>,
}

#[derive(Clone, Debug)]
pub struct ChainAnswer {
    pub tip: Cursor,
    pub fee_rate: Amount,
    /// In the order asked.
    pub outputs: Vec<OutputStatus>,
    pub coins: Vec<Vec<Coin>>,
    /// The promised coins that are unspent.
    pub found: Vec<channel::Coin>,
    pub directory: Option<Box<SignedDirectory>>,
}

/// See [`crate::Wallet::join_history`].
pub(crate) type StoredLines<'a> = &'a mut dyn FnMut(&Payment) -> Vec<(u64, Payment)>;

/// Store `account` and `payments` atomically and durably, and then `mark`. Only then act on the
/// rest (R7, R8).
#[derive(Default)]
pub struct Turn {
    /// Replaces the stored account.
    pub account: Option<Vec<u8>>,
    /// Replaces the keystore's. It comes with every `account`.
    pub mark: Option<Mark>,
    /// A later directory, already verified. It replaces the stored one.
    pub directory: Option<Arc<Directory>>,
    /// Each replaces the stored payment with its number.
    pub payments: Vec<Payment>,
    /// When each payment or transfer began that a restore has found in the diary, by its number.
    pub recalled_ms: BTreeMap<u64, u64>,
    /// For the books.
    pub(crate) transfer_facts: Vec<TransferFact>,
    /// Likewise: what the wallet has just paid from its plain coins.
    pub(crate) paid_out: Option<OutPoint>,
    /// For statements. The wallet gives those that a restore has found in the diary, oldest first.
    pub(crate) revisions: Vec<Revision>,
    /// The stored records of the finished payments that a restore has learnt more of.
    pub(crate) replaced: Vec<Payment>,
    /// The numbers of the stored payments whose revisions give way to the diary's.
    pub(crate) revised_afresh: BTreeSet<u64>,
    /// The numbers of the payments whose ends a restore has only read again.
    pub(crate) old_news: BTreeSet<u64>,
    /// Ids that a restore has found in the diary, perhaps without their orders. They add to those stored.
    pub recalled_ids: IdSet,
    pub outputs: Vec<Output>,
    pub events: Vec<Event>,
    /// Poll again by this time, even with no input.
    pub wake_at_ms: Option<u64>,
}

impl Turn {
    /// Whether a restore has learnt of transfers that the history may have already.
    pub fn tells_of_transfers(&self) -> bool {
        !self.transfer_facts.is_empty()
    }
}

/// A wallet's file keeps these, so a new kind goes at the end and no kind's fields change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// The channel's funding is final.
    Opened,
    /// The relay would not open the channel. No money moved, and `open` may be called again.
    OpenRefused(String),
    /// What the wallet waits for, in its own words. A relay's reason stands in quotes among them.
    Delayed(String),
    /// The channel has been replaced by one with more room, a deposit or a withdrawal.
    Spliced {
        fee: Amount,
        withdrawn: Amount,
    },
    /// The next channel is at another relay. Printed invoices keep working.
    Moved {
        from: RelayId,
        to: RelayId,
    },
    /// The relays have answered a wallet that has only its seed. `found` if one of them knew it.
    Restored {
        found: bool,
    },
    /// The payment is in the outbox, and goes out with the next coverage.
    Queued {
        id: u64,
        amount: Amount,
        fee: Amount,
    },
    /// No money moved.
    Rejected {
        id: u64,
        reason: Rejection,
    },
    /// The relay holds the payment. The payee can take it up to `cutoff`.
    Saved {
        id: u64,
        hash: PaymentHash,
        expiry: Height,
        cutoff: Height,
        fee: Amount,
    },
    /// `decided` is the height at which the relay recorded it.
    Delivered {
        id: u64,
        decided: Height,
    },
    Refunded {
        id: u64,
        decided: Height,
    },
    /// A payment is being claimed. It cannot be spent yet.
    Pending {
        hash: PaymentHash,
        amount: Amount,
        memo: String,
    },
    Received {
        hash: PaymentHash,
        amount: Amount,
        memo: String,
    },
    /// A pending payment went back to its payer.
    Lapsed {
        hash: PaymentHash,
        amount: Amount,
    },
    /// `tower` can punish the relay for publishing `state`.
    TowerAck {
        state: StateNumber,
        tower: TowerId,
    },
    /// The channel takes no more payments.
    Closing,
    /// All that the channel owed this phone is on chain.
    Closed,
    /// Something that the user or the log should know. The wallet carries on.
    Trouble(String),
    /// A payment has ended, and this wallet has no proof of how: another copy may have been told.
    /// Only [`crate::phone::Phone`] gives it.
    Elsewhere {
        id: Option<u64>,
        hash: PaymentHash,
    },
    /// The wallet is read-only, and its [`crate::Wallet::estate`] is ready for the new phone.
    HandedOver,
    /// Follows `Refunded`, and tells why: the payee has another payment for its order.
    Declined {
        id: u64,
    },
    /// A payment is held for this wallet, which must collect it by that Unix time.
    Accepted {
        hash: PaymentHash,
        amount: Amount,
        memo: String,
        collect_by_ms: u64,
    },
    /// An accepted payment has not arrived, and no longer can.
    Missed {
        hash: PaymentHash,
        amount: Amount,
        memo: String,
    },
    /// As `Accepted`, for open notes: they are funded, and not confirmed. `hash` is the largest's.
    Funded {
        hash: PaymentHash,
        amount: Amount,
        memo: String,
        collect_by_ms: u64,
    },
    /// So much of a funded sale will not arrive. `proof` has its buyer's two signatures, in hex.
    SpentTwice {
        hash: PaymentHash,
        amount: Amount,
        memo: String,
        proof: String,
    },
    /// Follows a `Spliced` that has taken in coins worth `amount`, and in a [`crate::phone::Phone`]
    /// takes its place. The fee comes off that.
    Deposited {
        amount: Amount,
        fee: Amount,
    },
    /// Only `Phone` gives it, in place of `Spliced`, and likewise the next two.
    Withdrawn {
        id: u64,
        amount: Amount,
        fee: Amount,
    },
    /// The channel has closed first, and no money has moved.
    WithdrawalCancelled {
        id: u64,
        amount: Amount,
    },
    /// This wallet cannot tell whether it was paid, or will be.
    WithdrawalElsewhere {
        id: u64,
        amount: Amount,
    },
    /// A pending payment could not be collected this time, and its payer may still hold it.
    Interrupted {
        hash: PaymentHash,
        amount: Amount,
    },
}

impl Event {
    /// Whether it tells how that payment stands.
    pub(crate) fn is_about(&self, payment: &Payment) -> bool {
        match self {
            Self::Pending { hash, .. }
            | Self::Received { hash, .. }
            | Self::Interrupted { hash, .. }
            | Self::Lapsed { hash, .. } => {
                payment.incoming().is_some_and(|got| got.face.hash == *hash)
            }
            _ => self.order_id().is_some() && self.order_id() == payment.order_id(),
        }
    }

    /// Of the payment that it is about, if this wallet has made that.
    pub fn order_id(&self) -> Option<u64> {
        match *self {
            Self::Queued { id, .. }
            | Self::Rejected { id, .. }
            | Self::Saved { id, .. }
            | Self::Delivered { id, .. }
            | Self::Refunded { id, .. }
            | Self::Declined { id } => Some(id),
            Self::Elsewhere { id, .. } => id,
            _ => None,
        }
    }
}
