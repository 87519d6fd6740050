//! Where a device keeps its wallets' marks (R8).

mod folder;

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyfern_wire::crypto::Secret;

pub use folder::FolderKeystore;

use super::Error;
use super::store::lock_file;
use crate::Mark;

/// Storage that no backup, copy or move to another device takes along. Names are 32 hex digits.
pub trait Keystore: Send + Sync {
    /// `None` only if there is no such mark. Any doubt is an error.
    fn read(&self, name: &str) -> io::Result<Option<Mark>>;

    /// On the disk when it returns. A crash leaves this mark or the last.
    fn write(&self, name: &str, mark: Mark) -> io::Result<()>;

    /// For the marks' locks. The same in every process that uses this keystore.
    fn lock_folder(&self) -> io::Result<PathBuf>;
}

/// It is kept in the wallet's file, so the file can be renamed, and its copies share its lock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct MarkName(u128);

impl MarkName {
    pub fn random() -> Self {
        Self(u128::from_le_bytes(*Secret::random().0.first_chunk().expect("a secret is longer")))
    }

    fn text(self) -> String {
        format!("{:032x}", self.0)
    }

    pub fn read(self, keystore: &dyn Keystore) -> Result<Option<Mark>, Error> {
        keystore.read(&self.text()).map_err(Error::Keystore)
    }
}

/// The right to change a mark.
pub(super) struct LockedMark {
    keystore: Arc<dyn Keystore>,
    name: MarkName,
    _lock: File,
}

impl LockedMark {
    /// `None` if another file with this mark stays open.
    pub fn new(keystore: Arc<dyn Keystore>, name: MarkName) -> Result<Option<Self>, Error> {
        let lock = keystore.lock_folder().and_then(|folder| {
            DirBuilder::new()
                .recursive(true)
                .mode(0o700)
                .create(&folder)
                .map_err(naming(&folder))?;
            let path = folder.join(name.text()).with_extension("lock");
            lock_file(&path).map_err(naming(&path))
        });
        Ok(lock.map_err(Error::Keystore)?.map(|lock| Self { keystore, name, _lock: lock }))
    }

    pub fn write(&self, mark: Mark) -> io::Result<()> {
        self.keystore.write(&self.name.text(), mark)
    }
}

fn naming(path: &std::path::Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
