//! Making one plan of two whose directories have parted ways.
//!
//! Nodes and phones may have acted on either, so neither gives way: a later directory has both.

use tallyfern_wire::codec;
use tallyfern_wire::crypto::sha256;
use tallyfern_wire::directory::{Directory, RelayEntry, RelayStatus};
use tallyfern_wire::groups::GroupStatus;

use super::State;

impl State {
    pub(super) fn listings_until_now(&self) -> Vec<u32> {
        let mut directory = Directory { serial: 0, ..self.directory() };
        directory.relays.iter_mut().for_each(|relay| relay.status = RelayStatus::Serving);
        let [a, b, c, d, ..] = sha256(&codec::encode(&directory));
        let mut listings = [&self.listings[..], &[u32::from_le_bytes([a, b, c, d])]].concat();
        listings.dedup();
        listings
    }

    /// Whether all that `other` lists beyond this one is relays that have gone further.
    pub(super) fn can_absorb(&self, other: &Self) -> bool {
        self.listings_until_now().starts_with(&other.listings_until_now()) || self.extends(other)
    }

    /// For two that have made the same change, or that parted before plans had `listings`.
    fn extends(&self, other: &Self) -> bool {
        let (own, theirs) = (self.directory(), other.directory());
        let as_theirs = |(own, theirs): (&RelayEntry, &RelayEntry)| RelayEntry {
            status: theirs.status,
            ..own.clone()
        };
        let mut common = Directory {
            serial: theirs.serial,
            relays: own.relays.iter().zip(&theirs.relays).map(as_theirs).collect(),
            chain: Vec::from_iter(own.chain_addresses().take(theirs.chain_addresses().count()))
                .join(","),
            ..own
        };
        common.towers.truncate(theirs.towers.len());
        // No phone has used a group that is not open, so its towers may move with empty disks.
        for (own, their) in common.towers.iter_mut().zip(&theirs.towers) {
            if theirs.group_status(their.group) == GroupStatus::Joining {
                own.address.clone_from(&their.address);
            }
        }
        common.group_changes.truncate(theirs.group_changes.len());
        common == theirs
    }

    pub(super) fn absorb(&mut self, other: &Self) {
        let latest = self.directory().serial.max(other.directory().serial);
        for change in other.plan.relay_changes() {
            if change.to > self.plan.stage(change.relay) {
                self.plan.push_step(change.relay, change.to);
            }
        }
        self.tower_changes += (latest + 1).saturating_sub(self.directory().serial);
        self.take_edits_of(other);
    }
}
