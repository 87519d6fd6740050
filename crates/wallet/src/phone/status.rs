//! Where a wallet's channel is in its life, and what holds up a sync.

use serde::Serialize;

use crate::Wallet;
use crate::account::Phase;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    NoChannel,
    /// Asked for, and neither open nor refused yet.
    Opening,
    Open,
    /// The relay has proved that a newer copy of this wallet exists (R8).
    OldCopy,
    Closing,
    Closed,
}

/// Why a wallet that has reached its relay may not be synced yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("too few watchtowers answer")]
    Towers,
    #[error(
        "{0} of the payments held for this wallet cannot be collected yet: too large for its room \
         to receive, or the payer's relay is down"
    )]
    Uncollected(usize),
}

impl Wallet {
    pub fn obstacle(&self) -> Option<Obstacle> {
        let letters = self.trading_session()?.letters.len();
        if self.height().is_none() || !self.account.usable_home()?.owed.is_empty() {
            return Some(Obstacle::Towers);
        }
        (letters > 0).then_some(Obstacle::Uncollected(letters))
    }

    pub fn status(&self) -> Status {
        match &self.account.home {
            None if self.account.opening.is_some()
                || self.account.stays
                || self.account.recovery.is_some() =>
            {
                Status::Opening
            }
            None if self.is_closing() => Status::Closing,
            None if self.is_closed() => Status::Closed,
            None => Status::NoChannel,
            Some(home) => match home.phase {
                Phase::Open if home.stale => Status::OldCopy,
                Phase::Open => Status::Open,
                Phase::Closing { .. } => Status::Closing,
                Phase::Closed(_) => Status::Closed,
            },
        }
    }
}
