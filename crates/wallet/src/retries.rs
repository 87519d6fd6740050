//! The one policy by which a phone dials again what has not answered.
//!
//! Each errand has a budget of failures that cost no pause, which an answer restores. Past it the pause
//! doubles up to a bound. Each phone takes its own share of that, so that phones which have failed
//! together part, and no try comes later than the bound says (R19). Only a near deadline cuts it short.

use std::collections::BTreeMap;

use crate::backoff::Backoff;
use crate::context::Context;

/// Pauses leave a claim time for at least this many more tries.
pub(crate) const TRIES_LEFT: u64 = 256;
/// The least pause of a claim. Near its deadline, full pauses would use up the blocks that a claim has left.
const CLAIM_PAUSE_MS: u64 = 250;

#[derive(Clone, Copy)]
pub(crate) struct Retries {
    budget: u32,
    backoff: Backoff,
}

impl Retries {
    /// The first pause follows failure number `budget`.
    pub const fn after(budget: u32, (first_ms, longest_ms): (u64, u64)) -> Self {
        Self { budget, backoff: Backoff::between(first_ms, longest_ms) }
    }

    pub const fn budget(self) -> u32 {
        self.budget
    }

    /// With a first pause of `ms`, as far as its bounds allow.
    pub fn at_least(self, ms: u64) -> Self {
        Self { backoff: self.backoff.at_least(ms), ..self }
    }

    /// What follows so many failures in a row.
    pub fn pause(self, failures: u32, now_ms: u64) -> Pause {
        let doublings = failures.checked_sub(self.budget);
        doublings
            .map_or_else(Pause::default, |it| Pause::up_to(self.backoff.doubled_ms(it), now_ms))
    }
}

/// They sort by their latest ends. The default one is over.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Pause {
    latest_ms: u64,
    most_ms: u64,
}

impl Pause {
    pub fn up_to(most_ms: u64, now_ms: u64) -> Self {
        Self { latest_ms: now_ms + most_ms, most_ms }
    }

    /// After half of it at the soonest.
    pub fn ends_ms(self, context: &Context) -> u64 {
        self.latest_ms - self.most_ms * u64::from(context.lot()) / 512
    }

    /// The same for a claim that has so much time left.
    pub fn ends_for_claim_ms(self, time_left_ms: u64, context: &Context) -> u64 {
        let hurried_ms = (time_left_ms / TRIES_LEFT).max(CLAIM_PAUSE_MS);
        self.ends_ms(context).min(self.latest_ms - self.most_ms + hurried_ms)
    }
}

/// The servers that have failed, each with its own pause and its failures.
pub(crate) struct Pauses<Server>(BTreeMap<Server, (Pause, u32)>);

impl<Server> Default for Pauses<Server> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Server: Ord> Pauses<Server> {
    pub fn of(&self, server: Server) -> Option<Pause> {
        self.0.get(&server).map(|it| it.0)
    }

    pub fn not_before_ms(&self, server: Server, context: &Context) -> u64 {
        self.of(server).unwrap_or_default().ends_ms(context)
    }

    /// What a call is given. It doubles with each failure, as the link may be slower than was thought.
    pub fn patience_ms(&self, server: Server, patience: Backoff) -> u64 {
        patience.doubled_ms(self.0.get(&server).map_or(0, |it| it.1))
    }

    /// Counts `server` among those that have failed, and puts no call off.
    pub fn doubt(&mut self, server: Server) {
        self.0.entry(server).or_default();
    }

    pub fn on_failure(&mut self, server: Server, retries: Retries, now_ms: u64) {
        let (pause, failures) = self.0.entry(server).or_default();
        *failures = failures.saturating_add(1);
        *pause = retries.pause(*failures, now_ms);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RETRIES: Retries = Retries::after(2, (2000, 8000));

    #[test]
    fn past_its_budget_each_phone_pauses_for_its_own_share_of_a_doubling_bound() {
        let ends_ms =
            |lot| [1, 2, 3, 4, 99].map(|it| RETRIES.pause(it, 0).ends_ms(&Context::with_lot(lot)));
        assert_eq!(ends_ms(0), [0, 2000, 4000, 8000, 8000]);
        assert_eq!(ends_ms(255), [0, 1004, 2008, 4016, 4016]);
    }

    #[test]
    fn only_a_near_deadline_cuts_a_pause_short() {
        let ends_ms = |left_ms| RETRIES.pause(4, 0).ends_for_claim_ms(left_ms, &Context::default());
        assert_eq!([3_600_000, 256_000, 0].map(ends_ms), [8000, 1000, CLAIM_PAUSE_MS]);
    }
}
