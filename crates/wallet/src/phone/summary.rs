//! A wallet's payments and money as a user is shown them.

use tallyfern_wire::phone::Rejection;
use tallyfern_wire::{Amount, PaymentHash};

use super::{Entry, SaleDetails};
use crate::io::Event;
use crate::records::incoming::{Incoming, IncomingStage};
use crate::records::outgoing::{Outgoing, OutgoingStage};
use crate::records::payment::{Direction, Payment};

/// Why a payment was declined.
pub const DECLINED: &str = "its payee has another payment for that order";
const OUTWAITS_PASS: &str = "it waits until this wallet's limit for a day has room for it";
const CALLED_OFF: &str = "the next sync calls it off, unless its relay had saved it already";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PaymentStatus {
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
    /// It is past its expiry, and its money is not back yet, or its relay has not told its end.
    Overdue,
    /// It was pending, and could not be collected this time. Its payer may still hold it.
    Interrupted,
    /// It will never be sent, and its money is free. It ends once towers have stored that.
    Cancelling,
}

impl PaymentStatus {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl From<OutgoingStage> for PaymentStatus {
    fn from(stage: OutgoingStage) -> Self {
        match stage {
            OutgoingStage::Queued => Self::Queued,
            OutgoingStage::Saved => Self::Saved,
            OutgoingStage::Delivered { .. } => Self::Delivered,
            OutgoingStage::Refunded { .. } => Self::Refunded,
            OutgoingStage::Rejected(Rejection::Cancelled) => Self::Cancelled,
            OutgoingStage::Rejected(_) => Self::Rejected,
            OutgoingStage::Elsewhere => Self::Elsewhere,
        }
    }
}

impl From<IncomingStage> for PaymentStatus {
    fn from(stage: IncomingStage) -> Self {
        match stage {
            IncomingStage::Pending => Self::Pending,
            IncomingStage::Received => Self::Received,
            IncomingStage::Lapsed => Self::Lapsed,
            IncomingStage::Interrupted => Self::Interrupted,
            IncomingStage::Elsewhere => Self::Elsewhere,
        }
    }
}

impl Outgoing {
    pub fn status(&self) -> PaymentStatus {
        match self.stage {
            _ if self.is_undecided() && self.handling.was_elsewhere() => PaymentStatus::Elsewhere,
            OutgoingStage::Saved if self.handling.has_outlived_expiry() => PaymentStatus::Overdue,
            _ if self.is_cancelling() => PaymentStatus::Cancelling,
            stage => stage.into(),
        }
    }

    pub(super) fn change(&self) -> i64 {
        let is_spent = (self.is_undecided() && !self.is_stranded)
            || matches!(self.stage, OutgoingStage::Delivered { .. });
        if is_spent { -self.total().cast_signed() } else { 0 }
    }
}

impl Incoming {
    pub(super) fn change(&self) -> i64 {
        let is_kept = matches!(self.stage, IncomingStage::Pending | IncomingStage::Received);
        if is_kept { self.face.amount.cast_signed() } else { 0 }
    }
}

impl Payment {
    /// What it adds to [`Holdings::total`].
    pub fn change(&self) -> i64 {
        match &self.direction {
            Direction::Outgoing(sent) if sent.is_unspent_note() => 0,
            Direction::Outgoing(sent) => sent.change(),
            Direction::Incoming(got) => got.change(),
        }
    }

