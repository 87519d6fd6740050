//! A cluster's nodes and their addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_net::{Reservations, own_loopback};
use tallyfern_wire::config::read_toml;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::{Directory, FeeRate, RelayEntry, TowerEntry};

use crate::Node;
use crate::roster::Change;
use crate::{Hosts, Shape};

const PLAN_VERSION: u8 = 1;
const FEE: FeeRate = FeeRate { base: 1, parts_per_million: 1000 };

/// All that is needed to start the same cluster again.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    version: u8,
    pub shape: Shape,
    /// In the order of [`Shape::nodes`].
    pub addresses: Vec<Addresses>,
    /// Oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<Change>,
    /// Drawn when the chain's only replica gets mates, so that disks which are left from an earlier
    /// try cannot join it. `None` means one that comes from the shape's secret.
    pub chain_key: Option<Secret>,
    /// By name, how often each replica has been moved to another machine.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub seats: BTreeMap<String, u32>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Addresses {
    /// How others reach the node's machine. `None` in a cluster on one machine.
    pub host: Option<String>,
    pub public: SocketAddr,
    /// A replica's Raft port. The chain's only replica has its control port here.
    pub private: Option<SocketAddr>,
    /// Only for one of several replicas of the chain, outside a deployment.
    pub control: Option<SocketAddr>,
    /// Only in a deployment. Elsewhere a node takes a free port.
    pub admin: Option<SocketAddr>,
}

impl Plan {
    pub fn new(shape: Shape, ports: &mut Reservations) -> anyhow::Result<Self> {
        let (mut addresses, host) = (Vec::new(), own_loopback());
        let mut any = || ports.any_on(host);
        for node in shape.nodes() {
            let private = (!matches!(node, Node::Tower(_))).then(&mut any).transpose()?;
            let control = matches!(node, Node::Chain(Some(_))).then(&mut any).transpose()?;
            addresses.push(Addresses { host: None, public: any()?, private, control, admin: None });
        }
        Ok(Self::unchanged(shape, addresses))
    }

    pub fn for_hosts(shape: Shape, hosts: &Hosts) -> anyhow::Result<Self> {
        let addresses = hosts.place(&shape)?;
        Ok(Self::unchanged(shape, addresses))
    }

    fn unchanged(shape: Shape, addresses: Vec<Addresses>) -> Self {
        let (changes, chain_key, seats) = Default::default();
        Self { version: PLAN_VERSION, shape, addresses, changes, chain_key, seats }
    }

    /// Of the replica and its mates, by index. It is empty if none has moved.
    pub(crate) fn seats_beside(&self, replica: Node) -> Vec<u32> {
        let seat = |it: Node| self.seats.get(&it.to_string()).copied().unwrap_or(0);
        let seats = Vec::from_iter(self.shape.family_of(replica).into_iter().map(seat));
        if seats.iter().any(|&it| it > 0) { seats } else { Vec::new() }
    }

