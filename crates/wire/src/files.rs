//! Making the names of files durable, for phones and servers alike.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// As on Linux.
const MOST_LINKS: usize = 40;

/// The absolute name that a write to `path` would reach, even if no file has it yet. Make a draft
/// beside that name and rename it there, as a rename to `path` would replace a link itself.
pub fn behind_links(path: &Path) -> io::Result<PathBuf> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..=MOST_LINKS {
        if !path.is_symlink() {
            return Ok(path);
        }
        path = path.with_file_name(fs::read_link(&path)?);
    }
    Err(io::Error::other("its symbolic links lead in a circle"))
}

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

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn links_are_followed_to_a_name_that_need_not_exist() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().join(name);
        fs::create_dir(path("disk")).unwrap();
        for (link, to) in [("first", "disk/second"), ("disk/second", "file"), ("ring", "ring")] {
            symlink(to, path(link)).unwrap();
        }
        for name in ["first", "disk/file"] {
            assert_eq!(behind_links(&path(name)).unwrap(), path("disk/file"));
        }
        assert!(behind_links(&path("ring")).is_err());
    }
}
