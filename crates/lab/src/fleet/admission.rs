//! How many phones of a round are awake at once.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

/// As many as have finished within the time that a visit should take. By Little's law that number
/// grows while visits are quicker, and shrinks once they only queue.
pub(super) struct Admission {
    bounds: RangeInclusive<usize>,
    visit: Duration,
    finished: VecDeque<Instant>,
}

impl Admission {
    pub fn new(bounds: RangeInclusive<usize>, visit: Duration) -> Self {
        Self { bounds, visit, finished: VecDeque::new() }
    }

    pub fn note_finished(&mut self, now: Instant) {
        self.finished.push_back(now);
    }

    pub fn places(&mut self, now: Instant) -> usize {
        while self.finished.pop_front_if(|at| *at + self.visit < now).is_some() {}
        self.finished.len().clamp(*self.bounds.start(), *self.bounds.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_follow_what_the_servers_finish_within_their_bounds() {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let mut admission = Admission::new(2..=10, second);
        assert_eq!(admission.places(start), 2);
        (0..20).for_each(|_| admission.note_finished(start));
        (0..5).for_each(|_| admission.note_finished(start + second));
        assert_eq!(admission.places(start + second), 10);
        assert_eq!(admission.places(start + 2 * second), 5);
        assert_eq!(admission.places(start + 3 * second), 2);
    }
}
