//! A stored index from one key to many items, such as a phone's letters.
//!
//! A list lies in numbered pages, all full but the last. So reading it takes no scan, which would
//! open every file of the store, and a change writes two pages at most however long the list is.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyfern_replica::{Batch, StateView};

use super::cache::Cache;
use super::{
    AnyTable, Groups, LoadError, Prefix, Readings, read_all, read_one, still_readable, write_one,
};

/// This is part of the stored format.
const PAGE_ITEMS: usize = 8;

/// Few phones have more payments to deal with in a wake.
const ITEMS_READ_AHEAD: usize = 32;

pub(crate) struct Lists<K, T>(Cache<K, List<T>>);

struct List<T> {
    /// As they lie in the pages.
    items: Vec<T>,
    places: BTreeMap<T, usize>,
    changed_pages: BTreeSet<usize>,
}

impl<T> Default for List<T> {
    fn default() -> Self {
        Self { items: Vec::new(), places: BTreeMap::new(), changed_pages: BTreeSet::new() }
    }
}

impl<K, T> Lists<K, T>
where
    K: Copy + Ord + Hash + Serialize + DeserializeOwned,
    T: Copy + Ord + DeserializeOwned,
{
    pub fn open(state: &StateView, prefix: Prefix) -> Result<Self, LoadError> {
        Cache::open(state, prefix, Self::read).map(Self)
    }

    /// See [`Cache::often_unused`].
    pub fn often_unused(self) -> Result<Self, LoadError> {
        self.0.often_unused().map(Self)
    }

    fn read(state: &StateView, prefix: Prefix, key: &K) -> Result<List<T>, LoadError> {
        let (mut items, mut pages) = (Vec::new(), 0);
        while items.len() == pages * PAGE_ITEMS {
            items.extend(read_one::<Vec<T>>(state, prefix, &(key, pages))?.unwrap_or_default());
            pages += 1;
        }
        let places = items.iter().copied().zip(0..).collect();
        Ok(List { items, places, changed_pages: BTreeSet::new() })
    }

    /// In order.
    pub fn of(&self, key: &K) -> impl Iterator<Item = &T> + Clone + use<'_, K, T> {
        self.0.get(key).places.keys()
    }

    pub fn unordered(&self, key: &K) -> &[T] {
        &self.0.get(key).items
    }

    pub fn count(&self, key: &K) -> usize {
        self.unordered(key).len()
    }

    /// As `unordered`, with no effect on what stays in memory.
    pub fn peek(&self, key: &K) -> Vec<T> {
        self.0.peek(key, |list| list.items.clone())
    }

    pub fn set(&mut self, key: K, item: T, is_member: bool) {
        if self.0.get(&key).places.contains_key(&item) == is_member {
            return;
        }
        let List { items, places, changed_pages } = self.0.edit(&key);
        if let Some(place) = places.remove(&item) {
            items.swap_remove(place);
            places.extend(items.get(place).map(|&moved| (moved, place)));
            changed_pages.extend([place / PAGE_ITEMS, items.len() / PAGE_ITEMS]);
        } else {
            changed_pages.insert(items.len() / PAGE_ITEMS);
            places.insert(item, items.len());
            items.push(item);
        }
    }

    /// It reads every list.
    pub fn has_just(&self, pairs: Vec<(K, T)>) -> bool {
        let pages = read_all::<(K, usize), Vec<T>>(self.0.state(), self.0.prefix());
        let mut keys = BTreeSet::from_iter(pages.map(|page| still_readable(page).0.0));
        keys.extend(self.0.unstored(..).chain(pairs.iter().map(|(key, _)| *key)));
        let wanted = Groups::from(pairs);
        keys.iter().all(|key| {
            let mut items = self.peek(key);
            items.sort_unstable();
            items.iter().eq(wanted.of(key))
        })
    }
}

impl<K: Copy + Ord + Hash + Send + 'static, T: Copy + Send + 'static> Lists<K, T> {
    /// If the list has to be read, the reading thread then gives `follow` its first items.
    pub fn read_ahead(&self, key: K, follow: impl Fn(T) + Send + 'static, readings: &mut Readings) {
        let first = |it: &List<T>| Vec::from_iter(it.places.keys().copied().take(ITEMS_READ_AHEAD));
        if let Some(ahead) = self.0.ahead_for(&key) {
            readings.add(move || ahead.read(key, first).into_iter().flatten().for_each(follow));
        }
    }
}

impl<K: Copy + Ord + Hash + Serialize, T: Serialize> AnyTable for Lists<K, T> {
    fn prefix(&self) -> Prefix {
        self.0.prefix()
    }

    fn has_changes(&self) -> bool {
        self.0.has_changes()
    }

    fn write_changes(&mut self, batch: &mut Batch) {
        let prefix = self.prefix();
        self.0.take_changes(|key, list| {
            for number in std::mem::take(&mut list.changed_pages) {
                let page = list.items.chunks(PAGE_ITEMS).nth(number);
                write_one(batch, prefix, &(key, number), page.as_ref());
            }
        });
    }

    fn page_out(&mut self, state: &StateView, its_mark: u64, most: usize) -> bool {
        self.0.page_out(state, its_mark, most)
    }

    fn set_mark(&mut self, mark: u64) {
        self.0.set_mark(mark);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::rig::Rig;
    use crate::store::take_changes;

    #[test]
    fn lists_grow_and_shrink_over_many_pages_and_leave_nothing_behind() {
        let (mut rig, mut model) = (Rig::default(), BTreeSet::new());
        let mut lists = Lists::open(&rig.state(), Prefix::MailByPayee).unwrap();
        for step in 0..3000u32 {
            let (pair, is_member) = ((step % 3, step * 7919 % 41), step % 7 < 1 + step / 300 % 6);
            _ = if is_member { model.insert(pair) } else { model.remove(&pair) };
            lists.set(pair.0, pair.1, is_member);
            (0..step % 5 / 2).for_each(|_| rig.end_turn(&mut lists));
            assert!(lists.has_just(model.iter().copied().collect()));
        }
        assert!(!lists.has_just(model.iter().copied().skip(1).collect()));
        model.into_iter().for_each(|(key, item)| lists.set(key, item, false));
        assert_eq!(rig.commit(&mut lists).scan(&[]).count(), 0);
    }

    #[test]
    fn a_change_to_a_long_list_writes_two_pages_at_most() {
        let mut lists = Lists::open(&Rig::default().state(), Prefix::MailByPayee).unwrap();
        (0..1000u32).for_each(|item| lists.set(0u8, item, true));
        take_changes(&mut lists);
        lists.set(0, 17, false);
        assert_eq!(take_changes(&mut lists).iter().count(), 2);
    }
}
