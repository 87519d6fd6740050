//! Where a cache gets what it lacks: from one state of the store, which other threads can read ahead.

use std::hash::Hash;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use foldhash::HashMap;
use tallyfern_replica::StateView;

use super::{LoadError, Prefix};

/// Gives an empty value for a key that is not stored.
pub(super) type Reader<K, V> = fn(&StateView, Prefix, &K) -> Result<V, LoadError>;

/// Of one table. Whatever is not taken goes with its state, several times a second.
const MAX_READ_AHEAD: usize = 8192;

/// A value is the same whoever has read it, so reading ahead changes no result.
pub(super) struct Source<K, V> {
    pub state: StateView,
    pub prefix: Prefix,
    reader: Reader<K, V>,
    ahead: Mutex<HashMap<K, V>>,
}

impl<K: Eq + Hash, V> Source<K, V> {
    pub fn new(state: &StateView, prefix: Prefix, reader: Reader<K, V>) -> Self {
        Self { state: state.clone(), prefix, reader, ahead: Mutex::default() }
    }

    pub fn in_later(&self, state: &StateView) -> Self {
        Self::new(state, self.prefix, self.reader)
    }

    /// It does not wait for a thread that is reading the same.
    pub fn read(&self, key: &K) -> Result<V, LoadError> {
        let ready = self.ahead().remove(key);
        ready.map_or_else(|| (self.reader)(&self.state, self.prefix, key), Ok)
    }

    fn ahead(&self) -> MutexGuard<'_, HashMap<K, V>> {
        self.ahead.lock().expect("no holder panics")
    }
}

/// A source for another thread. It reads nothing once the cache has gone on to a later state.
pub(super) struct Ahead<K, V>(Weak<Source<K, V>>);

impl<K: Eq + Hash, V> Ahead<K, V> {
    pub fn of(source: &Arc<Source<K, V>>) -> Self {
        Self(Arc::downgrade(source))
    }

    /// A failure is left for [`Source::read`] to meet.
    pub fn read<T>(&self, key: K, look: impl FnOnce(&V) -> T) -> Option<T> {
        let source = self.0.upgrade()?;
        let value = (source.reader)(&source.state, source.prefix, &key).ok()?;
        let (seen, mut ahead) = (look(&value), source.ahead());
        if ahead.len() < MAX_READ_AHEAD {
            ahead.insert(key, value);
        }
        Some(seen)
    }
}

/// Reads of records that the logic is about to need, for any thread to make.
#[derive(Default)]
pub(crate) struct Readings(Vec<Box<dyn FnOnce() + Send>>);

impl Readings {
    pub(super) fn add(&mut self, reading: impl FnOnce() + Send + 'static) {
        self.0.push(Box::new(reading));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn make(self) {
        self.0.into_iter().for_each(|reading| reading());
    }
}
