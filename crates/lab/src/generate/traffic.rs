//! Who pays whom, and how much.

use std::io;

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use rand_distr::{Exp1, StandardNormal};
use tallyfern_wire::Amount;
use tallyfern_wire::deadlines::Margins;

use super::churn::Churn;
use super::{Options, Stream, ms, random};
use crate::script::{Millis, Pay, PaymentId, Phone, RunHeight, World};

/// Of the logarithm of an amount.
const AMOUNT_SIGMA: f64 = 1.5;
/// No payment takes more than one part in this many of what is left, so that money lasts.
const MAX_PART: Amount = 8;
/// A payer with no coverage taps at most about this long before it wakes.
const TAP_AHEAD_MS: Millis = 10_000;
/// An expiring payment's blocks from locking to cutoff.
const SHORT_HOLD_BLOCKS: std::ops::RangeInclusive<u32> = 5..=12;
const NEAR_CUTOFF_BLOCKS: RunHeight = 3;
/// Draws to find a phone that fits, before any will do.
const TRIES: usize = 16;

/// A generous guess at a relay's fee.
fn with_fee(amount: Amount) -> Amount {
    amount + amount / 100 + 10
}

/// In each region the first merchant is the busiest, the second half as busy, and so on.
fn merchant_shares(options: &Options) -> impl Iterator<Item = f64> {
    let ranks = 1..=options.merchant_count();
    let weights = ranks.map(|rank| 1.0 / f64::from(rank.div_ceil(options.regions)));
    let sum: f64 = weights.clone().sum();
    weights.map(move |weight| options.merchant_share * weight / sum)
}

/// By phone, its share of the payments.
fn trader_shares(options: &Options) -> impl Iterator<Item = f64> {
    let tills = options.till_count();
    let each_till = options.till_share / f64::from(tills);
    merchant_shares(options).chain(std::iter::repeat_n(each_till, tills as usize))
}

fn all_traders_share(options: &Options) -> f64 {
    trader_shares(options).sum::<f64>().clamp(0.0, 1.0)
}

/// Twice what the busiest payee can expect.
pub fn room_needed(options: &Options) -> Amount {
    let mean_amount = f64::from(options.median_amount) * (AMOUNT_SIGMA.powi(2) / 2.0).exp();
    let seconds = f64::from(options.seconds);
    let trader = seconds * trader_shares(options).fold(0.0, f64::max);
    let ordinary = (seconds + f64::from(options.cycle_s)) / f64::from(options.phones);
    (2.0 * options.rate * trader.max(ordinary) * mean_amount) as Amount
}

pub struct Traffic<'a> {
    options: &'a Options,
    rng: ChaCha8Rng,
    traders: Option<WeightedIndex<f64>>,
    traders_share: f64,
    /// By phone. Neither is ever given back, as the script cannot know when a payment lands.
    spendable: Vec<Amount>,
    room: Vec<Amount>,
    last_id: PaymentId,
    next_t: f64,
}

impl<'a> Traffic<'a> {
    pub fn new(options: &'a Options, world: &World) -> Self {
        let mut traffic = Self {
            options,
            rng: random(options, Stream::Traffic),
            traders: WeightedIndex::new(trader_shares(options)).ok(),
            traders_share: all_traders_share(options),
            spendable: vec![world.phone_balance; world.phones as usize],
            room: vec![world.phone_inbound; world.phones as usize],
            last_id: 0,
            next_t: 0.0,
        };
        traffic.plan_next_tap();
        traffic
    }

    fn plan_next_tap(&mut self) {
        self.next_t += self.rng.sample::<f64, _>(Exp1) * 1000.0 / self.options.rate;
    }

