//! Where a wallet's channel is in its life, and what holds up a sync.

use serde::Serialize;
use tallyfern_wire::RelayId;
use tallyfern_wire::envelope::Finding;

use crate::records::custody::ReadOnly;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    NoChannel,
    /// Asked for, and neither open nor refused yet.
    Opening,
    /// Made from its words, and not yet able to pay.
    Restoring,
    Open,
    /// This and the next four move no money: see [`Self::read_only`].
    Copy,
    OldCopy,
    Superseded,
    HandedOver,
    Awaiting,
    /// The splice for the new phone is not final yet.
    HandingOver,
    /// The channel ends once its payments have.
    Leaving,
    Closing,
    /// The last channel has ended, and the wallet opens the next by itself.
    Reopening,
    Closed,
}

impl Status {
    const READ_ONLY: [(Self, ReadOnly); 5] = [
        (Self::Copy, ReadOnly::Copy),
        (Self::OldCopy, ReadOnly::Outdated),
        (Self::Superseded, ReadOnly::Superseded),
        (Self::HandedOver, ReadOnly::HandedOver),
        (Self::Awaiting, ReadOnly::Awaiting),
    ];

    pub fn read_only(self) -> Option<ReadOnly> {
        Self::READ_ONLY.into_iter().find(|it| it.0 == self).map(|it| it.1)
    }

    pub(crate) fn of_read_only(cause: ReadOnly) -> Option<Self> {
        Self::READ_ONLY.into_iter().find(|it| it.1 == cause).map(|it| it.0)
    }
}

/// Why a wallet that has reached its relay may not be synced yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("too few watchtowers answer")]
    Towers,
    #[error("the watchtowers {0}")]
    Refused(Refusal),
    #[error(
        "{0} of the payments held for this wallet cannot be collected yet: a relay is down or \
         short of funds"
    )]
    Uncollected(usize),
    #[error("payments are held for this wallet, and its channel is not ready to collect them")]
    Channel,
    #[error(
        "{0} of the payments held for this wallet cannot be collected yet: its last channel closed \
         in mid-claim, and their lock on chain must time out first"
    )]
    Locked(usize),
    #[error("{0} has not answered since the restore, and may have this wallet's money")]
    Unanswered(RelayId),
    #[error("a withdrawal waits until the watchtowers store its id, and too few of them do")]
    Withdrawal,
    #[error(
        "payments for this wallet's orders wait until the watchtowers have shown it which orders \
         were paid before its restore, and it cannot reach them"
    )]
    Unread,
    #[error(
        "the watchtowers have yet to store this wallet's older history, which a restore would lack"
    )]
    History,
    #[error(
        "a close waits until the watchtowers show that no later copy of this wallet has been used, \
         and store its page. Too few of them do. If they are gone for good, close unchecked: that \
         forfeits the channel if this phone was put back from an old image"
    )]
    Close,
    #[error(
        "the watchtowers have no more room for this wallet's diary, so it begins no payment until \
         their operator adds some"
    )]
    DiaryFull,
}

/// Why watchtowers that answer do not guard a channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("are full, and have no room for this wallet's records")]
    Full,
    #[error("are behind the chain")]
    Behind,
    #[error("call this wallet's records invalid")]
    Denied,
}

impl Refusal {
    pub(crate) fn of(finding: Finding) -> Option<Self> {
        match finding {
            Finding::Full => Some(Self::Full),
            Finding::Behind => Some(Self::Behind),
            Finding::Denied => Some(Self::Denied),
            Finding::Good | Finding::Spent | Finding::Late | Finding::Taken => None,
        }
    }
}
