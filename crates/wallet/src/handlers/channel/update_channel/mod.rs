//! Taking the relay's steps, and what a finished update means for the phone.

mod drafts;
mod signing;

use tallyfern_channel::{Completed, Violation, require};
use tallyfern_wire::channel::{ClaimEnd, Step};

use crate::borrows::UpdateChannelHandler;
use crate::parts::link::presigning::Cue;

impl UpdateChannelHandler<'_> {
    pub fn on_relays_step(&mut self, step: Step) -> Result<(), Violation> {
        if step.changes.is_some() {
            self.link.talk().answers.on_proposal(step.state);
        }
        self.on_step(step)
    }

    fn on_step(&mut self, step: Step) -> Result<(), Violation> {
        // A phone that may publish its commitment must never revoke it, and a splice stops all updates.
        if self.channels.usable_home().is_none() || self.channels.next.is_some() {
            if self.channels.home.is_none() && self.channels.next.is_some() {
                self.link.talk().application.miss_step();
            }
            return Ok(());
        }
        require(
            !self.link.talk().application.is_under_way(),
            "an update in the middle of a splice",
        )?;
        // The channel asks only about a step that begins an update, and that has the changes.
        let proposal = self.channels.usable_home().zip(step.changes.as_ref());
        let verdict = proposal.map(|(home, changes)| self.may_sign(home, changes));
        let mut taken = Vec::new();
        let progress = self.channels.receive(step, |changes| {
            taken.clone_from(&changes.settled);
            verdict.unwrap_or(Err(Violation("a step for an update that was not proposed")))
        })?;
        // Recorded with the signature, as the relay can then publish a state without these holds.
        let decided = self.heights().height().map_or(0, |height| height.high);
        taken.iter().for_each(|preimage| self.end_payment().hear_delivery(preimage, decided));
        // The welcome has the phone send all that the relay lacks.
        if let Some(reply) = progress.reply.filter(|_| self.link.talk().is_welcomed()) {
            self.vouch_for_state().say_step(reply);
            self.link.talk().offers.on_step_answered();
            self.link.talk().presigning.give(Cue::Change);
        }
        if let Some(completed) = progress.completed {
            self.on_update(&completed);
        }
        Ok(())
    }

    fn on_update(&mut self, Completed { changes, revoked, secret, .. }: &Completed) {
        self.channels.on_revoked(revoked, secret, self.directory);
        // Letters that move do not hold a deposit up in vain.
        self.patience.set_waited_ms(0);
        for preimage in &changes.settled {
            self.end_payment().on_hold_taken(preimage);
        }
        for hash in &changes.returned {
            self.end_payment().on_hold_returned(hash, revoked.number);
        }
        if changes.claim_end == Some(ClaimEnd::Settled) {
            revoked.claimed_hashes().for_each(|hash| self.end_claim().on_settled_by_update(hash));
        }
        changes.repaid.iter().for_each(|repayment| self.incoming.finish(&repayment.hash));
        self.offer_payment().save_holds_of(revoked);
        self.link.talk().offers.on_update(changes);
        self.link.talk().presigning.give(Cue::Change);
    }
}
