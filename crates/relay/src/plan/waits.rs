//! Amounts that have lately been asked for in vain. Each lapses unless it is asked for again.

use std::collections::BTreeMap;

use tallyfern_wire::{Amount, Height};

use super::{Wait, class_of};
use crate::timing::{OVERDUE_WAIT_BLOCKS, WAIT_BLOCKS};

#[derive(Default)]
pub(crate) struct Waits {
    entries: BTreeMap<Amount, Entry>,
    /// The largest is new since the last plan.
    has_grown: bool,
    hurried_at: Option<Height>,
}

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
        let class = *class_of(amount).start();
        self.has_grown |= !self.entries.range(class..).any(|(_, it)| it.stands(height));
        let new = || Entry { largest: amount, first: height, last: height };
        let entry = self.entries.entry(class).or_insert_with(new);
        if !entry.stands(height) {
            *entry = new();
        } else if amount >= entry.largest {
            (entry.largest, entry.last) = (amount, height);
        }
    }

    /// Whether to plan for them now. A plan reads every trunk, so that is so only once in a block.
    pub fn take_news(&mut self, height: Height) -> bool {
        std::mem::take(&mut self.has_grown) && self.hurried_at.replace(height) != Some(height)
    }

    /// Whoever still waits for as much or less will ask again.
    pub fn on_met(&mut self, amount: Amount) {
        while let Some(entry) = self.entries.first_entry().filter(|it| it.get().largest <= amount) {
            entry.remove();
        }
    }

    /// Largest first.
    pub fn at(&self, height: Height) -> Vec<Wait> {
        let wait = |it: &Entry| Wait {
            amount: it.largest,
            is_overdue: it.last >= it.first + OVERDUE_WAIT_BLOCKS,
        };
        self.entries.values().rev().filter(|it| it.stands(height)).map(wait).collect()
    }
}
