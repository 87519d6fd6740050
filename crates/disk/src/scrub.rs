//! Rereading a store's tables a little at a time, so that damage is found before the data is needed.
//!
//! Whole files are read, as a scan of the keys would miss indexes, filters and replaced values, and
//! be served from fjall's cache. A compaction or a restart fails on any of those.

use std::fs::File;
use std::io::Read;
use std::path::PathBuf;

use fjall::{AbstractTree, Keyspace};
use xxhash_rust::xxh3::Xxh3Default;

use crate::{Fault, changed, unreadable};

const CHUNK_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Scrub {
    keyspaces: Vec<Keyspace>,
    /// What is left of this pass: each table's keyspace and id.
    unread: Vec<(usize, u64)>,
    reading: Option<Reading>,
}

struct Reading {
    path: PathBuf,
    file: File,
    checksum: u128,
    hasher: Box<Xxh3Default>,
}

impl Scrub {
    pub(crate) fn of_tables(keyspaces: Vec<Keyspace>) -> Self {
        Self { keyspaces, unread: Vec::new(), reading: None }
    }

    /// Reads about `bytes`, or to the end of the pass.
    pub fn step(&mut self, bytes: u64) -> Result<(), Fault> {
        if self.reading.is_none() && self.unread.is_empty() {
            self.begin_pass();
        }
        let mut buffer = vec![0; CHUNK_BYTES];
        for _ in 0..bytes.div_ceil(CHUNK_BYTES as u64) {
            let Some(mut reading) = self.next_reading()? else { break };
            if reading.advance(&mut buffer)? {
                self.reading = Some(reading);
            }
        }
        Ok(())
    }

    pub fn whole_pass(&mut self) -> Result<(), Fault> {
        (self.unread, self.reading) = (Vec::new(), None);
        self.step(u64::MAX)
    }

    fn begin_pass(&mut self) {
        for (keyspace, owner) in self.keyspaces.iter().enumerate() {
            let version = owner.tree.current_version();
            self.unread.extend(version.iter_tables().map(|table| (keyspace, table.id())));
        }
    }

    /// Skips the tables that fjall has finished with meanwhile.
    fn next_reading(&mut self) -> Result<Option<Reading>, Fault> {
        while self.reading.is_none()
            && let Some((keyspace, id)) = self.unread.pop()
        {
            // Its tables are not deleted while it is held.
            let version = self.keyspaces[keyspace].tree.current_version();
            if let Some(table) = version.iter_tables().find(|it| it.id() == id) {
                let (path, checksum) = (table.path.to_path_buf(), table.checksum().into_u128());
                // After a want of descriptors, the next step tries it again.
                let opened = Reading::open(path, checksum);
                self.reading = Some(opened.inspect_err(|_| self.unread.push((keyspace, id)))?);
            }
        }
        Ok(self.reading.take())
    }
}

pub(crate) fn check_file(path: PathBuf, checksum: u128) -> Result<(), Fault> {
    let (mut reading, mut buffer) = (Reading::open(path, checksum)?, vec![0; CHUNK_BYTES]);
    while reading.advance(&mut buffer)? {}
    Ok(())
}

impl Reading {
    fn open(path: PathBuf, checksum: u128) -> Result<Self, Fault> {
        let file = File::open(&path).map_err(|cause| unreadable(&path, cause))?;
        Ok(Self { path, file, checksum, hasher: Box::default() })
    }

    /// Reads one chunk, and tells whether to go on.
    fn advance(&mut self, buffer: &mut [u8]) -> Result<bool, Fault> {
        let length = self.file.read(buffer).map_err(|cause| unreadable(&self.path, cause))?;
        self.hasher.update(&buffer[..length]);
        if length == 0 && self.hasher.digest128() != self.checksum {
            return Err(changed(&self.path));
        }
        Ok(length > 0)
    }
}
