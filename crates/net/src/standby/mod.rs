//! Telling diallers that the server they are connected to has been replaced.
//!
//! A hung leader closes nothing, and pings often enough to notice would cost a phone too much. So the
//! phone leaves a token with each other server of the group, in a datagram, and the one that takes
//! over sends it back. All that a forged or lost datagram can cost is a redial, or a wait for a ping.

mod news;
mod phone;
mod tokens;

use std::time::Duration;

pub use news::{announce, announced_by};
pub use phone::stand_by;
pub use tokens::{SWEEP_EVERY, Sign, Tokens};

/// Routers forget an idle UDP flow after as little as 30 s.
const RENEW_EVERY: Duration = Duration::from_secs(25);
