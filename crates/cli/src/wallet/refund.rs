//! `refund`.

use clap::Args;
use tallyfern_wallet::phone::{Refund, RefundOrder, Status};
use tallyfern_wallet::{Life, Span};
use tallyfern_wire::Reference;
use tallyfern_wire::currency::TypedAmount;

use super::equal::EqualOrder;
use super::line::{Id, Line};
use super::online::Online;
use super::options::Budget;
use super::orders::SaleLine;
use super::pay;
use crate::arguments::amount;

#[derive(Args)]
#[command(after_help = "Examples:
  tallyfern wallet refund 3f9a-07c2-55e1-b0d4
  tallyfern wallet refund 3f9a-07c2-55e1-b0d4 500
  tallyfern wallet refund 3f9a-07c2-55e1-b0d4 500 --number 2    # another 500")]
pub struct Options {
    /// Of a payment that you have received, as `history` and `order` show it.
    reference: Reference,
    /// What the buyer gets. The relay's fee comes on top [default: all that is left]
    #[arg(value_parser = amount, allow_negative_numbers = true)]
    amount: Option<TypedAmount>,
    /// Which of the payment's refunds this is, from 1. Each is made once, however often it is given.
    #[arg(long)]
    number: Option<u8>,
    /// The buyer's invoice, for a payment that came with no return address.
    #[arg(long, value_name = "INVOICE")]
    to: Option<String>,
    /// How long the buyer has to collect it, such as 7d [default: as for `pay`]
    #[arg(long, value_name = "TIME")]
    collect_within: Option<Span>,
    // Off, as the refund then waits for a sync. It answers without waiting for coverage: use it
    // where there is none. The gain was not measured (journal 2822).
    /// Only put it in the outbox.
    #[arg(long)]
    offline: bool,
    #[command(flatten)]
    pub budget: Budget,
}

pub async fn refund(mut online: Online<'_>, options: &Options) -> anyhow::Result<()> {
    let life = options.collect_within.map_or(Life::Usual, Life::CollectWithin);
    let order = RefundOrder {
        sale: options.reference,
        amount: online.printer.worth_if_any(&options.amount)?,
        number: options.number,
        to: options.to.as_deref().map(str::parse).transpose()?,
        expiry: life.on(online.phone.directory())?.expiry(),
    };
    if online.phone.wallet().status() != Status::Open && !options.offline {
        online.catch_up().await?;
    }
    let Refund { id, number, amount, left, is_repeat, next_number } = online.phone.refund(order)?;
    online.printer.line(&Line::Sale(SaleLine::Refund { id: Id(id), number, amount, left }));
    pay::see_through(&mut online, id, is_repeat, options.offline).await?;
    if is_repeat && options.number.is_none() {
        return Err(EqualOrder::of_refund(number, next_number.filter(|_| left >= amount)).into());
    }
    Ok(())
}
