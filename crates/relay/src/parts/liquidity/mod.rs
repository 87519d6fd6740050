//! Where the relay's money goes: its estimate of what it can carry, phones' room, and its coins.

mod renewals;
mod usual;

use bitcoin::{OutPoint, Transaction};
use tallyfern_channel::tx::recoin;
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::{Amount, Height};

use self::renewals::RenewalPace;
pub(crate) use self::renewals::is_worn;
use self::usual::UsualPayment;
use crate::invariants::{Broken, holds};
use crate::parts::utxos::{BUMP_RATES, FEE_COIN, FEE_RESERVE, UtxoPool};
use crate::timing::{COIN_SPLIT_BLOCKS, SHORTAGE_BLOCKS};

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
    splitting: Option<(OutPoint, Height)>,
    usual_payment: UsualPayment,
    renewals: RenewalPace,
}

impl Default for Liquidity {
    fn default() -> Self {
        let (short_until, lacked_coins, splitting, usual_payment, renewals) = Default::default();
        Self {
            short_until,
            coin_target: COIN_TARGETS.0,
            lacked_coins,
            splitting,
            usual_payment,
            renewals,
        }
    }
}

impl Liquidity {
    pub fn note_shortage(&mut self, height: Height) {
        self.short_until = height + SHORTAGE_BLOCKS;
    }

    pub fn is_short(&self, height: Height) -> bool {
        height < self.short_until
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

    /// Once a block: breaks the largest coin up when few are free, or too few are kept for fees.
    /// Before the first phone only trunks take coins, and those want large ones.
    pub fn split_coin(
        &mut self,
        utxos: &mut UtxoPool,
        (height, fee_rate): (Height, Amount),
        has_phones: bool,
    ) -> Option<Transaction> {
        let is_over = |(coin, until): &mut _| height >= *until || utxos.spendable(*coin).is_none();
        if let Some((coin, _)) = self.splitting.take_if(is_over) {
            utxos.release(coin);
        }
        if self.splitting.is_some() {
            return None;
        }
        let missing = self.missing_coins(utxos, has_phones);
        let missing = if missing > self.coin_target / 2 { missing } else { 0 };
        let coin = utxos.largest_plain().filter(|_| fee_rate <= BUMP_RATES.0)?;
        let count = missing.min(MAX_PIECES).min((coin.amount / 2 / MIN_PIECE) as usize);
        let mut pieces = vec![coin.amount / 2 / count.max(1) as Amount; count];
        let fitting = ((coin.amount - pieces.iter().sum::<Amount>()) / FEE_COIN).saturating_sub(1);
        pieces.extend(vec![FEE_COIN; utxos.missing_fee_coins().min(fitting as usize)]);
        (!pieces.is_empty()).then_some(())?;
        let tx = recoin(&coin, utxos.key_and_script().0, &pieces, fee_rate, 0)?;
        utxos.reserve(coin.outpoint);
        self.splitting = Some((coin.outpoint, height + COIN_SPLIT_BLOCKS));
        Some(tx)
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
