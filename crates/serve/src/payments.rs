//! Payments under the caller's keys.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{
    Payees, PaymentStatus, PaymentSummary, Phone, Statement, Store, names_no_payee,
};
use tallyfern_wallet::{AskedId, Expiry, Life, Lifetime, Order, PayError, Span};
use tallyfern_wire::Amount;
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::currency::Currency;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::name::KnownName;
use tallyfern_wire::request::PaymentRequest;
use utoipa::ToSchema;

use crate::tokens::Token;
use crate::values::AmountText;
use crate::vouchers::Voucher;
use crate::{Key, Office, Refusal, Time, Units};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct NewPayment {
    /// The payee's invoice, a request, a phone number or a till number.
    pub to: String,
    /// Pay a number only if it is registered to this name.
    pub name: Option<String>,
    /// It is needed unless the request names one, and must then agree.
    amount: Option<AmountText>,
    /// Up to 140 bytes, which only the payee can read. The default is the request's.
    memo: Option<String>,
    /// How long the payee has to collect it. It is then refunded. The default is a day. The invoice
    /// can ask for more, which a quote shows.
    #[schema(example = "1h")]
    collect_within: Option<String>,
}

impl NewPayment {
    pub fn read(
        self,
        payees: &Payees,
        directory: &Directory,
    ) -> Result<(Terms, Lifetime), Refusal> {
        let request = payees.request(&self.to, self.name.as_deref())?;
        let terms = Terms::read(request, self.amount, self.memo, directory.currency.as_ref())?;
        Ok((terms, lifetime(self.collect_within, directory)?))
    }
}

pub(crate) fn span(text: Option<String>) -> Result<Option<Span>, Refusal> {
    text.map(|it| it.parse()).transpose().map_err(Refusal::invalid)
}

pub(crate) fn lifetime(text: Option<String>, directory: &Directory) -> Result<Lifetime, Refusal> {
    span(text)?.map_or(Life::Usual, Life::CollectWithin).on(directory).map_err(Refusal::invalid)
}

/// Whom to pay, how much, and what for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    pub invoice: Invoice,
    pub amount: Amount,
    pub memo: String,
}

impl Terms {
    /// The request gives what the other two leave out.
    pub(crate) fn new(
        request: PaymentRequest,
        amount: Option<Amount>,
        memo: Option<String>,
    ) -> Result<Self, Refusal> {
        let amount = request.amount_to_pay(amount).map_err(Refusal::invalid)?;
        // The wallet would find it only as it queues the payment, after a batch's other checks.
        static ANY_KEY: LazyLock<DhKey> = LazyLock::new(|| DhKey::new(Secret::random()));
        let invoice = &request.invoice;
        if !names_no_payee(invoice) && ANY_KEY.agree(&invoice.payee.payment_key).is_none() {
            return Err(Refusal::invalid(PayError::Keys));
        }
        let memo = memo.unwrap_or_else(|| request.memo().into());
        Ok(Self { invoice: request.invoice, amount, memo })
    }

    pub(crate) fn read(
        request: PaymentRequest,
        amount: Option<AmountText>,
        memo: Option<String>,
        currency: Option<&Currency>,
    ) -> Result<Self, Refusal> {
        Self::new(request, amount.map(|it| it.worth(currency)).transpose()?, memo)
    }

    pub(crate) fn order(self, id: u64, expiry: Expiry) -> Order {
        Order { id, invoice: self.invoice, amount: self.amount, memo: self.memo, expiry }
    }
}

