//! `deposit`, `withdraw`, `leave` and `close`: the commands that move money on chain.

use anyhow::{anyhow, bail, ensure};
use tallyfern_wallet::ReadOnly;
use tallyfern_wallet::phone::{
    Address, Error, Intent, Obstacle, OwnId, Phone, Status, TransferStatus,
};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::SPLICE_FEE;

use super::equal::EqualOrder;
use super::line::{Id, Line};
use super::online::{Needs, Online, is_synced};

fn unfinished(what: &str) -> impl Fn(String) -> anyhow::Error {
    move |cause| anyhow!("{what} is not finished: {cause}. It is stored, and a sync carries on.")
}

pub async fn deposit(
    mut online: Online<'_>,
    faucet: Option<Amount>,
    id: Option<u64>,
) -> anyhow::Result<()> {
    online.refuse_read_only()?;
    online.printer.line(&Line::Address { address: online.phone.wallet().address().to_string() });
    end_leave(&mut online).await?;
    end_withdrawal(&mut online).await?;
    let mut taken = None;
    if let Some(amount) = faucet {
        let is_own = id.is_none();
        let OwnId { id, is_taken } = online.order_id(id, &Intent::faucet(amount))?;
        let coin = online.phone.order_from_faucet(id, amount)?;
        // Only the chain remembers what a lost phone has drawn.
        let mut was_drawn = false;
        online.await_chain(async { coin.await.map(|it| was_drawn = it) }).await?;
        taken = (is_taken || (is_own && was_drawn)).then_some(id);
    }
    online.ask_chain(async |phone| phone.find_coins().await).await?;
    let wallet = online.phone.wallet();
    let is_idle = matches!(wallet.status(), Status::Open | Status::NoChannel);
    if is_idle && wallet.holdings().on_chain == 0 && faucet.is_none() {
        online
            .printer
            .warn("No coins are waiting. Send some to this address, and run `deposit` again.");
        return Ok(());
    }
    if matches!(online.phone.wallet().status(), Status::NoChannel | Status::Closed) {
        online.phone.open_with_coins()?;
    }
    let is_taken_in = |it: &Phone| {
        it.wallet().status() == Status::Open
            && it.wallet().holdings().on_chain <= 2 * SPLICE_FEE
            && !it.wallet().has_unlisted_coins()
    };
    let synced = online.until_idle_or(Phone::is_up_to_date, is_taken_in).await?;
    online.refuse_read_only()?;
    online.finish().await;
    synced.map_err(unfinished("the deposit"))?;
    if online.phone.wallet().has_coins_over_limit() {
        bail!(
            "{} stays on chain, as this wallet's pass has no room for it. A sync takes each coin in \
             once it fits, and `withdraw` or `leave` sends it on",
            online.printer.money(online.phone.wallet().balance().on_chain)
        );
    }
    ensure_all_coins_count(&online.phone)?;
    if (1..=2 * SPLICE_FEE).contains(&online.phone.wallet().balance().on_chain) {
        let [fee, least] = [SPLICE_FEE, 2 * SPLICE_FEE].map(|it| online.printer.money(it));
        online.printer.warn(format_args!(
            "A deposit costs {fee}, so coins wait until they are worth over {least}."
        ));
    }
    taken.map_or(Ok(()), |id| online.stop_at_equal(&format!("has had the faucet's coin, as {id}")))
}

pub fn ensure_all_coins_count(phone: &Phone) -> anyhow::Result<()> {
    ensure!(
        !phone.wallet().has_unlisted_coins(),
        "the wallet's address has more coins than it keeps at once, so its balance lacks the \
         smallest. Run `deposit` to take them in"
    );
    Ok(())
}

/// What a `leave` has begun to send goes first, as it would take any coins that are found meanwhile.
async fn end_leave(online: &mut Online<'_>) -> anyhow::Result<()> {
    online.phone.call_off_leave()?;
    let is_ending = |it: &Phone| matches!(it.wallet().status(), Status::Leaving | Status::Closing);
    if !is_ending(&online.phone) {
        return Ok(());
    }
    let over = online.until(Needs::RelayAndChain, |it| !is_ending(it) || is_synced(it)).await?;
    online.refuse_read_only()?;
    let held = || "the wallet is leaving, and waits for its payments to end".into();
    if over.is_err() || online.phone.wallet().status() == Status::Leaving {
        online.finish().await;
        bail!(
            "nothing was deposited: {}. Coins that come to this address stay; run `deposit` again",
            over.err().unwrap_or_else(held)
        );
    }
    Ok(())
}

