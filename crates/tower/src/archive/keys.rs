//! Where everything lies in the store.

use std::ops::Range;
use std::sync::LazyLock;

use tallyfern_wire::crypto::{DhPublic, VerifyKey};
use tallyfern_wire::diary::{DiaryName, PageId};
use tallyfern_wire::envelope::RecordKind;
use tallyfern_wire::{Height, RelayId, StateNumber, Tag, TowerId};

use super::nameless::HalfName;
use super::room::Cargo;
use super::{ShelfName, Writer};
use crate::store::{BULK_PREFIX, Result, StoreError};

/// → `Totals`, behind the version of the whole format.
pub(super) const TOTALS: &[u8] = b"T";
/// Tag, uploader → `Shelf`, in the layout of version 1.
pub(super) const OWN_SHELF: u8 = b'S';
/// Tag, stamp key → `Shelf`.
pub(super) const STAMPED_SHELF: u8 = b'U';
/// Tag, mate, a hash of the mate's name for it → `Shelf`.
pub(super) const MATE_SHELF: u8 = b'V';
pub(crate) const SECTIONS: [u8; 3] = [OWN_SHELF, STAMPED_SHELF, MATE_SHELF];
/// Shelf id → `Ticket`.
const TICKET: u8 = b'K';
/// In a penalty's key, marks the id: shelf id, last state → `Span`. They too grow with history.
const SPANS: u64 = 1 << 39;
/// Shelf id, state → the running hash and the stamp that came with the claim record.
const CLAIM_STAMP: u8 = b'D';
/// Shelf id, state → the record's bytes.
const PENALTY: u8 = BULK_PREFIX;
/// Shelf id, state → the deadline, the record's bytes and, if it is gated, its key.
const CLAIM: u8 = b'C';
/// A shelf's key → what is kept in memory of its claim record that has no key yet.
const KEYLESS: u8 = b'G';
/// Shelf id, 0 → the `Run` with that record. Shelf id, 1 → its `Ticket`, if that is not the shelf's.
const KEYLESS_RUN: u8 = b'I';
// A few rows from before 0.7.0 may be left under b'L'. Nothing reads them.
/// A diary's key → `Diary`.
const DIARY: u8 = b'J';
/// Half a diary's key → which pages have been salvaged without its heading.
const NAMELESS_DIARY: u8 = b'N';
/// In place of a penalty's shelf id, as no shelf has it: half a diary's key, page id → `DiaryPage`.
const DIARY_PAGES: [u8; 5] = [u8::MAX; 5];
/// Relay → `Edition`.
const EDITION: u8 = b'E';
/// Relay, cargo → both again, and their `Allotment`.
const ALLOTMENT: u8 = b'A';
/// Tag, relay, cargo → for records a `Holding`, and for pages the diary's key.
const GRANT: u8 = b'Y';
/// A diary's key, relay → `Holding`.
const DIARY_GRANT: u8 = b'Z';
/// Tag, relay → one byte, once a bulletin has taken its place in that channel's grant.
const BULLETINS_PLACE: u8 = b'y';
/// Relay → `GrantSum`.
const GRANT_SUM: u8 = b'Q';
/// Tag → `Spent`, for ever.
const SPENT: u8 = b'X';
/// Height, tag → the commitment, if it is one, until the channel is buried.
const CLOSING: u8 = b'H';
/// Number → a transaction of the last 100 blocks, until the next start.
const OVERFLOW: u8 = b'W';

/// A commitment has room for 48 bits of its state number.
pub(super) const STATE_LIMIT: StateNumber = 1 << 48;
/// Any claim kind, for where the deadline plays no part.
pub(crate) const CLAIMS: RecordKind = RecordKind::Claim { deadline: 0 };

pub(crate) fn shelf(name: &ShelfName) -> Vec<u8> {
    let tag = &name.tag.0;
    match name.writer {
        Writer::Uploader(key) => [&[OWN_SHELF][..], tag, &key.0].concat(),
        Writer::Stamp(key) => [&[STAMPED_SHELF][..], tag, &key.0].concat(),
        Writer::Mate(mate, hash) => [&[MATE_SHELF][..], tag, &mate.0.to_be_bytes(), &hash].concat(),
    }
}

pub(super) fn shelves_of(section: u8, tag: &Tag) -> Range<Vec<u8>> {
    let prefix = [&[section][..], &tag.0].concat();
    prefix.clone()..end_of(&prefix)
}

pub(super) fn section(prefix: u8) -> Range<Vec<u8>> {
    vec![prefix]..end_of(&[prefix])
}

/// A section from the keys whose next byte is `start`, and then its beginning.
fn round_from(prefix: u8, start: u8) -> [Range<Vec<u8>>; 2] {
    [vec![prefix, start]..end_of(&[prefix]), vec![prefix]..vec![prefix, start]]
}

/// What is left of `stretches` after the key `last`.
fn after(mut stretches: Vec<Range<Vec<u8>>>, last: Option<Vec<u8>>) -> Vec<Range<Vec<u8>>> {
    if let Some(last) = last {
        stretches.drain(..stretches.iter().position(|it| it.contains(&last)).unwrap_or(0));
        stretches[0].start = [last, vec![0]].concat();
    }
    stretches
}

