//! The tower's side of the admin interface.

use std::time::Duration;

use anyhow::{Context, Result};
use tallyfern_admin::{Role, Source, Tally, TowerStatus};
use tallyfern_chain::ChainClient;
use tallyfern_wire::crypto::VerifyKey;
use tokio::sync::{mpsc, oneshot};

use crate::Settings;

const QUEUED_QUESTIONS: usize = 16;
/// The status matters most when the chain is away.
const CHAIN_PATIENCE: Duration = Duration::from_secs(1);

pub(super) type Question = oneshot::Sender<TowerStatus>;

pub(super) struct Clerk {
    questions: mpsc::Sender<Question>,
    chain: ChainClient,
    coin_key: VerifyKey,
}

impl Clerk {
    pub fn new(settings: &Settings) -> (Self, mpsc::Receiver<Question>) {
        let (questions, asked) = mpsc::channel(QUEUED_QUESTIONS);
        let chain = ChainClient::new(&settings.directory.chain);
        (Self { questions, chain, coin_key: settings.seed.coin_key().public() }, asked)
    }
}

impl Source for Clerk {
    async fn status(&self) -> Result<Role> {
        let coins = tokio::time::timeout(CHAIN_PATIENCE, self.chain.coins(&self.coin_key)).await;
        let coins = coins.ok().and_then(Result::ok);
        let fee_coins = coins.map(|coins| coins.iter().map(|coin| Tally::one(coin.amount)).sum());
        let (asker, answer) = oneshot::channel();
        self.questions.send(asker).await.ok();
        Ok(Role::Tower(TowerStatus { fee_coins, ..answer.await.context("the tower has stopped")? }))
    }
}
