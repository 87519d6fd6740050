//! Single parts and handlers, with no relay, tower or chain.

mod calls;
mod evidence;
mod layers;
mod payments;
mod stored;

use std::sync::Arc;

use tallyfern_wire::RelayId;
use tallyfern_wire::crypto::Secret;

use crate::account::Account;
use crate::config::Setup;
use crate::parts::Parts;
use crate::vectors::story::directory;

const SEED: Secret = Secret([1; 32]);

/// A wallet with no channel, that has nothing left to write.
pub(crate) fn parts_at(relay: RelayId) -> Parts {
    let setup = Setup { directory: Arc::new(directory()), seed: SEED, entropy: Secret([2; 32]) };
    Parts::new(setup, Account::new(relay))
}
