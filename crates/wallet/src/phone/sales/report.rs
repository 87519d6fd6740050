//! How an order stands, by the lines of the history that belong to it.

use tallyfern_wire::Amount;
use tallyfern_wire::sale::Bill;

use crate::phone::{Entry, PaymentStatus, PaymentSummary};
use crate::records::accepted::Accepted;
use crate::records::calendar::Date;
use crate::records::doubt::Doubts;
use crate::records::outgoing::Outgoing;

/// A payee hands the goods over for `Paid` and `Overpaid`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    /// A modified wallet has paid a part, or has spent some of its notes twice.
    Underpaid,
    Paid,
    Overpaid,
    Expired,
    /// For its payee: paid, and collected after its expiry.
    Late,
    /// All that was paid has been given back, or is on its way back.
    Refunded,
    /// No full payment is known, but one has ended with no proof, or a restore may have missed one.
    Unknown,
}

impl OrderState {
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

#[derive(Clone, Debug)]
pub struct OrderReport {
    pub bill: Bill,
    pub state: OrderState,
    /// Received, or for its payer delivered.
    pub paid: Amount,
    /// On its way. It may still go back to its payer.
    pub pending: Amount,
    pub refunded: Amount,
    /// The payments for it, and then their refunds.
    pub payments: Vec<PaymentSummary>,
}

impl OrderReport {
    pub(super) fn weigh(&mut self, doubts: &Doubts) {
        use OrderState::{Expired, Underpaid, Unknown, Unpaid};
        if !doubts.is_empty() && matches!(self.state, Unpaid | Underpaid | Expired) {
            self.state = Unknown;
        }
    }

    pub(super) fn new(
        bill: Bill,
        lines: Vec<Entry>,
        accepted: Option<&Accepted>,
        now: Date,
    ) -> Self {
        use PaymentStatus::{Delivered, Elsewhere, Overdue, Pending, Queued, Received, Saved};

        let is_declined =
            lines.iter().any(|it| it.payment.outgoing().is_some_and(Outgoing::is_declined));
        let payments = Vec::from_iter(lines.into_iter().map(PaymentSummary::from));
        let (mut paid, mut pending, mut refunded, mut is_late) = (0, 0, 0, false);
        for line in &payments {
            let sum: &mut Amount = match line.status {
                Queued | Saved | Overdue | Delivered | Pending | Received
                    if line.sale.order.is_none() =>
                {
                    &mut refunded
                }
                Delivered | Received => {
                    let completes = line.status == Received && paid < bill.amount();
                    is_late |=
                        completes && bill.has_expired(Date::of_line(line.created_ms).moment());
                    &mut paid
                }
                Queued | Saved | Overdue | Pending => &mut pending,
                _ => continue,
            };
            *sum = sum.saturating_add(line.amount);
        }
        let is_sent = payments
            .iter()
            .any(|it| it.sale.order.is_some() && matches!(it.status, Queued | Saved | Overdue));
        // The wallet may count it, and decline other payments for the order.
        let is_unproved =
            payments.iter().any(|it| it.sale.order.is_some() && it.status == Elsewhere);
        let state = match paid.checked_sub(bill.amount()) {
            Some(_) if refunded >= paid => OrderState::Refunded,
            Some(_) if is_late => OrderState::Late,
            Some(excess) if excess > refunded => OrderState::Overpaid,
            Some(_) => OrderState::Paid,
            None if accepted.is_some_and(|it| it.is_confirmed) => OrderState::Accepted,
            None if accepted.is_some() => OrderState::Funded,
            None if is_sent => OrderState::Sent,
            None if is_unproved => OrderState::Unknown,
            None if is_declined => OrderState::Declined,
            None if pending == 0 && bill.has_expired(now.moment()) => OrderState::Expired,
            None if paid > 0 => OrderState::Underpaid,
            None => OrderState::Unpaid,
        };
        Self { bill, state, paid, pending, refunded, payments }
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::Secret;
    use tallyfern_wire::sale::{Details, Moment, Slip};

    use super::OrderState::*;
    use super::*;
    use crate::phone::tests::turn;
    use crate::records::incoming::IncomingStage::{self, Elsewhere, Lapsed, Pending, Received};
    use crate::records::payment::Direction;

    /// Of an order for 100 that expires at 50 s. Each payment has its amount, stage and second.
    fn state(now: u64, payments: &[(Amount, IncomingStage, u64)]) -> OrderState {
        let (key, expires) = (Secret([1; 32]).payment_key(), Some(Moment::of_ms(50_000)));
        let bill = Bill::new(&key, "A17".parse().unwrap(), 100, expires);
        let line = |&(amount, stage, second): &(_, _, u64)| {
            let mut payment = turn(1..2, &[1]).payments.remove(0);
            let Direction::Incoming(got) = &mut payment.direction else { unreachable!() };
            let details = Details { bill: Some(bill.clone()), ..Details::default() };
            (got.face.amount, got.stage, got.slip) =
                (amount, stage, Slip::new(Moment::of_ms(1000), details));
            Entry { created_ms: 1000 * second, payment }
        };
        OrderReport::new(
            bill.clone(),
            payments.iter().map(line).collect(),
            None,
            Date::of_line(1000 * now),
        )
        .state
    }

    #[test]
    fn only_received_money_counts() {
        assert_eq!(state(9, &[(100, Lapsed, 1), (100, Pending, 2)]), Unpaid);
        assert_eq!(state(9, &[(60, Received, 1), (40, Lapsed, 2)]), Underpaid);
        assert_eq!(state(9, &[(5, Received, 1); 20]), Paid);
    }

    #[test]
    fn a_claim_that_has_ended_with_no_proof_leaves_it_unknown() {
        assert_eq!(state(9, &[(100, Elsewhere, 1)]), Unknown);
        assert_eq!(state(99, &[(60, Received, 1), (40, Elsewhere, 2)]), Unknown);
        assert_eq!(state(9, &[(100, Elsewhere, 1), (100, Received, 2)]), Paid);
    }

    #[test]
    fn it_is_late_only_if_it_was_completed_after_its_expiry() {
        assert_eq!(state(99, &[(100, Pending, 49)]), Unpaid);
        assert_eq!(state(99, &[(100, Received, 49), (5, Received, 99)]), Overpaid);
        assert_eq!(state(99, &[(95, Received, 10)]), Expired);
        assert_eq!(state(99, &[(95, Received, 10), (5, Received, 99)]), Late);
    }
}
