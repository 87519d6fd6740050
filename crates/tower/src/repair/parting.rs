//! When a retiring tower stops taking its mates' claim records (R15).
//!
//! A key that it gave after its heirs had finished would be switched off with it. So it *seals* its
//! store first, and only then tells heirs that they have all. It cannot seal at once, as a mate may
//! still need its share or a second copy. So it narrows its [`Intake`] in steps.
//!
//! A tower *finishes* a step when no record of its own lacks a key, and leaves it once all have
//! finished it. So no honest tower is two steps ahead of another, whatever a colluder tells each.
//! A tower passes a bare record on with its share, and a share as a key, which the next step takes.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::TowerId;
use tallyfern_wire::directory::Directory;

use super::ToMate;
use crate::archive::Intake;

/// What a tower says as it finishes each step.
pub(super) const LAST_WORDS: [ToMate; 3] =
    [ToMate::NoMoreOffers, ToMate::NoMoreShares, ToMate::NoMoreKeys];

pub(crate) struct Parting {
    mates: BTreeMap<TowerId, Mate>,
    /// A third of the claim window. A mate that is away for longer is its group's one faulty tower.
    patience_ms: u64,
}

#[derive(Default)]
struct Mate {
    finished_steps: usize,
    unlinked_since_ms: Option<u64>,
    is_gone: bool,
}

impl Parting {
    pub fn new(directory: &Directory, mates: impl Iterator<Item = TowerId>) -> Self {
        let patience_ms = u64::from(directory.margins.window()) * directory.block_ms / 3;
        Self { mates: mates.map(|mate| (mate, Mate::default())).collect(), patience_ms }
    }

    pub fn hear(&mut self, mate: TowerId, request: &ToMate) {
        let is_it = |word: &ToMate| std::mem::discriminant(word) == std::mem::discriminant(request);
        if let Some((step, mate)) = LAST_WORDS.iter().position(is_it).zip(self.mates.get_mut(&mate))
        {
            mate.finished_steps = mate.finished_steps.max(step + 1);
        }
    }

    /// Gives the mates that count as gone. One with a link never does, as it may run on an older
    /// directory and still take records.
    pub fn follow(&mut self, now_ms: u64, linked: &BTreeSet<TowerId>) -> BTreeSet<TowerId> {
        for (id, mate) in &mut self.mates {
            let since_ms = (!linked.contains(id)).then(|| mate.unlinked_since_ms.unwrap_or(now_ms));
            mate.unlinked_since_ms = since_ms;
            mate.is_gone = since_ms.is_some_and(|ms| ms + self.patience_ms <= now_ms);
        }
        self.mates.iter().filter(|(_, mate)| mate.is_gone).map(|(&id, _)| id).collect()
    }

    pub fn have_all_finished(&self, intake: Intake) -> bool {
        self.mates.values().all(|mate| mate.is_gone || mate.finished_steps > intake.step())
    }
}
