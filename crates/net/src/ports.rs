//! Loopback ports that stay a node's own while it is dead, for clusters and tests on one machine.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tallyfern_wire::crypto::Secret;
use tokio::net::TcpSocket;

use crate::ListenError;

/// One of nearly four million loopback addresses, all written with as many digits. Clients' sockets
/// and other programs take their ports on 127.0.0.1, so a port on it stays free with no holder.
pub fn own_loopback() -> Ipv4Addr {
    let [a, b, c, ..] = Secret::random().0.map(|byte| 100 + byte % 155);
    Ipv4Addr::new(127, a, b, c)
}

/// Sockets that are bound but never listen. A node can listen on such a port, as both ask for
/// `SO_REUSEADDR`, but the kernel gives it to no client and to nobody who asks for a free port.
#[derive(Default)]
pub struct Reservations(Vec<TcpSocket>);

impl Reservations {
    pub fn any_on(&mut self, host: Ipv4Addr) -> Result<SocketAddr, ListenError> {
        self.take((host, 0).into())
    }

    pub fn take(&mut self, address: SocketAddr) -> Result<SocketAddr, ListenError> {
        self.bind(address).map_err(|cause| ListenError { address: address.to_string(), cause })
    }

    fn bind(&mut self, address: SocketAddr) -> io::Result<SocketAddr> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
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
        let (mut reservations, host) = (Reservations::default(), own_loopback());
        let address = reservations.any_on(host).unwrap();
        for _ in 0..2 {
            assert!(TcpStream::connect(address).is_err());
            let _listener = TcpListener::bind(address).unwrap();
            TcpStream::connect(address).unwrap();
        }
        assert!((0..50_000).all(|_| Reservations::default().any_on(host).unwrap() != address));
    }

    #[test]
    fn neither_a_client_nor_another_server_keeps_its_port_number_from_an_own_address() {
        let server = TcpListener::bind((own_loopback(), 0)).unwrap();
        let client = TcpStream::connect(server.local_addr().unwrap()).unwrap();
        let stranger = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        for taken in [server.local_addr(), client.local_addr(), stranger.local_addr()] {
            TcpListener::bind((own_loopback(), taken.unwrap().port())).unwrap();
        }
    }
}