    /// The payments held at the start. Phones that wake during the script get what would have piled
    /// up while they slept, which makes up for the new payments that outlast the script.
    pub fn hold(
        &mut self,
        churn: &Churn,
        mut emit: impl FnMut(Pay) -> io::Result<()>,
    ) -> io::Result<()> {
        let options = self.options;
        let asleep_ms = || churn.wakers.iter().map(|waker| waker.asleep_ms);
        let per_phone_ms = options.rate / 1000.0 * (1.0 - self.traders_share)
            / f64::from(options.phones - options.trader_count());
        let waiting = (per_phone_ms * asleep_ms().sum::<Millis>() as f64) as u64;
        let wakers = WeightedIndex::new(asleep_ms()).ok();
        for count in 0..options.held.unwrap_or(waiting) {
            let to = match &wakers {
                Some(wakers) if count < waiting => churn.wakers[self.rng.sample(wakers)].phone,
                _ => self.payee(churn, |phone| {
                    churn.sleeps_through(phone, 0, ms(options.seconds))
                        && !churn.was_awake_before(phone)
                }),
            };
            emit(self.pay(to, |rng| churn.any_ordinary(rng)))?;
        }
        for _ in 0..options.storm_near_cutoff {
            let Some(&(to, wake_t)) = churn.storm.choose(&mut self.rng) else { break };
            let offset = self.rng.random_range(-NEAR_CUTOFF_BLOCKS..=NEAR_CUTOFF_BLOCKS);
            let cutoff = (wake_t / options.block_ms as Millis + offset).max(NEAR_CUTOFF_BLOCKS);
            let expires_at = Some(cutoff + RunHeight::from(Margins::LONG.cutoff_blocks()));
            emit(Pay { expires_at, ..self.pay(to, |rng| churn.any_ordinary(rng)) })?;
        }
        Ok(())
    }

    pub fn pop_due(&mut self, t: Millis, churn: &Churn) -> Option<Pay> {
        if self.next_t >= (t + 1) as f64 {
            return None;
        }
        self.plan_next_tap();
        let mut expiry = None;
        let to = if self.rng.random_bool(self.options.expiring_share) {
            let blocks = self.rng.random_range(SHORT_HOLD_BLOCKS);
            expiry = Some(blocks + Margins::LONG.cutoff_blocks());
            let until_t = t + Millis::from(blocks + 1) * self.options.block_ms as Millis;
            self.payee(churn, |phone| churn.sleeps_through(phone, t, until_t))
        } else if let Some(traders) = &self.traders
            && self.rng.random_bool(self.traders_share)
        {
            self.rng.sample(traders) as Phone
        } else {
            churn.any_ordinary(&mut self.rng)
        };
        let online_share = 1.0 - self.options.offline_share;
        let payer = |rng: &mut ChaCha8Rng| match churn.any_awake(rng) {
            Some(phone) if rng.random_bool(online_share) => phone,
            _ => churn.any_about_to_wake(t, TAP_AHEAD_MS, rng),
        };
        Some(Pay { expiry, ..self.pay(to, payer) })
    }

    fn payee(&mut self, churn: &Churn, fits: impl Fn(Phone) -> bool) -> Phone {
        let mut draws = std::iter::repeat_with(|| churn.any_ordinary(&mut self.rng)).take(TRIES);
        let found = draws.find(|&phone| fits(phone));
        found.unwrap_or_else(|| churn.any_ordinary(&mut self.rng))
    }

    fn pay(&mut self, to: Phone, mut draw_payer: impl FnMut(&mut ChaCha8Rng) -> Phone) -> Pay {
        let from = std::iter::repeat_with(|| draw_payer(&mut self.rng))
            .take(TRIES)
            .find(|&from| from != to && self.spendable[from as usize] >= with_fee(1))
            .unwrap_or((to + 1) % self.options.phones);
        let spread = (AMOUNT_SIGMA * self.rng.sample::<f64, _>(StandardNormal)).exp();
        let wanted = (f64::from(self.options.median_amount) * spread) as Amount;
        let (spendable, room) = (&mut self.spendable[from as usize], &mut self.room[to as usize]);
        let amount = wanted.min(*spendable / MAX_PART).min(*room / MAX_PART).max(1);
        *spendable = spendable.saturating_sub(with_fee(amount));
        *room = room.saturating_sub(amount);
        self.last_id += 1;
        Pay { id: self.last_id, from, to, amount, expiry: None, expires_at: None }
    }
}
