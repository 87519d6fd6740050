//! The ledger's records in fjall. Outputs stay on disk, so memory and restart time do not grow
//! with them.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow, bail, ensure};
use fjall::config::{CompressionPolicy, PartitioningPolicy, PinningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Snapshot};
use tallyfern_chain::{Block, Cursor};
use tallyfern_disk::{Fault, prepare_store};
use tallyfern_wire::codec;
use tallyfern_wire::files::sync_path;

use super::journal;
use crate::ledger::records::History;
use crate::{Read, Store, Writes};

const FOLDER: &str = "ledger";
const FORMAT_KEY: &[u8] = b"v";
const FORMAT_VERSION: u8 = 3;
const CACHE_BYTES: u64 = 64 << 20;
/// These two bound what a restart replays.
const MEMTABLE_BYTES: u64 = 32 << 20;
const JOURNAL_BYTES: u64 = 64 << 20;

/// The records as they were after one durable write.
#[derive(Clone)]
pub(super) struct DiskView {
    snapshot: Snapshot,
    records: Keyspace,
    failure: Arc<OnceLock<String>>,
}

pub(super) struct DiskStore {
    pub view: DiskView,
    database: Database,
}

impl DiskStore {
    pub fn open(data_dir: &Path) -> anyhow::Result<Self> {
        let context = || format!("cannot open the chain's data in {}", data_dir.display());
        Self::open_folder(&data_dir.join(FOLDER)).with_context(context)
    }

    fn open_folder(folder: &Path) -> anyhow::Result<Self> {
        let open = || {
            Database::builder(folder)
                .cache_size(CACHE_BYTES)
                .max_journaling_size(JOURNAL_BYTES)
                .open()
        };
        prepare_store(folder).map_err(explain)?;
        journal::check_whole(folder)?;
        let opened = journal::open_dropping_torn_write(folder, open);
        let database = opened.map_err(|error| explain(error.into()))?;
        // Nearly every read is of a random outpoint, and needs filters and indexes at hand.
        let records = database.keyspace("records", || {
            KeyspaceCreateOptions::default()
                .max_memtable_size(MEMTABLE_BYTES)
                .filter_block_pinning_policy(PinningPolicy::all(true))
                .index_block_pinning_policy(PinningPolicy::all(true))
                .filter_block_partitioning_policy(PartitioningPolicy::all(false))
                .index_block_partitioning_policy(PartitioningPolicy::all(false))
                .data_block_compression_policy(CompressionPolicy::disabled())
        })?;
        sync_path(&folder.join("keyspaces"))?;
        let view = DiskView { snapshot: database.snapshot(), records, failure: Arc::default() };
        let mut store = Self { view, database };
        match store.get(FORMAT_KEY) {
            Some(format) if !matches!(format[..], [1 | 2]) => {
                codec::decode_versioned(FORMAT_VERSION, &format)?
            }
            // The ledger converts the coins of version 1 when it opens.
            _ => store.commit([(FORMAT_KEY.into(), Some(vec![FORMAT_VERSION]))].into()),
        }
        // A kill may have left the last write readable, though it is not yet on the disk.
        store.database.persist(PersistMode::SyncAll)?;
        store.write_receipt();
        store.view.check()?;
        Ok(store)
    }

    fn write_receipt(&self) {
        self.write([(journal::receipt_key(), None)].into());
    }

    fn write(&self, writes: Writes) {
        if self.view.check().is_err() {
            return;
        }
        let mut batch = self.database.batch().durability(Some(PersistMode::SyncAll));
        for (key, value) in writes {
            match value {
                Some(value) => batch.insert(&self.view.records, key, value),
                None => batch.remove(&self.view.records, key),
            }
        }
        self.view.succeeded(batch.commit());
    }
}

pub(super) fn explain(fault: Fault) -> anyhow::Error {
    match fault {
        Fault::Locked => anyhow!("another process is using it"),
        Fault::Io(cause) => cause.into(),
        Fault::Damaged(cause) => anyhow!("it is damaged: {cause}"),
        other => anyhow!("{other:?}"),
    }
}

impl DiskView {
    /// Whatever was read or written since a failure must not be passed on.
    pub fn check(&self) -> anyhow::Result<()> {
        match self.failure.get() {
            Some(cause) => bail!("the chain's storage failed: {cause}"),
            None => Ok(()),
        }
    }

    fn succeeded<T>(&self, outcome: fjall::Result<T>) -> Option<T> {
        outcome.map_err(|error| self.report_damage(&error)).ok()
    }
}

