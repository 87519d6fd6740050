//! What a process has cost, as Linux counts it.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use procfs::process::Process;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_s: f64,
    pub peak_rss_mb: f64,
    pub written_bytes: u64,
}

impl Usage {
    /// A process that has died shows its CPU time until it is reaped, but no memory.
    pub fn of(pid: u32) -> Self {
        let Ok(process) = Process::new(pid.cast_signed()) else { return Self::default() };
        let ticks = process.stat().map_or(0, |stat| stat.utime + stat.stime);
        let peak_kib = process.status().ok().and_then(|status| status.vmhwm).unwrap_or(0);
        Self {
            cpu_s: ticks as f64 / procfs::ticks_per_second() as f64,
            peak_rss_mb: peak_kib as f64 * 1024.0 / 1e6,
            written_bytes: process.io().map_or(0, |io| io.write_bytes),
        }
    }

    /// If the kernel will not, the peak stays that of the process's whole life.
    pub fn forget_peak(pid: u32) {
        fs::write(format!("/proc/{pid}/clear_refs"), "5").ok();
    }

    /// This process, and then another in its place.
    pub(super) fn then(self, next: Self) -> Self {
        Self {
            cpu_s: self.cpu_s + next.cpu_s,
            peak_rss_mb: self.peak_rss_mb.max(next.peak_rss_mb),
            written_bytes: self.written_bytes + next.written_bytes,
        }
    }
}

/// Blocks in use, so that the holes of preallocated files do not count.
pub(super) fn disk_bytes(path: &Path) -> io::Result<u64> {
    let metadata = fs::symlink_metadata(path)?;
    let mut bytes = metadata.blocks() * 512;
    if metadata.is_dir() {
        // A running store removes files as it goes.
        bytes += fs::read_dir(path)?.flat_map(|entry| disk_bytes(&entry?.path())).sum::<u64>();
    }
    Ok(bytes)
}
