//! Telling a reorg from a chain that runs on old or empty disks.

use serde::{Deserialize, Serialize};
use tallyfern_chain::Cursor;

/// A tip that had a channel's funding. The chain remembers it through any reorg, so a chain that
/// never had it is not believed.
///
/// A wallet takes one only after towers have given it a height. They follow no chain that has lost
/// blocks, and a block of such a chain would shut the true one out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Anchor {
    /// The channel's index.
    pub channel: u32,
    pub block: Cursor,
}
