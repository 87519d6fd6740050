//! Who is in a world, and their keys.

use std::fmt;

use tallyfern_tower::Quotas;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::directory::{Directory, FeeRate, RelayEntry, RelayStatus, TowerEntry};
use tallyfern_wire::features::{FeatureRules, Features};
use tallyfern_wire::{Amount, GroupId, Height, RelayId, TowerId};

/// Whoever publishes revoked states for `World::steal`.
pub(crate) const THIEF: Party = Party::Stranger(1000);

/// Seeds in an odd billion have groups of four towers, as `deploy` makes them, and the others of three.
pub(crate) fn group_towers_of(seed: u64) -> u16 {
    3 + (seed / 1_000_000_000 % 2) as u16
}

/// A run is too short for a payment that has six hours. So in three seeds of four, relays draft blank
/// until just before a cutoff, where faults can also reach a blank lock's deadlines.
pub(crate) fn blank_lead_of(seed: u64) -> Option<Height> {
    [None, Some(3), Some(3), Some(10)][(seed % 4) as usize]
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Chain,
    Phone(usize),
    /// A relay's number, and the replica's.
    Replica(u16, usize),
    Tower(u16),
    /// Not in the directory, and runs only what a test gives it.
    Stranger(usize),
}

impl Party {
    pub fn relay(self) -> Option<u16> {
        if let Party::Replica(relay, _) = self { Some(relay) } else { None }
    }

    pub(crate) fn is_server(self) -> bool {
        !matches!(self, Party::Phone(_) | Party::Stranger(_))
    }

    pub(crate) fn at(address: &str) -> Option<Self> {
        let (kind, number) = address.split_once('-')?;
        match (kind, number.split_once('.')) {
            ("relay", Some((relay, index))) => {
                Some(Party::Replica(relay.parse().ok()?, index.parse().ok()?))
            }
            ("tower", None) => Some(Party::Tower(number.parse().ok()?)),
            _ => None,
        }
    }
}

/// Also the party's address.
impl fmt::Debug for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Party::Chain => write!(f, "chain"),
            Party::Phone(phone) => write!(f, "phone-{phone}"),
            Party::Replica(relay, index) => write!(f, "relay-{relay}.{index}"),
            Party::Tower(tower) => write!(f, "tower-{tower}"),
            Party::Stranger(number) => write!(f, "stranger-{number}"),
        }
    }
}

#[derive(Clone, Debug)]
pub struct Shape {
    pub seed: u64,
    /// Phone `p` starts at relay `p % relays`.
    pub phones: usize,
    pub relays: u16,
    /// How many of them were added while the world ran.
    pub added_relays: u16,
    /// 1 or 3.
    pub replicas: usize,
    /// In groups of three. The first has those that are left over too.
    pub towers: u16,
    /// The size of a group. The first also has the towers that are left over.
    pub group_towers: u16,
    pub tower_quotas: Quotas,
    /// In place of the relays' ninety days.
    pub renew_after_blocks: Option<u32>,
    /// In place of their six hours.
    pub blank_lead_blocks: Option<Height>,
    /// In place of their 100,000 letters.
    pub max_mailbox: Option<usize>,
    pub block_ms: u64,
    pub block_txs: u32,
    pub penalty_window: u16,
    pub margins: Margins,
    pub phone_balance: Amount,
    pub phone_room: Amount,
    /// Without it, relays treat phones as strangers.
    pub assures_room: bool,
    pub trunk_balance: Amount,
    /// What a relay has beyond its phones' first room. `None` is plenty.
    pub relay_funds: Option<Amount>,
    pub phone_rtt_ms: u64,
    /// Each way, on each of a phone's connections. `None` is plenty.
    pub phone_kbit_s: Option<u64>,
    pub server_rtt_ms: u64,
    pub tuning: tallyfern_replica::Tuning,
    /// Prints all that happens. `SIM_TRACE=1` makes it the default.
    pub trace: bool,
}

