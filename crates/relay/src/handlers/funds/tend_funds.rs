//! Once a block: closing the channels that the relay wants back, and keeping enough coins free.

use std::cmp::Reverse;

use tallyfern_wire::chain::USUAL_FEE_RATE;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{Amount, Tag};

use crate::borrows::TendFundsHandler;
use crate::parts::channels::{ChannelRecord, Phase};
use crate::parts::liquidity::MIN_TAKE_BACK;
use crate::timing::UNUSED_TOP_UP_BLOCKS;
use crate::upgrade::SUNSET_CAUSE;

/// Leaves most of each block to others.
const RETIREMENT_CLOSES_PER_BLOCK: usize = 200;
/// Room that is given up on may be this part of all the relay's money.
const STALE_PART: Amount = 4;
const CLOSES_PER_BLOCK: usize = 16;

impl TendFundsHandler<'_> {
    /// A flood would only make these closes dear.
    pub fn close_obsolete_channels(&mut self) {
        self.liquidity.note_sunset(self.sunset.is_near(self.chain.height()));
        if self.chain.fee_rate() <= USUAL_FEE_RATE {
            let is_live = |it: &ChannelRecord| {
                !matches!(it.phase, Phase::Closing(_) | Phase::Replaced { .. })
            };
            let stands = |tag: &Tag| self.channels.peek(tag, is_live) == Some(true);
            let relays = self.settings.directory.relays.len();
            for tag in self.sunset.take_due(self.chain.height(), relays, stands) {
                self.close_channel().force_close(tag, SUNSET_CAUSE);
            }
        }
    }

    pub fn close_if_retired(&mut self) {
        if self.settings.own_status() == RelayStatus::Retired {
            let left = self.channels.all_current();
            for tag in left.take(RETIREMENT_CLOSES_PER_BLOCK).collect::<Vec<_>>() {
                self.close_channel().force_close(tag, "the relay is retired");
            }
        }
    }

    /// Once a block. The largest go first, and only as many as bring the rest within their share.
    fn take_unused_room_back(&mut self) {
        let owned = self.position().cover().means + self.loans.total();
        let (share, height) = (owned / STALE_PART, self.chain.height());
        if !self.loans.review_top_ups(share, height) {
            return;
        }
        let stale = self.loans.old_top_ups(height).filter_map(|(&phone, top_up)| {
            let tag = self.channels.current(&phone)?;
            // A close would keep the phone's own money from it for a penalty window.
            let (room, is_used) = self.channels.peek(&tag, |it| {
                let state = it.channel.state();
                let is_used = state.number > 0 || state.balances.guest > 0;
                (it.first_room.min(state.balances.host), is_used)
            })?;
            let is_in_touch = is_used || self.sessions.connection_of(&phone).is_some();
            let is_stale = (height >= top_up.since + UNUSED_TOP_UP_BLOCKS
                && (!is_used || self.liquidity.is_short(height)))
                || (!is_in_touch && self.mail.waiting_for(phone) < top_up.unclaimed / 2);
            let room = room.saturating_sub(top_up.had).min(top_up.most_room());
            // The close would lock the room that those letters count on.
            let is_needed =
                || self.budget().lapsing_in_close(phone, height) >= top_up.unclaimed / 2;
            (is_stale && !is_needed()).then_some((Reverse(room), tag, phone))
        });
        let mut stale = Vec::from_iter(stale.filter(|(room, ..)| room.0 >= MIN_TAKE_BACK));
        stale.sort_unstable();
        let mut total: Amount = stale.iter().map(|(room, ..)| room.0).sum();
        for (Reverse(room), tag, phone) in stale.into_iter().take(CLOSES_PER_BLOCK) {
            if total <= share {
                break;
            }
            self.close_channel()
                .force_close(tag, "its top-up was never used, and the funds are needed");
            self.loans.note_take_back(phone, tag, self.members);
            total -= room;
        }
    }

    pub fn tend_coins(&mut self) {
        if !self.context.is_sentry {
            self.take_unused_room_back();
            let (chain, has_phones) =
                ((self.chain.height(), self.chain.fee_rate()), self.members.has_any());
            let tx = self.liquidity.recoin(self.utxos, chain, has_phones);
            self.effects.broadcast(tx.map(|tx| vec![tx]));
        }
    }
}
