//! A script's first line: the cluster and its phones.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyfern_deploy::{MAX_RELAYS, MAX_TOWERS, Shape};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::deadlines::{MIN_CLAIM_WINDOW_BLOCKS, Margins};
use tallyfern_wire::features::Features;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::{Amount, RelayId};

use super::json::{Fields, within};
use super::{Link, Links, Node, Phone, Target, Weather};

const MAX_PHONES: u32 = 100_000_000;
/// A relay gives this much without being told to.
const LARGE_ROOM: Amount = 1_000_000_000;
pub(crate) const MAX_DELAY_MS: u32 = 3_600_000;

/// Which [`Margins`] a world has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MarginsName {
    /// For a script that names none, as its payments may live only 30 blocks.
    #[default]
    Short,
    /// A real network's.
    Long,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct World {
    pub phones: u32,
    pub relays: u16,
    /// Processes for each relay: 1, 3 or 4.
    pub replicas: u8,
    pub towers: u16,
    /// Processes for the chain: 1, 3 or 4.
    #[serde(default = "one")]
    pub chain_replicas: u8,
    /// How many places the servers lie in.
    #[serde(default = "one")]
    pub sites: u8,
    /// The round trip between any two sites.
    #[serde(default)]
    pub site_rtt_ms: u32,
    /// The cores that all servers share in scripted time. `None` means any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub server_cores: Option<u16>,
    pub block_ms: u64,
    pub block_txs: u32,
    pub penalty_window: u16,
    #[serde(default)]
    pub margins: MarginsName,
    pub phone_balance: Amount,
    pub phone_inbound: Amount,
    /// All that a relay owns outside its phones' channels. `None` means plenty.
    pub relay_funds: Option<Amount>,
    pub rtt_ms: u32,
    #[serde(flatten)]
    pub weather: Weather,
    /// `None` means packets if any link of the script drops some, and frames otherwise.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub links: Option<Links>,
    /// Older records, for other channels, that each tower holds at the start.
    pub tower_history: u64,
    pub seed: u64,
}

fn one() -> u8 {
    1
}

impl World {
    /// A script's defaults for all but the number of phones, with a real network's margins.
    pub fn new(phones: u32) -> Self {
        Self {
            phones,
            relays: 4,
            replicas: 3,
            towers: 8,
            chain_replicas: 1,
            sites: 1,
            site_rtt_ms: 0,
            server_cores: None,
            block_ms: 2000,
            block_txs: 2000,
            penalty_window: 1800,
            margins: MarginsName::Long,
            phone_balance: 1_000_000,
            phone_inbound: 1_000_000,
            relay_funds: None,
            rtt_ms: 0,
            weather: Weather::default(),
            links: None,
            tower_history: 0,
            seed: 0,
        }
    }

    /// With several sites, the chain has replicas too.
    pub fn in_sites(self, sites: u8) -> Self {
        Self { sites, chain_replicas: if sites > 1 { 3 } else { 1 }, ..self }
    }

    /// A family's nodes go round the sites, and each relay starts one site further on.
    pub fn site_of(&self, node: Node) -> u8 {
        let place = match node {
            Node::Chain(replica) => replica.unwrap_or(0).into(),
            Node::Tower(tower) => tower.0 + u16::from(self.is_in_shifted_group(tower.0)),
            Node::Replica(relay, replica) => relay.0 + u16::from(replica),
        };
        (place % u16::from(self.sites)) as u8
    }

    /// On three sites each group of four has two towers in one, and the next group in the next.
    /// The last group's phones spill to the first, so those two must not share that site either.
    fn is_in_shifted_group(&self, tower: u16) -> bool {
        self.sites == 3 && self.towers > 4 && self.towers % 12 == 4 && tower >= self.towers - 4
    }

    /// Groups of four, but for a lone one on three sites, which could not lose the site with two.
    pub fn towers_for(groups: u16, sites: Option<u8>) -> u16 {
        if (groups, sites) == (1, Some(3)) { 5 } else { 4 * groups }
    }

    /// One way, and with no fault.
    pub fn distance(&self, from: Node, to: Node) -> Duration {
        let are_apart = self.site_of(from) != self.site_of(to);
        Duration::from_millis(self.site_rtt_ms.into()) / 2 * u32::from(are_apart)
    }

    pub fn margins(&self) -> Margins {
        match self.margins {
            MarginsName::Short => Margins::SHORT,
            MarginsName::Long => Margins::LONG,
        }
    }

    pub fn relay_of(&self, phone: Phone) -> RelayId {
        RelayId((phone % u32::from(self.relays)) as u16)
    }

    /// That of a wake that asks for nothing else.
    pub fn link(&self) -> Link {
        Link { rtt_ms: self.rtt_ms, ..Link::default() }.under(&self.weather)
    }

