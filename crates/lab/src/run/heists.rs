//! `breach` and `cheat`.

use std::time::{Duration, Instant};

use bitcoin::OutPoint;
use tallyfern_chain::{ChainError, Rejection};
use tallyfern_wire::RelayId;
use tallyfern_wire::chain::OutputStatus;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{Run, say};
use crate::fleet::{Answers, Prey};
use crate::history::{Event, Fault, FaultOp};
use crate::script::{Millis, Target};
use crate::thief::{Loot, Theft, in_parallel};

/// A thief waits this long for a chain that is down.
const CHAIN_PATIENCE: Duration = Duration::from_secs(300);
const CHAIN_RETRY: Duration = Duration::from_millis(200);

pub(super) struct Heist {
    pub t: Millis,
    pub plan: Plan,
}

pub(super) enum Plan {
    Breach { prey: Answers<Vec<Prey>>, relay: RelayId, channels: u32, spread: bool },
    Cheat(Answers<Option<Loot>>),
}

/// Publishes each heist's states and hands them to the `gang`, until `heists` closes.
pub(super) async fn carry_out(
    run: &Run,
    phone_coins: &[OutPoint],
    mut heists: mpsc::Receiver<Heist>,
    gang: &mpsc::Sender<Vec<Theft>>,
) -> anyhow::Result<()> {
    while let Some(Heist { t, plan }) = heists.recv().await {
        let is_open = |loot: &Loot| !run.seen.borrow().ending.contains(&loot.terms().funding);
        let (thefts, forced) = match plan {
            Plan::Cheat(loot) => {
                let loot = loot.all().await?.into_iter().flatten().filter(is_open);
                (loot.filter_map(Loot::cheat).collect(), false)
            }
            Plan::Breach { prey, relay, channels, spread } => {
                let all = prey.all().await?.into_iter().flatten();
                let mut prey: Vec<_> = all.filter(|prey| is_open(&prey.loot)).collect();
                prey.sort_unstable_by_key(|prey| prey.phone);
                prey.truncate(channels as usize);
                say(format_args!("t={t}: breach of {} channels of {relay}", prey.len()));
                let fault = Fault::new(FaultOp::Breach, [Target::Relay(relay)]);
                run.recorder.record(Event::Fault(fault));
                (breach(run, phone_coins, relay, prey).await, !spread)
            }
        };
        gang.send(publish(run, thefts, forced).await).await.ok();
    }
    Ok(())
}

async fn breach(run: &Run, coins: &[OutPoint], relay: RelayId, mut prey: Vec<Prey>) -> Vec<Theft> {
    prey.iter_mut().flat_map(|prey| prey.acks.drain(..)).for_each(|ack| run.recorder.write(ack));
    let coins: Vec<_> = prey.iter().map(|prey| coins[prey.phone as usize]).collect();
    let fundings = patiently(async || run.cluster.chain().outputs(&coins).await).await;
    let seed = run.cluster.shape().relay_seed(relay);
    let steal = move |(prey, coin): (Prey, _)| match coin {
        OutputStatus::Spent(funding) => prey.loot.breach(&seed, &funding.tx),
        _ => None,
    };
    let thefts = in_parallel(prey.into_iter().zip(fundings).collect(), steal).await;
    thefts.into_iter().flatten().collect()
}

async fn publish(run: &Run, thefts: Vec<Theft>, forced: bool) -> Vec<Theft> {
    let signed = in_parallel(thefts, |theft| (theft.commitment(), theft)).await;
    let (txs, thefts): (Vec<_>, Vec<_>) = signed.into_iter().unzip();
    run.seen.send_modify(|seen| {
        for (theft, tx) in thefts.iter().zip(&txs) {
            if seen.ending.insert(theft.funding()) {
                seen.unpunished.insert(theft.funding(), tx.compute_txid());
            }
        }
    });
    let packages = || txs.iter().map(|tx| vec![tx.clone()]).collect();
    let results: Vec<Result<(), Rejection>> = patiently(async || match forced {
        true => run.cluster.control().force(txs.clone()).await,
        false => run.cluster.chain().broadcast(packages()).await,
    })
    .await;
    let refusals: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    if let Some(first) = refusals.first() {
        say(format_args!("warning: the chain refused {} revoked states: {first}", refusals.len()));
    }
    thefts
}

async fn patiently<T: Default>(ask: impl AsyncFn() -> Result<T, ChainError>) -> T {
    let began = Instant::now();
    loop {
        match ask().await {
            Ok(answer) => return answer,
            Err(ChainError::Unreachable { .. }) if began.elapsed() < CHAIN_PATIENCE => {
                sleep(CHAIN_RETRY).await;
            }
            Err(error) => {
                say(format_args!("warning: the thief gave up: {error}"));
                return T::default();
            }
        }
    }
}
