//! `order`, and the lines about orders and refunds.

use std::fmt;

use anyhow::Context;
use clap::Args;
use serde::Serialize;
use tallyfern_wallet::phone::{OrderReport, OrderState, Store};
use tallyfern_wire::Amount;
use tallyfern_wire::currency::{Currency, shown};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::sale::OrderName;

use super::Printer;
use super::history::{Row, time};
use super::line::{Id, Line};

#[derive(Args)]
#[command(after_help = "Examples:
  tallyfern wallet invoice --order A17 --amount 2500 --expires 2h --qr
  tallyfern wallet order A17
  tallyfern wallet order    # your latest orders")]
pub struct Options {
    /// An order of yours, or else one that you have paid; or another wallet's request.
    #[arg(value_name = "NAME-or-REQUEST")]
    order: Option<String>,
    /// How many to list.
    #[arg(long, default_value_t = 20, conflicts_with = "order")]
    limit: u32,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum SaleLine {
    Order(OrderLine),
    /// Follows `Line::Refunded`.
    Declined {
        id: Id,
        reason: &'static str,
    },
    /// A payment that gives a received one back.
    Refund {
        id: Id,
        number: u8,
        amount: Amount,
        left: Amount,
    },
}

impl SaleLine {
    pub fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Order(order) => order.write(currency, f),
            Self::Declined { id, reason } => write!(f, "Payment {id} was declined: {reason}."),
            Self::Refund { number, amount, left, .. } => {
                let [amount, left] = [*amount, *left].map(|it| shown(it, currency));
                write!(f, "Refund {number} is for {amount}. That leaves {left} to refund.")
            }
        }
    }
}

#[derive(Serialize)]
pub struct OrderLine {
    order: OrderName,
    /// "in" for an order of this wallet's.
    direction: &'static str,
    state: String,
    amount: Amount,
    expires: Option<String>,
    paid: Amount,
    pending: Amount,
    refunded: Amount,
    payments: Vec<Row>,
}

fn line(report: OrderReport, is_own: bool) -> Line {
    let OrderReport { bill, state, paid, pending, refunded, payments } = report;
    Line::Sale(SaleLine::Order(OrderLine {
        order: bill.order().clone(),
        direction: if is_own { "in" } else { "out" },
        state: OrderState::name(state),
        amount: bill.amount(),
        expires: bill.expires().map(|it| time(it.unix_ms())),
        paid,
        pending,
        refunded,
        payments: payments.into_iter().map(Row::from).collect(),
    }))
}

impl OrderLine {
    fn write(&self, currency: Option<&Currency>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { order, state, .. } = self;
        let kind = if self.direction == "in" { "Order" } else { "Your purchase" };
        write!(f, "{kind} {order} for {}: {state}.", shown(self.amount, currency))?;
        if self.refunded > 0 {
            write!(f, " Refunds come to {}.", shown(self.refunded, currency))?;
        }
        if let Some(expires) = self.expires.as_ref().filter(|_| self.paid < self.amount) {
            write!(f, " Its expiry is {expires}.")?;
        }
        self.payments.iter().try_for_each(|row| {
            f.write_str("\n  ")?;
            row.write(currency, f)
        })
    }
}

pub fn show(store: &Store, options: &Options, printer: &Printer) -> anyhow::Result<()> {
    let Some(text) = &options.order else {
        let sales = store.sales(None, options.limit)?;
        if sales.is_empty() && !printer.is_json() {
            printer.text("This wallet has made no order. `invoice --order` makes one.");
        }
        sales.into_iter().rev().for_each(|sale| printer.line(&line(sale.report, true)));
        return Ok(());
    };
    let Ok(name) = text.parse::<OrderName>() else {
        let request: Invoice = text.parse().context("that is no order's name, and no request")?;
        let report = store.purchase(&request)?.context("that request is for no single order")?;
        let own = store.sale(report.bill.order())?.filter(|it| it.report.bill == report.bill);
        printer.line(&own.map_or_else(|| line(report, false), |sale| line(sale.report, true)));
        return Ok(());
    };
    let found = match store.sale(&name)? {
        Some(sale) => Some(line(sale.report, true)),
        None => store.purchase_named(&name)?.map(|report| line(report, false)),
    };
    if found.is_none() {
        store.check_has_all_sales()?;
    }
    printer.line(
        &found.with_context(|| format!("this wallet has neither made nor paid an order {name}"))?,
    );
    Ok(())
}
