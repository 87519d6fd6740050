//! Telling a network that is short of packets from other troubles.
//!
//! A chain that fails delays only its reads, and a slow disk or a lost replica only commits. A full
//! network delays both. So does a lost site, but only until its failover is over. A network that is cut
//! gives no late answers, and has all its room again once it is mended.

#[cfg(test)]
mod new_jitter;

use std::collections::VecDeque;
use std::time::Duration;

use tallyfern_net::datagram::Network;

/// A network that is nearly full tips over within a second or two, so its first sign must count.
const QUEUED: Duration = Duration::from_millis(25);
const VERY_LATE: Duration = Duration::from_millis(300);
/// Five seconds' worth.
const JAM_LOOKS: u32 = 20;
/// One may have waited out a cut.
const JAM_ANSWERS: u32 = 2;
/// Half a minute's worth.
const CALM_ANSWERS: usize = 60;

#[derive(Default)]
pub(super) struct Jams {
    /// Those at which the chain was very late, less the others.
    late_looks: u32,
    /// Since `late_looks` was last 0.
    late_answers: u32,
    last_answer: Duration,
    /// By how much the answers were late that came outside any jam and its limit.
    calm_delays: VecDeque<Duration>,
    is_limited: bool,
}

impl Jams {
    /// `answer` is what the last read of the tip took, and `chain` counts the one under way too.
    pub fn look(&mut self, [usual, answer, chain]: [Duration; 3], commit: Duration) -> Network {
        let chain = chain.saturating_sub(usual);
        self.late_looks = match chain >= VERY_LATE {
            true => JAM_LOOKS.min(self.late_looks + 1),
            false => self.late_looks.saturating_sub(1),
        };
        let is_new = std::mem::replace(&mut self.last_answer, answer) != answer;
        self.late_answers = match self.late_looks {
            0 => 0,
            _ => self.late_answers + u32::from(is_new && answer >= usual + VERY_LATE),
        };
        if is_new && self.late_looks == 0 && !self.is_limited {
            self.calm_delays.push_front(answer.saturating_sub(usual));
            self.calm_delays.truncate(CALM_ANSWERS);
        }
        let has_lasted = self.late_looks == JAM_LOOKS && self.late_answers >= JAM_ANSWERS;
        match chain.min(commit) {
            both if both >= VERY_LATE && has_lasted => Network::Jammed,
            both if both >= QUEUED && chain >= self.past_jitter() => Network::Queueing,
            _ => Network::Clear,
        }
    }

    pub fn is_limited(&self) -> bool {
        self.is_limited
    }

    /// Tells whether phones were let in slowly until now.
    pub fn set_limited(&mut self, is_limited: bool) -> bool {
        std::mem::replace(&mut self.is_limited, is_limited)
    }

    /// The margin shrinks with the jitter, so that a quiet link's first sign of a queue still counts.
    fn past_jitter(&self) -> Duration {
        let jitter = self.jitter();
        jitter + QUEUED.min(jitter / 2)
    }

    /// Nine calm answers in ten were no later than this.
    fn jitter(&self) -> Duration {
        let mut delays = Vec::from_iter(self.calm_delays.iter().copied());
        delays.sort_unstable();
        delays.get(delays.len() * 9 / 10).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn jitter_from_before_a_limit_is_no_queue_and_a_delay_that_comes_under_it_is() {
        let queues = |jams: &mut Jams, more_ms: u64| {
            let answers = (0..200).map(|look| 30 + look * 37 % 80 + more_ms);
            let reads = answers.map(|ms| [30, ms, ms].map(Duration::from_millis));
            reads.filter(|&it| jams.look(it, Duration::from_millis(40)) != Network::Clear).count()
        };
        let mut jams = Jams::default();
        queues(&mut jams, 0);
        jams.set_limited(true);
        assert_eq!([0, 110].map(|more_ms| queues(&mut jams, more_ms)), [0, 200]);
    }

    #[test]
    fn a_little_jitter_does_not_hide_the_first_sign_of_a_queue() {
        let mut jams = Jams::default();
        let mut look = |ms| jams.look([0, ms, ms].map(Duration::from_millis), QUEUED);
        assert!((0..200).all(|ms| look(ms % 16) == Network::Clear));
        assert_eq!(look(25), Network::Queueing);
    }

    #[test]
    fn no_failover_and_no_single_fault_is_a_jam() {
        let is_jam = |looks, answer_ms: fn(u64) -> u64, chain_ms, commit_ms| {
            let (mut jams, commit) = (Jams::default(), Duration::from_millis(commit_ms));
            let reads = |look| [10, answer_ms(look), chain_ms].map(Duration::from_millis);
            (0..looks).any(|look| jams.look(reads(look), commit) == Network::Jammed)
        };
        let late = |look| 400 + look / 4;
        assert!(is_jam(24, late, 500, 500));
        assert!(!is_jam(16, late, 500, 500), "a failover");
        assert!(!is_jam(400, late, 500, 20), "a slow chain");
        assert!(!is_jam(400, |_| 20, 20, 9000), "slow disks");
        assert!(!is_jam(400, |look| if look < 398 { 10 } else { 3000 }, 3000, 9000), "a cut");
    }
}
