//! A want of descriptors says nothing of the disk, so saves and compactions wait for it to pass.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::io::Errno;

use crate::Fault;

/// More than a save and its compaction usually have open at once.
const NEEDED: usize = 8;

pub(crate) fn check(folder: &Path) -> Result<(), Fault> {
    Ok((0..NEEDED).map(|_| File::open(folder)).collect::<io::Result<Vec<_>>>().map(drop)?)
}

pub(crate) fn are_lacking(fault: &Fault) -> bool {
    matches!(fault, Fault::Io(cause) if lacks_descriptors(cause))
}

pub fn lacks_descriptors(cause: &io::Error) -> bool {
    matches!(Errno::from_io_error(cause), Some(Errno::MFILE | Errno::NFILE))
}
