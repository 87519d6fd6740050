//! The lines of a history that are not payments.

use bitcoin::{OutPoint, Transaction};
use serde::{Deserialize, Serialize};
use tallyfern_wire::codec::DecodeError;
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::upgrade::{self, Format, Layout};
use tallyfern_wire::{Amount, Tag};

use crate::records::address::Address;

const TRANSFER: Format =
    Format::new(&[(1, Layout::Of062), (2, Layout::Of080), (3, Layout::Current)]);

/// A wallet's file keeps these, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferStatus {
    /// What the wallet had before its history: at a restore, or from an earlier release.
    BroughtForward,
    /// Coins were found at the wallet's address.
    Deposited,
    /// For taking coins into the channel, or for calling a stuck channel off.
    ChainFee,
    Withdrawing,
    Withdrawn,
    /// The channel closed before the withdrawal, and no money moved.
    Cancelled,
    /// Sent by `leave`.
    Left,
    /// The amount can change until the channel has paid out.
    Closing,
    Closed,
    /// A close with a revoked state. The amount is what its penalty won or lost.
    Penalized,
    /// Left to another copy of this wallet.
    Elsewhere,
    /// What a reorg has undone, or coins that another copy has spent.
    Reversed,
    /// A change that no other line explains.
    Corrected,
}

impl TransferStatus {
    pub fn name(self) -> String {
        match self {
            Self::BroughtForward => "brought_forward".into(),
            Self::ChainFee => "chain_fee".into(),
            _ => format!("{self:?}").to_lowercase(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// Its place in the history, among the payments.
    pub number: u64,
    /// Of a withdrawal's order.
    pub id: Option<u64>,
    pub status: TransferStatus,
    /// Into the wallet, or if negative out of it.
    pub amount: i64,
    pub fee: Amount,
    pub(crate) to: Option<VerifyKey>,
    /// The coin that was deposited, or that a leave from plain coins has paid. Every copy of the
    /// wallet knows the line by it.
    #[serde(with = "upgrade::added_since_0_8")]
    pub(crate) output: Option<OutPoint>,
}

/// What one source tells a restored wallet of a transfer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TransferFact {
    /// It has the number that a new line would get.
    pub transfer: Transfer,
    /// The channel whose close it is.
    pub closed: Option<Tag>,
    /// The Unix second from which its writer's history showed it.
    pub began_s: u64,
    /// The diary's volume, and its number there. `None` for what the chain has proved.
    pub place: Option<(u64, u64)>,
    /// A coin that the withdrawal has spent. Two under one id have spent different ones.
    pub spent: Option<OutPoint>,
}

impl Transfer {
    /// It has moved nothing so far.
    pub(crate) fn new(number: u64, status: TransferStatus) -> Self {
        Self { number, id: None, status, amount: 0, fee: 0, to: None, output: None }
    }

    /// The line of a leave from plain coins that has paid its first output. It has no number yet.
    pub(crate) fn of_leave(tx: &Transaction, to: VerifyKey, fee: Amount) -> Self {
        let amount = -tx.output[0].value.to_sat().cast_signed();
        let output = Some(OutPoint::new(tx.compute_txid(), 0));
        Self { amount, fee, to: Some(to), output, ..Self::new(0, TransferStatus::Left) }
    }

    /// What it adds to [`crate::phone::Holdings::total`].
    pub fn change(&self) -> i64 {
        match self.status {
            TransferStatus::Cancelled => 0,
            _ if self.is_unpaid_so_far() => 0,
            _ => self.amount - self.fee.cast_signed(),
        }
    }

    /// Whether it is a withdrawal that only a deep reorg could still pay. Like one that is cancelled,
    /// it has no fee, and the wallet has its money.
    pub(crate) fn is_unpaid_so_far(&self) -> bool {
        self.status == TransferStatus::Elsewhere && self.to.is_some() && self.fee == 0
    }

    /// Whether it is the line of `leave`. 0.8.0 named no output, so its line must be equal and
    /// `is_dated_after` the signing.
    pub(crate) fn is_line_of(&self, leave: &Self, is_dated_after: bool) -> bool {
        let output = self.output.or(leave.output.filter(|_| is_dated_after));
        Self { number: leave.number, output, ..*self } == *leave
    }

    pub(crate) fn is_under_way(&self) -> bool {
        matches!(self.status, TransferStatus::Withdrawing | TransferStatus::Closing)
    }

    /// Where it was sent.
    pub fn address(&self) -> Option<Address> {
        self.to.map(Address)
    }

    /// A correction, a reversal or a sum brought forward or left to another copy that has come to nothing
    /// is taken out of the history.
    pub fn is_void(&self) -> bool {
        matches!(
            self.status,
            TransferStatus::Corrected
                | TransferStatus::Reversed
                | TransferStatus::BroughtForward
                | TransferStatus::Elsewhere
        ) && self.amount == 0
    }

    pub fn encode(&self) -> Vec<u8> {
        TRANSFER.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        TRANSFER.decode(bytes)
    }
}
