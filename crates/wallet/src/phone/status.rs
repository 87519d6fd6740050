//! Where a wallet's channel is in its life, and what holds up a sync.

use serde::Serialize;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::{Amount, RelayId};

use crate::account::{Home, OwnCoin, Wish};
use crate::{ReadOnly, Wallet};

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
    #[error("{0} has not answered since the restore, and may have this wallet's money")]
    Unanswered(RelayId),
    #[error("a withdrawal with no channel waits until its deposit is {BURIED_BLOCKS} blocks deep")]
    ShallowDeposit,
}

impl Wallet {
    /// Until then its invoice may name the wrong relay, and what is paid to that is refunded.
    pub fn knows_its_relay(&self) -> bool {
        self.account.recovery.is_none() && self.read_only() != Some(ReadOnly::Awaiting)
    }

    pub fn obstacle(&self) -> Option<Obstacle> {
        let depth = self.withdrawal_awaits_depth().then_some(Obstacle::ShallowDeposit);
        depth.or(self.session_obstacle()).or(self.lasting_obstacle())
    }

    /// What leaves a sync unfinished, though it has done all that it can.
    pub fn lasting_obstacle(&self) -> Option<Obstacle> {
        self.silent_relay().filter(|_| self.read_only().is_none()).map(Obstacle::Unanswered)
    }

    fn session_obstacle(&self) -> Option<Obstacle> {
        let Some(session) = self.trading_session() else {
            let is_held = self.has_unshown_letters() || !self.session()?.inbox.is_empty();
            return is_held.then_some(Obstacle::Channel);
        };
        let letters = session.inbox.faces().len();
        let lacks_height = self.height().is_none() && self.wants_height();
        if lacks_height || !self.account.usable_home()?.owed.is_empty() {
            return Some(Obstacle::Towers);
        }
        (letters > 0).then_some(Obstacle::Uncollected(letters))
    }

    pub fn status(&self) -> Status {
        let cause = self.read_only();
        if let Some((status, _)) = Status::READ_ONLY.into_iter().find(|it| Some(it.1) == cause) {
            return status;
        }
        let account = &self.account;
        let Some(home) = &account.home else {
            return match account.ended.last() {
                _ if account.recovery.is_some() => Status::Restoring,
                _ if matches!(account.wish, Some(Wish::PayOut(it)) if it.amount.is_none()) => {
                    Status::Leaving
                }
                _ if account.stays => Status::Reopening,
                _ if account.opening.is_some() => Status::Opening,
                Some(_) => Status::Closed,
                None => Status::NoChannel,
            };
        };
        match account.wish {
            _ if !home.is_usable() => Status::Closing,
            Some(Wish::Close) => Status::Closing,
            Some(Wish::Leave { .. }) => Status::Leaving,
            _ if self.named_heir().is_some() => Status::HandingOver,
            _ => Status::Open,
        }
    }

    pub fn directory(&self) -> &Directory {
        &self.setup.directory
    }

    /// What closed channels have yet to pay out.
    pub fn awaited_from_closes(&self) -> Amount {
        let homes = self.account.homes().filter(|_| !self.is_inert());
        homes.map(|home| self.awaited_from(home)).sum()
    }

    pub(super) fn awaited_from(&self, home: &Home) -> Amount {
        let Some(report) = home.report().filter(|_| !home.is_closed()) else { return 0 };
        // A restored wallet can find a payout before it has read the close.
        let found = self.plain_money(|own| own.channel == Some(home.index));
        let paid = self.paid_by_close(home).max(found) + report.chain_fees;
        home.closing_balance().saturating_sub(paid)
    }

    /// A withdrawal that has not confirmed, with its fee. One that is signed can outrun a close.
    pub fn awaited_withdrawal(&self) -> Amount {
        let signed = self.account.next.as_ref().filter(|next| next.withdrawn > 0);
        signed.map_or_else(|| self.withdrawing(), |next| next.withdrawn + next.fee)
    }

    /// What the coins that pass `test` are worth, with those that a first channel is to take in.
    pub(super) fn plain_money(&self, test: impl Fn(&OwnCoin) -> bool) -> Amount {
        let opening = self.account.opening.as_ref();
        let is_brought = |own: &OwnCoin| opening.is_some_and(|it| it.coins.contains(&own.coin));
        let others = self.account.coins.iter().filter(|own| !is_brought(own)).copied();
        let brought = opening.and_then(|it| {
            let coin = Coin { amount: it.balance, ..*it.coins.first()? };
            Some(OwnCoin { coin, channel: None })
        });
        OwnCoin::sum(&others.chain(brought).filter(test).collect::<Vec<_>>())
    }

    /// What a final splice has taken in, until the wallet has moved to its channel.
    pub(super) fn spliced_in(&self) -> Amount {
        let next = self.account.next.as_ref().filter(|next| next.confirmed.is_some());
        let has = |home: &Home| home.channel.state().balances.guest;
        next.zip(self.account.home.as_ref()).map_or(0, |(next, old)| {
            (has(&next.home) + next.withdrawn + next.fee).saturating_sub(has(old))
        })
    }

    /// Whether the relay holds payments that it has yet to show.
    pub(super) fn has_unshown_letters(&self) -> bool {
        self.session().is_some_and(|session| session.inbox.has_more())
    }
}

impl Home {
    /// The published state may be one ahead, and have more of the balance in holds.
    pub(super) fn closing_balance(&self) -> Amount {
        let published = self.report().and_then(|report| report.ending?.commitment);
        let states = self.states().filter(|it| published.is_some_and(|p| p.state == it.number));
        states.map(|it| it.balances.guest).fold(self.channel.state().balances.guest, Amount::min)
    }
}
