//! Loopback ports that stay a node's own while it is dead.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Context;
use tokio::net::TcpSocket;

/// Sockets that are bound but never listen. A node can listen on such a port, as both ask for
/// `SO_REUSEADDR`, but the kernel gives it to no client and to nobody who asks for a free port.
#[derive(Default)]
pub(super) struct Reservations(Vec<TcpSocket>);

impl Reservations {
    pub fn any(&mut self) -> anyhow::Result<SocketAddr> {
        self.take((Ipv4Addr::LOCALHOST, 0).into())
    }

    pub fn take(&mut self, address: SocketAddr) -> anyhow::Result<SocketAddr> {
        let socket = TcpSocket::new_v4().context("cannot open a socket")?;
        socket.set_reuseaddr(true)?;
        socket.bind(address).with_context(|| format!("cannot have the address {address}"))?;
        let bound = socket.local_addr()?;
        self.0.push(socket);
        Ok(bound)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_reserved_port_serves_each_new_listener_and_is_given_to_nobody_else() {
        let mut reservations = Reservations::default();
        let address = reservations.any().unwrap();
        for _ in 0..2 {
            assert!(TcpStream::connect(address).is_err());
            let _listener = TcpListener::bind(address).unwrap();
            TcpStream::connect(address).unwrap();
        }
        assert!((0..50_000).all(|_| Reservations::default().any().unwrap() != address));
    }
}
