//! How long the relay has lately taken from a turn to its answers. No phone or peer has a say in it.

use tallyfern_wire::Height;

use crate::timing::LONGEST_COMMIT_MS;

/// A claim that is cancelled takes five round trips, and a busy relay reads each message about as
/// late as it answers.
const DELAYS_IN_A_CLAIM: u64 = 10;
/// Overload comes in waves, so a delay is forgotten only over this many times its length.
const MEMORY: u64 = 4;

#[derive(Default)]
pub(super) struct Delay {
    /// What the last timed turn took, and when it was committed.
    last: (u64, u64),
    forgotten_at_ms: u64,
    /// The delay that `forgotten_at_ms` comes from.
    peak_ms: u64,
}

impl Delay {
    /// It takes two slow turns, one after the other. One stall says nothing of what is to come.
    /// Gives what the turn took, if it is one that is timed.
    pub fn on_committed(&mut self, turn_ms: u64, now_ms: u64) -> Option<u64> {
        let (last_ms, committed_ms) = self.last;
        (turn_ms >= committed_ms).then(|| {
            let took_ms = now_ms.saturating_sub(turn_ms).min(LONGEST_COMMIT_MS);
            self.last = (took_ms, now_ms);
            let delay_ms = took_ms.min(last_ms);
            if now_ms + MEMORY * delay_ms >= self.forgotten_at_ms {
                (self.forgotten_at_ms, self.peak_ms) = (now_ms + MEMORY * delay_ms, delay_ms);
            }
            took_ms
        })
    }

    /// It does not fade between commits, or a relay that is still slow would seem quick for a moment.
    pub fn peak_ms(&self) -> u64 {
        self.peak_ms
    }

    /// What it adds to a claim.
    pub fn blocks(&self, now_ms: u64, block_ms: u64) -> Height {
        let delay_ms = self.forgotten_at_ms.saturating_sub(now_ms) / MEMORY;
        (DELAYS_IN_A_CLAIM * delay_ms / block_ms.max(1)) as Height
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_stall_counts_for_nothing_and_slowness_is_soon_forgotten() {
        let mut delay = Delay::default();
        delay.on_committed(0, 20);
        [100, 200, 300].into_iter().for_each(|turn_ms| _ = delay.on_committed(turn_ms, 9000));
        assert_eq!(delay.blocks(9000, 2000), 0);
        delay.on_committed(9000, 10_000);
        delay.on_committed(10_000, 10_020);
        assert_eq!([10_000, 12_000, 14_000].map(|ms| delay.blocks(ms, 2000)), [5, 2, 0]);
    }
}
