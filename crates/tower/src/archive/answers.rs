//! What the mates have said of a claim record that waits for its key. A restart forgets it.

use std::collections::BTreeSet;

use tallyfern_wire::TowerId;

#[derive(Default)]
pub(crate) struct Answers {
    /// They will never take it.
    declined_by: BTreeSet<TowerId>,
    /// They have it on disk.
    held_by: BTreeSet<TowerId>,
    /// They lack it, and find it too late for the kind of offer that they now get.
    missed_by: BTreeSet<TowerId>,
}

impl Answers {
    pub fn is_declined_by(&self, mate: TowerId) -> bool {
        self.declined_by.contains(&mate)
    }

    pub fn is_held_by(&self, mate: TowerId) -> bool {
        self.held_by.contains(&mate)
    }

    pub fn is_missed_by(&self, mate: TowerId) -> bool {
        self.missed_by.contains(&mate)
    }

    pub fn has_holder_beside(&self, mate: TowerId) -> bool {
        self.held_by.iter().any(|&it| it != mate)
    }

    /// For after a close or a reorg, which may change any refusal. A holder that has stopped since
    /// must still count, or the record would go bare to mates that no longer take it so.
    pub(super) fn into_holders(self) -> Self {
        Self { held_by: self.held_by, ..Self::default() }
    }

    /// Gives how many mates have declined the record.
    pub(super) fn decline(&mut self, mate: TowerId) -> usize {
        self.declined_by.insert(mate);
        self.declined_by.len()
    }

    /// Tells whether it is the first. The others then get more than a bare offer.
    pub(super) fn note_holder(&mut self, mate: TowerId) -> bool {
        let is_first = self.held_by.insert(mate) && self.held_by.len() == 1;
        self.missed_by.retain(|&it| it != mate && !is_first);
        is_first
    }

    pub(super) fn note_missed(&mut self, mate: TowerId, was_bare: bool) {
        if !(was_bare && self.has_holder_beside(mate)) {
            self.missed_by.insert(mate);
        }
    }
}
