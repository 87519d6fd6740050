//! What one replica's log says about who counts. [`super::pair`] and [`super::four`] have the rules.

use crate::batch::Mark;
use crate::layout::Roll;

/// A leader appends a mark only once the one before it has committed, so only the last can be undone.
pub(super) struct Marks {
    own_index: usize,
    /// As of the last entry applied.
    applied: Roll,
    /// The marks after that entry, by their place in the log.
    unapplied: Vec<(u64, Mark)>,
}

impl Marks {
    pub fn new(own_index: usize, applied: Roll) -> Self {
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
            let away = if let Mark::Away(replica) = mark { Some(replica) } else { None };
            self.applied = Roll { away, is_four: mark == Mark::Four };
        }
    }

    pub fn applied(&self) -> Roll {
        self.applied
    }

    /// A mark that must commit alone is in this log, and is not known to have committed.
    pub fn is_forming(&self) -> bool {
        matches!(self.last_unapplied(), Some(Mark::Away(_) | Mark::Four))
    }

    /// The mark *four* is in this log, whether or not it has committed.
    pub fn counts_four(&self) -> bool {
        self.applied.is_four || self.last_unapplied() == Some(Mark::Four)
    }

    /// The replica that is in no quorum: from its mark as away until its return has committed.
    pub fn uncounted(&self) -> Option<usize> {
        let last = match self.last_unapplied() {
            Some(Mark::Away(replica) | Mark::Back(replica)) => Some(replica),
            Some(Mark::Four) => None,
            None => self.applied.away,
        };
        // A replica is sent its own marks only once it counts again.
        last.filter(|&replica| replica != self.own_index)
    }

    /// The replica that both others leave out: from the commit of its mark until its return is in
    /// this log.
    pub fn away(&self) -> Option<usize> {
        self.uncounted().filter(|_| self.unapplied.is_empty())
    }

    fn last_unapplied(&self) -> Option<Mark> {
        self.unapplied.last().map(|&(_, mark)| mark)
    }
}
