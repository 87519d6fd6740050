//! Ordering money to move once, however often the order is repeated.

use serde::Serialize;
use tallyfern_wire::crypto::{DhPublic, Secret, VerifyKey, digest};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::sale::Bill;
use tallyfern_wire::{Amount, codec};

use super::store::ALL_DRAWN;
use super::{Address, Error, Phone, Problem, Transfer, TransferStatus};
use crate::records::home::Line;
use crate::records::ids::OrderId;
use crate::records::outgoing::{Outgoing, PayeeMark};

/// Twelve digits: far from the ids that people choose, and exact in any JSON reader.
pub(super) const OWN_IDS: std::ops::Range<u64> = 100_000_000_000..1_000_000_000_000;

/// A failed try may have had no page, so a restored wallet can lack this many before one that paid.
const MOST_LOST_TRIES: u64 = 32;

/// What makes two orders the same.
pub struct Intent(Kind);

/// A wallet's file keeps digests of these, so a new one goes at the end.
#[derive(Serialize)]
enum Kind {
    Pay {
        payee: DhPublic,
        amount: Amount,
        memo: String,
    },
    Withdraw {
        amount: Amount,
        to: VerifyKey,
    },
    Faucet {
        amount: Amount,
    },
    /// Only earlier releases noted it.
    UnreportedClose {
        line: Line,
    },
    PayOrder {
        payee: DhPublic,
        bill: Bill,
        amount: Amount,
        memo: String,
    },
    /// As much of `Pay` as every line has, even one from a diary.
    Paid {
        payee: PayeeMark,
        amount: Amount,
        memo: String,
    },
    /// This refund was ordered with no amount, and took all that was left.
    Rest {
        id: u64,
        amount: Amount,
    },
}

/// The id of an order that came with none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnId {
    pub id: u64,
    /// An equal order has it already, and has not failed.
    pub is_taken: bool,
}

impl Intent {
    pub fn pay(invoice: &Invoice, amount: Amount, memo: &str) -> Self {
        let (payee, memo) = (invoice.payee.payment_key, memo.into());
        Self(match invoice.bill().cloned() {
            Some(bill) => Kind::PayOrder { payee, bill, amount, memo },
            None => Kind::Pay { payee, amount, memo },
        })
    }

    /// `None` for a line that has failed, and for one after 0.6.2, which has a date of sale.
    /// A diary drops that date, but no line of 0.6.2 is a refund or has a bill.
    pub(super) fn paid(sent: &Outgoing) -> Option<Self> {
        let (payee, amount, memo) = (sent.payee_mark()?, sent.price(), sent.memo.clone());
        let (slip, details) = (&sent.purchase.slip, sent.purchase.slip.details());
        let is_later =
            slip.sold().is_some() || details.bill.is_some() || details.refund_of.is_some();
        (!sent.has_failed() && !is_later).then_some(Self(Kind::Paid { payee, amount, memo }))
    }

    pub(super) fn withdrawn(made: &Transfer) -> Option<Self> {
        let terms = Self::withdraw(made.amount.unsigned_abs(), made.address()?);
        (made.status != TransferStatus::Cancelled).then_some(terms)
    }

    pub(super) fn rest(id: u64, amount: Amount) -> Self {
        Self(Kind::Rest { id, amount })
    }

    /// The diary keeps it beside a drawn id, so that an equal order is known with no line.
    pub(super) fn stand_in(&self) -> u64 {
        own_id(Secret(digest("drawn order", &[&self.encode()])))
    }

    /// Whether a line with these terms may have an id that 0.6.2 has drawn.
    pub(super) fn may_be_drawn(&self, is_told: impl Fn(OrderId) -> bool) -> bool {
        !is_told(ALL_DRAWN) || is_told(self.order_id(self.stand_in()))
    }

    /// What [`Self::paid`] gives for an equal payment.
    fn as_paid(&self) -> Option<Self> {
        let Kind::Pay { ref payee, amount, ref memo } = self.0 else { return None };
        Some(Self(Kind::Paid { payee: PayeeMark::of_key(payee), amount, memo: memo.clone() }))
    }

    pub(super) fn order_id(&self, id: u64) -> OrderId {
        match self.0 {
            Kind::Withdraw { .. } => OrderId::Withdrawal(id),
            _ => OrderId::Payment(id),
        }
    }

    pub fn withdraw(amount: Amount, to: Address) -> Self {
        Self(Kind::Withdraw { amount, to: to.0 })
    }

    pub fn faucet(amount: Amount) -> Self {
        Self(Kind::Faucet { amount })
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        codec::encode(&self.0)
    }
}

pub(super) fn own_id(bytes: Secret) -> u64 {
    let draw = u64::from_le_bytes(*bytes.0.first_chunk().expect("a secret is longer"));
    OWN_IDS.start + draw % (OWN_IDS.end - OWN_IDS.start)
}

pub(super) fn draw_id() -> u64 {
    own_id(Secret::random())
}

