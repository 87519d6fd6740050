//! When a tower may show a mate its share of a marked claim record, or the key (R15).
//!
//! The mate may collude, and this tower may stop the moment after. So a *witness*, which is any other
//! mate, must have the record first. Whichever of the two is honest then outlasts this tower.

use std::collections::BTreeSet;

use tallyfern_wire::TowerId;
use tallyfern_wire::gate::Term;
use tallyfern_wire::groups::GroupStatus;

use super::offers::Ripeness;
use crate::archive::{Answers, Archive, Line, ShelfName};
use crate::freshness::FOLLOWING_MS;
use crate::settings::Settings;
use crate::store::Store;

/// A tower waits for a witness for this part of the claim window.
const PATIENCE_PARTS: u64 = 30;

#[derive(Default)]
pub(crate) struct Witnesses {
    patience_ms: u64,
    is_retiring: bool,
    mates: Vec<TowerId>,
    /// Those that a retiring tower no longer waits for.
    gone: BTreeSet<TowerId>,
    /// `None` while it lacks the chain's tip.
    followed_at_ms: Option<u64>,
    /// The waits' clock. It stands while the tower is frozen or lacks the tip.
    followed_for_ms: u64,
    waits: Ripeness,
    /// Records with lower numbers have waited for `patience_ms`.
    overdue: u64,
}

impl Witnesses {
    pub fn new(settings: &Settings) -> Self {
        let directory = &settings.directory;
        let window_ms = u64::from(directory.margins.window()).saturating_mul(directory.block_ms);
        Self {
            patience_ms: window_ms / PATIENCE_PARTS,
            is_retiring: directory.group_status(settings.group()) >= GroupStatus::Retiring,
            mates: settings.mates().map(|mate| mate.id).collect(),
            ..Self::default()
        }
    }

    pub fn follow<S: Store>(&mut self, archive: &Archive<S>, now_ms: u64, is_following: bool) {
        let last_ms = std::mem::replace(&mut self.followed_at_ms, is_following.then_some(now_ms));
        if let Some((last_ms, now_ms)) = last_ms.zip(self.followed_at_ms) {
            self.followed_for_ms += now_ms.saturating_sub(last_ms).min(FOLLOWING_MS);
        }
        let next_number = archive.keyless.next_number();
        self.overdue = self.waits.update(self.followed_for_ms, self.patience_ms, next_number);
    }

    pub fn set_gone(&mut self, gone: BTreeSet<TowerId>) {
        self.gone = gone;
    }

    pub fn is_retiring(&self) -> bool {
        self.is_retiring
    }

    /// `has_key` tells whether the tower offers the record with its key.
    pub fn allow<S: Store>(
        &self,
        archive: &Archive<S>,
        record @ (name, ..): (&ShelfName, Term, bool),
        mate: TowerId,
    ) -> bool {
        let Some(answers) = archive.keyless.answers(name) else { return false };
        let is_out = |it: TowerId| self.gone.contains(&it) || answers.is_declined_by(it);
        answers.has_holder_beside(mate)
            || answers.is_held_by(mate)
                && (self.has_waited_in_vain(archive, record, answers, mate)
                    || self.is_retiring && self.beside(mate).all(is_out))
    }

    /// Since `mate` has the record, the others have been offered it with a share or its key. After a
    /// close every honest mate that runs takes that, whatever its quotas. So if no witness comes, the
    /// colluder is among the silent ones, and `mate` is honest.
    ///
    /// That does not follow if this tower came too late for them. While it finds itself in time, one
    /// mate's `Missed` is a lie. Later it may be true. Once the window is over, a share serves only a thief.
    fn has_waited_in_vain<S: Store>(
        &self,
        archive: &Archive<S>,
        (name, term, has_key): (&ShelfName, Term, bool),
        answers: &Answers,
        mate: TowerId,
    ) -> bool {
        let Some(published) = archive.keyless.published(name) else { return false };
        let is_overdue = |(line, number)| line == Line::Published && number < self.overdue;
        let tip = archive.totals.cursor.height;
        let admits = if has_key { Term::admits_key } else { Term::admits_offer };
        let has_missed = |it| answers.is_missed_by(it);
        let is_too_late = match admits(term, published, tip) {
            true => self.beside(mate).all(has_missed),
            false => self.beside(mate).any(has_missed) || !term.admits_claim(published, tip),
        };
        self.followed_at_ms.is_some()
            && archive.keyless.place(name).is_some_and(is_overdue)
            && !is_too_late
    }

    /// Whether the record can never have a witness, and only holds a retirement up.
    pub fn is_hopeless(&self, answers: &Answers) -> bool {
        let has_no_witness = |mate| {
            (answers.is_held_by(mate) || answers.is_missed_by(mate))
                && self.beside(mate).all(|it| answers.is_missed_by(it) && !answers.is_held_by(it))
        };
        self.is_retiring && self.mates.iter().copied().any(has_no_witness)
    }

    fn beside(&self, mate: TowerId) -> impl Iterator<Item = TowerId> {
        self.mates.iter().copied().filter(move |&it| it != mate)
    }
}
