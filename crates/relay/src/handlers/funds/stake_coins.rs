//! Setting coins and keys aside for a funding.

use bitcoin::OutPoint;
use tallyfern_channel::Stake;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::{Amount, PhoneId};

use crate::borrows::StakeCoinsHandler;
use crate::parts::liquidity::MIN_TOP_UP;
use crate::parts::mail::Opening;
use crate::parts::utxos::FEE_RESERVE;
use crate::plan::MOST_LENT;

/// In place of `MOST_LENT`, for a phone whose channel has just been closed, as a stranger's can be too.
const MOST_LENT_AGAIN: Amount = 2 * MOST_LENT;

impl StakeCoinsHandler<'_> {
    /// The room of a new channel, or `None` if the relay takes no new phone now. More room comes
    /// by a splice, when there is something to receive. `cost` is that of a channel with none.
    pub fn opening_room(
        &mut self,
        phone: PhoneId,
        (asked, brought): (Amount, Amount),
        cost: Amount,
    ) -> Option<Amount> {
        let (lent, funds) = (self.loans.total() + cost, self.utxos.funds());
        let asked = asked.min(self.settings.max_room);
        let spare = self.budget().lendable(cost);
        let assured = self.settings.assured_room.map(|room| room.min(asked));
        let room = assured.filter(|room| room + cost <= self.budget().free_funds()).unwrap_or(0);
        let room = room.max(asked.min(brought.max(MIN_TOP_UP)).min(spare));
        // A close gives the relay back what the phone's last channel took.
        let returns = self.channels.closing(phone).next().is_some()
            && self.channels.paying_out(phone, self.recent).count() <= 1
            && self
                .channels
                .paying_out(phone, self.recent)
                .all(|tag| self.channels.is_under_way(&tag));
        let most_lent = if returns { MOST_LENT_AGAIN } else { MOST_LENT };
        // Such a phone may take the slack too, and none takes what is set aside for others.
        let is_owed_one = assured.is_some() || returns || self.mail.has_promised(phone);
        let most = match is_owed_one {
            true => self.budget().headroom().unpromised(self.loans.total()),
            false => self.budget().free_funds(),
        };
        let is_covered = cost <= most || self.mail.places().of(phone).opening == Opening::Kept;
        let is_taken =
            is_covered && (assured.is_some() || lent / most_lent <= funds.saturating_sub(cost));
        if !is_taken {
            self.liquidity.note_shortage(self.chain.height());
        }
        is_taken.then_some(room)
    }

    fn take_coins(
        &mut self,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        if !self.utxos.can_spare(cost(1).saturating_add(self.position().spare_on_all_trunks())) {
            self.liquidity.note_shortage(self.chain.height());
        }
        self.utxos.can_spare(cost(1)).then_some(())?;
        let coins = self.liquidity.take_coins(self.utxos, &cost)?;
        self.liquidity.on_top_up_funded(cost(1));
        Some(coins)
    }

    /// For a splice that a phone cannot do without, as one with an unsealed channel cannot pay before.
    /// Phones can ask at will, so half of the reserve stays.
    pub fn take_from_reserve(
        &mut self,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        (self.utxos.total() >= FEE_RESERVE / 2 + cost(1)).then(|| self.utxos.take(cost))?
    }

    /// Reserves coins for `cost`, which depends on their number.
    pub fn stake(
        &mut self,
        balance: Amount,
        old_funding: Option<OutPoint>,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Stake> {
        let coins = if cost(0) == 0 { Vec::new() } else { self.take_coins(cost)? };
        self.stake_coins(balance, old_funding, coins)
    }

    /// The plan has allowed for it, so it is no sign of a shortage.
    pub fn stake_on_trunk(
        &mut self,
        balance: Amount,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Stake> {
        self.utxos.can_spare(cost(1)).then_some(())?;
        let coins = self.liquidity.take_coins(self.utxos, cost)?;
        self.stake_coins(balance, None, coins)
    }

    fn stake_coins(
        &mut self,
        balance: Amount,
        old_funding: Option<OutPoint>,
        coins: Vec<(OutPoint, Amount, SignKey)>,
    ) -> Option<Stake> {
        let first_input = old_funding.or(coins.first().map(|coin| coin.0))?;
        Some(Stake::new(
            self.seeds.draw_keys(first_input, self.settings),
            balance,
            coins,
            self.utxos.change_key(),
        ))
    }
}
