//! A dialler's UDP sockets, which all the connections of one switchboard share.

use std::convert::Infallible;
use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use tokio::sync::Mutex;

use super::routes::{Arrival, Inbox, Routes, Source};
use super::{Datagram, Id, MAX_DATAGRAM_BYTES, Notice, Sealed};
use crate::Switchboard;
use crate::socket::DatagramSocket;
use crate::standby::News;

#[derive(Default)]
pub struct Post {
    /// For IPv4 and IPv6.
    sockets: [Mutex<Option<DatagramSocket>>; 2],
    routes: Routes,
    /// For a switchboard that listens too.
    pub news: News,
}

impl Post {
    pub fn inbox(&self, id: Id) -> Option<Inbox> {
        self.routes.inbox(id)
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
        let (read, routes) = (socket.clone(), self.routes.clone());
        switchboard.spawn(async move {
            let Err(error) = read_all(&read, routes).await;
            tracing::debug!(%error, "a UDP socket has failed");
            read.give_up();
        });
        Ok(slot.insert(socket).clone())
    }
}

async fn read_all(socket: &DatagramSocket, routes: Routes) -> io::Result<Infallible> {
    let mut buffer = [0; MAX_DATAGRAM_BYTES + 1];
    loop {
        socket.readable().await;
        while let Some((bytes, from)) = socket.try_receive(&mut buffer)? {
            let stray =
                Arrival::new(bytes, Source::Address(from)).and_then(|it| routes.deliver(it));
            // The answer to a dial that was called off.
            if let Some(Datagram::Sealed(Sealed { id, welcome: Some(_), .. })) =
                stray.as_ref().map(|it| it.datagram())
            {
                socket.send(&Notice::Gone.datagram(id), from);
            }
            tokio::task::consume_budget().await;
        }
    }
}
