//! The store on a disk: a log before a large keyspace that is only added to, and a small busy one.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use fjall::KeyspaceCreateOptions;
use fjall::compaction::Leveled;
use fjall::config::{CompressionPolicy, FilterPolicy, PartitioningPolicy, PinningPolicy};
use tallyfern_disk::{Batch, Fault, LoggedStore, Remains, Scrub, Tables, has_journals};
use tallyfern_wire::codec::DecodeError;

use super::{Entries, Result, Store, StoreError, Writes};
use crate::archive::keys::is_key;

/// Keys that begin with this byte go to the large keyspace.
pub(crate) const BULK_PREFIX: u8 = b'P';
/// Releases before 0.4.0 wrote to fjall's journals, of which it skips a damaged one's rest in
/// silence. So each of their writes had a number, its stamp. In the small keyspace the stamp is a
/// key, which the next write deleted: a gap leaves two. In the large one, which is always flushed
/// first, it is a value, and the two must agree.
const STAMP_PREFIX: u8 = b'#';

const KEYSPACES: [&str; 2] = ["penalties", "index"];

/// Small saves spare memory. A large store has large levels, and would rewrite them too often.
const UNSAVED_BYTES: (u64, u64) = (6 << 20, 24 << 20);
const STORED_PER_UNSAVED_BYTE: u64 = 128;
const CACHE_BYTES: u64 = 32 << 20;
/// Their product is the least size of the first level, all of which each compaction rewrites.
const TABLE_BYTES: u64 = 8 << 20;
const SAVES_TO_COMPACT: u8 = 10;
/// In a batch, for the lengths of a usual row.
const ROW_OVERHEAD_BYTES: usize = 4;
/// Less dead space than this is not worth a rewrite.
const NEGLIGIBLE_BYTES: u64 = 1 << 20;

#[derive(Clone)]
pub(crate) enum DiskStore {
    Opened(Arc<LoggedStore>),
    /// It takes no writes, and needs no chores.
    Remains(Arc<Remains>),
    /// Likewise. It stands in for a damaged store that cannot be set aside.
    Empty,
}

