//! All that the wallet commands print, in words or as JSON.

use std::fmt;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;
use tallyfern_wallet::phone::{Entry, Status};
use tallyfern_wallet::{Balance, Direction, Event, IncomingStage, OutgoingStage, Wallet};
use tallyfern_wire::{Amount, Height, PaymentHash, RelayId};

use crate::terminal::{harmless, money};

/// The end of the year 9999, past which a date cannot be printed.
const LAST_DATE_MS: u64 = 253_402_300_799_000;

/// Continues "this wallet is".
pub const OLD_COPY: &str = "an old copy, as the wallet has been used elsewhere since. It will not \
    pay or close. Use the newest copy, or get the money back here with `tallyfern wallet words --wallet \
    THIS-ONE | tallyfern wallet restore --wallet NEW-NAME`";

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
    Restoring,
    Restored {
        found: bool,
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
        id: u64,
        amount: Amount,
        fee: Amount,
    },
    /// The order's id was used before.
    Repeated {
        id: u64,
        status: &'static str,
    },
    /// The command ends with the payment still in the outbox.
    Waiting {
        id: u64,
        cause: String,
    },
    Rejected {
        id: u64,
        reason: String,
    },
    Saved {
        id: u64,
        hash: PaymentHash,
        fee: Amount,
        cutoff: Height,
        expiry: Height,
    },
    Delivered {
        id: u64,
        decided: Height,
    },
    Refunded {
        id: u64,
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
    Balance(Figures),
    Payment(Row),
}

#[derive(Serialize)]
pub struct Figures {
    status: Status,
    spendable: Amount,
    sending: Amount,
    pending: Amount,
    withdrawing: Amount,
    closing: Amount,
    on_chain: Amount,
}

#[derive(Serialize)]
pub struct Row {
    number: u64,
    time: String,
    direction: &'static str,
    status: &'static str,
    amount: Amount,
    fee: Amount,
    id: Option<u64>,
    hash: PaymentHash,
    memo: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
}

pub const HISTORY_HEADING: &str =
    "time                  status            amount      fee  id            memo";

impl Line {
    /// `None` for what a user need not see.
    pub fn of_event(event: Event) -> Option<Self> {
        Some(match event {
            Event::Opened => Self::Opened,
            Event::Queued { id, amount, fee } => Self::Queued { id, amount, fee },
            Event::Rejected { id, reason } => Self::Rejected { id, reason: reason.to_string() },
            Event::Saved { id, hash, expiry, cutoff, fee } => {
                Self::Saved { id, hash, fee, cutoff, expiry }
            }
            Event::Delivered { id, decided } => Self::Delivered { id, decided },
            Event::Refunded { id, decided } => Self::Refunded { id, decided },
            Event::Pending { hash, amount, memo } => Self::Pending { hash, amount, memo },
            Event::Received { hash, amount, memo } => Self::Received { hash, amount, memo },
            Event::Lapsed { hash, amount } => Self::Lapsed { hash, amount },
            Event::Closing => Self::Closing,
            Event::Closed => Self::Closed,
            Event::Trouble(message) => Self::Trouble { message },
            Event::Spliced { fee, withdrawn } if fee > 0 => Self::Spliced { fee, withdrawn },
            Event::Delayed(reason) => Self::Delayed { reason },
            Event::Moved { from, to } => Self::Moved { from, to },
            Event::Restored { found } => Self::Restored { found },
            Event::OpenRefused(reason) => Self::Refused { reason },
            Event::TowerAck { .. } | Event::Spliced { .. } => return None,
        })
    }

    pub fn balance(wallet: &Wallet) -> Self {
        let (Balance { spendable, sending, pending, on_chain, .. }, status) =
            (wallet.balance(), wallet.status());
        let (withdrawing, closing) = (wallet.awaited_withdrawal(), wallet.awaited_from_closes());
        // What an old copy remembers is not there to be spent.
        let spendable = if status == Status::OldCopy { 0 } else { spendable };
        Self::Balance(Figures {
            status,
            spendable,
            sending,
            pending,
            withdrawing,
            closing,
            on_chain,
        })
    }

