//! A record of the log, laid out in sectors.
//!
//! A disk writes each sector whole or not at all, and each has a checksum and its record's number.
//! So a record that a power cut has torn has sectors that are sound but old, and a damaged one has
//! sectors that are unsound. No stored byte can pass for the start of a record either.

use xxhash_rust::xxh3::xxh3_64;

pub const SECTOR_BYTES: usize = 512;
/// A record fills whole blocks, so that no write touches a block that holds an earlier one.
pub const BLOCK_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 4;
const SECTOR_HEAD_BYTES: usize = CHECKSUM_BYTES + 8;
const SECTOR_ROOM: usize = SECTOR_BYTES - SECTOR_HEAD_BYTES;
/// The contents' length and checksum. That tells apart two torn attempts at one number.
const RECORD_HEAD_BYTES: usize = 4 + 8;

pub enum Sector<'a> {
    /// Never written.
    Blank,
    Of {
        number: u64,
        room: &'a [u8],
    },
    Unsound,
}

impl<'a> Sector<'a> {
    pub fn read(bytes: &'a [u8; SECTOR_BYTES]) -> Self {
        let (stored, checked) = bytes.split_at(CHECKSUM_BYTES);
        match checked.split_first_chunk() {
            _ if *bytes == [0; SECTOR_BYTES] => Self::Blank,
            Some((number, room)) if stored == checksum(checked) => {
                Self::Of { number: u64::from_le_bytes(*number), room }
            }
            _ => Self::Unsound,
        }
    }

    pub fn all(bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        bytes.as_chunks().0.iter().map(Self::read)
    }

    pub fn room(&self) -> &'a [u8] {
        if let Self::Of { room, .. } = self { room } else { &[] }
    }

    pub fn number(&self) -> Option<u64> {
        if let Self::Of { number, .. } = self { Some(*number) } else { None }
    }
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

fn record_bytes(contents_bytes: usize) -> usize {
    let sectors = (RECORD_HEAD_BYTES + contents_bytes).div_ceil(SECTOR_ROOM);
    (sectors * SECTOR_BYTES).next_multiple_of(BLOCK_BYTES)
}

pub fn encode(number: u64, contents: &[u8]) -> Vec<u8> {
    let length = u32::try_from(contents.len()).expect("a batch is far smaller");
    let (first, rest) = contents.split_at(contents.len().min(SECTOR_ROOM - RECORD_HEAD_BYTES));
    let first = [&length.to_le_bytes()[..], &xxh3_64(contents).to_le_bytes(), first].concat();
    let mut parts = std::iter::once(&first[..]).chain(rest.chunks(SECTOR_ROOM));
    let mut record = vec![0; record_bytes(contents.len())];
    for sector in record.chunks_mut(SECTOR_BYTES) {
        let part = parts.next().unwrap_or_default();
        sector[CHECKSUM_BYTES..SECTOR_HEAD_BYTES].copy_from_slice(&number.to_le_bytes());
        sector[SECTOR_HEAD_BYTES..][..part.len()].copy_from_slice(part);
        let (stored, checked) = sector.split_at_mut(CHECKSUM_BYTES);
        stored.copy_from_slice(&checksum(checked));
    }
    record
}

pub enum Found {
    Whole {
        contents: Vec<u8>,
        bytes: usize,
    },
    /// Its write never ended, so nobody was told of it.
    Unwritten,
    /// It was written, and has changed since.
    Damaged,
}

/// Looks for the record with this number at the start of `bytes`.
pub fn decode(number: u64, bytes: &[u8]) -> Found {
    let (mut joined, mut is_sound) = (Vec::new(), true);
    let (mut sectors, mut length) = (Sector::all(bytes), BLOCK_BYTES);
    for at in (0..).step_by(SECTOR_BYTES) {
        if at == length {
            break;
        }
        match sectors.next() {
            Some(Sector::Of { number: found, room }) if found == number => {
                joined.extend_from_slice(room);
                if let (0, Some(head)) = (at, room.first_chunk()) {
                    length = record_bytes(u32::from_le_bytes(*head) as usize);
                }
            }
            Some(Sector::Unsound) => is_sound = false,
            _ => return Found::Unwritten,
        }
    }
    if !is_sound {
        return if joined.is_empty() { Found::Unwritten } else { Found::Damaged };
    }
    let (head, rest) = joined.split_at(RECORD_HEAD_BYTES);
    let (contents_bytes, stored) = head.split_first_chunk().expect("it is longer");
    let contents = &rest[..u32::from_le_bytes(*contents_bytes) as usize];
    if stored == xxh3_64(contents).to_le_bytes() {
        Found::Whole { contents: contents.to_vec(), bytes: length }
    } else {
        Found::Unwritten
    }
}
