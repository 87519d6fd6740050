//! Making one plan of two whose directories have parted ways.
//!
//! Nodes and phones may have acted on either, so neither gives way: a later directory has both.

use tallyfern_wire::crypto::sha256;
use tallyfern_wire::directory::{Directory, FeeRate, LaterFields, RelayEntry, RelayStatus};
use tallyfern_wire::groups::GroupStatus;
use tallyfern_wire::{RelayId, codec};

use super::State;
use super::money::Fees;
use crate::roster::Change;

/// What one plan can take from another whole, as no node's data rests on it.
pub(super) struct Terms {
    fees: Fees,
    policy: LaterFields,
}

impl State {
    pub(super) fn terms(&self) -> Terms {
        Terms { fees: self.money.fees(), policy: self.plan.listed_policy() }
    }

    /// The directory, without its terms and without how far its relays have gone.
    fn outline(&self) -> Directory {
        let mut directory = Directory { serial: 0, later: LaterFields::default(), ..self.listed() };
        directory.treasury.honoured.clear();
        for relay in &mut directory.relays {
            (relay.status, relay.fee) =
                (RelayStatus::Serving, FeeRate { base: 0, parts_per_million: 0 });
        }
        directory
    }

    pub(super) fn listings_until_now(&self) -> Vec<u32> {
        let [a, b, c, d, ..] = sha256(&codec::encode(&self.outline()));
        let mut listings = [&self.listings[..], &[u32::from_le_bytes([a, b, c, d])]].concat();
        listings.dedup();
        listings
    }

    /// Whether all that `other` lists beyond this one is terms, relays that have gone further, and the
    /// place of a relay that `has_never_served` there.
    pub(super) fn can_absorb(
        &self,
        other: &Self,
        has_never_served: impl Fn(RelayId) -> bool,
    ) -> bool {
        self.listings_until_now().starts_with(&other.listings_until_now())
            || self.extends(other, has_never_served)
    }

    /// For two that have made the same change, or that parted before plans had `listings`.
    fn extends(&self, other: &Self, has_never_served: impl Fn(RelayId) -> bool) -> bool {
        let (own, theirs) = (self.outline(), other.outline());
        let as_theirs = |(own, theirs): (&RelayEntry, &RelayEntry)| {
            let gives_way = own.addresses != theirs.addresses && has_never_served(own.id);
            RelayEntry {
                addresses: if gives_way { theirs } else { own }.addresses.clone(),
                ..own.clone()
            }
        };
        let mut common = Directory {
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

    pub(super) fn absorb(&mut self, other: &Self, Terms { fees, policy }: &Terms) {
        let latest = self.serial().max(other.serial());
        self.money.set_fees(fees);
        if self.plan.listed_policy() != *policy {
            self.plan.changes.push(Change::Policy { policy: policy.clone() });
        }
        let lacking = Vec::from_iter(other.line.iter().filter(|it| !self.line.contains(it)));
        self.line.extend(lacking);
        for change in other.plan.relay_changes() {
            if change.to > self.plan.stage(change.relay) {
                self.plan.push_step(change.relay, change.to);
            }
        }
        self.tower_changes += (latest + 1).saturating_sub(self.serial());
        self.take_edits_of(other);
    }
}
