use std::path::{Path, PathBuf};

use tallyfern_disk::Fault;

/// Why a replica cannot start or go on. Each message says what to do.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("bad replica configuration: {0}")]
    Config(String),
    #[error("the replica's address is unusable: {0}")]
    Listen(tallyfern_net::ListenError),
    #[error("another process is using {}: stop it, or choose another data folder", .0.display())]
    Locked(PathBuf),
    #[error("the data folder belongs to {0}: check the data folder and the configuration")]
    Foreign(String),
    #[error(
        "the data folder has format version {found}, and this release reads version {supported}: \
         run the release that wrote it"
    )]
    Version { found: u8, supported: u8 },
    #[error("the data folder is damaged ({0})")]
    Damaged(String),
    #[error(
        "{0} damaged stores have been set aside already: replace the disk, or delete the folders \
         `damaged-*` in the data folder"
    )]
    DamagedAgain(usize),
    #[error("storage failed ({0}): check the disk's space, permissions and health, then restart")]
    Io(std::io::Error),
    #[error(
        "a background flush or compaction failed: check the disk's space and health, then restart"
    )]
    Compaction,
}

// Not `#[from]`: the message has the cause, and a chain of sources would print it again.
impl From<tallyfern_net::ListenError> for Error {
    fn from(cause: tallyfern_net::ListenError) -> Self {
        Self::Listen(cause)
    }
}

impl From<std::io::Error> for Error {
    fn from(cause: std::io::Error) -> Self {
        Self::Io(cause)
    }
}

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        Self::in_folder(fault, "the data folder".as_ref())
    }
}

impl From<fjall::Error> for Error {
    fn from(error: fjall::Error) -> Self {
        Fault::from(error).into()
    }
}

impl Error {
    pub(crate) fn in_folder(fault: Fault, folder: &Path) -> Self {
        match fault {
            Fault::Locked => Self::Locked(folder.into()),
            Fault::Poisoned => Self::Compaction,
            Fault::Io(cause) => Self::Io(cause),
            Fault::Damaged(cause) => Self::Damaged(cause),
            Fault::Version { found, supported } => Self::Version { found, supported },
        }
    }

    pub(crate) fn damaged(cause: impl ToString) -> Self {
        Self::Damaged(cause.to_string())
    }
}
