//! The store on a disk: one keyspace behind a log, so that a lost tail is just an older store.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use fjall::KeyspaceCreateOptions;
use fjall::compaction::Leveled;
use fjall::config::{
    BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry,
    PartitioningPolicy, PinningPolicy,
};
use tallyfern_disk::{Fault, LoggedStore, Scrub, Tables};
use tallyfern_wire::codec;

use super::{Bytes, Pairs, Store, View};
use crate::applying::Stretch;
use crate::delta::Unpacker;
use crate::{Batch, Error};

/// Their product is the size of the first level. Keys are hashes, so each compaction rewrites all
/// of it: a relay's whole state, once for about as many bytes of changes.
const TABLE_BYTES: u64 = 24 << 20;
const SAVES_TO_COMPACT: u8 = 24;
const FILTER_BITS_PER_KEY: f32 = 10.0;
/// The log's share of a reread. It is the smaller part, and is soon replaced.
const LOG_SHARE: u64 = 8;

/// Releases before 0.4.0 wrote to fjall's journals, of which it skips a damaged one's rest without
/// a word. Each of their writes added a numbered mark and deleted the one before, so such a hole
/// leaves a second mark. No other key may begin with this byte.
const MARK: u8 = 0;

/// How much memory a store may use to spare its disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Memory {
    /// For an owner that keeps what it uses in memory itself.
    Little,
    Much,
}

impl Memory {
    /// Drawn anew at each start, or replicas that share a disk and a load would all save at once.
    fn unsaved_bytes(self) -> Range<usize> {
        match self {
            Self::Little => 6 << 20..8 << 20,
            Self::Much => 48 << 20..64 << 20,
        }
    }

    fn cache_bytes(self) -> u64 {
        match self {
            Self::Little => 4 << 20,
            Self::Much => 64 << 20,
        }
    }
}

/// Takes one writer at a time.
pub struct DiskStore {
    store: LoggedStore,
    scrub: Mutex<Scrub>,
    is_marked: AtomicBool,
}

impl DiskStore {
    pub fn open(folder: &Path) -> Result<Self, Error> {
        Self::open_for(Memory::Little, folder)
    }

    pub fn open_for(memory: Memory, folder: &Path) -> Result<Self, Error> {
        let levels = Leveled::default().with_table_target_size(TABLE_BYTES);
        let filter = BloomConstructionPolicy::BitsPerKey(FILTER_BITS_PER_KEY);
        // Owners read key by key, all over a state that is too large for memory, and often in vain.
        let options = KeyspaceCreateOptions::default()
            .index_block_pinning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PartitioningPolicy::all(false))
            .data_block_compression_policy(CompressionPolicy::disabled())
            .compaction_strategy(Arc::new(levels.with_l0_threshold(SAVES_TO_COMPACT)))
            .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(filter)))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PartitioningPolicy::all(false));
        let store = Tables::open(folder, memory.cache_bytes(), vec![("replica", options)], |_| 0)
            .and_then(|tables| {
                let (save_at_bytes, mut unpacker) =
                    (rand::random_range(memory.unsaved_bytes()), Unpacker::default());
                LoggedStore::open_with(tables, save_at_bytes, |recipe, view| {
                    redo(recipe, view, &mut unpacker)
                })
            })
            .map_err(|fault| Error::in_folder(fault, folder))?;
        let is_marked = has_one_mark(&store.view())?.into();
        Ok(Self { scrub: store.tables().scrub().into(), store, is_marked })
    }
}

fn redo(recipe: &[u8], view: &dyn View, unpacker: &mut Unpacker) -> Result<Batch, Fault> {
    let stretch = codec::decode::<Stretch>(recipe).map_err(Error::damaged);
    stretch.and_then(|it| it.redo(view, unpacker)).map_err(|error| match error {
        Error::Io(cause) => Fault::Io(cause),
        Error::Damaged(cause) => Fault::Damaged(cause),
        other => Fault::Damaged(other.to_string()),
    })
}

/// Only an empty store has none.
fn has_one_mark(view: &tallyfern_disk::View) -> Result<bool, Error> {
    let count = |end| view.range(vec![MARK]..vec![end]).take(2).collect::<Result<Vec<_>, _>>();
    match count(MARK + 1)?.len() {
        0 if count(u8::MAX)?.is_empty() => Ok(false),
        1 => Ok(true),
        _ => Err(Error::damaged("writes are missing from the middle of its history")),
    }
}

impl Store for DiskStore {
    fn write(&self, batch: &Batch, sync: bool) -> Result<(), Error> {
        if self.is_marked.swap(true, Ordering::Relaxed) {
            return Ok(self.store.write(batch, sync)?);
        }
        // An older release would take a store with no mark for damaged, and never see its version.
        let mut marked = batch.clone();
        marked.put([&[MARK][..], &1u64.to_be_bytes()].concat(), Vec::new());
        Ok(self.store.write(&marked, sync)?)
    }

    fn view(&self) -> Box<dyn View> {
        Box::new(self.store.view())
    }

    fn reread(&self, bytes: Option<u64>) -> Result<(), Error> {
        let mut scrub = self.scrub.lock().expect("no holder panics");
        self.store.reread_log(bytes.map(|bytes| bytes.div_ceil(LOG_SHARE)))?;
        Ok(match bytes {
            Some(bytes) => scrub.step(bytes),
            None => scrub.whole_pass(),
        }?)
    }
}

impl View for tallyfern_disk::View {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error> {
        Ok(self.get(key)?.map(Bytes::new))
    }

    fn range(&self, start: Vec<u8>, end: Vec<u8>) -> Pairs<'_> {
        Box::new(self.range(start..end).map(|pair| {
            let (key, value) = pair?;
            Ok((Bytes::new(key), Bytes::new(value)))
        }))
    }
}