impl DiskStore {
    pub fn open(folder: &Path) -> Result<Self> {
        let store = LoggedStore::open(open_tables(folder)?, UNSAVED_BYTES.1 as usize)?;
        if !store.takes_writes() {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        let [bulk, index] = [BULK_PREFIX, STAMP_PREFIX].map(|it| store.tables().keyspace_of(&[it]));
        let stamp = bulk.get([STAMP_PREFIX])?.and_then(|it| it.first_chunk().copied());
        let stamp = stamp.map(u64::from_be_bytes);
        let keys = index.prefix([STAMP_PREFIX]).take(2).map(|entry| entry.key());
        if keys.collect::<fjall::Result<Vec<_>>>()? != stamp.map(stamp_key).as_slice() {
            return Err(StoreError::Damaged("some of its writes are missing".into()));
        }
        Ok(Self::Opened(store.into()))
    }

    /// For reading a store that cannot be written.
    pub fn open_unchecked(folder: &Path) -> Result<Self> {
        match open_tables(folder) {
            Ok(tables) => Ok(Self::Opened(LoggedStore::open_damaged(tables)?.into())),
            Err(error) if error.is_shortage() => Err(error),
            Err(_) => {
                let remains = Remains::open(folder, CACHE_BYTES, &KEYSPACES, index_of)?;
                Ok(Self::Remains(remains.into()))
            }
        }
    }

    /// As `open_past_damage`, but it has all that can ever be read.
    pub fn open_to_salvage(folder: &Path) -> Result<Self> {
        // Only fjall reads the journals of releases before 0.4.0.
        if has_journals(folder)?
            && let Err(error) = open_tables(folder).and_then(|it| Ok(it.save_journals()?))
            && !error.is_damage()
        {
            return Err(error);
        }
        Self::open_past_damage(folder)
    }

    /// No read fails for damage, and any row may be missing or old.
    pub fn open_past_damage(folder: &Path) -> Result<Self> {
        let remains = Remains::open_past_damage(folder, CACHE_BYTES, &KEYSPACES, index_of, is_key)?;
        Ok(Self::Remains(remains.into()))
    }

    /// While this process's `open` has yet to return. That changes no table.
    pub fn read_while_it_opens(folder: &Path) -> Result<Self> {
        Ok(Self::Remains(Remains::open_unlocked(folder, CACHE_BYTES, &KEYSPACES, index_of)?.into()))
    }

    /// Adds `entries`, which are sorted, new and all bulk, far faster than `write` would.
    pub fn load_bulk(&self, entries: impl Iterator<Item = (Vec<u8>, Vec<u8>)>) -> Result<()> {
        Ok(self.opened()?.tables().load(&[BULK_PREFIX], entries)?)
    }

    /// Not of the log: all that it holds is in memory too, and would be lost with the store.
    pub fn scrub(&self) -> Scrub {
        self.opened().map(|it| it.tables().scrub()).unwrap_or_default()
    }

    /// New writes push deleted records out of the tables by themselves, but a quiet tower, or one
    /// that is full, has none. Mates have the same waste, so each `place` in a group bears more.
    pub fn is_wasteful(&self, live_bytes: u64, place: usize) -> bool {
        self.table_bytes() > live_bytes + live_bytes / 20 * (8 + place as u64) + NEGLIGIBLE_BYTES
    }

    pub fn flush(&self) -> Result<()> {
        Ok(self.opened()?.save()?)
    }

    pub fn compact(&self) -> Result<()> {
        self.flush()?;
        Ok(self.opened()?.tables().rewrite(&[BULK_PREFIX])?)
    }

    pub fn halt_compactions(&self) {
        self.opened().iter().for_each(|it| it.tables().halt_compactions());
    }

    /// Of the large keyspace. It changes with every flush and compaction.
    pub fn table_bytes(&self) -> u64 {
        self.opened().map_or(0, |it| it.tables().bytes(&[BULK_PREFIX]))
    }

    pub fn is_compacting(&self) -> bool {
        self.opened().is_ok_and(|it| it.tables().is_compacting())
    }

    fn opened(&self) -> Result<&LoggedStore> {
        match self {
            Self::Opened(store) => Ok(store),
            Self::Remains(_) | Self::Empty => {
                Err(io::Error::other("the store can only be read").into())
            }
        }
    }
}

fn index_of(key: &[u8]) -> usize {
    usize::from(key.first() != Some(&BULK_PREFIX))
}

fn open_tables(folder: &Path) -> Result<Tables> {
    let shared = || {
        let levels = Leveled::default().with_table_target_size(TABLE_BYTES);
        KeyspaceCreateOptions::default()
            .compaction_strategy(Arc::new(levels.with_l0_threshold(SAVES_TO_COMPACT)))
            // Records are ciphertext.
            .data_block_compression_policy(CompressionPolicy::disabled())
    };
    // Whole filters and indexes would make memory grow with history.
    let bulk = shared()
        .filter_policy(FilterPolicy::disabled())
        .index_block_partitioning_policy(PartitioningPolicy::all(true));
    let index = shared()
        .filter_block_pinning_policy(PinningPolicy::all(true))
        .index_block_pinning_policy(PinningPolicy::all(true));
    let keyspaces = KEYSPACES.into_iter().zip([bulk, index]).collect();
    Ok(Tables::open(folder, CACHE_BYTES, keyspaces, index_of)?)
}

fn stamp_key(stamp: u64) -> Vec<u8> {
    [&[STAMP_PREFIX][..], &stamp.to_be_bytes()].concat()
}

impl Store for DiskStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        let value = match self {
            Self::Opened(store) => store.get(key),
            Self::Remains(remains) => remains.get(key),
            Self::Empty => Ok(None),
        };
        Ok(value?.map(|value| value.to_vec()))
    }

    fn range(&self, keys: Range<Vec<u8>>) -> Entries<'_> {
        let pairs = match self {
            Self::Opened(store) => store.view().range(keys),
            Self::Remains(remains) => remains.range(keys),
            Self::Empty => Box::new(std::iter::empty()),
        };
        Box::new(pairs.map(|entry| {
            let (key, value) = entry?;
            Ok((key.to_vec(), value.to_vec()))
        }))
    }

    fn is_behind(&self) -> bool {
        self.opened().is_ok_and(LoggedStore::is_behind)
    }

    fn write(&self, writes: &Writes) -> Result<()> {
        let unsaved_bytes = self.table_bytes() / STORED_PER_UNSAVED_BYTE;
        self.opened()?
            .save_early_at(unsaved_bytes.clamp(UNSAVED_BYTES.0, UNSAVED_BYTES.1) as usize);
        let row_bytes = |(key, value): (&Vec<u8>, &Option<Vec<u8>>)| {
            ROW_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Vec::len)
        };
        let mut batch = Batch::with_capacity(writes.iter().map(row_bytes).sum());
        writes.iter().for_each(|(key, change)| batch.push((key, change.as_deref())));
        Ok(self.opened()?.write(&batch, true)?)
    }
}

impl From<Fault> for StoreError {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Locked => Self::Locked,
            Fault::Poisoned => Self::Io(io::Error::other("an earlier write or compaction failed")),
            Fault::Io(cause) => Self::Io(cause),
            Fault::Damaged(cause) => Self::Damaged(cause),
            Fault::Version { found, supported } => DecodeError::Version { found, supported }.into(),
        }
    }
}

