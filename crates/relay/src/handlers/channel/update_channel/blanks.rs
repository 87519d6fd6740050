//! Blank drafts: sent with the letters, and signed once the locks upstream have come or failed (R32).

use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::{Amount, ConnectionId};

use crate::borrows::UpdateChannelHandler;
use crate::handlers::collect::claim_letters::Backing;
use crate::parts::sessions::Splice;

/// A draft may have this part of what is left of the budget, so it takes many misses to end them all.
const DRAFT_PART: Amount = 16;
/// Drafts that were sent before the budget ran out are still signed blank, up to so many budgets.
const MOST_BUDGETS: Amount = 2;

impl UpdateChannelHandler<'_> {
    /// Saves the payee a round trip, as it can sign along with its releases.
    pub fn draft_blank(&mut self, connection: ConnectionId) {
        let (session, now_ms) = (&self.sessions[&connection], self.context.now_ms);
        let is_able = session.letters().fresh().is_some()
            && session.presence().allows_claims()
            && matches!(session.splice(), Splice::NotBefore(_))
            && session.agenda().offer_count() == 0
            && self.chain.is_fresh(now_ms);
        let takes_it = |it: &&Channel| it.may_draft_blank() && session.may_draft(it, now_ms);
        let tag =
            session.tag().filter(|tag| is_able && !self.channels.is_unfunded(tag, self.recent));
        let Some((tag, room)) =
            tag.and_then(|tag| Some((tag, self.channels.open(&tag).filter(takes_it)?.room())))
        else {
            return;
        };
        let standing = self.channels.blanks_mut().total_at(self.chain.height());
        let most = self.budget().for_blank_locks().saturating_sub(standing) / DRAFT_PART;
        let claims = self.claim_letters().batch_blanks(connection, room.min(most));
        if claims.is_empty() {
            return;
        }
        let session = &mut self.sessions[&connection];
        session.letters_mut().end_fresh();
        session.letters_mut().stop_awaiting_backing();
        let planned =
            self.channels.update(&tag).plan_blank_draft(claims, session.agenda().hash_ahead());
        planned.expect("every part was checked against the channel's rules");
        self.send_planned_draft(connection, tag);
    }

    /// Takes the phone's signature, unless the locks may still come. Call it after the releases have gone.
    pub fn sign_blank_draft(&mut self, connection: ConnectionId) -> Result<(), Violation> {
        let session = &self.sessions[&connection];
        let Some(tag) = session.tag().filter(|_| session.agenda().has_signature()) else {
            return Ok(());
        };
        let Some(channel) = self.channels.open(&tag).filter(|it| it.has_blank_draft()) else {
            return Ok(());
        };
        require(channel.pending_changes().is_none(), "a step skips a state")?;
        let claims = channel.newest_state().claims.clone();
        let backing = self.claim_letters().back_blanks(connection, tag, &claims);
        if backing == Backing::Awaited {
            return Ok(());
        }
        let step = self.sessions[&connection].agenda_mut().take_signature().expect("it has one");
        if backing == Backing::Given {
            self.channels.update(&tag).back_draft();
            self.watch_claims().watch_claim_deadline(tag);
            self.gauges.claims_mut().short += 1;
        } else if self.may_sign_blank(claims.iter().map(|claim| claim.amount).sum()) {
            self.gauges.claims_mut().missed += 1;
        } else {
            let cause = "its phone has signed a blank lock, and too many of those stand";
            self.close_channel().force_close(tag, cause);
            return Ok(());
        }
        self.take_step(connection, tag, *step)
    }

    fn may_sign_blank(&mut self, amount: Amount) -> bool {
        let standing = self.channels.blanks_mut().total_at(self.chain.height());
        standing + amount <= MOST_BUDGETS * self.budget().for_blank_locks()
    }
}
