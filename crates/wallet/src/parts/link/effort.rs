//! How hard a phone tries to reach servers that do not answer.
//!
//! Phones that hear nothing must together send less than phones that are served. Otherwise a network
//! that has once been swamped stays so.

use tallyfern_net::datagram::Urgency;

use crate::retries::Pause;
use crate::timing::{DIAL_RETRIES, EAGER_MS, IDLE_DIAL_RETRIES};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Stake {
    /// Only a payment that has come meanwhile could be waiting.
    Nothing,
    #[default]
    Waiting,
    /// Money is at risk unless a server is reached soon.
    Deadline,
}

#[derive(Default)]
pub(crate) struct Effort {
    stake: Stake,
    /// The last connection had had nothing to do for a while when it ended.
    was_quiet: bool,
    /// Set while the relay owes an answer, and after a late one until the connection is steady.
    eager_until_ms: Option<u64>,
}

impl Effort {
    pub fn set_stake(&mut self, stake: Stake) {
        self.stake = stake;
    }

    pub fn on_dial(&mut self, now_ms: u64) {
        self.eager_until_ms.get_or_insert(now_ms + EAGER_MS);
    }

    /// A relay that has been long silent may go again, and all its phones would then dial together.
    pub fn on_answer(&mut self, now_ms: u64, is_steady: bool) {
        self.was_quiet = false;
        self.eager_until_ms.take_if(|ms| is_steady || now_ms < *ms);
    }

    /// A new leader makes itself known, so a link that `fell_silent` more likely lost its packets.
    pub fn on_quiet_link_lost(&mut self, fell_silent: bool) {
        (self.was_quiet, self.eager_until_ms) = (true, fell_silent.then_some(0));
    }

    pub fn is_idle(&self) -> bool {
        self.was_quiet && self.stake == Stake::Nothing
    }

    pub fn urgency(&self) -> Urgency {
        match self.stake {
            Stake::Deadline => Urgency::Deadline,
            _ if self.is_idle() => Urgency::Idle,
            _ => Urgency::Usual,
        }
    }

    pub fn is_sparing(&self, now_ms: u64) -> bool {
        self.stake != Stake::Deadline && self.eager_until_ms.is_some_and(|ms| ms <= now_ms)
    }

    /// After a dial that took `took_ms` to fail. A long one counts as many short ones.
    pub fn pause(&self, failures: u32, took_ms: u64, now_ms: u64) -> Pause {
        let retries = if self.is_idle() { IDLE_DIAL_RETRIES } else { DIAL_RETRIES };
        let silent_ms = if self.stake == Stake::Deadline { 0 } else { took_ms };
        let retries = retries.at_least(3 * silent_ms.saturating_sub(EAGER_MS));
        retries.pause(failures.max(retries.budget()), now_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after_a_quiet_link(stake: Stake, fell_silent: bool) -> Effort {
        let mut effort = Effort::default();
        effort.on_quiet_link_lost(fell_silent);
        effort.set_stake(stake);
        effort.on_dial(1000);
        effort
    }

    #[test]
    fn dials_are_eager_for_as_long_as_a_failover_takes_or_while_a_deadline_is_near() {
        let spares = |stake, fell_silent| {
            [1000, 1000 + EAGER_MS].map(|ms| after_a_quiet_link(stake, fell_silent).is_sparing(ms))
        };
        assert_eq!(spares(Stake::Nothing, false), [false, true]);
        assert_eq!(spares(Stake::Nothing, true), [true, true]);
        assert_eq!(spares(Stake::Deadline, true), [false, false]);
    }

    #[test]
    fn a_late_answer_makes_dials_eager_again_only_once_its_connection_is_steady() {
        for (at_ms, is_steady, spares) in
            [(2000, false, false), (9000, false, true), (9000, true, false)]
        {
            let mut effort = after_a_quiet_link(Stake::Waiting, false);
            effort.on_answer(at_ms, is_steady);
            assert_eq!(effort.is_sparing(10_000), spares);
        }
    }

    #[test]
    fn the_pause_after_a_silent_dial_depends_on_the_stake_and_that_after_a_refused_one_does_not() {
        let pauses = |took_ms| {
            [Stake::Deadline, Stake::Waiting, Stake::Nothing].map(|stake| {
                after_a_quiet_link(stake, false).pause(0, took_ms, 0).ends_ms(&Default::default())
            })
        };
        assert_eq!((pauses(600), pauses(15_000)), ([150; 3], [150, 7500, 12_000]));
    }
}
