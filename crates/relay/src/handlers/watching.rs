//! The heights by which payees must have revealed their claims.

use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::{Height, Tag};

use crate::borrows::WatchingHandler;
use crate::effects::Due;

impl WatchingHandler<'_> {
    /// The first payee's deadline among the live claim locks whose preimages the relay lacks.
    pub fn claim_deadline(&self, tag: &Tag) -> Option<Height> {
        let claims =
            self.channels.get(tag)?.channel.live_states().flat_map(|live| &live.state.claims);
        let is_open = |claim: &&ClaimLock| {
            let mail = self.mail.get(&claim.hashes[0]);
            mail.is_some_and(|mail| mail.preimage.is_none() && mail.claim == Some(*tag))
        };
        claims.filter(is_open).map(|claim| self.settings.margins().payee_deadline(claim)).min()
    }

    pub fn watch_claim_deadline(&mut self, tag: Tag) {
        if let Some(height) = self.claim_deadline(&tag) {
            self.effects.watch((height, Due::Claims(tag)));
        }
    }

    pub fn unwatch_claim_deadlines(&mut self, tag: Tag, claims: &[ClaimLock]) {
        for claim in claims {
            self.effects.unwatch((self.settings.margins().payee_deadline(claim), Due::Claims(tag)));
        }
        self.watch_claim_deadline(tag);
    }
}
