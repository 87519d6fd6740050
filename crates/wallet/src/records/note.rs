//! What makes an outgoing payment a note.

use serde::{Deserialize, Serialize};
use tallyfern_wire::Amount;
use tallyfern_wire::purse::NoteSecret;

/// The notes that share a key and a cutoff.
pub(crate) type PurseId = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct OwnNote {
    pub secret: NoteSecret,
    pub place: NotePlace,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum NotePlace {
    /// A restored wallet has no such purse, and cannot tell whether the note is spent.
    Purse(PurseId),
    /// It pays a part of a sale with this price.
    Sale(Amount),
}
