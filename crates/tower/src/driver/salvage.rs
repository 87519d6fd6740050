//! Reading what is left of damaged stores back into the tower. Its mates supply the rest.

use std::fs;
use std::path::Path;

use tallyfern_disk::aside::{self, DAMAGED, SALVAGED, folder};
use tallyfern_wire::Tag;
use tallyfern_wire::crypto::DhPublic;
use tokio::sync::mpsc::Sender;

use super::store_folder;
use crate::Input;
use crate::archive::{Archive, Copies, Quotas, Shelf, ShelfName, Writer, keys};
use crate::repair::PAGE_BYTES;
use crate::store::{DiskStore, Result};

/// Tags are hashes, so this skips a 4,096th of all shelves past a place that cannot be read.
const SKIPPED_TAGS: u128 = 1 << 116;

pub(super) fn set_aside(data_dir: &Path) -> Result<()> {
    Ok(aside::put(data_dir, &store_folder(data_dir)).map(drop)?)
}

/// Each folder is renamed when it has been read to its end, and is then the operator's to delete.
pub(super) fn run(data_dir: &Path, found: &Sender<Input>) {
    for number in aside::numbers(data_dir, DAMAGED) {
        let (from, to) = (folder(data_dir, DAMAGED, number), folder(data_dir, SALVAGED, number));
        let outcome = read_store(&from, found);
        if found.is_closed() {
            return;
        }
        match outcome.and_then(|()| Ok(fs::rename(&from, &to)?)) {
            Ok(()) => tracing::info!(folder = %to.display(), "took all that could be read"),
            Err(error) => tracing::warn!(folder = %from.display(), %error, "cannot be salvaged"),
        }
    }
}

fn read_store(folder: &Path, found: &Sender<Input>) -> Result<()> {
    let archive = Archive::open(DiskStore::open_unchecked(folder)?, Quotas::UNLIMITED)?;
    for section in keys::SECTIONS {
        let mut tag = 0;
        let mut unread = keys::shelves_after(section, None);
        while let Some(range) = unread.filter(|_| !found.is_closed()) {
            unread = match archive.shelves_in(range).next() {
                None => None,
                Some(Ok((name, shelf))) => {
                    read_shelf(&archive, name, &shelf, found);
                    tag = u128::from_be_bytes(name.tag.0);
                    keys::shelves_after(section, Some(&name))
                }
                Some(Err(_)) => tag.checked_add(SKIPPED_TAGS).map(|next| {
                    tag = next;
                    keys::shelves_from(section, &Tag(next.to_be_bytes()))
                }),
            };
        }
    }
    Ok(())
}

fn read_shelf(archive: &Archive<DiskStore>, name: ShelfName, shelf: &Shelf, found: &Sender<Input>) {
    // What is left of a damaged run proves nothing to a mate, but still punishes.
    let loose_name = match name.writer {
        Writer::Stamp(key) => ShelfName { writer: Writer::Uploader(DhPublic(key.0)), ..name },
        Writer::Uploader(_) | Writer::Mate(..) => name,
    };
    let (mut next, mut page_bytes, mut stride) = (Some(0), PAGE_BYTES, 0);
    while let Some(from) = next.filter(|_| !found.is_closed()) {
        let read = match archive.copies(&name, shelf, from, &mut { page_bytes }) {
            Err(_) if page_bytes == 0 => archive
                .records(shelf, from, &mut 0)
                .map(|page| (loose_name, Copies::Unstamped(shelf.relay, page))),
            copies => copies.map(|copies| (name, copies)),
        };
        match read {
            Ok((name, copies)) => {
                (next, stride) = (copies.resume(), 0);
                found.blocking_send(Input::Salvaged(name, copies)).ok();
            }
            // Near damage, go a record at a time, and over it in growing strides.
            Err(_) => {
                next = Some(from + stride).filter(|&state| state <= shelf.next_state);
                (page_bytes, stride) = (0, stride + 1 + stride / 8);
            }
        }
    }
}
