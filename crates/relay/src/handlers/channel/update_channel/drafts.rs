//! A draft from the moment when it is sent: signed by the phone, withdrawn, or void (R27).

use tallyfern_channel::{Channel, State, Violation};
use tallyfern_wire::channel::{Changes, ClaimEnd, ClaimLock, Step};
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{ConnectionId, Height, StateNumber, Tag};

use crate::borrows::UpdateChannelHandler;
use crate::effects::Due;
use crate::timing::NEAR_CUTOFF_BLOCKS;

impl UpdateChannelHandler<'_> {
    pub fn on_claim_deadline(&mut self, tag: Tag) {
        self.void_overdue_draft(tag);
        let height = self.chain.height();
        match self.watch_claims().claim_deadlines(&tag) {
            _ if self.channels.is_published(&tag) => {}
            Some((_, last)) if self.is_overdue(last) => {
                self.close_channel().force_close(
                    tag,
                    "its phone vanished in mid-claim, and the payment is about to expire",
                );
            }
            Some((first, _)) if first <= height => {
                self.effects.watch((height + 1, Due::Claims(tag)))
            }
            _ => self.watch_claims().watch_claim_deadline(tag),
        }
    }

    /// A claim's deadline waits, once, for the payee to find a relay that has been out.
    fn is_overdue(&self, deadline: Height) -> bool {
        let back = self.chain.back_after_missing(deadline);
        let found_by = back.map_or(0, |it| it + self.settings.margins().respite());
        deadline.max(found_by) <= self.chain.height()
    }

    /// Whether a draft that awaits the reveal for `last` may claim what is ready. A claim that is
    /// far from its cutoff can wait for its towers. A near one behind it would go void meanwhile, and
    /// close the channel.
    pub(super) fn may_claim_behind(&self, connection: ConnectionId, last: &State) -> bool {
        let is_near = |cutoff| cutoff <= self.chain.height() + NEAR_CUTOFF_BLOCKS;
        let (margins, nearest) =
            (self.settings.margins(), self.sessions[&connection].letters().nearest_ready());
        !nearest.is_some_and(|expiry| is_near(margins.cutoff(expiry)))
            || last.claims.iter().any(|claim| is_near(margins.claim_cutoff(claim.timeout)))
    }

    pub(super) fn send_draft(&mut self, connection: ConnectionId, tag: Tag, changes: Changes) {
        let hash = self.sessions[&connection].agenda().hash_ahead();
        let planned = self.channels.update(&tag).plan_draft(changes, hash);
        planned.expect("every part was checked against the channel's rules");
        self.send_planned_draft(connection, tag);
    }

    pub(super) fn send_planned_draft(&mut self, connection: ConnectionId, tag: Tag) {
        if self.sessions[&connection].is_greeted() {
            self.sign_in_parallel().sign_draft(tag, connection);
        } else {
            // The welcome may leave before the turn ends, and says that all that waits has been told.
            let step = self.channels.seen(&tag).channel.sign_draft();
            self.sessions[&connection].tell(&ToPhone::Draft(Box::new(step)));
        }
    }

    /// The phone has said that it has signed nothing after `signed`.
    pub fn withdraw_draft(&mut self, connection: ConnectionId, signed: StateNumber) {
        // An old copy of the wallet has no say.
        let is_unsigned = |it: &Channel| {
            let own = it.publishable().state.number;
            it.drafted_state().is_some_and(|state| (own..state.number).contains(&signed))
        };
        let tag = self.sessions[&connection].tag();
        let Some(tag) = tag.filter(|it| self.channels.open(it).is_some_and(is_unsigned)) else {
            return;
        };
        let is_void = self.has_void_draft(&tag);
        let channel = self.channels.update(&tag);
        let (number, is_blank) = (channel.newest_state().number, channel.has_blank_draft());
        let (changes, hash) = channel.withdraw_draft().expect("it has one");
        self.sessions[&connection].agenda_mut().on_draft_withdrawn(number, hash, &changes);
        for hold in &changes.added {
            self.decide_payment().unadmit(hold.hash);
            // A new session has had no offer but those in its hello.
            if self.sessions[&connection].is_greeted() {
                self.sessions[&connection].tell(&ToPhone::LookAgain(hold.hash));
            }
        }
        // A blank draft has taken no letter.
        if is_blank {
            return self.channels.recount_blanks(tag);
        }
        self.watch_claims().unwatch_claim_deadlines(tag, &changes.claims);
        let phone = self.sessions[&connection].phone();
        let drafted = changes.claims.iter().flat_map(|claim| &claim.hashes);
        if !is_void {
            self.claim_letters().keep_drafted_sales(connection, drafted.clone().copied());
        }
        for hash in drafted {
            if is_void {
                self.keep_mailbox().retry_release((phone, *hash));
            } else {
                let key = self.mail.end_claim((phone, *hash));
                self.claim_letters().keep_for_next_claim(connection, key);
            }
        }
    }

    pub fn on_draft_refused(&mut self, connection: ConnectionId, state: StateNumber) {
        match self.open_channel(connection).is_some_and(Channel::has_blank_draft) {
            true => self.sessions[&connection].letters_mut().on_blank_failed(self.context.now_ms),
            false => self.sessions[&connection].presence_mut().turn_wary(self.context.now_ms),
        }
        self.withdraw_draft(connection, state.saturating_sub(1));
    }

    /// A phone that cancels has not signed a draft that settles.
    pub fn on_claims_cancelled(&mut self, connection: ConnectionId, state: StateNumber) {
        // The miss was the relay's, and it cancels those unasked.
        if self.open_channel(connection).is_some_and(|it| it.current().is_blank) {
            return;
        }
        let session = &mut self.sessions[&connection];
        session.agenda_mut().cancel_claims(state);
        session.presence_mut().turn_wary(self.context.now_ms);
        if self.open_channel(connection).is_some_and(|it| self.awaits_reveal(it)) {
            self.withdraw_draft(connection, state);
        }
    }

    fn open_channel(&self, connection: ConnectionId) -> Option<&Channel> {
        self.channels.open(&self.sessions[&connection].tag()?)
    }

    /// Whether the draft settles locks whose preimages the relay lacks.
    pub(super) fn awaits_reveal(&self, channel: &Channel) -> bool {
        let settles = |it: &Changes| it.claim_end == Some(ClaimEnd::Settled);
        channel.draft_changes().is_some_and(settles)
            && !self.mail.is_revealed(channel.terms().tag(), &channel.publishable().state)
    }

    /// Gives the step back unless it signs a draft that the relay cannot sign now.
    pub(super) fn screen_signature(
        &mut self,
        connection: ConnectionId,
        tag: Tag,
        step: Step,
    ) -> Result<Option<Step>, Violation> {
        let channel = self.channels.open(&tag).expect("the caller has seen the channel");
        if channel.drafted_state().is_none_or(|it| it.number != step.state) {
            return Ok(Some(step));
        }
        if self.has_void_draft(&tag) {
            self.close_channel()
                .force_close(tag, "its phone vanished in mid-claim, and the payment has expired");
        } else if channel.has_blank_draft() || self.awaits_reveal(channel) {
            self.sign_in_parallel().examine_meanwhile(tag, &step);
            self.sessions[&connection].agenda_mut().keep_signature(step)?;
        } else {
            return Ok(Some(step));
        }
        Ok(None)
    }

    /// Takes the signature that has waited for the reveal.
    pub fn resume_draft(&mut self, connection: ConnectionId) -> Result<(), Violation> {
        let signature = self.sessions[&connection].agenda_mut().take_signature();
        signature.map_or(Ok(()), |step| self.on_phone_step(connection, *step))
    }

    /// Its payments have gone back, so the relay must never sign it.
    fn has_void_draft(&self, tag: &Tag) -> bool {
        let first = self.backed_draft(tag).and_then(|state| state.claimed_hashes().next());
        first.is_some_and(|&hash| self.mail.get((*tag, hash)).is_none())
    }

    fn backed_draft(&self, tag: &Tag) -> Option<&State> {
        self.channels.open(tag).filter(|it| !it.has_blank_draft())?.drafted_state()
    }

    /// The phone can claim nothing without the relay's signature, so the channel need not close
    /// unless the phone turns out to have signed.
    fn void_overdue_draft(&mut self, tag: Tag) {
        let is_overdue =
            |claim: &ClaimLock| self.is_overdue(self.settings.margins().draft_deadline(claim));
        let drafted = self.backed_draft(&tag);
        // A sentry has only some of the letters, and can give no lock back.
        let overdue =
            drafted.filter(|it| !self.context.is_sentry && it.claims.iter().any(is_overdue));
        let Some(state) = overdue.filter(|_| !self.has_void_draft(&tag)) else { return };
        for hash in state.claimed_hashes().copied().collect::<Vec<_>>() {
            self.keep_mailbox().on_claim_gone((tag, hash));
        }
    }
}
