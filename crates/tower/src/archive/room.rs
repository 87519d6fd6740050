//! Whose room each record and page takes. There are three kinds, tried in this order.
//!
//! 1. The *quotas* are shared. Tickets are free and copies cannot be told from junk, so anybody may fill them.
//! 2. Each relay has a *reserve* beyond them, for what it calls earned on its own link.
//! 3. Each funded channel and its diary have a [grant](super::grants), which only their phone can use.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::tower::Fill;
use tallyfern_wire::{RelayId, codec};

use super::grants::{GRANT_BYTES, Holder};
use super::{Archive, DiskState, Shelf, ShelfName, Writer, keys};
use crate::store::{Result, Store};

/// Diaries may take this part of a relay's quota and of the disk's, on top of what records take.
const DIARY_PART: u64 = 4;
/// These are parts of a relay's even share: of its cargo's quota, and of the records' quota.
const RESERVE_PART: u64 = 4;
const GRANTS_PART: u64 = 8;
const LEAST_GRANTS: u64 = 16;
/// In the second half of a reserve, a shelf or a diary grows only while it is under this part of what
/// is left. So a few large ones cannot use it up.
const LARGEST_PART_OF_REST: u64 = 64;

/// Each has room of its own, so that no page can cost a record its place.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Cargo {
    Records,
    Pages,
}

/// How much shared room a phone's upload may take, before it draws on its grant.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Reach {
    Nothing,
    Quotas,
    Reserve,
}

/// What a record has to fit into.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Room {
    /// For a claim record that a mate offers.
    Quotas,
    Copy,
    Upload(Reach),
    /// For one that takes another's place, or whose commitment has confirmed.
    Any,
}

/// What one relay has beyond the quotas, for one cargo.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Allotment {
    pub grants: u64,
    /// From all of them.
    pub drawn_bytes: u64,
    /// What the relay had outside its grants when it found a quota full. Its reserve starts there.
    full_at_bytes: Option<u64>,
}

pub(super) type Allotments = BTreeMap<(RelayId, Cargo), Allotment>;

/// A shelf or a diary that is to change its size, as its relay's quota counts it.
#[derive(Clone, Copy)]
pub(super) struct Resize {
    pub account: (RelayId, Cargo),
    pub old_bytes: u64,
    pub new_bytes: u64,
}

impl Resize {
    pub fn growth(&self) -> u64 {
        self.new_bytes.saturating_sub(self.old_bytes)
    }
}

impl<S: Store> Archive<S> {
    pub(super) fn load_allotments(&mut self) -> Result<()> {
        let rows = self.staged.range(keys::all_allotments());
        self.allotments = rows.map(|entry| Ok(codec::decode(&entry?.1)?)).collect::<Result<_>>()?;
        Ok(())
    }

    pub(super) fn allotment(&self, account: (RelayId, Cargo)) -> Allotment {
        self.allotments.get(&account).copied().unwrap_or_default()
    }

    pub(super) fn edit_allotment(
        &mut self,
        account: (RelayId, Cargo),
        edit: impl FnOnce(&mut Allotment),
    ) {
        let mut allotment = self.allotment(account);
        edit(&mut allotment);
        if self.allotments.insert(account, allotment).unwrap_or_default() != allotment {
            self.staged.put(keys::allotment(account), codec::encode(&(account, allotment)));
        }
    }

    /// A relay's and the disk's.
    pub(super) fn quotas_for(&self, cargo: Cargo) -> [u64; 2] {
        let part = if cargo == Cargo::Pages { DIARY_PART } else { 1 };
        [self.quotas.relay_bytes / part, self.quotas.disk_bytes / part]
    }

    /// What those two quotas count.
    pub(super) fn used_bytes(&self, (relay, cargo): (RelayId, Cargo)) -> [u64; 2] {
        let (of_relays, all) = match cargo {
            Cargo::Records => (&self.totals.relay_bytes, self.totals.bytes),
            Cargo::Pages => (&self.totals.diary_bytes, self.totals.all_diary_bytes()),
        };
        [of_relays.get(&relay).copied().unwrap_or(0), all]
    }

    /// Relays' quotas add up to more than the disk's. These do not, so no relay can take another's.
    fn even_share(&self, cargo: Cargo) -> u64 {
        let [of_relay, of_disk] = self.quotas_for(cargo);
        of_relay.min(of_disk / self.relays)
    }

    /// For each relay and cargo.
    pub(super) fn most_grants(&self) -> u64 {
        (self.even_share(Cargo::Records) / GRANTS_PART / GRANT_BYTES).max(LEAST_GRANTS)
    }

    /// For records that cost their sender nothing. The last eighth of each quota is kept from them.
    pub fn has_spare_room(&self, relay: RelayId) -> bool {
        let used = self.used_bytes((relay, Cargo::Records));
        std::iter::zip(used, self.quotas_for(Cargo::Records))
            .all(|(used, all)| used < all - all / 8)
    }

    pub fn fill_of(&self, name: &ShelfName) -> Result<Option<Fill>> {
        Ok(self.shelf(name)?.and_then(|it| Fill::of(it.bytes, self.quotas.ticket_bytes)))
    }

