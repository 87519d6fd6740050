//! Where a wallet's channel is in its life, and what holds up a sync.

use serde::Serialize;
use tallyfern_wire::RelayId;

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
}
