//! Orders: requests for one sale each, and what has been paid towards them.
//!
//! A request's memo ends in a tag that follows from the order's key and the wallet's words. So the
//! history alone shows which payments an order has had.

use serde::{Deserialize, Serialize};
use tallyfern_wallet::Span;
use tallyfern_wire::limits::MAX_MEMO_BYTES;
use tallyfern_wire::{Amount, PaymentHash};
use utoipa::ToSchema;

use crate::office::Record;
use crate::outline::Outline;
use crate::payments::Status;
use crate::refusal::Code;
use crate::values::AmountText;
use crate::{Key, Office, Refusal, Time, Units};

type Tag = [u8; 8];
/// Leaves room for a space, a `#` and the tag.
const MAX_OWN_MEMO_BYTES: usize = MAX_MEMO_BYTES - 2 - 2 * size_of::<Tag>();
/// Anyone can pay an order any number of times. All payments count, and these many are listed.
const MAX_LISTED_PAYMENTS: usize = 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewOrder {
    amount: AmountText,
    /// What the payer is shown: up to 122 bytes.
    #[serde(default)]
    memo: String,
    /// After this long it counts as `expired`, or as `late` if it is then paid.
    #[schema(example = "2h")]
    expires_in: Option<String>,
}

/// Hand the goods over for `paid` and `overpaid`. Later releases may add states.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OrderState {
    Unpaid,
    Underpaid,
    Paid,
    Overpaid,
    Expired,
    Late,
}

#[derive(Serialize, ToSchema)]
pub struct Order {
    #[serde(flatten)]
    terms: OrderTerms,
    state: OrderState,
    received: Units,
    /// Being collected. It may still go back to its payer.
    pending: Units,
    /// The first 20.
    payments: Vec<Credit>,
}

#[derive(Serialize, Deserialize, ToSchema)]
struct OrderTerms {
    key: Key,
    amount: Units,
    memo: String,
    /// What the payer scans or opens. A payment whose memo was changed does not count.
    request: String,
    created: Time,
    expires: Option<Time>,
}

impl Record for OrderTerms {
    const KIND: &'static str = "order";
}

/// A payment towards an order.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub(crate) struct Credit {
    #[schema(value_type = String)]
    hash: PaymentHash,
    reference: String,
    amount: Units,
    status: Status,
    /// When the wallet began to collect it.
    time: Time,
}

impl Credit {
    pub fn new(hash: PaymentHash, amount: Units, status: Status, time: Time) -> Self {
        Self { hash, reference: hash.reference().to_string(), amount, status, time }
    }

    fn amount_if(&self, status: Status) -> Amount {
        if self.status == status { self.amount.0 } else { 0 }
    }
}

