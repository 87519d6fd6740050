//! A fleet process's part in a `breach` or a `cheat`: it has the old states, and is their thief.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::Context;
use bitcoin::{OutPoint, Transaction};
use tallyfern_chain::{ChainClient, ChainError};
use tallyfern_wire::RelayId;
use tallyfern_wire::chain::OutputStatus;
use tokio::sync::{Mutex, mpsc};
use tokio::time::sleep;

use super::{Answers, Prey, Recorder};
use crate::cluster::Shape;
use crate::run::say;
use crate::script::Phone;
use crate::thief::{self, Loot, Theft, in_parallel};

/// A thief waits this long for a chain that is down.
const CHAIN_PATIENCE: Duration = Duration::from_secs(300);
const CHAIN_RETRY: Duration = Duration::from_millis(200);
const MAX_WAITING_PLANS: usize = 16 * 1024;

enum Plan {
    Breach(RelayId, Answers<Vec<Prey>>),
    Cheat(Phone, Answers<Option<Loot>>),
}

/// The heist in hand.
#[derive(Default)]
struct Heist {
    /// `None` if a phone cheats.
    relay: Option<RelayId>,
    prey: Vec<Prey>,
    thefts: Vec<Theft>,
}

/// Every process has a plan for every heist of the script, and the run takes them in order.
pub(super) struct Robbery {
    shape: Shape,
    chain: ChainClient,
    recorder: Recorder,
    planner: mpsc::Sender<Plan>,
    plans: Mutex<mpsc::Receiver<Plan>>,
    heist: Mutex<Heist>,
    gang: mpsc::Sender<Vec<Theft>>,
}

impl Robbery {
    pub fn new(shape: Shape, chain_address: &str, recorder: Recorder) -> Self {
        let (planner, plans) = mpsc::channel(MAX_WAITING_PLANS);
        let (chain, (gang, thefts)) = (ChainClient::new(chain_address), mpsc::channel(1));
        tokio::spawn(thief::pursue(chain.clone(), thefts));
        Self { shape, chain, recorder, planner, plans: plans.into(), heist: Mutex::default(), gang }
    }

    pub async fn plan_breach(&self, relay: RelayId, prey: Answers<Vec<Prey>>) {
        self.planner.send(Plan::Breach(relay, prey)).await.ok();
    }

    pub async fn plan_cheat(&self, phone: Phone, loot: Answers<Option<Loot>>) {
        self.planner.send(Plan::Cheat(phone, loot)).await.ok();
    }

    pub async fn case(&self) -> anyhow::Result<Vec<(Phone, OutPoint)>> {
        let plan = self.plans.lock().await.recv().await.context("no heist is planned")?;
        let (relay, prey): (_, Vec<_>) = match plan {
            Plan::Breach(relay, prey) => {
                (Some(relay), prey.all().await?.into_iter().flatten().collect())
            }
            Plan::Cheat(phone, loot) => {
                let prey = |loot| Prey { phone, loot, acks: Vec::new() };
                (None, loot.all().await?.into_iter().flatten().map(prey).collect())
            }
        };
        let fundings = prey.iter().map(|prey| (prey.phone, prey.loot.terms().funding)).collect();
        *self.heist.lock().await = Heist { relay, prey, thefts: Vec::new() };
        Ok(fundings)
    }

    pub async fn steal(&self, chosen: Vec<(Phone, OutPoint)>) -> Vec<(OutPoint, Transaction)> {
        let (mut heist, coins) = (self.heist.lock().await, HashMap::<_, _>::from_iter(chosen));
        let mut prey = std::mem::take(&mut heist.prey);
        prey.retain(|prey| coins.contains_key(&prey.phone));
        let thefts = match heist.relay {
            Some(relay) => self.breach(relay, prey, &coins).await,
            None => prey.into_iter().filter_map(|prey| prey.loot.cheat()).collect(),
        };
        let sign = |theft: Theft| ((theft.funding(), theft.commitment()), theft);
        let commitments;
        (commitments, heist.thefts) = in_parallel(thefts, sign).await.into_iter().unzip();
        commitments
    }

    async fn breach(
        &self,
        relay: RelayId,
        mut prey: Vec<Prey>,
        coins: &HashMap<Phone, OutPoint>,
    ) -> Vec<Theft> {
        let acks = prey.iter_mut().flat_map(|prey| prey.acks.drain(..));
        acks.for_each(|ack| self.recorder.write(ack));
        let coins: Vec<_> = prey.iter().map(|prey| coins[&prey.phone]).collect();
        let fundings = patiently(|| self.chain.outputs(&coins)).await;
        let seed = self.shape.relay_seed(relay);
        let steal = move |(prey, coin): (Prey, _)| match coin {
            OutputStatus::Spent(funding) => prey.loot.breach(&seed, &funding.tx),
            _ => None,
        };
        let thefts = in_parallel(prey.into_iter().zip(fundings).collect(), steal).await;
        thefts.into_iter().flatten().collect()
    }

    pub async fn pursue(&self) {
        let thefts = std::mem::take(&mut self.heist.lock().await.thefts);
        self.gang.send(thefts).await.ok();
    }
}

pub(crate) async fn patiently<T: Default, Answer: Future<Output = Result<T, ChainError>>>(
    ask: impl Fn() -> Answer,
) -> T {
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
