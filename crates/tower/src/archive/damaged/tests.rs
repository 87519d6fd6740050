use std::cell::RefCell;
use std::fs;
use std::path::{Path, PathBuf};

use tallyfern_wire::diary::{DiaryKey, MIN_PAGE_BYTES, PageId, PageSet, Wanted};
use tallyfern_wire::stamp::{Parcel, RecordHash};

use super::*;
use crate::MemoryStore;
use crate::archive::{Bearer, Reach};
use crate::store::DiskStore;

#[path = "../../../tests/support/network.rs"]
mod network;
use network::seed;

const CHANNELS: usize = 40;
const SECTOR_BYTES: usize = 512;
/// It begins each block of a table.
const BLOCK_MAGIC: &[u8] = b"LSM\x03";

struct Refill(RefCell<Archive<MemoryStore>>, Directory);

impl Taker for Refill {
    fn read<T>(&self, read: impl Fn() -> Result<T>) -> Option<Result<T>> {
        Some(read())
    }

    fn take(&self, piece: Salvaged) -> Option<()> {
        Some(_ = self.0.borrow_mut().file_salvaged(&self.1, &piece).unwrap())
    }
}

fn directory() -> Directory {
    network::directory("", &[], 10)
}

fn ticket(channel: usize) -> Ticket {
    let tag = Tag(*seed("tag", channel).0.first_chunk().unwrap());
    let uploader = seed("uploader", channel).link_key().public();
    Ticket::new(RelayId(0), &seed("relay", 0).identity_key(), tag, uploader)
}

fn upload(
    archive: &mut Archive<DiskStore>,
    channel: usize,
    state: StateNumber,
) -> (ShelfName, Record) {
    let (ticket, key) = (ticket(channel), seed("stamp", channel).identity_key());
    let bytes = (0..8).flat_map(|part| seed(&format!("{channel} {state}"), part).0).collect();
    let record = Record { state, kind: RecordKind::Penalty, bytes };
    let run = Parcel::stamp(&key, &ticket, RecordHash::START, vec![record.clone()], None).run;
    let name = ShelfName { tag: ticket.tag, writer: Writer::Stamp(key.public()) };
    assert_eq!(
        archive.file_penalties(&name, &ticket, &run, Bearer::Phone(Reach::Quotas)).unwrap(),
        Filed::Stored
    );
    (name, record)
}

