//! Reading a store that fjall cannot open: it syncs as it opens, and needs every table.
//!
//! Nothing is written. What is lost takes its changes with it, so older values may show.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::Slice;
use lsm_tree::merge::Merger;
use lsm_tree::{Cache, DescriptorTable, Table};

use crate::changes::Changes;
use crate::lists::Listed;
use crate::spoiled::{self, Entries, SpoiledTable};
use crate::{Fault, Pairs, lists, log, opening, overlay, store, tables, unless_damaged};

const OPEN_TABLES: usize = 64;

/// Reads a range of one table, unless the table has none of it.
type Scan = Box<dyn Fn(&Range<Vec<u8>>) -> Option<Entries> + Send + Sync>;

pub struct Remains {
    keyspaces: Vec<Vec<Scan>>,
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
        let keyspaces = open_keyspaces(folder, cache_bytes, names, |_, table| {
            Box::new(move |keys| spoiled::scan(table.as_ref()?, keys))
        })?;
        let logged = store::replay_what_is_left(folder, first_unsaved(&keyspaces))?;
        Ok(Self { keyspaces, logged, index_of, _lock: None })
    }

    /// Has every change that lies in a whole block of a table, or in sound sectors of the log, and
    /// no read fails for damage. So any part of a batch may be missing. It takes no lock.
    pub fn open_past_damage(
        folder: &Path,
        cache_bytes: u64,
        names: &[&str],
        index_of: fn(&[u8]) -> usize,
        is_key: fn(&[u8]) -> bool,
    ) -> Result<Self, Fault> {
        let keyspaces = open_keyspaces(folder, cache_bytes, names, |listed, table| {
            let table = Arc::new(SpoiledTable::new(listed, table));
            Box::new(move |keys| table.scan(keys))
        })?;
        let first = unless_damaged(first_unsaved(&keyspaces))?.flatten().unwrap_or(0);
        let gleaned = log::glean(folder, first)?;
        let mut remains = Self { keyspaces, logged: Changes::default(), index_of, _lock: None };
        for batches in &gleaned.whole {
            crate::changes(batches).flatten().for_each(|change| remains.logged.apply(change));
        }
        // A stored value could pass for a fragment's changes, so those replace and delete nothing.
        for fragment in gleaned.fragments.iter().rev() {
            for (key, value) in log::changes_in(fragment, is_key) {
                if remains.get(key)?.is_none() {
                    remains.logged.apply((key, value));
                }
            }
        }
        Ok(remains)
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

/// `read` gets each table's file, and the table if it opens.
fn open_keyspaces(
    folder: &Path,
    cache_bytes: u64,
    names: &[&str],
    read: fn(Listed, Option<Table>) -> Scan,
) -> Result<Vec<Vec<Scan>>, Fault> {
    let cache = Arc::new(Cache::with_capacity_bytes(cache_bytes));
    let files = Arc::new(DescriptorTable::new(OPEN_TABLES));
    let open = |id: u64| -> Result<Vec<Scan>, Fault> {
        let listed = tables_of(folder.join(format!("keyspaces/{id}")))?.into_iter();
        listed
            .map(|it| Ok(read(it.clone(), unless_damaged(it.open(id, &cache, &files))?)))
            .collect()
    };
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
    ids.into_iter().map(open).collect()
}

fn tables_of(keyspace: PathBuf) -> Result<Vec<Listed>, Fault> {
    match unless_damaged(lists::listed_tables(&keyspace))? {
        Some(listed) => Ok(listed),
        None => Ok(lists::all_tables(&keyspace)?),
    }
}

fn first_unsaved(keyspaces: &[Vec<Scan>]) -> Result<Option<u64>, Fault> {
    tables::first_unsaved(keyspaces.iter().map(|it| get(it, tables::SAVED_KEY)))
}

fn get(tables: &[Scan], key: &[u8]) -> Result<Option<Slice>, Fault> {
    let found = merged(tables, key.to_vec()..[key, &[0]].concat()).next().transpose()?;
    Ok(found.map(|(_, value)| value))
}

fn merged(tables: &[Scan], keys: Range<Vec<u8>>) -> Pairs {
    let versions = Merger::new(tables.iter().filter_map(|scan| scan(&keys)).collect());
    let mut last_key = None;
    // Each key's latest version comes first.
    Box::new(versions.filter_map(move |entry| match entry {
        Ok(entry) => {
            let key = entry.key.user_key.clone();
            let is_latest = last_key.replace(key.clone()).as_ref() != Some(&key);
            (is_latest && !entry.is_tombstone()).then_some(Ok((key, entry.value)))
        }
        Err(error) => Some(Err(fjall::Error::from(error).into())),
    }))
}
