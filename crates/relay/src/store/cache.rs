//! What a leader keeps in memory of a large table: the values that it has used lately, and those
//! whose changes the replica's copy may still lack.

use std::cell::Cell;
use std::collections::VecDeque;
use std::hash::Hash;
use std::ops::RangeBounds;
use std::sync::Arc;

use elsa::FrozenMap;
use foldhash::fast::RandomState;
use tallyfern_replica::StateView;

use super::paging::read_mark;
use super::prefix::Prefix;
use super::source::{Ahead, Reader, Source};
use super::unstored::Unstored;
use super::{LoadError, still_readable};

/// A value that had to be read back is in use: its phone is awake, and each step looks at its whole
/// mailbox. With no use it stays for up to this many calls of `page_out`, about ten seconds,
pub(super) const READ_BACK_CALLS: usize = 50;
/// while the cache holds no more than this many times its usual number.
const READ_BACK_FACTOR: usize = 24;
/// A sweep visits every value, so below that bound the tables take turns.
const CALLS_PER_SWEEP: usize = 10;

pub(super) struct Cache<K, V> {
    residents: FrozenMap<K, Box<Resident<V>>, RandomState>,
    /// In this turn.
    changed: Vec<K>,
    /// All are resident.
    unstored: Unstored<K>,
    /// Holds every value that is not resident.
    source: Arc<Source<K, V>>,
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
    has_changed: bool,
    /// The least mark of a state that holds the value as it is.
    stored_at: u64,
}

impl<V> Resident<V> {
    fn new(value: V, last_use: u64, was_read_back: bool) -> Box<Self> {
        let last_use = Cell::new(last_use);
        Box::new(Self { value, last_use, was_read_back, has_changed: false, stored_at: 0 })
    }
}

impl<K: Copy + Ord + Hash, V: Default> Cache<K, V> {
    pub fn open(state: &StateView, prefix: Prefix, read: Reader<K, V>) -> Result<Self, LoadError> {
        Ok(Self {
            residents: FrozenMap::default(),
            changed: Vec::new(),
            unstored: Unstored::default(),
            source: Source::new(state, prefix, read).into(),
            is_unused: false,
            uses: Cell::new(0),
            earlier_uses: VecDeque::new(),
            calls: prefix as usize,
            mark: read_mark(state)?,
        })
    }

    /// For a table that many relays never use. Even a read in vain asks each of the store's filters.
    pub fn often_unused(self) -> Result<Self, LoadError> {
        let is_unused = self.state().scan(&[self.prefix() as u8]).next().transpose()?.is_none();
        Ok(Self { is_unused, ..self })
    }

    pub fn prefix(&self) -> Prefix {
        self.source.prefix
    }

    pub fn state(&self) -> &StateView {
        &self.source.state
    }

    pub fn ahead(&self) -> Ahead<K, V> {
        Ahead::of(&self.source)
    }

    /// Unless the value needs no read.
    pub fn ahead_for(&self, key: &K) -> Option<Ahead<K, V>> {
        (!self.is_unused && self.residents.get(key).is_none()).then(|| self.ahead())
    }

    pub fn try_get(&self, key: &K) -> Result<&V, LoadError> {
        let resident = match self.residents.get(key) {
            Some(resident) => resident,
            None => {
                let value = self.read(key)?;
                self.residents.insert(*key, Resident::new(value, 0, true))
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
        &mut self.change(*key).value
    }

    /// Needs no read.
    pub fn put(&mut self, key: K, value: V) {
        let last_use = self.next_use();
        let resident = self.change(key);
        (resident.value, resident.was_read_back) = (value, false);
        resident.last_use.set(last_use);
    }

    /// The keys whose values may differ from those in `state`.
    pub fn unstored(&self, keys: impl RangeBounds<K>) -> impl Iterator<Item = K> {
        self.unstored.range(keys)
    }

    pub fn has_changed(&self, key: &K) -> bool {
        self.residents.get(key).is_some_and(|it| it.has_changed)
    }

    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn take_changes(&mut self, mut write: impl FnMut(K, &mut V)) {
        for key in self.changed.drain(..) {
            let resident = self.residents.as_mut().get_mut(&key).expect("it is unstored");
            resident.has_changed = false;
            write(key, &mut resident.value);
        }
    }

    /// See [`super::AnyTable::page_out`].
    pub fn page_out(&mut self, state: &StateView, its_mark: u64, most: usize) -> bool {
        self.source = self.source.in_later(state).into();
        self.unstored.forget_up_to(its_mark);
        self.calls += 1;
        self.earlier_uses.push_back(self.uses.get());
        let is_full = self.earlier_uses.len() > READ_BACK_CALLS - CALLS_PER_SWEEP;
        let long_ago = self.earlier_uses.pop_front_if(|_| is_full);
        let residents = self.residents.as_mut();
        let factor = if self.calls.is_multiple_of(CALLS_PER_SWEEP) { 1 } else { READ_BACK_FACTOR };
        if residents.len() <= most * factor {
            return false;
        }
        let mut uses: Vec<_> = residents.values().map(|it| it.last_use.get()).collect();
        let mut last_use_beyond = |kept: usize| {
            uses.len().checked_sub(kept + 1).map(|place| *uses.select_nth_unstable(place).1)
        };
        let stale = last_use_beyond(most * 7 / 8);
        let stale_if_read =
            last_use_beyond(most * READ_BACK_FACTOR * 7 / 8).max(long_ago).min(stale);
        residents.retain(|_, it| {
            Some(it.last_use.get()) > if it.was_read_back { stale_if_read } else { stale }
                || it.stored_at > its_mark
        });
        residents.shrink_to(2 * most);
        residents.len() > most
    }

    pub fn set_mark(&mut self, mark: u64) {
        self.mark = mark;
    }

    fn read(&self, key: &K) -> Result<V, LoadError> {
        if self.is_unused { Ok(V::default()) } else { self.source.read(key) }
    }

    /// A key that is not resident gets an empty value.
    fn change(&mut self, key: K) -> &mut Resident<V> {
        self.is_unused = false;
        let place = self.residents.as_mut().entry(key);
        let resident = place.or_insert_with(|| Resident::new(V::default(), 0, false));
        if !std::mem::replace(&mut resident.has_changed, true) {
            self.changed.push(key);
        }
        if std::mem::replace(&mut resident.stored_at, self.mark + 1) <= self.mark {
            self.unstored.add(key, resident.stored_at);
        }
        resident
    }

    fn next_use(&self) -> u64 {
        self.uses.update(|uses| uses + 1);
        self.uses.get()
    }
}