impl From<fjall::Error> for StoreError {
    fn from(error: fjall::Error) -> Self {
        Fault::from(error).into()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use fjall::Keyspace;

    use super::*;

    impl DiskStore {
        fn bulk(&self) -> &Keyspace {
            self.opened().unwrap().tables().keyspace_of(&[BULK_PREFIX])
        }

        fn index(&self) -> &Keyspace {
            self.opened().unwrap().tables().keyspace_of(&[STAMP_PREFIX])
        }
    }

    /// fjall's checksum leaves the number out, but a write that is out of its order leaves a second stamp.
    #[test]
    fn a_flipped_sequence_number_in_an_old_journal_hides_no_write() {
        let folder = tempfile::tempdir().unwrap();
        let database = fjall::Database::builder(folder.path()).open().unwrap();
        let [bulk, index] = KEYSPACES.map(|it| database.keyspace(it, Default::default).unwrap());
        for stamp in 1..=4u64 {
            let mut writes = database.batch();
            writes.insert(&bulk, "Platest", [stamp as u8]);
            writes.insert(&bulk, [STAMP_PREFIX], stamp.to_be_bytes());
            writes.remove(&index, stamp_key(stamp - 1));
            writes.insert(&index, stamp_key(stamp), []);
            writes.commit().unwrap();
        }
        drop((bulk, index, database));
        drop(DiskStore::open(folder.path()).unwrap());
        let path = folder.path().join("0.jnl");
        let whole = fs::read(&path).unwrap();
        for (write, bit) in (0..4).flat_map(|write| [0, 1, 2, 16].map(|bit| (write, bit))) {
            let mut flipped = whole.clone();
            flipped[whole.len() / 4 * write + 5 + bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, flipped).unwrap();
            match DiskStore::open(folder.path()) {
                Ok(store) => assert_eq!(store.get(b"Platest").unwrap(), Some(vec![4])),
                Err(error) => assert!(matches!(error, StoreError::Damaged(_)), "{error}"),
            }
        }
    }

    #[test]
    fn writes_go_on_during_a_long_compaction_and_none_hangs_if_the_disk_then_fails() {
        let folder = tempfile::tempdir().unwrap();
        let store = DiskStore::open(folder.path()).unwrap();
        for key in [b"Pa", b"Pb"] {
            store.load_bulk([(key.to_vec(), Vec::new())].into_iter()).unwrap();
        }
        let tables = folder.path().join("keyspaces/1/tables");
        let slow = fs::read_dir(&tables).unwrap().map(|it| it.unwrap().path()).max().unwrap();
        fs::remove_file(&slow).unwrap();
        assert!(Command::new("mkfifo").arg(&slow).status().unwrap().success());
        let (ended, endings) = mpsc::channel();
        let spawn = |work: fn(&DiskStore) -> Result<()>| {
            let (store, ended) = (store.clone(), ended.clone());
            thread::spawn(move || ended.send(work(&store)));
        };
        spawn(DiskStore::compact);
        let being_read = fs::File::create(&slow).unwrap();
        fn write_and_save(store: &DiskStore) -> Result<()> {
            store.write(&Writes::from([(b"Pc".into(), Some(vec![0; 100]))]))?;
            store.flush()
        }
        spawn(|store| (0..10).try_for_each(|_| write_and_save(store)));
        endings.recv_timeout(Duration::from_secs(30)).expect("writes stall").unwrap();
        // Until there are too many runs.
        spawn(|store| {
            loop {
                write_and_save(store)?;
            }
        });
        assert!(endings.recv_timeout(Duration::from_millis(500)).is_err());
        fs::rename(&tables, folder.path().join("gone")).unwrap();
        drop(being_read);
        for _ in 0..2 {
            assert!(endings.recv_timeout(Duration::from_secs(30)).expect("it hangs").is_err());
        }
    }

    #[test]
    fn an_older_releases_journal_is_not_left_out_of_a_salvage_while_the_system_refuses_fjall() {
        let folder = tempfile::tempdir().unwrap();
        DiskStore::open(folder.path()).unwrap().bulk().insert(b"Pa", []).unwrap();
        let lock = folder.path().join("lock");
        fs::remove_file(&lock).and_then(|()| fs::create_dir(&lock)).unwrap();
        assert!(DiskStore::open_unchecked(folder.path()).is_ok());
        assert!(DiskStore::open_to_salvage(folder.path()).is_err());
        fs::remove_dir(lock).unwrap();
        assert!(DiskStore::open_to_salvage(folder.path()).unwrap().get(b"Pa").unwrap().is_some());
    }

    #[test]
    fn an_older_releases_writes_that_went_missing_from_the_middle_or_from_one_keyspace_are_noticed()
    {
        let losses: [fn(&DiskStore) -> fjall::Result<()>; 3] = [
            |_| Ok(()),
            |store| store.index().insert(stamp_key(1), []),
            |store| store.bulk().insert([STAMP_PREFIX], 2u64.to_be_bytes()),
        ];
        let is_damaged = losses.map(|lose| {
            let folder = tempfile::tempdir().unwrap();
            let store = DiskStore::open(folder.path()).unwrap();
            store.index().insert(stamp_key(3), []).unwrap();
            store.bulk().insert([STAMP_PREFIX], 3u64.to_be_bytes()).unwrap();
            lose(&store).unwrap();
            drop(store);
            matches!(DiskStore::open(folder.path()), Err(StoreError::Damaged(_)))
        });
        assert_eq!(is_damaged, [false, true, true]);
    }
}
