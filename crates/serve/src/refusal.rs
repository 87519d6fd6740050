//! Why a call was not carried out.

use std::fmt::Display;

use serde::Serialize;
use tallyfern_wallet::phone::Error;
use tallyfern_wallet::phone::SaleError;
use tallyfern_wallet::{AcceptError, FundsError, PayError, PurseError};
use utoipa::ToSchema;

use crate::Units;

/// No money has moved, unless the code is `storage`.
#[derive(Clone, Debug, Serialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    code: Code,
    /// For people. Its words may change.
    message: String,
    /// What is wrong with each faulty row of a batch.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(required = false)]
    rows: Vec<RowFault>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shortfall: Option<Shortfall>,
}

/// It comes with `too_little_money`, unless that is about notes.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
pub struct Shortfall {
    /// With fees.
    pub needed: Units,
    pub spendable: Units,
}

impl Shortfall {
    pub fn of(error: &Error) -> Option<Self> {
        match *error {
            Error::Pay(PayError::Funds { needed, spendable })
            | Error::Funds(FundsError::Funds { needed, spendable }) => {
                Some(Self { needed: Units(needed), spendable: Units(spendable) })
            }
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Code {
    /// The request does not fit this document.
    Malformed,
    /// It fits, but an invoice, an amount or a time cannot be used.
    Invalid,
    NoToken,
    Forbidden,
    OverLimit,
    NotFound,
    WrongMethod,
    TooLarge,
    TooSlow,
    /// The key names something with other terms.
    KeyTaken,
    TooLittleMoney,
    /// The same call may succeed later.
    NotReady,
    ReadOnly,
    Busy,
    Storage,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
pub struct RowFault {
    /// From 1.
    pub row: usize,
    pub message: String,
}

impl Refusal {
    pub(crate) fn new(code: Code, message: impl Display) -> Self {
        Self { code, message: message.to_string(), rows: Vec::new(), shortfall: None }
    }

    pub(crate) fn invalid(message: impl Display) -> Self {
        Self::new(Code::Invalid, message)
    }

    pub(crate) fn not_found(what: &str) -> Self {
        Self::new(Code::NotFound, format!("there is no such {what}"))
    }

    /// Every row's value, or else every row's fault under the first one's code.
    pub(crate) fn unless_any<T>(
        rows: impl Iterator<Item = (usize, Result<T, Self>)>,
    ) -> Result<Vec<T>, Self> {
        let (mut values, mut faults, mut code) = (Vec::new(), Vec::new(), None);
        for (row, outcome) in rows {
            match outcome {
                Ok(value) => values.push(value),
                Err(refusal) => {
                    code.get_or_insert(refusal.code);
                    faults.push(RowFault { row, message: refusal.message });
                }
            }
        }
        let Some(code) = code else { return Ok(values) };
        let (faulty, all) = (faults.len(), faults.len() + values.len());
        let message = format!("nothing was paid, as {faulty} of {all} rows cannot be");
        Err(Self { rows: faults, ..Self::new(code, message) })
    }

    pub(crate) fn with_rows_of(self, other: Self) -> Self {
        Self { rows: other.rows, ..self }
    }

    pub(crate) fn code(&self) -> Code {
        self.code
    }

    pub fn shortfall(&self) -> Option<Shortfall> {
        self.shortfall
    }

    pub fn rows(&self) -> &[RowFault] {
        &self.rows
    }
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let code = match &error {
            _ if error.read_only().is_some() => Code::ReadOnly,
            Error::IdTaken(_) | Error::WithdrawalIdTaken(_) => {
                let cause = "this key was used before, with another payee, amount or memo";
                return Self::new(Code::KeyTaken, cause);
            }
            Error::IdUnchecked(_) | Error::IdPast(_) => Code::KeyTaken,
            Error::Store { .. } | Error::Keystore(_) | Error::SaleUnshown(_) => Code::Storage,
            Error::Pay(PayError::Funds { .. }) | Error::Funds(FundsError::Funds { .. }) => {
                Code::TooLittleMoney
            }
            Error::Pay(
                PayError::NoChannel
                | PayError::TooMany
                | PayError::TooManySmall
                | PayError::UpdateNeeded(_),
            ) => Code::NotReady,
            Error::Pay(_) | Error::Funds(FundsError::Key | FundsError::Amount) => Code::Invalid,
            Error::Accept(
                AcceptError::NotReady
                | AcceptError::TooMany
                | AcceptError::TooManyNotes
                | AcceptError::OverFloat { .. }
                | AcceptError::Clock,
            ) => Code::NotReady,
            Error::NoTicket(cause) if cause.may_come() => Code::NotReady,
            Error::Accept(_) | Error::NoTicket(_) | Error::TooLateToCancel(_) => Code::Invalid,
            Error::Purse(PurseError::Empty | PurseError::Short(_) | PurseError::NoChange(_)) => {
                Code::TooLittleMoney
            }
            Error::Purse(PurseError::Made(_)) => Code::KeyTaken,
            Error::Purse(PurseError::Pass(_)) => Code::OverLimit,
            Error::Purse(_) => Code::Invalid,
            Error::Lookup(cause) if cause.may_pass() => Code::NotReady,
            Error::Lookup(_) => Code::Invalid,
            Error::Sale(cause) if cause.is_clash() => Code::KeyTaken,
            Error::Sale(SaleError::NotReceived(_)) => Code::NotFound,
            Error::Sale(SaleError::NotWholeYet) => Code::NotReady,
            Error::Sale(_) => Code::Invalid,
            Error::UnknownPayment(_) | Error::UnknownChannel(_) => Code::NotFound,
            _ => Code::NotReady,
        };
        Self { shortfall: Shortfall::of(&error), ..Self::new(code, error) }
    }
}

impl From<rusqlite::Error> for Refusal {
    fn from(error: rusqlite::Error) -> Self {
        crate::office::unusable(error)
    }
}
