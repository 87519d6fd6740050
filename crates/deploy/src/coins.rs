//! The money that relays and towers start with.

use tallyfern_wire::Amount;
use tallyfern_wire::crypto::VerifyKey;

use crate::{Node, Plan, Shape};

/// For the fees that a tower adds when a record's own budget is too small.
const TOWER_COINS: usize = 64;
const TOWER_COIN: Amount = 10_000_000;

impl Plan {
    /// What the node starts with. Later changes to the cluster make no difference to it.
    pub fn first_coins(&self, node: Node) -> Vec<(VerifyKey, Amount)> {
        let Node::Replica(relay, _) = node else {
            return self.coins(node, TOWER_COIN * TOWER_COINS as Amount);
        };
        let first_relays = self.added_relays().next().map_or(self.shape.relays, |added| added.0);
        self.coins(
            node,
            Shape { relays: first_relays.max(relay.0 + 1), ..self.shape.clone() }.funds(),
        )
    }

    /// A relay breaks its coins up by itself, and a tower does not.
    pub(crate) fn coins(&self, node: Node, amount: Amount) -> Vec<(VerifyKey, Amount)> {
        let count = if matches!(node, Node::Tower(_)) { TOWER_COINS as Amount } else { 1 };
        let piece = |place| amount / count + Amount::from(place < amount % count);
        let key = self.shape.coin_key(node);
        (0..count).filter_map(|place| Some((key?, piece(place)))).collect()
    }
}