    /// Lets a run on several machines ask each node for its status. Its chain keeps the control port.
    pub fn with_admin_ports(mut self, hosts: &Hosts) -> anyhow::Result<Self> {
        let mut held = Reservations::default();
        for (place, node) in self.shape.nodes().into_iter().enumerate() {
            let host = self.host(node).context("the plan is for one machine")?;
            let port = match (hosts.first_port, self.ports().max()) {
                (1.., Some(last)) => last.checked_add(1).context("the ports run past 65535")?,
                _ => self.free_port_on(Hosts::loopback_of(host), &mut held)?,
            };
            let (admin, control) = (Some(Hosts::listen_on(host, port)), self.control(node));
            (self.addresses[place].admin, self.addresses[place].control) = (admin, control);
        }
        Ok(self)
    }

    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let plan: Self = read_toml(path)?;
        plan.check().with_context(|| path.display().to_string()).map(|()| plan)
    }

    pub fn check(&self) -> anyhow::Result<()> {
        ensure!(self.version == PLAN_VERSION, "version {} is not supported", self.version);
        let Shape { relays, replicas, towers, tower_groups: groups, .. } = &self.shape;
        let chain = usize::from(self.shape.chain_replicas);
        ensure!([1, 3, 4].contains(&chain), "`chain_replicas` must be 1, 3 or 4");
        let count = chain + usize::from(*towers) + usize::from(*relays) * usize::from(*replicas);
        let fits = |(node, at): (&Node, &Addresses)| {
            at.private.is_some() != matches!(node, Node::Tower(_))
        };
        ensure!(
            count == self.addresses.len()
                && self.shape.nodes().iter().zip(&self.addresses).all(fits),
            "the addresses do not match the nodes"
        );
        let groups: BTreeSet<_> = groups.iter().map(|group| usize::from(group.0)).collect();
        ensure!(
            groups.into_iter().enumerate().all(|(at, id)| at == id),
            "`tower_groups` must be numbered from 0, with no gap"
        );
        let is_regrouped = !self.group_changes().is_empty();
        let changes = is_regrouped.then(|| self.directory().check_groups());
        changes.transpose().map(drop).map_err(anyhow::Error::msg)
    }

    /// One that is free on this machine, and that no node has, whether or not it runs.
    pub fn free_port_on(&self, host: Ipv4Addr, held: &mut Reservations) -> anyhow::Result<u16> {
        loop {
            let port = held.any_on(host)?.port();
            if self.ports().all(|taken| taken != port) {
                return Ok(port);
            }
        }
    }

    pub fn ports(&self) -> impl Iterator<Item = u16> {
        let addresses = self
            .addresses
            .iter()
            .flat_map(|at| [Some(at.public), at.private, at.control, at.admin]);
        addresses.flatten().map(|address| address.port())
    }

    /// Where the node listens.
    pub fn public(&self, node: Node) -> SocketAddr {
        self.addresses_of(node).public
    }

    pub fn private(&self, node: Node) -> SocketAddr {
        self.addresses_of(node).private.expect("only towers have none")
    }

    pub fn host(&self, node: Node) -> Option<&str> {
        self.addresses_of(node).host.as_deref()
    }

    pub fn is_on_one_machine(&self) -> bool {
        self.host(self.shape.first_node()).is_none()
    }

    /// What others dial.
    pub fn reach_public(&self, node: Node) -> String {
        let at = self.public(node);
        self.host(node).map_or_else(|| at.to_string(), |host| Hosts::reach(host, at.port()))
    }

    pub fn reach_private(&self, node: Node) -> String {
        self.reach(node, self.private(node))
    }

    /// Of a replica of the chain. Whoever reaches it can rewrite the chain, so a deployment has none.
    pub fn control(&self, node: Node) -> Option<SocketAddr> {
        let at = self.addresses_of(node);
        if node == Node::Chain(None) {
            at.control.or(at.private.filter(|_| at.admin.is_none()))
        } else {
            at.control
        }
    }

    pub fn reach_control(&self, node: Node) -> Option<String> {
        self.control(node).map(|at| self.reach(node, at))
    }

    pub(crate) fn reach(&self, node: Node, at: SocketAddr) -> String {
        let name = self.host(node).filter(|_| at.ip().is_unspecified());
        name.map_or_else(|| at.to_string(), |host| Hosts::reach(host, at.port()))
    }

    pub fn admin(&self, node: Node) -> tallyfern_admin::Config {
        let token = Some(self.shape.secret.derive("admin token", &[node.to_string().as_bytes()]));
        let fixed = self.addresses_of(node).admin;
        fixed.map(|listen| tallyfern_admin::Config { listen, token }).unwrap_or_default()
    }

    pub fn addresses_of(&self, node: Node) -> &Addresses {
        &self.addresses[self.place_of(node)]
    }

    pub fn addresses_mut(&mut self, node: Node) -> &mut Addresses {
        let place = self.place_of(node);
        &mut self.addresses[place]
    }

    pub fn place_of(&self, node: Node) -> usize {
        let (towers, replicas) = (usize::from(self.shape.towers), usize::from(self.shape.replicas));
        let chain = usize::from(self.shape.chain_replicas);
        match node {
            Node::Chain(replica) => replica.unwrap_or(0).into(),
            Node::Tower(tower) => chain + usize::from(tower.0),
            Node::Replica(relay, replica) => {
                chain + towers + usize::from(relay.0) * replicas + usize::from(replica)
            }
        }
    }

    pub(crate) fn serial(&self) -> u32 {
        self.changes.iter().filter(|it| it.is_listed()).count() as u32
    }

    pub fn directory(&self) -> Directory {
        let shape = &self.shape;
        let relay = |id| RelayEntry {
            status: self.listed_as(id),
            id,
            link_key: shape.relay_seed(id).link_key().public(),
            identity_key: shape.relay_seed(id).identity_key().public(),
            addresses: shape.replicas_of(id).map(|node| self.reach_public(node)).collect(),
            fee: FEE,
        };
        let tower = |id| TowerEntry {
            id,
            group: shape.group_of(id),
            link_key: shape.tower_seed(id).link_key().public(),
            address: self.reach_public(Node::Tower(id)),
        };
        Directory {
            authority: shape.authority().public(),
            serial: self.serial(),
            chain: Vec::from_iter(shape.chain_nodes().map(|node| self.reach_public(node)))
                .join(","),
            block_ms: shape.block_ms,
            penalty_window: shape.penalty_window,
            group_changes: self.group_changes(),
            margins: shape.margins,
            currency: shape.currency.clone(),
            features: self.feature_rules(),
            rotations: Default::default(),
            treasury: Default::default(),
            later: self.listed_policy(),
            relays: shape.relay_ids().map(relay).collect(),
            towers: shape.tower_ids().map(tower).collect(),
        }
    }
}
