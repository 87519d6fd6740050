//! Links on which the phones' real TCP and UDP packets are delayed and dropped.
//!
//! The run lives in a network of its own, where each shard has a TUN device and each wake has two
//! addresses behind it: the servers as the phone sees them, and the phone as the servers see it.

mod device;
mod medium;
mod namespace;
mod packet;
mod pipe;

pub use device::{Device, overruns};
pub use medium::{Ending, PacketCounts, PipeId};
pub use namespace::{enter_own_network, loopback_packets};
