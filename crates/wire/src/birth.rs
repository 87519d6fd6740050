//! Telling a file from its copies.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};

/// What a file keeps through writes and renames, and a copy does not get.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Birth {
    /// From the Unix epoch, if the system says.
    time_ns: Option<u128>,
    /// Second best, as a new file can get a deleted one's.
    inode: Option<u64>,
}

impl Birth {
    pub fn of(file: &File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let time = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let time_ns = time.map(|it| it.as_nanos()).or_else(|| kernels_time_ns(file));
        Ok(Self { time_ns, inode: Some(metadata.ino()) })
    }

    pub fn at(time_ns: Option<u128>) -> Self {
        Self { time_ns, inode: None }
    }

    /// Whether both can be one file's.
    pub fn may_be(self, other: Self) -> bool {
        let by_time = self.time_ns.zip(other.time_ns).map(|(ours, theirs)| ours == theirs);
        by_time.or(self.inode.zip(other.inode).map(|(ours, theirs)| ours == theirs)).unwrap_or(true)
    }
}

/// The standard library asks Linux for it only with glibc, and so not on Android or with musl.
#[cfg(any(target_os = "linux", target_os = "android"))]
fn kernels_time_ns(file: &File) -> Option<u128> {
    use rustix::fs::{AtFlags, StatxFlags, statx};

    // Android 10 and earlier kill an app that calls `statx`. None of them came with Linux 5.
    let is_old = || rustix::system::uname().release().to_bytes().first() < Some(&b'5');
    if cfg!(target_os = "android") && is_old() {
        return None;
    }
    let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::BTIME).ok()?;
    let seconds = u128::try_from(found.stx_btime.tv_sec).ok()?;
    let time_ns = seconds * 1_000_000_000 + u128::from(found.stx_btime.tv_nsec);
    (found.stx_mask & StatxFlags::BTIME.bits() != 0).then_some(time_ns)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn kernels_time_ns(_: &File) -> Option<u128> {
    None
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tempfile::TempDir;

    use super::*;

    #[test]
    fn with_no_creation_times_a_copy_is_still_told_from_a_renamed_file() {
        let dir = TempDir::new().unwrap();
        let path = |name| dir.path().join(name);
        let birth = |name| Birth::of(&File::open(path(name)).unwrap()).unwrap();
        fs::write(path("mark"), "").unwrap();
        let first = Birth { time_ns: None, ..birth("mark") };
        fs::copy(path("mark"), path("copy")).unwrap();
        fs::rename(path("mark"), path("renamed")).unwrap();
        assert!(first.may_be(birth("renamed")) && !first.may_be(birth("copy")));
    }

    #[test]
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    fn the_kernel_gives_the_time_that_the_standard_library_does() {
        let file = tempfile::tempfile().unwrap();
        let time = file.metadata().unwrap().created().ok();
        let time_ns = time.map(|it| it.duration_since(UNIX_EPOCH).unwrap().as_nanos());
        assert_eq!(kernels_time_ns(&file), time_ns);
    }
}
