//! Offers that have missed the hello, and go ahead of the letters' claim as they would have.
//!
//! On a draft they would be saved a round trip later, and only after the locks upstream had come.

use tallyfern_wire::ConnectionId;
use tallyfern_wire::channel::Changes;

use crate::borrows::UpdateChannelHandler;
use crate::parts::signatures::Counterparty;

impl UpdateChannelHandler<'_> {
    /// Proposes the phone's guess, if it has sent its hash for a blank draft behind that. No claim
    /// waits for offers that cannot be admitted now.
    pub(super) fn propose_offers_first(&mut self, connection: ConnectionId) -> Option<()> {
        let session = &self.sessions[&connection];
        let guessed = session.agenda().guess_with_hash_behind().filter(|_| session.is_greeted())?;
        let tag = session.tag().filter(|tag| !self.channels.is_unfunded(tag, self.recent))?;
        let state = self.channels.open(&tag).filter(|it| it.is_at_rest())?.state();
        (guessed == state.number + 1 && session.may_start_claims()).then_some(())?;
        let (funds, locks, mut changes) =
            (state.balances.guest, state.locks.len(), Changes::default());
        self.admit_offers(connection, tag, funds, &mut changes);
        changes.added.first()?;
        let session = &mut self.sessions[&connection];
        session.letters_mut().resume_blanks();
        let agenda = session.agenda_mut();
        let presigned = agenda.take_presigned();
        agenda.resolve_holds(
            tag,
            presigned.as_deref(),
            &mut changes,
            self.channels,
            &self.payments,
        );
        self.pace.count_proposal(locks + changes.added.len());
        let to = Counterparty::Phone(connection);
        let planned = self.sign_in_parallel().plan_update(tag, changes, to, presigned);
        planned.expect("every part was checked against the channel's rules");
        Some(())
    }
}
