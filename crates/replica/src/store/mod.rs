//! The ordered key-value store under a replica: fjall on a disk, or a map in a simulation.

mod disk;
mod memory;
mod seeding;

pub use disk::{DiskStore, Memory};
pub use memory::MemoryStore;

use crate::{Batch, Error};

/// Writes are atomic and ordered: a crash may lose the latest unsynced ones, and nothing else.
pub trait Store: Send + Sync {
    /// With `sync`, this write and all earlier ones are durable on return.
    fn write(&self, batch: &Batch, sync: bool) -> Result<(), Error>;

    /// Everything written so far. Later writes do not show in it.
    fn view(&self) -> Box<dyn View>;

    /// Checks the next so many bytes on the disk for damage, or else all of them.
    fn reread(&self, _bytes: Option<u64>) -> Result<(), Error> {
        Ok(())
    }
}

pub type Pairs<'a> = Box<dyn Iterator<Item = Result<(Bytes, Bytes), Error>> + 'a>;

pub trait View: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Error>;

    /// The pairs from `start` up to but excluding `end`, in key order.
    fn range(&self, start: Vec<u8>, end: Vec<u8>) -> Pairs<'_>;
}

/// A stored key or value. It may pin the block that it was read from, so copy what you keep.
#[derive(Clone)]
pub struct Bytes {
    shared: fjall::Slice,
    start: usize,
}

impl Bytes {
    pub fn new(bytes: impl Into<fjall::Slice>) -> Self {
        Self { shared: bytes.into(), start: 0 }
    }

    pub(crate) fn skip(self, count: usize) -> Self {
        Self { start: self.start + count, ..self }
    }
}

impl std::ops::Deref for Bytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.shared[self.start..]
    }
}

impl AsRef<[u8]> for Bytes {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl std::fmt::Debug for Bytes {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Bytes({})", self.len())
    }
}
