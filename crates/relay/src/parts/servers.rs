//! Which connections lead to other relays and to towers.

use std::collections::BTreeMap;

use tallyfern_wire::ConnectionId;

use crate::io::Node;

#[derive(Default)]
pub(crate) struct Servers(BTreeMap<ConnectionId, Node>);

impl Servers {
    pub fn get(&self, connection: &ConnectionId) -> Option<Node> {
        self.0.get(connection).copied()
    }

    pub fn insert(&mut self, connection: ConnectionId, node: Node) {
        self.0.insert(connection, node);
    }

    pub fn remove(&mut self, connection: ConnectionId) -> Option<Node> {
        self.0.remove(&connection)
    }
}
