//! The cover as it was last read, with what has been promised since. Reading it takes a walk over
//! all trunks, which no single payment may cause.

use tallyfern_wire::Amount;

use crate::plan::Cover;

/// The cover is read and stated again once this part of what was free has been promised.
const STALE_PART: Amount = 8;

#[derive(Clone, Copy)]
pub(crate) struct Headroom {
    cover: Cover,
    stale_below: Amount,
    /// What was lent to phones then. A funding takes its coins only with its block.
    lent: Amount,
}

impl Headroom {
    pub fn new(cover: Cover, lent: Amount) -> Self {
        Self { cover, stale_below: cover.free() - cover.free() / STALE_PART, lent }
    }

    pub fn cover(&self) -> Cover {
        self.cover
    }

    pub fn promise(&mut self, cover: Cover) {
        self.cover = cover;
    }

    pub fn is_stale(&self) -> bool {
        self.cover.free() < self.stale_below
    }

    /// What is free or slack, if `lent` is lent now.
    pub fn unpromised(&self, lent: Amount) -> Amount {
        self.cover.unpromised().saturating_sub(lent.saturating_sub(self.lent))
    }

    /// What is free to lend, if `lent` is lent now.
    pub fn lendable(&self, lent: Amount) -> Amount {
        self.cover.free().saturating_sub(lent.saturating_sub(self.lent))
    }
}
