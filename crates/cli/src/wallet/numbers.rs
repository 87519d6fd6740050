//! `look-up` and `contact`, and finding the payee of a number for `pay`.

use std::fmt;

use anyhow::anyhow;
use clap::{Args, Subcommand};
use serde::Serialize;
use tallyfern_wallet::phone::{LOOKUP_WAIT, Payees, Store};
use tallyfern_wallet::{LookupError, ShownContact};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::number::Number;
use tallyfern_wire::request::PaymentRequest;

use super::line::Line;
use super::online::Online;
use super::options::{Budget, Pay};
use super::{Printer, history};

#[derive(Args)]
#[group(id = "a number")]
#[command(after_help = "Example:\n  tallyfern wallet look-up '0712 345678'")]
pub struct OneNumber {
    /// A phone's or a till's.
    number: String,
    #[command(flatten)]
    pub budget: Budget,
}

#[derive(Subcommand)]
pub enum ContactCommand {
    /// Look a number up, and save it with its present owner.
    #[command(after_help = "Example:\n  tallyfern wallet contact add 0712345678")]
    Add(OneNumber),
    /// List the contacts. It needs no coverage.
    #[command(after_help = "Example:\n  tallyfern wallet contact list")]
    List,
    /// Forget a contact.
    #[command(after_help = "Example:\n  tallyfern wallet contact remove 0712345678")]
    Remove(OneNumber),
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum NumberLine {
    Number(Found),
    Contact(Found),
    ContactRemoved { number: String },
}

#[derive(Serialize)]
pub struct Found {
    number: String,
    name: String,
    checked: String,
    is_outdated: bool,
    request: String,
}

impl From<ShownContact> for Found {
    fn from(ShownContact { number, name, checked_ms, is_outdated, request }: ShownContact) -> Self {
        Self { number, name, checked: history::time(checked_ms), is_outdated, request }
    }
}

impl fmt::Display for NumberLine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(Found { number, name, .. }) => write!(f, "{number} is \"{name}\"."),
            Self::Contact(Found { number, name, is_outdated: true, .. }) => {
                write!(f, "{number:<16}  \"{name}\", who no longer has this number")
            }
            Self::Contact(Found { number, name, checked, .. }) => {
                write!(f, "{number:<16}  \"{name}\", as of {checked}")
            }
            Self::ContactRemoved { number } => write!(f, "{number} is no contact."),
        }
    }
}

/// Asks the registrar for the numbers that `payees` still lacks.
pub async fn look_up(
    online: &mut Online<'_>,
    payees: &mut Payees,
    budget: &Budget,
) -> anyhow::Result<()> {
    online.phone.meanwhile(payees.look_up(budget.duration().min(LOOKUP_WAIT))).await?;
    Ok(online.phone.note_lookups(payees)?)
}

async fn find(online: &mut Online<'_>, asked: &OneNumber) -> anyhow::Result<Invoice> {
    let mut payees = online.phone.store().payees([&*asked.number])?;
    look_up(online, &mut payees, &asked.budget).await?;
    Ok(payees.invoice(&asked.number)?)
}

pub async fn show(mut online: Online<'_>, asked: &OneNumber) -> anyhow::Result<()> {
    let invoice = find(&mut online, asked).await?;
    if let Err(change) = online.phone.wallet().check_listing(&invoice) {
        online.printer.warn(format_args!("warning: {change}"));
    }
    online.printer.line(&Line::Number(NumberLine::Number(ShownContact::of(invoice).into())));
    Ok(())
}

pub async fn add(mut online: Online<'_>, asked: &OneNumber) -> anyhow::Result<()> {
    let invoice = find(&mut online, asked).await?;
    online.phone.save_contact(&invoice)?;
    online.printer.line(&Line::Number(NumberLine::Contact(ShownContact::of(invoice).into())));
    Ok(())
}

pub fn remove(mut online: Online<'_>, asked: &OneNumber) -> anyhow::Result<()> {
    let number = online.phone.store().payees([])?.number(&asked.number)?;
    online.phone.remove_contact(number)?;
    online.printer.line(&Line::Number(NumberLine::ContactRemoved { number: number.to_string() }));
    Ok(())
}

pub fn list(store: &Store, printer: &Printer) -> anyhow::Result<()> {
    let wallet = store.wallet()?;
    for it in wallet.contacts() {
        printer.line(&Line::Number(NumberLine::Contact(it.shown().into())));
    }
    if wallet.contacts().next().is_none() && !printer.is_json() {
        printer.text("No contacts.");
    }
    Ok(())
}

/// All that `pay` can learn of its payee with no coverage.
fn payees_for(store: &Store, text: &str, options: &Pay) -> anyhow::Result<Payees> {
    if !Number::is_meant_by(text) {
        return Ok(Payees::default());
    }
    let mut payees = store.payees([text])?;
    options.id.map(|id| payees.recall_payment(store, id)).transpose()?;
    if options.has_no_coverage() {
        payees.take_contacts(&store.wallet()?);
    }
    Ok(payees)
}

fn advise(error: anyhow::Error, payees: &Payees, text: &str, store: &Store) -> anyhow::Error {
    let is_contact = |it| store.wallet().is_ok_and(|wallet| wallet.contact(it).is_some());
    match error.downcast_ref() {
        Some(LookupError::Unreachable(_)) if payees.number(text).is_ok_and(is_contact) => {
            anyhow!("{error}. To pay your contact as it was saved, add --offline")
        }
        _ => error,
    }
}

pub async fn request_to_pay(
    online: &mut Online<'_>,
    text: &str,
    options: &Pay,
) -> anyhow::Result<PaymentRequest> {
    let mut payees = payees_for(online.phone.store(), text, options)?;
    let looked_up = look_up(online, &mut payees, &options.budget).await;
    looked_up.map_err(|error| advise(error, &payees, text, online.phone.store()))?;
    Ok(payees.request(text, options.name.as_deref())?)
}

/// As [`request_to_pay`], for a quote or a question. It leaves the contacts as they are.
pub async fn request_to_show(
    store: &Store,
    text: &str,
    options: &Pay,
) -> anyhow::Result<PaymentRequest> {
    let mut payees = payees_for(store, text, options)?;
    let looked_up = payees.look_up(options.budget.duration().min(LOOKUP_WAIT)).await;
    looked_up.map_err(|error| advise(error.into(), &payees, text, store))?;
    Ok(payees.request(text, options.name.as_deref())?)
}
