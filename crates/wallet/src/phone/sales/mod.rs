//! Selling and buying: orders, names and refunds.

mod details;
mod naming;
mod refunds;
mod report;

use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::name::NameError;
use tallyfern_wire::request::{PaymentRequest, RequestError};
use tallyfern_wire::sale::{Bill, OrderName, Wording};
use tallyfern_wire::{Amount, Reference};

pub use details::SaleDetails;
pub use naming::{asked_time, payee_name};
pub use refunds::{MAX_REFUNDS, Refund, RefundOrder};
pub use report::{OrderReport, OrderState};

use super::store::{KeptBill, Topic};
use super::{Entry, Error, Phone, Problem, Store};
use crate::records::incoming::Incoming;
use crate::records::life::Span;
use crate::records::orders::Order;
use crate::records::outgoing::{Outgoing, PayeeMark};
use crate::{AskedId, Date, Wallet};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SaleError {
    #[error(transparent)]
    Life(#[from] crate::LifeError),
    #[error("{0} already names an order with another amount, memo or expiry")]
    NameTaken(OrderName),
    #[error("nothing more was paid: this wallet has paid order {order} already, as payment {id}")]
    PaidAlready { order: OrderName, id: u64 },
    #[error(
        "nothing was paid: order {order} has payment {id} already, in notes that are withheld. Pay \
         it under that id or key to send them"
    )]
    Withheld { order: OrderName, id: u64 },
    #[error(
        "nothing was paid: order {0} has expired. Ask for a new request, or sync if this phone's \
         clock has been changed"
    )]
    Expired(OrderName),
    #[error(
        "nothing more was paid: payment {0} is in notes from before the restore, which this wallet \
         cannot send. Unless its payee collects them, they come back at their cutoff"
    )]
    NotesOfLostPhone(u64),
    #[error("this wallet has received no payment with the reference {0}")]
    NotReceived(Reference),
    #[error("that payment has no return address, so the refund needs the buyer's invoice")]
    NoReturnAddress,
    #[error(
        "that payment came from another wallet than this invoice's, and is refunded only there"
    )]
    OtherWallet,
    #[error("nothing was refunded: only {left} of that payment is left to refund")]
    TooMuch { left: Amount },
    #[error(
        "nothing was refunded: some notes of that sale are still to come. Sync, or give an amount"
    )]
    NotWholeYet,
    #[error("refund {0} of that payment was made with another amount or invoice")]
    NumberTaken(u8),
    #[error("a payment's refunds are numbered from 1 to {MAX_REFUNDS}, and it can have no more")]
    TooManyRefunds,
    #[error(
        "nothing was refunded: this wallet refunded that payment long before it was restored, and \
         no longer knows by how much"
    )]
    RefundForgotten,
    #[error(transparent)]
    Request(#[from] RequestError),
    #[error(transparent)]
    Name(#[from] NameError),
}

impl SaleError {
    /// Whether the name or number stands for something that was done before.
    pub fn is_clash(&self) -> bool {
        matches!(
            self,
            Self::NameTaken(_)
                | Self::PaidAlready { .. }
                | Self::Withheld { .. }
                | Self::NumberTaken(_)
                | Self::RefundForgotten
        )
    }
}

/// What a payee asks for one sale.
#[derive(Clone, Debug)]
pub struct NewOrder {
    pub name: OrderName,
    pub amount: Amount,
    pub memo: String,
    /// After this long no wallet begins to pay it.
    pub expires_in: Option<Span>,
}

/// One of this wallet's own orders.
#[derive(Clone, Debug)]
pub struct Sale {
    /// Its place among the wallet's orders.
    pub number: u64,
    pub created_ms: u64,
    pub memo: String,
    pub report: OrderReport,
}

impl Store {
    /// Makes an order, and tells whether it is new. It is safe to repeat with the same terms.
    pub fn put_order(&self, new: NewOrder) -> Result<(Sale, bool), Error> {
        let NewOrder { name, amount, memo, expires_in } = new;
        PaymentRequest::check_terms(Some(amount), &memo).map_err(SaleError::from)?;
        let (key, created) = (self.seed().payment_key(), self.date()?);
        let wording = Wording { memo: &memo, life_s: expires_in.map(|it| it.seconds()) };
        let expiry_from = |date: Date| {
            wording.life_s.map(|life_s| date.later_by(life_s.saturating_mul(1000)).moment())
        };
        let bill = Bill::new(&key, name.clone(), amount, expiry_from(self.likely_date()?));
        let asked =
            KeptBill { bill: bill.worded(&key, wording), created, memo: Some(memo.clone()) };
        let is_new = self.keep_bill(&asked)?;
        let lost = || self.error(Problem::Damaged("an order cannot be found".into()));
        let (number, known) = self.bill(&name)?.ok_or_else(lost)?;
        let is_same = match (&known.memo, known.bill.has_wording(&key, wording)) {
            (its_memo, Some(is_same)) => is_same && its_memo.iter().all(|it| *it == memo),
            (Some(it), None) => *it == memo && known.bill.expires() == expiry_from(known.created),
            (None, None) => self.may_have_asked(&known.bill, &asked)?,
        };
        if !is_same || known.bill.amount() != amount {
            return Err(SaleError::NameTaken(name).into());
        }
        Ok((self.sale_of((number, known), &self.account()?)?, is_new))
    }

    /// For an order of 0.9.0 that is known only from its payments. A buyer can add a memo if it had none.
    fn may_have_asked(&self, known: &Bill, asked: &KeptBill) -> Result<bool, Error> {
        let payments = self.payments_towards(known.order())?;
        let has_memo = |memo: &String| {
            memo.is_empty() || payments.iter().any(|it| it.is_for(known) && it.memo == *memo)
        };
        Ok(known.expires().is_some() == asked.bill.expires().is_some()
            && asked.memo.as_ref().is_some_and(has_memo))
    }

    /// What the buyer scans. `invoice` is this wallet's own.
    pub fn request_for(&self, sale: &Sale, invoice: Invoice) -> Result<PaymentRequest, Error> {
        let invoice = invoice.with_bill(self.seed(), sale.report.bill.clone());
        Ok(PaymentRequest::new(invoice, None, sale.memo.clone()).map_err(SaleError::from)?)
    }

    pub fn sale(&self, order: &OrderName) -> Result<Option<Sale>, Error> {
        self.bill(order)?.map(|kept| self.sale_of(kept, &self.account()?)).transpose()
    }

    /// Newest first. For the next page, pass the last one's number.
    pub fn sales(&self, before: Option<u64>, limit: u32) -> Result<Vec<Sale>, Error> {
        let wallet = self.account()?;
        self.bills(before, limit)?.into_iter().map(|kept| self.sale_of(kept, &wallet)).collect()
    }

    fn sale_of(&self, (number, kept): (u64, KeptBill), wallet: &Wallet) -> Result<Sale, Error> {
        let mut lines = self.about(&Topic::Sale(kept.bill.order()))?;
        lines.retain(|it| it.payment.incoming().is_some_and(|got| got.is_for(&kept.bill)));
        let mut sales = std::collections::BTreeSet::new();
        for got in
            incoming(&lines).iter().filter(|it| it.is_received() && sales.insert(it.sale_hash()))
        {
            lines.extend(self.refunds_of(&got.sale_hash())?.into_iter().flatten());
        }
        self.show(&mut lines).map_err(|it| self.error(it))?;
        let accepted = wallet.accepted().into_iter().find(|it| it.is_for(&kept.bill));
        let mut report = OrderReport::new(kept.bill, lines, accepted, wallet.likely_date());
        // The lost phone may have had an order with this name, unless the user has ruled that out.
        let doubts = wallet.doubts_of_history();
        if !wallet.parts.diary.grants().were_shown(&doubts, kept.created) {
            report.weigh(&doubts);
        }
        Ok(Sale {
            number,
            created_ms: kept.created.unix_ms(),
            memo: kept.memo.unwrap_or_default(),
            report,
        })
    }

    /// How another wallet's order stands, as far as this one has paid it. `None` if it is no order.
    pub fn purchase(&self, request: &Invoice) -> Result<Option<OrderReport>, Error> {
        let Some(bill) = request.bill() else { return Ok(None) };
        let doubts = self.wallet()?.doubts_about(AskedId::Payment(0, Some(bill.amount())));
        let mut report = self.purchase_from(PayeeMark::of(&request.payee), bill)?;
        report.weigh(&doubts);
        Ok(Some(report))
    }

    /// As [`Self::purchase`], for the last order of this name that the wallet has paid.
    pub fn purchase_named(&self, order: &OrderName) -> Result<Option<OrderReport>, Error> {
        let last = outgoing(&self.about(&Topic::PurchaseNamed(order))?).pop();
        let terms = last.as_ref().and_then(|it| it.payee_mark().zip(it.purchase.slip.bill()));
        terms.map(|(payee, bill)| self.purchase_from(payee, bill)).transpose()
    }

    /// This wallet's payments for another's order, under any of its bills. Oldest first.
    fn payments_for(&self, payee: PayeeMark, bill: &Bill) -> Result<Vec<Entry>, Error> {
        // Many payees can use one name, and only the latest lines of a topic are found.
        let mut lines = self.about(&Topic::Purchase(payee, bill))?;
        lines.extend(self.about(&Topic::PurchaseNamed(bill.order()))?);
        lines.retain(|it| it.payment.outgoing().is_some_and(|sent| is_for(sent, payee, bill)));
        lines.sort_by_key(|it| it.payment.number);
        lines.dedup_by_key(|it| it.payment.number);
        Ok(lines)
    }

    fn purchase_from(&self, payee: PayeeMark, bill: &Bill) -> Result<OrderReport, Error> {
        let mut lines = self.payments_for(payee, bill)?;
        for sent in outgoing(&lines) {
            lines.extend(self.about(&Topic::Refund(sent.face.hash.reference()))?);
        }
        self.show(&mut lines).map_err(|it| self.error(it))?;
        let note = outgoing(&lines).into_iter().find(|it| it.is_note() && it.is_undecided());
        let mut report = OrderReport::new(bill.clone(), lines, None, self.likely_date()?);
        if let Some(note) = note.filter(|_| report.state == OrderState::Sent && report.paid == 0)
            && self.wallet()?.is_withheld(note.id)
        {
            report.state = OrderState::Unpaid;
        }
        Ok(report)
    }

    /// For [`crate::Wallet::sort_order_payments`].
    pub(super) fn payments_towards(&self, order: &OrderName) -> Result<Vec<Incoming>, Error> {
        Ok(incoming(&self.about(&Topic::Sale(order))?))
    }
}

fn is_for(sent: &Outgoing, payee: PayeeMark, bill: &Bill) -> bool {
    sent.purchase.slip.bill().is_some_and(|it| it.is_for_order_of(bill))
        && sent.payee_mark() == Some(payee)
}

fn incoming(lines: &[Entry]) -> Vec<Incoming> {
    lines.iter().filter_map(|line| line.payment.incoming().cloned()).collect()
}

fn outgoing(lines: &[Entry]) -> Vec<Outgoing> {
    lines.iter().filter_map(|line| line.payment.outgoing().cloned()).collect()
}

impl Phone {
    /// A wallet pays another's order in full, in time and once. None of `orders` may be a repeat.
    pub fn check_purchases(&self, orders: &[Order]) -> Result<(), Error> {
        let mut ids = std::collections::BTreeMap::new();
        for Order { id, invoice, amount, .. } in orders {
            self.wallet.check_listing(invoice)?;
            let Some(bill) = invoice.bill() else { continue };
            let (payee, order) = (PayeeMark::of(&invoice.payee), bill.order().clone());
            let stored = outgoing(&self.store.payments_for(payee, bill)?);
            let has_paid = |sent: &&Outgoing| is_for(sent, payee, bill) && !sent.has_failed();
            let earlier = stored.iter().chain(self.wallet.parts.outgoing.iter()).find(has_paid);
            let beside = ids.insert((invoice.payee.payment_key, bill.identity()), *id);
            if let Some(id) = earlier.map(|sent| sent.id).or(beside) {
                return Err(match self.wallet.is_withheld(id) {
                    true => SaleError::Withheld { order, id }.into(),
                    false => SaleError::PaidAlready { order, id }.into(),
                });
            }
            if *amount != bill.amount() {
                let cause = RequestError::OtherAmount { asked: bill.amount(), given: *amount };
                return Err(SaleError::from(cause).into());
            }
            // If the date is in doubt, the outbox judges once the relay has told it.
            check_is_open(bill, self.wallet.earliest_date())?;
        }
        Ok(())
    }

    /// For an order that repeats `sent`, and so promises to send it if that is an unsent sale in notes.
    pub(super) fn check_can_send_notes(&self, sent: &Outgoing) -> Result<(), SaleError> {
        if self.wallet.is_withheld(sent.id) {
            sent.purchase.slip.bill().map_or(Ok(()), |it| check_is_open(it, self.wallet.date()))
        } else if sent.is_note()
            && sent.is_undecided()
            && self.wallet.paid_in_notes(sent.id).is_none()
        {
            Err(SaleError::NotesOfLostPhone(sent.id))
        } else {
            Ok(())
        }
    }
}

pub(super) fn check_is_open(bill: &Bill, now: Date) -> Result<(), SaleError> {
    let has_expired = bill.has_expired(now.moment());
    if has_expired { Err(SaleError::Expired(bill.order().clone())) } else { Ok(()) }
}
