//! Key writes that take effect together.

use serde_bytes::Bytes;

/// A key and its new value; `None` deletes it.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Writes that are applied atomically and in order, so the last one to a key wins.
///
/// They are kept encoded, back to back: a batch is its own log entry.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Batch(Vec<u8>);

impl Batch {
    pub fn put(&mut self, key: Vec<u8>, value: Vec<u8>) {
        self.push((&key, Some(&value)));
    }

    pub fn delete(&mut self, key: Vec<u8>) {
        self.push((&key, None));
    }

    pub fn push(&mut self, (key, value): Change) {
        let change = (Bytes::new(key), value.map(Bytes::new));
        postcard::to_io(&change, &mut self.0).expect("a vector takes any bytes");
    }

    /// Adds the writes of `later` after these.
    pub fn append(&mut self, later: Batch) {
        if self.is_empty() {
            *self = later;
        } else {
            self.0.extend_from_slice(&later.0);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The encoded size.
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        changes(&self.0).map(|change| change.expect("a batch holds what it encoded"))
    }

    pub(crate) fn encoded(&self) -> &[u8] {
        &self.0
    }

    pub fn into_encoded(self) -> Vec<u8> {
        self.0
    }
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