/// Section by section, and in each from the tags that begin with `start`.
pub(super) fn shelves_after(name: Option<ShelfName>, start: u8) -> Vec<Range<Vec<u8>>> {
    let stretches = SECTIONS.into_iter().flat_map(|it| round_from(it, start));
    after(stretches.collect(), name.as_ref().map(shelf))
}

pub(super) fn shelf_name(key: &[u8]) -> Result<ShelfName> {
    let writer = match field(key, 0)? {
        [OWN_SHELF] => Writer::Uploader(DhPublic(field(key, 17)?)),
        [STAMPED_SHELF] => Writer::Stamp(VerifyKey(field(key, 17)?)),
        _ => Writer::Mate(TowerId(u16::from_be_bytes(field(key, 17)?)), field(key, 19)?),
    };
    Ok(ShelfName { tag: Tag(field(key, 1)?), writer })
}

/// A higher one would not fit its keys, and no tower ever gives one out.
pub(super) fn check_shelf_id(id: u64) -> Result<()> {
    let too_high = || StoreError::Damaged(format!("a shelf has the number {id}"));
    (id < SPANS - 1).then_some(()).ok_or_else(too_high)
}

/// Twelve bytes, since each costs a tower 2 GB a year.
fn place(prefix: u8, shelf_id: u64, state: StateNumber) -> Vec<u8> {
    [&[prefix][..], &shelf_id.to_be_bytes()[3..], &state.to_be_bytes()[2..]].concat()
}

fn places_from(prefix: u8, shelf_id: u64, from: StateNumber) -> Range<Vec<u8>> {
    place(prefix, shelf_id, from.min(STATE_LIMIT - 1))..place(prefix, shelf_id + 1, 0)
}

fn prefix_of(kind: RecordKind) -> u8 {
    if kind == RecordKind::Penalty { PENALTY } else { CLAIM }
}

pub(crate) fn record(shelf_id: u64, kind: RecordKind, state: StateNumber) -> Vec<u8> {
    place(prefix_of(kind), shelf_id, state)
}

pub(super) fn records_from(shelf_id: u64, kind: RecordKind, from: StateNumber) -> Range<Vec<u8>> {
    places_from(prefix_of(kind), shelf_id, from)
}

/// Of the shelves from this id on.
pub(super) fn records_since(shelf_id: u64, kind: RecordKind) -> Range<Vec<u8>> {
    record(shelf_id.min(SPANS), kind, 0)..record(SPANS, kind, 0)
}

/// In the key of a record or a ticket.
pub(super) fn shelf_id(key: &[u8]) -> Result<u64> {
    let id = field::<5>(key, 1)?.into_iter().fold(0, |id, byte| id << 8 | u64::from(byte));
    check_shelf_id(id).map(|()| id)
}

pub(super) fn span(shelf_id: u64, last: StateNumber) -> Vec<u8> {
    place(PENALTY, SPANS | shelf_id, last)
}

pub(super) fn spans_from(shelf_id: u64, from: StateNumber) -> Range<Vec<u8>> {
    places_from(PENALTY, SPANS | shelf_id, from)
}

pub(super) fn claim_stamp(shelf_id: u64, state: StateNumber) -> Vec<u8> {
    place(CLAIM_STAMP, shelf_id, state)
}

pub(super) fn keyless(name: &ShelfName) -> Vec<u8> {
    [&[KEYLESS][..], &shelf(name)].concat()
}

pub(super) fn all_keyless() -> Range<Vec<u8>> {
    vec![KEYLESS]..end_of(&[KEYLESS])
}

pub(super) fn keyless_name(key: &[u8]) -> Result<ShelfName> {
    shelf_name(key.get(1..).unwrap_or_default())
}

pub(super) fn keyless_run(shelf_id: u64) -> Vec<u8> {
    place(KEYLESS_RUN, shelf_id, 0)
}

pub(super) fn keyless_ticket(shelf_id: u64) -> Vec<u8> {
    place(KEYLESS_RUN, shelf_id, 1)
}

pub(super) fn ticket(shelf_id: u64) -> Vec<u8> {
    place(TICKET, shelf_id, 0)
}

pub(super) fn all_tickets() -> Range<Vec<u8>> {
    vec![TICKET]..end_of(&[TICKET])
}

/// All that a shelf has for the states from `from` on, each record before its stamp.
pub(super) fn contents_from(shelf_id: u64, from: StateNumber) -> [Range<Vec<u8>>; 4] {
    let of = |prefix| places_from(prefix, shelf_id, from);
    [of(PENALTY), spans_from(shelf_id, from), of(CLAIM), of(CLAIM_STAMP)]
}

pub(super) fn record_state(key: &[u8]) -> Result<StateNumber> {
    Ok(u64::from_be_bytes(field(key, 4)?) % STATE_LIMIT)
}

pub(super) fn diary(key: &DiaryName) -> Vec<u8> {
    [&[DIARY][..], &key.0].concat()
}

