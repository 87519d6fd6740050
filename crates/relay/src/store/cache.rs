//! What a leader keeps in memory of a large table: the values that it has used lately, and those
//! whose changes the replica's copy may still lack.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::Hash;
use std::ops::RangeBounds;

use elsa::FrozenMap;
use tallyfern_replica::StateView;

use super::paging::read_mark;
use super::prefix::Prefix;
use super::{LoadError, still_readable};

/// A value that had to be read back is in use: its phone is awake, and each step looks at its whole
/// mailbox. With no use it stays for up to this many calls of `page_out`, about ten seconds,
pub(super) const READ_BACK_CALLS: usize = 50;
/// while the cache holds no more than this many times its usual number.
const READ_BACK_FACTOR: usize = 24;
/// A sweep visits every value, so below that bound the tables take turns.
const CALLS_PER_SWEEP: usize = 10;

/// Gives an empty value for a key that is not stored.
type Reader<K, V> = fn(&StateView, Prefix, &K) -> Result<V, LoadError>;

pub(super) struct Cache<K, V> {
    prefix: Prefix,
    read: Reader<K, V>,
    residents: FrozenMap<K, Box<Resident<V>>>,
    /// In this turn.
    changed: BTreeSet<K>,
    /// Each with the least mark of a state that holds its value as it is. All are resident.
    unstored: BTreeMap<K, u64>,
    /// Holds every value that is not resident.
    state: StateView,
    /// The table has had no value in this term.
    is_unused: bool,
    uses: Cell<u64>,
    /// At each of the latest calls of `page_out`.
    earlier_uses: VecDeque<u64>,
    calls: usize,
    /// A state with a higher mark holds what changes now.
    mark: u64,
}

struct Resident<V> {
    value: V,
    last_use: Cell<u64>,
    was_read_back: bool,
}

impl<K: Copy + Ord + Hash, V: Default> Cache<K, V> {
    pub fn open(state: &StateView, prefix: Prefix, read: Reader<K, V>) -> Result<Self, LoadError> {
        Ok(Self {
            prefix,
            read,
            residents: FrozenMap::new(),
            changed: BTreeSet::new(),
            unstored: BTreeMap::new(),
            state: state.clone(),
            is_unused: false,
            uses: Cell::new(0),
            earlier_uses: VecDeque::new(),
            calls: prefix as usize,
            mark: read_mark(state)?,
        })
    }

    /// For a table that many relays never use. Even a read in vain asks each of the store's filters.
    pub fn often_unused(self) -> Result<Self, LoadError> {
        let is_unused = self.state.scan(&[self.prefix as u8]).next().transpose()?.is_none();
        Ok(Self { is_unused, ..self })
    }

    pub fn prefix(&self) -> Prefix {
        self.prefix
    }

    pub fn state(&self) -> &StateView {
        &self.state
    }

    pub fn try_get(&self, key: &K) -> Result<&V, LoadError> {
        let resident = match self.residents.get(key) {
            Some(resident) => resident,
            None => {
                let value = self.read(key)?;
                self.residents.insert(*key, self.resident(value, true))
            }
        };
        resident.last_use.set(self.next_use());
        Ok(&resident.value)
    }

    pub fn get(&self, key: &K) -> &V {
        still_readable(self.try_get(key))
    }

    /// Reads a value with no effect on what stays in memory.
    pub fn peek<T>(&self, key: &K, look: impl FnOnce(&V) -> T) -> T {
        match self.residents.get(key) {
            Some(resident) => look(&resident.value),
            None => look(&still_readable(self.read(key))),
        }
    }

    pub fn if_resident(&self, key: &K) -> Option<&V> {
        self.residents.get(key).map(|it| &it.value)
    }

    pub fn edit(&mut self, key: &K) -> &mut V {
        self.get(key);
        self.note_change(*key);
        &mut self.residents.as_mut().get_mut(key).expect("it was just read").value
    }

    /// Needs no read.
    pub fn put(&mut self, key: K, value: V) {
        let resident = self.resident(value, false);
        self.residents.as_mut().insert(key, resident);
        self.note_change(key);
    }

    /// The keys whose values may differ from those in `state`.
    pub fn unstored(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = K> {
        self.unstored.range(keys).map(|(key, _)| *key)
    }

    pub fn has_changed(&self, key: &K) -> bool {
        self.changed.contains(key)
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn take_changes(&mut self, mut write: impl FnMut(K, &mut V)) {
        for key in std::mem::take(&mut self.changed) {
            write(key, &mut self.residents.as_mut().get_mut(&key).expect("it is unstored").value);
        }
    }

    /// See [`super::AnyTable::page_out`].
    pub fn page_out(&mut self, state: &StateView, its_mark: u64, most: usize) -> bool {
        self.state = state.clone();
        self.calls += 1;
        self.earlier_uses.push_back(self.uses.get());
        let is_full = self.earlier_uses.len() > READ_BACK_CALLS - CALLS_PER_SWEEP;
        let long_ago = self.earlier_uses.pop_front_if(|_| is_full);
        let residents = self.residents.as_mut();
        let factor = if self.calls.is_multiple_of(CALLS_PER_SWEEP) { 1 } else { READ_BACK_FACTOR };
        if residents.len() <= most * factor {
            return false;
        }
        self.unstored.retain(|_, mark| *mark > its_mark);
        let mut uses: Vec<_> = residents.values().map(|it| it.last_use.get()).collect();
        let mut last_use_beyond = |kept: usize| {
            uses.len().checked_sub(kept + 1).map(|place| *uses.select_nth_unstable(place).1)
        };
        let stale = last_use_beyond(most * 7 / 8);
        let stale_if_read =
            last_use_beyond(most * READ_BACK_FACTOR * 7 / 8).max(long_ago).min(stale);
        residents.retain(|key, it| {
            Some(it.last_use.get()) > if it.was_read_back { stale_if_read } else { stale }
                || self.unstored.contains_key(key)
        });
        residents.shrink_to(2 * most);
        residents.len() > most
    }

    pub fn set_mark(&mut self, mark: u64) {
        self.mark = mark;
    }

    fn read(&self, key: &K) -> Result<V, LoadError> {
        if self.is_unused { Ok(V::default()) } else { (self.read)(&self.state, self.prefix, key) }
    }

    fn note_change(&mut self, key: K) {
        self.is_unused = false;
        self.changed.insert(key);
        self.unstored.insert(key, self.mark + 1);
    }

    fn resident(&self, value: V, was_read_back: bool) -> Box<Resident<V>> {
        Box::new(Resident { value, last_use: Cell::new(self.next_use()), was_read_back })
    }

    fn next_use(&self) -> u64 {
        self.uses.update(|uses| uses + 1);
        self.uses.get()
    }
}
