//! The writes in one of fjall's journals. fjall has no reader that leaves the file as it is.

use fjall::SeqNo;
use xxhash_rust::xxh3::xxh3_64;

use crate::opening::TRAILER;

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;

pub struct JournalWrite {
    /// The checksum does not cover it.
    pub sequence: SeqNo,
    /// The place of the byte after its last.
    pub end: usize,
}

/// Up to the first that is not whole. For a store that never clears a keyspace.
pub fn whole_writes(journal: &[u8]) -> impl Iterator<Item = JournalWrite> {
    let mut rest = journal;
    std::iter::from_fn(move || {
        let sequence = read_write(&mut rest)?;
        Some(JournalWrite { sequence, end: journal.len() - rest.len() })
    })
    .fuse()
}

fn read_write(rest: &mut &[u8]) -> Option<SeqNo> {
    let [START] = take(rest)? else { return None };
    let (count, sequence) = (u32::from_le_bytes(take(rest)?), u64::from_le_bytes(take(rest)?));
    let items = *rest;
    (0..count).try_for_each(|_| skip_item(rest))?;
    let checksum = xxh3_64(&items[..items.len() - rest.len()]).to_le_bytes();
    *rest = rest.strip_prefix(&[END])?.strip_prefix(&checksum)?.strip_prefix(TRAILER)?;
    Some(sequence)
}

fn skip_item(rest: &mut &[u8]) -> Option<()> {
    let [ITEM, _kind, compression] = take(rest)? else { return None };
    let (_keyspace, key_bytes) = (take::<8>(rest)?, u16::from_le_bytes(take(rest)?));
    let (_plain_bytes, value_bytes) = (take::<4>(rest)?, u32::from_le_bytes(take(rest)?));
    rest.split_off(..key_bytes.into())?;
    let value = rest.split_off(..value_bytes as usize)?;
    // No compressed value begins so. A blank sector has cut its length, and what follows is its own text.
    (compression == 0 || value.first()? != &0).then_some(())
}

fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
    rest.split_off(..N)?.try_into().ok()
}
