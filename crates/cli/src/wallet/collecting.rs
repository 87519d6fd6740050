//! `time-to-collect`.

use clap::Args;
use tallyfern_wallet::phone::{Phone, asked_time};
use tallyfern_wallet::{Span, SpanError, Wallet};

use super::Printer;
use super::line::Line;
use super::names::Naming;
use super::options::Budget;

#[derive(Args)]
#[group(id = "time to collect")]
#[command(mut_arg("wait", |it| it.hide(true)), after_help = "Examples:
  tallyfern wallet time-to-collect 4d
  tallyfern wallet time-to-collect usual    # leave it to each payer")]
pub struct Options {
    /// Such as 4d, or `usual`. Invoices that you have handed out keep their own.
    #[arg(value_parser = wish)]
    pub time: Option<Wish>,
    #[command(flatten)]
    pub budget: Budget,
}

#[derive(Clone, Copy)]
pub struct Wish(Option<Span>);

fn wish(text: &str) -> Result<Wish, SpanError> {
    (!text.eq_ignore_ascii_case("usual")).then(|| text.parse()).transpose().map(Wish)
}

pub fn show(wallet: &Wallet, printer: &Printer) -> anyhow::Result<()> {
    let collect_within_seconds =
        asked_time(&wallet.invoice(), wallet.directory()).map(Span::seconds);
    printer.line(&Line::Naming(Naming::TimeToCollect { collect_within_seconds }));
    Ok(())
}

pub fn set(phone: &mut Phone, Wish(span): Wish, printer: &Printer) -> anyhow::Result<()> {
    phone.set_time_to_collect(span)?;
    show(phone.wallet(), printer)
}
