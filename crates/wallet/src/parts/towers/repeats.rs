//! Copies of owed records through the relay, beside a direct try that takes long.
//!
//! A direct try can take 20 s to fail, and the relay's way may have been mended long before. Nothing
//! waits for a copy, so it gives the relay no hold on the route (R19).

use crate::backoff::Backoff;
use crate::timing::CLAIM_WAIT_MS;

/// After both groups of the pair have failed.
const PAUSE: Backoff = Backoff::between(1000, 4000);

/// Since the last quorum.
#[derive(Default)]
pub(crate) struct Repeats {
    sent: u32,
    last_request: Option<u32>,
    next_ms: u64,
    was_uploading: bool,
}

impl Repeats {
    /// The direct try began at `direct_ms`.
    pub fn next_ms(&self, direct_ms: u64) -> u64 {
        self.next_ms.max(direct_ms + CLAIM_WAIT_MS)
    }

    /// The last of the direct copies may follow the first answers.
    pub fn waits_for_link(&mut self, is_uploading: bool, now_ms: u64) -> bool {
        if std::mem::replace(&mut self.was_uploading, is_uploading) {
            self.next_ms = self.next_ms.max(now_ms + CLAIM_WAIT_MS);
        }
        is_uploading
    }

    pub fn is_turn_of_twin(&self) -> bool {
        !self.sent.is_multiple_of(2)
    }

    pub fn last_request(&self) -> Option<u32> {
        self.last_request
    }

    pub fn on_sent(&mut self, request: u32, silent_at_ms: u64) {
        (self.sent, self.last_request) = (self.sent.saturating_add(1), Some(request));
        self.next_ms = silent_at_ms;
    }

    /// Its answer shows that its bytes have passed, however narrow the link may seem.
    pub fn on_failure(&mut self, request: u32, now_ms: u64) {
        if self.last_request == Some(request) {
            let pause_ms = if self.is_turn_of_twin() { 0 } else { PAUSE.doubled_ms(self.sent / 8) };
            self.next_ms = self.next_ms.min(now_ms + pause_ms);
        }
    }
}
