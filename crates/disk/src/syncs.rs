//! Counting and timing the writes that wait for the disk. Linux does neither for a process.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

static SYNCS: Mutex<Syncs> =
    Mutex::new(Syncs { count: 0, last: [Duration::ZERO; 2], under_way: Vec::new() });

struct Syncs {
    count: u64,
    last: [Duration; 2],
    under_way: Vec<Instant>,
}

fn lock() -> MutexGuard<'static, Syncs> {
    SYNCS.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) fn timed<T>(sync: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    lock().under_way.push(began);
    let (done, mut syncs) = (sync(), lock());
    syncs.under_way.retain(|&it| it != began);
    (syncs.count, syncs.last) = (syncs.count + 1, [syncs.last[1], began.elapsed()]);
    done
}

/// Since the process started. The few with which fjall ends each table are not among them.
pub fn syncs() -> u64 {
    lock().count
}

/// The shorter of the last two, as one stall says little. One that is under way may be hung.
pub fn sync_time() -> Duration {
    let syncs = lock();
    let usual = syncs.last[0].min(syncs.last[1]);
    syncs.under_way.iter().map(Instant::elapsed).fold(usual, Duration::max)
}
