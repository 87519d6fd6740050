//! The changes that are not yet in the tables, and reading both as one.

use std::cmp::Ordering;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use fjall::{SeqNo, Slice};

use crate::Fault;
use crate::changes::Changes;
use crate::tables::Tables;
use crate::versions::Version;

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
    unsaved: Unsaved,
    tables: Arc<Tables>,
    version: Version,
    /// A later save shows in the version, with this number or a higher one.
    before: SeqNo,
}

impl View {
    pub(crate) fn new(unsaved: Unsaved, tables: Arc<Tables>) -> Self {
        let (version, before) = tables.snapshot();
        Self { unsaved, tables, version, before }
    }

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
