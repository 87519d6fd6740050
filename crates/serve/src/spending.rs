//! What a token has spent in the last 24 hours. A charge ends only once a day has surely passed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wallet::{Stamp, Wallet};
use tallyfern_wire::Amount;

use crate::office::Record;
use crate::{Key, Office, Refusal, Time};

pub(crate) const HOUR_MS: u64 = 3_600_000;
pub(crate) const DAY_MS: u64 = 24 * HOUR_MS;

/// The present, as a wallet can vouch for it.
#[derive(Clone, Copy)]
pub(crate) struct Now {
    stamp: Stamp,
    block_ms: u64,
}

impl Now {
    pub fn new(stamp: Stamp, block_ms: u64) -> Self {
        Self { stamp, block_ms }
    }

    pub fn of(wallet: &Wallet) -> Self {
        Self::new(wallet.stamp(), wallet.directory().block_ms)
    }

    pub fn time(self) -> Time {
        self.stamp.date().into()
    }

    /// It names a group of charges, and does not decide when they end.
    pub fn hour(self) -> u64 {
        self.time().unix_ms() / HOUR_MS
    }
}

/// By the token's name: what it has spent in each hour.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Spent(BTreeMap<u64, Amount>);

impl Record for Spent {
    const KIND: &'static str = "spent";
}

/// How old an hour's latest charge was at `at`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Age {
    at: Stamp,
    ms: u64,
}

impl Age {
    fn of(time_ms: u64, now: Now) -> Self {
        Self { at: now.stamp, ms: now.time().unix_ms().saturating_sub(time_ms) }
    }

    fn least_ms(self, now: Now) -> u64 {
        self.ms.saturating_add(now.stamp.least_ms_since(self.at, now.block_ms))
    }
}

/// By the token's name. Releases up to 0.9.0 kept none, and their charges count from their hour's end.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Ages(BTreeMap<u64, Age>);

impl Record for Ages {
    const KIND: &'static str = "ages of charges";
}

/// One token's charges that have not ended.
pub(crate) struct Spending {
    hours: BTreeMap<u64, (Amount, Age)>,
    now: Now,
}

impl Spending {
    pub fn read(office: &Office, token: &Key, now: Now) -> Result<Self, Refusal> {
        let Spent(spent) = office.get(token)?.unwrap_or_default();
        let Ages(ages) = office.get(token)?.unwrap_or_default();
        let aged = |(hour, amount): (u64, Amount)| {
            let age = ages.get(&hour).map_or(Age::of((hour + 1) * HOUR_MS, now), |it| Age {
                at: it.at.bounded_by(now.stamp),
                ..*it
            });
            (age.least_ms(now) <= DAY_MS).then_some((hour, (amount, age)))
        };
        Ok(Self { hours: spent.into_iter().filter_map(aged).collect(), now })
    }

    pub fn has_any(office: &Office, token: &Key) -> Result<bool, Refusal> {
        Ok(office.get(token)?.is_some_and(|Spent(hours)| !hours.is_empty()))
    }

    pub fn total(&self) -> Amount {
        self.hours.values().map(|it| it.0).fold(0, Amount::saturating_add)
    }

    pub fn add(&mut self, amount: Amount, time: Time) {
        let (now, new) = (self.now, Age::of(time.unix_ms(), self.now));
        if new.ms <= DAY_MS {
            let (sum, age) = self.hours.entry(time.unix_ms() / HOUR_MS).or_insert((0, new));
            *sum = sum.saturating_add(amount);
            *age = std::cmp::min_by_key(new, *age, |it| it.least_ms(now));
        }
    }

    pub fn take_back(&mut self, amount: Amount, hour: u64) {
        self.hours.entry(hour).and_modify(|(sum, _)| *sum = sum.saturating_sub(amount));
    }

    /// It writes only what has changed.
    pub fn store(self, office: &Office, token: &Key) -> Result<(), Refusal> {
        let spent = Spent(self.hours.iter().map(|(hour, it)| (*hour, it.0)).collect());
        let ages = Ages(self.hours.iter().map(|(hour, it)| (*hour, it.1)).collect());
        if office.get::<Spent>(token)?.unwrap_or_default() != spent {
            office.put(token, &spent)?;
        }
        if office.get::<Ages>(token)?.unwrap_or_default() != ages {
            office.put(token, &ages)?;
        }
        Ok(())
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use serde_json::json;

    use super::*;
    use crate::Units;
    use crate::office::tests::office;
    use crate::tokens::Token;

    const MINUTE_MS: u64 = 60_000;
    const DAY: u64 = 24 * 60;

    /// All in minutes, and a block takes one.
    fn at((boot, uptime): (u64, u64), date: u64, height: Option<u64>) -> Now {
        let (boot, date) = (json!({"id": boot, "uptime_ms": uptime * MINUTE_MS}), date * MINUTE_MS);
        let clocks = json!({"unix_ms": date, "boot": boot});
        let stamp = json!({"clocks": clocks, "date": date, "is_checked": false, "height": height});
        Now::new(serde_json::from_value(stamp).unwrap(), MINUTE_MS)
    }

    /// On a machine whose clocks are right.
    pub fn minute(minute: u64) -> Now {
        at((1, minute), minute, None)
    }

    /// Whether a token that has spent all at the first of these may pay at each of the others.
    fn may_pay<const N: usize>(first: Now, later: [Now; N]) -> [bool; N] {
        let (office, _folder) = office();
        let token = Token { daily_limit: Some(Units(100)), ..Token::owner() };
        token.charge(&office, 100, first).unwrap();
        later.map(|now| {
            token.follow_clock(&office, now).unwrap();
            token.check_charge(&office, 1, now).is_ok()
        })
    }

    #[test]
    fn within_one_boot_a_charge_lasts_a_day_however_the_date_moves() {
        for date in [0, 9 * DAY, 900 * DAY] {
            let later = [1, DAY, DAY + 1].map(|it| at((1, it), date + it, Some(it)));
            assert_eq!(may_pay(at((1, 0), 7 * DAY, Some(0)), later), [false, false, true]);
        }
    }

    #[test]
    fn after_a_reboot_the_date_and_the_chain_must_both_have_counted_a_day() {
        let later =
            [(9 * DAY, None), (9 * DAY, Some(DAY)), (DAY, Some(DAY + 1)), (DAY + 1, Some(DAY + 1))];
        let later = later.map(|(date, height)| at((2, 1), date, height));
        assert_eq!(may_pay(at((1, 0), 0, Some(0)), later), [false, false, false, true]);
    }

    #[test]
    fn a_charge_that_was_made_with_no_height_or_true_date_counts_from_the_next() {
        for date in [0, 900 * DAY] {
            let later =
                [0, DAY, DAY + 1].map(|it| at((2 + it, 1), 9 * DAY + it, Some(9 * DAY + it)));
            assert_eq!(may_pay(at((1, 0), date, None), later), [false, false, true]);
        }
    }
}
