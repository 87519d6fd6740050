//! The heights by which payees must have revealed their claims.

use tallyfern_channel::LiveState;
use tallyfern_wire::channel::ClaimLock;
use tallyfern_wire::{Height, Tag};

use crate::borrows::WatchClaimsHandler;
use crate::effects::Due;

impl WatchClaimsHandler<'_> {
    /// The most urgent of the live claim locks whose preimages the relay lacks. Nothing upstream rests
    /// on a blank one, so it has no deadline.
    fn first_open_claim(&self, tag: &Tag) -> Option<&ClaimLock> {
        let claims =
            self.channels.get(tag)?.channel.live_states().flat_map(LiveState::backed_claims);
        let is_open = |claim: &&ClaimLock| {
            self.mail.get((*tag, claim.hashes[0])).is_some_and(|mail| mail.preimage.is_none())
        };
        claims.filter(is_open).min_by_key(|claim| self.settings.margins().draft_deadline(claim))
    }

    /// That lock's deadlines: its draft's, and its payee's.
    pub fn claim_deadlines(&self, tag: &Tag) -> Option<(Height, Height)> {
        let (claim, margins) = (self.first_open_claim(tag)?, self.settings.margins());
        Some((margins.draft_deadline(claim), margins.payee_deadline(claim)))
    }

    pub fn watch_claim_deadline(&mut self, tag: Tag) {
        if let Some((height, _)) = self.claim_deadlines(&tag) {
            self.effects.watch((height, Due::Claims(tag)));
        }
    }

    pub fn unwatch_claim_deadlines(&mut self, tag: Tag, claims: &[ClaimLock]) {
        for claim in claims {
            self.effects.unwatch((self.settings.margins().draft_deadline(claim), Due::Claims(tag)));
        }
        self.watch_claim_deadline(tag);
    }
}
