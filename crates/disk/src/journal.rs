//! The writes in one of fjall's journals. fjall has no reader that leaves the file as it is.

use std::fs;
use std::path::Path;

use fjall::SeqNo;
use xxhash_rust::xxh3::xxh3_64;

use crate::opening::TRAILER;
use crate::{Fault, changed, journals};

const START: u8 = 1;
const ITEM: u8 = 2;
const END: u8 = 3;
/// No store makes so many writes, and fjall panics if it counts on from twice as many.
const SEQUENCE_LIMIT: SeqNo = 1 << 62;

/// Refuses journals whose writes are not numbered in order. No checksum covers those numbers, and
/// a changed one makes fjall prefer an old value to a later one.
pub fn check_journals_order(store: &Path) -> Result<(), Fault> {
    let (mut paths, mut least) = (journals(store)?, 0);
    paths.sort_by_key(|path| path.file_stem()?.to_str()?.parse::<u64>().ok());
    for path in paths {
        let bytes = fs::read(&path)?;
        let mut rest = &bytes[..];
        while let Some(sequence) = read_write(&mut rest) {
            if !(least..SEQUENCE_LIMIT).contains(&sequence) {
                return Err(changed(&path));
            }
            least = sequence + 1;
        }
    }
    Ok(())
}

/// The next write's number, if it is whole. For a store that never clears a keyspace.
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
