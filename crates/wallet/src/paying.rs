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

use std::collections::BTreeSet;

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
use crate::account::{Custody, Home, Line, Wish};
use crate::invariants::{Broken, holds};
use crate::{ReadOnly, Update, Wallet};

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
    #[error(transparent)]
    UpdateNeeded(Update),
}

fn first_failure<const N: usize>(checks: [(bool, PayError); N]) -> Result<(), PayError> {
    checks.into_iter().try_for_each(|(passed, error)| passed.then_some(()).ok_or(error))
}

impl Wallet {
    /// The relay's fee for a delivered payment. A refund returns it.
    pub fn fee(&self, amount: Amount) -> Amount {
        self.relay_entry().fee.on(amount)
    }

    /// Puts a payment into the outbox. It needs no coverage.
    pub fn pay(&mut self, order: Order) -> Result<(), PayError> {
        self.pay_all(vec![order])
    }

    /// Puts all of them into the outbox, or none.
    pub fn pay_all(&mut self, mut orders: Vec<Order>) -> Result<(), PayError> {
        let mut new_ids: BTreeSet<_> = orders.iter().map(|order| order.id).collect();
        self.outgoing.iter().for_each(|sent| _ = new_ids.remove(&sent.id));
        orders.retain(|order| new_ids.remove(&order.id));
        if orders.is_empty() {
            return Ok(());
        }
        let line = self.check_orders(&orders)?;
        let seal = |order: &Order| {
            let ephemeral = self.draw();
            let secret = PaymentSecret::for_payer(&DhKey::new(ephemeral), &order.invoice.payee)?;
            Some(Sealing { expiry: order.expiry, ephemeral, secret })
        };
        let sealings: Option<Vec<_>> = orders.iter().map(seal).collect();
        for (order, sealing) in orders.into_iter().zip(sealings.ok_or(PayError::Keys)?) {
            let Order { id, invoice: Invoice { payee, .. }, amount, memo, .. } = order;
            let face = Face { hash: sealing.secret.preimage().hash(), amount, expiry: 0 };
            let terms = Terms { id, face, fee: self.fee(amount), memo, line };
            let queued = self.outgoing.queue(self.account.take_number(), terms, payee, sealing);
            self.emit(queued);
        }
        Ok(())
    }

    /// Whether any wallet of this network could make the order.
    pub fn check_terms(&self, order: &Order) -> Result<(), PayError> {
        order.invoice.payee.check_network(&self.setup.directory)?;
        let lifetimes = self.margins().cutoff_blocks()..=MAX_EXPIRY_BLOCKS;
        first_failure([
            ((1..=MAX_AMOUNT).contains(&order.amount), PayError::Amount),
            (order.memo.len() <= MAX_MEMO_BYTES, PayError::Memo),
            (
                !matches!(order.expiry, Expiry::After(n) if !lifetimes.contains(&n)),
                PayError::Expiry { least: *lifetimes.start() },
            ),
        ])
    }

    /// Gives the channel that can hold all of these new orders.
    pub(crate) fn check_orders(&self, orders: &[Order]) -> Result<Line, PayError> {
        self.check_writer()?;
        if let Some(update @ Update::Needed { .. }) = self.update() {
            return Err(PayError::UpdateNeeded(update));
        }
        orders.iter().try_for_each(|order| self.check_terms(order))?;
        let is_leaving = matches!(self.account.wish, Some(Wish::Leave { .. } | Wish::Close));
        let home = self.account.usable_home().filter(|_| !is_leaving).ok_or(PayError::NoChannel)?;
        let holds: Vec<_> =
            orders.iter().map(|it| it.amount.saturating_add(self.fee(it.amount))).collect();
        let needed = holds.iter().copied().fold(0, Amount::saturating_add);
        let spendable = self.balance().spendable;
        first_failure([
            (needed <= spendable, PayError::Funds { needed, spendable }),
            (self.outgoing.len() + orders.len() <= MAX_HOLDS, PayError::TooMany),
            (self.has_room_for_holds(&holds, |_| true), PayError::TooManySmall),
        ])?;
        Ok(home.line)
    }

    /// Beside the open channel's payments that `counts` picks (R9).
    fn has_room_for_holds(&self, holds: &[Amount], counts: impl Fn(&Outgoing) -> bool) -> bool {
        let line = self.account.usable_home().map(|home| home.line);
        let may_stand = |it: &&Outgoing| Some(it.line) == line && it.returned_after.is_none();
        let others = self.outgoing.iter().filter(may_stand).filter(|it| counts(it));
        holds.iter().all(|hold| *hold >= SMALL_HOLD)
            || every_split_is_paid(others.map(Outgoing::total).chain(holds.iter().copied()))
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
