//! Partitions and delays, staged by proxies that stand between the nodes concerned.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::ensure;
use tallyfern_deploy::Plan;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::script::Node;

/// Each takes a listener and three sockets of this process's open files.
const MAX_PROXIES: usize = 4000;
const CHUNK_BYTES: usize = 16 * 1024;
/// In one direction of one connection. Past it the sender is held back, as by a full TCP window.
const MAX_CHUNKS_ON_THE_WAY: usize = 16 * 1024;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// What happens to the bytes that one node sends to another.
#[derive(Clone, Copy, Default)]
struct Condition {
    cut: bool,
    delay: Duration,
}

#[derive(Default)]
pub(super) struct Proxies {
    /// By sender and receiver.
    conditions: BTreeMap<(Node, Node), watch::Sender<Condition>>,
    /// By dialler and the address that it wants.
    routes: HashMap<(Node, String), SocketAddr>,
    listeners: JoinSet<()>,
}

impl Proxies {
    pub fn is_empty(&self) -> bool {
        self.routes.is_empty()
    }

    /// Stands between the two nodes of each pair, whichever of them dials.
    pub async fn start(plan: &Plan, pairs: &BTreeSet<(Node, Node)>) -> anyhow::Result<Self> {
        let both_ways = pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]);
        let dials: BTreeSet<_> = both_ways.filter(|&(a, b)| plan.shape.dials(a, b)).collect();
        ensure!(
            dials.len() <= MAX_PROXIES,
            "`partition` and `delay` events touch {} links; the limit is {MAX_PROXIES}",
            dials.len()
        );
        let mut proxies = Self::default();
        for (from, to) in dials {
            let target = match (from, to) {
                (Node::Replica(a, _), Node::Replica(b, _)) if a == b => plan.private(to),
                (Node::Chain(_), Node::Chain(_)) => {
                    // A follower passes its callers on to the leader.
                    proxies.add(from, to, plan.public(to)).await?;
                    plan.private(to)
                }
                _ => plan.public(to),
            };
            proxies.add(from, to, target).await?;
        }
        Ok(proxies)
    }

    async fn add(&mut self, from: Node, to: Node, target: SocketAddr) -> anyhow::Result<()> {
        let (listener, socket) = bind_both().await?;
        self.routes.insert((from, target.to_string()), listener.local_addr()?);
        let mut watch = |way| self.conditions.entry(way).or_default().subscribe();
        let (out, back) = (watch((from, to)), watch((to, from)));
        self.listeners.spawn(carry_datagrams(socket, target, [out.clone(), back.clone()]));
        self.listeners.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                match listener.accept().await {
                    Ok((dialler, _)) => {
                        connections.spawn(carry(dialler, target, out.clone(), back.clone()));
                    }
                    Err(_) => sleep(ACCEPT_RETRY).await,
                }
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(())
    }

    /// Where `from` must dial to reach `address`.
    pub fn route(&self, from: Node, address: &str) -> String {
        self.routes.get(&(from, address.into())).map_or(address.into(), ToString::to_string)
    }

    pub fn partition(&self, sides: &[Vec<Node>]) {
        let side = |node| sides.iter().position(|side| side.contains(node));
        for ((from, to), condition) in &self.conditions {
            let cut = side(from).zip(side(to)).is_some_and(|(a, b)| a != b);
            condition.send_modify(|condition| condition.cut = cut);
        }
    }

    pub fn delay(&self, from: Node, to: Node, delay: Duration) {
        if let Some(condition) = self.conditions.get(&(from, to)) {
            condition.send_modify(|condition| condition.delay = delay);
        }
    }
}

type Watched = watch::Receiver<Condition>;
/// Bytes and when they are due. No bytes mean the end of the stream.
type Chunk = (Instant, Vec<u8>);

/// On one port.
async fn bind_both() -> io::Result<(TcpListener, UdpSocket)> {
    loop {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        match UdpSocket::bind(listener.local_addr()?).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => {}
            socket => return Ok((listener, socket?)),
        }
    }
}

/// Between `target` and whoever else has sent last. A partition loses them.
async fn carry_datagrams(socket: UdpSocket, target: SocketAddr, [out, back]: [Watched; 2]) {
    let (mut buffer, mut dialler) = (vec![0; CHUNK_BYTES], target);
    // By when each is due, and then in the order of their coming.
    let (mut on_the_way, mut count) = (BTreeMap::<_, (Vec<u8>, SocketAddr)>::new(), 0_u64);
    loop {
        let next = on_the_way.first_key_value().map(|(&(due, _), _)| due);
        let due = async {
            if let Some(due) = next.filter(|&it| it > Instant::now()) {
                sleep_until(due).await;
            }
        };
        tokio::select! {
            biased;
            () = due, if next.is_some() => {
                let (_, (bytes, to)) = on_the_way.pop_first().expect("one is due");
                socket.send_to(&bytes, to).await.ok();
            }
            received = socket.recv_from(&mut buffer) => {
                let Ok((length, from)) = received else { continue };
                dialler = if from == target { dialler } else { from };
                let (way, to) = if from == target { (&back, dialler) } else { (&out, target) };
                let Condition { cut, delay } = *way.borrow();
                if !cut && on_the_way.len() < MAX_CHUNKS_ON_THE_WAY {
                    count += 1;
                    on_the_way.insert((Instant::now() + delay, count), (buffer[..length].to_vec(), to));
                }
            }
        }
    }
}

