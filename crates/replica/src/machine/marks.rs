//! What one replica's log says about who is away. [`super::pair`] has the rule.

use crate::batch::Mark;

/// A leader appends a mark only once the one before it has committed, so only the last can be undone.
pub(super) struct Marks {
    own_index: usize,
    /// Who is away as of the last entry applied.
    applied: Option<usize>,
    /// The marks after that entry, by their place in the log.
    unapplied: Vec<(u64, Mark)>,
}

impl Marks {
    pub fn new(own_index: usize, applied: Option<usize>) -> Self {
        Self { own_index, applied, unapplied: Vec::new() }
    }

    pub fn append(&mut self, index: u64, entry: &[u8]) {
        self.unapplied.extend(Mark::of(entry).map(|mark| (index, mark)));
    }

    pub fn truncate_from(&mut self, first_removed: u64) {
        self.unapplied.retain(|(index, _)| *index < first_removed);
    }

    pub fn apply_through(&mut self, last_applied: u64) {
        for (_, mark) in self.unapplied.extract_if(.., |(index, _)| *index <= last_applied) {
            self.applied = mark.is_away.then_some(mark.replica);
        }
    }

    pub fn applied(&self) -> Option<usize> {
        self.applied
    }

    /// A mark as away is in this log, and is not known to have committed.
    pub fn is_pair_forming(&self) -> bool {
        self.unapplied.last().is_some_and(|(_, mark)| mark.is_away)
    }

    /// The replica that is in no quorum: from its mark as away until its return has committed.
    pub fn uncounted(&self) -> Option<usize> {
        let last = self.unapplied.last().map(|(_, mark)| mark.replica);
        // A replica is sent its own marks only once it counts again.
        last.or(self.applied).filter(|&replica| replica != self.own_index)
    }

    /// The replica that both others leave out: from the commit of its mark until its return is in
    /// this log.
    pub fn away(&self) -> Option<usize> {
        self.uncounted().filter(|_| self.unapplied.is_empty())
    }
}
