//! Making the names of files durable, for phones and servers alike.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Makes durable what `folder` lists, and its own name and those of the folders above it.
pub fn sync_path(folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    let device = folder.metadata()?.dev();
    for above in folder.ancestors() {
        match File::open(above) {
            Ok(it) if it.metadata()?.dev() == device => it.sync_all()?,
            Err(cause) if cause.kind() != ErrorKind::PermissionDenied => return Err(cause),
            // This process has made nothing there.
            _ => break,
        }
    }
    Ok(())
}
