//! The chain's side of the admin interface.

use anyhow::{Context, Result};
use tallyfern_admin::{ChainStatus, Role, Source};
use tallyfern_replica::Observer;
use tallyfern_wire::chain::USUAL_FEE_RATE;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use super::Config;
use super::records::View;
use super::terms::Post;
use crate::ledger::records::History;

pub(super) struct Clerk {
    config: Config,
    post: watch::Receiver<Post>,
    observer: watch::Receiver<Option<Observer>>,
}

impl Clerk {
    pub fn new(
        config: Config,
        post: watch::Receiver<Post>,
        observer: watch::Receiver<Option<Observer>>,
    ) -> Self {
        Self { config, post, observer }
    }

    async fn followers_status(&self, observer: Observer) -> Result<ChainStatus> {
        let read = move || anyhow::Ok(History(&View::of(observer.applied())?).height());
        Ok(ChainStatus {
            height: spawn_blocking(read).await??,
            block_ms: Some(self.config.block_ms),
            mempool_txs: 0,
            fee_rate: USUAL_FEE_RATE,
        })
    }
}

impl Source for Clerk {
    async fn status(&self) -> Result<Role> {
        let observer = self.observer.borrow().clone().context("it is changing its store")?;
        let post = self.post.borrow().clone();
        let status = match post {
            Post::Leader(node) => node.status().await?,
            _ => self.followers_status(observer).await?,
        };
        Ok(Role::Chain(status))
    }
}
