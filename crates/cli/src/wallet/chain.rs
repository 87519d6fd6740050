//! `deposit`, `withdraw`, `leave` and `close`: the commands that move money on chain.

use anyhow::{anyhow, bail, ensure};
use tallyfern_wallet::phone::{Address, Obstacle, Phone, Status};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::SPLICE_FEE;

use super::line::Line;
use super::online::{Needs, Online, by, is_synced};
use crate::terminal::{money, warn};

fn unfinished(what: &str) -> impl Fn(String) -> anyhow::Error {
    move |cause| anyhow!("{what} is not finished: {cause}. It is stored, and a sync carries on.")
}

pub async fn deposit(mut online: Online<'_>, faucet: Option<Amount>) -> anyhow::Result<()> {
    online.refuse_old_copy()?;
    online.printer.line(&Line::Address { address: online.phone.wallet().address().to_string() });
    if let Some(amount) = faucet {
        by(online.deadline, online.phone.ask_faucet(amount)).await?;
    }
    by(online.deadline, online.phone.find_coins()).await?;
    if online.phone.wallet().coins().next().is_none() {
        warn("No coins are waiting. Send some to this address, and run `deposit` again.");
        return Ok(());
    }
    if matches!(online.phone.wallet().status(), Status::NoChannel | Status::Closed) {
        online.phone.open_with_coins()?;
    }
    let synced = online.until(Needs::RelayAndChain, is_synced).await?;
    online.refuse_old_copy()?;
    online.finish().await;
    synced.map_err(unfinished("the deposit"))?;
    if (1..=2 * SPLICE_FEE).contains(&online.phone.wallet().balance().on_chain) {
        let (fee, least) = (money(SPLICE_FEE), money(2 * SPLICE_FEE));
        warn(format_args!(
            "A deposit costs {fee}, so coins wait until they are worth over {least}."
        ));
    }
    Ok(())
}

/// Tells whose help it takes to move the wallet's money: with no channel, only the chain's.
async fn prepare(online: &mut Online<'_>) -> anyhow::Result<Needs> {
    let has_only_coins = |phone: &Phone| {
        phone.wallet().channel().is_none() && phone.wallet().status() != Status::Restoring
    };
    if !has_only_coins(&online.phone) && online.phone.wallet().status() != Status::Leaving {
        online.catch_up().await?;
    }
    if !has_only_coins(&online.phone) {
        return Ok(Needs::RelayAndChain);
    }
    online.refuse_old_copy()?;
    by(online.deadline, online.phone.find_coins()).await?;
    Ok(Needs::Chain)
}

pub async fn withdraw(mut online: Online<'_>, amount: Amount, to: Address) -> anyhow::Result<()> {
    let needs = prepare(&mut online).await?;
    online.printer.line(&Line::quote(amount, SPLICE_FEE));
    online.phone.withdraw(amount, to)?;
    let fees = online.phone.wallet().chain_fees();
    let is_over = |phone: &Phone| phone.wallet().awaited_withdrawal() == 0;
    let over = online.until(needs, is_over).await?;
    online.refuse_old_copy()?;
    online.finish().await;
    over.map_err(unfinished("the withdrawal"))?;
    let wallet = online.phone.wallet();
    let is_unbroken = needs == Needs::Chain || wallet.status() == Status::Open;
    let is_paid = is_unbroken && wallet.chain_fees() > fees;
    ensure!(is_paid, "the channel closed first, and nothing was withdrawn; sync, and try again");
    Ok(())
}

pub async fn leave(mut online: Online<'_>, to: Option<Address>) -> anyhow::Result<()> {
    let needs = prepare(&mut online).await?;
    let own = online.phone.wallet().address();
    let to = to.unwrap_or(own);
    online.phone.leave(to)?;
    if needs == Needs::Chain {
        let over = online.until(needs, |phone| phone.wallet().status() != Status::Leaving).await?;
        online.finish().await;
        return over.map_err(unfinished("leaving"));
    }
    let must_wait = |phone: &Phone| phone.wallet().status() == Status::Leaving && is_synced(phone);
    let is_over = |phone: &Phone| phone.wallet().status() == Status::Closed || must_wait(phone);
    let over = online.until(Needs::RelayAndChain, is_over).await?;
    online.refuse_old_copy()?;
    let held = "payments from this wallet are still held for their payees";
    let over = if must_wait(&online.phone) { Err(held.into()) } else { over };
    let paid = online.phone.wallet().closes().last().and_then(|(channel, report)| {
        let is_friendly = report.ending?.commitment.is_none();
        is_friendly.then(|| channel.state().balances.guest)
    });
    if let Some(amount) = paid.filter(|_| online.phone.wallet().status() == Status::Closed) {
        online.printer.line(&Line::Left { address: to.to_string(), amount });
        if to == own {
            by(online.deadline, online.phone.find_coins()).await?;
        }
    }
    online.finish().await;
    over.map_err(unfinished("leaving"))?;
    ensure!(paid.is_some(), "the channel closed first, so its money stays in the wallet, on chain");
    Ok(())
}

pub async fn close(mut online: Online<'_>, unchecked: bool) -> anyhow::Result<()> {
    if online.phone.wallet().status() == Status::Open {
        online.catch_up().await?;
    }
    online.refuse_old_copy()?;
    if unchecked { online.phone.close_channel_unchecked() } else { online.phone.close_channel() }?;
    let has_ended = |phone: &Phone| phone.wallet().channel().is_none();
    if let Err(cause) = online.until(Needs::Chain, has_ended).await? {
        online.phone.go_offline().await;
        if cause == Obstacle::Towers.to_string() {
            bail!(
                "the close is not finished: {cause}. A sync carries on. If the watchtowers stay \
                 away, and you are sure that this is the wallet's newest copy, add --unchecked."
            );
        }
        return Err(unfinished("the close")(cause));
    }
    online.refuse_old_copy()?;
    let wallet = online.phone.wallet();
    if let Some(ending) =
        wallet.close_report().and_then(|it| it.ending).filter(|_| !wallet.is_closed())
    {
        let penalty_window = wallet.directory().penalty_window;
        online.printer.line(&Line::Published { height: ending.height, penalty_window });
    }
    // The close is done whether or not the next channel opens now.
    let is_over = |phone: &Phone| phone.wallet().status() != Status::Reopening;
    online.until(Needs::RelayAndChain, is_over).await?.ok();
    online.finish().await;
    Ok(())
}
