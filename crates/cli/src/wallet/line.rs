//! All that the wallet commands print, in words or as JSON.

use std::fmt::{self, Display};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use tallyfern_wallet::phone::text::{escape_steering, quoted};
use tallyfern_wallet::phone::{DECLINED, Holdings, Status};
use tallyfern_wallet::{Event, Wallet};
use tallyfern_wallet::{Lifetime, Span};
use tallyfern_wire::currency::{Currency, shown};
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, Height, PaymentHash, RelayId};

use super::batch::BatchLine;
use super::custody::{Custody, read_only_advice};
use super::equal::EqualOrder;
use super::history::Row;
use super::names::Naming;
use super::office::OfficeLine;
use super::orders::SaleLine;
use super::purse::PurseLine;
use super::stall::StallLine;
use super::upkeep::Upkeep;
use crate::terminal::harmless;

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
    Custody(Custody),
    #[serde(untagged)]
    Upkeep(Upkeep),
    #[serde(untagged)]
    Naming(Naming),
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
                Self::Stall(StallLine::accepted(hash, amount, memo, collect_by_ms))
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
            Event::Lapsed { hash, amount } => Self::Lapsed { hash, amount },
            Event::Elsewhere { id, hash } => Self::Elsewhere { id: id.map(Id), hash },
            Event::Funded { hash, amount, memo, collect_by_ms } => {
                Self::Purse(PurseLine::funded(hash, amount, memo, collect_by_ms))
            }
            Event::SpentTwice { amount, memo, proof, .. } => {
                Self::Purse(PurseLine::SpentTwice { amount, memo, proof })
            }
            Event::Closing => Self::Closing,
            Event::Closed => Self::Closed,
            Event::Trouble(message) => Self::Trouble { message },
            Event::Spliced { fee, withdrawn } if fee > 0 => Self::Spliced { fee, withdrawn },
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

impl Line {
    pub fn in_words(&self, currency: Option<&Currency>) -> String {
        fmt::from_fn(|f| self.write(currency, f)).to_string()
    }

    fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let money = |amount| shown(amount, currency);
        match self {
            Self::Opening { wallet, relay, resumed } => {
                let start = if *resumed { "Carrying on with" } else { "Made" };
                write!(
                    f,
                    "{start} {wallet}. Opening its channel with {relay} takes a few blocks..."
                )
            }
            Self::Opened => write!(f, "The channel is open."),
            Self::Invoice { invoice, uri, qr, as_uri } => {
                qr.iter().try_for_each(|qr| writeln!(f, "{qr}"))?;
                f.write_str(if *as_uri { uri } else { invoice })
            }
            Self::Rekeyed { key } => write!(f, "The wallet is now encrypted under {key}."),
            Self::Event { number, event } => write!(f, "{number:>6}  {}", event.in_words(currency)),
            Self::EqualOrder(equal) => equal.fmt(f),
            Self::Error { message } => f.write_str(message),
            Self::Refused { reason } => {
                write!(f, "The relay refused the channel: {}.", quoted(reason))
            }
            Self::Words { words, are_new: false } => write!(f, "{words}"),
            Self::Words { words, are_new: true } => write!(
                f,
                "Write these words down, and keep them secret. They alone get the money back from \
                 a lost phone:\n\n  {words}\n"
            ),
            Self::Address { address } => write!(f, "{address}"),
            Self::Spliced { fee, withdrawn: 0 } => {
                write!(f, "Coins were taken in from the chain, for a fee of {}.", money(*fee))
            }
            Self::Spliced { fee, withdrawn } => {
                write!(f, "Withdrew {}, for a fee of {}.", money(*withdrawn), money(*fee))
            }
            Self::Delayed { reason } => write!(f, "Delayed: {}.", harmless(reason)),
            Self::Moved { from, to } => {
                write!(f, "Moving from {from} to {to}. Invoices that you gave out keep working.")
            }
            Self::Left { address, amount } => write!(f, "Sent {} to {address}.", money(*amount)),
            Self::Quote { amount, fee, total, lacking, times } => {
                let [amount, fee, total] = [*amount, *fee, *total].map(money);
                write!(f, "{amount} and a fee of {fee} make {total} in all.")?;
                if let Some(lacking) = lacking {
                    write!(f, " That is {} more than you can spend.", money(*lacking))?;
                }
                times.as_ref().map_or(Ok(()), |times| write!(f, " {times}"))
            }
            Self::Queued { id, .. } => write!(f, "Payment {id} queued."),
            Self::Repeated { id, status, what } => {
                write!(f, "{what} {id} was ordered before and is {status}. It is not paid twice.")
            }
            Self::Waiting { id, cause } => {
                let why = harmless(cause);
                write!(f, "Payment {id} is in the outbox, and goes out with the next sync: {why}.")
            }
            Self::Rejected { id, reason } => {
                write!(f, "Payment {id} rejected: {reason}. No money moved.")
            }
            Self::Saved { id, cutoff, expiry, reference, .. } => write!(
                f,
                "Payment {id} saved by the relay. The payee can collect it until block {cutoff}, \
                 and it is decided by block {expiry}. Its reference is {reference}."
            ),
            Self::Delivered { id, .. } => write!(f, "Payment {id} delivered."),
            Self::Refunded { id, .. } => write!(f, "Payment {id} refunded, with its fee."),
            Self::Pending { amount, memo, .. } => {
                write!(f, "Collecting {}...", with_memo(money(*amount), memo))
            }
            Self::Received { amount, memo, .. } => {
                write!(f, "Received {}.", with_memo(money(*amount), memo))
            }
            Self::Lapsed { amount, .. } => {
                write!(f, "A pending payment of {} went back to its payer.", money(*amount))
            }
            Self::Elsewhere { hash, .. } => write!(
                f,
                "This wallet cannot tell how the payment with reference {} ended. Another copy was \
                 told, its relay has lost the record, or no verdict came in 30 days. A payee keeps \
                 what it has collected.",
                hash.reference()
            ),
            Self::Closing => write!(f, "The channel is closing, and takes no more payments."),
            Self::Published { height, penalty_window } => write!(
                f,
                "The close confirmed in block {height}. Once {penalty_window} more have passed, \
                 the next syncs bring the money back into the wallet."
            ),
            Self::Closed => write!(f, "The closed channel has paid out."),
            Self::Trouble { message } => write!(f, "Warning: {}", harmless(message)),
            Self::Sale(line) => line.write(currency, f),
            Self::Naming(line) => line.fmt(f),
            Self::Upkeep(upkeep) => upkeep.fmt(f),
            Self::Custody(line) => line.fmt(f),
            Self::Stall(line) => line.write(currency, f),
            Self::Purse(line) => line.write(currency, f),
            Self::Batch(line) => line.write(currency, f),
            Self::Office(line) => line.write(currency, f),
            Self::Balance(holdings) => write_balance(holdings, currency, f),
            Self::Payment(row) | Self::Transfer(row) => row.write(currency, f),
        }
    }
}

