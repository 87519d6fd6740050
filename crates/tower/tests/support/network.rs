//! Two relays and one group of towers.

use tallyfern_wire::crypto::{Secret, digest};
use tallyfern_wire::directory::{Directory, FeeRate, RelayEntry, RelayStatus, TowerEntry};
use tallyfern_wire::{GroupId, RelayId, TowerId};

pub fn seed(role: &str, number: usize) -> Secret {
    Secret(digest(role, &[&number.to_le_bytes()]))
}

pub fn directory(chain: &str, towers: &[String], penalty_window: u16) -> Directory {
    let relay = |id: u16| RelayEntry {
        status: RelayStatus::Serving,
        id: RelayId(id),
        link_key: seed("relay", id.into()).link_key().public(),
        identity_key: seed("relay", id.into()).identity_key().public(),
        addresses: Vec::new(),
        fee: FeeRate { base: 0, parts_per_million: 0 },
    };
    let tower = |(id, address): (usize, &String)| TowerEntry {
        id: TowerId(id as u16),
        group: GroupId(0),
        link_key: seed("tower", id).link_key().public(),
        address: address.clone(),
    };
    Directory {
        authority: seed("authority", 0).identity_key().public(),
        serial: 0,
        chain: chain.into(),
        block_ms: 2000,
        penalty_window,
        group_changes: Vec::new(),
        margins: Default::default(),
        currency: None,
        features: Default::default(),
        rotations: Default::default(),
        treasury: Default::default(),
        later: Default::default(),
        relays: vec![relay(0), relay(1)],
        towers: towers.iter().enumerate().map(tower).collect(),
    }
}
