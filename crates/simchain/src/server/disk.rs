//! The chain's data folder, and converting that of a release before 0.7.0.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use fjall::{Database, KeyspaceCreateOptions, PersistMode};
use tallyfern_chain::{Block, Cursor};
use tallyfern_disk::{check_journals_order, prepare_store, sparing_journals};
use tallyfern_replica::store::{DiskStore, Memory};
use tallyfern_replica::{self as replica, Error, StateView};
use tallyfern_wire::files::sync_path;

use super::config::only_replica;
use super::records::{FORMAT_KEY, FORMAT_VERSION, View};
use crate::ledger::records::History;

/// Earlier releases kept their store in a folder of this name. It is now a file, or they would
/// start an empty chain beside this one.
const LEDGER: &str = "ledger";
const NOTICE: &str = "This folder holds a chain of Tallyfern 0.7.0 or later.\n";
/// An earlier release's store, from when it has been copied until it is deleted.
const CONVERTED: &str = "ledger.converted";

pub(super) fn open(config: &replica::Config) -> Result<DiskStore, Error> {
    config.open_store(|folder| {
        let store = open_converted(folder)?;
        config.take_over_from(&only_replica(folder), &store).map(|()| store)
    })
}

/// Each step is safe to repeat after a crash.
fn open_converted(folder: &Path) -> Result<DiskStore, Error> {
    let store = DiskStore::open_for(Memory::Much, folder)?;
    let (ledger, converted) = (folder.join(LEDGER), folder.join(CONVERTED));
    if ledger.is_dir() {
        tracing::info!("converting the chain's data of an earlier release");
        copy_old_store(&ledger, &only_replica(folder), &store)?;
        fs::rename(&ledger, &converted)?;
    }
    if !fs::read(&ledger).is_ok_and(|text| text == NOTICE.as_bytes()) {
        fs::write(&ledger, NOTICE)?;
        sync_path(&ledger)?;
    }
    if converted.exists() {
        fs::remove_dir_all(converted)?;
    }
    Ok(store)
}

fn copy_old_store(folder: &Path, only: &replica::Config, store: &DiskStore) -> Result<(), Error> {
    prepare_store(folder)?;
    check_journals_order(folder)?;
    let database = sparing_journals(folder, || Ok(Database::builder(folder).open()?));
    let database = database.map_err(|error| match error {
        Error::Damaged(cause) => Error::Damaged(format!(
            "{cause}; if the power failed, first start and stop the release that wrote it"
        )),
        other => other,
    })?;
    let records = database.keyspace("records", KeyspaceCreateOptions::default)?;
    match records.get(FORMAT_KEY)?.as_deref() {
        Some(&[FORMAT_VERSION]) => {}
        Some(&[found]) if found > FORMAT_VERSION => {
            return Err(Error::Version { found, supported: FORMAT_VERSION });
        }
        // Its release must add no block while there is half a copy. The ledger converts the coins
        // of version 1 when it opens.
        _ => records.insert(FORMAT_KEY, [FORMAT_VERSION])?,
    }
    database.persist(PersistMode::SyncAll)?;
    // The sequence number counts the old store's writes, so an older backup has a lower one.
    only.seed(store, database.seqno(), records.iter().map(|pair| Ok(pair.into_inner()?)))
}

/// Every block from 1 to the tip, read from the `data_dir` of a replica that has stopped.
pub fn read_blocks(data_dir: &Path) -> Result<impl Iterator<Item = Result<Block>> + use<>> {
    ensure!(data_dir.join(LEDGER).exists(), "{} holds no chain", data_dir.display());
    let store = open_converted(data_dir).with_context(|| cannot_open(data_dir))?;
    let view = View::of(StateView::of(&store).with_unapplied()?)?;
    let mut last = Some(Cursor::genesis());
    Ok(std::iter::from_fn(move || {
        let block = History(&view).block_after(last?);
        last = block.as_ref().map(Block::cursor);
        view.check().map(|()| block).transpose()
    }))
}

pub(super) fn cannot_open(data_dir: &Path) -> String {
    format!("cannot open the chain's data in {}", data_dir.display())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Config, Server};

    async fn complaint_about(key: &[u8], value: &[u8]) -> String {
        let folder = tempfile::tempdir().unwrap();
        let config = only_replica(folder.path());
        config.seed(&open(&config).unwrap(), 1, [Ok((key, value))].into_iter()).unwrap();
        let started = Server::start(Config::new("127.0.0.1:0", folder.path())).await;
        format!("{:#}", started.err().unwrap())
    }

    #[tokio::test]
    async fn another_format_or_a_damaged_record_stops_the_server() {
        assert!(complaint_about(FORMAT_KEY, &[4]).await.contains("format version 4"));
        assert!(complaint_about(b"t", &[0xff]).await.contains("storage failed: malformed"));
    }
}
