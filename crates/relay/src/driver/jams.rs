//! Telling a network that is short of packets from other troubles.
//!
//! A chain that fails delays only its reads, and a slow disk or a lost replica only commits. A full
//! network delays both. So does a lost site, but only until its failover is over.

use std::time::Duration;

use tallyfern_net::datagram::Network;

/// A network that is nearly full tips over within a second or two, so its first sign must count.
const QUEUED: Duration = Duration::from_millis(25);
const VERY_LATE: Duration = Duration::from_millis(300);
/// Five seconds' worth.
const JAM_LOOKS: u32 = 20;

#[derive(Default)]
pub(super) struct Jams {
    /// Those at which the chain was very late, less the others.
    late_looks: u32,
}

impl Jams {
    /// `chain` is what a read of the tip takes more than usual.
    pub fn look(&mut self, chain: Duration, commit: Duration) -> Network {
        self.late_looks = match chain >= VERY_LATE {
            true => JAM_LOOKS.min(self.late_looks + 1),
            false => self.late_looks.saturating_sub(1),
        };
        match chain.min(commit) {
            both if both >= VERY_LATE && self.late_looks == JAM_LOOKS => Network::Jammed,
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
        let is_jam = |looks, chain_ms, commit_ms| {
            let (mut jams, [chain, commit]) =
                (Jams::default(), [chain_ms, commit_ms].map(Duration::from_millis));
            (0..looks).any(|_| jams.look(chain, commit) == Network::Jammed)
        };
        assert!(!is_jam(400, 9000, 20) && !is_jam(400, 20, 9000) && !is_jam(16, 9000, 9000));
        assert!(is_jam(24, 400, 400));
    }
}
