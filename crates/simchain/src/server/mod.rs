//! The chain as a process: a ledger on disk, a miner on a timer, and two ports.

mod admin;
mod checks;
mod config;
mod disk;
mod journal;
mod node;
mod pages;
mod seats;

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use tallyfern_chain::protocol::{CHAIN, CONTROL, Link, Service, invalid};
use tallyfern_wire::codec;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub use config::Config;
pub use disk::read_blocks;
use node::{Answer, Node};
use seats::{Seat, Seats};

/// On each port.
const MAX_CONNECTIONS: usize = 4096;
/// A port's unanswered requests and unread answers may fill this many frames.
const FULL_FRAMES: usize = 32;
const GREETING_TIMEOUT: Duration = Duration::from_secs(10);
/// For the next request to arrive, and for an answer to be read.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Accepting fails while file descriptors are short, and must not spin.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves until the disk fails. It is safe to kill at any moment.
pub async fn run(config: Config) -> Result<()> {
    let mut server = Server::start(config).await?;
    Err(server.failures.recv().await.context("the chain's tasks ended")?)
}

/// A chain inside this process. It stops when dropped.
pub struct Server {
    address: SocketAddr,
    control_address: Option<SocketAddr>,
    admin: tallyfern_admin::Server,
    tasks: JoinSet<()>,
    failures: mpsc::Receiver<anyhow::Error>,
}

impl Server {
    pub async fn start(config: Config) -> Result<Self> {
        config.check()?;
        let listener = listen(&config.listen).await?;
        let control = match &config.control {
            Some(address) => Some(listen(address).await?),
            None => None,
        };
        let address = listener.local_addr()?;
        let control_address = control.as_ref().map(TcpListener::local_addr).transpose()?;
        let (failed, failures) = mpsc::channel(1);
        let (admin, data_dir) = (config.admin, config.data_dir.clone());
        let node =
            Arc::new(tokio::task::spawn_blocking(move || Node::open(&config, failed)).await??);
        let admin = tallyfern_admin::serve(admin, &data_dir, admin::Clerk(node.clone())).await?;
        tracing::info!(%address, height = node.tip().height, "the chain is up");

        let mut tasks = JoinSet::new();
        tasks.spawn(accept(listener, &CHAIN, node.clone(), Node::answer));
        if let Some(control) = control {
            tasks.spawn(accept(control, &CONTROL, node.clone(), Node::obey));
        }
        tasks.spawn(async move {
            if let Err(failure) = node.clone().mine_on_time().await {
                node.failures.try_send(failure).ok();
            }
        });
        Ok(Self { address, control_address, admin, tasks, failures })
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
        self.tasks.shutdown().await;
        while self.failures.recv().await.is_some() {}
    }
}

async fn listen(address: &str) -> Result<TcpListener> {
    Ok(tallyfern_net::bind(address).await?.0)
}

async fn accept<R, F>(
    listener: TcpListener,
    service: &'static Service,
    node: Arc<Node>,
    handle: fn(Arc<Node>, R) -> F,
) where
    R: DeserializeOwned + Send + 'static,
    F: Future<Output = Result<Answer>> + Send + 'static,
{
    let mut connections = JoinSet::new();
    let seats = Seats::new(MAX_CONNECTIONS, FULL_FRAMES.saturating_mul(service.max_frame_bytes));
    loop {
        let accepted = listener.accept().await;
        while connections.try_join_next().is_some() {}
        match accepted {
            Ok((stream, peer)) => {
                let (node, seat) = (node.clone(), seats.take(peer.ip().into()));
                connections.spawn(async move {
                    let error = tokio::select! {
                        biased;
                        () = seat.evicted() => io::Error::other("others needed its room"),
                        Err(error) = converse(stream, service, &seat, node, handle) => error,
                    };
                    tracing::debug!(%peer, %error, "connection ended");
                });
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn converse<R: DeserializeOwned, F: Future<Output = Result<Answer>>>(
    stream: TcpStream,
    service: &Service,
    seat: &Seat,
    node: Arc<Node>,
    handle: fn(Arc<Node>, R) -> F,
) -> io::Result<Infallible> {
    let mut link = timeout(GREETING_TIMEOUT, Link::greet(stream, service)).await??;
    loop {
        let frame = link.receive_noting(|bytes| seat.hold_more(bytes));
        let request = codec::decode(&timeout(IDLE_TIMEOUT, frame).await??);
        seat.note_request();
        let answer = handle(node.clone(), request.map_err(invalid)?).await.map_err(|failure| {
            node.failures.try_send(failure).ok();
            io::Error::other("the server has failed")
        })?;
        // Followers share a page with each other, and with the cache.
        seat.hold_more(answer.len() / (Arc::strong_count(&answer) - 1).max(1));
        timeout(IDLE_TIMEOUT, link.send(&answer)).await??;
        seat.release();
    }
}
