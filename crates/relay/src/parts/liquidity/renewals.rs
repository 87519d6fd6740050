//! Splicing channels that have lived long, as only a spent funding lets towers drop its records (R16).

use tallyfern_wire::{Height, StateNumber};

use crate::config::Settings;
use crate::parts::channels::ChannelRecord;

/// Fewer records than this are not worth a splice's fee.
const WORN_STATES: StateNumber = 100;
/// For all relays together: a hundredth of a block's 2,000 slots.
const RENEWALS_IN_A_BLOCK: u64 = 20;

pub(crate) fn is_worn(record: &ChannelRecord, height: Height, settings: &Settings) -> bool {
    record.channel.state().number >= WORN_STATES
        && height.saturating_sub(record.signed_at) >= settings.renew_after_blocks
}

/// The chain's slots for renewals are numbered, and each relay has an even share of them.
#[derive(Default)]
pub(crate) struct RenewalPace {
    next_slot: u64,
}

impl RenewalPace {
    pub fn has_slot(&self, height: Height) -> bool {
        self.next_slot / RENEWALS_IN_A_BLOCK <= height.into()
    }

    /// Slots of earlier blocks are lost, so a quiet night saves up no burst.
    pub fn take_slot(&mut self, height: Height, relays: usize) {
        self.next_slot =
            self.next_slot.max(u64::from(height) * RENEWALS_IN_A_BLOCK) + relays as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_relays_together_take_a_hundredth_of_the_chains_slots() {
        for relays in [1, 3, 40, 100] {
            let (mut pace, mut taken) = (RenewalPace::default(), 0);
            for height in 5000..5300 {
                while pace.has_slot(height) {
                    pace.take_slot(height, relays);
                    taken += relays;
                }
            }
            assert_eq!(taken, 300 * 2000 / 100);
        }
    }
}
