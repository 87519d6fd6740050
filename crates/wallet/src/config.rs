//! What a wallet is started with.

use std::sync::Arc;

use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::Directory;

/// What never changes while a wallet runs.
pub(crate) struct Settings {
    pub seed: Secret,
}

#[derive(Clone)]
pub struct Setup {
    pub directory: Arc<Directory>,
    pub seed: Secret,
    /// Random, and never used for another start.
    pub entropy: Secret,
}