impl Read for DiskView {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        Some(self.succeeded(self.snapshot.get(&self.records, key))??.to_vec())
    }

    fn range(&self, from: Vec<u8>, to: Vec<u8>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        let entries = self.snapshot.range(&self.records, from..to);
        let entries = entries.map_while(|entry| self.succeeded(entry.into_inner()));
        entries.map(|(key, value)| (key.to_vec(), value.to_vec()))
    }

    fn report_damage(&self, cause: &dyn std::fmt::Display) {
        self.failure.get_or_init(|| cause.to_string());
    }
}

impl Read for DiskStore {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.view.get(key)
    }

    fn range(&self, from: Vec<u8>, to: Vec<u8>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        self.view.range(from, to)
    }

    fn report_damage(&self, cause: &dyn std::fmt::Display) {
        self.view.report_damage(cause);
    }
}

impl Store for DiskStore {
    fn commit(&mut self, writes: Writes) {
        self.write(writes);
        self.write_receipt();
        if self.view.check().is_ok() {
            self.view.snapshot = self.database.snapshot();
        }
    }
}

/// Every block from 1 to the tip, read from the `data_dir` of a chain that has stopped.
pub fn read_blocks(
    data_dir: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Block>> + use<>> {
    ensure!(data_dir.join(FOLDER).is_dir(), "{} holds no chain", data_dir.display());
    let store = DiskStore::open(data_dir)?;
    let mut last = Some(Cursor::genesis());
    Ok(std::iter::from_fn(move || {
        let block = History(&store).block_after(last?);
        last = block.as_ref().map(Block::cursor);
        store.view.check().map(|()| block).transpose()
    }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Server};

    async fn complaint_about(key: &[u8], value: &[u8]) -> String {
        let folder = tempfile::tempdir().unwrap();
        DiskStore::open(folder.path()).unwrap().commit([(key.into(), Some(value.into()))].into());
        let started = Server::start(Config::new("127.0.0.1:0", folder.path())).await;
        format!("{:#}", started.err().unwrap())
    }

    #[tokio::test]
    async fn another_format_or_a_damaged_record_stops_the_server() {
        assert!(complaint_about(FORMAT_KEY, &[4]).await.contains("format version 4"));
        assert!(complaint_about(b"t", &[0xff]).await.contains("storage failed: malformed"));
    }

    /// Such a journal was synced before the next one was made, so it needs no receipt.
    #[test]
    fn an_earlier_journal_is_read_whole_or_refused() {
        let folder = tempfile::tempdir().unwrap();
        let store = DiskStore::open(folder.path()).unwrap();
        (0..100).for_each(|it| store.write([(vec![b'z', it], Some(vec![1; 20]))].into()));
        drop(store);
        let path = |number| folder.path().join(format!("{FOLDER}/{number}.jnl"));
        std::fs::write(path(1), []).unwrap();
        let mut bytes = std::fs::read(path(0)).unwrap();
        journal::check_whole(&folder.path().join(FOLDER)).unwrap();
        bytes[10_240..10_752].fill(0);
        std::fs::write(path(0), bytes).unwrap();
        let refusal = DiskStore::open(folder.path()).err().expect("writes are dropped in silence");
        assert!(format!("{refusal:#}").contains("it is damaged"));
    }

    /// The journal of a store that has made `writes`, and where the last of them begins.
    fn journal_after(folder: &Path, writes: Vec<Writes>) -> (Vec<u8>, usize) {
        let read = || {
            let mut bytes = std::fs::read(folder.join(FOLDER).join("0.jnl")).unwrap();
            bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1);
            bytes
        };
        drop(DiskStore::open(folder).unwrap());
        // Opened again, fjall has cut off the room that was never written.
        let (store, mut start) = (DiskStore::open(folder).unwrap(), 0);
        for writes in writes {
            start = read().len();
            store.write(writes);
        }
        (read(), start)
    }

    /// Each value is a copy of a true receipt, or of its end, or is so long that the length which the
    /// compressor writes for it looks like padding.
    #[test]
    fn no_bytes_in_a_torn_write_pass_for_a_receipt() {
        let (first, second) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (bytes, start) =
            journal_after(first.path(), vec![[(journal::receipt_key(), None)].into()]);
        let (receipt, key) = (&bytes[start..], journal::receipt_key());
        let noise = |bytes| Vec::from_iter(rand::random_iter::<u8>().take(bytes));
        let ends = [32, 100, 4095, 4096].map(|bytes| key[key.len() - bytes..].to_vec());
        let copies = [receipt.to_vec(), receipt.repeat(3), [&noise(2000), receipt].concat()];
        let long = [[&vec![key[0]; 1 << 21], receipt].concat()];
        let longest_key = |place| [vec![b'z', place], vec![key[0]; 80]].concat();
        let values = ends.into_iter().chain(copies).chain(long);
        let writes = (0..).map(longest_key).zip(values.map(Some)).collect();
        let (bytes, start) = journal_after(second.path(), vec![writes]);
        let check = |bytes: &[u8]| {
            std::fs::write(first.path().join("0.jnl"), bytes).unwrap();
            journal::check_whole(first.path())
        };
        // Whatever passes for a receipt has its text, and every write has the same framing.
        let text = &key[key.len() - 30..];
        let after_text = |&end: &usize| bytes[..end].ends_with(text);
        let ends = (start..bytes.len()).filter(after_text).flat_map(|end| end..end + 20);
        for end in ends.chain((start..bytes.len()).step_by(97)).filter(|&end| end <= bytes.len()) {
            check(&bytes[..end]).expect("a kill stops the chain");
        }
        for sector in (start / 512 * 512..bytes.len()).step_by(512) {
            let mut torn = bytes.clone();
            torn[sector.max(start)..bytes.len().min(sector + 512)].fill(0);
            check(&torn).expect("a power cut stops the chain");
        }
        // The compressor looks less and less often as it goes through noise.
        let after_noise = [&noise(4_000_000), receipt, &noise(100)].concat();
        let (bytes, _) =
            journal_after(second.path(), vec![[(b"z".into(), Some(after_noise))].into()]);
        check(&bytes[..bytes.len() - 1]).expect("a kill stops the chain");
    }

    /// fjall's checksum leaves it out. A write with too high a number would hide all later ones.
    #[test]
    fn a_flipped_sequence_number_hides_no_write() {
        let folder = tempfile::tempdir().unwrap();
        let write = |value| Writes::from([(b"z".to_vec(), Some(vec![value]))]);
        let (bytes, last) = journal_after(folder.path(), (1..=4).map(write).collect());
        let write_bytes = bytes.len() - last;
        let numbers = [last - 2 * write_bytes, last - write_bytes, last].map(|start| start + 5);
        for (at, bit) in numbers.into_iter().flat_map(|at| [0, 1, 2, 16, 63].map(|it| (at, it))) {
            let mut flipped = bytes.clone();
            flipped[at + bit / 8] ^= 1 << (bit % 8);
            std::fs::write(folder.path().join(FOLDER).join("0.jnl"), flipped).unwrap();
            match DiskStore::open(folder.path()) {
                Ok(store) => assert_eq!(store.get(b"z"), Some(vec![4]), "a write is hidden"),
                Err(error) => assert!(format!("{error:#}").contains("it is damaged")),
            }
        }
    }

    #[test]
    fn a_torn_write_hides_no_earlier_damage() {
        let folder = tempfile::tempdir().unwrap();
        let write = || Writes::from([(b"z".to_vec(), Some(vec![1; 2000]))]);
        let writes = vec![write(), [(journal::receipt_key(), None)].into(), write()];
        let (mut bytes, last) = journal_after(folder.path(), writes);
        bytes.truncate(last + 1000);
        bytes[..512].fill(0);
        std::fs::write(folder.path().join(FOLDER).join("0.jnl"), bytes).unwrap();
        assert!(DiskStore::open(folder.path()).is_err(), "writes are dropped in silence");
    }

    /// The disk then has what a power cut in that write could have left.
    #[test]
    #[should_panic(expected = "the write is dropped in silence")]
    fn damage_that_takes_the_last_receipt_too_drops_no_write() {
        let folder = tempfile::tempdir().unwrap();
        let write = [(b"z".to_vec(), Some(vec![1; 2000]))].into();
        let writes = vec![write, [(journal::receipt_key(), None)].into()];
        let (mut bytes, receipt) = journal_after(folder.path(), writes);
        bytes[receipt - 1000..].fill(0);
        std::fs::write(folder.path().join(FOLDER).join("0.jnl"), bytes).unwrap();
        let is_lost = DiskStore::open(folder.path()).is_ok_and(|it| it.get(b"z").is_none());
        assert!(!is_lost, "the write is dropped in silence");
    }

    /// Earlier writes are in a table, and their journal is gone.
    #[test]
    #[should_panic(expected = "the write is skipped")]
    fn a_lowered_number_does_not_hide_the_oldest_journals_first_write() {
        for is_lowered in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let write = |value| Writes::from([(b"z".to_vec(), Some(vec![value]))]);
            let mut store = DiskStore::open(folder.path()).unwrap();
            store.commit(write(1));
            store.view.records.rotate_memtable_and_wait().unwrap();
            drop(store);
            let (mut bytes, last) = journal_after(folder.path(), vec![write(2)]);
            if is_lowered {
                bytes[last + 5..][..8].fill(0);
            }
            std::fs::write(folder.path().join(FOLDER).join("0.jnl"), &bytes[last..]).unwrap();
            let found = DiskStore::open(folder.path()).map(|it| it.get(b"z"));
            match is_lowered {
                false => assert_eq!(found.unwrap(), Some(vec![2])),
                true => assert!(!found.is_ok_and(|it| it != Some(vec![2])), "the write is skipped"),
            }
        }
    }
}
