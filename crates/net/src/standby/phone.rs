//! A dialler's side: it leaves tokens, and ends the connection whose token comes back.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures_util::future::join_all;
use tokio::net::UdpSocket;
use tokio::sync::OnceCell;
use tokio::time::sleep;

use super::{DATAGRAM_BYTES, Kind, RENEW_EVERY, Token};
use crate::connection::Connection;
use crate::outbox::{Ending, Outbox};
use crate::{CloseCause, Switchboard, names};

/// A short visit sends nothing. Until then the owner's own timeouts are short.
const ENLIST_AFTER: Duration = Duration::from_secs(1);

/// What all the connections of one switchboard share.
#[derive(Default)]
pub struct Post {
    /// For IPv4 and IPv6.
    sockets: [OnceCell<Arc<UdpSocket>>; 2],
    entries: Mutex<HashMap<Token, Entry>>,
}

struct Entry {
    outbox: Arc<Outbox>,
    has_receipt: bool,
}

/// Keeps an entry in the post.
struct Lease<'a>(&'a Post, Token);

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.0.entries().remove(&self.1);
    }
}

impl Post {
    fn entries(&self) -> MutexGuard<'_, HashMap<Token, Entry>> {
        self.entries.lock().expect("no holder panics")
    }

    fn lease(&self, outbox: Arc<Outbox>) -> Lease<'_> {
        let mut token = Token::default();
        aws_lc_rs::rand::fill(&mut token).expect("the system has random bytes");
        self.entries().insert(token, Entry { outbox, has_receipt: false });
        Lease(self, token)
    }
}

/// Keeps a token of `connection` at each of the `others`, until it is dropped.
pub async fn stand_by(connection: &Connection, others: Vec<String>) -> Infallible {
    sleep(ENLIST_AFTER).await;
    join_all(others.into_iter().map(|address| keep_token_at(connection, address))).await;
    pending().await
}

async fn keep_token_at(connection: &Connection, address: String) -> Option<Infallible> {
    let server = Box::pin(names::resolve(&address)).await.ok()?;
    let board = &connection.switchboard;
    let socket =
        board.post().sockets[usize::from(server.is_ipv6())].get_or_try_init(|| open(board, server));
    let socket = Box::pin(socket).await.ok()?;
    let Lease(post, token) = &board.post().lease(connection.outbox.clone());
    let has_receipt = || post.entries().get(token).is_some_and(|entry| entry.has_receipt);
    let mut pause = ENLIST_AFTER;
    loop {
        let kind = if has_receipt() { Kind::Renew } else { Kind::Enlist };
        board.meter().count_sent(socket.try_send_to(&kind.datagram(*token), server).unwrap_or(0));
        sleep(pause).await;
        if has_receipt() {
            sleep(RENEW_EVERY - pause).await;
            pause = RENEW_EVERY;
        }
        pause = RENEW_EVERY.min(2 * pause);
    }
}

async fn open(switchboard: &Switchboard, server: SocketAddr) -> io::Result<Arc<UdpSocket>> {
    let any: SocketAddr = match server {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    };
    let socket = Arc::new(UdpSocket::bind(any).await?);
    socket.writable().await?;
    switchboard.spawn(read_answers(switchboard.clone(), socket.clone()));
    Ok(socket)
}

async fn read_answers(switchboard: Switchboard, socket: Arc<UdpSocket>) {
    let mut buffer = [0; DATAGRAM_BYTES + 1];
    loop {
        let Ok(length) = socket.recv(&mut buffer).await else { continue };
        switchboard.meter().count_received(length);
        let Some((kind, token)) = Kind::read(&buffer[..length]) else { continue };
        match (kind, switchboard.post().entries().get_mut(&token)) {
            (Kind::Receipt, Some(entry)) => entry.has_receipt = true,
            (Kind::TakenOver, Some(entry)) => entry.outbox.end(Ending::Fail(CloseCause::TakenOver)),
            _ => {}
        }
    }
}
