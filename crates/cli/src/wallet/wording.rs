//! Each [`Line`] in words, for people.

use std::fmt::{self, Display};

use tallyfern_wallet::phone::text::quoted;
use tallyfern_wallet::phone::{Holdings, Status};
use tallyfern_wire::currency::{Currency, shown};

use super::custody::read_only_advice;
use super::line::{Line, Unwithdrawn, with_memo};
use crate::terminal::harmless;

const MAY_BE_HELD: &str = "If its payer still holds it, a later sync collects it.";

impl Line {
    pub fn in_words(&self, currency: Option<&Currency>) -> String {
        fmt::from_fn(|f| self.write(currency, f)).to_string()
    }

    fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let money = |amount| shown(amount, currency);
        match self {
            Self::Opening { wallet, relay, resumed } => {
                let start = if *resumed { "Carrying on with" } else { "Made" };
                write!(f, "{start} {wallet}. ")?;
                write!(f, "Opening its channel with {relay} takes a few blocks...")
            }
            Self::Opened => write!(f, "The channel is open."),
            Self::Invoice { invoice, uri, qr, as_uri } => {
                qr.iter().try_for_each(|qr| writeln!(f, "{qr}"))?;
                f.write_str(if *as_uri { uri } else { invoice })
            }
            Self::Rekeyed { key } => write!(f, "The wallet is now encrypted under {key}."),
            Self::Event { number, event, .. } => {
                write!(f, "{number:>6}  {}", event.in_words(currency))
            }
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
            Self::Spliced { fee, withdrawn: 0, .. } => {
                write!(f, "Coins were taken in from the chain, for a fee of {}.", money(*fee))
            }
            Self::Spliced { fee, withdrawn, .. } => {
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
            Self::Interrupted { amount, .. } => {
                write!(f, "Collecting {} was interrupted. {MAY_BE_HELD}", money(*amount))
            }
            Self::Elsewhere { hash, .. } => write_elsewhere(hash.reference(), f),
            Self::Closing => write!(f, "The channel is closing, and takes no more payments."),
            Self::Published { height, penalty_window } => write!(
                f,
                "The close confirmed in block {height}. Syncs bring the money back into the wallet \
                 once {penalty_window} more have passed, or sooner if its relay refunds a held payment."
            ),
            Self::Closed => write!(f, "The closed channel has paid out."),
            Self::Trouble { message } => write!(f, "Warning: {}", harmless(message)),
            Self::Withdrawal(line) => line.write(currency, f),
            Self::Sale(line) => line.write(currency, f),
            Self::Naming(line) => line.fmt(f),
            Self::Number(line) => line.fmt(f),
            Self::Customer(line) => f.write_str(&line.in_words(money)),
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

impl Unwithdrawn {
    fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, amount, end) = match self {
            Self::WithdrawalCancelled { id, amount } => {
                (id, amount, "is cancelled. No money moved")
            }
            Self::WithdrawalElsewhere { id, amount } => {
                (id, amount, "may be paid or not. This wallet cannot tell")
            }
        };
        write!(f, "Withdrawal {id} of {} {end}.", shown(*amount, currency))
    }
}

fn write_elsewhere(reference: impl Display, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    write!(
        f,
        "This wallet cannot tell how the payment with reference {reference} ended. Another copy \
         was told, its relay has lost the record, or no verdict came in 30 days. A payee keeps \
         what it has collected."
    )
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
    if holdings.incomplete {
        f.write_str(". This is incomplete: what the old channel had is not known yet")?;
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
