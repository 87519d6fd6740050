//! What a node's process has cost, as Linux counts it.

use procfs::process::Process;
use serde::{Deserialize, Serialize};

/// All are 0 where the system does not tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub cpu_ms: u64,
    pub memory_bytes: u64,
    /// The packets of its whole machine, in and out, since that started.
    pub machine_packets: u64,
}

impl Usage {
    pub(crate) fn own() -> Self {
        let stat = Process::myself().and_then(|process| process.stat()).ok();
        let (ticks, pages) = stat.map_or((0, 0), |it| (it.utime + it.stime, it.rss));
        Self {
            cpu_ms: ticks * 1000 / procfs::ticks_per_second(),
            memory_bytes: pages * procfs::page_size(),
            machine_packets: machine_packets(),
        }
    }
}

/// A packet to the same machine counts twice, as it costs both a send and a receive.
fn machine_packets() -> u64 {
    let devices = procfs::net::dev_status().unwrap_or_default();
    devices.values().map(|device| device.recv_packets + device.sent_packets).sum()
}
