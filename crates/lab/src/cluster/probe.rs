//! Asking servers, as a stranger would, whether they serve.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_chain::ChainClient;
use tallyfern_net::{Dial, Event, Limits, Switchboard};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::phone::Hello;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Cluster;
use crate::script::Node;

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// A hello that names no channel, so that it displaces no session.
pub(crate) fn strangers_hello() -> Vec<u8> {
    codec::encode(&Hello { attempt: 0, ..Hello::default() })
}

impl Cluster {
    /// The replica that mines now, if one does.
    pub async fn chain_leader(&self) -> Option<Node> {
        let mut reads = JoinSet::new();
        for node in self.shape().chain_nodes().filter(|&node| self.is_serving(node)) {
            let replica = ChainClient::new(self.plan.reach_public(node));
            reads.spawn(async move {
                timeout(PROBE_TIMEOUT, replica.tip()).await.ok()?.ok().map(|_| node)
            });
        }
        loop {
            if let Ok(Some(leader)) = reads.join_next().await? {
                return Some(leader);
            }
        }
    }

    /// The first of these towers or replicas to complete a handshake. Only a leader does.
    pub(super) async fn first_to_answer(&self, nodes: &[Node]) -> Option<Node> {
        let (switchboard, mut events) = Switchboard::new();
        let own_key = Arc::new(Secret::random().link_key());
        let limits = Limits { handshake_timeout: PROBE_TIMEOUT, ..Limits::phones() };
        let mut asked = HashMap::new();
        for &node in nodes {
            let (peer_key, hello) = match node {
                Node::Tower(tower) => (self.directory.tower(tower)?.link_key, Vec::new()),
                Node::Replica(relay, _) => {
                    (self.directory.relay(relay)?.link_key, strangers_hello())
                }
                Node::Chain(_) => continue,
            };
            let addresses = vec![self.plan.reach_public(node)];
            let dial = Dial { addresses, own_key: own_key.clone(), peer_key, hello, limits };
            asked.insert(switchboard.dial(dial), node);
        }
        while !asked.is_empty() {
            match events.recv().await? {
                Event::Frame { connection, .. } => return asked.remove(&connection),
                Event::Closed { connection, .. } => drop(asked.remove(&connection)),
                Event::Accepted { .. } | Event::Dialled { .. } => {}
            }
        }
        None
    }
}
