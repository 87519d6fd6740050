//! The wallet's events, with the caller's keys.

use serde::{Deserialize, Serialize};
use tallyfern_wallet::phone::{DECLINED, KeptEvent, PaymentSummary, Store};
use tallyfern_wallet::{Event as Happened, Wallet};
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::sale::Bill;
use tallyfern_wire::{Amount, PaymentHash};
use utoipa::ToSchema;

use crate::office::Record;
use crate::orders::{self, OrderState};
use crate::payments::Names;
use crate::{Key, Office, Refusal, Time, Units};

/// Later releases may add kinds and fields. Pass over those that you do not know.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// It rises, with gaps, and is never given to another event, even after a restore.
    pub number: u64,
    /// An event that a restored wallet repeats has a new number, and the same `event_id`. Events
    /// that an office of 0.8.0 took in have none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub event_id: Option<String>,
    pub time: Time,
    pub kind: EventKind,
    #[serde(flatten)]
    pub subject: Subject,
}

#[derive(Serialize, ToSchema)]
pub struct Events {
    /// Oldest first.
    pub events: Vec<Event>,
}

/// The first fourteen are a payment's new status.
#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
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
    Accepted,
    Missed,
    Funded,
    SpentTwice,
    Deposited,
    Withdrawn,
    Opened,
    Closing,
    Closed,
    Moved,
    Restored,
    HandedOver,
    Warning,
    /// Follows `refunded`, if the payee had another payment for the order.
    Declined,
    /// The channel has closed first, and no money has moved.
    WithdrawalCancelled,
    /// The wallet cannot tell whether it was paid, or will be.
    WithdrawalElsewhere,
    /// A pending payment could not be collected this time. If it is later, it is `pending` again.
    Interrupted,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Subject {
    #[serde(flatten)]
    names: Names,
    /// The key of the order that the payment is for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub order: Option<Key>,
    /// Only the `received` event that completes an order says that it is paid.
    #[serde(skip_serializing_if = "Option::is_none")]
    order_state: Option<OrderState>,
    /// For a note: the reference of its sale.
    #[serde(skip_serializing_if = "Option::is_none")]
    part_of: Option<String>,
    /// Names the payment on both sides.
    #[serde(skip_serializing_if = "Option::is_none")]
    hash: Option<String>,
    /// The start of the hash, which a relay's support asks for.
    #[serde(skip_serializing_if = "Option::is_none")]
    reference: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    amount: Option<Units>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fee: Option<Units>,
    /// A stranger's text, if the payment came in.
    #[serde(skip_serializing_if = "Option::is_none")]
    memo: Option<String>,
    /// Of a rejection or a warning.
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
}

/// By a payment's hash: the order that it was accepted for, which the wallet forgets if it is missed.
#[derive(Serialize, Deserialize)]
struct AcceptedFor(Bill);

impl Record for AcceptedFor {
    const KIND: &'static str = "accepted for";
}

/// By an order and a sale in notes: the hash of the note whose event has called the order paid.
#[derive(Serialize, Deserialize)]
struct CompletedBy(Option<String>);

impl Record for CompletedBy {
    const KIND: &'static str = "completed by";
}

impl Subject {
    fn payment(hash: PaymentHash) -> Self {
        let reference = Some(hash.reference().to_string());
        Self { hash: Some(hash.to_string()), reference, ..Self::default() }
    }

    fn sent(office: &Office, store: &Store, id: u64) -> Result<Self, Refusal> {
        let names = Names::of_payment(office, id)?;
        // A damaged row must not hold up every later event.
        let Ok(Some(entry)) = store.order(id) else { return Ok(Self { names, ..Self::default() }) };
        let PaymentSummary { hash, amount, fee, memo, sale, .. } = entry.into();
        let part_of = sale.part_of.map(|it| it.to_string());
        let (amount, fee) = (Some(Units(amount)), Some(Units(fee)));
        Ok(Self { names, part_of, amount, fee, memo: Some(memo), ..Self::payment(hash) })
    }

    fn got(store: &Store, hash: PaymentHash, amount: Option<Amount>, memo: Option<String>) -> Self {
        let (order, order_state) = orders::paid_by(store, hash).unzip();
        let line = store.payment(hash.reference()).ok().flatten().map(PaymentSummary::from);
        let part_of = line.and_then(|it| it.sale.part_of).map(|it| it.to_string());
        Self { order, order_state, part_of, amount: amount.map(Units), memo, ..Self::payment(hash) }
    }

    /// For a payment that may have no line in the history.
    fn with_accepted_order(
        self,
        office: &Office,
        store: &Store,
        hash: PaymentHash,
    ) -> Result<Self, Refusal> {
        let bill_in = |wallet: Wallet| {
            wallet.accepted().iter().find(|it| it.face.hash == hash)?.slip.bill().cloned()
        };
        if let Some(bill) = store.wallet().ok().and_then(bill_in) {
            office.put(hash.0, &AcceptedFor(bill))?;
        }
        let Some(AcceptedFor(bill)) = office.get(hash.0)? else { return Ok(self) };
        let sale = store
            .sale(bill.order())
            .ok()
            .flatten()
            .filter(|it| it.report.bill.is_for_order_of(&bill));
        let (order, order_state) =
            sale.map(|it| (bill.order().into(), it.report.state.into())).unzip();
        Ok(Self { order, order_state, ..self })
    }

