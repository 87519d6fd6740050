//! Nodes for the tests to connect.

use std::sync::Arc;
use std::time::Duration;

use tallyfern_net::{CloseCause, ConnectionId, Dial, Event, Limits, Switchboard};
use tallyfern_wire::crypto::{DhKey, Secret};
use tokio::sync::mpsc::Receiver;

pub const SERVER: u8 = 1;
pub const CLIENT: u8 = 2;

pub fn key(seed: u8) -> Arc<DhKey> {
    Arc::new(Secret([seed; 32]).link_key())
}

/// Turns a hang into a failure.
pub async fn eventually<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(30), work).await.expect("it never happened")
}

pub fn dial_to(addresses: &[&str], limits: Limits) -> Dial {
    Dial {
        addresses: addresses.iter().map(|address| address.to_string()).collect(),
        own_key: key(CLIENT),
        peer_key: key(SERVER).public(),
        hello: b"hello".to_vec(),
        limits,
    }
}

pub struct Node {
    pub board: Switchboard,
    pub events: Receiver<Event>,
    pub address: String,
}

impl Node {
    pub fn client() -> Self {
        let (board, events) = Switchboard::new();
        Self { board, events, address: String::new() }
    }

    pub async fn server(limits: Limits) -> Self {
        Self::server_at("127.0.0.1:0", limits).await
    }

    pub async fn server_at(address: &str, limits: Limits) -> Self {
        let node = Self::client();
        let bound = node.board.listen(address, key(SERVER), move |_| Some(limits)).await;
        Self { address: bound.unwrap().to_string(), ..node }
    }

    /// It takes datagrams too.
    pub async fn relay(address: &str, limits: Limits) -> Self {
        let node = Self::client();
        let bound = node.board.listen_for_phones(address, key(SERVER), move |_| Some(limits)).await;
        Self { address: bound.unwrap().to_string(), ..node }
    }

    pub async fn next(&mut self) -> Event {
        eventually(self.events.recv()).await.unwrap()
    }

    /// Takes an inbound connection and answers it with `first`.
    pub async fn answer(&mut self, first: &[u8]) -> ConnectionId {
        let event = self.next().await;
        let Event::Accepted { connection, .. } = event else { panic!("got {event:?}") };
        self.board.send(connection, first.to_vec());
        connection
    }

    pub async fn frame(&mut self, on: ConnectionId) -> Vec<u8> {
        match self.next().await {
            Event::Frame { connection, bytes } if connection == on => bytes,
            event => panic!("got {event:?}"),
        }
    }

    pub async fn closed(&mut self, on: ConnectionId) -> CloseCause {
        match self.next().await {
            Event::Closed { connection, cause } if connection == on => cause,
            event => panic!("got {event:?}"),
        }
    }

    /// Returns this node's id for the connection, then the server's.
    pub async fn connect(&mut self, server: &mut Node, limits: Limits) -> [ConnectionId; 2] {
        let outbound = self.board.dial(dial_to(&[&server.address], limits));
        let inbound = server.answer(b"welcome").await;
        assert_eq!(self.frame(outbound).await, b"welcome");
        [outbound, inbound]
    }
}

pub struct Pair {
    pub client: Node,
    pub server: Node,
    pub outbound: ConnectionId,
    pub inbound: ConnectionId,
}

pub async fn pair(client_limits: Limits, server_limits: Limits) -> Pair {
    let (mut client, mut server) = (Node::client(), Node::server(server_limits).await);
    let [outbound, inbound] = client.connect(&mut server, client_limits).await;
    Pair { client, server, outbound, inbound }
}

pub async fn phone_pair() -> Pair {
    pair(Limits::phones(), Limits::phones()).await
}

pub async fn stay_quiet(nodes: &mut [Node], time: Duration) {
    tokio::time::sleep(time).await;
    for node in nodes {
        assert_eq!(node.events.try_recv().ok(), None);
    }
}
