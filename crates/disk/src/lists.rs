//! Checking a keyspace's list of tables, and the tables' ends, before fjall reads them.
//!
//! fjall keeps a checksum of each list but never looks at it, and deletes the tables that a damaged
//! list leaves out. It seeks and allocates as a table's end says before it has checked that end.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fjall::{AbstractTree, Keyspace};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Fault, changed, entries, scrub, unreadable};

/// Lists and tables end with a table of contents and then this many bytes: a magic number, and the
/// checksum, position and length of the contents.
const TRAILER_BYTES: usize = 6 + 16 + 8 + 8;
/// They name a handful of sections.
const MAX_CONTENTS_BYTES: u64 = 4096;

pub(crate) struct Listed {
    path: PathBuf,
    checksum: u128,
}

impl Listed {
    pub fn check_end(&self) -> Result<(), Fault> {
        let contents = File::open(&self.path).and_then(|it| read_contents(&it));
        contents.map(drop).map_err(|cause| unreadable(&self.path, cause))
    }

    pub fn check_whole(self) -> Result<(), Fault> {
        scrub::check_file(self.path, self.checksum)
    }
}

pub(crate) fn has_tables(keyspace: &Path) -> io::Result<bool> {
    Ok(keyspace.is_dir() && !entries(&keyspace.join("tables"))?.is_empty())
}

/// Other files among the tables are left over from a crash, and may be torn.
pub(crate) fn listed_tables(keyspace: &Path) -> Result<Vec<Listed>, Fault> {
    if !keyspace.join("current").exists() {
        // Its making may have been cut short, but then it has no tables.
        return if has_tables(keyspace)? { Err(changed(keyspace)) } else { Ok(Vec::new()) };
    }
    let (number, checksum) = list_in_force(keyspace)?;
    let list = keyspace.join(format!("v{number}"));
    read_list(&list, &checksum, &keyspace.join("tables")).map_err(|cause| unreadable(&list, cause))
}

/// Call it before any change of the tables. After an error fjall may not know that its last list
/// came into force, and would write the next one over it.
pub(crate) fn check_in_step(keyspace: &Keyspace) -> Result<(), Fault> {
    let between_changes = keyspace.tree.get_version_history_lock();
    let (in_force, _) = list_in_force(keyspace.path())?;
    drop(between_changes);
    if in_force <= keyspace.tree.current_version().id() { Ok(()) } else { Err(Fault::Poisoned) }
}

/// Its number and its checksum.
fn list_in_force(keyspace: &Path) -> Result<(u64, Vec<u8>), Fault> {
    let current = keyspace.join("current");
    let bytes = fs::read(&current).map_err(|cause| unreadable(&current, cause))?;
    let (number, checksum) = bytes.split_first_chunk().ok_or_else(|| changed(&current))?;
    Ok((u64::from_le_bytes(*number), checksum.into()))
}

fn read_list(list: &Path, checksum: &[u8], tables: &Path) -> io::Result<Vec<Listed>> {
    let bytes = fs::read(list)?;
    if !checksum.starts_with(&xxh3_128(&bytes).to_le_bytes()) {
        return Err(ErrorKind::InvalidData.into());
    }
    let start = find_section(&read_contents(&File::open(list)?)?, b"tables")?;
    let (mut fields, mut listed) = (Fields(&bytes), Vec::new());
    fields.take(start)?;
    for _level in 0..fields.number::<1>()? {
        for _run in 0..fields.number::<1>()? {
            for _table in 0..fields.number::<4>()? {
                let path = tables.join(fields.number::<8>()?.to_string());
                let (_checksum_kind, checksum) = (fields.take(1)?, fields.number::<16>()?);
                let _first_sequence = fields.take(8)?;
                listed.push(Listed { path, checksum });
            }
        }
    }
    Ok(listed)
}

fn read_contents(file: &File) -> io::Result<Vec<u8>> {
    let end = file.metadata()?.len().checked_sub(TRAILER_BYTES as u64);
    let (end, mut trailer) = (end.ok_or(ErrorKind::InvalidData)?, [0; TRAILER_BYTES]);
    file.read_exact_at(&mut trailer, end)?;
    let mut fields = Fields(&trailer[6..]);
    let (checksum, start) = (fields.number::<16>()?, fields.number::<8>()? as u64);
    let length = end.checked_sub(start).filter(|&it| it <= MAX_CONTENTS_BYTES);
    let mut contents = vec![0; length.ok_or(ErrorKind::InvalidData)? as usize];
    file.read_exact_at(&mut contents, start)?;
    if xxh3_128(&contents) == checksum { Ok(contents) } else { Err(ErrorKind::InvalidData.into()) }
}

fn find_section(contents: &[u8], name: &[u8]) -> io::Result<u128> {
    let mut fields = Fields(contents);
    let _magic_and_count = fields.take(8)?;
    loop {
        let (start, _length) = (fields.number::<8>()?, fields.take(8)?);
        let name_bytes = fields.number::<2>()?;
        if fields.take(name_bytes)? == name {
            return Ok(start);
        }
    }
}

struct Fields<'a>(&'a [u8]);

impl<'a> Fields<'a> {
    fn take(&mut self, count: u128) -> io::Result<&'a [u8]> {
        Ok(self.0.split_off(..count as usize).ok_or(ErrorKind::UnexpectedEof)?)
    }

    /// Of so many bytes, the lowest first.
    fn number<const BYTES: u128>(&mut self) -> io::Result<u128> {
        Ok(self.take(BYTES)?.iter().rfold(0, |number, &byte| number << 8 | u128::from(byte)))
    }
}
