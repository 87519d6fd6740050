//! How payments ended, for support to find once their records are gone. It is replicated, and no
//! leader loads it: only the list of its volumes is in memory.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use tallyfern_admin::{DAY_SECONDS, Day, Ended, Flows};
use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::{Height, Reference, codec, upgrade};

use crate::io::Receipt;
use crate::store::{
    AnyTable, LoadError, Prefix, Table, read_one, still_readable, stored, write_one,
};

const KEPT_DAYS: u64 = 90;
/// Ninety-one days at 136 payments a second, which is more than a full relay's peak.
const MAX_RECEIPTS: u64 = 1 << 30;
/// A day at that rate fits.
const VOLUME_RECEIPTS: u32 = 1 << 24;
/// A search reads each.
const MAX_VOLUMES: usize = 128;
/// Far more than a relay decides while its store is behind.
const MAX_UNSTORED: usize = 1 << 16;
/// At five calls a second it outruns any leader's payments, and keeps no turn waiting.
const DELETIONS_PER_CALL: usize = 1 << 10;

/// Big-endian, so that a volume's receipts lie together and volumes are in order.
type Number = [u8; 4];

/// At most a day's receipts.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Volume {
    begun: Height,
    receipts: u32,
    /// The last that has been deleted. A new leader need not read past millions of deleted keys.
    #[serde(with = "upgrade::added_since_0_8")]
    deleted_to: Option<[u8; size_of::<Reference>()]>,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    ended: Ended,
    /// It was decided while the relay could not tell that its disks were the latest (R24).
    is_unconfirmed: bool,
}

#[derive(Default)]
struct Unwritten(Batch);

impl AnyTable for Unwritten {
    fn prefix(&self) -> Prefix {
        Prefix::Archive
    }

    fn has_changes(&self) -> bool {
        !self.0.is_empty()
    }

    fn write_changes(&mut self, batch: &mut Batch) {
        std::mem::take(&mut self.0).iter().for_each(|change| batch.push(change));
    }
}

pub(crate) struct Archive {
    volumes: Table<Number, Volume>,
    unwritten: Unwritten,
    /// The receipts that the store may lack yet, each with its volume and its place in that.
    unstored: VecDeque<(Number, u32, Receipt)>,
    newest: u32,
    day_blocks: u64,
}

stored!(Archive: volumes, unwritten);

impl Archive {
    pub fn load(state: &StateView, block_ms: u64) -> Result<Self, LoadError> {
        let volumes = Table::<Number, Volume>::load(state, Prefix::ArchiveVolumes)?;
        let newest = volumes.iter().last().map_or(0, |it| u32::from_be_bytes(*it.0));
        let day_blocks = (DAY_SECONDS * 1000).div_ceil(block_ms.max(1));
        Ok(Self {
            volumes,
            unwritten: Unwritten::default(),
            unstored: VecDeque::new(),
            newest,
            day_blocks,
        })
    }

    pub fn file(&mut self, Receipt { reference, ended }: Receipt, is_unconfirmed: bool) {
        let is_full = |it: &Volume| {
            it.receipts >= VOLUME_RECEIPTS
                || u64::from(ended.height) >= u64::from(it.begun) + self.day_blocks
        };
        if self.volumes.get(&self.newest.to_be_bytes()).is_some_and(is_full) {
            self.newest = self.newest.wrapping_add(1);
        }
        let number = self.newest.to_be_bytes();
        match self.volumes.edit(&number) {
            Some(volume) => volume.receipts = volume.receipts.saturating_add(1),
            None => self
                .volumes
                .insert(number, Volume { begun: ended.height, receipts: 1, deleted_to: None }),
        }
        let place = self.volumes.get(&number).map_or(0, |it| it.receipts);
        self.unstored.push_back((number, place, Receipt { reference, ended }));
        if self.unstored.len() > MAX_UNSTORED {
            self.unstored.pop_front();
        }
        let entry = Entry { ended, is_unconfirmed };
        write_one(&mut self.unwritten.0, Prefix::Archive, &(number, reference.0), Some(&entry));
    }

