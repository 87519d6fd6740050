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
const PAYS_AWAKE_SHARE: f64 = 0.9;
/// The other payers tap at most about this long before they get coverage.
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
fn merchant_weights(options: &Options) -> impl Iterator<Item = f64> {
    (1..=options.merchant_count()).map(|rank| 1.0 / f64::from(rank.div_ceil(options.regions)))
}

fn merchant_share(options: &Options) -> f64 {
    if options.merchant_count() == 0 { 0.0 } else { options.merchant_share }
}

/// Twice what the busiest payee can expect.
pub fn room_needed(options: &Options) -> Amount {
    let mean_amount = f64::from(options.median_amount) * (AMOUNT_SIGMA.powi(2) / 2.0).exp();
    let seconds = f64::from(options.seconds);
    let merchant =
        seconds * merchant_share(options) / merchant_weights(options).sum::<f64>().max(1.0);
    let ordinary = (seconds + f64::from(options.cycle_s)) / f64::from(options.phones);
    (2.0 * options.rate * merchant.max(ordinary) * mean_amount) as Amount
}

pub struct Traffic<'a> {
    options: &'a Options,
    rng: ChaCha8Rng,
    merchants: Option<WeightedIndex<f64>>,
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
            merchants: WeightedIndex::new(merchant_weights(options)).ok(),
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
        let per_phone_ms = options.rate / 1000.0 * (1.0 - merchant_share(options))
            / f64::from(options.phones - options.merchant_count());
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
            let &(to, wake_t) = churn.storm.choose(&mut self.rng).expect("the storm has phones");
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
        } else if let Some(merchants) = &self.merchants
            && self.rng.random_bool(self.options.merchant_share)
        {
            self.rng.sample(merchants) as Phone
        } else {
            churn.any_ordinary(&mut self.rng)
        };
        let payer = |rng: &mut ChaCha8Rng| match churn.any_awake(rng) {
            Some(phone) if rng.random_bool(PAYS_AWAKE_SHARE) => phone,
            _ => churn.any_about_to_wake(TAP_AHEAD_MS, rng),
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
