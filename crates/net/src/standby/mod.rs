//! Telling diallers that the server they are connected to has been replaced.
//!
//! A hung leader closes nothing, and pings often enough to notice would cost a phone too much. So the
//! phone leaves a token with each other server of the group, in a datagram, and the one that takes
//! over sends it back. All that a forged or lost datagram can cost is a redial, or a wait for a ping.

mod news;
mod phone;
mod tokens;

use std::time::Duration;

use tallyfern_wire::crypto::{DhPublic, digest};

pub use news::News;
pub use phone::{stand_by, token_for};
pub use tokens::{SWEEP_EVERY, Sign, Tokens};

use crate::datagram::Id;

/// Routers forget an idle UDP flow after as little as 30 s.
const RENEW_EVERY: Duration = Duration::from_secs(25);

/// All but the last byte of what a connection leaves with each follower.
pub type TakeoverToken = [u8; size_of::<Id>() - 1];

pub fn token_in([token @ .., _]: Id) -> TakeoverToken {
    token
}

/// The token of the connection that `dialler` began with `hello`. Only its two ends can tell it.
pub fn takeover_token(dialler: &DhPublic, hello: &[u8]) -> TakeoverToken {
    *digest("takeover token", &[&dialler.0, hello]).first_chunk().expect("it is longer")
}
