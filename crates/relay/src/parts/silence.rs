//! Keep-alives do not pass through a server's logic, so a link that is up does not show that it works.

use crate::timing::SILENT_MS;

/// Since when a server has owed an answer, and has said nothing.
#[derive(Clone, Copy, Default)]
pub(crate) struct Silence(Option<u64>);

impl Silence {
    pub fn expect_answer(&mut self, now_ms: u64) {
        self.0.get_or_insert(now_ms);
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    pub fn since_ms(self) -> Option<u64> {
        self.0
    }

    pub fn is_long(self, now_ms: u64) -> bool {
        self.has_lasted(SILENT_MS, now_ms)
    }

    pub fn has_lasted(self, ms: u64, now_ms: u64) -> bool {
        self.0.is_some_and(|since_ms| since_ms + ms <= now_ms)
    }
}

/// The first and the last of a run of answers that did not come in time to be used.
#[derive(Clone, Copy, Default)]
pub(crate) struct Lateness(Option<(u64, u64)>);

impl Lateness {
    pub fn miss_answer(&mut self, now_ms: u64) {
        self.0 = Some((self.run(now_ms).map_or(now_ms, |(first_ms, _)| first_ms), now_ms));
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    pub fn is_long(self, now_ms: u64) -> bool {
        self.run(now_ms).is_some_and(|(first_ms, last_ms)| first_ms + SILENT_MS <= last_ms)
    }

    /// An old run says nothing of a server that has not been asked since.
    fn run(self, now_ms: u64) -> Option<(u64, u64)> {
        self.0.filter(|(_, last_ms)| now_ms < last_ms + SILENT_MS)
    }
}
