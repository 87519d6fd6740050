//! Key writes that take effect together.

use std::ops::Range;

use serde_bytes::Bytes;

/// In the log, a value under this key is a recipe. No owner may use it.
pub(crate) const RECIPE_KEY: &[u8] = crate::tables::SAVED_KEY;

/// A key and its new value; `None` deletes it.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Writes that are applied atomically and in order, so the last one to a key wins.
///
/// They are kept encoded, back to back: a batch is its own log entry.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Batch {
    encoded: Vec<u8>,
    /// Each with the part of `encoded` that it stands for.
    recipes: Vec<(Vec<u8>, Range<usize>)>,
}

impl Batch {
    pub fn with_capacity(bytes: usize) -> Self {
        Self { encoded: Vec::with_capacity(bytes), recipes: Vec::new() }
    }

    pub fn put(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.push((&key, Some(&value)));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.push((&key, None));
    }

    pub fn push(&mut self, change: Change) {
        encode(change, &mut self.encoded);
    }

    /// Adds writes that the owner can make again from `recipe`, and from the store as all writes
    /// before them leave it. The log then holds only the recipe: see [`crate::LoggedStore::open_with`].
    pub fn append_derived(&mut self, recipe: Vec<u8>, derived: &Batch) {
        self.recipes.push((recipe, self.bytes()..self.bytes() + derived.bytes()));
        self.encoded.extend_from_slice(&derived.encoded);
    }

    /// Adds the writes of `later` after these.
    pub fn append(&mut self, later: Batch) {
        if self.is_empty() {
            *self = later;
        } else {
            self.encoded.extend_from_slice(&later.encoded);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.encoded.is_empty()
    }

    /// The encoded size.
    pub fn bytes(&self) -> usize {
        self.encoded.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        changes(&self.encoded).map(|change| change.expect("a batch holds what it encoded"))
    }

    /// Adds what the log must hold of it.
    pub(crate) fn log_in(&self, record: &mut Vec<u8>) {
        let mut logged_to = 0;
        for (recipe, derived) in &self.recipes {
            record.extend_from_slice(&self.encoded[logged_to..derived.start]);
            encode((RECIPE_KEY, Some(recipe)), record);
            logged_to = derived.end;
        }
        record.extend_from_slice(&self.encoded[logged_to..]);
    }

    pub fn into_encoded(self) -> Vec<u8> {
        self.encoded
    }
}

fn encode((key, value): Change, encoded: &mut Vec<u8>) {
    let change = (Bytes::new(key), value.map(Bytes::new));
    postcard::to_io(&change, encoded).expect("a vector takes any bytes");
}

/// Reads an encoded batch, up to and including the first error.
pub fn changes(mut encoded: &[u8]) -> impl Iterator<Item = postcard::Result<Change<'_>>> {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut encoded)).filter(|rest| !rest.is_empty())?;
        Some(postcard::take_from_bytes(rest).map(|(change, rest)| {
            encoded = rest;
            change
        }))
    })
}

/// Values may be secrets, so only the size shows.
impl std::fmt::Debug for Batch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Batch({} bytes)", self.bytes())
    }
}
