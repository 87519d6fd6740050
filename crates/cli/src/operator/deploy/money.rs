//! `deploy fee` and `deploy withdraw`. Each takes its change to every node.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use clap::{Args, value_parser};
use tallyfern_deploy::deployment::{Deployment, WithdrawalEnd, WithdrawalWish};
use tallyfern_wallet::phone::Address;
use tallyfern_wire::RelayId;
use tallyfern_wire::currency::{TypedAmount, shown};
use tallyfern_wire::directory::FeeRate;

use super::options::{Key, Options};
use super::{block_on, shell, spread_directory};
use crate::arguments;
use crate::terminal::say;

/// A tenth. More is surely a slip.
const MAX_PPM: i64 = 100_000;
const MAX_ID_BYTES: usize = 64;
const LOOK_PAUSE: Duration = Duration::from_millis(200);

#[derive(Args)]
#[command(after_help = "Example, for 2 and 0.05% of each payment:
  tallyfern deploy fee relay-1 --base 2 --ppm 500 --key ~/signing.key

If it is cut short, run it again.")]
pub struct Fee {
    /// Such as relay-1.
    #[arg(value_parser = arguments::relay)]
    relay: u16,
    /// For each payment: 2 in the smallest unit, or '0.02 KES' in the network's currency.
    #[arg(long, value_name = "AMOUNT")]
    base: TypedAmount,
    /// Millionths of each payment's amount.
    #[arg(long, value_parser = value_parser!(u32).range(..=MAX_PPM))]
    ppm: u32,
    /// For this long the relay also takes payments that were queued at its present fee.
    #[arg(long, value_name = "DAYS", default_value_t = 30, value_parser = value_parser!(u16).range(..=365))]
    grace_days: u16,
    #[command(flatten)]
    key: Key,
}

impl Fee {
    pub fn run(&self, deployment: &mut Deployment, options: &Options) -> anyhow::Result<String> {
        let (relay, key) = (RelayId(self.relay), deployment.signing_key(&self.key.path)?);
        let currency = deployment.shape().currency.clone();
        let money = |amount: u32| shown(amount.into(), currency.as_ref());
        let Ok(base) = self.base.worth(currency.as_ref())?.try_into() else {
            bail!("--base can be at most {}", money(u32::MAX))
        };
        let rate = FeeRate { base, parts_per_million: self.ppm };
        deployment.check_is_running(relay)?;
        deployment.record_settings()?;
        spread_directory(deployment, options)?;
        while block_on(deployment.step_fee(relay, rate, self.grace_days, &key))? {
            say(format_args!("Taking directory {} to every node", deployment.directory().serial))?;
            spread_directory(deployment, options)?;
        }
        Ok(format!("Done. {relay} charges {} and {} ppm of each payment.", money(base), self.ppm))
    }
}

#[derive(Args)]
#[command(after_help = "Example:
  tallyfern deploy withdraw relay-1 250000 bcrt1p... --id 2027-01 --key ~/signing.key

If it is cut short, run it again with the same id: it pays only once.")]
pub struct Withdraw {
    /// Such as relay-1.
    #[arg(value_parser = arguments::relay)]
    relay: u16,
    /// 2550 in the smallest unit, '25.50 KES' in the network's currency, or `all` for what the relay can spare.
    amount: String,
    /// On the chain.
    address: Address,
    /// Your own name for this withdrawal.
    #[arg(long)]
    id: String,
    // Off, as a slip would void an order that was meant. Give it when the relay cannot afford the
    // waiting one. Nothing was measured (journal 2662).
    /// Take the place of the relay's unpaid order. Only one of the two can be paid.
    #[arg(long)]
    replace: bool,
    #[command(flatten)]
    key: Key,
}

impl Withdraw {
    pub fn run(&self, deployment: &mut Deployment, options: &Options) -> anyhow::Result<String> {
        let (id, key) = (&self.id, deployment.signing_key(&self.key.path)?);
        ensure!(
            (1..=MAX_ID_BYTES).contains(&id.len()) && id.bytes().all(|it| it.is_ascii_graphic()),
            "--id takes 1 to {MAX_ID_BYTES} letters, digits and marks, with no spaces"
        );
        let currency = deployment.shape().currency.clone();
        let amount = match self.amount.eq_ignore_ascii_case("all") {
            true => None,
            false => Some(
                arguments::amount(&self.amount)
                    .map_err(anyhow::Error::msg)?
                    .worth(currency.as_ref())?,
            ),
        };
        let (relay, to) = (RelayId(self.relay), self.address.key());
        let wish = WithdrawalWish { id: id.clone(), relay, amount, to, replaces: self.replace };
        // An outdated plan may lack the id. No directory goes out yet, as this folder's last one may
        // have an order that no host has had, and that this command is to correct.
        block_on(deployment.check_is_current(&shell(options)?))?;
        let order = block_on(deployment.order_withdrawal(&wish, &key))?;
        let amount = shown(order.amount, currency.as_ref());
        let later = deployment.withdrawal_after(id, relay);
        let tense = later.map_or("is", |_| "was");
        say(format_args!(
            "Withdrawal {id} {tense} ordered: {amount} from {relay} to {}",
            self.address
        ))?;
        spread_directory(deployment, options)?;
        let deadline = Instant::now() + Duration::from_secs(options.wait.into());
        loop {
            match block_on(deployment.withdrawal_end(&order)) {
                Ok(Some(WithdrawalEnd::Paid { txid, height })) => {
                    return Ok(format!("It was paid in block {height}, by transaction {txid}."));
                }
                Ok(Some(WithdrawalEnd::Forestalled(other))) => bail!(
                    "withdrawal {id} was not paid, and cannot be: withdrawal {other} was paid in its place"
                ),
                Ok(Some(WithdrawalEnd::Lapsed)) => bail!(
                    "withdrawal {id} was not paid, and cannot be: another transaction has spent its coin. Order it again with a new id"
                ),
                _ if Instant::now() < deadline => std::thread::sleep(LOOK_PAUSE),
                Ok(None) if let Some(later) = later => bail!(
                    "withdrawal {id} is not paid, and withdrawal {later} has replaced it. Only a transaction that {relay} sent before can still pay it"
                ),
                Ok(None) => bail!(
                    "withdrawal {id} is not paid yet. {relay} pays it once it can spare that much and the chain has room; repeat this command to see"
                ),
                Err(error) => return Err(error),
            }
        }
    }
}
