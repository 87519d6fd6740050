//! What a new leader must know of a large table before it serves.

use tallyfern_wire::RelayId;

/// Nearly all records only wait, and those stay on the disk.
pub(crate) struct Survey<K> {
    /// The others, whose work a new leader takes up one by one.
    pub active: Vec<K>,
    /// The highest that a record names.
    pub last_relay: Option<RelayId>,
}