    /// A shop that ships on `paid` must ship once, however many events are taken in after the payment.
    fn paid_once(mut self, kind: EventKind, office: &Office) -> Result<Self, Refusal> {
        use OrderState::{Late, Overpaid, Paid};

        if !matches!(self.order_state, Some(Paid | Late | Overpaid)) {
            return Ok(self);
        }
        if !matches!(kind, EventKind::Received) {
            self.order_state = None;
        } else if let (Some(order), Some(sale)) = (&self.order, &self.part_of) {
            let name = format!("{order} {sale}");
            match office.get(&name)? {
                None => office.put(name, &CompletedBy(self.hash.clone()))?,
                Some(CompletedBy(first)) if first != self.hash => self.order_state = None,
                Some(_) => {}
            }
        }
        Ok(self)
    }

    fn because(self, reason: impl ToString) -> Self {
        Self { reason: Some(reason.to_string()), ..self }
    }
}

/// `None` for what a caller need not see.
pub(crate) fn take_in(
    office: &Office,
    store: &Store,
    kept: KeptEvent,
) -> Result<Option<Event>, Refusal> {
    let (time, plain) = (Time::from_unix_ms(kept.created_ms), Subject::default());
    let sent = |id| Subject::sent(office, store, id);
    let got = |hash, amount, memo| Subject::got(store, hash, amount, memo);
    let ticket = |hash, amount, memo| {
        got(hash, Some(amount), Some(memo)).with_accepted_order(office, store, hash)
    };
    let moved = |amount, fee: Option<Amount>| Subject {
        amount: Some(Units(amount)),
        fee: fee.map(Units),
        ..Subject::default()
    };
    let withdrawal = |id, amount, fee| {
        Names::of_payment(office, id).map(|names| Subject { names, ..moved(amount, fee) })
    };
    let (kind, subject) = match kept.event {
        Happened::Queued { id, .. } => (EventKind::Queued, sent(id)?),
        Happened::Saved { id, .. } => (EventKind::Saved, sent(id)?),
        Happened::Delivered { id, .. } => (EventKind::Delivered, sent(id)?),
        Happened::Refunded { id, .. } => (EventKind::Refunded, sent(id)?),
        Happened::Accepted { hash, amount, memo, .. } => {
            (EventKind::Accepted, ticket(hash, amount, memo)?)
        }
        Happened::Funded { hash, amount, memo, .. } => {
            (EventKind::Funded, ticket(hash, amount, memo)?)
        }
        Happened::SpentTwice { hash, amount, memo, .. } => {
            (EventKind::SpentTwice, ticket(hash, amount, memo)?)
        }
        Happened::Missed { hash, amount, memo } => (EventKind::Missed, ticket(hash, amount, memo)?),
        Happened::Rejected { id, reason: Rejection::Cancelled } => {
            (EventKind::Cancelled, sent(id)?)
        }
        Happened::Rejected { id, reason } => (EventKind::Rejected, sent(id)?.because(reason)),
        Happened::Declined { id } => (EventKind::Declined, sent(id)?.because(DECLINED)),
        Happened::Elsewhere { id: Some(id), .. } => (EventKind::Elsewhere, sent(id)?),
        Happened::Pending { hash, amount, memo } => {
            (EventKind::Pending, got(hash, Some(amount), Some(memo)))
        }
        Happened::Received { hash, amount, memo } => {
            (EventKind::Received, got(hash, Some(amount), Some(memo)))
        }
        Happened::Lapsed { hash, amount } => (EventKind::Lapsed, got(hash, Some(amount), None)),
        Happened::Interrupted { hash, amount } => {
            (EventKind::Interrupted, got(hash, Some(amount), None))
        }
        Happened::Elsewhere { id: None, hash } => (EventKind::Elsewhere, got(hash, None, None)),
        Happened::Spliced { fee, withdrawn: 0 } => {
            (EventKind::Deposited, Subject { fee: Some(Units(fee)), ..plain })
        }
        Happened::Spliced { fee, withdrawn } => (EventKind::Withdrawn, moved(withdrawn, Some(fee))),
        Happened::Deposited { amount, fee } => (EventKind::Deposited, moved(amount, Some(fee))),
        Happened::Withdrawn { id, amount, fee } => {
            (EventKind::Withdrawn, withdrawal(id, amount, Some(fee))?)
        }
        Happened::WithdrawalCancelled { id, amount } => {
            (EventKind::WithdrawalCancelled, withdrawal(id, amount, None)?)
        }
        Happened::WithdrawalElsewhere { id, amount } => {
            (EventKind::WithdrawalElsewhere, withdrawal(id, amount, None)?)
        }
        Happened::Opened => (EventKind::Opened, plain),
        Happened::Closing => (EventKind::Closing, plain),
        Happened::Closed => (EventKind::Closed, plain),
        Happened::Moved { .. } => (EventKind::Moved, plain),
        Happened::Restored { .. } => (EventKind::Restored, plain),
        Happened::HandedOver => (EventKind::HandedOver, plain),
        Happened::OpenRefused(reason) | Happened::Delayed(reason) | Happened::Trouble(reason) => {
            (EventKind::Warning, plain.because(reason))
        }
        Happened::TowerAck { .. } => return Ok(None),
    };
    let subject = subject.paid_once(kind, office)?;
    Ok(Some(Event { number: 0, event_id: Some(kept.id.to_string()), time, kind, subject }))
}
