//! How long a sync waits for verdicts, and a payment for the height.

use crate::timing::VERDICT_WAIT_MS;

/// How long payments hold a sync up.
#[derive(Default)]
pub(crate) struct Waits {
    /// Until when a sync waits for verdicts.
    verdicts_due_ms: u64,
    /// Since when a short-lived payment has waited for towers to give a height.
    height_awaited_ms: Option<u64>,
}

impl Waits {
    pub fn verdicts_due_ms(&self) -> u64 {
        self.verdicts_due_ms
    }

    /// The wait begins when the last claim is finished. Gives its end.
    pub fn time_verdicts(&mut self, is_claiming: bool, now_ms: u64) -> u64 {
        self.verdicts_due_ms =
            if is_claiming { u64::MAX } else { self.verdicts_due_ms.min(now_ms + VERDICT_WAIT_MS) };
        self.verdicts_due_ms
    }

    /// Gives since when a payment has waited, if one still `waits`.
    pub fn time_wait_for_height(&mut self, waits: bool, now_ms: u64) -> Option<u64> {
        self.height_awaited_ms = self.height_awaited_ms.or(Some(now_ms)).filter(|_| waits);
        self.height_awaited_ms
    }
}
