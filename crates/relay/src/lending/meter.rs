//! Which losses count, and what the relay stops giving once they are past its bound.

use tallyfern_channel::Channel;
use tallyfern_channel::closing::{Resolution, Standing};
use tallyfern_channel::tx::{host_cost, reserve, splice_cost};
use tallyfern_wire::channel::{ChannelKind, SPLICE_FEE};
use tallyfern_wire::{Amount, Height, PhoneId, Tag};

use super::losses::{Account, Tenure};
use crate::Relay;
use crate::liquidity::MIN_TOP_UP;

/// The default bound is this part of the funds and the loans. Closing every channel costs far less.
const LOSS_PART: Amount = 32;
const LEAST_BOUND: Amount = 100_000;
/// In a day, with no wait. One phone in a loop must not use up the bound of all.
const MOST_IDLE_CLOSES: u32 = 4;
/// From the first of them until the next channel. Each further close doubles it.
const IDLE_WAIT_BLOCKS: Height = 30;
/// In a day. Each further one needs twice as much waiting as the last, from the least top-up on.
const MOST_LATE_SPLICES: u32 = 3;

impl Relay {
    pub(crate) fn loss_bound(&self) -> Amount {
        let usual = || ((self.funds() + self.loans.total()) / LOSS_PART).max(LEAST_BOUND);
        self.settings.max_daily_loss.unwrap_or_else(usual)
    }

    pub(crate) fn is_past_loss_bound(&self) -> bool {
        let has_strangers = self.settings.assured_room.is_none();
        (has_strangers || self.settings.max_daily_loss.is_some())
            && self.loans.losses.of_last_day(self.height()) > self.loss_bound()
    }

    fn account(&self, phone: PhoneId) -> Account {
        self.loans.losses.account(&phone).unwrap_or_else(|| {
            let tenure = self.members.get(&phone).map_or(Tenure::None, |_| Tenure::Older);
            Account { tenure, ..Account::default() }
        })
    }

    fn edit_account(&mut self, phone: PhoneId, edit: impl FnOnce(&mut Account)) {
        let mut account = self.account(phone);
        edit(&mut account);
        self.loans.losses.set_account(phone, account);
    }

    /// Before the phone is a member, so that it is not taken for an old one.
    pub(crate) fn open_account(&mut self, phone: PhoneId) {
        self.edit_account(phone, |_| {});
    }

    /// Its phone gets another channel even past the bound, once that close has proved cheap.
    pub(super) fn note_take_back(&mut self, phone: PhoneId, tag: Tag) {
        self.edit_account(phone, |account| account.taken_back = Some(tag));
    }

    pub(crate) fn check_opening(&self, phone: PhoneId) -> Result<(), &'static str> {
        let (account, height) = (self.account(phone), self.height());
        let must_wait = |doublings| {
            let blocks = IDLE_WAIT_BLOCKS.saturating_mul(Height::saturating_pow(2, doublings));
            account.idle_closes.age(height) < blocks
        };
        if account.idle_closes.at(height).checked_sub(MOST_IDLE_CLOSES).is_some_and(must_wait) {
            Err("this phone has closed too many unused channels here today, and must wait")
        } else if self.is_past_loss_bound() && !account.tenure.is_established(height) {
            Err("the relay takes no new phones today")
        } else {
            Ok(())
        }
    }

    /// Whether the relay would pay for another splice of `old`. One that is under way must be ended.
    pub(crate) fn pays_for_splice(&self, phone: PhoneId, old: &Tag) -> bool {
        let count = self.account(phone).late_splices.at(self.height());
        let is_needed = |doublings| {
            let waiting = self.waiting_for(phone).min(self.funds());
            waiting.checked_shr(doublings).is_some_and(|it| it >= MIN_TOP_UP)
        };
        count.checked_sub(MOST_LATE_SPLICES).is_none_or(is_needed)
            || self.open_channel(old).is_none_or(is_outdated)
            || !self.is_past_loss_bound()
    }

    /// For a funding that is final, or closed before. An opening counts only if its channel does not last.
    pub(crate) fn count_funding(&mut self, tag: Tag) {
        let Some((phone, funding)) = self.phone_of(&tag).zip(self.funding(&tag)) else { return };
        let height = self.height();
        let coins = funding.inputs().len().saturating_sub(1);
        let Some(old) = funding.replaces else {
            if self.channels.current(&phone).is_none_or(|current| current == tag) {
                self.loans.top_ups.remove(&phone);
            }
            return self.edit_account(phone, |account| {
                account.tenure = Tenure::Since(height);
                account.opening_fees += opening_fee(coins + 1);
            });
        };
        if self.loans.top_ups.get(&phone).is_some_and(|it| it.is_gone_from(self.seen_channel(&tag)))
        {
            self.loans.top_ups.remove(&phone);
        }
        if self.channels.get(&old).is_some() {
            self.note_top_up(phone, old, tag);
        }
        let Some(old) = self.channels.get(&old).filter(|it| !is_outdated(&it.channel)) else {
            return;
        };
        let balance = |channel: &Channel| channel.state().balances.guest;
        let is_free = balance(&old.channel) == balance(&self.seen_channel(&tag).channel);
        // The old bell is no coin.
        let (coins, fee) = (coins.saturating_sub(1), if is_free { 0 } else { SPLICE_FEE });
        let loss = splice_cost(ChannelKind::Phone, 0, fee, 0, coins);
        if loss > 0 {
            if self.is_past_loss_bound() {
                self.edit_account(phone, |it| it.late_splices.add(height));
            }
            self.loans.losses.add(height, loss);
        }
    }

    /// For a close whose spends are final. `is_own` is whether the relay chose to publish.
    pub(crate) fn count_close(&mut self, tag: Tag, resolution: &Resolution, is_own: bool) {
        let Some(phone) = self.phone_of(&tag).filter(|_| resolution.ending.is_some()) else {
            return;
        };
        let height = self.height();
        if !self.loans.losses.add_close(height, tag, resolution.chain_fees) {
            return;
        }
        let has_lasted = matches!(
            self.account(phone).tenure,
            tenure @ (Tenure::Since(_) | Tenure::Older) if tenure.is_established(height)
        );
        if !has_lasted {
            self.loans.losses.add(height, self.account(phone).opening_fees);
        }
        let is_unused = self.seen_channel(&tag).channel.state().number == 0;
        let has_another = self.channels.current(&phone).is_some();
        self.edit_account(phone, |account| {
            account.opening_fees = 0;
            let is_taken_back = account.taken_back.take_if(|it| *it == tag).is_some();
            let keeps_place = has_lasted || (is_taken_back && is_plain(resolution));
            if !has_another {
                account.tenure = if keeps_place { Tenure::Earned } else { Tenure::None };
            }
            match is_unused {
                true if !is_own && !has_lasted => account.idle_closes.add(height),
                true => {}
                false => account.idle_closes = Default::default(),
            }
        });
    }
}

/// Locks and revoked states let a phone burn the channel's reserve.
fn is_plain(close: &Resolution) -> bool {
    let published = close.ending.and_then(|ending| ending.commitment);
    published.is_some_and(|it| it.standing == Standing::Live)
        && close.claims.is_empty()
        && close.locks.is_empty()
}

fn opening_fee(coins: usize) -> Amount {
    host_cost(ChannelKind::Phone, 0, coins) - reserve(ChannelKind::Phone)
}

/// Its splice to today's kind is the relay's own wish.
fn is_outdated(channel: &Channel) -> bool {
    channel.terms().kind != ChannelKind::Phone
}
