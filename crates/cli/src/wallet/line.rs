//! All that the wallet commands print, and its JSON. `wording` puts it in words.

use std::fmt::{self, Display};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tallyfern_wallet::phone::text::{escape_steering, quoted};
use tallyfern_wallet::phone::{DECLINED, Holdings};
use tallyfern_wallet::{Event, Wallet};
use tallyfern_wallet::{Lifetime, Span};
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, Height, PaymentHash, RelayId};

use super::batch::BatchLine;
use super::custody::Custody;
use super::equal::EqualOrder;
use super::history::Row;
use super::names::Naming;
use super::office::OfficeLine;
use super::orders::SaleLine;
use super::purse::PurseLine;
use super::stall::StallLine;
use super::upkeep::Upkeep;

/// In JSON it is a string, as JavaScript and jq round a number above 2^53 to another order's id.
#[derive(Clone, Copy, Debug)]
pub struct Id(pub u64);

impl Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map(Self).map_err(de::Error::custom)
    }
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Line {
    Opening {
        wallet: String,
        relay: RelayId,
        resumed: bool,
    },
    Opened,
    Refused {
        reason: String,
    },
    Words {
        words: String,
        /// With advice on keeping them.
        #[serde(skip)]
        are_new: bool,
    },
    Address {
        address: String,
    },
    /// A deposit or a withdrawal has confirmed.
    Spliced {
        fee: Amount,
        withdrawn: Amount,
        /// Of a withdrawal.
        #[serde(skip_serializing_if = "Option::is_none")]
        id: Option<Id>,
        #[serde(skip_serializing_if = "Option::is_none")]
        deposited: Option<Amount>,
    },
    Delayed {
        reason: String,
    },
    Moved {
        from: RelayId,
        to: RelayId,
    },
    Left {
        address: String,
        amount: Amount,
    },
    Quote {
        amount: Amount,
        fee: Amount,
        total: Amount,
        #[serde(skip_serializing_if = "Option::is_none")]
        lacking: Option<Amount>,
        /// For a payment.
        #[serde(flatten)]
        times: Option<Times>,
    },
    Invoice {
        invoice: String,
        uri: String,
        #[serde(skip)]
        qr: Option<String>,
        #[serde(skip)]
        as_uri: bool,
    },
    Queued {
        id: Id,
        amount: Amount,
        fee: Amount,
    },
    /// The order was given before.
    Repeated {
        id: Id,
        status: String,
        /// "Payment" or "Withdrawal".
        #[serde(skip)]
        what: &'static str,
    },
    /// The command ends with the payment still in the outbox.
    Waiting {
        id: Id,
        cause: String,
    },
    Rejected {
        id: Id,
        reason: String,
    },
    Saved {
        id: Id,
        hash: PaymentHash,
        reference: String,
        fee: Amount,
        cutoff: Height,
        expiry: Height,
    },
    Delivered {
        id: Id,
        decided: Height,
    },
    Refunded {
        id: Id,
        decided: Height,
    },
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
    Interrupted {
        hash: PaymentHash,
        amount: Amount,
    },
    Lapsed {
        hash: PaymentHash,
        amount: Amount,
    },
    Elsewhere {
        id: Option<Id>,
        hash: PaymentHash,
    },
    Closing,
    Published {
        height: Height,
        penalty_window: u16,
    },
    Closed,
    Trouble {
        message: String,
    },
    Rekeyed {
        key: String,
    },
    Event {
        number: u64,
        event_id: String,
        event: Box<Line>,
    },
    Error {
        message: String,
    },
    EqualOrder(EqualOrder),
    Balance(Holdings),
    Payment(Row),
    Transfer(Row),
    #[serde(untagged)]
    Withdrawal(Unwithdrawn),
    #[serde(untagged)]
    Custody(Custody),
    #[serde(untagged)]
    Upkeep(Upkeep),
    #[serde(untagged)]
    Naming(Naming),
    #[serde(untagged)]
    Number(super::numbers::NumberLine),
    #[serde(untagged)]
    Customer(super::customer::CustomerLine),
    #[serde(untagged)]
    Sale(SaleLine),
    #[serde(untagged)]
    Stall(StallLine),
    #[serde(untagged)]
    Purse(PurseLine),
    #[serde(untagged)]
    Batch(BatchLine),
    #[serde(untagged)]
    Office(OfficeLine),
}

#[derive(Serialize)]
pub struct Times {
    collect_within_seconds: u64,
    expiry_seconds: u64,
    expiry_blocks: Height,
}

impl Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [collect, expiry] =
            [self.collect_within_seconds, self.expiry_seconds].map(Span::from_seconds);
        write!(f, "The payee has {collect} to collect it, and it expires after {expiry}.")
    }
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Unwithdrawn {
    WithdrawalCancelled { id: Id, amount: Amount },
    WithdrawalElsewhere { id: Id, amount: Amount },
}

