//! Chores around the store: the stats file, free space, checksums and dead space.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use tallyfern_disk::Scrub;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

use super::shift::Reports;
use crate::store::{DiskStore, Result};
use crate::{Input, Stats};

/// Room for a compaction, so that the tower refuses records before the disk refuses a write.
const RESERVED_BYTES: u64 = 512 << 20;
/// At two chores a second, a year's records are read in about three days.
const SCRUB_BYTES: u64 = 512 << 10;
/// A compaction frees nothing if the deletions have yet to reach the store. So it is tried again,
/// ever more rarely while the live bytes stay the same.
const FIRST_RETRY: Duration = Duration::from_secs(2);

struct Chores {
    store: DiskStore,
    data_dir: PathBuf,
    written_stats: Option<Stats>,
    released_at_table_bytes: u64,
    scrub: Scrub,
}

/// Does the chores at each new value of `stats`, until its sender is dropped.
pub(super) async fn run(
    store: DiskStore,
    data_dir: PathBuf,
    place_in_group: usize,
    mut stats: watch::Receiver<Stats>,
    reports: Reports,
) {
    let mut chores = Chores {
        released_at_table_bytes: store.table_bytes(),
        scrub: store.scrub(),
        store,
        data_dir,
        written_stats: None,
    };
    let (mut compaction, mut compacted_at_bytes, mut was_low) = (JoinSet::new(), None, false);
    let (mut busy_at, mut retry_after) = (Instant::now(), FIRST_RETRY);
    while stats.changed().await.is_ok() {
        let latest = *stats.borrow_and_update();
        let turn = spawn_blocking(move || (chores.turn(latest), chores));
        let Ok((free_bytes, returned)) = turn.await else { break };
        chores = returned;
        let spare_bytes = free_bytes.as_ref().map_or(0, |free| free.saturating_sub(RESERVED_BYTES));
        let low = spare_bytes == 0;
        if free_bytes.is_ok() && std::mem::replace(&mut was_low, low) != low {
            tracing::warn!(refusing_records = low, "the disk's room for writes has changed");
        }
        reports.send(free_bytes.map(|_| Input::DiskSpace { low })).await.ok();

        match compaction.try_join_next() {
            Some(Ok(Err(error))) => tracing::warn!(%error, "could not reclaim dead space"),
            // It may have ended in the middle of a release, which then took its tables for done.
            Some(_) => chores.released_at_table_bytes = u64::MAX,
            None => {}
        }
        // It writes the live records anew before it frees the old tables.
        let fits = latest.bytes < spare_bytes + RESERVED_BYTES / 2;
        let is_new = compacted_at_bytes != Some(latest.bytes);
        let is_due = is_new || busy_at.elapsed() >= retry_after;
        if !compaction.is_empty() {
            busy_at = Instant::now();
        } else if fits && is_due && chores.store.is_wasteful(latest.bytes, place_in_group) {
            retry_after = if is_new { FIRST_RETRY } else { retry_after.saturating_mul(4) };
            busy_at = Instant::now();
            let store = chores.store.clone();
            compacted_at_bytes = Some(latest.bytes);
            compaction.spawn_blocking(move || store.compact());
        }
    }
    compaction.join_all().await;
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
            // A disk that takes no small file has no room, whatever it says.
            if stats.write(&self.data_dir).is_err() {
                return Ok(0);
            }
            self.written_stats = Some(stats);
        }
        self.scrub.step(SCRUB_BYTES)?;
        Ok(fs4::available_space(&self.data_dir)?)
    }
}
