//! Reading a table that may be damaged anywhere.
//!
//! Each block has a checksum of its own. So where the table's index or end is gone, or a block is,
//! a pass over the file finds every block that is still whole.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::ops::Bound::{Excluded, Included};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use fjall::Slice;
use lsm_tree::coding::Decode;
use lsm_tree::table::block::{BlockType, Header};
use lsm_tree::table::{Block, BlockHandle, BlockOffset, DataBlock};
use lsm_tree::{CompressionType, InternalValue, Table};

use crate::lists::Listed;
use crate::{EIO, Fault, unless_damaged};

const PAGE_BYTES: usize = 4096;

pub(crate) type Entries = Box<dyn Iterator<Item = lsm_tree::Result<InternalValue>> + Send>;

pub(crate) struct SpoiledTable {
    listed: Listed,
    /// Unless its end or its index cannot be read.
    opened: Option<Table>,
    /// Looked for when a read first meets damage.
    whole_blocks: OnceLock<Vec<WholeBlock>>,
}

struct WholeBlock {
    first_key: Vec<u8>,
    last_key: Vec<u8>,
    handle: BlockHandle,
    compression: CompressionType,
}

/// Fails at the first damage.
pub(crate) fn scan(table: &Table, keys: &Range<Vec<u8>>) -> Option<Entries> {
    let bounds = (Included(&keys.start[..]), Excluded(&keys.end[..]));
    let keys = Slice::from(&keys.start[..])..Slice::from(&keys.end[..]);
    let overlaps = table.metadata.key_range.overlaps_with_bounds(&bounds);
    overlaps.then(|| Box::new(table.range(keys)) as Entries)
}

impl SpoiledTable {
    pub fn new(listed: Listed, opened: Option<Table>) -> Self {
        Self { listed, opened, whole_blocks: OnceLock::new() }
    }

    /// Passes over damage.
    pub fn scan(self: &Arc<Self>, keys: &Range<Vec<u8>>) -> Option<Entries> {
        let Some(table) = self.opened.as_ref().filter(|_| self.whole_blocks.get().is_none()) else {
            return Some(self.scan_whole_blocks(keys.clone()));
        };
        let (mut entries, this, mut unread) = (scan(table, keys)?, self.clone(), keys.clone());
        Some(Box::new(std::iter::from_fn(move || match entries.next()? {
            Ok(entry) => {
                unread.start = [&entry.key.user_key[..], &[0]].concat();
                Some(Ok(entry))
            }
            Err(_) => {
                entries = this.scan_whole_blocks(unread.clone());
                entries.next()
            }
        })))
    }

    fn scan_whole_blocks(self: &Arc<Self>, keys: Range<Vec<u8>>) -> Entries {
        let blocks = match self.whole_blocks() {
            Ok(blocks) => blocks,
            Err(refusal) => return Box::new([Err(refusal.into())].into_iter()),
        };
        let places = blocks.partition_point(|it| it.last_key < keys.start)
            ..blocks.partition_point(|it| it.first_key < keys.end);
        let this = self.clone();
        Box::new(places.flat_map(move |place| match this.read_block(place) {
            Ok(mut entries) => {
                entries.retain(|it| (&keys.start[..]..&keys.end[..]).contains(&&*it.key.user_key));
                entries.into_iter().map(Ok).collect()
            }
            Err(refusal) => vec![Err(refusal.into())],
        }))
    }

    fn whole_blocks(&self) -> io::Result<&[WholeBlock]> {
        if let Some(blocks) = self.whole_blocks.get() {
            return Ok(blocks);
        }
        let found = find_whole_blocks(&readable_bytes(self.listed.path())?);
        Ok(self.whole_blocks.get_or_init(|| found))
    }

    fn read_block(&self, place: usize) -> io::Result<Vec<InternalValue>> {
        let WholeBlock { handle, compression, .. } = self.whole_blocks()?[place];
        let read = || Ok(Block::from_file(&File::open(self.listed.path())?, handle, compression)?);
        let block = match unless_damaged(read().map_err(|it: fjall::Error| it.into())) {
            Err(Fault::Io(refusal)) => return Err(refusal),
            block => block.ok().flatten(),
        };
        let mut entries = block.map(entries_of).unwrap_or_default();
        entries.iter_mut().for_each(|it| it.key.seqno += self.listed.first_sequence());
        Ok(entries)
    }
}

fn entries_of(block: Block) -> Vec<InternalValue> {
    let block = DataBlock::new(block);
    let bytes = block.as_slice();
    let entries = block.iter().map(|entry| {
        let [prefix, rest, value] = [entry.prefix, Some(entry.key), entry.value]
            .map(|part| part.map_or(&[][..], |it| &bytes[it.0..it.1]));
        let key = [prefix, rest].concat();
        InternalValue::from_components(key, value, entry.seqno, entry.value_type)
    });
    entries.collect()
}

fn find_whole_blocks(table: &[u8]) -> Vec<WholeBlock> {
    let (mut blocks, mut at) = (Vec::new(), 0);
    while at < table.len() {
        let Ok(header) = Header::decode_from(&mut &table[at..]) else {
            at += 1;
            continue;
        };
        let length = Header::serialized_len() + header.data_length as usize;
        let compression = match header.data_length == header.uncompressed_length {
            true => CompressionType::None,
            false => CompressionType::Lz4,
        };
        if header.block_type == BlockType::Data
            && let Some(mut bytes) = table.get(at..at + length)
            && let Ok(entries) = Block::from_reader(&mut bytes, compression).map(entries_of)
            && let Some((first, last)) = entries.first().zip(entries.last())
        {
            let [first_key, last_key] = [first, last].map(|it| it.key.user_key.to_vec());
            let handle = BlockHandle::new(BlockOffset(at as u64), length as u32);
            blocks.push(WholeBlock { first_key, last_key, handle, compression });
        }
        at += length;
    }
    blocks
}

/// With zeros where the disk can no longer read it. A file that is lost is empty.
pub(crate) fn readable_bytes(path: &Path) -> io::Result<Vec<u8>> {
    let is_bad = |cause: &io::Error| cause.raw_os_error() == Some(EIO);
    let file = match File::open(path) {
        Err(cause) if cause.kind() == ErrorKind::NotFound || is_bad(&cause) => return Ok(vec![]),
        file => file?,
    };
    let mut bytes = vec![0; file.metadata()?.len() as usize];
    for (page, at) in bytes.chunks_mut(PAGE_BYTES).zip((0..).step_by(PAGE_BYTES)) {
        file.read_exact_at(page, at).or_else(|it| if is_bad(&it) { Ok(()) } else { Err(it) })?;
    }
    Ok(bytes)
}
