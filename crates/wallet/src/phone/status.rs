//! Where a wallet's channel is in its life.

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

impl Wallet {
    pub fn status(&self) -> Status {
        match &self.account.home {
            None if self.account.opening.is_some() => Status::Opening,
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