/// How a payment was last counted, by its hash.
#[derive(Serialize, Deserialize)]
struct Counted(#[serde(with = "hex")] Tag, Credit);

impl Record for Counted {
    const KIND: &'static str = "counted";
}

/// By tag, as the order may be told to a restored wallet only after its payments.
#[derive(Default, Serialize, Deserialize)]
struct Takings {
    received: Amount,
    pending: Amount,
    listed: Vec<Credit>,
    latest: Option<Time>,
}

impl Record for Takings {
    const KIND: &'static str = "takings";
}

impl Takings {
    fn replace(&mut self, old: Option<&Credit>, new: &Credit) {
        let change = |sum: Amount, status| {
            let taken_back = old.map_or(0, |it| it.amount_if(status));
            sum.saturating_add(new.amount_if(status)).saturating_sub(taken_back)
        };
        self.received = change(self.received, Status::Received);
        self.pending = change(self.pending, Status::Pending);
        self.latest = self.latest.max(Some(new.time));
        match self.listed.iter().position(|it| it.hash == new.hash) {
            Some(at) => self.listed[at] = new.clone(),
            None if self.listed.len() < MAX_LISTED_PAYMENTS => self.listed.push(new.clone()),
            None => {}
        }
    }

    fn state(&self, terms: &OrderTerms, now: Time) -> OrderState {
        let is_past = |time: Time| terms.expires.is_some_and(|end| time > end);
        let mut lacking = terms.amount.0;
        let completes = |credit: &&Credit| {
            lacking = lacking.saturating_sub(credit.amount_if(Status::Received));
            lacking == 0
        };
        let completed = self.listed.iter().find(completes).map(|it| it.time).or(self.latest);
        match self.received.checked_sub(terms.amount.0) {
            Some(_) if completed.is_some_and(is_past) => OrderState::Late,
            Some(0) => OrderState::Paid,
            Some(_) => OrderState::Overpaid,
            None if is_past(now) && self.pending == 0 => OrderState::Expired,
            None if self.received > 0 => OrderState::Underpaid,
            None => OrderState::Unpaid,
        }
    }
}

impl Order {
    fn of(office: &Office, terms: OrderTerms) -> Result<Self, Refusal> {
        let takings: Takings = office.get(tag(office, &terms.key))?.unwrap_or_default();
        let state = takings.state(&terms, Time::now());
        let (received, pending) = (Units(takings.received), Units(takings.pending));
        Ok(Self { terms, state, received, pending, payments: takings.listed })
    }

    pub fn is_awaited(&self) -> bool {
        matches!(self.state, OrderState::Unpaid | OrderState::Underpaid)
    }

    pub fn request(&self) -> &str {
        &self.terms.request
    }
}

fn tag(office: &Office, key: &Key) -> Tag {
    office.id("order", &[key.as_ref()]).to_le_bytes()
}

/// Tells whether the order is new.
pub fn put(office: &Office, wallet: &Outline, key: Key, new: NewOrder) -> Result<bool, Refusal> {
    let (tag, memo) = (tag(office, &key), new.memo);
    let amount = Units(new.amount.worth(wallet.currency())?);
    let life = new.expires_in.map(|it| it.parse::<Span>()).transpose().map_err(Refusal::invalid)?;
    let end = |start: Time| {
        let life_ms = life?.seconds().saturating_mul(1000);
        Some(Time::from_unix_ms(start.unix_ms().saturating_add(life_ms)))
    };
    if memo.len() > MAX_OWN_MEMO_BYTES {
        return Err(Refusal::invalid(format!(
            "an order's memo has up to {MAX_OWN_MEMO_BYTES} bytes"
        )));
    }
    if let Some(known) = office.get::<OrderTerms>(tag)? {
        let is_same =
            (known.amount, known.memo, known.expires) == (amount, memo, end(known.created));
        let cause = "this key names an order with another amount, memo or expiry";
        return if is_same { Ok(false) } else { Err(Refusal::new(Code::KeyTaken, cause)) };
    }
    let tagged = format!("{memo} #{}", hex::encode(tag)).trim_start().into();
    let (request, created) = (wallet.request(Some(amount.0), tagged)?.to_string(), Time::now());
    office.put(tag, &OrderTerms { key, amount, memo, request, created, expires: end(created) })?;
    Ok(true)
}

pub fn get(office: &Office, key: &Key) -> Result<Order, Refusal> {
    Order::of(office, office.get(tag(office, key))?.ok_or_else(|| Refusal::not_found("order"))?)
}

#[derive(Serialize, ToSchema)]
pub struct Orders {
    /// Newest first.
    orders: Vec<Order>,
    /// The `before` of the next page, if there may be one.
    next: Option<u64>,
}

pub fn page(office: &Office, before: Option<u64>, limit: u32) -> Result<Orders, Refusal> {
    let page = office.page(before, limit)?;
    let next = page.last().map(|it| it.0).filter(|_| page.len() == limit as usize);
    let orders = page.into_iter().map(|(_, terms)| Order::of(office, terms));
    Ok(Orders { orders: orders.collect::<Result<_, _>>()?, next })
}

/// The order that a payment is for, if the office knows one, and its state afterwards.
type Standing = Option<(Key, OrderState)>;

/// Counts a payment as it now stands. Safe to repeat.
pub(crate) fn credit(office: &Office, memo: &str, credit: Credit) -> Result<Standing, Refusal> {
    let tag = memo.rsplit_once('#').and_then(|(_, digits)| hex::FromHex::from_hex(digits).ok());
    let Some(tag) = tag else { return Ok(None) };
    match office.get(credit.hash.0)? {
        Some(Counted(_, old)) => {
            count(office, tag, Some(&old), Credit { time: old.time, ..credit })
        }
        None => count(office, tag, None, credit),
    }
}

/// As [`credit`], for news that comes without the memo.
pub(crate) fn revise(
    office: &Office,
    hash: PaymentHash,
    status: Status,
) -> Result<Standing, Refusal> {
    let Some(Counted(tag, old)) = office.get(hash.0)? else { return Ok(None) };
    count(office, tag, Some(&old), Credit { status, ..old.clone() })
}

fn count(
    office: &Office,
    tag: Tag,
    old: Option<&Credit>,
    new: Credit,
) -> Result<Standing, Refusal> {
    let mut takings: Takings = office.get(tag)?.unwrap_or_default();
    // A restored wallet can know less of a payment than the lost one did.
    let knows_less = matches!(new.status, Status::Pending | Status::Elsewhere);
    let stands =
        |old: &Credit| old.status == new.status || old.status == Status::Received && knows_less;
    if !old.is_some_and(stands) {
        takings.replace(old, &new);
        office.put(tag, &takings)?;
        office.put(new.hash.0, &Counted(tag, new))?;
    }
    let terms = office.get::<OrderTerms>(tag)?;
    Ok(terms.map(|terms| (terms.key.clone(), takings.state(&terms, Time::now()))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::office::tests::office;

    /// An order for 100, and a way to pay it.
    fn order(
        office: &Office,
        expires: Option<u64>,
    ) -> impl Fn(u8, Amount, Status, u64) -> OrderState {
        let key: Key = "A17".parse().unwrap();
        let (tag, created) = (tag(office, &key), Time::from_unix_ms(0));
        let (memo, request) = Default::default();
        let expires = expires.map(Time::from_unix_ms);
        office
            .put(tag, &OrderTerms { key, amount: Units(100), memo, request, created, expires })
            .unwrap();
        move |hash, amount, status, time| {
            let payment = Credit::new(
                PaymentHash([hash; 32]),
                Units(amount),
                status,
                Time::from_unix_ms(time),
            );
            credit(office, &format!("tea #2 #{}", hex::encode(tag)), payment).unwrap().unwrap().1
        }
    }

    #[test]
    fn only_received_money_counts_and_each_payment_once() {
        let (office, _folder) = office();
        let pay = order(&office, None);
        assert_eq!(pay(1, 100, Status::Pending, 1), OrderState::Unpaid);
        revise(&office, PaymentHash([1; 32]), Status::Lapsed).unwrap();
        assert_eq!(pay(2, 60, Status::Received, 2), OrderState::Underpaid);
        assert_eq!(pay(2, 60, Status::Received, 2), OrderState::Underpaid);
        assert_eq!(pay(3, 40, Status::Received, 3), OrderState::Paid);
        assert_eq!(pay(3, 40, Status::Pending, 4), OrderState::Paid, "as after a restore");
        let undone = revise(&office, PaymentHash([3; 32]), Status::Lapsed).unwrap();
        assert_eq!(undone.unwrap().1, OrderState::Underpaid);
        assert_eq!(get(&office, &"A17".parse().unwrap()).unwrap().pending, Units(0));
    }

    #[test]
    fn it_is_late_only_if_it_was_completed_after_its_expiry() {
        let ((first, _a), (second, _b)) = (office(), office());
        let (early, late) = (order(&first, Some(50)), order(&second, Some(50)));
        assert_eq!(early(1, 100, Status::Pending, 49), OrderState::Unpaid);
        assert_eq!(early(1, 100, Status::Received, 51), OrderState::Paid);
        assert_eq!(early(2, 1, Status::Received, 99), OrderState::Overpaid);
        assert_eq!(late(1, 99, Status::Received, 10), OrderState::Expired);
        assert_eq!(late(2, 1, Status::Received, 99), OrderState::Late);
    }

    #[test]
    fn payments_past_those_that_are_listed_count_too() {
        let (office, _folder) = office();
        let pay = order(&office, None);
        let states: Vec<_> = (0..100).map(|hash| pay(hash, 1, Status::Received, 1)).collect();
        assert_eq!(states[98..], [OrderState::Underpaid, OrderState::Paid]);
        let order = get(&office, &"A17".parse().unwrap()).unwrap();
        assert_eq!(order.payments.len(), MAX_LISTED_PAYMENTS);
    }
}
