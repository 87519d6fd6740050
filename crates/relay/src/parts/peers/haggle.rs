//! Agreeing on a trunk's cap. A relay names another cap by refusing and asking in one breath.
//!
//! A first bid can be raised, a bid can be lowered, and then the relay that lacks a trunk can insist
//! once. So each exchange ends within four bids, and the next begins afresh.

use tallyfern_wire::{Amount, Height};

use crate::plan::{Bid, Size};

#[derive(Default)]
pub(crate) struct Haggle {
    /// What a bid would be that answered this relay's last.
    expected: Option<Bid>,
    refused_at_ms: Option<u64>,
    insisted_on: Amount,
    begun_at: Option<Height>,
    /// When the host last asked while this relay was asking too.
    crossed_at: Option<Height>,
    /// What this relay last asked for as the host, and when.
    wanted: Option<(Size, Height)>,
}

impl Haggle {
    /// Tells whether the relay may ask. A second exchange in one block would cross the first.
    pub fn begin(&mut self, height: Height) -> bool {
        // A guest that asked in vain in each block would keep the host from ever insisting.
        if self.crossed_at.is_some_and(|it| it + 1 == height) {
            return false;
        }
        let is_first = self.begun_at.replace(height) != Some(height);
        if is_first {
            (self.expected, self.refused_at_ms) = (Some(Bid::Counter), None);
        }
        is_first
    }

    pub fn on_crossed(&mut self, height: Height) {
        self.crossed_at = Some(height);
    }

    pub fn on_countered(&mut self, theirs: Amount, own: Amount) {
        self.expected = Some(if own > theirs { Bid::Lowered } else { Bid::Insisting });
    }

    pub fn on_insisted(&mut self, cap: Amount) {
        (self.expected, self.insisted_on) = (Some(Bid::Last), cap);
    }

    /// The cap that the relay last insisted on.
    pub fn insisted_on(&self) -> Amount {
        self.insisted_on
    }

    pub fn on_wanted(&mut self, size: Size, height: Height) {
        self.wanted = Some((size, height));
    }

    /// A guest agrees to a cap by asking for it, and that is no new bid.
    pub fn agreed(&mut self, cap: Amount, height: Height) -> Option<Size> {
        self.wanted.take_if(|(_, at)| height > *at + 1);
        self.wanted.take_if(|(size, _)| size.cap == cap).map(|(size, _)| size)
    }

    pub fn on_refused(&mut self, now_ms: u64) {
        (self.refused_at_ms, self.wanted) = (Some(now_ms), None);
    }

    pub fn on_bid(&mut self, now_ms: u64) -> Bid {
        if self.wanted.take().is_some()
            && self.expected.take_if(|it| *it == Bid::Insisting).is_some()
        {
            return Bid::Repeated;
        }
        let is_answer = self.refused_at_ms.take() == Some(now_ms);
        self.expected.take_if(|_| is_answer).unwrap_or(Bid::First)
    }
}
