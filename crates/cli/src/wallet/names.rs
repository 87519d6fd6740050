//! `name`, and showing a payer whom it is about to pay.

use std::fmt;
use std::io::{self, IsTerminal};

use anyhow::ensure;
use clap::{Args, ValueEnum};
use serde::Serialize;
use tallyfern_wallet::phone::{Phone, Store, asked_time, payee_name};
use tallyfern_wallet::{Profile, Span, Wallet};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::name::{Card, Certificate, KnownName, Name};
use tallyfern_wire::sale::OrderName;

use super::Printer;
use super::history::time;
use super::line::Line;
use super::numbers::request_to_show;
use super::options::{Budget, Pay};

#[derive(Args)]
#[command(mut_arg("wait", |it| it.hide(true)), after_help = "Examples:
  tallyfern wallet name 'Corner Tea Stall'
  tallyfern wallet name 'Corner Tea Stall' --certificate tallyname1...
  tallyfern wallet name --payments anonymous")]
pub struct Options {
    /// It stands in your invoices from now on, and goes with your payments.
    name: Option<Name>,
    /// What the operator has given you for this name.
    #[arg(long, value_name = "CODE", requires = "name")]
    certificate: Option<Certificate>,
    // Off, as the command is meant to set or show the name. It makes invoices shorter: use it to
    // stop trading under a name. The gain was not measured (journal 2821).
    /// Have no name.
    #[arg(long, conflicts_with = "name")]
    remove: bool,
    /// Whether your payments tell their payees who you are.
    #[arg(long, value_name = "HOW")]
    payments: Option<Payments>,
    #[command(flatten)]
    pub budget: Budget,
}

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Payments {
    /// With your name. A payee that has a name or an order also gets your address, for a refund.
    Open,
    /// With neither.
    Anonymous,
}

impl Options {
    pub fn is_change(&self) -> bool {
        self.name.is_some() || self.remove || self.payments.is_some()
    }
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Naming {
    Name {
        name: Option<KnownName>,
        certified_until: Option<String>,
        payments: Payments,
    },
    Payee {
        name: Option<KnownName>,
        order: Option<OrderName>,
        #[serde(skip_serializing_if = "Option::is_none")]
        asked_seconds: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        number: Option<String>,
        /// When the registrar last said that the number is this payee's, unless that was just now.
        #[serde(skip_serializing_if = "Option::is_none")]
        unchecked_since: Option<String>,
    },
    TimeToCollect {
        collect_within_seconds: Option<u64>,
    },
}

impl fmt::Display for Naming {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name { name, certified_until, payments } => {
                match name {
                    Some(name) => write!(f, "Payers see this wallet as {name}.")?,
                    None => write!(f, "This wallet has no name.")?,
                }
                if let Some(until) = certified_until {
                    write!(f, " Its certificate ends at {until}.")?;
                }
                let is_anonymous = *payments == Payments::Anonymous;
                f.write_str(if is_anonymous { " Its payments are anonymous." } else { "" })
            }
            Self::Payee { name, order, asked_seconds, number, unchecked_since } => {
                match name {
                    Some(name) => write!(f, "The payee is {name}.")?,
                    None => write!(f, "The payee gives no name.")?,
                }
                match (number, unchecked_since) {
                    (Some(number), Some(since)) => write!(f, " {}", unchecked(number, since))?,
                    (Some(number), None) => write!(f, " Its number is {number}.")?,
                    (None, _) => {}
                }
                if let Some(asked) = asked_seconds.map(Span::from_seconds) {
                    write!(f, " It asks for {asked} to collect.")?;
                }
                order.iter().try_for_each(|order| write!(f, " The request is for order {order}."))
            }
            Self::TimeToCollect { collect_within_seconds } => {
                match collect_within_seconds.map(Span::from_seconds) {
                    Some(asked) => write!(f, "This wallet's invoices ask for {asked} to collect."),
                    None => write!(f, "Each payer chooses this wallet's time to collect."),
                }
            }
        }
    }
}

