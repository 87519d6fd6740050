//! One replica of the chain as a process. Its leader mines and answers, and the others pass their
//! callers on to it.

mod admin;
mod bearings;
mod checks;
mod config;
mod directory;
mod disk;
mod log;
mod node;
mod pages;
mod passing;
mod ports;
mod records;
mod seats;
mod staging;
mod terms;

use std::net::SocketAddr;

use anyhow::{Context, Result};
use tallyfern_replica::Error as ReplicaError;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;

pub use config::{Config, Replicas};
pub use disk::read_blocks;
use ports::Port;
use terms::{Post, Terms};

/// Callers that followers have brought, and the public port has yet to take.
const CARRIED_BACKLOG: usize = 128;
const LOOK_AT_DISK_EVERY: std::time::Duration = std::time::Duration::from_millis(100);

/// Serves until the disk fails. It is safe to kill at any moment.
pub async fn run(config: Config) -> Result<()> {
    match Server::start(config.clone()).await {
        Ok(mut server) => server.end().await,
        Err(error) => {
            let is_foreign = matches!(error.downcast_ref(), Some(ReplicaError::Foreign(_)));
            // It may be its host's only node, and silence would pass for a dead host.
            if is_foreign && config.replicas.is_some() && config.admin.token.is_some() {
                explain_until_emptied(&config, &error).await?;
            }
            Err(error)
        }
    }
}

async fn explain_until_emptied(config: &Config, error: &anyhow::Error) -> Result<()> {
    tracing::error!("{error:#}");
    let cause = error.root_cause().to_string();
    let _admin =
        tallyfern_admin::explain_foreign_disk(config.admin, &config.data_dir, cause).await?;
    while config.data_dir.join("keyspaces").exists() {
        tokio::time::sleep(LOOK_AT_DISK_EVERY).await;
    }
    Ok(())
}

/// A chain inside this process. It stops when dropped.
pub struct Server {
    address: SocketAddr,
    control_address: Option<SocketAddr>,
    admin: tallyfern_admin::Server,
    ports: JoinSet<()>,
    terms: JoinSet<Result<()>>,
    stop: Option<oneshot::Sender<()>>,
}

impl Server {
    /// An only replica serves when this returns. One of three does once they have a leader.
    pub async fn start(config: Config) -> Result<Self> {
        config.check()?;
        let listener = listen(&config.listen).await?;
        let control = match &config.control {
            Some(address) => Some(listen(address).await?),
            None => None,
        };
        let address = listener.local_addr()?;
        let control_address = control.as_ref().map(TcpListener::local_addr).transpose()?;
        let (entrance, carried) = mpsc::channel(CARRIED_BACKLOG);
        let (terms, duty) = Terms::start(config.clone(), entrance).await?;
        let (mut post, mut ports) = (terms.post(), JoinSet::new());
        let admin = tallyfern_admin::serve(config.admin, &config.data_dir, terms.clerk()).await?;
        ports.spawn(Port::Public.accept(listener, carried, post.clone()));
        if let Some(control) = control {
            let (_, nobody) = mpsc::channel(1);
            ports.spawn(Port::Control.accept(control, nobody, post.clone()));
        }
        let (stop, stopped) = oneshot::channel();
        let terms = JoinSet::from_iter([terms.run(duty, stopped)]);
        let mut server = Self { address, control_address, admin, ports, terms, stop: Some(stop) };
        if config.replicas.is_none() {
            tokio::select! {
                true = async { post.wait_for(|it| matches!(it, Post::Leader(_))).await.is_ok() } => {}
                ended = server.end() => ended?,
            }
        }
        tracing::info!(%address, "the chain is up");
        Ok(server)
    }

    async fn end(&mut self) -> Result<()> {
        self.terms.join_next().await.context("the chain has ended")??
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    pub fn control_address(&self) -> Option<SocketAddr> {
        self.control_address
    }

    /// Returns once the ports and the data folder are free. It saves nothing that a kill would not.
    pub async fn stop(mut self) {
        self.admin.stop().await;
        self.ports.shutdown().await;
        self.stop.take();
        self.terms.join_next().await;
    }
}

async fn listen(address: &str) -> Result<TcpListener> {
    Ok(tallyfern_net::bind(address).await?.0)
}
