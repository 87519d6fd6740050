//! What the replicas and towers spend on one payment.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Measured;

/// Writes in scripted time. A figure that could not be measured is left out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskWrites {
    /// To the device under the run's folder, by anyone, the file system's journal included.
    pub device_bytes: Option<u64>,
    /// By replicas and towers, to their files.
    pub file_bytes: Option<u64>,
    /// By replicas and towers, if all of them ran throughout.
    pub fsyncs: Option<u64>,
}

/// For each payment that was delivered in scripted time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Costs {
    pub cpu_ms: f64,
    pub device_kb: Option<f64>,
    pub file_kb: Option<f64>,
    pub fsyncs: Option<f64>,
    pub tower_messages: Option<f64>,
    pub server_packets: Option<f64>,
}

impl Costs {
    pub(super) fn of(measured: &Measured, payments: usize) -> Option<Self> {
        let DiskWrites { device_bytes, file_bytes, fsyncs } = measured.disk_writes;
        let each = |total: u64| total as f64 / payments as f64;
        let cpu_s = measured.cpu_s.relay + measured.cpu_s.tower;
        (payments > 0 && cpu_s > 0.0).then(|| Self {
            cpu_ms: cpu_s * 1000.0 / payments as f64,
            device_kb: device_bytes.map(|bytes| each(bytes) / 1000.0),
            file_kb: file_bytes.map(|bytes| each(bytes) / 1000.0),
            fsyncs: fsyncs.map(each),
            tower_messages: measured.tower_messages.map(each),
            server_packets: measured.server_packets.map(each),
        })
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.2} ms of server CPU", self.cpu_ms)?;
        let figures = [
            (self.server_packets, "packets between servers"),
            (self.tower_messages, "messages to towers"),
            (self.fsyncs, "fsyncs"),
            (self.file_kb, "kB to files"),
            (self.device_kb, "kB to the whole device"),
        ];
        figures.iter().try_for_each(|(figure, unit)| {
            figure.map_or(Ok(()), |figure| write!(f, ", {figure:.1} {unit}"))
        })
    }
}
