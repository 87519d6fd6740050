//! Room that letters have brought and no payment has used. A letter can be made up or refunded, and
//! only a close gets room back from a phone that sleeps.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::{Amount, Height, PhoneId, Tag};

use crate::Relay;
use crate::channels::ChannelRecord;
use crate::liquidity::MIN_TAKE_BACK;

/// Room that is given up on may be this part of all the relay's money.
const STALE_PART: Amount = 4;
/// A splice confirms and is used well within this.
const FRESH_BLOCKS: Height = 30;
/// A payee whose letters still wait has two more of its hourly wakes to claim them.
const PATIENCE_BLOCKS: Height = DEFAULT_EXPIRY_BLOCKS / 12;
const CLOSES_PER_BLOCK: usize = 16;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TopUp {
    /// The room before it.
    had: Amount,
    /// What waited for it, less what has been claimed since.
    unclaimed: Amount,
    since: Height,
}

impl Relay {
    /// When the relay signs a splice, as its phone can confirm it once the letters have gone, and
    /// again when it is final, as only then can they be claimed.
    pub(crate) fn note_top_up(&mut self, phone: PhoneId, old: Tag, new: Tag) {
        let had = self.seen_channel(&old).channel.state().balances.host;
        let (room, waiting) = (self.seen_channel(&new).first_room, self.waiting_for(phone));
        let unclaimed = waiting.min(room);
        if room > had && waiting > had && unclaimed >= MIN_TAKE_BACK {
            let fresh = TopUp { had, unclaimed, since: self.height() };
            let earlier = self.loans.top_ups.get(&phone).copied().unwrap_or(fresh);
            let (had, unclaimed) = (had.min(earlier.had), unclaimed.max(earlier.unclaimed));
            self.loans.top_ups.insert(phone, TopUp { had, unclaimed, ..fresh });
        }
    }

    pub(crate) fn use_top_up(&mut self, phone: PhoneId, claimed: Amount) {
        let Some(top_up) = self.loans.top_ups.edit(&phone) else { return };
        top_up.unclaimed = top_up.unclaimed.saturating_sub(claimed);
        if top_up.unclaimed < MIN_TAKE_BACK {
            self.loans.top_ups.remove(&phone);
        }
    }

    /// The room to go back to by a splice, so that a phone that wakes each hour is never closed on.
    pub(crate) fn room_before_unused_top_up(&self, phone: PhoneId) -> Option<Amount> {
        let blocks = if self.loans.has_much_unused { FRESH_BLOCKS } else { PATIENCE_BLOCKS / 2 };
        let is_due = |it: &&TopUp| self.height() >= it.since + blocks;
        self.loans.top_ups.get(&phone).filter(is_due).map(|it| it.had)
    }

    pub(crate) fn waiting_for(&self, phone: PhoneId) -> Amount {
        let waiting = self.mail.of(phone).filter(|mail| mail.is_waiting());
        waiting.map(|mail| mail.letter.face.amount).fold(0, Amount::saturating_add)
    }

    /// Once a block. The largest go first, and only as many as bring the rest within their share.
    pub(crate) fn take_unused_room_back(&mut self) {
        let owned = self.outside_phones() + self.loans.total();
        let (share, height) = (owned / STALE_PART, self.height());
        let is_old = |(_, it): &(&PhoneId, &TopUp)| height >= it.since + FRESH_BLOCKS;
        let most = self.loans.top_ups.iter().filter(is_old).map(|(_, it)| it.most_room());
        self.loans.has_much_unused = most.fold(0, Amount::saturating_add) > share;
        if !self.loans.has_much_unused {
            return;
        }
        let stale = self.loans.top_ups.iter().filter(is_old).filter_map(|(&phone, top_up)| {
            let tag = self.channels.current(&phone)?;
            // A close would keep the phone's own money from it for a penalty window.
            let (room, is_used) = self.channels.peek(&tag, |it| {
                let state = it.channel.state();
                let is_used = state.number > 0 || state.balances.guest > 0;
                (it.first_room.min(state.balances.host), is_used)
            })?;
            let is_in_touch = is_used || self.sessions.connection_of(&phone).is_some();
            let is_stale = height >= top_up.since + PATIENCE_BLOCKS
                || (!is_in_touch && self.waiting_for(phone) < top_up.unclaimed / 2);
            let room = room.saturating_sub(top_up.had).min(top_up.most_room());
            is_stale.then_some((Reverse(room), tag, phone))
        });
        let mut stale = Vec::from_iter(stale.filter(|(room, ..)| room.0 >= MIN_TAKE_BACK));
        stale.sort_unstable();
        let mut total: Amount = stale.iter().map(|(room, ..)| room.0).sum();
        for (Reverse(room), tag, phone) in stale.into_iter().take(CLOSES_PER_BLOCK) {
            if total <= share {
                break;
            }
            self.force_close(tag, "its top-up was never used, and the funds are needed");
            self.note_take_back(phone, tag);
            total -= room;
        }
    }
}

impl TopUp {
    pub(super) fn is_gone_from(&self, record: &ChannelRecord) -> bool {
        record.first_room <= self.had
    }

    /// A top-up gives about as much again as what waits.
    fn most_room(&self) -> Amount {
        2 * self.unclaimed
    }
}
