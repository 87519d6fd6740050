//! Orders, names and refunds.

use tallyfern_wallet::phone::{
    self, NewOrder, OrderReport, OrderState, RefundOrder, Sale, asked_time, payee_name,
};
use tallyfern_wallet::{Profile, Span};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::name::{Card, KnownName};
use tallyfern_wire::request::PaymentRequest;

use crate::error::WalletError;
use crate::records::{Payment, Request};
use crate::wallet::{MAX_PAGE, Wallet};

/// A wallet's name. It has no control, invisible or quoting character. Always show `is_certified` too.
#[derive(uniffi::Record)]
pub struct Name {
    text: String,
    /// The network's operator has vouched for it. Without that, anybody can take any name.
    is_certified: bool,
}

impl From<KnownName> for Name {
    fn from(KnownName { name, is_certified }: KnownName) -> Self {
        Self { text: name.to_string(), is_certified }
    }
}

/// What a payment says of its sale. If it came in, all but `order` is its payer's own claim.
#[derive(uniffi::Record)]
pub struct SaleDetails {
    /// When its payer made it, from the Unix epoch.
    sold_ms: u64,
    /// The other party's.
    name: Option<Name>,
    /// 16 hex digits that tell the other party's wallet from others.
    wallet: Option<String>,
    order: Option<String>,
    /// The reference of the payment that it gives back.
    refund_of: Option<String>,
    /// For a note: the reference of its sale.
    part_of: Option<String>,
    /// The phone's or till's number that this wallet has paid.
    #[uniffi(default = None)]
    payee_number: Option<String>,
}

impl From<phone::SaleDetails> for SaleDetails {
    fn from(it: phone::SaleDetails) -> Self {
        Self {
            sold_ms: it.sold_ms,
            name: it.name.map(Name::from),
            wallet: it.wallet,
            order: it.order.map(|order| order.to_string()),
            refund_of: it.refund_of.map(|sale| sale.to_string()),
            payee_number: it.payee_number.map(|number| number.to_string()),
            part_of: it.part_of.map(|sale| sale.to_string()),
        }
    }
}

#[uniffi::remote(Enum)]
pub enum OrderState {
    Unpaid,
    /// For its payer: the payment is queued or saved.
    Sent,
    /// For its payer: the payee had another payment for it, and this one has come back.
    Declined,
    /// For its payee: a ticket for it has been accepted.
    Accepted,
    /// For its payee: open notes for it have been accepted, and may yet be lost.
    Funded,
    Underpaid,
    Paid,
    Overpaid,
    Expired,
    /// For its payee: paid, and collected after its expiry.
    Late,
    Refunded,
    /// No payment is known, but a restore may have missed one.
    Unknown,
}

#[derive(uniffi::Record)]
pub struct Order {
    /// Its place among this wallet's orders. Absent for another wallet's.
    number: Option<u64>,
    name: String,
    amount: u64,
    /// From the Unix epoch.
    expires_ms: Option<u64>,
    state: OrderState,
    paid: u64,
    pending: u64,
    refunded: u64,
    /// Those for it, and then their refunds.
    payments: Vec<Payment>,
}

impl From<OrderReport> for Order {
    fn from(OrderReport { bill, state, paid, pending, refunded, payments }: OrderReport) -> Self {
        Self {
            number: None,
            name: bill.order().to_string(),
            amount: bill.amount(),
            expires_ms: bill.expires().map(|it| it.unix_ms()),
            state,
            paid,
            pending,
            refunded,
            payments: payments.into_iter().map(Payment::from).collect(),
        }
    }
}

impl From<Sale> for Order {
    fn from(sale: Sale) -> Self {
        Self { number: Some(sale.number), ..sale.report.into() }
    }
}

fn parsed<T: std::str::FromStr<Err: ToString>>(text: String) -> Result<T, WalletError> {
    text.parse().map_err(WalletError::bad_input)
}

impl Wallet {
    fn edit_profile(&self, edit: impl FnOnce(&mut Profile)) -> Result<(), WalletError> {
        self.change(|phone| {
            let mut profile = phone.wallet().profile().clone();
            edit(&mut profile);
            phone.set_profile(profile)
        })
    }
}

