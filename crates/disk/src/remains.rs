//! Reading a store that fjall cannot open: it syncs as it opens, and needs every table.
//!
//! Nothing is written. A table that is lost takes its changes with it, so older values may show.

use std::fs::File;
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::Slice;
use lsm_tree::merge::Merger;
use lsm_tree::mvcc_stream::MvccStream;
use lsm_tree::{Cache, DescriptorTable, Table};

use crate::changes::Changes;
use crate::{Fault, Pairs, lists, opening, overlay, store, tables, unless_damaged};

const OPEN_TABLES: usize = 64;

pub struct Remains {
    keyspaces: Vec<Vec<Table>>,
    logged: Changes,
    index_of: fn(&[u8]) -> usize,
    _lock: Option<File>,
}

impl Remains {
    /// As [`crate::Tables::open`]. A store that is not there is empty.
    pub fn open(
        folder: &Path,
        cache_bytes: u64,
        names: &[&str],
        index_of: fn(&[u8]) -> usize,
    ) -> Result<Self, Fault> {
        let _lock = opening::lock_to_read(folder)?;
        Ok(Self { _lock, ..Self::open_unlocked(folder, cache_bytes, names, index_of)? })
    }

    /// For the holder of the lock, who must not write meanwhile.
    pub fn open_unlocked(
        folder: &Path,
        cache_bytes: u64,
        names: &[&str],
        index_of: fn(&[u8]) -> usize,
    ) -> Result<Self, Fault> {
        let cache = Arc::new(Cache::with_capacity_bytes(cache_bytes));
        let files = Arc::new(DescriptorTable::new(OPEN_TABLES));
        let open =
            |id: u64| open_tables(folder.join(format!("keyspaces/{id}")), id, &cache, &files);
        let mut ids = Vec::from_iter(1..=names.len() as u64);
        // fjall numbers keyspaces in order, unless their making was cut short. Its first names them.
        for pair in merged(&open(0)?, b"n".to_vec()..b"o".to_vec()) {
            let Some((key, name)) = unless_damaged(pair)? else { break };
            if let Some(place) = names.iter().position(|it| it.as_bytes() == &*name)
                && let Some(id) = key.last_chunk()
            {
                ids[place] = u64::from_be_bytes(*id);
            }
        }
        let keyspaces = ids.into_iter().map(open).collect::<Result<Vec<_>, _>>()?;
        let saved = keyspaces.iter().map(|it| get(it, tables::SAVED_KEY));
        let logged = store::replay_what_is_left(folder, tables::first_unsaved(saved))?;
        Ok(Self { keyspaces, logged, index_of, _lock: None })
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Slice>, Fault> {
        self.logged.get(key).map_or_else(|| get(&self.keyspaces[(self.index_of)(key)], key), Ok)
    }

    /// In order. Both ends must be in one keyspace.
    pub fn range(&self, keys: Range<Vec<u8>>) -> Pairs {
        let stored = merged(&self.keyspaces[(self.index_of)(&keys.start)], keys.clone());
        Box::new(overlay(self.logged.clone().into_range(keys), stored))
    }
}

fn open_tables(
    keyspace: PathBuf,
    id: u64,
    cache: &Arc<Cache>,
    files: &Arc<DescriptorTable>,
) -> Result<Vec<Table>, Fault> {
    let listed = match unless_damaged(lists::listed_tables(&keyspace))? {
        Some(listed) => listed,
        None => lists::all_tables(&keyspace)?,
    };
    let opened = listed.into_iter().map(|it| unless_damaged(it.open(id, cache, files)));
    opened.filter_map(Result::transpose).collect()
}

fn get(tables: &[Table], key: &[u8]) -> Result<Option<Slice>, Fault> {
    let found = merged(tables, key.to_vec()..[key, &[0]].concat()).next().transpose()?;
    Ok(found.map(|(_, value)| value))
}

fn merged(tables: &[Table], keys: Range<Vec<u8>>) -> Pairs {
    let bounds = (Included(&keys.start[..]), Excluded(&keys.end[..]));
    let scans = tables
        .iter()
        .filter(|table| table.metadata.key_range.overlaps_with_bounds(&bounds))
        .map(|table| table.range(Slice::from(&keys.start[..])..Slice::from(&keys.end[..])));
    let latest = MvccStream::new(Merger::new(scans.collect()));
    Box::new(latest.filter_map(|entry| match entry {
        Ok(entry) => (!entry.is_tombstone()).then_some(Ok((entry.key.user_key, entry.value))),
        Err(error) => Some(Err(fjall::Error::from(error).into())),
    }))
}
