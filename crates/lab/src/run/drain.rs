//! After `end`: waking phones and moving the chain on, in turns, until nothing is unfinished.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tallyfern_wire::Height;
use tallyfern_wire::deadlines::{SETTLE_BLOCKS, is_final};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::pace::Pace;
use super::{Run, say};
use crate::fleet::{Deadline, Guests, Survey};

/// How long phones are woken again and again with nothing moving, before the chain is moved on.
const PATIENCE: Duration = Duration::from_millis(300);
/// At first, relays may still be finding each other after a fault.
const FIRST_PATIENCE: Duration = Duration::from_secs(3);
/// For a refund that is due. A relay that is still reading blocks must not be taken past the expiry.
const REFUND_PATIENCE: Duration = Duration::from_secs(15);
const ROUND_PAUSE: Duration = Duration::from_millis(100);
/// Less than from a payment's cutoff to its expiry.
const NEAR_BLOCKS: Height = 24;
/// The drain gives up when phones have been woken in vain for this long,
const MAX_IDLE: Duration = Duration::from_secs(120);
/// or the chain has been moved on this often,
const MAX_TURNS: u32 = 1000;
/// or this many penalty windows have passed beyond every known deadline.
const SPARE_WINDOWS: u32 = 2;
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(300);

/// An error says why the drain gave up. What is left unfinished then shows in the audit.
pub(super) async fn drain(run: &Run) -> anyhow::Result<()> {
    let (mut pace, mut idle, mut spare_windows) = (Pace::new(run), Duration::ZERO, 0);
    let mut patience = FIRST_PATIENCE;
    for turn in 0..MAX_TURNS {
        let (before, since) = (run.fleet.survey().await?.progress, Instant::now());
        let settled = Notify::new();
        let settling = async { settle(run, patience).await.map(|()| settled.notify_one()) };
        // In the first turn the chain still runs by itself.
        tokio::try_join!(settling, confirm_fundings(run, &settled, turn > 0))?;
        patience = PATIENCE;
        let tip = stop_chain(run).await?;
        let survey = run.fleet.survey().await?;
        let waiting_txs = run.cluster.control().mempool_len().await?;
        if survey.unfinished == 0 && waiting_txs == 0 {
            return Ok(());
        }
        idle = if survey.progress == before { idle + since.elapsed() } else { Duration::ZERO };
        let mut stops = stops(run, &survey, tip);
        stops.extend((waiting_txs > 0).then_some(tip + 1));
        spare_windows += u32::from(stops.is_empty());
        let (phones, payments) = (survey.unfinished, survey.payments);
        ensure!(
            idle < MAX_IDLE && spare_windows <= SPARE_WINDOWS,
            "{phones} phones are stuck, with {payments} payments; {}",
            survey.example.into_iter().chain(survey.trouble).collect::<Vec<_>>().join("; ")
        );
        let target = next_stop(&stops, tip).unwrap_or(tip + Height::from(run.world.penalty_window));
        let height = run.recorder.run_height(target);
        say(format_args!("{phones} phones and {payments} payments wait; mining to {height}"));
        pace.mine_to(target, &survey.deadlines).await?;
    }
    bail!("the chain was moved on {MAX_TURNS} times")
}

/// Pauses the chain, and waits until the history has all of it.
pub(super) async fn stop_chain(run: &Run) -> anyhow::Result<Height> {
    run.cluster.control().set_block_ms(None).await?;
    let tip = run.cluster.chain().tip().await?.height;
    follow_to(run, tip).await.map(|()| tip)
}

pub(super) async fn follow_to(run: &Run, tip: Height) -> anyhow::Result<()> {
    let mut seen = run.seen.subscribe();
    let followed = timeout(FOLLOW_TIMEOUT, seen.wait_for(|seen| seen.tip >= tip)).await;
    followed.map(drop).context("the chain's blocks do not arrive")
}

/// A phone that opens or splices waits for blocks, so they come at the script's pace until then.
async fn confirm_fundings(run: &Run, settled: &Notify, is_paused: bool) -> anyhow::Result<()> {
    let (control, pause) = (run.cluster.control(), Duration::from_millis(run.world.block_ms));
    while timeout(pause, settled.notified()).await.is_err() {
        let is_final = is_final(run.seen.borrow().last_used, run.recorder.tip());
        if is_paused && (!is_final || control.mempool_len().await? > 0) {
            control.mine(1).await?;
        }
    }
    Ok(())
}

/// Wakes unfinished phones and the payees of held payments, for as long as that gets anywhere.
async fn settle(run: &Run, patience: Duration) -> anyhow::Result<()> {
    let Survey { mut progress, mut payees, .. } = run.fleet.survey().await?;
    let mut since = Instant::now();
    loop {
        run.fleet.round(Guests::Draining(payees)).await?;
        let (survey, tip) = (run.fleet.survey().await?, run.recorder.tip());
        if survey.unfinished == 0 {
            return Ok(());
        }
        let refund_due = |&Deadline { expiry, payer_closed }: &Deadline| {
            !payer_closed && (run.world.margins().cutoff(expiry) + 1..=expiry).contains(&tip)
        };
        let patience =
            if survey.deadlines.iter().any(refund_due) { REFUND_PATIENCE } else { patience };
        if std::mem::replace(&mut progress, survey.progress) != survey.progress {
            since = Instant::now();
        } else if since.elapsed() >= patience {
            return Ok(());
        } else {
            sleep(ROUND_PAUSE.max(since.elapsed() / 2)).await;
        }
        payees = survey.payees;
    }
}

/// The heights above `tip` at which a phone may have something new to do or to learn.
fn stops(run: &Run, survey: &Survey, tip: Height) -> BTreeSet<Height> {
    let window = Height::from(run.world.penalty_window);
    let mut stops = BTreeSet::from([run.seen.borrow().last_used + SETTLE_BLOCKS]);
    for &Deadline { expiry, payer_closed } in &survey.deadlines {
        stops
            .extend([run.world.margins().cutoff(expiry) + 1, expiry.saturating_add(SETTLE_BLOCKS)]);
        stops.extend(payer_closed.then_some(expiry.saturating_add(window + 1)));
    }
    for &height in &run.seen.borrow().activity {
        stops.extend([height + SETTLE_BLOCKS, height + window + 1]);
    }
    stops.split_off(&(tip + 1))
}

/// No deadline falls on a phone, so one wake serves a whole run of stops that lie close together.
/// After a long jump the first is kept, to see that the relays have caught up.
fn next_stop(stops: &BTreeSet<Height>, tip: Height) -> Option<Height> {
    let mut reached = tip;
    let is_near = |stop: &&Height| **stop - std::mem::replace(&mut reached, **stop) < NEAR_BLOCKS;
    stops.iter().take_while(is_near).last().or(stops.first()).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_jump_ends_at_its_first_stop_and_near_stops_share_a_wake() {
        let stops = BTreeSet::from([1000, 1005, 1020, 5000]);
        assert_eq!(next_stop(&stops, 0), Some(1000));
        assert_eq!(next_stop(&stops, 999), Some(1020));
        assert_eq!(next_stop(&BTreeSet::new(), 0), None);
    }
}