impl Phone {
    /// Equal orders get one id until that order has failed, so they are paid once. It follows from
    /// the words and the terms, so any wallet that has the order knows it again.
    pub fn id_for(&mut self, intent: &Intent) -> Result<OwnId, Error> {
        self.wallet.check_writer()?;
        let id_of = |attempt| self.id_of_try(intent, attempt);
        if let Kind::Faucet { .. } = intent.0 {
            let noted = self.store.noted(intent)?.or(self.store.past_faucet_id(intent)?);
            let id = noted.unwrap_or_else(|| id_of(0));
            return self.store.note(intent, id).map(|()| OwnId { id, is_taken: noted.is_some() });
        }
        let is_told = self.store.past_ids()?.finder();
        if intent.as_paid().as_ref().unwrap_or(intent).may_be_drawn(&is_told) {
            self.store.note_drawn_orders()?;
        }
        let noted = self.store.noted(intent)?;
        let drawn = intent.as_paid().map_or(Ok(None), |it| self.store.noted(&it))?;
        for id in noted.into_iter().chain(drawn) {
            if self.is_live(intent, id)? == Some(true) {
                return Ok(OwnId { id, is_taken: true });
            }
        }
        let is_past = |id| is_told(intent.order_id(id));
        let stand_in = intent.as_paid().as_ref().unwrap_or(intent).stand_in();
        let is_forgotten = noted.or(drawn).is_none() && self.is_live(intent, id_of(0))?.is_none();
        if is_forgotten && is_past(stand_in) {
            return Ok(OwnId { id: stand_in, is_taken: true });
        }
        let (mut free, mut attempt) = (0, 0);
        while attempt <= free + MOST_LOST_TRIES {
            let id = id_of(attempt);
            attempt += 1;
            match self.is_live(intent, id)? {
                Some(true) => return Ok(OwnId { id, is_taken: true }),
                Some(false) => free = attempt,
                None if is_told(OrderId::Failed(id)) => free = attempt,
                // The order is then refused, as with any id whose line has been let go.
                None if is_past(id) => return Ok(OwnId { id, is_taken: false }),
                None => {}
            }
        }
        Ok(OwnId { id: id_of(free), is_taken: false })
    }

    pub(super) fn id_of_try(&self, intent: &Intent, attempt: u64) -> u64 {
        let seed = &self.wallet.parts.settings.seed;
        own_id(seed.derive("order id", &[&attempt.to_le_bytes(), &intent.encode()]))
    }

    /// `None` if `id` is free. False if its order has other terms, or has ended with its money back.
    fn is_live(&self, intent: &Intent, id: u64) -> Result<Option<bool>, Error> {
        Ok(match &intent.0 {
            Kind::Pay { amount, memo, .. } | Kind::PayOrder { amount, memo, .. } => {
                let Some(sent) = self.sent(id)? else { return Ok(None) };
                // The other notes of its sale may have been delivered.
                let has_paid = !sent.has_failed()
                    || self.store.payment_as_ordered(id)?.is_some_and(|it| it.change != 0);
                Some((sent.price(), &sent.memo) == (*amount, memo) && has_paid)
            }
            Kind::Withdraw { amount, to } => self.store.withdrawal(id)?.map(|known| {
                (known.amount.unsigned_abs(), known.to) == (*amount, Some(*to))
                    && known.status != TransferStatus::Cancelled
            }),
            Kind::Faucet { .. }
            | Kind::UnreportedClose { .. }
            | Kind::Paid { .. }
            | Kind::Rest { .. } => None,
        })
    }

    /// One that no payment or withdrawal has.
    pub fn unused_id(&self) -> Result<u64, Error> {
        loop {
            let id = draw_id();
            if self.sent(id)?.is_none() && self.store.withdrawal(id)?.is_none() {
                return Ok(id);
            }
        }
    }

    /// A wallet numbers its channels in rising order, and a splice keeps the number.
    pub fn channel_number(&self) -> Option<u32> {
        self.wallet.parts.channels.home.as_ref().map(|home| home.line)
    }

    /// The number of the last channel whose close was ordered, here or on a lost phone.
    pub fn last_closed_number(&self) -> Result<Option<u32>, Error> {
        if let Some(number) = self.wallet.parts.channels.last_closed {
            return Ok(Some(number));
        }
        let Some(line) = self.wallet.parts.channels.ended.last().map(|it| it.line) else {
            return Ok(None);
        };
        Ok(self.store.noted(&Intent(Kind::UnreportedClose { line }))?.map(|_| line))
    }

    /// As [`Self::close_channel`], and safe to repeat: an earlier channel needs nothing more.
    pub fn close_numbered(&mut self, number: u32) -> Result<(), Error> {
        if self.channel_number() == Some(number) {
            return self.close_channel();
        }
        if self
            .wallet
            .parts
            .channels
            .line(number)
            .is_some_and(|it| it.is_restored() && it.is_stuck())
        {
            return Err(Error::StuckChannel);
        }
        let newest = self.wallet.parts.channels.homes().map(|home| home.line).max();
        let is_past = newest.max(self.last_closed_number()?).is_some_and(|it| number <= it);
        if is_past { Ok(()) } else { Err(Error::UnknownChannel(number)) }
    }

    /// Resolves to pay `amount` on chain, and returns the withdrawal as it stands.
    /// [`crate::Event::Spliced`] follows under coverage. An id that was used before, however long ago,
    /// pays nothing more.
    pub fn withdraw_as(&mut self, id: u64, amount: Amount, to: Address) -> Result<Transfer, Error> {
        self.queue_withdrawal(id, amount, to)?;
        self.store_order()?;
        let lost = || self.store.error(Problem::Damaged("a withdrawal cannot be found".into()));
        self.store.withdrawal(id)?.ok_or_else(lost)
    }
}
