//! An index from one key to many items.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::Tag;

pub(crate) fn tags_at<K: Copy + Ord>(
    index: &BTreeSet<(K, Tag)>,
    key: K,
) -> impl Iterator<Item = Tag> {
    index.range((key, Tag([0; 16]))..=(key, Tag([0xff; 16]))).map(|(_, tag)| *tag)
}

/// It keeps no empty group.
#[derive(PartialEq)]
pub(crate) struct Groups<K, T>(BTreeMap<K, BTreeSet<T>>);

impl<K, T> Default for Groups<K, T> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord, T: Ord> Groups<K, T> {
    pub fn of(&self, key: &K) -> impl Iterator<Item = &T> + Clone + use<'_, K, T> {
        self.0.get(key).into_iter().flatten()
    }

    pub fn set(&mut self, key: K, item: T, is_member: bool) {
        if is_member {
            self.0.entry(key).or_default().insert(item);
        } else if self.0.get_mut(&key).is_some_and(|it| it.remove(&item) && it.is_empty()) {
            self.0.remove(&key);
        }
    }
}

impl<K: Ord + Copy, T: Ord + Copy> From<Vec<(K, T)>> for Groups<K, T> {
    fn from(mut pairs: Vec<(K, T)>) -> Self {
        pairs.sort_unstable();
        let groups = pairs.chunk_by(|one, next| one.0 == next.0);
        Self(groups.map(|group| (group[0].0, group.iter().map(|it| it.1).collect())).collect())
    }
}
