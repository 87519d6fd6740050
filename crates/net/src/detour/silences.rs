//! The ways on which a link keeps falling silent, though they answer its handshakes.
//!
//! A handshake is small, so a path that drops large packets wins every trial.

use std::time::Duration;

use tokio::time::Instant;

use super::Way;

/// One silence may be the server's own, and is forgotten after this.
const FIRST_KEPT_FOR: Duration = Duration::from_secs(20);
const SHUNNED_FOR: Duration = Duration::from_secs(60);
/// A way that is tried again within this is shunned at its next silence.
const KEPT_FOR: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Silences {
    ways: Vec<Way>,
    last: Option<Instant>,
    has_repeated: bool,
}

impl Silences {
    pub fn note(&mut self, way: Way) {
        let kept_for = if self.has_repeated { KEPT_FOR } else { FIRST_KEPT_FOR };
        self.has_repeated =
            self.last.replace(Instant::now()).is_some_and(|at| at.elapsed() < kept_for);
        self.ways.retain(|&it| self.has_repeated && it != way);
        self.ways.push(way);
    }

    pub fn shunned(&self) -> &[Way] {
        let is_recent = self.last.is_some_and(|at| at.elapsed() < SHUNNED_FOR);
        if self.has_repeated && is_recent { &self.ways } else { &[] }
    }
}