impl Default for Shape {
    fn default() -> Self {
        Self {
            seed: 0,
            phones: 4,
            relays: 2,
            added_relays: 0,
            replicas: 1,
            towers: 3,
            group_towers: 3,
            tower_quotas: Quotas::UNLIMITED,
            renew_after_blocks: None,
            blank_lead_blocks: None,
            max_mailbox: None,
            block_ms: 2000,
            block_txs: 2000,
            penalty_window: 24,
            margins: Margins::SHORT,
            phone_balance: 1_000_000,
            phone_room: 1_000_000,
            assures_room: true,
            trunk_balance: 100_000_000,
            relay_funds: None,
            phone_rtt_ms: 100,
            phone_kbit_s: None,
            server_rtt_ms: 2,
            tuning: tallyfern_replica::Tuning::default(),
            // Off, as it buries a test's output. It prints every frame and event: set it for one
            // test that fails. The gain was not measured; journal 045 covers the simulator.
            trace: std::env::var_os("SIM_TRACE").is_some(),
        }
    }
}

impl Shape {
    /// A second handset with the same words as `phone`.
    pub fn twin_of(&self, phone: usize) -> usize {
        self.phones + phone
    }

    /// The phone that a twin stands for, or the party itself.
    pub fn owner(&self, party: Party) -> Party {
        if let Party::Phone(phone) = party { Party::Phone(phone % self.phones) } else { party }
    }

    /// The replicas of a relay share one, and so do a phone and its twin.
    pub fn seed_of(&self, party: Party) -> Secret {
        let party = party.relay().map_or(self.owner(party), |relay| Party::Replica(relay, 0));
        Secret([0; 32])
            .derive("party", &[&self.seed.to_le_bytes(), format!("{party:?}").as_bytes()])
    }

    /// Whether a random run with this seed has notes.
    pub(crate) fn has_market(&self) -> bool {
        (500_000_000_000..600_000_000_000).contains(&self.seed)
    }

    pub fn relay_of(&self, phone: usize) -> u16 {
        (phone % usize::from(self.relays - self.added_relays)) as u16
    }

    pub fn replicas_of(&self, relay: u16) -> impl Iterator<Item = Party> + use<> {
        (0..self.replicas).map(move |index| Party::Replica(relay, index))
    }

    pub(crate) fn group_of(&self, tower: u16) -> GroupId {
        GroupId(tower.saturating_sub(self.towers % self.group_towers) / self.group_towers)
    }

    /// Every replica and tower.
    pub fn servers(&self) -> Vec<Party> {
        let replicas = (0..self.relays).flat_map(|relay| self.replicas_of(relay));
        replicas.chain((0..self.towers).map(Party::Tower)).collect()
    }

    pub(crate) fn directory(&self) -> Directory {
        let relay = |relay| {
            let seed = self.seed_of(Party::Replica(relay, 0));
            RelayEntry {
                status: RelayStatus::Serving,
                id: RelayId(relay),
                link_key: seed.link_key().public(),
                identity_key: seed.identity_key().public(),
                addresses: self.replicas_of(relay).map(|party| format!("{party:?}")).collect(),
                fee: FeeRate { base: 1 + u32::from(relay), parts_per_million: 1000 },
            }
        };
        let tower = |tower| TowerEntry {
            id: TowerId(tower),
            group: self.group_of(tower),
            link_key: self.seed_of(Party::Tower(tower)).link_key().public(),
            address: format!("{:?}", Party::Tower(tower)),
        };
        Directory {
            authority: self.seed_of(Party::Chain).identity_key().public(),
            serial: 0,
            chain: format!("{:?}", Party::Chain),
            block_ms: self.block_ms,
            penalty_window: self.penalty_window,
            group_changes: Vec::new(),
            margins: self.margins,
            currency: None,
            features: FeatureRules { on: Features::of_program(false), required: Vec::new() },
            rotations: Default::default(),
            treasury: Default::default(),
            later: Default::default(),
            relays: (0..self.relays).map(relay).collect(),
            towers: (0..self.towers).map(tower).collect(),
        }
    }
}
