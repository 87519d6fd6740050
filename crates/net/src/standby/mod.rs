//! Telling idle phones that the server they are connected to has been replaced.
//!
//! A hung leader closes nothing, and pings often enough to notice would cost a phone too much. So the
//! phone leaves a token with each other server of the group, in a datagram, and the one that takes
//! over sends it back. All that a forged or lost datagram can cost is a redial, or a wait for a ping.

mod phone;
mod server;

use std::time::Duration;

pub use phone::{Post, stand_by};
pub use server::keep_tokens;

use crate::noise::PREAMBLE;

/// Routers forget an idle UDP flow after as little as 30 s.
const RENEW_EVERY: Duration = Duration::from_secs(25);
const DATAGRAM_BYTES: usize = PREAMBLE.len() + 1 + size_of::<Token>();

type Token = [u8; 8];

/// The numbers go on from those of `Opening`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Asks for a `Receipt`.
    Enlist = 7,
    Renew = 8,
    Receipt = 9,
    TakenOver = 10,
}

impl Kind {
    pub fn datagram(self, token: Token) -> Vec<u8> {
        [&PREAMBLE[..], &[self as u8], &token].concat()
    }

    pub fn read(datagram: &[u8]) -> Option<(Self, Token)> {
        let (&number, token) = datagram.strip_prefix(&PREAMBLE)?.split_first()?;
        let kinds = [Self::Enlist, Self::Renew, Self::Receipt, Self::TakenOver];
        Some((kinds.into_iter().find(|&kind| kind as u8 == number)?, token.try_into().ok()?))
    }
}
