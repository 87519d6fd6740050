//! The shelves or diaries that have grown since a mate was last told of them.

use crate::archive::CACHED_CHANNELS;

/// For a round at the peak. A longer one gives its memory back.
const KEPT_ROOM: usize = 2048;

/// Each upload is noted for each mate, so that only appends. Repeats go when a round of listing begins.
pub(super) struct Grown<K> {
    /// What is left of this round. It goes first, so that none that keep growing can hide the others.
    round: Vec<K>,
    later: Vec<K>,
}

impl<K: Ord> Grown<K> {
    pub fn new() -> Self {
        Self { round: Vec::new(), later: Vec::new() }
    }

    /// Tells whether there was room. If not, it has forgotten all, and everything must be listed again.
    #[must_use]
    pub fn note(&mut self, key: K) -> bool {
        if self.later.len() == self.later.capacity() && self.later.len() >= CACHED_CHANNELS {
            self.drop_repeats();
            if self.later.len() > CACHED_CHANNELS * 3 / 4 {
                *self = Self::new();
                return false;
            }
        }
        self.later.push(key);
        true
    }

    fn drop_repeats(&mut self) {
        self.later.sort_unstable();
        self.later.dedup();
    }

    /// With repeats.
    pub fn len(&self) -> usize {
        self.round.len() + self.later.len()
    }

    pub fn take(&mut self) -> Option<K> {
        if self.round.is_empty() {
            self.drop_repeats();
            self.later.reverse();
            self.round.shrink_to(KEPT_ROOM);
            std::mem::swap(&mut self.round, &mut self.later);
        }
        self.round.pop()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_take_no_room_and_too_many_others_call_for_a_sweep() {
        let mut grown = Grown::new();
        assert!((0..5 * CACHED_CHANNELS).all(|it| grown.note(it % 3)));
        assert!(std::iter::from_fn(|| grown.take()).eq(0..3));
        assert!(!(0..2 * CACHED_CHANNELS).all(|it| grown.note(it)));
        assert_eq!(grown.take(), None);
    }
}
