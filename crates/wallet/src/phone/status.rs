//! Where a wallet's channel is in its life, and what holds up a sync.

use serde::Serialize;
use tallyfern_wire::Amount;
use tallyfern_wire::directory::Directory;

use crate::Wallet;
use crate::account::{Home, Phase, Wish};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    NoChannel,
    /// Asked for, and neither open nor refused yet.
    Opening,
    /// Made from its words, and not yet able to pay.
    Restoring,
    Open,
    /// A newer copy of this wallet is known to exist (R8).
    OldCopy,
    /// The channel ends once its payments have.
    Leaving,
    Closing,
    /// The last channel has ended, and the wallet opens the next by itself.
    Reopening,
    Closed,
}

/// Why a wallet that has reached its relay may not be synced yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("too few watchtowers answer")]
    Towers,
    #[error(
        "{0} of the payments held for this wallet cannot be collected yet: a relay is down or \
         short of funds"
    )]
    Uncollected(usize),
}

impl Wallet {
    pub fn obstacle(&self) -> Option<Obstacle> {
        if self.is_unchecked() {
            return Some(Obstacle::Towers);
        }
        let letters = self.trading_session()?.letters.len();
        let lacks_height = self.height().is_none() && self.wants_height();
        if lacks_height || !self.account.usable_home()?.owed.is_empty() {
            return Some(Obstacle::Towers);
        }
        (letters > 0).then_some(Obstacle::Uncollected(letters))
    }

    pub fn status(&self) -> Status {
        let account = &self.account;
        let Some(home) = &account.home else {
            return match account.ended.last() {
                _ if account.recovery.is_some() => Status::Restoring,
                _ if matches!(account.wish, Some(Wish::PayOut(it)) if it.amount.is_none()) => {
                    Status::Leaving
                }
                _ if account.stays => Status::Reopening,
                _ if account.opening.is_some() => Status::Opening,
                Some(home) if home.stale => Status::OldCopy,
                Some(_) => Status::Closed,
                None => Status::NoChannel,
            };
        };
        match account.wish {
            _ if home.stale => Status::OldCopy,
            _ if home.phase != Phase::Open => Status::Closing,
            Some(Wish::Close) => Status::Closing,
            Some(Wish::Leave { .. }) => Status::Leaving,
            _ if home.restored => Status::Restoring,
            _ => Status::Open,
        }
    }

    pub fn directory(&self) -> &Directory {
        &self.setup.directory
    }

    /// What closed channels have yet to pay out.
    pub fn awaited_from_closes(&self) -> Amount {
        let awaited = |home: &Home| match &home.phase {
            Phase::Closing { report, .. } if !home.stale => {
                home.channel.state().balances.guest.saturating_sub(report.on_chain())
            }
            _ => 0,
        };
        self.account.homes().map(awaited).sum()
    }

    /// A withdrawal that has not confirmed, with its fee.
    pub fn awaited_withdrawal(&self) -> Amount {
        self.withdrawing()
    }
}