    /// A payment's record can be gone before the store has its receipt.
    pub fn find_unstored(&self, reference: Reference) -> Option<Ended> {
        self.unstored.iter().rfind(|(.., it)| it.reference == reference).map(|(.., it)| it.ended)
    }

    pub fn forget_stored(&mut self, state: &StateView) {
        let Some(&(number, ..)) = self.unstored.front() else { return };
        let volume = still_readable(read_one::<Volume>(state, Prefix::ArchiveVolumes, &number));
        let stored = (number, volume.map_or(0, |it| it.receipts));
        self.unstored.retain(|&(number, place, _)| (number, place) > stored);
    }

    /// Deletes some of the oldest volume, if its time is up or there are too many.
    pub fn prune(&mut self, state: &StateView, height: Height) {
        let Some((&number, &oldest)) = self.volumes.iter().next() else { return };
        let is_due =
            u64::from(height) > u64::from(oldest.begun) + (KEPT_DAYS + 1) * self.day_blocks;
        let receipts: u64 = self.volumes.iter().map(|(_, it)| u64::from(it.receipts)).sum();
        if !is_due && self.volumes.len() <= MAX_VOLUMES && receipts <= MAX_RECEIPTS {
            return;
        }
        // Its number is not used again in this term.
        self.newest = self.newest.max(u32::from_be_bytes(number).saturating_add(1));
        let first = codec::encode_versioned(Prefix::Archive as u8, &number);
        let end = [&first[..], &[u8::MAX; size_of::<Reference>() + 1]].concat();
        let start = [&first[..], &oldest.deleted_to.unwrap_or_default()].concat();
        let (mut deleted_to, mut count) = (None, 0);
        for pair in state.range(&start, &end).take(DELETIONS_PER_CALL) {
            let key = still_readable(pair.map_err(LoadError::from)).0.to_vec();
            (deleted_to, count) = (key.last_chunk().copied(), count + 1);
            self.unwritten.0.delete(key);
        }
        if count < DELETIONS_PER_CALL {
            self.volumes.remove(&number);
        } else {
            self.volumes.insert(number, Volume { deleted_to, ..oldest });
        }
    }

    /// Whether it lacks some of the days that it should cover. It began with the books, and only a
    /// relay that had run before then brought money forward.
    pub fn begins_late(state: &StateView) -> Result<bool, LoadError> {
        let days = Table::<Day, Flows>::load(state, Prefix::BooksByDay)?;
        let today = days.iter().map(|(day, _)| *day).max().unwrap_or(0);
        let mut kept = days.iter().filter(|(day, _)| u64::from(today - **day) <= KEPT_DAYS);
        Ok(kept.any(|(_, flows)| flows.brought_forward != 0))
    }

