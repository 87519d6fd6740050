//! The payer's side: taking an order, and how the parts of paying fit together.

mod early;
mod life;
mod offering;
mod offers;
mod open;
mod outcomes;
mod pace;
mod record;
mod restoring;

use tallyfern_channel::holds::{SMALL_HOLD, every_split_is_paid};
use tallyfern_wire::channel::Lock;
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::invoice::{Invoice, InvoiceError};
use tallyfern_wire::limits::{MAX_AMOUNT, MAX_HOLDS, MAX_MEMO_BYTES};
use tallyfern_wire::payment::{Face, PaymentSecret};
use tallyfern_wire::{Amount, Height};

pub(crate) use self::early::{LastHeight, OfferedEarly};
pub use self::life::{Life, LifeError, Lifetime, Span, SpanError};
pub(crate) use self::offers::Offers;
pub(crate) use self::open::OutgoingPayments;
use self::open::Terms;
use self::record::Sealing;
pub use self::record::{Expiry, Outgoing, OutgoingStage};
pub(crate) use self::record::{Origin, PayeeMark};
use crate::account::{Custody, Home, Wish};
use crate::invariants::{Broken, holds};
use crate::{ReadOnly, Wallet};

#[derive(Clone, Debug)]
pub struct Order {
    /// The caller's name for the payment. An open payment with this id is not made again.
    pub id: u64,
    pub invoice: Invoice,
    pub amount: Amount,
    pub memo: String,
    pub expiry: Expiry,
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum PayError {
    #[error(transparent)]
    ReadOnly(#[from] ReadOnly),
    #[error(transparent)]
    Invoice(#[from] InvoiceError),
    #[error("the invoice's keys are not valid")]
    Keys,
    #[error("the amount must be from 1 to {MAX_AMOUNT}")]
    Amount,
    #[error("the memo is over {MAX_MEMO_BYTES} bytes")]
    Memo,
    #[error("the expiry must be from {least} to {MAX_EXPIRY_BLOCKS} blocks")]
    Expiry { least: Height },
    #[error(
        "too little money: the payment needs {needed} with its fee, and {spendable} can be spent"
    )]
    Funds { needed: Amount, spendable: Amount },
    #[error("{MAX_HOLDS} payments are unfinished already")]
    TooMany,
    #[error(
        "too many payments of under {SMALL_HOLD} with their fee are unfinished: a close could not \
         pay for more. Let some finish first"
    )]
    TooManySmall,
    #[error("this wallet has no open channel")]
    NoChannel,
}

impl Wallet {
    /// The relay's fee for a delivered payment. A refund returns it.
    pub fn fee(&self, amount: Amount) -> Amount {
        self.relay_entry().fee.on(amount)
    }

    /// Puts a payment into the outbox. It needs no coverage.
    pub fn pay(&mut self, order: Order) -> Result<(), PayError> {
        let Order { id, invoice: Invoice { payee, .. }, amount, memo, expiry } = order;
        if self.outgoing.iter().any(|sent| sent.id == id) {
            return Ok(());
        }
        self.check_writer()?;
        payee.check_network(&self.setup.directory)?;
        let (fee, spendable) = (self.fee(amount), self.balance().spendable);
        let lifetimes = self.margins().cutoff_blocks()..=MAX_EXPIRY_BLOCKS;
        let needed = amount.saturating_add(fee);
        let is_leaving = matches!(self.account.wish, Some(Wish::Leave { .. } | Wish::Close));
        let line = self.account.usable_home().filter(|_| !is_leaving).map(|home| home.line);
        let checks = [
            ((1..=MAX_AMOUNT).contains(&amount), PayError::Amount),
            (memo.len() <= MAX_MEMO_BYTES, PayError::Memo),
            (
                !matches!(expiry, Expiry::After(n) if !lifetimes.contains(&n)),
                PayError::Expiry { least: *lifetimes.start() },
            ),
            (line.is_some(), PayError::NoChannel),
            (needed <= spendable, PayError::Funds { needed, spendable }),
            (self.outgoing.len() < MAX_HOLDS, PayError::TooMany),
            (self.has_room_for_hold(needed, |_| true), PayError::TooManySmall),
        ];
        checks.into_iter().try_for_each(|(passed, error)| passed.then_some(()).ok_or(error))?;
        let ephemeral = self.draw();
        let secret =
            PaymentSecret::for_payer(&DhKey::new(ephemeral), &payee).ok_or(PayError::Keys)?;
        let face = Face { hash: secret.preimage().hash(), amount, expiry: 0 };
        let terms = Terms { id, face, fee, memo, line: line.ok_or(PayError::NoChannel)? };
        let sealing = Sealing { expiry, ephemeral, secret };
        let queued = self.outgoing.queue(self.account.take_number(), terms, payee, sealing);
        self.emit(queued);
        Ok(())
    }

    /// Beside the open channel's payments that `counts` picks (R9).
    fn has_room_for_hold(&self, amount: Amount, counts: impl Fn(&Outgoing) -> bool) -> bool {
        let line = self.account.usable_home().map(|home| home.line);
        let may_stand = |it: &&Outgoing| Some(it.line) == line && it.returned_after.is_none();
        let others = self.outgoing.iter().filter(may_stand).filter(|it| counts(it));
        amount >= SMALL_HOLD || every_split_is_paid(others.map(Outgoing::total).chain([amount]))
    }

    /// Whether a payment waits for something that this coverage can bring.
    pub(crate) fn has_paying_work(&self) -> bool {
        let lingers = |hash| self.session().is_some_and(|it| it.offers.lingers(&hash));
        let moving = |sent: &Outgoing| {
            (sent.outcome.is_some() && !lingers(sent.face.hash))
                || sent.stage == OutgoingStage::Queued
        };
        // An earlier relay may be gone for good, so it is tried once.
        let can_tell = |sent: &Outgoing| self.is_here(sent.line) || !self.has_revisited();
        let owes_token = |sent: &Outgoing| {
            matches!(sent.stage, OutgoingStage::Refunded { .. }) && can_tell(sent)
        };
        self.outgoing.iter().any(owes_token)
            || self.session().is_some_and(|session| session.offers.has_more_outcomes())
            || self.account.usable_home().is_some_and(|home| {
                self.outgoing.iter().any(|sent| sent.line == home.line && moving(sent))
            })
    }

    pub(crate) fn check_paying(&self) -> Result<(), Broken> {
        self.outgoing.check()?;
        let has_channel = |sent: &Outgoing| self.account.line(sent.line).is_some();
        holds(self.outgoing.iter().all(has_channel), "a sent payment's channel is kept")?;
        // An heir's channel is no longer this file's, and a reorg can bring back holds that had ended.
        let is_own = |home: &&Home| home.custody != Custody::Heir && !home.was_undone();
        if let Some(home) = self.account.usable_home().filter(is_own) {
            let is_payment = |hold: &Lock| {
                self.outgoing.get(&hold.hash).is_some_and(|sent| sent.hold() == *hold && !sent.safe)
            };
            let holds_payments = home.channel.state().locks.iter().all(is_payment);
            holds(holds_payments, "each hold is that of an open payment, whose money is not back")?;
        }
        self.session().map_or(Ok(()), |it| it.offers.check(it.is_welcomed(), &self.outgoing))
    }
}
