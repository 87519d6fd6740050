//! Why a call on a [`super::Phone`] failed.

use std::fmt;
use std::path::PathBuf;

use rusqlite::ErrorCode;
use tallyfern_chain::ChainError;
use tallyfern_wire::RelayId;
use tallyfern_wire::codec::DecodeError;

use super::{BackupError, KeyKind, NoTicket, PaymentStatus};
use crate::{
    AcceptError, CloseError, FundsError, HandoverError, OpenError, PayError, PurseError, ReadOnly,
};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the wallet {} {problem}", path.display())]
    Store { path: PathBuf, problem: Problem },
    #[error(transparent)]
    Lookup(#[from] crate::LookupError),
    #[error("{0} is not in the directory")]
    UnknownRelay(RelayId),
    #[error("id {0} already names a payment with another invoice, amount or memo")]
    IdTaken(u64),
    #[error(
        "id {0} already names a payment with this amount and memo, whose payee the restore could \
         not bring back. Nothing more was paid; the history shows how that payment stands"
    )]
    IdUnchecked(u64),
    #[error(
        "nothing was paid: this wallet made an order with id {0} long before it was restored, and no \
         longer knows its terms or how it ended. A new order needs a new id"
    )]
    IdPast(u64),
    #[error("id {0} already names a withdrawal with another amount or address")]
    WithdrawalIdTaken(u64),
    #[error(
        "nothing was paid: the lost phone may have made this order, as {0}. Sync, and give the order \
         again. If this lasts, check with your payees which orders were paid, and then allow new \
         ones (`tallyfern wallet allow-orders`)"
    )]
    IdUnknown(crate::Doubts),
    #[error("this wallet cannot tell whether that order was made, as {0}")]
    NotKnown(crate::Doubts),
    #[error(
        "this wallet was restored with no history from before {0}, so it has no statement of \
         earlier days. Only a backup of the history has those"
    )]
    BeforeHistory(String),
    #[error("that order was stored just now; ask again")]
    JustStored,
    #[error("this wallet has had no channel with the number {0}")]
    UnknownChannel(u32),
    #[error(
        "nothing was closed: each sync asks the relay to close a channel from before a restore, and \
         summons it on chain if it does not"
    )]
    StuckChannel,
    #[error("no event has had the number {0} yet")]
    UnknownEvent(u64),
    #[error("this device's keystore cannot be used: {0}")]
    Keystore(std::io::Error),
    #[error(
        "the sale is stored, but its code cannot be shown, as {0}. Once that works, give the same \
         order again to see the code, or cancel it. Otherwise the next sync pays it"
    )]
    SaleUnshown(Box<Error>),
    #[error("the old phone belongs to another network than this one")]
    OtherNetwork,
    #[error("this wallet has no payment with the id {0}")]
    UnknownPayment(u64),
    #[error("the payment is {}, so it cannot be cancelled. {}", .0.name(), match .0 {
        PaymentStatus::Refunded => "Its money is back",
        _ => "Only its payee can give it back",
    })]
    TooLateToCancel(PaymentStatus),
    #[error(transparent)]
    Backup(#[from] BackupError),
    #[error(transparent)]
    NoTicket(#[from] NoTicket),
    #[error(transparent)]
    Accept(#[from] AcceptError),
    #[error(transparent)]
    ReadOnly(#[from] ReadOnly),
    #[error(transparent)]
    Handover(#[from] HandoverError),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(transparent)]
    Pay(#[from] PayError),
    #[error(transparent)]
    Purse(PurseError),
    #[error(transparent)]
    Sale(#[from] super::SaleError),
    #[error(transparent)]
    Close(#[from] CloseError),
    #[error(transparent)]
    Funds(#[from] FundsError),
    #[error(transparent)]
    Chain(#[from] ChainError),
}

impl From<PurseError> for Error {
    fn from(error: PurseError) -> Self {
        match error {
            PurseError::Pay(cause) => Self::Pay(cause),
            _ => Self::Purse(error),
        }
    }
}

impl Error {
    /// The cause, if the call failed because the wallet is read-only.
    pub fn read_only(&self) -> Option<ReadOnly> {
        match *self {
            Self::ReadOnly(cause)
            | Self::Accept(AcceptError::ReadOnly(cause))
            | Self::Handover(HandoverError::ReadOnly(cause))
            | Self::Open(OpenError::ReadOnly(cause))
            | Self::Pay(PayError::ReadOnly(cause))
            | Self::Close(CloseError::ReadOnly(cause))
            | Self::Funds(FundsError::ReadOnly(cause)) => Some(cause),
            _ => None,
        }
    }
}

/// What is wrong with a wallet's file. Each text continues "the wallet PATH".
#[derive(Debug, PartialEq, Eq)]
pub enum Problem {
    Missing,
    /// Its making was cut short before it had a seed.
    Blank,
    Exists,
    InUse,
    /// Another file with the same mark is open.
    CopyInUse,
    NotAWallet,
    /// With the kind that the file needs.
    WrongKey(KeyKind),
    WrongWords,
    Version {
        found: i64,
        supported: i64,
    },
    Damaged(String),
    Io(String),
    /// The key has changed, but the words are still in the file under the old one too.
    Unwiped(Box<Problem>),
    /// What is in memory may be ahead of the disk, so it must not act (R7).
    WriteFailedEarlier,
    /// What is in memory is behind the disk, as a forked process has written since.
    Overtaken,
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Missing => write!(f, "does not exist"),
            Self::Blank => write!(f, "is empty"),
            Self::Exists => write!(f, "exists already"),
            Self::InUse => write!(f, "is in use by another process, or open already in this one"),
            Self::CopyInUse => write!(f, "has a copy on this device that is in use"),
            Self::NotAWallet => write!(f, "is not a wallet file, or its first bytes are damaged"),
            Self::WrongKey(kind) => write!(f, "is encrypted under another {kind}"),
            Self::WrongWords => write!(f, "has other words"),
            Self::Version { found, supported } => {
                write!(f, "has format version {found}, and this release reads version {supported}")
            }
            Self::Damaged(cause) => write!(f, "is damaged: {cause}"),
            Self::Io(cause) => write!(f, "cannot be used: {cause}"),
            Self::Unwiped(cause) => write!(
                f,
                "is now encrypted under the new key, and its next opening wipes out the old one. For now it {cause}"
            ),
            Self::Overtaken => write!(
                f,
                "has been changed by another process since this one opened it. After a fork, only \
                 one process can use an open wallet"
            ),
            Self::WriteFailedEarlier => {
                write!(f, "must be opened again, as a write has failed or a step was cut short")
            }
        }
    }
}

impl From<std::io::Error> for Problem {
    fn from(error: std::io::Error) -> Self {
        Self::Io(error.to_string())
    }
}

impl From<rusqlite::Error> for Problem {
    fn from(error: rusqlite::Error) -> Self {
        let code = error.sqlite_error().map(|it| it.extended_code.get());
        match error.sqlite_error_code() {
            // The whole change is in the log by then, and the next opening may find it there.
            _ if code == Some(rusqlite::ffi::SQLITE_IOERR_FSYNC) => Self::Io(format!(
                "{error}. What was asked may be stored all the same, so repeat an order only \
                 under the same id"
            )),
            Some(ErrorCode::NotADatabase) => Self::NotAWallet,
            Some(ErrorCode::DatabaseBusy) => Self::InUse,
            // The statements are fixed, so one that does not fit the file means damage.
            Some(ErrorCode::DatabaseCorrupt | ErrorCode::Unknown) | None => {
                Self::Damaged(error.to_string())
            }
            // SQLite says these too if it has no room for its log or that log's index.
            Some(ErrorCode::SystemIoFailure | ErrorCode::ReadOnly | ErrorCode::CannotOpen) => {
                Self::Io(format!("{error}. Its disk may be full or read-only"))
            }
            Some(_) => Self::Io(error.to_string()),
        }
    }
}

impl From<DecodeError> for Problem {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::Version { found, supported } => {
                Self::Version { found: found.into(), supported: supported.into() }
            }
            _ => Self::Damaged(error.to_string()),
        }
    }
}