/// A payer's payment goes from `queued` to `saved`, and ends as `delivered`, `refunded`, `cancelled` or
/// `rejected`. A payee's goes from `pending` to `received` or `lapsed`, or to `interrupted` if
/// its payer may still hold it. With `elsewhere` the wallet
/// cannot tell how it ended, so ask the payee. Only a batch's row can be `unsent`, or `unknown`
/// if a restored wallet cannot tell whether it was sent. A payment that has not ended by its expiry is
/// `overdue` until its money is back, or its relay says that it was delivered. One that is `cancelling`
/// will never be sent and has its money free, and ends once the watchtowers have stored that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    Unsent,
    Queued,
    Saved,
    Delivered,
    Refunded,
    Rejected,
    Pending,
    Received,
    Lapsed,
    Elsewhere,
    Cancelled,
    Unknown,
    Overdue,
    Interrupted,
    Cancelling,
}

impl Status {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    /// Whether the money is back, though the payer meant to pay it.
    pub fn has_failed(self) -> bool {
        matches!(self, Self::Refunded | Self::Rejected)
    }
}

impl From<PaymentStatus> for Status {
    fn from(status: PaymentStatus) -> Self {
        match status {
            PaymentStatus::Queued => Self::Queued,
            PaymentStatus::Saved => Self::Saved,
            PaymentStatus::Overdue => Self::Overdue,
            PaymentStatus::Delivered => Self::Delivered,
            PaymentStatus::Refunded => Self::Refunded,
            PaymentStatus::Rejected => Self::Rejected,
            PaymentStatus::Cancelled => Self::Cancelled,
            PaymentStatus::Cancelling => Self::Cancelling,
            PaymentStatus::Pending => Self::Pending,
            PaymentStatus::Received => Self::Received,
            PaymentStatus::Lapsed => Self::Lapsed,
            PaymentStatus::Interrupted => Self::Interrupted,
            PaymentStatus::Elsewhere => Self::Elsewhere,
        }
    }
}

/// What the caller has called a payment that went out.
#[derive(Default, Serialize, Deserialize, ToSchema)]
pub(crate) struct Names {
    /// The wallet's own id, which its commands show.
    #[serde(skip_serializing_if = "Option::is_none")]
    id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<Key>,
    /// The key of its batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    batch: Option<Key>,
    /// The name of its row in that batch.
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
}

impl Names {
    pub fn of_key(key: Key) -> Self {
        Self { key: Some(key), ..Self::default() }
    }

    pub fn of_row(batch: Key, name: String) -> Self {
        Self { batch: Some(batch), name: Some(name), ..Self::default() }
    }

    pub fn batch(self) -> Option<Key> {
        self.batch
    }

    pub fn is_of_row(&self) -> bool {
        self.batch.is_some()
    }

    pub fn of_payment(office: &Office, id: u64) -> Result<Self, Refusal> {
        let names = Voucher::get(office, id)?.map(|it| it.names).unwrap_or_default();
        Ok(Self { id: Some(id.to_string()), ..names })
    }
}

/// Gives each line the key, or the batch and the row's name, under which it was ordered.
pub fn name_lines(office: &Office, statement: &mut Statement) -> Result<(), Refusal> {
    for line in statement.lines.iter_mut().chain(&mut statement.unplaced) {
        let Some(id) = line.id.as_ref().and_then(|it| it.parse().ok()) else { continue };
        let Names { key, batch, name, .. } = Names::of_payment(office, id)?;
        [line.key, line.batch] = [key, batch].map(|it| it.map(|key| key.to_string()));
        line.name = name;
    }
    Ok(())
}

#[derive(Serialize, ToSchema)]
pub(crate) struct Payment {
    /// Its place in the history.
    pub number: u64,
    /// When this wallet first stored it.
    time: Time,
    direction: Direction,
    pub status: Status,
    #[serde(flatten)]
    names: Names,
    amount: Units,
    /// 0 once it has come back.
    fee: Units,
    /// What it adds to the balance: a whole number, which may be negative.
    change: String,
    /// Names the payment on both sides.
    hash: String,
    /// The start of the hash, which a relay's support asks for.
    reference: String,
    /// A stranger's text, if the payment came in.
    memo: String,
    /// Why it was rejected.
    reason: Option<String>,
    /// When its payer says that it made it.
    sold: Time,
    party_name: Option<Name>,
    /// The phone's or till's number that was paid.
    payee_number: Option<String>,
    /// Tells the other party's wallet from others.
    party: Option<String>,
    order: Option<Key>,
    /// The reference of the payment that it gives back.
    refund_of: Option<String>,
    /// For a note: the reference of its sale.
    part_of: Option<String>,
}

