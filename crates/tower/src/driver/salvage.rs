//! Reading what is left of damaged stores back into the tower. Its mates supply the rest.

use std::fs;
use std::path::{Path, PathBuf};

use tallyfern_wire::Tag;
use tallyfern_wire::crypto::DhPublic;
use tokio::sync::mpsc::Sender;

use super::store_folder;
use crate::Input;
use crate::archive::{Archive, Quotas, Shelf, ShelfName};
use crate::repair::PAGE_BYTES;
use crate::store::{DiskStore, Result};

const DAMAGED: &str = "damaged";
const SALVAGED: &str = "salvaged";
/// Tags are hashes, so this skips a 4,096th of all shelves past a place that cannot be read.
const SKIPPED_TAGS: u128 = 1 << 116;

pub(super) fn set_aside(data_dir: &Path) -> Result<()> {
    let is_free = |number: &u32| {
        [DAMAGED, SALVAGED].iter().all(|state| !folder(data_dir, state, *number).exists())
    };
    let target = folder(data_dir, DAMAGED, (1..).find(is_free).unwrap_or_default());
    Ok(fs::rename(store_folder(data_dir), target)?)
}

/// Each folder is renamed when it has been read to its end, and is then the operator's to delete.
pub(super) fn run(data_dir: &Path, found: &Sender<Input>) {
    let names =
        fs::read_dir(data_dir).into_iter().flatten().flatten().map(|entry| entry.file_name());
    let number = |name: &str| name.strip_prefix(DAMAGED)?.strip_prefix('-')?.parse().ok();
    let numbers: Vec<u32> = names.filter_map(|name| number(name.to_str()?)).collect();
    for number in numbers {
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

fn folder(data_dir: &Path, state: &str, number: u32) -> PathBuf {
    data_dir.join(format!("{state}-{number}"))
}

fn read_store(folder: &Path, found: &Sender<Input>) -> Result<()> {
    let archive = Archive::open(DiskStore::open_unchecked(folder)?, Quotas::UNLIMITED)?;
    let mut last: Option<ShelfName> = None;
    while !found.is_closed() {
        let next = archive.shelves_after(last.as_ref()).next();
        last = Some(match next {
            None => break,
            Some(Ok((name, shelf))) => {
                read_shelf(&archive, name, &shelf, found);
                name
            }
            Some(Err(_)) => {
                let tag = last.map_or(0, |name| u128::from_be_bytes(name.tag.0));
                let Some(tag) = tag.checked_add(SKIPPED_TAGS) else { break };
                ShelfName { tag: Tag(tag.to_be_bytes()), uploader: DhPublic([0; 32]) }
            }
        });
    }
    Ok(())
}

fn read_shelf(archive: &Archive<DiskStore>, name: ShelfName, shelf: &Shelf, found: &Sender<Input>) {
    let (ShelfName { tag, uploader }, relay) = (name, shelf.relay);
    let (mut next, mut page_bytes, mut stride) = (Some(0), PAGE_BYTES, 0);
    while let Some(from) = next.filter(|_| !found.is_closed()) {
        match archive.page(shelf, from, &mut { page_bytes }) {
            Ok(page) => {
                (next, stride) = (page.resume, 0);
                let records = page.records;
                found.blocking_send(Input::Salvaged { tag, uploader, relay, records }).ok();
            }
            // Near damage, go a record at a time, and over it in growing strides.
            Err(_) => {
                next = Some(from + stride).filter(|&state| state <= shelf.next_state);
                (page_bytes, stride) = (0, stride + 1 + stride / 8);
            }
        }
    }
}
