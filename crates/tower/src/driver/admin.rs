//! The tower's side of the admin interface.

use std::time::Duration;

use anyhow::{Context, Result};
use tallyfern_admin::{DirectoryFeed, Role, Source, Tally, TowerStatus};
use tallyfern_chain::ChainClient;
use tallyfern_wire::crypto::VerifyKey;
use tokio::sync::{mpsc, oneshot};

const QUEUED_QUESTIONS: usize = 16;
/// The status matters most when the chain is away.
const CHAIN_PATIENCE: Duration = Duration::from_secs(1);

pub(super) type Question = oneshot::Sender<TowerStatus>;

pub(super) struct Clerk {
    questions: mpsc::Sender<Question>,
    chain: ChainClient,
    coin_key: VerifyKey,
    feed: DirectoryFeed,
}

impl Clerk {
    pub fn new(feed: &DirectoryFeed) -> (Self, mpsc::Receiver<Question>) {
        let (questions, asked) = mpsc::channel(QUEUED_QUESTIONS);
        let chain = ChainClient::new(feed.chain());
        let coin_key = feed.latest().seed.coin_key().public();
        (Self { questions, chain, coin_key, feed: feed.clone() }, asked)
    }
}

impl Source for Clerk {
    fn directory_feed(&self) -> Option<&DirectoryFeed> {
        Some(&self.feed)
    }

    async fn status(&self) -> Result<Role> {
        let coins = tokio::time::timeout(CHAIN_PATIENCE, self.chain.coins(&self.coin_key)).await;
        let coins = coins.ok().and_then(Result::ok);
        let fee_coins = coins.map(|coins| coins.iter().map(|coin| Tally::one(coin.amount)).sum());
        let (asker, answer) = oneshot::channel();
        self.questions.send(asker).await.ok();
        Ok(Role::Tower(TowerStatus { fee_coins, ..answer.await.context("the tower has stopped")? }))
    }
}
