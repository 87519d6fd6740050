//! `allow-orders`.

use clap::Args;
use tallyfern_serve::{Key, Office, batches};
use tallyfern_wallet::phone::USUAL_GRANTS;

use super::batch::list_rows;
use super::line::Line;
use super::online::Online;
use super::options::Budget;
use super::upkeep::Upkeep;

#[derive(Args)]
#[group(id = "allowing orders")]
#[command(
    after_help = "An order that only the lost phone knew is then paid again if you repeat it.

Examples:
  tallyfern wallet allow-orders
  tallyfern wallet allow-orders --batch 2027-w01"
)]
pub struct Options {
    /// How many single payments, refunds or withdrawals to allow.
    #[arg(long, value_name = "N", default_value_t = USUAL_GRANTS)]
    count: u32,
    /// Allow the unknown rows of this batch instead, and list them.
    #[arg(long, value_name = "KEY", conflicts_with = "count")]
    batch: Option<Key>,
    #[command(flatten)]
    pub budget: Budget,
}

pub fn allow(Online { mut phone, printer, .. }: Online, options: &Options) -> anyhow::Result<()> {
    let (count, amount) = match &options.batch {
        Some(key) => {
            let batch = batches::allow(&Office::open(phone.store())?, &mut phone, key)?;
            list_rows(&batch, printer);
            (batch.rows.len() as u64, Some(batch.amount.0))
        }
        None if phone.allow_orders(options.count)?.is_empty() => (0, None),
        None => (options.count.into(), None),
    };
    let doubts = phone.wallet().doubts().iter().map(|it| it.to_string()).collect();
    let sum = amount.map(|it| tallyfern_wire::currency::shown(it, printer.currency()).to_string());
    printer.line(&Line::Upkeep(Upkeep::OrdersAllowed { count, amount, doubts, sum }));
    Ok(())
}
