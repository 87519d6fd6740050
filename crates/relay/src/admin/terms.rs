//! How often a replica has begun to lead. A leader sees no wait from before its own term.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// As far back as the recent waits go.
const RECENT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Terms(VecDeque<(u64, Instant)>);

impl Terms {
    /// A term goes on if its logic is loaded again.
    pub fn begin(&mut self, term: u64, now: Instant) {
        self.0.retain(|&(it, began)| it != term && now - began < RECENT);
        self.0.push_back((term, now));
    }

    pub fn recent(&self, now: Instant) -> usize {
        self.0.iter().filter(|&&(_, began)| now - began < RECENT).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_term_counts_once_and_for_a_minute() {
        let (mut terms, start) = (Terms::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        [(1, 0), (2, 10), (2, 10), (4, 20)].into_iter().for_each(|it| terms.begin(it.0, at(it.1)));
        assert_eq!([20, 65, 80].map(|it| terms.recent(at(it))), [3, 2, 0]);
    }
}
