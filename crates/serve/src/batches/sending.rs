//! Whether a row is sent now. One that has been sent is not judged again, unless it has failed.

use tallyfern_wallet::Order;
use tallyfern_wallet::phone::{Error, Phone};

use super::{Row, RowReport, SENDINGS, Wishes, pass};
use crate::Refusal;
use crate::payments::Status;
use crate::refusal::Code;

pub(super) enum Next {
    Nothing,
    Order(Box<Order>),
    /// It is unsent or has failed, and cannot be sent.
    Barred(Refusal),
}

pub(super) fn next(
    phone: &Phone,
    (row, first_id): (&Row, u64),
    report: &RowReport,
    Wishes { expiry, resend, .. }: Wishes,
) -> Result<Next, Refusal> {
    let order = |id| row.terms.clone().order(id, expiry);
    report.id.map(|latest| phone.made(&order(latest))).transpose()?;
    let (id, is_due) = match report.id {
        None if matches!(report.status, Status::Unsent | Status::Unknown) => (first_id, true),
        Some(latest) if report.status.has_failed() && latest % SENDINGS == SENDINGS - 1 => {
            let cause = format!("it has been sent {SENDINGS} times");
            return Ok(Next::Barred(Refusal::invalid(cause)));
        }
        Some(latest) if report.status.has_failed() => (latest + 1, resend),
        _ => return Ok(Next::Nothing),
    };
    // The registrar was asked only about the rows that are due.
    if is_due && let Err(refusal) = row.check_payee() {
        return Ok(Next::Barred(refusal));
    }
    if let Some(cause) = pass::obstacle(phone.wallet(), row.terms.amount) {
        return Ok(Next::Barred(Refusal::new(Code::OverLimit, cause)));
    }
    let order = order(id);
    match phone.check_purchases(std::slice::from_ref(&order)) {
        Err(cause @ (Error::Sale(_) | Error::Lookup(_))) => Ok(Next::Barred(cause.into())),
        Err(error) => Err(error.into()),
        Ok(()) => Ok(if is_due { Next::Order(order.into()) } else { Next::Nothing }),
    }
}
