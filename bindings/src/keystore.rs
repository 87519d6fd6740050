//! The app's keystore, which holds the marks that tell a wallet's file from its copies.

use std::cell::Cell;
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

thread_local! {
    static IS_RUNNING: Cell<bool> = const { Cell::new(false) };
}

/// Python runs signal handlers and finalizers within a callback, so even a keystore that calls no
/// wallet can lead back into one.
pub fn is_running_on_this_thread() -> bool {
    IS_RUNNING.get()
}

struct Running;

impl Drop for Running {
    fn drop(&mut self) {
        IS_RUNNING.set(false);
    }
}

struct AppKeystore(Arc<dyn Keystore>);

impl AppKeystore {
    fn call<T>(
        &self,
        call: impl FnOnce(&dyn Keystore) -> Result<T, KeystoreError>,
    ) -> io::Result<T> {
        IS_RUNNING.set(true);
        let _running = Running;
        call(&*self.0).map_err(io::Error::other)
    }
}

pub fn adapt(keystore: Arc<dyn Keystore>) -> Arc<dyn phone::Keystore> {
    Arc::new(AppKeystore(keystore))
}

impl phone::Keystore for AppKeystore {
    fn read(&self, name: &str) -> io::Result<Option<Mark>> {
        self.call(|it| it.read(name.into()))?.map(read_mark).transpose()
    }

    /// A callback that is interrupted, as by Ctrl-C in Python, returns as if it had run.
    fn write(&self, name: &str, mark: Mark) -> io::Result<()> {
        self.call(|it| it.write(name.into(), mark.0.to_vec()))?;
        let is_kept = self.read(name)? == Some(mark);
        is_kept.then_some(()).ok_or_else(|| io::Error::other("it has not kept what was written"))
    }

    fn lock_folder(&self) -> io::Result<PathBuf> {
        self.call(|it| it.lock_folder()).map(PathBuf::from)
    }
}
