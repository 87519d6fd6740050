//! Where a wallet's channel is in its life, and what holds up a sync.

use serde::Serialize;
use tallyfern_wire::chain::Coin;
use tallyfern_wire::channel::{ClaimLock, Side};
use tallyfern_wire::directory::Directory;
use tallyfern_wire::{Amount, RelayId};

use crate::account::{Home, OwnCoin, Wish};
use crate::{Incoming, IncomingStage, ReadOnly, Wallet};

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
}

impl Wallet {
    /// Until its relay knows the phone, what is paid to its invoice is refunded. A restore may have
    /// yet to learn which relay that is.
    pub fn knows_its_relay(&self) -> bool {
        let account = &self.account;
        let is_known =
            account.homes().next().is_some() || account.named_indexes.contains_key(&account.relay);
        is_known && account.recovery.is_none() && self.read_only() != Some(ReadOnly::Awaiting)
    }

    /// Whether a leave has called off the channel that was to tell of a move. Payments then still go to
    /// the old relay.
    pub fn has_left_in_mid_move(&self) -> bool {
        let account = &self.account;
        let is_here = |home: &Home| home.ticket.relay == account.relay;
        self.status() == Status::Closed
            && !account.move_is_stored
            && !account.ended.iter().rfind(|home| !home.is_restored()).is_some_and(is_here)
            // Backups come in any order, and at any time.
            && !account.ended.iter().any(|home| home.is_restored() && is_here(home))
    }

    pub fn obstacle(&self) -> Option<Obstacle> {
        self.session_obstacle().or(self.lasting_obstacle())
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
        self.due_from_close(home).saturating_sub(paid)
    }

    /// The balance and the won claims of the published state, which may be one ahead of the last
    /// complete one. A pending payment that is not settled is left out, as it is shown apart.
    pub(super) fn due_from_close(&self, home: &Home) -> Amount {
        let last = home.channel.state();
        let commitment = home.report().and_then(|report| report.ending?.commitment);
        let published = home.states().filter(|it| commitment.is_some_and(|c| c.state == it.number));
        let published = published.min_by_key(|it| it.balances.guest);
        let state = published.unwrap_or(last);
        let unsettled = || self.incoming.iter().filter(|it| it.line == home.line && !it.settled);
        let is_locked = |got: &Incoming| state.claimed_hashes().any(|it| *it == got.face.hash);
        let apart = unsettled().filter(|it| it.stage == IncomingStage::Pending && !is_locked(it));
        let gain = state.balances.guest.saturating_sub(last.balances.guest);
        let apart = gain.min(apart.map(|it| it.face.amount).sum());
        // From the phone's own commitment, a claim is paid only after the penalty window.
        let is_delayed = published.is_some() && commitment.is_some_and(|it| it.by == Side::Guest);
        let won = |lock: &ClaimLock| {
            let open = || unsettled().filter(|it| lock.hashes.contains(&it.face.hash));
            let was_claimed = |hash| {
                home.shown.contains(hash)
                    || self.incoming.get(hash).is_some_and(|it| it.line == home.line)
            };
            if is_delayed && open().next().is_none() && lock.hashes.iter().any(was_claimed) {
                return lock.amount;
            }
            open().filter(|it| it.stage == IncomingStage::Received).map(|it| it.face.amount).sum()
        };
        state.balances.guest - apart + state.claims.iter().map(won).sum::<Amount>()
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
            || (self.coverage.as_ref().is_some_and(|it| it.has_letters_behind)
                && self.has_left_in_mid_move())
    }
}