/// A wallet with no channel can ask for one only once its withdrawal is over.
async fn end_withdrawal(online: &mut Online<'_>) -> anyhow::Result<()> {
    let is_paying_out = |it: &Phone| {
        matches!(it.wallet().status(), Status::NoChannel | Status::Closed)
            && it.wallet().awaited_withdrawal() > 0
    };
    if !is_paying_out(&online.phone) {
        return Ok(());
    }
    let over = online.until(Needs::Chain, |it| !is_paying_out(it)).await?;
    online.refuse_read_only()?;
    if let Err(cause) = over {
        online.finish().await;
        bail!("nothing was deposited, as an earlier withdrawal is not finished: {cause}");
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
    online.refuse_read_only()?;
    online.ask_chain(async |phone| phone.find_coins().await).await?;
    Ok(Needs::Chain)
}

pub async fn withdraw(
    mut online: Online<'_>,
    amount: Amount,
    to: Address,
    id: Option<u64>,
) -> anyhow::Result<()> {
    let needs = prepare(&mut online).await?;
    let OwnId { id, is_taken } = online.order_id(id, &Intent::withdraw(amount, to))?;
    let is_repeat = online.phone.store().withdrawal(id)?.is_some();
    if !is_repeat {
        online.printer.line(&Line::quote(amount, SPLICE_FEE));
    }
    let status = online.phone.withdraw_as(id, amount, to)?.status;
    online.note_order();
    if is_repeat {
        online.printer.line(&Line::Repeated {
            id: Id(id),
            status: status.name(),
            what: "Withdrawal",
        });
    }
    let is_over = |phone: &Phone| {
        status != TransferStatus::Withdrawing || phone.wallet().awaited_withdrawal() == 0
    };
    let over = online.until(needs, is_over).await?;
    online.refuse_read_only()?;
    online.finish().await;
    over.map_err(unfinished("the withdrawal"))?;
    match online.phone.store().withdrawal(id)?.map(|withdrawal| withdrawal.status) {
        Some(TransferStatus::Withdrawn) if is_taken => {
            online.stop_at_equal(&format!("was made as withdrawal {id}, and is withdrawn"))
        }
        Some(TransferStatus::Withdrawn) => Ok(()),
        Some(TransferStatus::Elsewhere) => bail!(
            "another copy of this wallet may have made the withdrawal, or a reorg has undone its \
             coins: look at the address, and if it is not paid, withdraw with a new --id"
        ),
        _ => bail!("the channel closed first, and nothing was withdrawn; sync, and order it anew"),
    }
}

pub async fn leave(mut online: Online<'_>, to: Option<Address>) -> anyhow::Result<()> {
    let needs = prepare(&mut online).await?;
    let own = online.phone.wallet().address();
    let to = to.unwrap_or(own);
    online.phone.leave(to)?;
    online.note_order();
    if needs == Needs::RelayAndChain {
        end_channel(&mut online).await?;
    }
    let over = online.until(Needs::Chain, |it| !it.is_leaving() || it.has_sent_all()).await?;
    online.refuse_read_only()?;
    online.finish().await;
    online.name_ended_relays();
    over.map_err(unfinished("leaving"))?;
    let wallet = online.phone.wallet();
    if let Some(relay) = wallet.unanswered_relay() {
        return Err(unfinished("leaving")(Obstacle::Unanswered(relay).to_string()));
    }
    if let Some(cause) = uncollected(&online) {
        return Err(unfinished("leaving")(cause));
    }
    if online.phone.is_leaving() && online.phone.awaits_payout() {
        return Err(unfinished("leaving")("a closed channel has yet to pay out".into()));
    }
    if let held @ 1.. = online.phone.held_back() {
        let held = online.printer.money(held);
        return Err(unfinished("leaving")(format!("{held} is pending, and may have to go back")));
    }
    let rest = online.phone.wallet().holdings().on_chain;
    if rest > 0 && to != own {
        online.printer.warn(format_args!(
            "{} stays on chain, as it is too little to pay for its sending.",
            online.printer.money(rest)
        ));
    }
    Ok(())
}

fn uncollected(online: &Online<'_>) -> Option<String> {
    let accepted = online.phone.wallet().accepted();
    let amount = online.printer.money(accepted.iter().map(|it| it.face.amount).sum());
    (!accepted.is_empty()).then(|| format!("{amount} has been accepted, and has yet to arrive"))
}

async fn end_channel(online: &mut Online<'_>) -> anyhow::Result<()> {
    let must_wait = |phone: &Phone| phone.wallet().status() == Status::Leaving && is_synced(phone);
    let has_ended = |phone: &Phone| phone.wallet().channel().is_none();
    let over = online.until(Needs::RelayAndChain, |it| has_ended(it) || must_wait(it)).await?;
    online.refuse_read_only()?;
    if !has_ended(&online.phone) {
        online.finish().await;
        let held =
            "payments from this wallet are still held for their payees, or one to it is pending";
        let cause = over.err().or_else(|| uncollected(online));
        return Err(unfinished("leaving")(cause.unwrap_or_else(|| held.into())));
    }
    if let Some((to, amount)) = online.phone.paid_at_farewell() {
        online.printer.line(&Line::Left { address: to.to_string(), amount });
    }
    Ok(())
}

pub async fn close(
    mut online: Online<'_>,
    unchecked: bool,
    channel: Option<u32>,
) -> anyhow::Result<()> {
    let was_stuck = online.phone.wallet().balance().stuck > 0;
    if !unchecked && was_stuck && online.phone.wallet().channel().is_none() {
        bail!(Error::StuckChannel);
    }
    let (present, earlier) = (online.phone.channel_number(), online.phone.last_closed_number()?);
    // With no number, a close is the first one, or its repeat.
    let number = channel.or(earlier).or(present);
    match number {
        _ if unchecked => online.phone.close_channel_unchecked()?,
        Some(number) => online.phone.close_numbered(number)?,
        None => online.phone.close_channel()?,
    }
    online.note_order();
    if let Some((closed, present)) = number.zip(present).filter(|it| it.0 != it.1 && !unchecked) {
        let is_made =
            |it: &Phone| it.wallet().status() != Status::Open || !it.wallet().is_publishing();
        let made = online.until(Needs::Chain, is_made).await?;
        online.refuse_read_only()?;
        online.finish().await;
        made.map_err(unfinished("the close"))?;
        let is_named = channel.is_some();
        return if is_named { Ok(()) } else { Err(EqualOrder::of_close(closed, present).into()) };
    }
    let has_ended = |phone: &Phone| !phone.wallet().is_publishing();
    if let Err(cause) = online.until(Needs::Chain, has_ended).await? {
        online.phone.go_offline().await;
        return Err(unfinished("the close")(cause));
    }
    if online.phone.wallet().read_only() != Some(ReadOnly::Superseded) {
        online.refuse_read_only()?;
    }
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
