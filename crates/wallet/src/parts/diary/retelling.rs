//! Telling the diary what only the stored history has, so that no id is lost with a page.
//!
//! Each chapter ends with every id that the wallet has used. A file from before 0.7.0 begins with them,
//! and then tells its latest lines in full.

use serde::{Deserialize, Serialize};

use crate::timing::SPELL_MS;

#[derive(Clone, Copy)]
pub(crate) struct Portion {
    pub lines: u32,
    pub ids: u32,
    pub in_a_spell: u32,
}

/// What is left to tell. It is stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Retelling {
    /// The ids of the history below `before`, newest first. The lines below `lines_before` follow.
    Ids { before: u64, lines_before: u64 },
    /// So many lines are `left` to be told whole, newest first.
    Lines { before: u64, left: u32 },
    /// The ids that a restore has brought without their lines, from this run on.
    PastIds { first: usize },
}

impl Retelling {
    pub const IDS: Self = Self::Ids { before: u64::MAX, lines_before: 0 };

    pub fn of_upgrade(before: u64) -> Self {
        Self::Ids { before, lines_before: before }
    }

    pub fn with_all_ids(self) -> Self {
        let lines_before = match self {
            Self::Ids { lines_before, .. } => lines_before,
            Self::Lines { before, .. } => before,
            Self::PastIds { .. } => 0,
        };
        Self::Ids { before: u64::MAX, lines_before }
    }

    pub fn with_ids_only(self) -> Self {
        match self {
            Self::Ids { before, .. } => Self::Ids { before, lines_before: 0 },
            Self::Lines { .. } => Self::PastIds { first: 0 },
            Self::PastIds { .. } => self,
        }
    }
}

/// For one spell of coverage.
#[derive(Default)]
pub(crate) struct Pace {
    spell_ends_ms: u64,
    portions: u32,
    is_spent: bool,
}

impl Pace {
    /// Tells whether another portion may be told now.
    pub fn take(&mut self, portion: Portion, now_ms: u64) -> bool {
        if now_ms >= self.spell_ends_ms {
            *self = Self { spell_ends_ms: now_ms + SPELL_MS, ..Self::default() };
        }
        self.portions = self.portions.saturating_add(1);
        self.is_spent = self.portions > portion.in_a_spell;
        !self.is_spent
    }

    /// Whether the last portion was beyond what a spell allows.
    pub fn is_spent(&self) -> bool {
        self.is_spent
    }
}
