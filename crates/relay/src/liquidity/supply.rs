//! Whether the relay is short of funds, and keeping enough coins free.

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::tx::recoin;

use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::{Amount, Height};

use super::ahead::UsualPayment;
use super::{BUMP_RATES, FEE_RESERVE};
use crate::coins::{FEE_COIN, Purse};
use crate::invariants::{Broken, holds};

/// How long the relay goes on gathering funds after it has lacked some.
const SHORTAGE_BLOCKS: Height = 15;
const COIN_TARGETS: (usize, usize) = (32, 4096);
/// Each step takes a block or two, and a storm of top-ups does not wait.
const COIN_GROWTH: usize = 16;
const MAX_PIECES: usize = 1024;
const MIN_PIECE: Amount = 50_000;
const SPLIT_BLOCKS: Height = 3;

pub(crate) struct Liquidity {
    short_until: Height,
    /// Each funding takes whole coins for two blocks, so their number bounds the rate of splices.
    coin_target: usize,
    lacked_coins: bool,
    splitting: Option<(OutPoint, Height)>,
    usual_payment: UsualPayment,
}

impl Default for Liquidity {
    fn default() -> Self {
        let (short_until, lacked_coins, splitting, usual_payment) = Default::default();
        Self { short_until, coin_target: COIN_TARGETS.0, lacked_coins, splitting, usual_payment }
    }
}

impl Liquidity {
    pub fn note_shortage(&mut self, height: Height) {
        self.short_until = height + SHORTAGE_BLOCKS;
    }

    pub fn is_short(&self, height: Height) -> bool {
        height < self.short_until
    }

    pub fn note_claimed(&mut self, amount: Amount) {
        self.usual_payment.note(amount);
    }

    pub(super) fn usual_payment(&self) -> &UsualPayment {
        &self.usual_payment
    }

    pub fn take_coins(
        &mut self,
        purse: &mut Purse,
        cost: impl Fn(usize) -> Amount,
    ) -> Option<Vec<(OutPoint, Amount, SignKey)>> {
        let coins = purse.take(cost);
        self.lacked_coins |= purse.free_coins_over(MIN_PIECE / 2, 1) == 0;
        coins
    }

    /// Once a block: breaks the largest coin up when few are free, or too few are kept for fees.
    /// Before the first phone only trunks take coins, and those want large ones.
    pub fn split_coin(
        &mut self,
        purse: &mut Purse,
        (height, fee_rate): (Height, Amount),
        has_phones: bool,
    ) -> Option<Transaction> {
        let is_over = |(coin, until): &mut _| height >= *until || purse.spendable(*coin).is_none();
        if let Some((coin, _)) = self.splitting.take_if(is_over) {
            purse.release(coin);
        }
        if self.splitting.is_some() {
            return None;
        }
        let missing = self.missing_coins(purse, has_phones);
        let missing = if missing > self.coin_target / 2 { missing } else { 0 };
        let coin = purse.largest_plain().filter(|_| fee_rate <= BUMP_RATES.0)?;
        let count = missing.min(MAX_PIECES).min((coin.amount / 2 / MIN_PIECE) as usize);
        let mut pieces = vec![coin.amount / 2 / count.max(1) as Amount; count];
        let fitting = ((coin.amount - pieces.iter().sum::<Amount>()) / FEE_COIN).saturating_sub(1);
        pieces.extend(vec![FEE_COIN; purse.missing_fee_coins().min(fitting as usize)]);
        (!pieces.is_empty()).then_some(())?;
        let tx = recoin(&coin, purse.key_and_script().0, &pieces, fee_rate, 0)?;
        purse.reserve(coin.outpoint);
        self.splitting = Some((coin.outpoint, height + SPLIT_BLOCKS));
        Some(tx)
    }

    /// Moves the target with the demand.
    fn missing_coins(&mut self, purse: &Purse, has_phones: bool) -> usize {
        let funds = purse.total().saturating_sub(FEE_RESERVE);
        let most = (funds / (4 * MIN_PIECE)).min(COIN_TARGETS.1 as Amount) as usize;
        let free = purse.free_coins_over(MIN_PIECE / 2, self.coin_target);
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
