//! Each key's last change, in memory.
//!
//! There is one map, which the writer changes in place. For each earlier moment that is still read,
//! it sets aside the values that it replaces. So a store with no reader pays nothing for its views.

use std::collections::{BTreeMap, HashMap, btree_map};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::sync::{Arc, RwLock, RwLockReadGuard, Weak};

use fjall::Slice;

use crate::Change;

/// About what the map needs for an entry, beside its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// A clone is cheap, and later changes do not show in it. Of clones, only one may go on changing.
#[derive(Clone, Default)]
pub(crate) struct Changes {
    shared: Arc<RwLock<Shared>>,
    moment: Arc<u64>,
    bytes: usize,
}

#[derive(Default)]
struct Shared {
    /// With the moment of each.
    latest: BTreeMap<Key, (u64, Option<Slice>)>,
    now: u64,
    /// Oldest first.
    pasts: Vec<Past>,
}

struct Past {
    moment: u64,
    readers: Weak<u64>,
    replaced: HashMap<Slice, Option<Slice>>,
}

/// It sorts as its bytes do. The first of them are repeated, so that a search follows few pointers.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Key((u64, u64), Slice);

impl Key {
    fn new(bytes: &[u8]) -> Self {
        let (mut head, length) = ([0; 16], bytes.len().min(16));
        head[..length].copy_from_slice(&bytes[..length]);
        let head = u128::from_be_bytes(head);
        Self(((head >> 64) as u64, head as u64), bytes.into())
    }
}

impl Shared {
    fn as_of<'a>(
        &'a self,
        moment: u64,
        (Key(_, key), (changed, value)): (&'a Key, &'a (u64, Option<Slice>)),
    ) -> Option<(&'a Slice, &'a Option<Slice>)> {
        if *changed <= moment {
            return Some((key, value));
        }
        let past = self.pasts.binary_search_by_key(&moment, |past| past.moment);
        self.pasts[past.expect("a moment that is read is kept")].replaced.get_key_value(key)
    }
}

impl Changes {
    pub fn apply(&mut self, (key, value): Change) {
        let Shared { latest, now, pasts } = &mut *self.shared.write().expect("no holder panics");
        assert_eq!(*self.moment, *now, "another clone has been changed");
        if Arc::strong_count(&self.moment) > 1 {
            let readers = Arc::downgrade(&self.moment);
            pasts.retain(|past| past.readers.strong_count() > 0);
            pasts.push(Past { moment: *now, readers, replaced: HashMap::new() });
            *now += 1;
            self.moment = Arc::new(*now);
        }
        pasts.pop_if(|past| past.readers.strong_count() == 0);
        let bytes = |value: Option<&[u8]>| {
            ENTRY_OVERHEAD_BYTES + key.len() + value.map_or(0, |value| value.len())
        };
        self.bytes += bytes(value);
        let new = (*now, value.map(Slice::from));
        match latest.entry(Key::new(key)) {
            btree_map::Entry::Vacant(place) => _ = place.insert(new),
            btree_map::Entry::Occupied(mut place) => {
                let (changed, old) = place.insert(new);
                self.bytes -= bytes(old.as_deref());
                for past in pasts.iter_mut().rev().take_while(|past| past.moment >= changed) {
                    past.replaced.insert(place.key().1.clone(), old.clone());
                }
            }
        }
    }

    fn read(&self) -> RwLockReadGuard<'_, Shared> {
        self.shared.read().expect("no holder panics")
    }

    /// Of memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Gives `read` all, in order. No clone can change meanwhile.
    pub fn read_all<T>(
        &self,
        read: impl FnOnce(&mut dyn Iterator<Item = (&Slice, &Option<Slice>)>) -> T,
    ) -> T {
        let shared = self.read();
        read(&mut shared.latest.iter().filter_map(|it| shared.as_of(*self.moment, it)))
    }

    pub fn get(&self, key: &[u8]) -> Option<Option<Slice>> {
        let (key, shared) = (Key::new(key), self.read());
        Some(shared.as_of(*self.moment, shared.latest.get_key_value(&key)?)?.1.clone())
    }

    pub fn into_range(self, keys: Range<Vec<u8>>) -> impl Iterator<Item = (Slice, Option<Slice>)> {
        let mut start = Included(Key::new(&keys.start));
        let steps = std::iter::from_fn(move || {
            let shared = self.read();
            let next = shared.latest.range((start.as_ref(), Unbounded)).next();
            let next = next.filter(|(Key(_, key), _)| **key < *keys.end)?;
            start = Excluded(next.0.clone());
            Some(shared.as_of(*self.moment, next).map(|(key, value)| (key.clone(), value.clone())))
        });
        steps.flatten()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn each_clone_goes_on_showing_its_own_moment() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let key = |random: &mut ChaCha8Rng| {
            [vec![0; random.random_range(14..18)], vec![random.random_range(0..20)]].concat()
        };
        let (mut changes, mut model) = (Changes::default(), BTreeMap::<Slice, _>::new());
        let mut clones = Vec::new();
        for step in 0..5000u32 {
            let value = random.random_bool(0.8).then(|| Slice::from(step.to_le_bytes()));
            let changed = key(&mut random);
            changes.apply((&changed, value.as_deref()));
            model.insert(changed.into(), value);
            clones.extend(random.random_bool(0.2).then(|| (changes.clone(), model.clone())));
            clones.retain(|_| random.random_bool(0.95));
            for (clone, model) in &clones {
                let keys = key(&mut random)..key(&mut random);
                assert_eq!(clone.get(&keys.start).as_ref(), model.get(&keys.start[..]));
                let expected = model.clone().into_iter().filter(|it| keys.contains(&it.0.to_vec()));
                assert!(clone.clone().into_range(keys.clone()).eq(expected));
            }
        }
    }
}