fn write_balance(
    holdings: &Holdings,
    currency: Option<&Currency>,
    f: &mut fmt::Formatter<'_>,
) -> fmt::Result {
    let money = |amount| shown(amount, currency);
    write!(f, "Balance: {} to spend", money(holdings.spendable))?;
    let others = [
        (holdings.purse, "in the purse"),
        (holdings.sending, "on its way out"),
        (holdings.pending, "pending"),
        (holdings.accepted, "accepted, and yet to be collected"),
        (holdings.unconfirmed, "funded and not confirmed"),
        (holdings.withdrawing, "being withdrawn"),
        (holdings.closing.saturating_sub(holdings.stuck), "waiting for the close"),
        (holdings.stuck, "stuck until the old channel's relay closes it or gives its true state"),
        (holdings.on_chain, "on chain"),
    ];
    for (amount, meaning) in others.into_iter().filter(|(amount, _)| *amount > 0) {
        write!(f, "; {} {meaning}", money(amount))?;
    }
    if let Some(height) = holdings.exit_height {
        write!(
            f,
            ". The old relay is summoned, and from block {height} on a sync does without it"
        )?;
    }
    if let Some(cause) = holdings.status.read_only() {
        return write!(f, ".\nWarning: {cause}. {}", read_only_advice(cause));
    }
    f.write_str(match holdings.status {
        Status::Open => ".",
        Status::NoChannel if holdings.on_chain > 0 => {
            ". `tallyfern wallet deposit` opens a channel."
        }
        Status::NoChannel | Status::Opening => {
            ". The channel is not open yet: run `tallyfern wallet new` again."
        }
        Status::Restoring => ". The restore is not finished: a sync carries on.",
        Status::HandingOver => ". The handover is not finished: run `hand-over` again.",
        Status::Copy
        | Status::OldCopy
        | Status::Superseded
        | Status::HandedOver
        | Status::Awaiting => ".",
        Status::Leaving => ". The wallet leaves at a sync, once its payments have ended.",
        Status::Closing => ". The channel is closing.",
        Status::Reopening => ". A sync opens the next channel.",
        Status::Closed => ". There is no channel: `tallyfern wallet deposit` opens one.",
    })
}
