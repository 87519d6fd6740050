//! The cast, and all that survives a restart.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use tallyfern_channel::Channel;
use tallyfern_relay::Relay;
use tallyfern_replica::store::{MemoryStore, Store};
use tallyfern_replica::{Batch, StateView};
use tallyfern_sim::StoredChannel;
use tallyfern_simchain::Ledger;
use tallyfern_tower::{Quotas, Tower};
use tallyfern_wallet::{Payment, Setup, Wallet};
use tallyfern_wire::crypto::{DhPublic, Secret};
use tallyfern_wire::directory::{
    Directory, FeeRate, LaterFields, RelayEntry, RelayStatus, TowerEntry,
};
use tallyfern_wire::invoice::Invoice;
use tallyfern_wire::{GroupId, RelayId, TowerId};

use super::Who;

pub const RELAYS: usize = 2;
pub const TOWERS: usize = 3;
/// The last starts with no channel.
pub const PHONES: usize = 5;
pub const WINDOW: u16 = 12;
/// Where a replica keeps its first copy of the state.
const STATE_PREFIX: &[u8] = b"s\0\0\0\0\0\0\0\0";

pub fn relay_of(phone: usize) -> usize {
    phone / 2 % RELAYS
}

pub static DIRECTORY: LazyLock<Arc<Directory>> = LazyLock::new(|| {
    let relay = |id| RelayEntry {
        status: RelayStatus::Serving,
        id: RelayId(id as u16),
        link_key: Who::Relay(id).seed().link_key().public(),
        identity_key: Who::Relay(id).seed().identity_key().public(),
        addresses: Vec::new(),
        fee: FeeRate { base: 1, parts_per_million: 1000 },
    };
    let tower = |id| TowerEntry {
        id: TowerId(id as u16),
        group: GroupId(0),
        link_key: Who::Tower(id).seed().link_key().public(),
        address: String::new(),
    };
    Arc::new(Directory {
        authority: Secret([0; 32]).identity_key().public(),
        serial: 0,
        chain: String::new(),
        block_ms: 1000,
        penalty_window: WINDOW,
        group_changes: Vec::new(),
        // So that a few dozen blocks reach every deadline.
        margins: tallyfern_wire::deadlines::Margins::SHORT,
        currency: None,
        features: Default::default(),
        rotations: Default::default(),
        treasury: Default::default(),
        later: Default::default(),
        relays: (0..RELAYS).map(relay).collect(),
        towers: (0..TOWERS).map(tower).collect(),
    })
});

pub struct Keys {
    pub links: BTreeMap<Who, DhPublic>,
    pub invoices: Vec<Invoice>,
}

pub static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys {
    links: Who::all().map(|who| (who, who.seed().link_key().public())).collect(),
    invoices: (0..PHONES)
        .map(|it| Invoice::new(&DIRECTORY, RelayId(relay_of(it) as u16), &Who::Phone(it).seed()))
        .collect(),
});

#[derive(Clone, Default)]
pub struct PhoneDisk {
    pub account: Option<Vec<u8>>,
    pub payments: BTreeMap<u64, Payment>,
}

#[derive(Default)]
pub struct Disks {
    pub now_ms: u64,
    serial: u64,
    pub ledger: Ledger,
    /// The relay that the directory lists so.
    pub(super) abandoned: Option<usize>,
    /// Those of a later directory.
    pub(super) later: Option<LaterFields>,
    relays: [MemoryStore; RELAYS],
    pub towers: [tallyfern_tower::MemoryStore; TOWERS],
    pub phones: [PhoneDisk; PHONES],
}

impl Disks {
    /// A chain on which everybody has coins, and nothing else.
    pub fn new() -> Self {
        let mut disks = Self::default();
        let coins = |who: Who| {
            let count = if let Who::Relay(_) = who { 16 } else { 1 };
            vec![(who.seed().coin_key().public(), 200_000_000_000); count]
        };
        disks.ledger.faucet(&Who::all().flat_map(coins).collect::<Vec<_>>()).unwrap();
        disks.ledger.mine(1);
        disks
    }

