//! `pay`.

use anyhow::{Context, bail};
use tallyfern_wallet::Order;
use tallyfern_wallet::phone::{Intent, OwnId, PaymentStatus, PaymentSummary, Status};
use tallyfern_wire::invoice::InvoiceError;

use super::line::{Id, Line};
use super::names::introduce;
use super::numbers::request_to_pay;
use super::online::{Online, Payments};
use super::options::Pay;
use super::upkeep::mention_update;
use super::{history, purse};

pub async fn pay(mut online: Online<'_>, input: &str, options: &Pay) -> anyhow::Result<()> {
    let request = request_to_pay(&mut online, input, options).await?;
    let is_checked = options.checks_number(input);
    if is_checked {
        online.phone.note_listing(&request.invoice)?;
    }
    let amount = request.amount_to_pay(online.printer.worth_if_any(&options.amount)?)?;
    let memo = options.memo.as_deref().unwrap_or(request.memo()).to_owned();
    let (wallet, invoice) = (online.phone.wallet(), request.invoice);
    let lifetime = options.life().on(wallet.directory())?;
    let is_new_relay = matches!(
        invoice.payee.check_network(wallet.directory()),
        Err(InvoiceError::UnknownRelay(_))
    );
    let is_between_channels = matches!(wallet.status(), Status::Closing | Status::Reopening);
    if (is_new_relay || is_between_channels) && !options.offline && !options.from_purse {
        online.catch_up().await?;
    }
    online.refuse_read_only()?;
    let OwnId { id, is_taken } =
        online.order_id(options.id, &Intent::pay(&invoice, amount, &memo))?;
    // A sale that was withheld is paid now, so it is no earlier payment.
    let is_taken = is_taken && (options.from_purse || !online.phone.wallet().is_withheld(id));
    let is_repeat = online.phone.sent(id)?.is_some();
    if !is_repeat {
        online.phone.wallet().check_listing(&invoice)?;
        introduce(&invoice, is_checked, online.phone.wallet(), online.printer);
    }
    if !is_repeat && !options.from_purse {
        let fee = online.phone.wallet().fee(amount);
        let lifetime = lifetime.for_payee(&invoice, online.phone.directory());
        online.printer.line(&Line::quote_from(None, amount, fee, Some(lifetime)));
    }
    let order = Order { id, invoice, amount, memo, expiry: lifetime.expiry() };
    if options.from_purse && is_repeat && online.phone.wallet().paid_in_notes(id).is_none() {
        // It has no code any more, so it is reported as any other repeat is.
        if online.phone.made(&order)?.is_some_and(|it| it.status() == PaymentStatus::Queued) {
            bail!(
                "this is payment {id}, which waits in the outbox. To pay in notes, cancel it first"
            );
        }
        see_through(&mut online, id, true, true).await?;
    } else if options.from_purse {
        purse::pay(&mut online, order, &options.picture)?;
    } else {
        online.phone.pay_with(order, options.wishes())?;
        see_through(&mut online, id, is_repeat, options.offline).await?;
    }
    let earlier = online.phone.store().payment_as_ordered(id)?.filter(|_| is_taken);
    let Some(PaymentSummary { created_ms, status, sale, .. }) = earlier else { return Ok(()) };
    // An order is never meant to be paid again, so its repeat leaves no doubt.
    if sale.order.is_some() {
        return Ok(());
    }
    let (time, status) = (history::time(created_ms), status.name());
    online.stop_at_equal(&format!("was made at {time} as payment {id}, and is {status}"))
}

/// For a payment that is stored. It fails if the payment has.
pub async fn see_through(
    online: &mut Online<'_>,
    id: u64,
    is_repeat: bool,
    is_offline: bool,
) -> anyhow::Result<()> {
    online.note_order();
    online.hear_of(Payments::One(id));
    let status =
        online.phone.store().payment_as_ordered(id)?.context("the payment cannot be found")?.status;
    online.phone.take_events().for_each(|event| online.printer.event(event));
    let mut cause = "--offline was given".into();
    if status == PaymentStatus::Queued && !is_offline {
        let synced = online.until_sent(&[id].into()).await?;
        online.phone.go_offline().await;
        online.refuse_read_only()?;
        cause = synced.err().unwrap_or_else(|| "the channel is not taking payments".into());
    }
    let whole = online.phone.store().payment_as_ordered(id)?;
    if is_repeat {
        let status = whole.as_ref().map_or(status, |it| it.status).name();
        online.printer.line(&Line::Repeated { id: Id(id), status, what: "Payment" });
    }
    mention_update(&online.phone, online.printer);
    let sent = online.phone.sent(id)?;
    if sent.as_ref().is_some_and(|it| it.is_being_called_off() && !it.is_cancelling()) {
        bail!("the payment is being called off; sync to learn whether that came in time");
    }
    if sent.as_ref().is_some_and(|it| it.is_declined()) {
        bail!("the payment has come back, as its payee has another payment for that order");
    }
    match whole.map_or((PaymentStatus::Elsewhere, None), |it| (it.status, it.reason)) {
        (PaymentStatus::Queued, _) => online.printer.line(&Line::Waiting { id: Id(id), cause }),
        (
            PaymentStatus::Rejected | PaymentStatus::Cancelled | PaymentStatus::Cancelling,
            Some(reason),
        ) => bail!("the payment was rejected: {reason}"),
        (PaymentStatus::Elsewhere, Some(reason)) => {
            bail!("ask the payee about this payment: {reason}")
        }
        (PaymentStatus::Refunded, _) => bail!(
            "the payment was refunded, as its payee could not take it; pay again with a new id"
        ),
        (PaymentStatus::Saved | PaymentStatus::Overdue | PaymentStatus::Delivered, _) => {}
        _ => bail!(
            "this wallet cannot tell whether the payment was made: ask the payee, and if it was \
             not, pay with a new --id"
        ),
    }
    Ok(())
}
