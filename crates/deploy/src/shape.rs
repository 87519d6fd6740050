//! What a cluster is made of, and all that follows from that alone.

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_relay::FEE_RESERVE;
use tallyfern_wire::crypto::{Secret, SignKey, VerifyKey};
use tallyfern_wire::currency::Currency;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::WITNESSED_GROUP_TOWERS;
use tallyfern_wire::features::Features;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::rotation::Server;
use tallyfern_wire::{Amount, GroupId, RelayId, TowerId};

use crate::Node;

pub const MAX_RELAYS: u16 = 1000;
pub const MAX_TOWERS: u16 = 3000;
const SMALL_GROUP_TOWERS: u16 = 3;
/// Enough for four trunks of the largest size.
pub const PLENTY_FOR_A_PEER: Amount = 400_000_000_000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    pub relays: u16,
    pub replicas: u8,
    pub towers: u16,
    /// 1, 3 or 4.
    #[serde(default = "one", skip_serializing_if = "is_one")]
    pub chain_replicas: u8,
    pub block_ms: u64,
    pub block_txs: u32,
    pub penalty_window: u16,
    /// Only a script's world can have other margins than the default.
    #[serde(default, skip_serializing_if = "is_default")]
    pub margins: Margins,
    pub currency: Option<Currency>,
    /// The optional features that are on from the start.
    #[serde(default, skip_serializing_if = "is_default")]
    pub features: Features,
    /// All that a relay owns outside its phones' channels. `None` means plenty.
    pub relay_funds: Option<Amount>,
    /// The most that a relay puts into one phone's channel. `None` means its default.
    pub max_room: Option<Amount>,
    /// What any new phone gets if it asks. `None` means a relay's rules for strangers.
    pub assured_room: Option<Amount>,
    /// Every key of the cluster comes from it.
    pub secret: Secret,
    /// Each tower's group. It is empty in a cluster from before 0.9.0, and in a test's world whose
    /// towers make no groups of four.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tower_groups: Vec<GroupId>,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn one() -> u8 {
    1
}

fn is_one(count: &u8) -> bool {
    *count == 1
}

impl Shape {
    /// The chain, the towers and then the relays' replicas.
    pub fn nodes(&self) -> Vec<Node> {
        let replicas = self.relay_ids().flat_map(|relay| self.replicas_of(relay));
        self.chain_nodes().chain(self.tower_ids().map(Node::Tower)).chain(replicas).collect()
    }

    pub fn chain_nodes(&self) -> impl Iterator<Item = Node> + use<> {
        Node::of_chain(self.chain_replicas)
    }

    /// The chain's first replica, or its only one.
    pub fn first_node(&self) -> Node {
        Node::Chain((self.chain_replicas > 1).then_some(0))
    }

    pub fn relay_ids(&self) -> impl Iterator<Item = RelayId> + use<> {
        (0..self.relays).map(RelayId)
    }

    pub fn tower_ids(&self) -> impl Iterator<Item = TowerId> + use<> {
        (0..self.towers).map(TowerId)
    }

    pub fn replicas_of(&self, relay: RelayId) -> impl Iterator<Item = Node> + use<> {
        (0..self.replicas).map(move |replica| Node::Replica(relay, replica))
    }

    /// Groups of four in the towers' order, after one of five for each tower that is left over.
    /// `None` for 1 to 3, 6, 7 and 11 towers.
    pub fn witnessed_groups(towers: u16) -> Option<Vec<GroupId>> {
        let (groups, fives) = (towers / WITNESSED_GROUP_TOWERS, towers % WITNESSED_GROUP_TOWERS);
        let size = |group| usize::from(WITNESSED_GROUP_TOWERS) + usize::from(group < fives);
        let members =
            (0..groups).flat_map(|group| std::iter::repeat_n(GroupId(group), size(group)));
        (fives <= groups).then(|| members.collect())
    }

    /// For a new network that may hold money.
    pub fn with_witnesses(self) -> anyhow::Result<Self> {
        let tower_groups = Self::witnessed_groups(self.towers).context(
            "--towers must make groups of four or five, as 4, 5, 8, 9, 10 and any number from 12 \
             on do. In a group of three, a relay and one tower can steal while a second is down",
        )?;
        Ok(Self { tower_groups, ..self })
    }

    /// With no `tower_groups`, towers 0 to 2 are group 0, and so on. The one or two left over join the first groups.
    pub fn group_of(&self, tower: TowerId) -> GroupId {
        let groups = (self.towers / SMALL_GROUP_TOWERS).max(1);
        let left_over = tower.0.checked_sub(groups * SMALL_GROUP_TOWERS);
        let usual = GroupId(left_over.map_or(tower.0 / SMALL_GROUP_TOWERS, |place| place % groups));
        self.tower_groups.get(usize::from(tower.0)).copied().unwrap_or(usual)
    }

    pub fn group_ids(&self) -> impl Iterator<Item = GroupId> + use<> {
        (0..self.tower_ids().map(|tower| self.group_of(tower).0 + 1).max().unwrap_or(0))
            .map(GroupId)
    }

