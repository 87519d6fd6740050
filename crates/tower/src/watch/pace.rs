//! The going rate as penalties are told it.
//!
//! When more penalties wait than a block holds, they are the going rate. A tower that followed it
//! would outbid its own group at every block. So it follows only when its penalties are stuck.

use std::mem::take;

use tallyfern_wire::deadlines::{CONFIRM_BLOCKS, SETTLE_BLOCKS};
use tallyfern_wire::{Amount, Height};

/// With this few blocks left, there is no time to wait and see.
const LAST_BLOCKS: Height = 2 * SETTLE_BLOCKS;

#[derive(Default)]
pub(super) struct Pace {
    rate: Amount,
    /// The first tip at which the last raise can be judged.
    patient_until: Height,
    /// Since the last new tip.
    finished: u64,
    /// Whether, at the last block's pace, all would confirm in half the time that is left.
    on_course: bool,
    claims_finished: u64,
    /// Whether, at the last block's pace, all claims would confirm with two blocks to spare.
    claims_on_course: bool,
}

impl Pace {
    pub fn note_finished(&mut self, is_penalty: bool) {
        *if is_penalty { &mut self.finished } else { &mut self.claims_finished } += 1;
    }

    /// Takes the deadline of each transaction that the open cases need.
    pub fn note_new_tip(
        &mut self,
        tip: Height,
        penalties: impl Iterator<Item = Height>,
        claims: impl Iterator<Item = Height>,
    ) {
        let (open, left) = backlog(tip, penalties);
        self.on_course = take(&mut self.finished) * (left / 2) >= open && open > 0;
        let (open, left) = backlog(tip, claims);
        let blocks = left.saturating_sub(CONFIRM_BLOCKS.into());
        self.claims_on_course = take(&mut self.claims_finished) * blocks >= open && open > 0;
    }

    /// Whether an offer that misses a block is only waiting for its turn.
    pub fn can_wait(&self, is_penalty: bool, tip: Height, deadline: Height) -> bool {
        let left = deadline.saturating_sub(tip);
        match is_penalty {
            true => self.on_course && left > LAST_BLOCKS,
            false => self.claims_on_course && left > CONFIRM_BLOCKS,
        }
    }

    pub fn rate(&mut self, reported: Amount, tip: Height, deadline: Height) -> Amount {
        if reported <= self.rate {
            self.rate = reported;
        } else if tip >= self.patient_until && !self.on_course {
            // Towers bid powers of two, and pay up to a fifth more when they add a coin. A rate
            // just above one may be a mate's bid, so that power is tried first.
            let power = (reported - 1 - reported / 5).min(Amount::MAX / 2).next_power_of_two();
            self.rate = if power > self.rate { power.min(reported) } else { reported };
            self.patient_until = tip.saturating_add(CONFIRM_BLOCKS);
        }
        if deadline.saturating_sub(tip) <= LAST_BLOCKS { reported } else { self.rate }
    }
}

/// How many there are, and the blocks left for the nearest.
fn backlog(tip: Height, deadlines: impl Iterator<Item = Height>) -> (u64, u64) {
    let (open, nearest) =
        deadlines.fold((0, Height::MAX), |(open, nearest), it| (open + 1, it.min(nearest)));
    (open, nearest.saturating_sub(tip).into())
}