#[uniffi::export]
impl Wallet {
    /// The name stands in this wallet's requests, and goes with its payments. `certificate` is the
    /// operator's code for it.
    #[uniffi::method(default(certificate = None))]
    fn set_name(
        &self,
        name: Option<String>,
        certificate: Option<String>,
    ) -> Result<(), WalletError> {
        let certificate = certificate.map(parsed).transpose()?;
        let card = name.map(parsed).transpose()?.map(|name| Card { name, certificate });
        self.edit_profile(|profile| profile.card = card)
    }

    /// Anonymous payments carry neither this wallet's name nor its address for a refund.
    fn set_anonymous(&self, is_anonymous: bool) -> Result<(), WalletError> {
        self.edit_profile(|profile| profile.pays_anonymously = is_anonymous)
    }

    /// This wallet's requests then ask each payer for at least this time. With none, each payer chooses.
    fn set_time_to_collect(&self, seconds: Option<u64>) -> Result<(), WalletError> {
        self.change(|phone| phone.set_time_to_collect(seconds.map(Span::from_seconds)))
    }

    fn time_to_collect(&self) -> Result<Option<u64>, WalletError> {
        let wallet = self.reader()?.wallet()?;
        Ok(asked_time(&wallet.invoice(), wallet.directory()).map(Span::seconds))
    }

    /// Show it before the user confirms a payment.
    fn payee_name(&self, request: String) -> Result<Option<Name>, WalletError> {
        let request: PaymentRequest = request.parse()?;
        let now = self.reader()?.date()?;
        Ok(payee_name(&request.invoice, &self.reader()?.directory()?, now).map(Name::from))
    }

    /// A request that signs its amount, and is paid at most once. It is safe to repeat.
    #[uniffi::method(default(memo = "", expires_in_seconds = None))]
    fn request_order(
        &self,
        name: String,
        amount: u64,
        memo: String,
        expires_in_seconds: Option<u64>,
    ) -> Result<Request, WalletError> {
        let (invoice, expires_in) = (self.invoice()?, expires_in_seconds.map(Span::from_seconds));
        let store = self.reader()?;
        let (sale, _) =
            store.put_order(NewOrder { name: parsed(name)?, amount, memo, expires_in })?;
        Ok(store.request_for(&sale, invoice)?.into())
    }

    /// One of this wallet's own orders.
    fn order(&self, name: String) -> Result<Option<Order>, WalletError> {
        let store = self.reader()?;
        let absence = store.check_has_all_sales().map(|()| None);
        Ok(store.sale(&parsed(name)?)?.map_or(absence, |sale| Ok(Some(sale.into())))?)
    }

    /// Up to 1,000, newest first. For the next page, pass the last one's number.
    #[uniffi::method(default(before = None, limit = 50))]
    fn orders(&self, before: Option<u64>, limit: u32) -> Result<Vec<Order>, WalletError> {
        Ok(self
            .reader()?
            .sales(before, limit.min(MAX_PAGE))?
            .into_iter()
            .map(Order::from)
            .collect())
    }

    /// How another wallet's order stands, as far as this one has paid it. Absent if the request is for no order.
    fn purchase(&self, request: String) -> Result<Option<Order>, WalletError> {
        Ok(self.reader()?.purchase(&parsed::<Invoice>(request)?)?.map(Order::from))
    }

    /// Gives back `amount` of the received payment with this `reference`, or all that is left of it.
    /// `number` counts that payment's refunds from 1, and each is made once. `to` is the buyer's
    /// invoice, for a payment that came with no return address.
    #[uniffi::method(default(amount = None, to = None, collect_within_seconds = None))]
    fn refund(
        &self,
        reference: String,
        number: u8,
        amount: Option<u64>,
        to: Option<String>,
        collect_within_seconds: Option<u64>,
    ) -> Result<Payment, WalletError> {
        let (sale, to) = (parsed(reference)?, to.map(parsed).transpose()?);
        let expiry = self.life_of(collect_within_seconds, None)?.expiry();
        let order = RefundOrder { sale, amount, number: Some(number), to, expiry };
        let entry = self.change(|phone| {
            let id = phone.refund(order)?.id;
            phone.store().order(id)
        })?;
        entry
            .map(Payment::from)
            .ok_or_else(|| WalletError::Storage("the refund cannot be found".into()))
    }
}
