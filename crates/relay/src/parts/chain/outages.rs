//! The blocks in which the relay had no leader, no chain or too few witnesses, and so served nobody.

use std::ops::Range;

use tallyfern_wire::Height;

/// A change of leader takes fewer.
const LEAST_BLOCKS: Height = 3;

#[derive(Default)]
pub(super) struct Outages {
    since: Option<Height>,
    last: Option<Range<Height>>,
}

impl Outages {
    pub fn begin(&mut self, height: Height) {
        self.since = Some(self.since.map_or(height, |since| since.min(height)));
    }

    /// Gives its length.
    pub fn end(&mut self, tip: Height) -> Option<Height> {
        let ended = self.current(tip);
        self.since = None;
        Some(tip - self.last.insert(ended?).start)
    }

    /// One that has not ended reaches to the `tip`.
    pub fn last(&self, tip: Height) -> Option<Range<Height>> {
        self.current(tip).or(self.last.clone())
    }

    fn current(&self, tip: Height) -> Option<Range<Height>> {
        self.since.filter(|since| since + LEAST_BLOCKS <= tip).map(|since| since..tip)
    }
}
