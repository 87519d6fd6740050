//! How the towers of a group copy from each other.
//!
//! Each tower dials its mates and pulls. A mate lists a summary of every shelf once, and from then
//! on only of those that grow. Records move only where two summaries differ. No mate is trusted.
//!
//! The towers of a retiring group are copied from in the same way, by their heirs in all the others.

mod puller;
mod supplier;

pub(crate) use puller::Puller;
use serde::{Deserialize, Serialize};
pub(crate) use supplier::Supplier;
use tallyfern_wire::StateNumber;

use crate::archive::{Copies, ShelfName, Summary};

/// In one listing or fetch. This and the page size bound how long copying holds up uploads.
const MAX_SHELVES: usize = 256;
pub(crate) const PAGE_BYTES: usize = 128 << 10;

/// One to a frame, and one at a time.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToMate {
    List,
    /// Each shelf's records from a state on.
    Fetch(Vec<(ShelfName, StateNumber)>),
    /// `List`, from the first shelf again. An older mate closes the link, to the same effect.
    ListAgain,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FromMate {
    Listing {
        shelves: Vec<(ShelfName, Summary)>,
        more: bool,
    },
    /// For the first shelves of a fetch, in order. `None` for one that has gone.
    Copies(Vec<Option<(Summary, Copies)>>),
}