/// Unless the network's operator has certified a name, anybody can take it.
#[derive(Serialize, ToSchema)]
pub(crate) struct Name {
    name: String,
    is_certified: bool,
}

impl From<KnownName> for Name {
    fn from(KnownName { name, is_certified }: KnownName) -> Self {
        Self { name: name.to_string(), is_certified }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Direction {
    In,
    Out,
}

impl Direction {
    pub fn of(is_in: bool) -> Self {
        if is_in { Self::In } else { Self::Out }
    }
}

impl Payment {
    pub fn of(office: &Office, line: impl Into<PaymentSummary>) -> Result<Self, Refusal> {
        let it: PaymentSummary = line.into();
        Ok(Self {
            number: it.number,
            time: Time::from_unix_ms(it.created_ms),
            direction: Direction::of(it.id.is_none()),
            status: it.status.into(),
            names: it.id.map(|id| Names::of_payment(office, id)).transpose()?.unwrap_or_default(),
            amount: Units(it.amount),
            fee: Units(it.fee),
            change: it.change.to_string(),
            hash: it.hash.to_string(),
            reference: it.hash.reference().to_string(),
            memo: it.memo,
            reason: it.reason,
            sold: Time::from_unix_ms(it.sale.sold_ms),
            party_name: it.sale.name.map(Name::from),
            payee_number: it.sale.payee_number.map(|number| number.to_string()),
            party: it.sale.wallet,
            order: it.sale.order.as_ref().map(Key::from),
            refund_of: it.sale.refund_of.map(|sale| sale.to_string()),
            part_of: it.sale.part_of.map(|sale| sale.to_string()),
        })
    }
}

pub(crate) fn id(office: &Office, key: &Key) -> u64 {
    office.id("payment", &[key.as_ref()])
}

/// Tells whether the payment is new.
pub(crate) fn put(
    office: &Office,
    phone: &mut Phone,
    token: &Token,
    key: Key,
    (terms, lifetime): (Terms, Lifetime),
) -> Result<bool, Refusal> {
    let order = terms.order(id(office, &key), lifetime.expiry());
    let (id, expiry) = (order.id, Some(order.expiry));
    let total = order.amount.saturating_add(phone.wallet().fee(order.amount));
    let voucher = Voucher { names: Names::of_key(key), expiry, total, is_the_rest: None };
    let stored = phone.store().order(id)?.map(|it| Time::from_unix_ms(it.created_ms));
    let now = token.catch_up(office, phone)?;
    // One of this round is in the outbox, and not yet stored.
    let unstored = || phone.wallet().outbox().any(|it| it == id).then(|| now.time());
    let made = stored.or_else(unstored);
    phone.made(&order)?;
    // A call that sends withheld notes is the one that pays, and that its key stands for from now on.
    voucher.admit(office, token, id, made.filter(|_| !phone.wallet().is_withheld(id)), now)?;
    Ok(phone.queue(vec![order]).map(|()| made.is_none())?)
}

pub(crate) fn get(office: &Office, store: &Store, key: &Key) -> Result<Payment, Refusal> {
    let id = id(office, key);
    Payment::of(
        office,
        store.payment_as_ordered(id)?.ok_or_else(|| absence(store, AskedId::Payment(id, None)))?,
    )
}

/// A caller who is told that there is no such order may well make it again.
pub(crate) fn absence(store: &Store, id: AskedId) -> Refusal {
    store.check_absence(id).map_or_else(Refusal::from, |()| Refusal::not_found("key"))
}
