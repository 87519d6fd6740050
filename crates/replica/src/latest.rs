//! Each key's last change in a run of batches.

use std::hash::BuildHasher;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

use crate::Change;

#[derive(Default)]
pub(crate) struct Latest {
    /// The batches, back to back.
    encoded: Vec<u8>,
    /// Each key's hash, and where its last change begins.
    places: HashTable<(u64, usize)>,
    hasher: RandomState,
}

fn change_at(encoded: &[u8], place: usize) -> Change<'_> {
    postcard::from_bytes(&encoded[place..]).expect("a change begins there")
}

impl Latest {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { encoded: Vec::with_capacity(bytes), ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        self.encoded.len()
    }

    pub fn clear(&mut self) {
        self.encoded.clear();
        self.places.clear();
    }

    /// `Some(None)` for a key that has been deleted.
    pub fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let hash = self.hasher.hash_one(key);
        let places = self.places.iter_hash(hash).filter(|it| it.0 == hash);
        let mut changes = places.map(|&(_, place)| change_at(&self.encoded, place));
        changes.find(|change| change.0 == key).map(|(_, value)| value)
    }

    /// Shows `visit` each key's first change in `batch`, with what [`Self::get`] gave before it.
    pub fn add<'a>(
        &mut self,
        batch: &'a [u8],
        mut visit: impl FnMut(Change<'a>, Option<Option<&[u8]>>),
    ) -> postcard::Result<()> {
        let (start, mut rest) = (self.encoded.len(), batch);
        self.encoded.extend_from_slice(batch);
        while !rest.is_empty() {
            let place = self.encoded.len() - rest.len();
            let change: Change;
            (change, rest) = postcard::take_from_bytes(rest)?;
            let hash = self.hasher.hash_one(change.0);
            let is_same =
                |it: &(u64, usize)| it.0 == hash && change_at(&self.encoded, it.1).0 == change.0;
            match self.places.entry(hash, is_same, |it| it.0) {
                Entry::Vacant(free) => {
                    free.insert((hash, place));
                    visit(change, None);
                }
                Entry::Occupied(mut known) => {
                    let earlier = std::mem::replace(&mut known.get_mut().1, place);
                    if earlier < start {
                        visit(change, Some(change_at(&self.encoded, earlier).1));
                    }
                }
            }
        }
        Ok(())
    }

    /// In order of key.
    pub fn sorted(&self) -> impl Iterator<Item = Change<'_>> {
        // Most comparisons end at the keys' first bytes, and so follow no pointer.
        let with_start = |&(_, place): &(u64, usize)| {
            let change = change_at(&self.encoded, place);
            let (mut start, length) = ([0; 8], change.0.len().min(8));
            start[..length].copy_from_slice(&change.0[..length]);
            (u64::from_be_bytes(start), change)
        };
        let mut all = Vec::from_iter(self.places.iter().map(with_start));
        all.sort_unstable();
        all.into_iter().map(|(_, change)| change)
    }
}
