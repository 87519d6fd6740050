//! When preimages leave the phone for a lock that is on chain (R4). They go by whole locks.
//!
//! No one tower can open a claim record, so a phone that says nothing loses nothing. It shows a
//! preimage only once the relay can have it anyway, and towers will see the claim through.

use tallyfern_channel::records::claim_term;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::deadlines::SETTLE_BLOCKS;
use tallyfern_wire::{Height, Preimage};

use crate::borrows::ClaimsQuery;
use crate::records::home::Home;

impl ClaimsQuery<'_> {
    /// The only reader of preimages, for towers, the relay and the chain. `None` unless the lock pays
    /// payments of its own line, each once and in full.
    pub fn preimages_of(&self, home: &Home, lock: &ClaimLock) -> Option<Vec<Preimage>> {
        let own = |hash| self.incoming.get(hash).filter(|got| got.line == home.line);
        let preimages = lock.hashes.iter().map(|hash| Some(own(hash)?.preimage));
        preimages.collect::<Option<_>>().filter(|_| self.incoming.pays_incoming_in_full(lock))
    }

    pub fn preimages_to_show(&self, home: &Home, lock: &ClaimLock) -> Option<Vec<Preimage>> {
        // A reorg has undone the claim, whose payments may have finished.
        let undone = lock.hashes.iter().map(|hash| self.unburied.shown_preimage(hash));
        let is_out =
            |hash| self.incoming.get(hash).is_some_and(|it| it.guarded || it.known_to_relay);
        let own = || self.preimages_of(home, lock).filter(|_| lock.hashes.iter().all(is_out));
        undone.collect::<Option<_>>().or_else(own)
    }

    /// R25: from then on a phone may waive the lock, though a restore has replaced it.
    pub fn is_past_waiting(&self, lock: &ClaimLock, height: Height) -> bool {
        let margins = self.directory.margins;
        lock.is_waivable && height > margins.claim_cutoff(lock.timeout) + margins.grace()
    }

    /// Whether the phone may begin to claim the locks of a commitment that confirmed at `published`.
    /// Towers count in thirds of the locks' own window, which must therefore be the network's.
    pub fn may_begin_claim(
        &self,
        home: &Home,
        locks: &[ClaimLock],
        published: Height,
        tip: Height,
    ) -> bool {
        let is_due = |lock: &ClaimLock| {
            let may_be_waived =
                home.is_restored() && self.is_past_waiting(lock, tip + SETTLE_BLOCKS);
            tip <= self.directory.margins.claim_cutoff(lock.timeout)
                || (self.woke_in_time(lock) && !may_be_waived)
        };
        claim_term(locks).is_some_and(|term| {
            term.window >= self.directory.margins.window() && term.admits_upload(published, tip)
        }) && locks.iter().all(is_due)
    }
}
