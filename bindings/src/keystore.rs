//! The app's keystore, which holds the marks that tell a wallet's file from its copies.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use tallyfern_wallet::Mark;
use tallyfern_wallet::phone::{self, FolderKeystore, Keystore as _};

#[derive(Debug, thiserror::Error, uniffi::Error)]
pub enum KeystoreError {
    #[error("{reason}")]
    Unavailable { reason: String },
}

fn unavailable(cause: impl ToString) -> KeystoreError {
    KeystoreError::Unavailable { reason: cause.to_string() }
}

impl From<uniffi::UnexpectedUniFFICallbackError> for KeystoreError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        unavailable(error.reason)
    }
}

/// Storage that no backup, copy or move to another device takes along. It is called on the thread of
/// the wallet's call, and must not call the wallet.
#[uniffi::export(with_foreign)]
pub trait Keystore: Send + Sync {
    /// The 16 bytes last written. Absent only if there are none: a locked device is an error.
    fn read(&self, name: String) -> Result<Option<Vec<u8>>, KeystoreError>;

    /// On the disk when it returns. A crash must leave these bytes or the last.
    fn write(&self, name: String, mark: Vec<u8>) -> Result<(), KeystoreError>;

    /// A folder for empty lock files, the same in all of the app's processes.
    fn lock_folder(&self) -> Result<String, KeystoreError>;
}

struct Folder {
    keystore: FolderKeystore,
    path: String,
}

impl Keystore for Folder {
    fn read(&self, name: String) -> Result<Option<Vec<u8>>, KeystoreError> {
        Ok(self.keystore.read(&name).map_err(unavailable)?.map(|mark| mark.0.to_vec()))
    }

    fn write(&self, name: String, mark: Vec<u8>) -> Result<(), KeystoreError> {
        read_mark(mark).and_then(|mark| self.keystore.write(&name, mark)).map_err(unavailable)
    }

    fn lock_folder(&self) -> Result<String, KeystoreError> {
        Ok(self.path.clone())
    }
}

/// A keystore in a folder that the system keeps out of every backup and transfer.
#[uniffi::export]
fn folder_keystore(path: String) -> Arc<dyn Keystore> {
    Arc::new(Folder { keystore: FolderKeystore::new(&path), path })
}

fn read_mark(bytes: Vec<u8>) -> io::Result<Mark> {
    bytes.try_into().map(Mark).map_err(|_| io::Error::other("a mark has 16 bytes"))
}

struct AppKeystore(Arc<dyn Keystore>);

pub fn adapt(keystore: Arc<dyn Keystore>) -> Arc<dyn phone::Keystore> {
    Arc::new(AppKeystore(keystore))
}

impl phone::Keystore for AppKeystore {
    fn read(&self, name: &str) -> io::Result<Option<Mark>> {
        self.0.read(name.into()).map_err(io::Error::other)?.map(read_mark).transpose()
    }

    /// A callback that is interrupted, as by Ctrl-C in Python, returns as if it had run.
    fn write(&self, name: &str, mark: Mark) -> io::Result<()> {
        self.0.write(name.into(), mark.0.to_vec()).map_err(io::Error::other)?;
        let is_kept = self.read(name)? == Some(mark);
        is_kept.then_some(()).ok_or_else(|| io::Error::other("it has not kept what was written"))
    }

    fn lock_folder(&self) -> io::Result<PathBuf> {
        self.0.lock_folder().map(PathBuf::from).map_err(io::Error::other)
    }
}
