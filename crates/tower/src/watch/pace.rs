//! The going rate as penalties are told it.
//!
//! When more penalties wait than a block holds, they are the going rate. A tower that followed it
//! would outbid its own group at every block. So it follows only when its penalties are stuck.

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
}

impl Pace {
    pub fn note_finished(&mut self) {
        self.finished += 1;
    }

    /// `deadlines` are those of the open penalties.
    pub fn note_new_tip(&mut self, tip: Height, deadlines: impl Iterator<Item = Height>) {
        let (open, nearest) =
            deadlines.fold((0, Height::MAX), |(open, nearest), it| (open + 1, it.min(nearest)));
        let blocks = u64::from(nearest.saturating_sub(tip) / 2);
        self.on_course = std::mem::take(&mut self.finished) * blocks >= open && open > 0;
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
