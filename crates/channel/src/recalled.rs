//! A phone's channel as its diary keeps it: good for following a close, and never for making one.

use tallyfern_wire::channel::{ExitSignatures, Side};
use tallyfern_wire::crypto::Secret;

use crate::{Channel, ChannelKeys, LiveState, Terms};

impl Channel {
    /// It has no revocation seed and no signature on a commitment, so it can publish nothing (R8).
    pub fn recalled(
        terms: Terms,
        exit: Option<ExitSignatures>,
        signing_secret: Secret,
        last: LiveState,
    ) -> Self {
        let (keys, next_hash) =
            (ChannelKeys::without_seed(signing_secret), last.state.revocation_hashes.host);
        let last = LiveState { their_commitment: None, ..last };
        let mut channel = Self::new(terms, Side::Guest, keys, last, next_hash);
        channel.their_exit = exit.map(Box::new);
        channel
    }

    pub fn is_recalled(&self) -> bool {
        self.current().their_commitment.is_none()
    }
}
