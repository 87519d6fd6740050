//! Where the relay's money goes: its estimate of what it can carry, phones' room, and its coins.

mod renewals;
mod usual;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::tx::{payout, recoin};
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::{Amount, Height};

use self::renewals::RenewalPace;
pub(crate) use self::renewals::is_worn;
use self::usual::UsualPayment;
use crate::invariants::{Broken, holds};
use crate::parts::utxos::{BUMP_RATES, FEE_COIN, FEE_RESERVE, UtxoPool};
use crate::plan::{TOP_UP_FEE, Wait, Waits};
use crate::timing::{COIN_SPLIT_BLOCKS, REJECTION_BLOCKS, SHORTAGE_BLOCKS};

const COIN_TARGETS: (usize, usize) = (32, 4096);
/// Each step takes a block or two, and a storm of top-ups does not wait.
const COIN_GROWTH: usize = 16;
const MAX_PIECES: usize = 1024;
const MIN_PIECE: Amount = 50_000;
/// The least that is worth a splice's fee to take back.
pub(crate) const MIN_TAKE_BACK: Amount = 50_000;
/// A splice costs about as much as this much idle room is worth, so none gives less.
pub(crate) const MIN_TOP_UP: Amount = 20_000;
/// The most room that a top-up gives beyond need, as a part of the relay's funds.
pub(crate) const EXTRA_PART: Amount = 32;

pub(crate) struct Liquidity {
    short_until: Height,
    /// Each funding takes whole coins for two blocks, so their number bounds the rate of splices.
    coin_target: usize,
    lacked_coins: bool,
    /// The coins that are being split or joined, and until when they are kept for that.
    recoining: Option<(Vec<OutPoint>, Height)>,
    blocked_top_ups: Waits,
    /// The most that a payee waits for in one funding.
    expected_funding: Amount,
    usual_payment: UsualPayment,
    renewals: RenewalPace,
    /// Channels of older kinds will soon be closed.
    is_sunset_near: bool,
    /// A withdrawal can be paid once peers have given their idle credit back.
    is_withdrawal_due: bool,
}

impl Default for Liquidity {
    fn default() -> Self {
        let (short_until, lacked_coins, recoining, usual_payment, renewals) = Default::default();
        Self {
            short_until,
            coin_target: COIN_TARGETS.0,
            lacked_coins,
            recoining,
            blocked_top_ups: Waits::default(),
            expected_funding: 0,
            usual_payment,
            renewals,
            is_sunset_near: false,
            is_withdrawal_due: false,
        }
    }
}

impl Liquidity {
    pub fn note_shortage(&mut self, height: Height) {
        self.short_until = self.short_until.max(height + SHORTAGE_BLOCKS);
    }

    pub fn note_rejection(&mut self, height: Height) {
        self.short_until = height + REJECTION_BLOCKS;
    }

    pub fn note_withdrawal(&mut self, is_due: bool) {
        self.is_withdrawal_due = is_due;
    }

    pub fn is_withdrawal_due(&self) -> bool {
        self.is_withdrawal_due
    }

    pub fn is_short(&self, height: Height) -> bool {
        height < self.short_until
    }

    /// For a letter that lacks this much room. It is kept only if no funding could give that now.
    pub fn note_top_up(&mut self, lack: Amount, utxos: &UtxoPool, height: Height) {
        if lack > utxos.most_for_top_up() {
            self.blocked_top_ups.note(lack + TOP_UP_FEE, height);
        }
    }

    pub fn take_new_wait(&mut self, height: Height) -> bool {
        self.blocked_top_ups.take_news(height)
    }

    pub fn on_top_up_funded(&mut self, cost: Amount) {
        self.blocked_top_ups.on_met(2 * cost + TOP_UP_FEE);
    }

    pub fn blocked_top_ups(&self, height: Height) -> Vec<Wait> {
        self.blocked_top_ups.at(height)
    }

    pub fn expect_funding(&mut self, amount: Amount) {
        self.expected_funding = amount;
    }

    pub fn note_sunset(&mut self, is_near: bool) {
        self.is_sunset_near = is_near;
    }

    pub fn is_sunset_near(&self) -> bool {
        self.is_sunset_near
    }

