//! Amounts that have lately been asked for in vain. Each lapses unless it is asked for again.

use std::collections::BTreeMap;

use tallyfern_wire::{Amount, Height};

use super::Wait;
use crate::timing::{OVERDUE_WAIT_BLOCKS, WAIT_BLOCKS};

/// Amounts that agree in so many of their highest bits count as one, which bounds their number.
const BITS: u32 = 4;

#[derive(Default)]
pub(crate) struct Waits(BTreeMap<Amount, Entry>);

struct Entry {
    largest: Amount,
    first: Height,
    last: Height,
}

impl Entry {
    fn stands(&self, height: Height) -> bool {
        height < self.last + WAIT_BLOCKS
    }
}

impl Waits {
    pub fn note(&mut self, amount: Amount, height: Height) {
        let shift = (Amount::BITS - amount.leading_zeros()).saturating_sub(BITS);
        let new = || Entry { largest: amount, first: height, last: height };
        let entry = self.0.entry(amount >> shift << shift).or_insert_with(new);
        if !entry.stands(height) {
            *entry = new();
        } else if amount >= entry.largest {
            (entry.largest, entry.last) = (amount, height);
        }
    }

    /// Whoever still waits for as much or less will ask again.
    pub fn on_met(&mut self, amount: Amount) {
        while let Some(entry) = self.0.first_entry().filter(|it| it.get().largest <= amount) {
            entry.remove();
        }
    }

    /// Largest first.
    pub fn at(&self, height: Height) -> Vec<Wait> {
        let wait = |it: &Entry| Wait {
            amount: it.largest,
            is_overdue: it.last >= it.first + OVERDUE_WAIT_BLOCKS,
        };
        self.0.values().rev().filter(|it| it.stands(height)).map(wait).collect()
    }
}
