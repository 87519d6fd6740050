//! What may stand between a phone and one server: it loses datagrams, and may turn TCP away.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use tallyfern_net::own_loopback;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::task::JoinSet;

/// Phones' UDP sockets hold a port on every address, but the system gives them none this low.
pub fn free_address() -> String {
    format!("{}:17000", own_loopback())
}

pub struct Middlebox {
    pub address: String,
    seen: Arc<Mutex<Seen>>,
    _tasks: JoinSet<()>,
}

#[derive(Clone, Default)]
pub struct Seen {
    pub from_phone: Vec<Vec<u8>>,
    pub from_server: Vec<Vec<u8>>,
    pub tcp_connections: usize,
    pub phone: Option<SocketAddr>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tcp {
    Passes,
    /// Connections are made, and carry nothing.
    Hangs,
    /// Nothing answers, as behind a firewall.
    Vanishes,
}

impl Middlebox {
    /// `passes` is shown all datagrams so far, and whether the last is the phone's.
    pub async fn start(
        server: &str,
        tcp: Tcp,
        passes: impl Fn(&Seen, bool) -> bool + Send + 'static,
    ) -> Self {
        let (address, server) = (free_address(), server.parse::<SocketAddr>().unwrap());
        let (seen, mut tasks) = (Arc::new(Mutex::new(Seen::default())), JoinSet::new());
        let (socket, log) = (UdpSocket::bind(&address).await.unwrap(), seen.clone());
        tasks.spawn(async move {
            let (mut buffer, mut phone) = ([0; 2000], server);
            while let Ok((length, from)) = socket.recv_from(&mut buffer).await {
                let (is_phones, seen) = (from != server, &mut *log.lock().unwrap());
                phone = if is_phones { from } else { phone };
                seen.phone = Some(phone);
                let list = if is_phones { &mut seen.from_phone } else { &mut seen.from_server };
                list.push(buffer[..length].to_vec());
                if passes(seen, is_phones) {
                    let to = if is_phones { server } else { phone };
                    let _ = socket.try_send_to(&buffer[..length], to);
                }
            }
        });
        let (socket, log) = (TcpSocket::new_v4().unwrap(), seen.clone());
        socket.bind(address.parse().unwrap()).unwrap();
        let listener = socket.listen(if tcp == Tcp::Vanishes { 0 } else { 64 }).unwrap();
        // With its backlog full, it answers nobody.
        let filler =
            if tcp == Tcp::Vanishes { TcpStream::connect(&address).await.ok() } else { None };
        tasks.spawn(async move {
            if filler.is_some() {
                std::future::pending::<()>().await;
            }
            let mut connections = JoinSet::new();
            while let Ok((mut phone, _)) = listener.accept().await {
                log.lock().unwrap().tcp_connections += 1;
                connections.spawn(async move {
                    if tcp == Tcp::Hangs {
                        std::future::pending::<()>().await;
                    }
                    let mut server = TcpStream::connect(server).await?;
                    copy_bidirectional(&mut phone, &mut server).await
                });
            }
        });
        Self { address, seen, _tasks: tasks }
    }

    pub fn seen(&self) -> Seen {
        self.seen.lock().unwrap().clone()
    }
}