    pub fn may_renew(&self, height: Height) -> bool {
        self.renewals.has_slot(height)
    }

    pub fn note_renewal(&mut self, height: Height, relays: usize) {
        self.renewals.take_slot(height, relays);
    }

    pub fn note_claimed(&mut self, amount: Amount) {
        self.usual_payment.note(amount);
    }

    pub fn usual_payment(&self) -> &UsualPayment {
        &self.usual_payment
    }

    pub fn take_coins(
        &mut self,
        utxos: &mut UtxoPool,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        let coins = utxos.take(cost);
        self.lacked_coins |= utxos.free_coins_over(MIN_PIECE / 2, 1) == 0;
        coins
    }

    /// Once a block: joins coins if a payee waits for more than one funding can take, or else splits one.
    pub fn recoin(
        &mut self,
        utxos: &mut UtxoPool,
        (height, fee_rate): (Height, Amount),
        has_phones: bool,
    ) -> Option<Transaction> {
        let is_over = |(coins, until): &mut (Vec<_>, _)| {
            height >= *until || coins.iter().any(|&coin| utxos.spendable(coin).is_none())
        };
        if let Some((coins, _)) = self.recoining.take_if(is_over) {
            coins.into_iter().for_each(|coin| utxos.release(coin));
        }
        if self.recoining.is_some() {
            return None;
        }
        let tx = self.join_coins(utxos).or_else(|| self.split_coin(utxos, fee_rate, has_phones))?;
        let coins = Vec::from_iter(tx.input.iter().map(|input| input.previous_output));
        coins.iter().for_each(|&coin| utxos.reserve(coin));
        self.recoining = Some((coins, height + COIN_SPLIT_BLOCKS));
        Some(tx)
    }

    fn join_coins(&self, utxos: &UtxoPool) -> Option<Transaction> {
        (self.expected_funding > utxos.reach()).then_some(())?;
        payout(&utxos.to_join(self.expected_funding)?, None, &utxos.change_key())
    }

    /// Breaks the largest coin up when few are free, or too few are kept for fees.
    /// Before the first phone only trunks take coins, and those want large ones.
    fn split_coin(
        &mut self,
        utxos: &UtxoPool,
        fee_rate: Amount,
        has_phones: bool,
    ) -> Option<Transaction> {
        let missing = self.missing_coins(utxos, has_phones);
        let missing = if missing > self.coin_target / 2 { missing } else { 0 };
        let coin = utxos.largest_plain().filter(|_| fee_rate <= BUMP_RATES.0)?;
        let reach = utxos.reach();
        if (reach.saturating_sub(coin.amount) + 1..=reach).contains(&self.expected_funding) {
            return None;
        }
        let count = missing.min(MAX_PIECES).min((coin.amount / 2 / MIN_PIECE) as usize);
        let mut pieces = vec![coin.amount / 2 / count.max(1) as Amount; count];
        let fitting = ((coin.amount - pieces.iter().sum::<Amount>()) / FEE_COIN).saturating_sub(1);
        pieces.extend(vec![FEE_COIN; utxos.missing_fee_coins().min(fitting as usize)]);
        (!pieces.is_empty()).then_some(())?;
        recoin(&coin, utxos.key_and_script().0, &pieces, fee_rate, 0)
    }

    /// Moves the target with the demand.
    fn missing_coins(&mut self, utxos: &UtxoPool, has_phones: bool) -> usize {
        let funds = utxos.total().saturating_sub(FEE_RESERVE);
        let most = (funds / (4 * MIN_PIECE)).min(COIN_TARGETS.1 as Amount) as usize;
        let free = utxos.free_coins_over(MIN_PIECE / 2, self.coin_target);
        if std::mem::take(&mut self.lacked_coins) && has_phones {
            self.coin_target = (self.coin_target * COIN_GROWTH).min(most);
        } else if free == self.coin_target {
            self.coin_target -= self.coin_target / 8;
        }
        self.coin_target = COIN_TARGETS.0.max(self.coin_target);
        self.coin_target.saturating_sub(free)
    }

    pub fn check(&self) -> Result<(), Broken> {
        let (least, most) = COIN_TARGETS;
        holds((least..=most).contains(&self.coin_target), "the coins aimed at are within bounds")
    }
}