pub(super) fn diaries_after(key: Option<DiaryName>, start: u8) -> Vec<Range<Vec<u8>>> {
    after(round_from(DIARY, start).into(), key.as_ref().map(diary))
}

pub(super) fn diaries_named(half: HalfName) -> Range<Vec<u8>> {
    let prefix = [&[DIARY][..], &half.0].concat();
    prefix.clone()..end_of(&prefix)
}

pub(super) fn nameless_diary(half: HalfName) -> Vec<u8> {
    [&[NAMELESS_DIARY][..], &half.0].concat()
}

pub(super) fn diary_page(diary: impl Into<HalfName>, PageId { volume, number }: PageId) -> Vec<u8> {
    let (volume, number) = (volume.to_be_bytes(), number.to_be_bytes());
    [&[BULK_PREFIX][..], &DIARY_PAGES, &diary.into().0, &volume, &number].concat()
}

pub(super) fn all_diary_pages() -> Range<Vec<u8>> {
    let prefix = [&[BULK_PREFIX][..], &DIARY_PAGES].concat();
    prefix.clone()..end_of(&prefix)
}

pub(super) fn diary_of_page(key: &[u8]) -> Result<HalfName> {
    field(key, 1 + DIARY_PAGES.len()).map(HalfName)
}

pub(super) fn edition(relay: RelayId) -> Vec<u8> {
    [&[EDITION][..], &relay.0.to_be_bytes()].concat()
}

pub(super) fn allotment((relay, cargo): (RelayId, Cargo)) -> Vec<u8> {
    [&[ALLOTMENT][..], &relay.0.to_be_bytes(), &[cargo as u8]].concat()
}

pub(super) fn all_allotments() -> Range<Vec<u8>> {
    vec![ALLOTMENT]..end_of(&[ALLOTMENT])
}

pub(super) fn grant(tag: &Tag, (relay, cargo): (RelayId, Cargo)) -> Vec<u8> {
    [&grants_of(tag).start[..], &relay.0.to_be_bytes(), &[cargo as u8]].concat()
}

pub(super) fn grants_of(tag: &Tag) -> Range<Vec<u8>> {
    shelves_of(GRANT, tag)
}

pub(super) fn grants_account(key: &[u8]) -> Result<(RelayId, Cargo)> {
    let is_for_pages = field(key, 19)? == [Cargo::Pages as u8];
    let cargo = if is_for_pages { Cargo::Pages } else { Cargo::Records };
    Ok((RelayId(u16::from_be_bytes(field(key, 17)?)), cargo))
}

pub(super) fn diary_grant(key: &DiaryName, relay: RelayId) -> Vec<u8> {
    [&[DIARY_GRANT][..], &key.0, &relay.0.to_be_bytes()].concat()
}

pub(super) fn bulletins_place(tag: &Tag, relay: RelayId) -> Vec<u8> {
    [&[BULLETINS_PLACE][..], &tag.0, &relay.0.to_be_bytes()].concat()
}

pub(super) fn grant_sum(relay: RelayId) -> Vec<u8> {
    [&[GRANT_SUM][..], &relay.0.to_be_bytes()].concat()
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

pub(super) fn overflow(number: u64) -> Vec<u8> {
    [&[OVERFLOW][..], &number.to_be_bytes()].concat()
}

pub(super) fn all_overflow() -> Range<Vec<u8>> {
    vec![OVERFLOW]..end_of(&[OVERFLOW])
}

/// Whether it has the first byte and the length of one of the keys above.
pub(crate) fn is_key(key: &[u8]) -> bool {
    static SAMPLES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
        let (tag, name) = (Tag([0; 16]), DiaryName([0; 32]));
        let writers = [
            Writer::Uploader(DhPublic([0; 32])),
            Writer::Stamp(VerifyKey([0; 32])),
            Writer::Mate(TowerId(0), [0; 16]),
        ];
        let shelves = writers.map(|writer| ShelfName { tag, writer });
        let places = [TICKET, CLAIM_STAMP, PENALTY, CLAIM, KEYLESS_RUN].map(|it| place(it, 0, 0));
        let others = [
            TOTALS.to_vec(),
            keyless(&shelves[1]),
            diary(&name),
            nameless_diary((&name).into()),
            diary_page(&name, PageId::default()),
            edition(RelayId(0)),
            allotment((RelayId(0), Cargo::Records)),
            grant(&tag, (RelayId(0), Cargo::Records)),
            diary_grant(&name, RelayId(0)),
            bulletins_place(&tag, RelayId(0)),
            grant_sum(RelayId(0)),
            spent(&tag),
            closing(0, &tag),
            overflow(0),
        ];
        shelves.iter().map(shelf).chain(places).chain(others).collect()
    });
    SAMPLES.iter().any(|sample| sample.len() == key.len() && sample[0] == key[0])
}

/// Above every key that begins with `prefix`.
fn end_of(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[u8::MAX; 64]].concat()
}

pub(crate) fn field<const N: usize>(bytes: &[u8], at: usize) -> Result<[u8; N]> {
    let field = bytes.get(at..).and_then(<[u8]>::first_chunk);
    field.copied().ok_or_else(|| StoreError::Damaged("an entry is too short".into()))
}
