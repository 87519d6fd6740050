//! Which relays get the phones that need one. A weight is a preference, and no relay refuses by it.

use serde::{Deserialize, Serialize};

use crate::RelayId;
use crate::directory::{Directory, RelayStatus};

pub const FULL_WEIGHT: u8 = 100;
/// A relay with so many phones still has slack in a storm.
pub const PLANNED_PHONES: u64 = 200_000;

/// By relay. One that is not listed, as a new one, has the full weight.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weights(Vec<u8>);

impl Weights {
    pub fn of(&self, relay: RelayId) -> u8 {
        self.0.get(usize::from(relay.0)).map_or(FULL_WEIGHT, |&it| it.min(FULL_WEIGHT))
    }

    pub fn set(&mut self, relay: RelayId, weight: u8) {
        let place = usize::from(relay.0);
        self.0.resize(self.0.len().max(place + 1), FULL_WEIGHT);
        self.0[place] = weight;
        while self.0.pop_if(|it| *it >= FULL_WEIGHT).is_some() {}
    }

    /// So all relays that are weighed at one time become full at one time.
    pub fn set_by_room(&mut self, relay: RelayId, phones: u64) {
        let weight = (room(phones) * u64::from(FULL_WEIGHT)).div_ceil(PLANNED_PHONES);
        self.set(relay, weight as u8);
    }

    /// `lot` is random. If all `relays` have the weight 0, one of them is drawn all the same.
    pub fn draw(&self, relays: &[RelayId], lot: u32) -> Option<RelayId> {
        let is_even = relays.iter().all(|&it| self.of(it) == self.of(relays[0]));
        let count = |relay| if is_even { 1 } else { usize::from(self.of(relay)) };
        let mut lots = relays.iter().flat_map(|&it| std::iter::repeat_n(it, count(it)));
        lots.nth(lot as usize % lots.clone().count().max(1))
    }
}

/// How many more phones a relay that has so many is planned for.
pub fn room(phones: u64) -> u64 {
    PLANNED_PHONES.saturating_sub(phones)
}

impl Directory {
    /// For a new wallet. `lot` is random.
    pub fn draw_relay(&self, lot: u32) -> Option<RelayId> {
        let serving = self.relays.iter().filter(|it| it.status == RelayStatus::Serving);
        self.policy().weights.draw(&Vec::from_iter(serving.map(|it| it.id)), lot)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAYS: [RelayId; 3] = [RelayId(0), RelayId(1), RelayId(2)];

    fn shares(weights: &Weights, relays: &[RelayId]) -> [usize; 3] {
        let drawn = Vec::from_iter((0..3000).filter_map(|lot| weights.draw(relays, lot)));
        RELAYS.map(|relay| drawn.iter().filter(|&&it| it == relay).count())
    }

    #[test]
    fn phones_go_where_the_room_is_and_to_a_full_relay_only_if_there_is_no_other() {
        let mut weights = Weights::default();
        assert_eq!(shares(&weights, &RELAYS), [1000; 3]);
        weights.set_by_room(RELAYS[0], 2 * PLANNED_PHONES);
        weights.set_by_room(RELAYS[1], PLANNED_PHONES / 2);
        assert_eq!(shares(&weights, &RELAYS), [0, 1000, 2000]);
        assert_eq!(shares(&weights, &RELAYS[..1]), [3000, 0, 0]);
        assert_eq!(shares(&weights, &[]), [0; 3]);
    }

    #[test]
    fn the_weights_of_nearly_empty_relays_change_no_directory() {
        let mut weights = Weights::default();
        weights.set(RELAYS[2], 7);
        RELAYS.into_iter().for_each(|relay| weights.set_by_room(relay, 1000));
        assert_eq!(weights, Weights::default());
    }
}
