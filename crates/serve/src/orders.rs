//! The wallet's orders and refunds, as the interface has them.

use serde::{Deserialize, Serialize};
use tallyfern_wallet::Span;
use tallyfern_wallet::phone::{self, Phone, RefundOrder, Sale, Store};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::{PaymentHash, Reference};
use utoipa::ToSchema;

use crate::outline::Outline;
use crate::payments::{Names, Payment, lifetime};
use crate::tokens::Token;
use crate::values::AmountText;
use crate::vouchers::Voucher;
use crate::{Key, Office, Refusal, Time, Units};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    amount: AmountText,
    /// What the payer is shown, beside the key: up to 140 bytes.
    #[serde(default)]
    memo: String,
    /// After this long no wallet begins to pay it. It is `expired`, or `late` if a payment still comes.
    #[schema(example = "2h")]
    expires_in: Option<String>,
}

/// Hand the goods over for `paid` and `overpaid`, and for `accepted` if you take tickets. With `unknown`,
/// a restore may have missed its payment. Later releases may add states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderState {
    Unpaid,
    Accepted,
    Funded,
    Underpaid,
    Paid,
    Overpaid,
    Expired,
    Late,
    Refunded,
    Unknown,
}

impl From<phone::OrderState> for OrderState {
    fn from(state: phone::OrderState) -> Self {
        use phone::OrderState as Its;
        match state {
            // The last two are only a payer's.
            Its::Unpaid | Its::Sent | Its::Declined => Self::Unpaid,
            Its::Accepted => Self::Accepted,
            Its::Funded => Self::Funded,
            Its::Underpaid => Self::Underpaid,
            Its::Paid => Self::Paid,
            Its::Overpaid => Self::Overpaid,
            Its::Expired => Self::Expired,
            Its::Unknown => Self::Unknown,
            Its::Late => Self::Late,
            Its::Refunded => Self::Refunded,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct Order {
    key: Key,
    amount: Units,
    memo: String,
    /// What the payer scans or opens. There is none while the wallet cannot be paid.
    request: Option<String>,
    created: Time,
    expires: Option<Time>,
    state: OrderState,
    received: Units,
    /// Being collected. It may still go back to its payer.
    pending: Units,
    refunded: Units,
    /// Those for it, and then their refunds.
    payments: Vec<Payment>,
}

impl Order {
    fn of(office: &Office, store: &Store, wallet: &Outline, sale: Sale) -> Result<Self, Refusal> {
        let request = wallet.request_for(store, &sale).ok().map(|it| it.to_string());
        let Sale { created_ms, memo, report, .. } = sale;
        let payments = report.payments.into_iter().map(|it| Payment::of(office, it));
        Ok(Self {
            key: report.bill.order().into(),
            amount: Units(report.bill.amount()),
            memo,
            request,
            created: Time::from_unix_ms(created_ms),
            expires: report.bill.expires().map(|it| Time::from_unix_ms(it.unix_ms())),
            state: report.state.into(),
            received: Units(report.paid),
            pending: Units(report.pending),
            refunded: Units(report.refunded),
            payments: payments.collect::<Result<_, _>>()?,
        })
    }

    pub fn is_awaited(&self) -> bool {
        matches!(self.state, OrderState::Unpaid | OrderState::Underpaid | OrderState::Unknown)
    }
}

/// Tells whether the order is new.
pub fn put(store: &Store, wallet: &Outline, key: &Key, new: NewOrder) -> Result<bool, Refusal> {
    wallet.invoice()?;
    let amount = new.amount.worth(wallet.currency())?;
    let expires_in =
        new.expires_in.map(|it| it.parse::<Span>()).transpose().map_err(Refusal::invalid)?;
    Ok(store.put_order(phone::NewOrder { name: key.into(), amount, memo: new.memo, expires_in })?.1)
}

pub fn sale(store: &Store, key: &Key) -> Result<Sale, Refusal> {
    let absence =
        || store.check_has_all_sales().map_or_else(Refusal::from, |()| Refusal::not_found("order"));
    store.sale(&key.into())?.ok_or_else(absence)
}

pub fn get(office: &Office, store: &Store, wallet: &Outline, key: &Key) -> Result<Order, Refusal> {
    Order::of(office, store, wallet, sale(store, key)?)
}

#[derive(Serialize, ToSchema)]
pub struct Orders {
    /// Newest first.
    orders: Vec<Order>,
    /// The `before` of the next page, if there may be one.
    next: Option<u64>,
}

pub fn page(
    (office, store, wallet): (&Office, &Store, &Outline),
    before: Option<u64>,
    limit: u32,
) -> Result<Orders, Refusal> {
    let page = store.sales(before, limit)?;
    let next = page.last().map(|it| it.number).filter(|_| page.len() == limit as usize);
    let orders = page.into_iter().map(|sale| Order::of(office, store, wallet, sale));
    Ok(Orders { orders: orders.collect::<Result<_, _>>()?, next })
}

/// The order that a payment has come in for, and its state now. A damaged row gives none.
pub(crate) fn paid_by(store: &Store, hash: PaymentHash) -> Option<(Key, OrderState)> {
    let entry = store.payment(hash.reference()).ok()??;
    let bill = entry.payment.incoming()?.bill()?;
    // A restored wallet can have given the key to another order since.
    let sale = store.sale(bill.order()).ok()?.filter(|it| it.report.bill.is_for_order_of(bill))?;
    Some((bill.order().into(), sale.report.state.into()))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewRefund {
    /// The default is all that is left. The relay's fee comes on top.
    amount: Option<AmountText>,
    /// The buyer's invoice, for a payment that came with no return address.
    to: Option<String>,
    /// How long the buyer has to collect it. The default is a day.
    #[schema(example = "7d")]
    collect_within: Option<String>,
}

impl NewRefund {
    pub fn read(
        self,
        sale: Reference,
        number: u8,
        directory: &Directory,
    ) -> Result<RefundOrder, Refusal> {
        Ok(RefundOrder {
            sale,
            amount: self.amount.map(|it| it.worth(directory.currency.as_ref())).transpose()?,
            number: Some(number),
            to: self.to.map(|it| it.parse()).transpose().map_err(Refusal::invalid)?,
            expiry: lifetime(self.collect_within, directory)?.expiry(),
        })
    }
}

/// A refund counts towards its token's limits, as any payment does.
pub(crate) fn refund(
    office: &Office,
    phone: &mut Phone,
    token: &Token,
    order: RefundOrder,
) -> Result<phone::Refund, Refusal> {
    let (expiry, is_the_rest) = (Some(order.expiry), Some(order.amount.is_none()));
    let now = token.catch_up(office, phone)?;
    let admit = |id, total, made| {
        Voucher { names: Names::default(), expiry, total, is_the_rest }
            .admit(office, token, id, made, now)
    };
    let refund = phone.queue_refund(order, |id, total| admit(id, total, None))?;
    if refund.is_repeat {
        let stored = phone.store().order(refund.id)?.map(|it| Time::from_unix_ms(it.created_ms));
        let total = refund.amount.saturating_add(phone.wallet().fee(refund.amount));
        admit(refund.id, total, Some(stored.unwrap_or(now.time())))?;
    }
    Ok(refund)
}