    pub fn copy(&self) -> Self {
        Self {
            ledger: self.ledger.clone(),
            relays: self.relays.each_ref().map(MemoryStore::backup),
            towers: self.towers.each_ref().map(tallyfern_tower::MemoryStore::backup),
            phones: self.phones.clone(),
            later: self.later.clone(),
            ..*self
        }
    }

    /// Gives one node the disk that it had in `old`.
    pub(super) fn put_back(&mut self, who: Who, old: &Self) {
        match who {
            Who::Relay(relay) => self.relays[relay] = old.relays[relay].backup(),
            Who::Tower(tower) => self.towers[tower] = old.towers[tower].backup(),
            Who::Phone(phone) => self.phones[phone] = old.phones[phone].clone(),
        }
    }

    fn directory(&self) -> Arc<Directory> {
        if self.abandoned.is_none() && self.later.is_none() {
            return DIRECTORY.clone();
        }
        let later = self.later.clone().unwrap_or_default();
        let mut directory = Directory { serial: 1, later, ..Directory::clone(&DIRECTORY) };
        if let Some(relay) = self.abandoned {
            directory.relays[relay].status = RelayStatus::Abandoned;
        }
        Arc::new(directory)
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    pub fn relay_state(&self, relay: usize) -> StateView {
        StateView::of(&self.relays[relay])
    }

    pub fn write_relay(&self, relay: usize, batch: &Batch) {
        let mut stored = Batch::default();
        batch.iter().for_each(|(key, value)| stored.push((&[STATE_PREFIX, key].concat(), value)));
        self.relays[relay].write(&stored, true).unwrap();
    }

    /// A relay's own side of each of its channels, and who has the other.
    pub fn relay_channels(&self, relay: usize) -> Vec<(Who, Channel)> {
        let read = |record: &[u8]| {
            let stored = StoredChannel::decode(record);
            let phone = KEYS.links.iter().find(|(_, key)| stored.is_with(**key)).map(|it| *it.0);
            Some((stored.peer().map(|id| Who::Relay(id.into())).or(phone)?, stored.channel))
        };
        self.relay_state(relay).scan(b"c").filter_map(|entry| read(&entry.unwrap().1)).collect()
    }

    pub fn try_relay(&self, relay: usize) -> Result<Relay, tallyfern_relay::LoadError> {
        let (id, seed) = (RelayId(relay as u16), Who::Relay(relay).seed());
        let settings = tallyfern_relay::Settings::new(id, seed, self.directory());
        Relay::load(settings, &self.relay_state(relay), self.now_ms)
    }

    pub fn load_relay(&self, relay: usize) -> Relay {
        self.try_relay(relay).unwrap()
    }

    pub fn tower_settings(tower: usize) -> tallyfern_tower::Settings {
        tallyfern_tower::Settings {
            id: TowerId(tower as u16),
            seed: Who::Tower(tower).seed(),
            link_keys: Who::Tower(tower).seed().into(),
            directory: DIRECTORY.clone(),
            quotas: Quotas { ticket_bytes: 200_000, ..Quotas::UNLIMITED },
            signed_directory: Some(Arc::new(DIRECTORY.signed(&Secret([0; 32]).identity_key()))),
            bury_blocks: 40,
        }
    }

    pub fn load_tower(&self, tower: usize) -> Tower<tallyfern_tower::MemoryStore> {
        Tower::open(Self::tower_settings(tower), self.towers[tower].clone()).unwrap()
    }

    pub fn wallet_setup(&mut self, phone: usize) -> Setup {
        let seed = Who::Phone(phone).seed();
        let entropy = seed.derive("entropy", &[&self.next_serial().to_le_bytes()]);
        Setup { directory: self.directory(), seed, entropy }
    }

    pub fn load_wallet(&mut self, phone: usize) -> Wallet {
        let (setup, PhoneDisk { account, payments }) =
            (self.wallet_setup(phone), &self.phones[phone]);
        let open = payments.values().filter(|payment| payment.is_open()).cloned().collect();
        match account {
            Some(account) => Wallet::load(setup, account, open).unwrap(),
            None => Wallet::new(setup, RelayId(relay_of(phone) as u16)),
        }
    }
}

impl Who {
    pub fn with_key(key: &DhPublic) -> Option<Who> {
        KEYS.links.iter().find(|(_, own)| *own == key).map(|(who, _)| *who)
    }
}
