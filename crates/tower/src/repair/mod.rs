//! How the towers of a group copy from each other.
//!
//! Each tower dials its mates and pulls. A mate lists a summary of every shelf once, and from then
//! on only of those that grow. Records move only where two summaries differ. No mate is trusted.
//!
//! The towers of a retiring group are copied from in the same way, by their heirs in all the others.

mod arrears;
mod diaries;
mod grown;
mod mates;
mod memo;
mod offers;
mod parting;
mod puller;
mod supplier;
mod taking;
mod witnesses;

pub(crate) use arrears::Arrears;
pub(crate) use mates::Mates;
pub(crate) use offers::MAX_OFFERS;
pub use offers::{Offer, Reply};
use serde::{Deserialize, Serialize};
pub(crate) use supplier::Supplier;
use tallyfern_wire::diary::{DiaryName, Excerpt, Wanted};
use tallyfern_wire::tower::Ticket;
use tallyfern_wire::{Height, StateNumber};

use crate::archive::{Contents, Copies, ShelfName, Summary};

/// In one listing or fetch. This and the page size bound how long copying holds up uploads.
const MAX_SHELVES: usize = 256;
pub(crate) const PAGE_BYTES: usize = 128 << 10;

/// One to a frame. Answers come in order, and only offers are sent before the last is in.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToMate {
    List,
    /// Each shelf's records from a state on.
    Fetch(Vec<(ShelfName, StateNumber)>),
    /// `List`, from the first shelf again.
    ListAgain,
    FetchDiaries(Vec<(DiaryName, Wanted)>),
    Offer(Vec<Offer>),
    /// From a retiring tower, which has finished its first step. It has no answer.
    NoMoreOffers,
    /// Likewise for the second and the third. They go wrapped.
    NoMoreShares,
    NoMoreKeys,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FromMate {
    Listing {
        shelves: Vec<(ShelfName, Summary)>,
        more: bool,
        /// The mate has its group's records from this height on.
        since: Height,
    },
    /// For the first shelves of a fetch, in order. `None` for one that has gone.
    Copies(Vec<Option<(Summary, Copies)>>),
    /// Answers every other `List`, while there are diaries to list.
    Diaries(Vec<(DiaryName, Contents)>),
    /// For the first diaries of a fetch, in order.
    DiaryCopies(Vec<Option<(Ticket, Excerpt)>>),
    /// One for each offer.
    Replies(Vec<Reply>),
}
