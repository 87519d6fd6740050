//! Counting what phones' fundings and closes have cost the relay.

use tallyfern_channel::Channel;
use tallyfern_channel::closing::{Resolution, Standing};
use tallyfern_channel::tx::{host_cost, reserve, splice_cost};
use tallyfern_wire::channel::{ChannelKind, SPLICE_FEE};
use tallyfern_wire::{Amount, Tag};

use crate::borrows::CountLossesHandler;
use crate::parts::channels::ChannelRecord;
use crate::parts::liquidity::is_worn;
use crate::parts::loans::Tenure;
use crate::upgrade::is_outdated;

impl CountLossesHandler<'_> {
    /// For a funding that is final, or closed before. An opening counts only if its channel does not last.
    pub fn count_funding(&mut self, tag: Tag) {
        let Some((phone, funding)) = self.channels.phone_of(&tag).zip(self.channels.funding(&tag))
        else {
            return;
        };
        let height = self.chain.height();
        let coins = funding.inputs().len().saturating_sub(1);
        let Some(old) = funding.replaces else {
            if self.channels.current(&phone).is_none_or(|current| current == tag) {
                self.loans.forget_top_up(&phone);
            }
            return self.loans.edit_account(
                phone,
                |account| {
                    account.tenure = Tenure::Since(height);
                    account.opening_fees += opening_fee(coins + 1);
                },
                self.members,
            );
        };
        if self.loans.top_up(&phone).is_some_and(|it| it.is_gone_from(self.channels.seen(&tag))) {
            self.loans.forget_top_up(&phone);
        }
        if self.channels.get(&old).is_some() {
            self.loans.note_top_up(phone, old, tag, self.chain, self.channels, self.mail);
        }
        let is_due =
            |it: &ChannelRecord| is_outdated(&it.channel) || is_worn(it, height, self.settings);
        let Some(old) = self.channels.get(&old).filter(|it| !is_due(it)) else {
            return;
        };
        let balance = |channel: &Channel| channel.state().balances.guest;
        let new = self.channels.seen(&tag);
        let is_free = new.is_free_deposit || balance(&old.channel) == balance(&new.channel);
        // The old bell is no coin.
        let (coins, fee) = (coins.saturating_sub(1), if is_free { 0 } else { SPLICE_FEE });
        let loss = splice_cost(ChannelKind::Phone, 0, fee, 0, coins);
        if loss > 0 {
            if self.budget().is_past_loss_bound() {
                self.loans.edit_account(phone, |it| it.late_splices.add(height), self.members);
            }
            self.loans.losses_mut().add(height, loss);
        }
    }

    /// For a close whose spends are final. `is_own` is whether the relay chose to publish.
    pub fn count_close(&mut self, tag: Tag, resolution: &Resolution, is_own: bool) {
        let Some(phone) = self.channels.phone_of(&tag).filter(|_| resolution.ending.is_some())
        else {
            return;
        };
        let height = self.chain.height();
        if !self.loans.losses_mut().add_close(height, tag, resolution.chain_fees) {
            return;
        }
        let has_lasted = matches!(
            self.loans.account(phone, self.members).tenure,
            tenure @ (Tenure::Since(_) | Tenure::Older) if tenure.is_established(height)
        );
        if !has_lasted {
            let opening_fees = self.loans.account(phone, self.members).opening_fees;
            self.loans.losses_mut().add(height, opening_fees);
        }
        let is_unused = self.channels.seen(&tag).channel.state().number == 0;
        let has_another = self.channels.current(&phone).is_some();
        self.loans.edit_account(
            phone,
            |account| {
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
            },
            self.members,
        );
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
