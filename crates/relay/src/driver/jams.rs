//! Telling a network that is short of packets from other troubles.
//!
//! A chain that fails delays only its reads, and a slow disk or a lost replica only commits. A full
//! network delays both. So does a lost site, but only until its failover is over. A network that is cut
//! gives no late answers, and has all its room again once it is mended.

use std::time::Duration;

use tallyfern_net::datagram::Network;

/// A network that is nearly full tips over within a second or two, so its first sign must count.
const QUEUED: Duration = Duration::from_millis(25);
const VERY_LATE: Duration = Duration::from_millis(300);
/// Five seconds' worth.
const JAM_LOOKS: u32 = 20;
/// One may have waited out a cut.
const JAM_ANSWERS: u32 = 2;

#[derive(Default)]
pub(super) struct Jams {
    /// Those at which the chain was very late, less the others.
    late_looks: u32,
    /// Since `late_looks` was last 0.
    late_answers: u32,
    last_answer: Duration,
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
        let has_lasted = self.late_looks == JAM_LOOKS && self.late_answers >= JAM_ANSWERS;
        match chain.min(commit) {
            both if both >= VERY_LATE && has_lasted => Network::Jammed,
            both if both >= QUEUED => Network::Queueing,
            _ => Network::Clear,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
