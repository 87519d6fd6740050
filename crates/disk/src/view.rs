//! The changes that are not yet in the tables, and reading both as one.

use std::cmp::Ordering;
use std::iter::Peekable;
use std::ops::Bound::{self, Excluded, Included};
use std::ops::Range;
use std::sync::Arc;

use fjall::{SeqNo, Slice};

use crate::tables::Tables;
use crate::versions::Version;
use crate::{Change, Fault};

/// About what the map needs for an entry, beside its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// Each key's last change. A clone is cheap, and later changes do not show in it.
#[derive(Clone, Default)]
pub(crate) struct Changes {
    map: rpds::RedBlackTreeMapSync<Slice, Option<Slice>>,
    bytes: usize,
}

impl Changes {
    pub fn apply(&mut self, (key, value): Change) {
        let bytes = |value: Option<&[u8]>| {
            ENTRY_OVERHEAD_BYTES + key.len() + value.map_or(0, |value| value.len())
        };
        self.bytes += bytes(value);
        self.bytes -= self.map.get(key).map_or(0, |old| bytes(old.as_deref()));
        self.map.insert_mut(key.into(), value.map(Slice::from));
    }

    /// Of memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Slice, &Option<Slice>)> {
        self.map.iter()
    }

    pub fn get(&self, key: &[u8]) -> Option<Option<Slice>> {
        self.map.get(key).cloned()
    }

    pub fn into_range(self, keys: Range<Vec<u8>>) -> impl Iterator<Item = (Slice, Option<Slice>)> {
        let mut after: Option<Slice> = None;
        std::iter::from_fn(move || {
            let start: Bound<&[u8]> = after.as_deref().map_or(Included(&keys.start), Excluded);
            let (key, value) = self.map.range::<[u8], _>((start, Bound::Unbounded)).next()?;
            after = Some(key.clone());
            (**key < *keys.end).then(|| (key.clone(), value.clone()))
        })
    }
}

/// What the log holds and the tables may lack.
#[derive(Clone, Default)]
pub(crate) struct Unsaved {
    pub recent: Changes,
    /// Older, and on their way into the tables.
    pub saving: Option<Changes>,
}

impl Unsaved {
    pub fn get(&self, key: &[u8]) -> Option<Option<Slice>> {
        self.recent.get(key).or_else(|| self.saving.as_ref()?.get(key))
    }
}

pub type Pairs = Box<dyn Iterator<Item = Result<(Slice, Slice), Fault>>>;

/// A store at one moment. No read waits for an fsync.
pub struct View {
    pub(crate) unsaved: Unsaved,
    pub(crate) tables: Arc<Tables>,
    pub(crate) version: Version,
    /// A later save shows in the version, with this number or a higher one.
    pub(crate) before: SeqNo,
}

impl View {
    pub fn get(&self, key: &[u8]) -> Result<Option<Slice>, Fault> {
        let stored = || self.version.get(self.tables.index_of(key), key, self.before);
        self.unsaved.get(key).map_or_else(stored, Ok)
    }

    /// In order. Both ends must be in one keyspace.
    pub fn range(&self, keys: Range<Vec<u8>>) -> Pairs {
        let keyspace = self.tables.index_of(&keys.start);
        let stored = self.version.range(keyspace, keys.clone(), self.before);
        let layers = self.unsaved.saving.iter().chain([&self.unsaved.recent]);
        layers.fold(stored, |under, layer| {
            Box::new(overlay(layer.clone().into_range(keys.clone()), under))
        })
    }
}

/// The pairs of `under` as the changes of `over` leave them. Both are in the order of their keys.
pub fn overlay<K: Ord, V, E>(
    over: impl Iterator<Item = (K, Option<V>)>,
    under: impl Iterator<Item = Result<(K, V), E>>,
) -> impl Iterator<Item = Result<(K, V), E>> {
    let (mut over, mut under): (Peekable<_>, Peekable<_>) = (over.peekable(), under.peekable());
    std::iter::from_fn(move || {
        loop {
            let order = match (over.peek(), under.peek()) {
                (None, _) | (_, Some(Err(_))) => Ordering::Greater,
                (Some(_), None) => Ordering::Less,
                (Some((changed, _)), Some(Ok((stored, _)))) => changed.cmp(stored),
            };
            match order {
                Ordering::Greater => return under.next(),
                Ordering::Equal => drop(under.next()),
                Ordering::Less => {}
            }
            if let (key, Some(value)) = over.next()? {
                return Some(Ok((key, value)));
            }
        }
    })
}
