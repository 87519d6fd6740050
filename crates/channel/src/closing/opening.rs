//! What a payee is asked before its preimages go into a claim (R4).

use tallyfern_wire::Preimage;
use tallyfern_wire::channel::ClaimLock;

/// Gives all the preimages of one lock, in order, if they may be shown.
pub(super) type Opener<'a> = &'a dyn Fn(&ClaimLock) -> Option<Vec<Preimage>>;
