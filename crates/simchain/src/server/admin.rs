//! The chain's side of the admin interface.

use anyhow::{Context, Result};
use tallyfern_admin::{ChainStatus, Membership, Role, Source};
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
            block_slots: self.config.block_txs.into(),
            used_slots: 0,
            replica: None,
            directory_serial: None,
        })
    }
}

impl Source for Clerk {
    async fn status(&self) -> Result<Role> {
        let observer = self.observer.borrow().clone().context("it is changing its store")?;
        let (standing, post) = (observer.standing(), self.post.borrow().clone());
        let replica = Some(Membership {
            replicas: self.config.replica().addresses.len(),
            term: standing.term,
            replicas_in_step: matches!(post, Post::Leader(_)).then_some(standing.in_step),
            is_ready: standing.is_ready,
            is_recovering: standing.is_recovering,
            is_damaged: standing.is_damaged,
            is_refilling: standing.is_refilling,
            replica_away: standing.away,
            is_growing: standing.is_growing,
            moves: self.config.replica().seats.iter().sum(),
        });
        let status = match post {
            Post::Leader(node) => node.status().await?,
            _ => self.followers_status(observer).await?,
        };
        Ok(Role::Chain(ChainStatus { replica, ..status }))
    }
}
