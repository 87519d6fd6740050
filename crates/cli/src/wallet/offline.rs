//! The commands that need no network, and work while another has the wallet open.

use anyhow::{Context, ensure};
use tallyfern_serve::{Office, follow};
use tallyfern_wallet::Life;
use tallyfern_wallet::Wallet;
use tallyfern_wallet::phone::{KeptEvent, NewOrder, OrderState, Qr, Status, StatusFilter, Store};
use tallyfern_wire::Amount;
use tallyfern_wire::invoice::{Invoice, InvoiceError};
use tallyfern_wire::request::PaymentRequest;

use super::Printer;
use super::history::heading;
use super::keys;
use super::line::Line;
use super::names::introduce;
use super::options::{Picture, Request};
use crate::terminal::warn;

pub fn words(store: &Store, printer: &Printer) -> anyhow::Result<()> {
    printer.line(&Line::Words { words: store.words().reveal(), are_new: false });
    Ok(())
}

pub fn address(store: &Store, printer: &Printer) -> anyhow::Result<()> {
    printer.line(&Line::Address { address: store.wallet()?.address().to_string() });
    Ok(())
}

pub fn invoice(store: &Store, options: &Request, printer: &Printer) -> anyhow::Result<()> {
    let wallet = store.wallet()?;
    ensure!(
        wallet.knows_its_relay(),
        "no relay knows this wallet yet, so payments to it would be refunded. A new wallet has an \
         invoice once its first channel is open, an heir only with `inherit`, and a restored one \
         once its restore has reached the relays and found or opened a channel"
    );
    ensure!(
        !wallet.has_left_in_mid_move(),
        "this wallet left as it changed relays, and can be paid only once `deposit` has opened a \
         channel"
    );
    if !matches!(wallet.status(), Status::Open | Status::Closed) {
        warn("warning: this wallet has no open channel, so it cannot collect what is paid to it");
    }
    let amount = printer.worth_if_any(&options.amount)?;
    let (memo, expires_in) = (options.memo.clone(), options.expires);
    let request = match options.order.clone().zip(amount) {
        Some((name, amount)) => {
            let (sale, _) = store.put_order(NewOrder { name, amount, memo, expires_in })?;
            if sale.report.state == OrderState::Unknown {
                warn("warning: the lost phone may have been paid for an order of this name");
            } else if sale.report.state != OrderState::Unpaid {
                warn(format_args!("warning: this order is {} already", sale.report.state.name()));
            }
            store.request_for(&sale, wallet.invoice())?
        }
        None => PaymentRequest::new(wallet.invoice(), amount, memo)?,
    };
    printer.line(&Line::Invoice {
        invoice: request.invoice.to_string(),
        uri: request.to_string(),
        qr: draw(&Qr::new(&request), &options.picture)?,
        as_uri: options.uri || options.amount.is_some() || !options.memo.is_empty(),
    });
    Ok(())
}

/// Writes the image, and gives the terminal's picture, as far as they are asked for.
pub fn draw(qr: &Qr, picture: &Picture) -> anyhow::Result<Option<String>> {
    if let Some(file) = &picture.png {
        let is_png = file.extension().is_some_and(|it| it.eq_ignore_ascii_case("png"));
        ensure!(is_png, "the image's name must end in .png, so that it replaces no other file");
        let written = std::fs::write(file, qr.to_png());
        written.with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(picture.qr.then(|| qr.for_terminal()))
}

pub fn quote(
    store: &Store,
    (invoice, is_checked): (&Invoice, bool),
    amount: Amount,
    life: Life,
    printer: &Printer,
) -> anyhow::Result<()> {
    let wallet = store.wallet()?;
    // The fee is the payer's relay's, so it is known even for a relay that is too new to be.
    if let Err(error @ InvoiceError::Network) = invoice.payee.check_network(wallet.directory()) {
        return Err(error.into());
    }
    wallet.check_listing(invoice)?;
    introduce(invoice, is_checked, &wallet, printer);
    let fee = wallet.fee(amount);
    let (spendable, lifetime) = (wallet.holdings().spendable, life.on(wallet.directory())?);
    let lifetime = lifetime.for_payee(invoice, wallet.directory());
    printer.line(&Line::quote_from(Some(spendable), amount, fee, Some(lifetime)));
    Ok(())
}

pub fn balance(wallet: &Wallet, printer: &Printer) -> anyhow::Result<()> {
    printer.line(&Line::balance(wallet));
    Ok(())
}

pub fn history(
    store: &Store,
    page: (Option<u64>, u32),
    status: Option<StatusFilter>,
    printer: &Printer,
) -> anyhow::Result<()> {
    // The history must stay readable whatever else is wrong, and the user has been warned.
    let entries = StatusFilter::page(status, page, |before, limit| {
        let checked =
            keys::keystore().ok().and_then(|it| store.history_on(&*it, before, limit).ok());
        checked.map_or_else(|| store.history(before, limit), Ok)
    })?;
    if !printer.is_json() {
        let heading = &heading(printer.currency());
        let none = status.map_or("Nothing has happened yet.", |_| "No line has that status.");
        printer.text(if entries.is_empty() { none } else { heading });
    }
    entries.into_iter().rev().for_each(|entry| printer.line(&entry.into()));
    Ok(())
}

pub fn events(
    store: &Store,
    mut handled: Option<u64>,
    limit: u32,
    printer: &Printer,
) -> anyhow::Result<()> {
    if handled.is_some() && Office::exists(store) {
        // The daemon's consumers must get what this one forgets.
        handled = handled.min(Some(store.eras()?.known_through()));
        follow(&Office::open(store)?, store)?;
    }
    handled.map(|number| store.acknowledge(number)).transpose()?;
    let line = |kept: KeptEvent| {
        let (number, event_id) = (kept.number, kept.id.to_string());
        Line::of_event(kept.event).map(|it| Line::Event { number, event_id, event: it.into() })
    };
    let lines: Vec<_> = store.events(limit)?.into_iter().filter_map(line).collect();
    if lines.is_empty() && !printer.is_json() {
        printer.text("No events.");
    }
    lines.iter().for_each(|line| printer.line(line));
    Ok(())
}