impl Line {
    /// `None` for what a user need not see.
    pub fn of_event(event: Event) -> Option<Self> {
        Some(match event {
            Event::Opened => Self::Opened,
            Event::Queued { id, amount, fee } => Self::Queued { id: Id(id), amount, fee },
            Event::Rejected { id, reason: Rejection::Cancelled } => {
                Self::Stall(StallLine::Cancelled { id: Id(id) })
            }
            Event::Accepted { hash, amount, memo, collect_by_ms } => {
                Self::Stall(StallLine::accepted(hash, amount, memo, collect_by_ms, None))
            }
            Event::Missed { hash, amount, memo } => {
                Self::Stall(StallLine::Missed { hash, amount, memo })
            }
            Event::Rejected { id, reason } => {
                Self::Rejected { id: Id(id), reason: reason.to_string() }
            }
            Event::Saved { id, hash, expiry, cutoff, fee } => Self::Saved {
                id: Id(id),
                hash,
                reference: hash.reference().to_string(),
                fee,
                cutoff,
                expiry,
            },
            Event::Delivered { id, decided } => Self::Delivered { id: Id(id), decided },
            Event::Refunded { id, decided } => Self::Refunded { id: Id(id), decided },
            Event::Declined { id } => {
                Self::Sale(SaleLine::Declined { id: Id(id), reason: DECLINED })
            }
            Event::Pending { hash, amount, memo } => Self::Pending { hash, amount, memo },
            Event::Received { hash, amount, memo } => Self::Received { hash, amount, memo },
            Event::Interrupted { hash, amount } => Self::Interrupted { hash, amount },
            Event::Lapsed { hash, amount } => Self::Lapsed { hash, amount },
            Event::Elsewhere { id, hash } => Self::Elsewhere { id: id.map(Id), hash },
            Event::Funded { hash, amount, memo, collect_by_ms } => {
                Self::Purse(PurseLine::funded(hash, amount, memo, collect_by_ms, None))
            }
            Event::SpentTwice { amount, memo, proof, .. } => {
                Self::Purse(PurseLine::SpentTwice { amount, memo, proof })
            }
            Event::Closing => Self::Closing,
            Event::Closed => Self::Closed,
            Event::Trouble(message) => Self::Trouble { message },
            Event::Spliced { fee, withdrawn } if fee > 0 => {
                Self::Spliced { fee, withdrawn, id: None, deposited: None }
            }
            Event::Deposited { amount, fee } => {
                Self::Spliced { fee, withdrawn: 0, id: None, deposited: Some(amount) }
            }
            Event::Withdrawn { id, amount, fee } => {
                Self::Spliced { fee, withdrawn: amount, id: Some(Id(id)), deposited: None }
            }
            Event::WithdrawalCancelled { id, amount } => {
                Self::Withdrawal(Unwithdrawn::WithdrawalCancelled { id: Id(id), amount })
            }
            Event::WithdrawalElsewhere { id, amount } => {
                Self::Withdrawal(Unwithdrawn::WithdrawalElsewhere { id: Id(id), amount })
            }
            Event::Delayed(reason) => Self::Delayed { reason },
            Event::Moved { from, to } => Self::Moved { from, to },
            Event::Restored { found } => Self::Custody(Custody::Restored { found }),
            Event::OpenRefused(reason) => Self::Refused { reason },
            Event::HandedOver => Self::Custody(Custody::HandedOver),
            Event::TowerAck { .. } | Event::Spliced { .. } => return None,
        })
    }

    pub fn balance(wallet: &Wallet) -> Self {
        Self::Balance(wallet.holdings())
    }

    pub fn quote(amount: Amount, fee: Amount) -> Self {
        Self::quote_from(None, amount, fee, None)
    }

    /// With what the total exceeds `spendable` by, if anything.
    pub fn quote_from(
        spendable: Option<Amount>,
        amount: Amount,
        fee: Amount,
        lifetime: Option<Lifetime>,
    ) -> Self {
        let total = amount.saturating_add(fee);
        let lacking = spendable.filter(|it| *it < total).map(|it| total - it);
        let times = lifetime.map(|it| Times {
            collect_within_seconds: it.to_collect().seconds(),
            expiry_seconds: it.to_expiry().seconds(),
            expiry_blocks: it.blocks(),
        });
        Self::Quote { amount, fee, total, lacking, times }
    }

    /// JSON leaves some characters that steer terminals as they are, so they are escaped here.
    pub fn to_json(&self) -> String {
        let json = serde_json::to_string(self).expect("lines are plain data");
        escape_steering(&json, |character| format!("\\u{:04x}", character as u32))
    }
}

pub fn with_memo(amount: String, memo: &str) -> String {
    if memo.is_empty() { amount } else { format!("{amount} {}", quoted(memo)) }
}
