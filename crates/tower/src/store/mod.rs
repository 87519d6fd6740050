//! An ordered map that survives crashes.

mod disk;
mod memory;
mod staged;

use std::collections::BTreeMap;
use std::ops::Range;

pub(crate) use disk::{BULK_PREFIX, DiskStore};
pub use memory::{MemoryStore, StoreUse};
pub(crate) use staged::Staged;
use tallyfern_wire::codec::DecodeError;

const EIO: i32 = 5;
const ENOMEM: i32 = 12;
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

/// Applied together or not at all. `None` deletes.
pub type Writes = BTreeMap<Vec<u8>, Option<Vec<u8>>>;
pub type Entries<'a> = Box<dyn Iterator<Item = Result<(Vec<u8>, Vec<u8>)>> + 'a>;
pub(crate) type Result<T> = std::result::Result<T, StoreError>;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("the stored data is damaged: {0}")]
    Damaged(String),
    #[error("another tower is using it")]
    Locked,
    #[error(transparent)]
    Version(DecodeError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl StoreError {
    /// The process or the system is out of descriptors or memory. That says nothing of the disk.
    pub(crate) fn is_shortage(&self) -> bool {
        matches!(self, Self::Io(cause) if matches!(cause.raw_os_error(), Some(ENOMEM | ENFILE | EMFILE)))
    }

    /// For the error of a read.
    pub(crate) fn is_damage(&self) -> bool {
        match self {
            Self::Io(cause) => cause.raw_os_error() == Some(EIO),
            other => matches!(other, Self::Damaged(_)),
        }
    }
}

impl From<DecodeError> for StoreError {
    fn from(error: DecodeError) -> Self {
        match error {
            DecodeError::Version { .. } => Self::Version(error),
            error => Self::Damaged(error.to_string()),
        }
    }
}

/// The tower only reads. Its driver writes, through another handle to the same store.
pub trait Store: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>>;
    /// In order. Both ends begin with the same byte.
    fn range(&self, keys: Range<Vec<u8>>) -> Entries<'_>;
    /// Whether more than a trickle of writes would soon have to wait for the store's own work.
    fn is_behind(&self) -> bool {
        false
    }
    /// Durable when it returns. One call at a time.
    fn write(&self, writes: &Writes) -> Result<()>;
}
