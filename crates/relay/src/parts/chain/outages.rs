//! The blocks in which the relay had no leader or no chain, and so served nobody.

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
        self.since.get_or_insert(height);
    }

    /// Gives its length.
    pub fn end(&mut self, tip: Height) -> Option<Height> {
        let since = self.since.take().filter(|since| since + LEAST_BLOCKS <= tip)?;
        self.last = Some(since..tip);
        Some(tip - since)
    }

    pub fn last(&self) -> Option<&Range<Height>> {
        self.last.as_ref()
    }
}