    pub fn quote(amount: Amount, fee: Amount) -> Self {
        Self::Quote { amount, fee, total: amount.saturating_add(fee) }
    }

    pub fn payment(entry: Entry) -> Self {
        let created = UNIX_EPOCH + Duration::from_millis(entry.created_ms.min(LAST_DATE_MS));
        let (time, id) = (humantime::format_rfc3339_seconds(created), entry.payment.order_id());
        let number = entry.payment.number;
        let (direction, status, face, fee, memo, reason) = match entry.payment.direction {
            Direction::Outgoing(sent) => {
                let (fee, reason) = match sent.stage {
                    OutgoingStage::Rejected(reason) => (0, Some(reason.to_string())),
                    OutgoingStage::Refunded { .. } => (0, None),
                    _ => (sent.fee, None),
                };
                ("out", stage_name(sent.stage), sent.face, fee, sent.memo, reason)
            }
            Direction::Incoming(got) => {
                let status = match got.stage {
                    IncomingStage::Pending => "pending",
                    IncomingStage::Received => "received",
                    IncomingStage::Lapsed => "lapsed",
                    IncomingStage::Elsewhere => "elsewhere",
                };
                ("in", status, got.face, 0, got.memo, None)
            }
        };
        let (time, amount, hash) = (time.to_string(), face.amount, face.hash);
        Self::Payment(Row { number, time, direction, status, amount, fee, id, hash, memo, reason })
    }

    /// JSON leaves some characters that steer terminals as they are, so they are escaped here.
    pub fn to_json(&self) -> String {
        let json = serde_json::to_string(self).expect("lines are plain data");
        crate::terminal::escape_steering(&json, |character| format!("\\u{:04x}", character as u32))
    }
}

pub fn stage_name(stage: OutgoingStage) -> &'static str {
    match stage {
        OutgoingStage::Queued => "queued",
        OutgoingStage::Saved => "saved",
        OutgoingStage::Delivered { .. } => "delivered",
        OutgoingStage::Refunded { .. } => "refunded",
        OutgoingStage::Rejected(_) => "rejected",
        OutgoingStage::Elsewhere => "elsewhere",
    }
}

fn with_memo(amount: Amount, memo: &str) -> String {
    if memo.is_empty() {
        money(amount)
    } else {
        format!("{} \"{}\"", money(amount), harmless(memo))
    }
}

