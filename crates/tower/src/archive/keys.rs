//! Where everything lies in the store.

use std::ops::Range;

use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::envelope::RecordKind;
use tallyfern_wire::{Height, StateNumber, Tag};

use super::ShelfName;
use crate::store::{BULK_PREFIX, Result, StoreError};

/// → `Totals`, behind the version of the whole format.
pub(super) const TOTALS: &[u8] = b"T";
/// Tag, uploader → `Shelf`.
const SHELF: u8 = b'S';
/// Shelf id, state → the record's bytes.
const PENALTY: u8 = BULK_PREFIX;
/// Shelf id, state → the deadline and the record's bytes.
const CLAIM: u8 = b'C';
/// Tag → `Spent`, for ever.
const SPENT: u8 = b'X';
/// Height, tag → the commitment, if it is one, until the channel is buried.
const CLOSING: u8 = b'H';

/// A commitment has room for 48 bits of its state number.
pub(super) const STATE_LIMIT: StateNumber = 1 << 48;
/// Any claim kind, for where the deadline plays no part.
pub(crate) const CLAIMS: RecordKind = RecordKind::Claim { deadline: 0 };

pub(super) fn shelf(name: &ShelfName) -> Vec<u8> {
    [&[SHELF][..], &name.tag.0, &name.uploader.0].concat()
}

pub(super) fn shelves_of(tag: &Tag) -> Range<Vec<u8>> {
    let prefix = [&[SHELF][..], &tag.0].concat();
    prefix.clone()..end_of(&prefix)
}

pub(super) fn shelves_after(name: Option<&ShelfName>) -> Range<Vec<u8>> {
    name.map_or(vec![SHELF], |name| [shelf(name), vec![0]].concat())..end_of(&[SHELF])
}

pub(super) fn shelf_name(key: &[u8]) -> Result<ShelfName> {
    Ok(ShelfName { tag: Tag(field(key, 1)?), uploader: DhPublic(field(key, 17)?) })
}

/// Twelve bytes, since each costs a tower 2 GB a year.
pub(crate) fn record(shelf_id: u64, kind: RecordKind, state: StateNumber) -> Vec<u8> {
    let prefix = if kind == RecordKind::Penalty { PENALTY } else { CLAIM };
    [&[prefix][..], &shelf_id.to_be_bytes()[3..], &state.to_be_bytes()[2..]].concat()
}

pub(super) fn records_from(shelf_id: u64, kind: RecordKind, from: StateNumber) -> Range<Vec<u8>> {
    record(shelf_id, kind, from.min(STATE_LIMIT - 1))..record(shelf_id + 1, kind, 0)
}

pub(super) fn record_state(key: &[u8]) -> Result<StateNumber> {
    Ok(u64::from_be_bytes(field(key, 4)?) % STATE_LIMIT)
}

pub(super) fn spent(tag: &Tag) -> Vec<u8> {
    [&[SPENT][..], &tag.0].concat()
}

pub(super) fn closing(height: Height, tag: &Tag) -> Vec<u8> {
    [&[CLOSING][..], &height.to_be_bytes(), &tag.0].concat()
}

pub(super) fn closings_from(height: Height) -> Range<Vec<u8>> {
    closing(height, &Tag([0; 16]))..end_of(&[CLOSING])
}

pub(super) fn closing_place(key: &[u8]) -> Result<(Height, Tag)> {
    Ok((Height::from_be_bytes(field(key, 1)?), Tag(field(key, 5)?)))
}

/// Above every key that begins with `prefix`.
fn end_of(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[u8::MAX; 64]].concat()
}

pub(crate) fn field<const N: usize>(bytes: &[u8], at: usize) -> Result<[u8; N]> {
    let field = bytes.get(at..).and_then(<[u8]>::first_chunk);
    field.copied().ok_or_else(|| StoreError::Damaged("an entry is too short".into()))
}
