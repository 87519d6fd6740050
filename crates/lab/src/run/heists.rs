//! `breach` and `cheat`: choosing the channels among all the fleet's, and publishing.

use bitcoin::{OutPoint, Transaction};
use tallyfern_chain::Rejection;
use tokio::sync::mpsc;

use super::{Run, say};
use crate::fleet::patiently;
use crate::history::{Event, Fault, FaultOp};
use crate::script::{self, Line, Phone, Target};

/// Until `heists` closes.
pub(super) async fn carry_out(run: &Run, mut heists: mpsc::Receiver<Line>) -> anyhow::Result<()> {
    while let Some(Line { t, event }) = heists.recv().await {
        let (mut prey, mut forced) = (run.fleet.case().await?, false);
        prey.retain(|(_, funding)| !run.seen.borrow().ending.contains(funding));
        if let script::Event::Breach { relay, channels, spread } = event {
            prey.sort_unstable();
            prey.truncate(channels as usize);
            say(format_args!("t={t}: breach of {} channels of {relay}", prey.len()));
            run.recorder.record(Event::Fault(Fault::new(FaultOp::Breach, [Target::Relay(relay)])));
            forced = !spread;
        }
        let with_input = |(phone, funding): (Phone, OutPoint)| {
            (phone, run.seen.borrow().first_inputs.get(&funding.txid).copied().unwrap_or_default())
        };
        let chosen: Vec<_> = prey.into_iter().map(with_input).collect();
        publish(run, run.fleet.steal(&chosen).await?, forced).await;
        run.fleet.pursue().await?;
    }
    Ok(())
}

async fn publish(run: &Run, commitments: Vec<(OutPoint, Transaction)>, forced: bool) {
    run.seen.send_modify(|seen| {
        for (funding, tx) in &commitments {
            if seen.ending.insert(*funding) {
                seen.unpunished.insert(*funding, tx.compute_txid());
            }
        }
    });
    let txs = || commitments.iter().map(|(_, tx)| tx.clone());
    let results: Vec<Result<(), Rejection>> = patiently(|| async {
        match forced {
            true => run.cluster.control().force(txs().collect()).await,
            false => run.cluster.chain().broadcast(txs().map(|tx| vec![tx]).collect()).await,
        }
    })
    .await;
    let refusals: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    if let Some(first) = refusals.first() {
        say(format_args!("warning: the chain refused {} revoked states: {first}", refusals.len()));
    }
}