    pub fn towers_of(&self, group: GroupId) -> impl Iterator<Item = Node> {
        self.tower_ids().filter(move |&tower| self.group_of(tower) == group).map(Node::Tower)
    }

    /// The node, and those that stand in for it.
    pub fn family_of(&self, node: Node) -> Vec<Node> {
        match node {
            Node::Chain(_) => self.chain_nodes().collect(),
            Node::Tower(tower) => self.towers_of(self.group_of(tower)).collect(),
            Node::Replica(relay, _) => self.replicas_of(relay).collect(),
        }
    }

    /// The node's own money is what is paid to this key.
    pub fn coin_key(&self, node: Node) -> Option<VerifyKey> {
        Some(self.seed_of(node.server()?).coin_key().public())
    }

    pub fn seed_of(&self, server: Server) -> Secret {
        match server {
            Server::Relay(relay) => self.relay_seed(relay),
            Server::Tower(tower) => self.tower_seed(tower),
        }
    }

    pub fn authority(&self) -> SignKey {
        self.secret.derive("authority", &[]).identity_key()
    }

    /// The chain's faucet keeps money for it.
    pub fn faucet_key(&self) -> SignKey {
        self.secret.derive("faucet", &[]).identity_key()
    }

    pub fn relay_seed(&self, relay: RelayId) -> Secret {
        self.secret.derive("relay", &[&relay.0.to_le_bytes()])
    }

    pub fn tower_seed(&self, tower: TowerId) -> Secret {
        self.secret.derive("tower", &[&tower.0.to_le_bytes()])
    }

    pub fn phone_seed(&self, phone: u32) -> Secret {
        self.secret.derive("phone", &[&phone.to_le_bytes()])
    }

    /// Whether `from` ever dials `to`.
    pub fn dials(&self, from: Node, to: Node) -> bool {
        match (from, to) {
            (Node::Chain(a), Node::Chain(b)) => a != b,
            (Node::Chain(_), _) | (Node::Tower(_), Node::Replica(..)) => false,
            (Node::Tower(a), Node::Tower(b)) => a != b && self.group_of(a) == self.group_of(b),
            _ => from != to,
        }
    }

    /// Says why no cluster can have this shape.
    pub fn check(&self) -> anyhow::Result<()> {
        let funds = self.funds();
        ensure!(
            funds >= FEE_RESERVE,
            "`relay_funds` is {funds}, but a relay keeps {FEE_RESERVE} for fees alone"
        );
        Ok(())
    }

    /// What each relay owns outside its phones' channels.
    pub(crate) fn funds(&self) -> Amount {
        let relays = u64::from(self.relays.max(1));
        self.relay_funds.unwrap_or((PLENTY_FOR_A_PEER * relays).min(MAX_AMOUNT / 4 / relays))
    }
}

/// Says why a network cannot grow to `count` of `what`.
pub(crate) fn check_count(what: &str, count: u16, most: u16) -> anyhow::Result<()> {
    ensure!(count <= most, "`{what}` is {count}, but must be from 1 to {most}");
    Ok(())
}

#[cfg(test)]
impl Shape {
    pub(crate) fn sample() -> Self {
        Self {
            relays: 4,
            replicas: 3,
            towers: 6,
            chain_replicas: 1,
            block_ms: 2000,
            block_txs: 2000,
            penalty_window: 1800,
            margins: Margins::LONG,
            currency: None,
            features: Features::NONE,
            relay_funds: None,
            max_room: None,
            assured_room: None,
            secret: Secret([0; 32]),
            tower_groups: Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn group_sizes(towers: u16) -> Vec<usize> {
        let shape = Shape { towers, ..Shape::sample() };
        let size = |group| shape.tower_ids().filter(|&id| shape.group_of(id).0 == group).count();
        (0..towers).map(size).take_while(|&size| size > 0).collect()
    }

    #[test]
    fn new_groups_have_four_or_five_towers() {
        for towers in 1..100 {
            let Some(groups) = Shape::witnessed_groups(towers) else {
                assert!([1, 2, 3, 6, 7, 11].contains(&towers));
                continue;
            };
            assert_eq!(groups.len(), usize::from(towers));
            assert!(groups.chunk_by(|a, b| a == b).all(|it| (4..=5).contains(&it.len())));
        }
    }

    #[test]
    fn unlisted_towers_form_groups_of_three_and_the_remainder_is_spread() {
        assert_eq!(group_sizes(1), [1]);
        assert_eq!(group_sizes(2), [2]);
        assert_eq!(group_sizes(5), [5]);
        assert_eq!(group_sizes(8), [4, 4]);
        assert_eq!(group_sizes(10), [4, 3, 3]);
    }

    #[test]
    fn funds_below_the_fee_reserve_are_refused() {
        let check = |funds| Shape { relay_funds: Some(funds), ..Shape::sample() }.check();
        assert!(check(FEE_RESERVE).is_ok());
        assert!(check(1000).unwrap_err().to_string().contains("`relay_funds` is 1000"));
    }
}
