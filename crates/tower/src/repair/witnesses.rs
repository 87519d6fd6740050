//! When a tower may show a mate its share of a marked claim record, or the key (R15).
//!
//! The mate may collude, and this tower may stop the moment after. So a *witness*, which is any other
//! mate, must have the record first. Whichever of the two is honest then outlasts this tower.

use tallyfern_wire::directory::{Directory, WITNESSED_GROUP_TOWERS};
use tallyfern_wire::gate::Term;
use tallyfern_wire::{GroupId, TowerId};

use super::offers::Ripeness;
use crate::archive::{Archive, Line, ShelfName};
use crate::store::Store;

/// A tower waits for a witness for this part of the claim window.
const PATIENCE_PARTS: u64 = 30;

#[derive(Default)]
pub(crate) struct Witnesses {
    patience_ms: u64,
    is_retiring: bool,
    /// All of the group but this tower and the mate that asks.
    possible: usize,
    waits: Ripeness,
    /// Records with lower numbers have waited for `patience_ms`.
    overdue: u64,
}

impl Witnesses {
    pub fn new(directory: &Directory, group: GroupId, is_retiring: bool) -> Self {
        let window_ms = u64::from(directory.margins.window()).saturating_mul(directory.block_ms);
        let possible = directory.group(group).count().max(WITNESSED_GROUP_TOWERS.into()) - 2;
        Self { patience_ms: window_ms / PATIENCE_PARTS, is_retiring, possible, ..Self::default() }
    }

    pub fn follow<S: Store>(&mut self, archive: &Archive<S>, now_ms: u64) {
        self.overdue = self.waits.update(now_ms, self.patience_ms, archive.keyless.next_number());
    }

    /// A retiring tower is no witness, as its mates may have sealed their stores and open nothing more.
    pub fn can_be_one(&self) -> bool {
        !self.is_retiring
    }

    /// After a close every honest mate that runs takes the record, whatever its quotas. So if no
    /// witness comes then, the colluder is among the silent ones, and `mate` is honest.
    /// That does not follow if this tower came too late for them all. One mate may lie about that, but not two.
    /// Once the window is over, a share serves only a thief.
    pub fn allow<S: Store>(
        &self,
        archive: &Archive<S>,
        (name, term): (&ShelfName, Term),
        mate: TowerId,
    ) -> bool {
        let is_overdue = |(line, number)| line == Line::Published && number < self.overdue;
        let is_in_time = |published| term.admits_claim(published, archive.totals.cursor.height);
        self.is_retiring
            || archive.keyless.has_holder_beside(name, mate)
            || (archive.keyless.place(name).is_some_and(is_overdue)
                && archive.keyless.published(name).is_some_and(is_in_time)
                && archive.keyless.missed_beside(name, mate) < self.possible)
    }
}