async fn carry(dialler: TcpStream, target: SocketAddr, mut out: Watched, back: Watched) {
    let (from_dialler, to_dialler) = split(dialler);
    let (outbound, outbound_due) = mpsc::channel(MAX_CHUNKS_ON_THE_WAY);
    let (inbound, inbound_due) = mpsc::channel(MAX_CHUNKS_ON_THE_WAY);
    let mut reading = JoinSet::new();
    reading.spawn(take_in(from_dialler, outbound, out.clone()));
    // A dial that is given up during a partition never reaches the other side.
    tokio::select! {
        biased;
        _ = out.wait_for(|condition| !condition.cut) => {}
        _ = reading.join_next() => return,
    }
    let Ok(listener) = tallyfern_net::names::connect(&target.to_string()).await else { return };
    let (from_listener, to_listener) = split(listener);
    reading.spawn(take_in(from_listener, inbound, back.clone()));
    tokio::join!(hand_on(outbound_due, to_listener, out), hand_on(inbound_due, to_dialler, back));
}

fn split(stream: TcpStream) -> (OwnedReadHalf, OwnedWriteHalf) {
    // It fails only on a dead socket, which the first read reports.
    stream.set_nodelay(true).ok();
    stream.into_split()
}

async fn take_in(mut from: OwnedReadHalf, chunks: mpsc::Sender<Chunk>, condition: Watched) {
    let mut buffer = vec![0; CHUNK_BYTES];
    loop {
        let length = from.read(&mut buffer).await.unwrap_or(0);
        let due = Instant::now() + condition.borrow().delay;
        if chunks.send((due, buffer[..length].to_vec())).await.is_err() || length == 0 {
            return;
        }
    }
}

/// Bytes wait out a partition, as TCP would send them again, and so does the stream's end.
async fn hand_on(mut chunks: mpsc::Receiver<Chunk>, mut to: OwnedWriteHalf, mut watched: Watched) {
    while let Some((due, bytes)) = chunks.recv().await {
        if due > Instant::now() {
            sleep_until(due).await;
        }
        let open = watched.wait_for(|condition| !condition.cut).await.is_ok();
        if !open || bytes.is_empty() || to.write_all(&bytes).await.is_err() {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::TowerId;
    use tokio::time::timeout;

    use super::*;

    const A: Node = Node::Tower(TowerId(0));
    const B: Node = Node::Chain(None);
    const A_WHILE: Duration = Duration::from_millis(100);

    async fn linked() -> (Proxies, TcpStream, TcpStream) {
        let server = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let (mut proxies, target) = (Proxies::default(), server.local_addr().unwrap());
        proxies.add(A, B, target).await.unwrap();
        let a = TcpStream::connect(proxies.route(A, &target.to_string())).await.unwrap();
        (proxies, a, server.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn a_partition_hides_bytes_and_closes_until_it_heals() {
        let (proxies, mut a, mut b) = linked().await;
        proxies.partition(&[vec![A], vec![B]]);
        a.write_all(b"held").await.unwrap();
        drop(a);
        assert!(timeout(A_WHILE, b.read_u8()).await.is_err());
        proxies.partition(&[]);
        let mut received = Vec::new();
        b.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, b"held");
    }

    #[tokio::test]
    async fn a_partition_loses_datagrams_and_a_delay_holds_them_back() {
        let bind = || UdpSocket::bind((Ipv4Addr::LOCALHOST, 0));
        let (a, b) = (bind().await.unwrap(), bind().await.unwrap());
        let (mut proxies, target) = (Proxies::default(), b.local_addr().unwrap());
        proxies.add(A, B, target).await.unwrap();
        a.connect(proxies.route(A, &target.to_string())).await.unwrap();
        let mut byte = [0];
        proxies.partition(&[vec![A], vec![B]]);
        a.send(&[1]).await.unwrap();
        assert!(timeout(A_WHILE, b.recv(&mut byte)).await.is_err());
        proxies.partition(&[]);
        a.send(&[2]).await.unwrap();
        let (_, proxy) = b.recv_from(&mut byte).await.unwrap();
        assert_eq!(byte, [2]);
        b.send_to(&[3], proxy).await.unwrap();
        a.recv(&mut byte).await.unwrap();
        assert_eq!(byte, [3]);
        proxies.delay(B, A, Duration::from_secs(3600));
        b.send_to(&[4], proxy).await.unwrap();
        assert!(timeout(A_WHILE, a.recv(&mut byte)).await.is_err());
    }

    #[tokio::test]
    async fn a_delay_holds_back_one_direction_only() {
        let (proxies, mut a, mut b) = linked().await;
        proxies.delay(B, A, Duration::from_secs(3600));
        b.write_u8(1).await.unwrap();
        a.write_u8(2).await.unwrap();
        assert_eq!(b.read_u8().await.unwrap(), 2);
        assert!(timeout(A_WHILE, a.read_u8()).await.is_err());
    }
}
