//! The wallet's history, in pages and by reference.

use serde::Serialize;
use tallyfern_wallet::phone::{self, HistoryLine, Selection, StatusFilter, Store};
use tallyfern_wire::Reference;
use utoipa::ToSchema;

use crate::payments::{Direction, Names, Payment};
use crate::{Office, Refusal, Time, Units};

#[derive(Serialize, ToSchema)]
pub struct History {
    /// Newest first. The `change` of all lines adds up to the balance's `total`.
    lines: Vec<Line>,
    /// The `before` of the next page, if there may be one.
    next: Option<u64>,
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum Line {
    Payment(Box<Payment>),
    Transfer(DatedTransfer),
}

#[derive(Serialize, ToSchema)]
struct DatedTransfer {
    time: Time,
    #[serde(flatten)]
    transfer: Transfer,
}

/// A line that is no payment, such as a deposit, a withdrawal or a close.
#[derive(Serialize, ToSchema)]
pub struct Transfer {
    /// Its place in the history.
    number: u64,
    direction: Direction,
    /// A withdrawal goes from `withdrawing` to `withdrawn`, `cancelled` or `elsewhere`.
    pub status: String,
    #[serde(flatten)]
    names: Names,
    amount: Units,
    fee: Units,
    /// What it adds to the balance: a whole number, which may be negative.
    change: String,
    address: Option<String>,
}

impl Transfer {
    pub fn of(office: &Office, it: phone::Transfer) -> Result<Self, Refusal> {
        Ok(Self {
            number: it.number,
            direction: Direction::of(it.amount > 0),
            status: it.status.name(),
            names: it.id.map(|id| Names::of_payment(office, id)).transpose()?.unwrap_or_default(),
            amount: Units(it.amount.unsigned_abs()),
            fee: Units(it.fee),
            change: it.change().to_string(),
            address: it.address().map(|to| to.to_string()),
        })
    }
}

pub fn page(
    office: &Office,
    store: &Store,
    selection: &Selection,
    status: Option<StatusFilter>,
) -> Result<History, Refusal> {
    let lines =
        StatusFilter::page(status, (selection.before, selection.limit), |before, limit| {
            store.select(&Selection { before, limit, ..selection.clone() })
        })?;
    let is_full = lines.len() == selection.limit as usize;
    let next = lines.last().map(HistoryLine::number).filter(|_| is_full);
    let show = |line| match line {
        HistoryLine::Payment(entry) => {
            Payment::of(office, entry).map(|it| Line::Payment(it.into()))
        }
        HistoryLine::Transfer { created_ms, transfer } => {
            let (time, transfer) =
                (Time::from_unix_ms(created_ms), Transfer::of(office, transfer)?);
            Ok(Line::Transfer(DatedTransfer { time, transfer }))
        }
    };
    Ok(History { lines: lines.into_iter().map(show).collect::<Result<_, _>>()?, next })
}

pub fn find(office: &Office, store: &Store, reference: Reference) -> Result<Payment, Refusal> {
    let entry = store.payment(reference)?.ok_or_else(|| Refusal::not_found("payment"))?;
    Payment::of(office, entry)
}
