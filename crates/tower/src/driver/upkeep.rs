//! Chores around the store: the stats file, free space, checksums, dead space, and whether a
//! disk that has failed works again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use tallyfern_disk::Scrub;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};

use super::shift::Reports;
use crate::store::{DiskStore, Result};
use crate::{Input, Stats, StoreError};

/// Room for a compaction, so that the tower refuses records before the disk refuses a write.
const RESERVED_BYTES: u64 = 512 << 20;
/// At two chores a second, a year's records are read in about three days.
const SCRUB_BYTES: u64 = 512 << 10;
/// A compaction frees nothing if the deletions have yet to reach the store. So it is tried again,
/// ever more rarely while the live bytes stay the same.
const FIRST_RETRY: Duration = Duration::from_secs(2);
/// Times as long as it ran. One that has given way to uploads would only do so again.
const REST_AFTER_FAILURE: u32 = 4;

/// What the shift tells the chores, twice a second.
#[derive(Clone, Copy)]
pub(super) struct Pulse {
    pub stats: Stats,
    pub wants_reopening: bool,
}

struct Chores {
    store: DiskStore,
    data_dir: PathBuf,
    written_stats: Option<Stats>,
    released_at_table_bytes: u64,
    scrub: Scrub,
}

/// Does the chores at each pulse, until its sender is dropped. It tells `mended` when a store that
/// has failed is worth giving up for a reopening, and `spare` how many bytes the disk has for records.
pub(super) async fn run(
    store: DiskStore,
    data_dir: PathBuf,
    place_in_group: usize,
    mut pulses: watch::Receiver<Pulse>,
    mended: mpsc::Sender<()>,
    reports: Reports,
    spare: watch::Sender<u64>,
) {
    let mut chores = Chores {
        released_at_table_bytes: store.table_bytes(),
        scrub: store.scrub(),
        store: store.clone(),
        data_dir,
        written_stats: None,
    };
    let (mut compaction, mut compacted_at_bytes, mut was_low) = (JoinSet::new(), None, false);
    let (mut busy_at, mut retry_after) = (Instant::now(), FIRST_RETRY);
    let (mut began_at, mut rest_until, mut damage) = (busy_at, busy_at, None);
    while pulses.changed().await.is_ok() {
        match compaction.try_join_next() {
            Some(Ok(Err(error))) => {
                tracing::warn!(%error, "could not reclaim dead space");
                rest_until = Instant::now() + began_at.elapsed() * REST_AFTER_FAILURE;
            }
            // It may have ended in the middle of a release, which then took its tables for done.
            Some(_) => chores.released_at_table_bytes = u64::MAX,
            None => {}
        }
        let Pulse { stats: latest, wants_reopening } = *pulses.borrow_and_update();
        let wants_reopening = wants_reopening && !was_low;
        let may_reopen = wants_reopening || damage.is_some();
        let turn = spawn_blocking(move || {
            (chores.turn(latest), may_reopen && probe(&chores.data_dir).is_ok(), chores)
        });
        let Ok((free_bytes, is_mended, returned)) = turn.await else { break };
        chores = returned;
        if let Some(error) = damage.take_if(|_| is_mended) {
            reports.send(Err(error)).await.ok();
            break;
        }
        let spare_bytes = match free_bytes {
            Ok(free_bytes) => free_bytes.saturating_sub(RESERVED_BYTES),
            Err(error @ StoreError::Damaged(_)) => {
                damage = Some(error);
                continue;
            }
            Err(error) => {
                tracing::debug!(%error, "the chores skip a turn");
                continue;
            }
        };
        spare.send_replace(spare_bytes);
        let low = spare_bytes == 0;
        if std::mem::replace(&mut was_low, low) != low {
            tracing::warn!(refusing_records = low, "the disk's room for writes has changed");
        }
        reports.send(Ok(Input::DiskSpace { low })).await.ok();
        if is_mended && !low {
            mended.send(()).await.ok();
            break;
        }

        // It writes the live records anew before it frees the old tables.
        let fits = latest.bytes + latest.diary_bytes < spare_bytes + RESERVED_BYTES / 2;
        let is_new = compacted_at_bytes != Some(latest.bytes);
        let is_due = (is_new || busy_at.elapsed() >= retry_after) && Instant::now() >= rest_until;
        if !compaction.is_empty() {
            busy_at = Instant::now();
        } else if fits
            && is_due
            && damage.is_none()
            && chores.store.is_wasteful(latest.bytes + latest.diary_bytes, place_in_group)
        {
            retry_after = if is_new { FIRST_RETRY } else { retry_after.saturating_mul(4) };
            (busy_at, began_at) = (Instant::now(), Instant::now());
            let store = chores.store.clone();
            compacted_at_bytes = Some(latest.bytes);
            compaction.spawn_blocking(move || store.compact());
        }
    }
    // Nothing watches until the store has been replaced.
    store.halt_compactions();
    compaction.join_all().await;
}

/// Whether the disk takes writes. If not, a store that can be read is better than none.
pub(super) fn probe(data_dir: &Path) -> io::Result<()> {
    let path = data_dir.join("probe");
    let mut file = File::create(&path)?;
    let synced = file.write_all(&[0; 4096]).and_then(|()| file.sync_all());
    fs::remove_file(path).and(synced)?;
    File::open(data_dir)?.sync_all()
}

impl Chores {
    /// Returns the disk's free bytes.
    fn turn(&mut self, stats: Stats) -> Result<u64> {
        let is_quiet = self.written_stats.is_some_and(|last| last.bytes == stats.bytes);
        if is_quiet
            && !self.store.is_compacting()
            && self.store.table_bytes() != self.released_at_table_bytes
            && self.store.flush().is_ok()
        {
            self.released_at_table_bytes = self.store.table_bytes();
        }
        if self.written_stats != Some(stats) {
            match stats.write(&self.data_dir).map_err(StoreError::from) {
                Ok(()) => self.written_stats = Some(stats),
                Err(error) if error.is_shortage() => return Err(error),
                // A disk that takes no small file has no room, whatever it says.
                Err(_) => return Ok(0),
            }
        }
        match self.scrub.step(SCRUB_BYTES).map_err(StoreError::from) {
            Err(error @ StoreError::Damaged(_)) => return Err(error),
            Err(error) => tracing::warn!(%error, "could not reread a table"),
            Ok(()) => {}
        }
        Ok(fs4::available_space(&self.data_dir)?)
    }
}
