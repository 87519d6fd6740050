//! Counting the writes that wait for the disk. Linux keeps no such count for a process.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static SYNCS: AtomicU64 = AtomicU64::new(0);

pub(crate) fn count_sync() {
    SYNCS.fetch_add(1, Relaxed);
}

/// Since the process started. The few with which fjall ends each table are not among them.
pub fn syncs() -> u64 {
    SYNCS.load(Relaxed)
}
