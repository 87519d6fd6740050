//! Followers carry the bytes of a leader whose own path is cut or slow.
//!
//! Noise stays end to end, so a follower keeps no session. Whoever feigns a bad path chooses only how
//! it is reached itself.

mod ferry;
mod silences;
mod stopwatch;
mod trial;

use std::fmt;

pub use ferry::{Ferry, Group, Leader};
pub use stopwatch::{PING_EVERY, Stopwatch};
pub use trial::{TRIAL_PLACES, Trials};

/// How a link reaches the server that it has dialled. The default is directly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Way {
    /// The server of the dialler's own group through which it leaves.
    pub through: Option<usize>,
    /// It arrives through a follower of the other group.
    pub is_carried: bool,
}

impl Way {
    pub fn is_direct(self) -> bool {
        self == Self::default()
    }
}

impl fmt::Display for Way {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.through, self.is_carried) {
            (None, false) => f.write_str("directly"),
            (None, true) => f.write_str("through a follower of that relay"),
            (Some(own), false) => write!(f, "through replica {own}"),
            (Some(own), true) => write!(f, "through replica {own} and a follower of that relay"),
        }
    }
}