    /// The latest, as a payment that was never saved can be offered again. `is_serving` tells that the
    /// relay's disks have proved to be the latest.
    pub fn find(
        state: &StateView,
        reference: Reference,
        is_serving: bool,
    ) -> Result<Option<Ended>, LoadError> {
        let volumes = Table::<Number, Volume>::load(state, Prefix::ArchiveVolumes)?;
        for (number, _) in Vec::from_iter(volumes.iter()).into_iter().rev() {
            if let Some(entry) = read_one::<Entry>(state, Prefix::Archive, &(number, reference.0))?
            {
                return Ok((is_serving || !entry.is_unconfirmed).then_some(entry.ended));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tallyfern_admin::Ending;
    use tallyfern_replica::Bytes;

    use super::*;
    use crate::store::take_changes;

    /// One block is a day.
    const BLOCK_MS: u64 = DAY_SECONDS * 1000;

    #[derive(Default)]
    struct Disk(BTreeMap<Vec<u8>, Vec<u8>>);

    impl Disk {
        fn state(&self) -> StateView {
            let pairs = self.0.iter().map(|(key, value)| {
                Ok::<_, ()>((Bytes::new(key.clone()), Bytes::new(value.clone())))
            });
            StateView::of_pairs(pairs).unwrap()
        }

        /// Each time with a new leader.
        fn lead(&mut self, work: impl FnOnce(&mut Archive, &StateView)) {
            let state = self.state();
            let mut archive = Archive::load(&state, BLOCK_MS).unwrap();
            work(&mut archive, &state);
            for (key, value) in take_changes(&mut archive).iter() {
                match value {
                    Some(value) => self.0.insert(key.into(), value.into()),
                    None => self.0.remove(key),
                };
            }
        }

        fn amount(&self, number: u64, is_serving: bool) -> Option<u64> {
            let found = Archive::find(&self.state(), Reference(number.to_be_bytes()), is_serving);
            found.unwrap().map(|it| it.amount)
        }
    }

    fn receipt(amount: u64, height: Height) -> Receipt {
        let ended = Ended { ending: Ending::Delivered, height, amount, fee: 1 };
        Receipt { reference: Reference(amount.to_be_bytes()), ended }
    }

    #[test]
    fn receipts_stay_for_ninety_days_and_then_go_a_bounded_number_at_a_time() {
        let (mut disk, many) = (Disk::default(), DELETIONS_PER_CALL as u64 + 5);
        disk.lead(|archive, _| (0..many).for_each(|it| archive.file(receipt(it, 1), false)));
        disk.lead(|archive, _| archive.file(receipt(many, 50), true));
        disk.lead(|archive, state| archive.prune(state, 92));
        assert_eq!(disk.amount(0, false), Some(0));
        disk.lead(|archive, state| archive.prune(state, 93));
        assert_eq!((disk.amount(0, false), disk.amount(many - 1, false)), (None, Some(many - 1)));
        disk.lead(|archive, state| archive.prune(state, 93));
        assert_eq!((disk.0.len(), disk.amount(many, true)), (2, Some(many)));
        assert_eq!(disk.amount(many, false), None, "old disks may have decided it");
    }

    #[test]
    fn a_leader_knows_a_receipt_until_its_store_has_it() {
        let (mut disk, reference) = (Disk::default(), receipt(7, 1).reference);
        let mut archive = Archive::load(&disk.state(), BLOCK_MS).unwrap();
        archive.file(receipt(7, 1), false);
        archive.forget_stored(&disk.state());
        assert_eq!(archive.find_unstored(reference).map(|it| it.amount), Some(7));
        disk.lead(|archive, _| archive.file(receipt(7, 1), false));
        archive.forget_stored(&disk.state());
        assert_eq!((archive.find_unstored(reference), disk.amount(7, true)), (None, Some(7)));
    }

    /// Each hour has one real receipt, and only counts the others.
    fn first_day_kept(per_second: u32) -> Option<u64> {
        let mut disk = Disk::default();
        for day in 0..=KEPT_DAYS as u32 {
            disk.lead(|archive, state| {
                for hour in 0..24 {
                    archive.file(receipt(u64::from(day * 24 + hour), day), false);
                    let newest = archive.volumes.edit(&archive.newest.to_be_bytes());
                    newest.unwrap().receipts += 3600 * per_second;
                }
                archive.prune(state, day);
            });
        }
        (0..KEPT_DAYS).find(|day| disk.amount(day * 24, true).is_some())
    }

    #[test]
    fn receipts_last_their_ninety_days_at_a_full_relays_rate_and_have_a_bound() {
        assert_eq!(first_day_kept(130), Some(0));
        assert!(first_day_kept(190) > Some(20));
    }

    #[test]
    fn past_the_bound_the_oldest_volume_goes_early() {
        let mut disk = Disk::default();
        let days = 0..=MAX_VOLUMES as u32;
        disk.lead(|archive, _| days.for_each(|day| archive.file(receipt(day.into(), day), false)));
        (0..3).for_each(|_| disk.lead(|archive, state| archive.prune(state, 0)));
        assert_eq!((disk.amount(0, true), disk.0.len()), (None, 2 * MAX_VOLUMES));
    }
}
