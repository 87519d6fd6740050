//! What a payment says of the sale that it is for. Only the two phones read it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::crypto::DhKey;
use crate::invoice::Payee;
use crate::name::{MAX_SHORT_NAME_BYTES, Name};
use crate::{Amount, Reference, codec};

const MAX_ORDER_NAME_BYTES: usize = 128;
/// The name with its length, the amount, the expiry and the seal.
const MAX_BILL_BYTES: usize = MAX_ORDER_NAME_BYTES + 2 + 10 + 5 + 8;
/// Besides those two: the time, a return address, two references, six options and a length.
pub const MAX_SLIP_BYTES: usize = MAX_BILL_BYTES + MAX_SHORT_NAME_BYTES + 4 + 103 + 16 + 7;

/// Seconds from the Unix epoch, by somebody's clock. Big-endian, so that they sort.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment([u8; 4]);

impl Moment {
    pub fn of_ms(unix_ms: u64) -> Self {
        Self(u32::try_from(unix_ms / 1000).unwrap_or(u32::MAX).to_be_bytes())
    }

    pub fn unix_ms(self) -> u64 {
        u64::from(u32::from_be_bytes(self.0)) * 1000
    }
}

/// A payee's own name for one sale. Letter case matters.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct OrderName(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a key or a name has 1 to {MAX_ORDER_NAME_BYTES} of A-Z a-z 0-9 . _ : @ = + - and starts with \
     a letter or a digit"
)]
pub struct NotAnOrderName;

impl TryFrom<String> for OrderName {
    type Error = NotAnOrderName;

    fn try_from(text: String) -> Result<Self, NotAnOrderName> {
        let is_sound = text.len() <= MAX_ORDER_NAME_BYTES
            && text.starts_with(|it: char| it.is_ascii_alphanumeric())
            && text.chars().all(|it| it.is_ascii_alphanumeric() || "._:@=+-".contains(it));
        is_sound.then_some(Self(text)).ok_or(NotAnOrderName)
    }
}

impl FromStr for OrderName {
    type Err = NotAnOrderName;

    fn from_str(text: &str) -> Result<Self, NotAnOrderName> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for OrderName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The terms of one order. They go out in its request and come back in its payment, so a payee
/// that has only its words still knows them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Bill {
    order: OrderName,
    amount: Amount,
    expires: Option<Moment>,
    /// Only the payee can make or check it. A forger must make a payment for each try.
    seal: [u8; 8],
}

/// The end of a seal, which stands for the terms that a bill does not carry.
type WordingMark = [u8; 3];

/// What an order says beside its name and amount.
#[derive(Clone, Copy, Serialize)]
pub struct Wording<'a> {
    pub memo: &'a str,
    pub life_s: Option<u64>,
}

impl Wording<'_> {
    fn mark(self, payment_key: &DhKey, order: &OrderName) -> WordingMark {
        let secret = payment_key.secret().derive("wording", &[&codec::encode(&(order, self))]);
        *secret.0.first_chunk().expect("a secret is longer")
    }
}

pub type OrderIdentity = (OrderName, Amount);

impl Bill {
    /// With no wording, as up to 0.9.0.
    pub fn new(
        payment_key: &DhKey,
        order: OrderName,
        amount: Amount,
        expires: Option<Moment>,
    ) -> Self {
        let secret =
            payment_key.secret().derive("bill", &[&codec::encode(&(&order, amount, expires))]);
        Self { order, amount, expires, seal: *secret.0.first_chunk().expect("a secret is longer") }
    }

    #[must_use]
    pub fn worded(&self, payment_key: &DhKey, wording: Wording) -> Self {
        self.marked(payment_key, wording.mark(payment_key, &self.order))
    }

    fn marked(&self, payment_key: &DhKey, mark: WordingMark) -> Self {
        let text = codec::encode(&(&self.order, self.amount, self.expires, mark));
        let secret = payment_key.secret().derive("worded bill", &[&text]);
        let mut seal: [u8; 8] = *secret.0.first_chunk().expect("a secret is longer");
        *seal.last_chunk_mut().expect("a seal is longer") = mark;
        Self { seal, ..self.clone() }
    }

    fn is_worded(&self, payment_key: &DhKey) -> bool {
        *self == self.marked(payment_key, *self.seal.last_chunk().expect("a seal is longer"))
    }

    /// `None` if it was made with no wording.
    pub fn has_wording(&self, payment_key: &DhKey, wording: Wording) -> Option<bool> {
        self.is_worded(payment_key).then(|| *self == self.worded(payment_key, wording))
    }