impl fmt::Display for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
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
            Self::Event { number, event } => write!(f, "{number:>6}  {event}"),
            Self::Error { message } => f.write_str(message),
            Self::Refused { reason } => {
                write!(f, "The relay refused the channel: {}.", harmless(reason))
            }
            Self::Words { words, are_new: false } => write!(f, "{words}"),
            Self::Words { words, are_new: true } => write!(
                f,
                "Write these words down, and keep them secret. They alone get the money back from \
                 a lost phone:\n\n  {words}\n"
            ),
            Self::Restoring => write!(f, "Asking the relays for this wallet..."),
            Self::Restored { found: true } => {
                write!(f, "Found it. Making it safe to use here takes a few blocks...")
            }
            Self::Restored { found: false } => write!(f, "No relay knows this wallet."),
            Self::Address { address } => write!(f, "{address}"),
            Self::Spliced { fee, withdrawn: 0 } => {
                write!(f, "Coins were taken in from the chain, for a fee of {}.", money(*fee))
            }
            Self::Spliced { fee, withdrawn } => {
                write!(f, "Withdrew {}, for a fee of {}.", money(*withdrawn), money(*fee))
            }
            Self::Delayed { reason } => {
                write!(f, "The relay is not ready ({}). Trying again...", harmless(reason))
            }
            Self::Moved { from, to } => {
                write!(f, "Moving from {from} to {to}. Invoices that you gave out keep working.")
            }
            Self::Left { address, amount } => write!(f, "Sent {} to {address}.", money(*amount)),
            Self::Quote { amount, fee, total } => {
                let [amount, fee, total] = [*amount, *fee, *total].map(money);
                write!(f, "{amount} and a fee of {fee} make {total} in all.")
            }
            Self::Queued { id, .. } => write!(f, "Payment {id} queued."),
            Self::Repeated { id, status } => {
                write!(f, "Payment {id} was ordered before and is {status}. It is not paid twice.")
            }
            Self::Waiting { id, cause } => {
                write!(
                    f,
                    "Payment {id} is in the outbox, and goes out with the next sync: {cause}."
                )
            }
            Self::Rejected { id, reason } => {
                write!(f, "Payment {id} rejected: {reason}. No money moved.")
            }
            Self::Saved { id, cutoff, .. } => write!(
                f,
                "Payment {id} saved by the relay. The payee can collect it until block {cutoff}."
            ),
            Self::Delivered { id, .. } => write!(f, "Payment {id} delivered."),
            Self::Refunded { id, .. } => write!(f, "Payment {id} refunded, with its fee."),
            Self::Pending { amount, memo, .. } => {
                write!(f, "Collecting {}...", with_memo(*amount, memo))
            }
            Self::Received { amount, memo, .. } => {
                write!(f, "Received {}.", with_memo(*amount, memo))
            }
            Self::Lapsed { amount, .. } => {
                write!(f, "A pending payment of {} went back to its payer.", money(*amount))
            }
            Self::Closing => write!(f, "The channel is closing, and takes no more payments."),
            Self::Published { height, penalty_window } => write!(
                f,
                "The close confirmed in block {height}. Once {penalty_window} more have passed, \
                 the next syncs bring the money back into the wallet."
            ),
            Self::Closed => write!(f, "The closed channel has paid out."),
            Self::Trouble { message } => write!(f, "Warning: {}", harmless(message)),
            Self::Balance(figures) => figures.fmt(f),
            Self::Payment(row) => row.fmt(f),
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Balance: {} to spend", money(self.spendable))?;
        let others = [
            (self.sending, "on its way out"),
            (self.pending, "pending"),
            (self.withdrawing, "being withdrawn"),
            (self.closing, "waiting for the close"),
            (self.on_chain, "on chain"),
        ];
        for (amount, meaning) in others.into_iter().filter(|(amount, _)| *amount > 0) {
            write!(f, "; {} {meaning}", money(amount))?;
        }
        f.write_str(match self.status {
            Status::Open => ".",
            Status::NoChannel if self.on_chain > 0 => {
                ". `tallyfern wallet deposit` opens a channel."
            }
            Status::NoChannel | Status::Opening => {
                ". The channel is not open yet: run `tallyfern wallet new` again."
            }
            Status::Restoring => ". The restore is not finished: a sync carries on.",
            Status::OldCopy => return write!(f, ". This wallet is {OLD_COPY}."),
            Status::Leaving => ". The wallet leaves at a sync, once its payments have ended.",
            Status::Closing => ". The channel is closing.",
            Status::Reopening => ". A sync opens the next channel.",
            Status::Closed => ". There is no channel: `tallyfern wallet deposit` opens one.",
        })
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { time, status, .. } = self;
        let amount = format!("{}{}", if self.id.is_some() { '-' } else { '+' }, money(self.amount));
        let fee = if self.fee > 0 { money(self.fee) } else { String::new() };
        let (id, memo) =
            (self.id.map(|id| id.to_string()).unwrap_or_default(), harmless(&self.memo));
        let row = format!("{time}  {status:<9}  {amount:>13}  {fee:>7}  {id:<12}  {memo}");
        f.write_str(row.trim_end())?;
        self.reason.iter().try_for_each(|reason| write!(f, "\n{:22}{reason}", ""))
    }
}
