//! Giving a new tower a past, for measuring it at size.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_channel::records::penalty_record_bytes;
use tallyfern_wire::crypto::{DhPublic, digest};
use tallyfern_wire::envelope::RecordKind::Penalty;
use tallyfern_wire::{RelayId, Tag};

use crate::Stats;
use crate::archive::{Archive, Quotas, ShelfName, Writer, keys};
use crate::driver::store_folder;
use crate::store::{DiskStore, Store};

/// A tower's share of two million phones.
const MAX_CHANNELS: u64 = 100_000;
const RECORDS_PER_CHANNEL: u64 = 100;
/// One update in this many has a claim lock.
const CLAIM_EVERY: u64 = 4;
/// In no directory, so that the past uses up no real relay's quota.
const NO_RELAY: RelayId = RelayId(u16::MAX);

/// Fills an empty `data_dir` with unstamped penalty records of channels that never close. `seed` decides
/// only the records' bytes, so towers with the same count find nothing to copy from each other.
pub fn prefill(data_dir: &Path, records: u64, seed: u64) -> Result<()> {
    fill(data_dir, records, seed).with_context(|| format!("cannot fill {}", data_dir.display()))
}

fn fill(data_dir: &Path, records: u64, seed: u64) -> Result<()> {
    let store = DiskStore::open(&store_folder(data_dir))?;
    let mut archive = Archive::open(store.clone(), Quotas::UNLIMITED)?;
    ensure!(archive.totals.is_new(), "it has held records before");
    let channels = records.div_ceil(RECORDS_PER_CHANNEL).min(MAX_CHANNELS);
    let states = |channel| 0..records / channels + u64::from(channel < records % channels);
    let bytes = |state| penalty_record_bytes(usize::from(state % CLAIM_EVERY == CLAIM_EVERY - 1));

    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let places = (0..channels).flat_map(|id| states(id).map(move |state| (id, state)));
    store.load_bulk(places.map(|(id, state)| {
        let mut record = vec![0; bytes(state)];
        random.fill_bytes(&mut record);
        (keys::record(id, Penalty, state), record)
    }))?;
    for channel in 0..channels {
        let uploader = digest("past channel", &[&channel.to_le_bytes()]);
        let name = ShelfName {
            tag: Tag(keys::field(&uploader, 0)?),
            writer: Writer::Uploader(DhPublic(uploader)),
        };
        let mut shelf = archive.blank_shelf(&name, NO_RELAY);
        states(channel).for_each(|state| shelf.count_record(Penalty, state, bytes(state)));
        archive.save_shelf(&name, None, Some(&shelf));
    }
    if let Some(batch) = archive.take_batch() {
        store.write(&batch)?;
    }
    store.flush()?;
    Ok(Stats { records, bytes: archive.totals.bytes, ..Stats::default() }.write(data_dir)?)
}
