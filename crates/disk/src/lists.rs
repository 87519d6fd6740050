//! Checking a keyspace's list of tables, and the tables' ends, before fjall reads them.
//!
//! fjall keeps a checksum of each list but never looks at it, and deletes the tables that a damaged
//! list leaves out. It seeks and allocates as a table's end says before it has checked that end.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fjall::{AbstractTree, Keyspace};
use lsm_tree::{Cache, Checksum, DescriptorTable, Table};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Fault, changed, entries, scrub, unreadable};

/// Lists and tables end with a table of contents and then this many bytes: a magic number, and the
/// checksum, position and length of the contents.
const TRAILER_BYTES: usize = 6 + 16 + 8 + 8;
/// They name a handful of sections.
const MAX_CONTENTS_BYTES: u64 = 4096;
/// The kind of a checksum.
const XXH3: u8 = 0;

#[derive(Clone)]
pub(crate) struct Listed {
    path: PathBuf,
    checksum: u128,
    first_sequence: u64,
}

impl Listed {
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn first_sequence(&self) -> u64 {
        self.first_sequence
    }

    pub fn check_end(&self) -> Result<(), Fault> {
        let contents = File::open(&self.path).and_then(|it| read_contents(&it));
        contents.map(drop).map_err(|cause| unreadable(&self.path, cause))
    }

    pub fn check_whole(self) -> Result<(), Fault> {
        scrub::check_file(self.path, self.checksum)
    }

    /// Without fjall.
    pub fn open(
        self,
        keyspace_id: u64,
        cache: &Arc<Cache>,
        files: &Arc<DescriptorTable>,
    ) -> Result<Table, Fault> {
        self.check_end()?;
        let Self { path, checksum, first_sequence } = self;
        let (checksum, cache, files) =
            (Checksum::from_raw(checksum), cache.clone(), Some(files.clone()));
        let table =
            Table::recover(path, checksum, first_sequence, keyspace_id, cache, files, false, false);
        Ok(table.map_err(fjall::Error::from)?)
    }
}

/// For want of a list. Some may have been replaced, or never finished.
pub(crate) fn all_tables(keyspace: &Path) -> io::Result<Vec<Listed>> {
    let paths = entries(&keyspace.join("tables"))?.into_iter();
    Ok(paths.map(|path| Listed { path, checksum: 0, first_sequence: 0 }).collect())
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
    if !list.exists() && !has_tables(keyspace)? {
        // So may its deletion. If it is in use, fjall misses the list.
        return Ok(Vec::new());
    }
    read_list(&list, &checksum, &keyspace.join("tables")).map_err(|cause| unreadable(&list, cause))
}

/// Whether fjall knows the list that is in force. Call it inside the gate.
pub(crate) fn check_in_step(keyspace: &Keyspace) -> Result<(), Fault> {
    let (in_force, _) = list_in_force(keyspace.path())?;
    if in_force <= keyspace.tree.current_version().id() { Ok(()) } else { Err(Fault::Poisoned) }
}

/// Puts the list that fjall knows back in force, whose tables are all still there. Call it inside the gate.
pub(crate) fn take_back(keyspace: &Keyspace) -> Result<(), Fault> {
    let (folder, known) = (keyspace.path(), keyspace.tree.current_version());
    let (list, tables) = (folder.join(format!("v{}", known.id())), folder.join("tables"));
    let checksum = xxh3_128(&fs::read(&list)?).to_le_bytes();
    // Its first checksum may be gone, and a new one would make any change pass.
    let listed = read_list(&list, &checksum, &tables)?.into_iter();
    let expected = known.iter_tables().map(|table| {
        (tables.join(table.id().to_string()), table.checksum().into_u128(), table.global_seqno())
    });
    if !listed.map(|it| (it.path, it.checksum, it.first_sequence)).eq(expected) {
        return Err(changed(&list));
    }
    let current = [&known.id().to_le_bytes()[..], &checksum, &[XXH3]].concat();
    Ok(lsm_tree::file::rewrite_atomic(&folder.join("current"), &current)?)
}

/// Of a compaction that has ended early. Call it inside the gate, while no other can run.
pub(crate) fn remove_unlisted(keyspace: &Keyspace, first_id: u64) -> io::Result<()> {
    let version = keyspace.tree.current_version();
    let ids = first_id..keyspace.tree.next_table_id();
    let unlisted = ids.filter(|&id| version.iter_tables().all(|table| table.id() != id));
    let paths = unlisted.map(|id| keyspace.path().join(format!("tables/{id}")));
    paths.filter(|path| path.exists()).try_for_each(fs::remove_file)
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
                let first_sequence = fields.number::<8>()? as u64;
                listed.push(Listed { path, checksum, first_sequence });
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
