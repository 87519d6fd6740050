//! Failures, sorted by what an app can do about them.

use tallyfern_wallet::phone::{AddressError, BackupError, CodeError, Error, Problem, WordsError};
use tallyfern_wallet::{AcceptError, FundsError, HandoverError, PayError, PurseError};
use tallyfern_wire::invoice::InvoiceError;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::request::RequestError;

/// A call that fails has changed nothing, unless it fails with `Storage` or `Keystore`. A `sync`
/// or `find_deposits` keeps the steps that it has made.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum WalletError {
    /// An argument cannot be used. The message names the cause.
    #[error("{0}")]
    BadInput(String),
    /// There is no wallet at the path.
    #[error("{0}")]
    Missing(String),
    /// There is a wallet at the path already.
    #[error("{0}")]
    Exists(String),
    /// The key, or the words, are not this wallet's.
    #[error("{0}")]
    WrongKey(String),
    /// The wallet is open elsewhere, or another call is online.
    #[error("{0}")]
    Busy(String),
    /// The id names another payment, or another withdrawal.
    #[error("{0}")]
    IdTaken(String),
    #[error("{0}")]
    TooLittleMoney(String),
    /// The wallet cannot do that in its present status. A sync may change that.
    #[error("{0}")]
    NotReady(String),
    /// The wallet moves no money. Its status says why.
    #[error("{0}")]
    ReadOnly(String),
    /// The keystore failed. Open the wallet again once it works.
    #[error("{0}")]
    Keystore(String),
    /// The chain did not answer in time, or refused.
    #[error("{0}")]
    Chain(String),
    /// The disk failed, or the file is damaged or too new. Open the wallet again.
    #[error("{0}")]
    Storage(String),
    /// The network takes no more payments from this app until it is updated.
    #[error("{0}")]
    UpdateNeeded(String),
}

impl WalletError {
    pub fn bad_input(cause: impl ToString) -> Self {
        Self::BadInput(cause.to_string())
    }
}

impl From<Error> for WalletError {
    fn from(error: Error) -> Self {
        let kind = match &error {
            _ if error.read_only().is_some() => Self::ReadOnly,
            Error::ReadOnly(_) => Self::ReadOnly,
            Error::Keystore(_) | Error::SaleUnshown(_) => Self::Keystore,
            Error::Handover(
                HandoverError::OtherHeir | HandoverError::Restoring | HandoverError::NotAwaiting,
            ) => Self::NotReady,
            Error::Handover(_) | Error::OtherNetwork => Self::BadInput,
            Error::Store { problem, .. } => match problem {
                Problem::Missing | Problem::Blank => Self::Missing,
                Problem::Exists => Self::Exists,
                Problem::WrongKey(_) | Problem::WrongWords => Self::WrongKey,
                Problem::InUse | Problem::CopyInUse => Self::Busy,
                _ => Self::Storage,
            },
            Error::IdTaken(_)
            | Error::IdUnchecked(_)
            | Error::IdPast(_)
            | Error::WithdrawalIdTaken(_) => Self::IdTaken,
            Error::Pay(PayError::Funds { .. }) | Error::Funds(FundsError::Funds { .. }) => {
                Self::TooLittleMoney
            }
            Error::Pay(PayError::NoChannel | PayError::TooMany | PayError::TooManySmall)
            | Error::Pay(PayError::Invoice(InvoiceError::UnknownRelay(_)))
            | Error::Funds(FundsError::NoChannel | FundsError::Busy)
            | Error::Open(_)
            | Error::IdUnknown(_)
            | Error::NotKnown(_)
            | Error::BeforeHistory(_)
            | Error::JustStored
            | Error::StuckChannel
            | Error::Close(_) => Self::NotReady,
            Error::Pay(PayError::UpdateNeeded(_)) => Self::UpdateNeeded,
            Error::NoTicket(cause) if cause.may_come() => Self::NotReady,
            Error::Accept(AcceptError::NotReady | AcceptError::TooMany | AcceptError::Clock) => {
                Self::NotReady
            }
            Error::Accept(_)
            | Error::NoTicket(_)
            | Error::TooLateToCancel(_)
            | Error::UnknownPayment(_) => Self::BadInput,
            Error::Lookup(cause) if cause.may_pass() => Self::NotReady,
            Error::Lookup(_) => Self::BadInput,
            Error::Sale(cause) if cause.is_clash() => Self::IdTaken,
            Error::Sale(_) => Self::BadInput,
            Error::Purse(PurseError::Empty | PurseError::Short(_) | PurseError::NoChange(_)) => {
                Self::TooLittleMoney
            }
            Error::Purse(PurseError::Made(_)) => Self::IdTaken,
            Error::Purse(PurseError::Pass(Rejection::Suspended)) => Self::NotReady,
            Error::Purse(_) => Self::BadInput,
            Error::Backup(BackupError::Restoring) => Self::NotReady,
            Error::Backup(_) => Self::BadInput,
            Error::Chain(_) => Self::Chain,
            Error::Pay(_)
            | Error::Funds(_)
            | Error::UnknownRelay(_)
            | Error::UnknownEvent(_)
            | Error::UnknownChannel(_) => Self::BadInput,
        };
        kind(error.to_string())
    }
}

macro_rules! bad_input {
    ($($error:ty),*) => {$(
        impl From<$error> for WalletError {
            fn from(error: $error) -> Self {
                Self::bad_input(error)
            }
        }
    )*};
}
bad_input!(AddressError, CodeError, RequestError, WordsError);
