//! Mining ahead in the drain, without taking from a node the time that the protocol gives it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tallyfern_wire::Height;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tokio::time::sleep;

use super::Run;
use super::drain::follow_to;
use crate::fleet::Deadline;

/// For nodes to read a step's blocks and answer them.
const STEP_PAUSE_MS: (u64, u64) = (100, 250);
/// While a penalty is awaited, blocks come at the script's own pace, if that is no slower than this,
const MAX_REAL_BLOCK_MS: u64 = 2000;
/// until no close has moved for this long.
const PENALTY_PATIENCE: Duration = Duration::from_secs(30);
/// While a cutoff has passed and the expiry has not, if no channel has ever closed.
const LAPSING_STRIDE: Height = 4;
/// A relay gets at least so many steps in the margin for one of its transactions.
const MARGIN_STEPS: Height = 4;
const MAX_STRIDE: Height = 16_384;

pub(super) struct Pace<'a> {
    run: &'a Run,
    /// Doubles with each step that no node answers with a transaction.
    stride: Height,
    /// The last block in which a close moved, and when that was noticed.
    last_activity: (Option<Height>, Instant),
}

impl<'a> Pace<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self { run, stride: 1, last_activity: (None, Instant::now()) }
    }

    /// Goes on past `target` until the last move of a close is final. The chain must be paused.
    pub async fn mine_to(
        &mut self,
        target: Height,
        deadlines: &BTreeSet<Deadline>,
    ) -> anyhow::Result<()> {
        let (control, block_ms) = (self.run.cluster.control(), self.run.world.block_ms);
        let expiries: BTreeSet<_> = deadlines.iter().map(|deadline| deadline.expiry).collect();
        loop {
            let (tip, activity, awaits_penalty) = self.look();
            let settling = activity.is_some_and(|height| tip < height + SETTLE_BLOCKS);
            if tip >= target && !settling {
                return Ok(());
            }
            let busy = settling || awaits_penalty || control.mempool_len().await? > 0;
            self.stride = match activity {
                _ if busy => 1,
                Some(_) => (2 * self.stride).min(MAX_STRIDE),
                None => MAX_STRIDE,
            };
            // All of a payment's own deadlines lie between its cutoff and its expiry.
            let next_cutoff =
                expiries.range(tip..).next().map(|&expiry| self.run.world.margins().cutoff(expiry));
            let least = if activity.is_some() { 1 } else { LAPSING_STRIDE };
            let lapsing_stride = least.max(self.run.world.margins().margin() / MARGIN_STEPS);
            let safe =
                next_cutoff.map(|height| (height + 1).saturating_sub(tip).max(lapsing_stride));
            let blocks =
                self.stride.min(safe.unwrap_or(MAX_STRIDE)).min(target.saturating_sub(tip));

            let began = Instant::now();
            let tip = control.mine(blocks.max(1)).await?.height;
            follow_to(self.run, tip).await?;
            let longest_ms = if awaits_penalty { MAX_REAL_BLOCK_MS } else { STEP_PAUSE_MS.1 };
            let pause = Duration::from_millis(block_ms.clamp(STEP_PAUSE_MS.0, longest_ms));
            // Relays cannot be asked how far they have read. They share this machine's load, though.
            sleep(pause + 2 * began.elapsed()).await;
        }
    }

    fn look(&mut self) -> (Height, Option<Height>, bool) {
        let seen = self.run.seen.borrow();
        let activity = seen.activity.last().copied();
        if activity != self.last_activity.0 {
            self.last_activity = (activity, Instant::now());
        }
        let hopeful = self.last_activity.1.elapsed() < PENALTY_PATIENCE;
        (seen.tip, activity, hopeful && !seen.unpunished.is_empty())
    }
}
