//! What late reads of the chain say of the network.

use std::time::Duration;

use tokio::time::Instant;

/// A read that takes this much longer than usual has queued, or TCP has had to repeat a packet.
const LATE: Duration = Duration::from_millis(200);
pub(super) const REMEMBERED_FOR: Duration = Duration::from_secs(5);
/// A lost site can take the chain's leader along with a relay's. Reads are then late for less than this.
const CHAINS_FAILOVER: Duration = Duration::from_secs(2);

/// When a read was first and last seen to be late, with no long pause between.
#[derive(Default)]
pub(super) struct LateReads(Option<(Instant, Instant)>);

impl LateReads {
    pub fn look(&mut self, delay: Duration, now: Instant) {
        self.0.take_if(|(_, last)| *last + REMEMBERED_FOR <= now);
        if delay >= LATE {
            self.0.get_or_insert((now, now)).1 = now;
        }
    }

    pub fn are_recent(&self) -> bool {
        self.0.is_some()
    }

    /// A leader that is elected now expects a crowd, and keeps its phones in line for seconds.
    pub fn have_lasted(&self) -> bool {
        self.0.is_some_and(|(first, last)| first + CHAINS_FAILOVER <= last)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failover_of_the_chain_is_no_congestion_and_a_read_that_is_late_again_and_again_is() {
        let have_lasted = |delays_ms: &[u64]| {
            let (mut reads, began) = (LateReads::default(), Instant::now());
            for (half_seconds, &ms) in (0..).zip(delays_ms) {
                let now = began + half_seconds * Duration::from_millis(500);
                reads.look(Duration::from_millis(ms), now);
            }
            reads.have_lasted()
        };
        assert!(!have_lasted(&[0, 400, 900, 1400, 0, 0, 0]));
        assert!(
            have_lasted(&[400, 0, 0, 0, 400, 0]) && have_lasted(&[500, 1000, 1500, 2000, 2500])
        );
        assert!(!have_lasted(&[[400; 10], [0; 10]].concat()));
    }
}