    /// A script's first line.
    pub fn to_line(&self) -> String {
        format!(r#"{{"world":{}}}"#, serde_json::to_string(self).expect("plain numbers"))
    }

    /// The world, and the keys in its line that mean nothing here.
    pub(super) fn parse(text: &str) -> Result<(Self, Vec<String>), String> {
        let mut line = Fields::parse(text)?;
        let mut keys: Fields = line
            .optional("world")?
            .ok_or(r#"the first line must be the world, such as {"world": {"phones": 1000}}"#)?;
        let usual =
            Self::new(keys.required("phones")?).in_sites(keys.optional("sites")?.unwrap_or(1));
        let world = Self {
            phones: usual.phones,
            relays: keys.optional("relays")?.unwrap_or(usual.relays),
            replicas: keys.optional("replicas")?.unwrap_or(usual.replicas),
            towers: keys.optional("towers")?.unwrap_or(usual.towers),
            chain_replicas: keys.optional("chain_replicas")?.unwrap_or(usual.chain_replicas),
            sites: usual.sites,
            site_rtt_ms: keys.optional("site_rtt_ms")?.unwrap_or(usual.site_rtt_ms),
            server_cores: keys.optional("server_cores")?,
            block_ms: keys.optional("block_ms")?.unwrap_or(usual.block_ms),
            block_txs: keys.optional("block_txs")?.unwrap_or(usual.block_txs),
            penalty_window: keys.optional("penalty_window")?.unwrap_or(usual.penalty_window),
            margins: keys.choice("margins")?.unwrap_or_default(),
            phone_balance: keys.optional("phone_balance")?.unwrap_or(usual.phone_balance),
            phone_inbound: keys.optional("phone_inbound")?.unwrap_or(usual.phone_inbound),
            relay_funds: keys.optional("relay_funds")?,
            rtt_ms: keys.optional("rtt_ms")?.unwrap_or(usual.rtt_ms),
            weather: Weather::parse(&mut keys)?,
            links: keys.choice("links")?,
            tower_history: keys.optional("tower_history")?.unwrap_or(usual.tower_history),
            seed: keys.optional("seed")?.unwrap_or(usual.seed),
        };
        world.check()?;
        Ok((world, [keys.unknown_keys()?, line.unknown_keys()?].concat()))
    }

    /// Says which value is out of range.
    pub fn check(&self) -> Result<(), String> {
        within("phones", self.phones, 1..=MAX_PHONES)?;
        within("relays", self.relays, 1..=MAX_RELAYS)?;
        for (key, count) in [("replicas", self.replicas), ("chain_replicas", self.chain_replicas)] {
            if ![1, 3, 4].contains(&count) {
                return Err(format!("`{key}` is {count}, but must be 1, 3 or 4"));
            }
        }
        within("towers", self.towers, 1..=MAX_TOWERS)?;
        within("sites", self.sites, 1..=u8::MAX)?;
        within("site_rtt_ms", self.site_rtt_ms, 0..=MAX_DELAY_MS)?;
        within("server_cores", self.server_cores.unwrap_or(1), 1..=u16::MAX)?;
        within("block_ms", self.block_ms, 1..=MAX_DELAY_MS.into())?;
        within("block_txs", self.block_txs, 1..=u32::MAX)?;
        let windows = MIN_CLAIM_WINDOW_BLOCKS..=u16::MAX.into();
        within("penalty_window", self.penalty_window.into(), windows)?;
        within("rtt_ms", self.rtt_ms, 0..=MAX_DELAY_MS)?;
        self.weather.check(self.links)?;
        let channel = u128::from(self.phone_balance) + u128::from(self.phone_inbound);
        let total = channel * u128::from(self.phones)
            + u128::from(self.relay_funds.unwrap_or(0)) * u128::from(self.relays);
        if total > MAX_AMOUNT.into() {
            return Err(format!(
                "`phone_balance`, `phone_inbound` and `relay_funds` add up to {total}, \
                 but the chain holds at most {MAX_AMOUNT}"
            ));
        }
        Ok(())
    }

    pub(crate) fn check_phone(&self, phone: Phone) -> Result<(), String> {
        if phone < self.phones {
            return Ok(());
        }
        Err(format!("unknown phone {phone}; the world has phones 0 to {}", self.phones - 1))
    }

    pub(crate) fn check_target(&self, target: Target) -> Result<(), String> {
        let (kind, count) = match target {
            Target::Node(Node::Tower(tower)) if tower.0 >= self.towers => ("towers", self.towers),
            Target::Node(Node::Replica(relay, _))
            | Target::Relay(relay)
            | Target::Leader(relay)
                if relay.0 >= self.relays =>
            {
                ("relays", self.relays)
            }
            Target::Node(Node::Replica(_, replica)) if replica >= self.replicas => {
                ("replicas", self.replicas.into())
            }
            Target::Node(Node::Chain(Some(_))) if self.chain_replicas == 1 => {
                return Err(format!("unknown node {target}; the world's `chain_replicas` is 1"));
            }
            Target::Node(Node::Chain(Some(replica))) if replica >= self.chain_replicas => {
                ("chain replicas", self.chain_replicas.into())
            }
            Target::Site(site) if site >= self.sites => ("sites", self.sites.into()),
            _ => return Ok(()),
        };
        Err(format!("unknown node {target}; the world has {kind} 0 to {}", count - 1))
    }
}

impl From<&World> for Shape {
    /// The keys come from the world's `seed`, so they protect nothing.
    fn from(world: &World) -> Self {
        Self {
            relays: world.relays,
            replicas: world.replicas,
            towers: world.towers,
            chain_replicas: world.chain_replicas,
            block_ms: world.block_ms,
            block_txs: world.block_txs,
            penalty_window: world.penalty_window,
            margins: world.margins(),
            currency: None,
            features: Features::of_program(false),
            relay_funds: world.relay_funds,
            max_room: (world.phone_inbound > LARGE_ROOM).then_some(world.phone_inbound),
            assured_room: Some(world.phone_inbound),
            secret: Secret([0; 32]).derive("lab", &[&world.seed.to_le_bytes()]),
            tower_groups: Shape::witnessed_groups(world.towers).unwrap_or_default(),
        }
    }
}