    /// Tells whether `old` may become `new`. If so, the caller must make it so.
    pub(super) fn take_shelf_room(
        &mut self,
        name: &ShelfName,
        (old, new): (Option<&Shelf>, &Shelf),
        room: Room,
    ) -> Result<bool> {
        let (account, old_bytes) = ((new.relay, Cargo::Records), old.map_or(0, |old| old.bytes));
        let resize = Resize { account, old_bytes, new_bytes: new.bytes };
        let (used, quota) = match name.mate() {
            Some(mate) => (self.totals.mate_bytes.get(&mate), self.quotas.mate_bytes()),
            None => (self.totals.relay_bytes.get(&new.relay), self.quotas.relay_bytes),
        };
        let fits_quotas = used.unwrap_or(&0) + resize.growth() <= quota
            && self.totals.bytes + resize.growth() <= self.quotas.disk_bytes;
        match (room, name.writer) {
            (Room::Any, _) => Ok(true),
            (_, Writer::Mate(..)) => Ok(fits_quotas && self.can_hold(resize)),
            // A channel must be able to end its claim and its last state, or it could not be renewed.
            (Room::Upload(_), Writer::Stamp(key)) if new.bytes > self.quotas.ticket_bytes => {
                Ok(self.disk == DiskState::Sound
                    && self.draw_on_grant(Holder::Shelf(name.tag, key), resize)?)
            }
            (Room::Upload(reach), Writer::Stamp(key)) => {
                self.take_room(resize, (fits_quotas, reach), Some(Holder::Shelf(name.tag, key)))
            }
            (Room::Copy, _) if !fits_quotas => {
                Ok(self.take_room_as_mates_have(resize, resize.growth()))
            }
            _ => self.take_room(resize, (fits_quotas, Reach::Quotas), None),
        }
    }

    /// A channel is renewed, but a diary only grows with its wallet's use, so it has no bound of its own.
    fn can_hold(&self, Resize { account: (_, cargo), new_bytes, .. }: Resize) -> bool {
        self.disk == DiskState::Sound
            && (cargo == Cargo::Pages || new_bytes <= self.quotas.ticket_bytes)
    }

    /// `holder` is given only for what has come from its phone.
    pub(super) fn take_room(
        &mut self,
        resize: Resize,
        (fits_quotas, reach): (bool, Reach),
        holder: Option<Holder>,
    ) -> Result<bool> {
        if !self.can_hold(resize) {
            Ok(false)
        } else if fits_quotas && reach >= Reach::Quotas {
            self.edit_allotment(resize.account, |it| it.full_at_bytes = None);
            Ok(true)
        } else if reach == Reach::Reserve && self.take_from_reserve(resize) {
            Ok(true)
        } else {
            holder.map_or(Ok(false), |holder| self.draw_on_grant(holder, resize))
        }
    }

    /// For a copy that does not fit the quotas, and adds `disk_bytes`. Mates may hold it in their reserve
    /// or grants. Only the reserves' size counts past the disk's quota, so one mate cannot fill the disk.
    pub(super) fn take_room_as_mates_have(&mut self, resize: Resize, disk_bytes: u64) -> bool {
        let ([of_relay, all], cargo) = (self.used_bytes(resize.account), resize.account.1);
        let [relays_quota, disks_quota] = self.quotas_for(cargo);
        let beyond =
            self.even_share(cargo) / RESERVE_PART + self.most_grants() * cargo.grant_bytes();
        let fits_disk = disk_bytes == 0
            || all + disk_bytes <= disks_quota.saturating_add(disks_quota / RESERVE_PART);
        let fits = of_relay + resize.growth() <= relays_quota.saturating_add(beyond)
            && fits_disk
            && self.can_hold(resize);
        if fits {
            // It may be junk, so it takes nothing from this tower's reserve.
            self.edit_allotment(resize.account, |it| {
                it.full_at_bytes = it.full_at_bytes.map(|start| start + resize.growth());
            });
        }
        fits
    }

    /// What an upload of any size that its channel has earned can still take, outside its grant.
    pub(super) fn shared_bytes_left(&self, account: (RelayId, Cargo)) -> u64 {
        let (used, allotment) = (self.used_bytes(account), self.allotment(account));
        let quotas = std::iter::zip(used, self.quotas_for(account.1));
        let in_quotas = quotas.map(|(used, quota)| quota.saturating_sub(used)).min().unwrap_or(0);
        let outside_grants = used[0].saturating_sub(allotment.drawn_bytes);
        let taken = allotment.full_at_bytes.map_or(0, |it| outside_grants.saturating_sub(it));
        let in_reserve = (self.even_share(account.1) / RESERVE_PART / 2).saturating_sub(taken);
        in_quotas.saturating_add(in_reserve)
    }

    fn take_from_reserve(&mut self, resize: Resize) -> bool {
        let (allotment, [used, _]) =
            (self.allotment(resize.account), self.used_bytes(resize.account));
        let used = used.saturating_sub(allotment.drawn_bytes);
        // Others may have taken what the relay has freed since.
        let start = allotment.full_at_bytes.map_or(used, |it| it.min(used));
        self.edit_allotment(resize.account, |it| it.full_at_bytes = Some(start));
        let reserve = self.even_share(resize.account.1) / RESERVE_PART;
        let left = reserve.checked_sub(used - start + resize.growth());
        left.is_some_and(|it| it >= reserve / 2 || resize.new_bytes <= it / LARGEST_PART_OF_REST)
    }
}