    pub(super) fn status(&self) -> PaymentStatus {
        match &self.direction {
            Direction::Outgoing(sent) => sent.status(),
            Direction::Incoming(got) => got.stage.into(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentSummary {
    pub number: u64,
    pub created_ms: u64,
    /// `None` for a payment to this wallet.
    pub id: Option<u64>,
    pub hash: PaymentHash,
    pub status: PaymentStatus,
    pub amount: Amount,
    /// 0 once it has come back.
    pub fee: Amount,
    /// What it adds to [`Holdings::total`].
    pub change: i64,
    pub memo: String,
    /// Why it was rejected or declined, or that it is being called off.
    pub reason: Option<String>,
    pub rejection: Option<Rejection>,
    pub sale: SaleDetails,
}

impl From<Entry> for PaymentSummary {
    fn from(entry: Entry) -> Self {
        let (sale, Entry { created_ms, payment }) = (SaleDetails::of(&entry), entry);
        let rejection = match payment.outgoing().map(|sent| sent.stage) {
            Some(OutgoingStage::Rejected(reason)) => Some(reason),
            _ => None,
        };
        let (number, id, change) = (payment.number, payment.order_id(), payment.change());
        let (status, face, fee, memo, reason) = match payment.direction {
            Direction::Outgoing(sent) => {
                let (fee, reason) = match sent.stage {
                    OutgoingStage::Rejected(reason) => (0, Some(reason.to_string())),
                    OutgoingStage::Refunded { .. } => {
                        (0, sent.is_declined().then(|| DECLINED.into()))
                    }
                    _ if sent.is_cancelling() => (0, sent.handling.called_off().map(stopped)),
                    _ if sent.is_being_called_off() => (sent.fee, Some(CALLED_OFF.into())),
                    OutgoingStage::Queued if sent.handling.is_outwaiting_pass() => {
                        (sent.fee, Some(OUTWAITS_PASS.into()))
                    }
                    _ => (sent.fee, None),
                };
                (sent.status(), sent.face, fee, sent.memo, reason)
            }
            Direction::Incoming(got) => (got.stage.into(), got.face, 0, got.memo, None),
        };
        let (hash, amount) = (face.hash, face.amount);
        Self {
            number,
            created_ms,
            id,
            hash,
            status,
            amount,
            fee,
            change,
            memo,
            reason,
            rejection,
            sale,
        }
    }
}

fn stopped(reason: Rejection) -> String {
    format!("{reason}, and the watchtowers have yet to store that")
}

/// So that an app that waits for a payment's last event always gets one.
pub(super) fn ended_elsewhere(payment: &Payment) -> Option<Event> {
    let hash = match &payment.direction {
        Direction::Outgoing(sent) => sent.face.hash,
        Direction::Incoming(got) => got.face.hash,
    };
    let is_over = payment.status() == PaymentStatus::Elsewhere
        && !payment.is_open()
        && !payment.is_unspent_note();
    is_over.then(|| Event::Elsewhere { id: payment.order_id(), hash })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::phone::Phone;
    use crate::phone::tests::{KEY, Rig, keystore, turn};
    use crate::records::home::NO_LINE;

    #[test]
    fn a_payment_that_0_8_kept_pending_in_no_channel_is_interrupted_once() {
        let (mut rig, mut stored) = (Rig::new(), turn(7..8, &[]));
        stored.payments[0].move_to(NO_LINE);
        rig.phone.store_as_it_is(&stored);
        let read = rig.phone.store().wallet().unwrap();
        assert_eq!(read.balance().pending, 7, "a reader's balance differs from its history");
        drop(rig.phone);
        for _ in 0..2 {
            let dir = rig.dir.path();
            let phone = Phone::open(&dir.join("w"), &KEY, keystore(dir)).unwrap();
            let [line] = &phone.store().history(None, 9).unwrap()[..] else { panic!("more lines") };
            assert_eq!((line.change(), phone.wallet().balance().pending), (0, 0));
            let events = phone.store().events(9).unwrap().into_iter().map(|it| it.event);
            let hash = stored.payments[0].hash();
            assert_eq!(Vec::from_iter(events), [Event::Interrupted { hash, amount: 7 }]);
        }
    }

    #[test]
    fn a_payment_that_is_left_to_another_copy_gets_a_last_event() {
        let mut payment = turn(1..2, &[1]).payments.remove(0);
        assert_eq!(ended_elsewhere(&payment), None);
        let Direction::Incoming(got) = &mut payment.direction else { unreachable!() };
        got.stage = IncomingStage::Elsewhere;
        let hash = got.face.hash;
        assert_eq!(ended_elsewhere(&payment), Some(Event::Elsewhere { id: None, hash }));
    }
}
