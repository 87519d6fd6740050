//! Rereading a store's files a little at a time, so that damage is found before the data is needed.
//!
//! Whole files are read, as a scan of the keys would miss indexes, filters and replaced values, and
//! be served from fjall's cache. A compaction or a restart fails on any of those.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use fjall::{AbstractTree, Keyspace};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{Fault, changed, journals};

const CHUNK_BYTES: usize = 64 << 10;
/// What a disk says of a sector that it can no longer read.
const EIO: i32 = 5;

pub struct Scrub {
    journal_folder: Option<PathBuf>,
    keyspaces: Vec<Keyspace>,
    /// What is left of this pass.
    unread: Vec<Source>,
    reading: Option<Reading>,
    /// fjall's own checks of a journal come with its replay. But it only grows, so what it held when
    /// it was last read must still be there.
    journals: BTreeMap<PathBuf, Prefix>,
}

enum Source {
    Table { keyspace: usize, id: u64 },
    Journal(PathBuf),
}

#[derive(Clone, Copy, Default)]
struct Prefix {
    bytes: u64,
    checksum: u128,
}

struct Reading {
    path: PathBuf,
    file: File,
    known: Prefix,
    is_journal: bool,
    at: u64,
    hasher: Box<Xxh3Default>,
}

impl Scrub {
    pub fn of_tables(keyspaces: Vec<Keyspace>) -> Self {
        let (unread, journals) = Default::default();
        Self { journal_folder: None, keyspaces, unread, reading: None, journals }
    }

    pub fn with_journals(self, store: &Path) -> Self {
        Self { journal_folder: Some(store.into()), ..self }
    }

    /// Reads about `bytes`, or to the end of the pass.
    pub fn step(&mut self, bytes: u64) -> Result<(), Fault> {
        if self.reading.is_none() && self.unread.is_empty() {
            self.begin_pass()?;
        }
        let mut buffer = vec![0; CHUNK_BYTES];
        for _ in 0..bytes.div_ceil(CHUNK_BYTES as u64) {
            let Some(mut reading) = self.next_reading()? else { break };
            let has_more = reading.advance(&mut buffer).map_err(|cause| match cause.kind() {
                ErrorKind::InvalidData | ErrorKind::UnexpectedEof => changed(&reading.path),
                _ if cause.raw_os_error() == Some(EIO) => {
                    Fault::Damaged(format!("{}: {cause}", reading.path.display()))
                }
                _ => cause.into(),
            })?;
            if has_more {
                self.reading = Some(reading);
            } else if reading.is_journal {
                let read = Prefix { bytes: reading.at, checksum: reading.hasher.digest128() };
                self.journals.insert(reading.path, read);
            }
        }
        Ok(())
    }

    pub fn whole_pass(&mut self) -> Result<(), Fault> {
        (self.unread, self.reading) = (Vec::new(), None);
        self.step(u64::MAX)
    }

    fn begin_pass(&mut self) -> io::Result<()> {
        let present = self.journal_folder.as_deref().map_or(Ok(Vec::new()), journals)?;
        self.journals.retain(|path, _| present.contains(path));
        self.unread.extend(present.into_iter().map(Source::Journal));
        for (keyspace, owner) in self.keyspaces.iter().enumerate() {
            let version = owner.tree.current_version();
            let tables = version.iter_tables().map(|it| Source::Table { keyspace, id: it.id() });
            self.unread.extend(tables);
        }
        Ok(())
    }

    /// Skips the files that fjall has finished with meanwhile.
    fn next_reading(&mut self) -> io::Result<Option<Reading>> {
        while self.reading.is_none()
            && let Some(source) = self.unread.pop()
        {
            self.reading = match source {
                Source::Table { keyspace, id } => {
                    // Its tables are not deleted while it is held.
                    let version = self.keyspaces[keyspace].tree.current_version();
                    let Some(table) = version.iter_tables().find(|it| it.id() == id) else {
                        continue;
                    };
                    let file = File::open(&*table.path)?;
                    let (bytes, checksum) = (file.metadata()?.len(), table.checksum().into_u128());
                    Some(Reading::new(&table.path, file, Prefix { bytes, checksum }, false))
                }
                Source::Journal(path) => match File::open(&path) {
                    Err(error) if error.kind() == ErrorKind::NotFound => None,
                    file => {
                        let known = self.journals.get(&path).copied().unwrap_or_default();
                        Some(Reading::new(&path, file?, known, true))
                    }
                },
            };
        }
        Ok(self.reading.take())
    }
}

impl Reading {
    fn new(path: &Path, file: File, known: Prefix, is_journal: bool) -> Self {
        Self { path: path.into(), file, known, is_journal, at: 0, hasher: Box::default() }
    }

    /// Reads one chunk, and tells whether to go on.
    fn advance(&mut self, buffer: &mut [u8]) -> io::Result<bool> {
        let is_known = self.at < self.known.bytes || !self.is_journal;
        let length = if is_known {
            (self.known.bytes - self.at).min(buffer.len() as u64) as usize
        } else {
            // It has room, in zeros, for writes to come. What lies before a written byte is final,
            // but only in a read that begins after that byte was seen.
            let seen = self.file.read_at(buffer, self.at)?;
            buffer[..seen].iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)
        };
        self.file.read_exact_at(&mut buffer[..length], self.at)?;
        self.hasher.update(&buffer[..length]);
        self.at += length as u64;
        let is_at_checksum = is_known && self.at == self.known.bytes;
        if is_at_checksum && self.hasher.digest128() != self.known.checksum {
            return Err(ErrorKind::InvalidData.into());
        }
        Ok(if self.is_journal { length > 0 } else { !is_at_checksum })
    }
}