    fn is_from(&self, payment_key: &DhKey) -> bool {
        self.is_worded(payment_key)
            || *self == Self::new(payment_key, self.order.clone(), self.amount, self.expires)
    }

    pub fn order(&self) -> &OrderName {
        &self.order
    }

    pub fn amount(&self) -> Amount {
        self.amount
    }

    pub fn expires(&self) -> Option<Moment> {
        self.expires
    }

    /// What tells a payee's orders apart. A restored payee that repeats an order signs a later expiry.
    pub fn identity(&self) -> OrderIdentity {
        (self.order.clone(), self.amount)
    }

    pub fn is_for_order_of(&self, other: &Self) -> bool {
        self.identity() == other.identity()
    }

    pub fn has_expired(&self, now: Moment) -> bool {
        self.expires.is_some_and(|end| now > end)
    }
}

/// The default says nothing, as in a payment from before 0.7.0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slip {
    sold: Moment,
    details: Option<Box<Details>>,
}

/// A plain payment has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Details {
    pub bill: Option<Bill>,
    /// Nothing proves it.
    pub payer_name: Option<Name>,
    /// Where a refund is to go.
    pub return_to: Option<Payee>,
    /// The payment that this one gives back.
    pub refund_of: Option<Reference>,
    /// For a note: the largest of its sale's notes. Together they pay for one thing.
    pub part_of: Option<Reference>,
}

impl Slip {
    pub fn new(sold: Moment, details: Details) -> Self {
        Self { sold, details: (details != Details::default()).then(|| details.into()) }
    }

    /// By the payer's clock.
    pub fn sold(&self) -> Option<Moment> {
        Some(self.sold).filter(|it| *it != Moment::default())
    }

    pub fn details(&self) -> &Details {
        const NONE: &Details = &Details {
            bill: None,
            payer_name: None,
            return_to: None,
            refund_of: None,
            part_of: None,
        };
        self.details.as_deref().unwrap_or(NONE)
    }

    pub fn bill(&self) -> Option<&Bill> {
        self.details().bill.as_ref()
    }

    /// Without its bill, unless the payee with this key has made that.
    #[must_use]
    pub fn checked(self, payment_key: &DhKey) -> Self {
        let mut details = *self.details.unwrap_or_default();
        details.bill.take_if(|bill| !bill.is_from(payment_key));
        Self::new(self.sold, details)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::RelayId;
    use crate::crypto::Secret;
    use crate::invoice::tests::invoice;

    const SEED: Secret = Secret([7; 32]);

    pub fn longest_slip() -> Slip {
        let (order, mut payee) = ("x".repeat(MAX_ORDER_NAME_BYTES), invoice().payee);
        payee.relay = RelayId(u16::MAX);
        let details = Details {
            bill: Some(Bill::new(
                &SEED.payment_key(),
                order.parse().unwrap(),
                u64::MAX,
                Some(Moment::of_ms(0)),
            )),
            payer_name: "x".repeat(MAX_SHORT_NAME_BYTES).parse().ok(),
            return_to: Some(payee),
            refund_of: Some(Reference([1; 8])),
            part_of: Some(Reference([2; 8])),
        };
        Slip::new(Moment::of_ms(u64::MAX), details)
    }

    #[test]
    fn a_plain_slip_takes_five_bytes_and_the_longest_fits() {
        let plain = Slip::new(Moment::of_ms(u64::MAX), Details::default());
        assert_eq!([plain, longest_slip()].map(|it| codec::encode(&it).len()), [5, MAX_SLIP_BYTES]);
    }

    #[test]
    fn a_payee_knows_the_wording_of_its_own_bill() {
        let (key, plain) = (SEED.payment_key(), longest_slip().bill().unwrap().clone());
        let shoes = Wording { memo: "shoes", life_s: None };
        let mut bill = plain.worded(&key, shoes);
        let others = [shoes, Wording { memo: "", ..shoes }, Wording { life_s: Some(9), ..shoes }];
        assert_eq!(others.map(|it| bill.has_wording(&key, it)), [true, false, false].map(Some));
        assert!(bill.is_from(&key) && plain.has_wording(&key, shoes).is_none());
        bill.seal[7] ^= 1;
        assert!(!bill.is_from(&key));
    }

    #[test]
    fn a_payee_believes_only_its_own_bill_unchanged() {
        let mut slip = longest_slip();
        assert_eq!(slip.clone().checked(&SEED.payment_key()), slip);
        assert_eq!(slip.clone().checked(&Secret([8; 32]).payment_key()).bill(), None);
        slip.details.as_mut().unwrap().bill.as_mut().unwrap().amount = 1;
        assert_eq!(slip.checked(&SEED.payment_key()).bill(), None);
    }
}
