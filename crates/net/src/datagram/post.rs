//! A dialler's UDP sockets, which all the connections of one switchboard share.

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tokio::sync::Mutex;

use super::carrier::Carrier;
use super::exchange::Exchange;
use super::routes::{Inbox, Source};
use super::{Datagram, Id, Notice, Sealed};
use crate::Switchboard;
use crate::shortcut::Sorter;
use crate::standby::News;
use crate::udp::{DatagramSocket, Slots};

#[derive(Default)]
pub struct Post {
    /// For IPv4 and IPv6.
    sockets: [Mutex<Option<DatagramSocket>>; 2],
    exchange: Exchange,
    /// For a switchboard that listens too.
    pub news: News,
    is_crowded: AtomicBool,
}

impl Switchboard {
    /// The network is short of packets. Connections then send no copies, and each caller gets a
    /// receipt, which tells it to send none and to leave TCP alone.
    pub fn set_crowded(&self, is_crowded: bool) {
        self.post().is_crowded.store(is_crowded, Relaxed);
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.post().is_crowded.load(Relaxed)
    }
}

impl Post {
    pub fn inbox(&self, id: Id) -> Option<Inbox> {
        self.exchange.inbox(id)
    }

    pub fn adopt(&self, carrier: Carrier, inbox: Inbox) {
        self.exchange.adopt(carrier, inbox);
    }

    /// Binds anew once a socket has failed: iOS takes back those of a suspended app.
    pub async fn socket_for(
        &self,
        switchboard: &Switchboard,
        server: SocketAddr,
    ) -> io::Result<DatagramSocket> {
        let mut slot = self.sockets[usize::from(server.is_ipv6())].lock().await;
        if let Some(socket) = slot.as_ref().filter(|it| !it.is_given_up()) {
            return Ok(socket.clone());
        }
        let any: SocketAddr = match server {
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        };
        let socket = DatagramSocket::bind(any, switchboard.meter()).await?;
        let (read, exchange) = (socket.clone(), self.exchange.clone());
        let sorter = switchboard.sorter().clone();
        switchboard.spawn(async move {
            let Err(error) = read_all(&read, exchange, sorter).await;
            tracing::debug!(%error, "a UDP socket has failed");
            read.give_up();
        });
        Ok(slot.insert(socket).clone())
    }
}

async fn read_all(
    socket: &DatagramSocket,
    exchange: Exchange,
    sorter: Sorter,
) -> io::Result<Infallible> {
    let mut slots = Slots::default();
    let take = |bytes: &[u8], from, at| {
        if sorter.takes(bytes, socket, from) {
            return;
        }
        let stray = exchange.deliver(bytes, Source::Address(from), at);
        // The answer to a dial that was called off.
        if let Some(Datagram::Sealed(Sealed { id, welcome: Some(_), .. })) =
            stray.as_ref().map(|it| it.datagram())
        {
            socket.send(&Notice::Gone.datagram(id), from);
        }
    };
    loop {
        socket.readable().await;
        while socket.try_receive(&mut slots, take)? {
            tokio::task::consume_budget().await;
        }
    }
}
