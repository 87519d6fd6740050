//! Deliveries in brief, for a link that is too slow to carry their preimages to the towers in time.

use serde::{Deserialize, Serialize};
use tallyfern_wire::Height;

use crate::parts::diary::entry::{Progress, Step};
use crate::records::outgoing::OutgoingStage;

/// Sent payments with consecutive numbers, which were delivered at one height.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DeliveredRun {
    first: u64,
    count: u64,
    decided: Height,
}

impl DeliveredRun {
    /// `deliveries` are numbers in rising order, each with the height of its decision.
    pub fn all_of(deliveries: &[(u64, Height)]) -> impl Iterator<Item = Self> {
        let runs = deliveries.chunk_by(|one, next| (one.0 + 1, one.1) == *next);
        runs.map(|run| Self { first: run[0].0, count: run.len() as u64, decided: run[0].1 })
    }

    pub fn first(self) -> u64 {
        self.first
    }

    pub fn has(self, number: u64) -> bool {
        number.checked_sub(self.first).is_some_and(|it| it < self.count)
    }

    /// For one of its payments. A full entry has the preimage too, and so stands.
    pub fn advance(self, progress: Progress) -> Progress {
        match progress.step {
            Step::Sent { stage: OutgoingStage::Delivered { .. }, .. }
            | Step::Claimed { .. }
            | Step::Withdrawn => progress,
            Step::Sent { safe, back_from, .. } => {
                let stage = OutgoingStage::Delivered { decided: self.decided };
                let step =
                    Step::Sent { stage, outcome: None, returned_after: None, safe, back_from };
                Progress { is_open: false, step, ..progress }
            }
        }
    }
}