pub fn show(wallet: &Wallet, printer: &Printer) -> anyhow::Result<()> {
    let Profile { card, pays_anonymously, .. } = wallet.profile();
    let certificate = card.as_ref().and_then(|it| it.certificate);
    printer.line(&Line::Naming(Naming::Name {
        name: payee_name(&wallet.invoice(), wallet.directory(), wallet.date()),
        certified_until: certificate.map(|it| time(it.until().unix_ms())),
        payments: if *pays_anonymously { Payments::Anonymous } else { Payments::Open },
    }));
    Ok(())
}

pub fn change(phone: &mut Phone, options: &Options, printer: &Printer) -> anyhow::Result<()> {
    let mut profile = phone.wallet().profile().clone();
    let old = profile.card.take().filter(|_| !options.remove);
    profile.card = match options.name.clone() {
        Some(name) => {
            let kept = old.filter(|it| it.name == name).and_then(|it| it.certificate);
            Some(Card { name, certificate: options.certificate.or(kept) })
        }
        None => old,
    };
    options.payments.inspect(|&it| profile.pays_anonymously = it == Payments::Anonymous);
    phone.set_profile(profile)?;
    show(phone.wallet(), printer)
}

fn unchecked(number: impl fmt::Display, since: &str) -> String {
    format!("Warning: it had {number} at {since}, and that is not checked now.")
}

/// A plain invoice says nothing of its payee, and gets no line.
pub fn introduce(invoice: &Invoice, is_checked: bool, wallet: &Wallet, printer: &Printer) {
    let directory = wallet.directory();
    let (name, order) = (
        payee_name(invoice, directory, wallet.date()),
        invoice.bill().map(|it| it.order().clone()),
    );
    let asked_seconds = asked_time(invoice, directory).map(Span::seconds);
    if name.is_some() || order.is_some() || asked_seconds.is_some() {
        let number = invoice.listing().map(|it| it.number().to_string());
        let unchecked_since = invoice.listing().filter(|_| !is_checked).map(|it| time(it.at_ms()));
        let payee = Naming::Payee { name, order, asked_seconds, number, unchecked_since };
        printer.line(&Line::Naming(payee));
    }
}

/// Lets a person at a terminal read the payee's name and time to collect first. A program has
/// `--quote` for that. Gives the text to pay, which names the very wallet that was shown.
pub async fn confirm(
    text: String,
    options: &Pay,
    open_store: impl FnOnce() -> anyhow::Result<Store>,
    printer: &Printer,
) -> anyhow::Result<String> {
    let has_person = io::stdin().is_terminal() && io::stdout().is_terminal() && !printer.is_json();
    if options.yes || !has_person {
        return Ok(text);
    }
    let store = open_store()?;
    let (request, directory) = (request_to_show(&store, &text, options).await?, store.directory()?);
    let name =
        payee_name(&request.invoice, &directory, store.date()?).map(|it| format!(" to {it}"));
    let asked = asked_time(&request.invoice, &directory).filter(|_| !options.from_purse);
    let asked = asked.map(|it| format!(", held for at least {it} unless it is collected"));
    if name.is_none() && asked.is_none() {
        return Ok(text);
    }
    // The payment is refused for that, and its contact marked.
    if store.wallet()?.check_listing(&request.invoice).is_err() {
        return Ok(request.to_string());
    }
    if let Some(it) = request.invoice.listing().filter(|_| !options.checks_number(&text)) {
        printer.text(&unchecked(it.number(), &time(it.at_ms())));
    }
    let (name, asked) = (name.unwrap_or_default(), asked.unwrap_or_default());
    let amount = request.amount_to_pay(printer.worth_if_any(&options.amount)?)?;
    printer.text(&format!("Pay {}{name}{asked}? [y/N]", printer.money(amount)));
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default().to_lowercase();
    ensure!(["y", "yes"].contains(&answer.trim()), "nothing was paid");
    Ok(request.to_string())
}
