//! Room that letters have brought and no payment has used. A letter can be made up or refunded, and
//! only a close gets room back from a phone that sleeps.

use serde::{Deserialize, Serialize};
use tallyfern_wire::{Amount, Height, PhoneId, Tag};

use super::Loans;
use crate::parts::chain::Chain;
use crate::parts::channels::{ChannelRecord, Channels};
use crate::parts::liquidity::MIN_TAKE_BACK;
use crate::parts::mail::Mailboxes;
use crate::timing::{FRESH_TOP_UP_BLOCKS, UNUSED_TOP_UP_BLOCKS};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TopUp {
    /// The room before it.
    pub had: Amount,
    /// What waited for it, less what has been claimed since.
    pub unclaimed: Amount,
    pub since: Height,
}

impl TopUp {
    pub fn is_gone_from(&self, record: &ChannelRecord) -> bool {
        record.first_room <= self.had
    }

    /// A top-up gives about as much again as what waits.
    pub fn most_room(&self) -> Amount {
        2 * self.unclaimed
    }
}

impl Loans {
    pub fn top_up(&self, phone: &PhoneId) -> Option<&TopUp> {
        self.top_ups.get(phone)
    }

    pub fn forget_top_up(&mut self, phone: &PhoneId) {
        self.top_ups.remove(phone);
    }

    /// Those that have had time to be used.
    pub fn old_top_ups(&self, height: Height) -> impl Iterator<Item = (&PhoneId, &TopUp)> {
        self.top_ups.iter().filter(move |(_, it)| height >= it.since + FRESH_TOP_UP_BLOCKS)
    }

    /// Once a block. Tells whether the old top-ups may hold more than `share`.
    pub fn review_top_ups(&mut self, share: Amount, height: Height) -> bool {
        let most = self.old_top_ups(height).map(|(_, it)| it.most_room());
        self.has_much_unused = most.fold(0, Amount::saturating_add) > share;
        self.has_much_unused
    }

    /// When the relay signs a splice, as its phone can confirm it once the letters have gone, and
    /// again when it is final, as only then can they be claimed.
    pub fn note_top_up(
        &mut self,
        phone: PhoneId,
        old: Tag,
        new: Tag,
        chain: &Chain,
        channels: &Channels,
        mail: &Mailboxes,
    ) {
        let had = channels.seen(&old).channel.state().balances.host;
        let (room, waiting) = (channels.seen(&new).first_room, mail.waiting_for(phone));
        let unclaimed = waiting.min(room);
        if room > had && waiting > had && unclaimed >= MIN_TAKE_BACK {
            let fresh = TopUp { had, unclaimed, since: chain.height() };
            let earlier = self.top_ups.get(&phone).copied().unwrap_or(fresh);
            let (had, unclaimed) = (had.min(earlier.had), unclaimed.max(earlier.unclaimed));
            self.top_ups.insert(phone, TopUp { had, unclaimed, ..fresh });
        }
    }

    /// No phone could use its top-up in those blocks.
    pub fn discount_outage(&mut self, blocks: Height, tip: Height) {
        for (phone, top_up) in Vec::from_iter(self.top_ups.iter().map(|(id, it)| (*id, *it))) {
            self.top_ups.insert(phone, TopUp { since: tip.min(top_up.since + blocks), ..top_up });
        }
    }

    pub fn use_top_up(&mut self, phone: PhoneId, claimed: Amount) {
        let Some(top_up) = self.top_ups.edit(&phone) else { return };
        top_up.unclaimed = top_up.unclaimed.saturating_sub(claimed);
        if top_up.unclaimed < MIN_TAKE_BACK {
            self.top_ups.remove(&phone);
        }
    }

    /// The room to go back to by a splice, so that a phone that wakes each hour is never closed on.
    pub fn room_before_unused_top_up(&self, phone: PhoneId, chain: &Chain) -> Option<Amount> {
        let blocks =
            if self.has_much_unused { FRESH_TOP_UP_BLOCKS } else { UNUSED_TOP_UP_BLOCKS / 2 };
        let is_due = |it: &&TopUp| chain.height() >= it.since + blocks;
        self.top_ups.get(&phone).filter(is_due).map(|it| it.had)
    }
}
