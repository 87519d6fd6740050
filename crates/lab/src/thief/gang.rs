//! Following many thefts on the chain at once.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZeroUsize;
use std::thread;

use bitcoin::{OutPoint, Transaction};
use tallyfern_chain::{Block, ChainClient, ChainError, ChainEvent};
use tallyfern_wire::chain::{OutputStatus, Spend};
use tallyfern_wire::{Amount, Height};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::Theft;

/// A commitment that waits in the mempool is offered again only in case the chain has lost it.
const REOFFER_BLOCKS: Height = 16;

struct Case {
    theft: Theft,
    watch: Vec<OutPoint>,
    /// The tip at which to look again. 0 means now.
    look_at: Option<Height>,
}

/// Publishes each theft that is not on chain yet, and takes its outputs, until `thefts` closes.
pub async fn pursue(chain: ChainClient, mut thefts: mpsc::Receiver<Vec<Theft>>) {
    let (mut events, mut gang) = (chain.follow(None), Gang::default());
    loop {
        tokio::select! {
            more = thefts.recv() => match more {
                Some(more) => more.into_iter().for_each(|theft| gang.add(theft)),
                None => return,
            },
            Some(event) = events.recv() => match event {
                ChainEvent::Connected(block) => gang.read(&block),
                ChainEvent::Rewound { .. } | ChainEvent::WasTip | ChainEvent::Lost => gang.look_at_all(),
                // If the chain does not answer, the cases stay due.
                ChainEvent::AtTip { height } => drop(gang.act(&chain, height).await),
            },
        }
    }
}

#[derive(Default)]
struct Gang {
    /// By funding.
    cases: BTreeMap<OutPoint, Case>,
    /// The funding that each watched output comes from.
    watched: HashMap<OutPoint, OutPoint>,
}

impl Gang {
    fn add(&mut self, theft: Theft) {
        let funding = theft.funding();
        self.watched.insert(funding, funding);
        self.cases.entry(funding).or_insert(Case { theft, watch: vec![funding], look_at: Some(0) });
    }

    fn read(&mut self, block: &Block) {
        for input in block.txs.iter().flat_map(|tx| &tx.input) {
            let funding = self.watched.get(&input.previous_output);
            if let Some(case) = funding.and_then(|funding| self.cases.get_mut(funding)) {
                case.look_at = Some(0);
            }
        }
    }

    fn look_at_all(&mut self) {
        self.cases.values_mut().for_each(|case| case.look_at = Some(0));
    }

    async fn act(&mut self, chain: &ChainClient, tip: Height) -> Result<(), ChainError> {
        let is_due = |case: &Case| case.look_at.is_some_and(|height| height <= tip);
        while self.cases.values().any(is_due) {
            let due = self.cases.values().filter(|case| is_due(case));
            let asked: Vec<_> = due.flat_map(|case| &case.watch).copied().collect();
            let (statuses, fee_rate) = (chain.outputs(&asked).await?, chain.fee_rate().await?);
            let spends = asked.into_iter().zip(statuses).filter_map(|(outpoint, status)| {
                if let OutputStatus::Spent(spend) = status { Some((outpoint, spend)) } else { None }
            });
            let spends: BTreeMap<_, _> = spends.collect();
            let due = self.cases.extract_if(.., |_, case| is_due(case)).map(|(_, case)| case);
            let plan = move |case: Case| case.plan(&spends, tip, fee_rate);
            let mut packages = Vec::new();
            for (case, offers) in in_parallel(due.collect(), plan).await {
                let funding = case.theft.funding();
                self.watched.extend(case.watch.iter().map(|&outpoint| (outpoint, funding)));
                self.cases.insert(funding, case);
                packages.extend(offers);
            }
            chain.broadcast(packages).await?;
        }
        Ok(())
    }
}

impl Case {
    fn plan(
        mut self,
        spends: &BTreeMap<OutPoint, Spend>,
        tip: Height,
        fee_rate: Amount,
    ) -> (Self, Vec<Vec<Transaction>>) {
        let resolution = self.theft.resolve(spends, tip, fee_rate);
        let complete = resolution.watch.iter().all(|outpoint| self.watch.contains(outpoint));
        self.watch = resolution.watch;
        self.look_at = match resolution.ending {
            _ if !complete => Some(0),
            None => Some(tip + REOFFER_BLOCKS),
            Some(_) => resolution.wake_at.map(|height| height.max(tip + 1)),
        };
        (self, if complete { resolution.packages } else { Vec::new() })
    }
}

/// Keeps the order. A mass breach takes seconds of signing, of which half the cores are spared.
pub(crate) async fn in_parallel<T: Send + 'static, U: Send + 'static>(
    mut items: Vec<T>,
    work: impl Fn(T) -> U + Send + Sync + 'static,
) -> Vec<U> {
    let threads = thread::available_parallelism().map_or(1, NonZeroUsize::get).div_ceil(2);
    let share = items.len().div_ceil(threads).max(1);
    let all = spawn_blocking(move || {
        thread::scope(|scope| {
            let mut workers = Vec::new();
            while !items.is_empty() {
                let part = items.split_off(items.len().saturating_sub(share));
                workers.push(scope.spawn(|| part.into_iter().map(&work).collect::<Vec<_>>()));
            }
            workers.into_iter().rev().flat_map(|worker| worker.join().expect("no panic")).collect()
        })
    });
    all.await.expect("no panic")
}