/// Two saves, and then large and small records of the log. Each has old shelves and new ones.
fn fill(folder: &Path) -> Vec<(ShelfName, Record)> {
    let store = DiskStore::open(folder).unwrap();
    let (mut archive, mut all) = (Archive::open(store.clone(), Quotas::UNLIMITED).unwrap(), vec![]);
    let batches = [0..20, 15..25, 5..6, 20..CHANNELS - 1, 0..1, CHANNELS - 2..CHANNELS];
    for (state, channels) in (0..).zip(batches) {
        all.extend(channels.map(|channel| upload(&mut archive, channel, state)));
        store.write(&archive.take_batch().unwrap()).unwrap();
        archive.finish_batch();
        (state < 2).then(|| store.flush().unwrap());
    }
    all
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// The parts of a file that each have a checksum.
fn blocks(file: &Path, bytes: &[u8]) -> Vec<Range<usize>> {
    let is_log = file.extension().is_some_and(|it| it == "wal");
    let begins = |&at: &usize| match is_log {
        true => at % SECTOR_BYTES == 0,
        false => at == 0 || bytes[at..].starts_with(BLOCK_MAGIC),
    };
    let bounds = Vec::from_iter((0..bytes.len()).filter(begins).chain([bytes.len()]));
    let blocks = bounds.windows(2).map(|it| it[0]..it[1]);
    blocks.filter(|block| bytes[block.clone()].iter().any(|&byte| byte != 0)).collect()
}

/// Gives the damaged archive, and a new one that has taken it in.
fn salvage(folder: &Path) -> (Damaged<DiskStore>, Archive<MemoryStore>) {
    let new = Archive::open(MemoryStore::default(), Quotas::UNLIMITED).unwrap();
    let refill = Refill(new.into(), directory());
    let damaged = Damaged::open(DiskStore::open_to_salvage(folder).unwrap()).unwrap();
    damaged.find_strays(&refill).and_then(|()| damaged.give_all(&refill)).unwrap();
    (damaged, refill.0.into_inner())
}

#[test]
fn a_flipped_bit_in_any_block_costs_only_the_records_in_that_block() {
    let folder = tempfile::tempdir().unwrap();
    let (all, mut losses, mut nameless) = (fill(folder.path()), 0, 0);
    for file in files(folder.path()) {
        let whole = fs::read(&file).unwrap();
        let mut places = Vec::from_iter(
            blocks(&file, &whole).into_iter().map(|it| (it.start + it.len() / 2, it)),
        );
        if file.extension().is_none() {
            let ends = |(_, it): (_, Range<usize>)| [(it.start, it.clone()), (it.end - 1, it)];
            places.extend(places.clone().into_iter().flat_map(ends));
        }
        for (at, block) in places {
            let mut flipped = whole.clone();
            flipped[at] ^= 1;
            fs::write(&file, flipped).unwrap();
            let (damaged, new) = salvage(folder.path());
            let new = Damaged { archive: new, strays: OnceLock::new() };
            nameless += damaged.nameless_shelves();
            for (name, record) in &all {
                let is_read =
                    damaged.records_for(&name.tag, Some(*name), record.state).contains(record);
                let is_kept = damaged.nameless_shelves() > 0
                    || new.records_for(&name.tag, Some(*name), record.state).contains(record);
                if !(is_read && is_kept) {
                    // Its key may end one sector of the log, and its bytes begin the next.
                    let near =
                        &whole[block.start.saturating_sub(24)..whole.len().min(block.end + 48)];
                    let is_near = |part: &[u8]| near.windows(6).any(|it| it == part);
                    assert!(record.bytes.windows(6).any(is_near), "byte {at} of {file:?}");
                    losses += 1;
                }
            }
        }
        fs::write(&file, whole).unwrap();
    }
    assert!(losses > 0 && nameless > 0, "{losses} losses and {nameless} nameless shelves");
}

fn page(key: &DiaryKey, number: u32) -> DiaryPage {
    DiaryPage::new(key, PageId { volume: 0, number }, PageId::default(), vec![1; MIN_PAGE_BYTES])
}

fn write_page<S: Store>(archive: &mut Archive<S>, key: &DiaryKey, number: u32) -> Filed {
    let page = (&page(key, number), Origin::Unknown);
    archive.file_page(&directory(), (&key.name(), &ticket(0)), page).unwrap()
}

fn read_diary(archive: &Archive<MemoryStore>, key: &DiaryKey) -> Vec<DiaryPage> {
    let contents = archive.diary_contents(&key.name()).unwrap().expect("it is lost");
    let all = Wanted::new(PageId::default(), &PageSet::default());
    archive.excerpt((&key.name(), &contents), &all, &mut { u64::MAX }).unwrap().pages
}

/// A new archive that has taken in a diary of two pages.
fn salvage_diary(key: &DiaryKey, has_heading: bool) -> Archive<MemoryStore> {
    let folder = tempfile::tempdir().unwrap();
    let store = DiskStore::open(folder.path()).unwrap();
    let mut archive = Archive::open(store.clone(), Quotas::UNLIMITED).unwrap();
    assert_eq!([0, 1].map(|number| write_page(&mut archive, key, number)), [Filed::Stored; 2]);
    if !has_heading {
        archive.staged.delete(keys::diary(&key.name()));
    }
    store.write(&archive.take_batch().unwrap()).unwrap();
    drop((archive, store));
    salvage(folder.path()).1
}

#[test]
fn a_diary_is_salvaged_with_or_without_its_heading() {
    let key = DiaryKey::new(seed("diary", 0));
    let [whole, renamed] = [true, false].map(|has_heading| {
        let mut archive = salvage_diary(&key, has_heading);
        assert_eq!(archive.diary(&key.name()).unwrap().is_some(), has_heading);
        assert_eq!(read_diary(&archive, &key), [0, 1].map(|it| page(&key, it)));
        let filed = [1, 2].map(|number| write_page(&mut archive, &key, number));
        assert_eq!(filed, [Filed::Needless, Filed::Stored]);
        assert_eq!(read_diary(&archive, &key), [0, 1, 2].map(|it| page(&key, it)));
        archive.totals.all_diary_bytes()
    });
    assert_eq!(renamed, whole);
}
