//! Which of the relay's proposals the phone signs, and what a finished update means for it.

use tallyfern_channel::{Completed, Violation, require};
use tallyfern_wire::channel::{Changes, ClaimEnd, Side, Step};
use tallyfern_wire::envelope::MAX_ENVELOPE_RECORDS;

use crate::account::Claims;
use crate::foresight::Cue;
use crate::payment::Book;
use crate::{Incoming, IncomingStage, Outgoing, OutgoingStage, Wallet};

/// All that is owed must fit one envelope, beside a claim record (R4).
pub(crate) const MAX_OWED_RECORDS: usize = MAX_ENVELOPE_RECORDS - 1;

impl Wallet {
    pub(crate) fn on_relays_step(&mut self, step: Step) -> Result<(), Violation> {
        if step.changes.is_some() {
            self.talk().answers.on_proposal(step.state);
        }
        self.on_step(step)
    }

    pub(crate) fn on_step(&mut self, step: Step) -> Result<(), Violation> {
        // A phone that may publish its commitment must never revoke it, and a splice stops all updates.
        if self.account.usable_home().is_none() || self.account.next.is_some() {
            if self.account.home.is_none() && self.account.next.is_some() {
                self.talk().application.miss_step();
            }
            return Ok(());
        }
        require(!self.talk().application.is_under_way(), "an update in the middle of a splice")?;
        let home = self.account.edit_home();
        let (revealed, owed) = (home.has_revealed(), home.owed.len());
        let mut taken = Vec::new();
        let progress = home.channel.receive(step, |changes| {
            taken.clone_from(&changes.settled);
            require(owed < MAX_OWED_RECORDS, "updates go on while no tower answers")?;
            // R4: once the preimages are out, only a settlement may end the locks.
            let takes_back = revealed && changes.claim_end == Some(ClaimEnd::Cancelled);
            require(!takes_back, "it cancels a claim that was revealed")?;
            // Money would arrive with nothing to show for it.
            require(
                revealed || changes.claim_end != Some(ClaimEnd::Settled),
                "it settles a claim that was not revealed",
            )?;
            approve_debits(changes, &self.outgoing, &self.incoming)
        })?;
        // Recorded with the signature, as the relay can then publish a state without these holds.
        let decided = self.height().map_or(0, |height| height.high);
        taken.iter().for_each(|preimage| self.show_delivered(preimage, decided));
        // The welcome has the phone send all that the relay lacks.
        if let Some(reply) = progress.reply.filter(|_| self.talk().is_welcomed()) {
            self.say_step(reply);
        }
        if let Some(completed) = progress.completed {
            self.on_update(&completed);
        }
        Ok(())
    }

    fn on_update(&mut self, Completed { changes, revoked, secret }: &Completed) {
        let home = self.account.edit_home();
        home.owe_penalty(revoked, secret);
        home.uncovered.extend((!revoked.locks.is_empty()).then(|| revoked.clone()));
        home.claims = Claims::Untouched;
        for preimage in &changes.settled {
            self.on_hold_taken(preimage);
        }
        for hash in &changes.returned {
            self.on_hold_returned(hash, revoked.number);
        }
        if changes.claim_end == Some(ClaimEnd::Settled) {
            revoked.claimed_hashes().for_each(|hash| self.on_claim_settled(hash));
        }
        changes.repaid.iter().for_each(|repayment| self.incoming.finish(&repayment.hash));
        self.talk().offers.on_update(changes);
        self.cue(Cue::Change);
    }
}

/// Money leaves the phone's balance only as the phone has offered.
fn approve_debits(
    changes: &Changes,
    outgoing: &Book<Outgoing>,
    incoming: &Book<Incoming>,
) -> Result<(), Violation> {
    let offered = |sent: &&Outgoing| {
        sent.stage == OutgoingStage::Queued && sent.face.expiry > 0 && sent.returned_after.is_none()
    };
    let mut added = changes.added.iter();
    let asked = added
        .all(|hold| outgoing.get(&hold.hash).filter(offered).map(Outgoing::hold) == Some(*hold));
    require(asked, "it adds a hold that was not offered")?;
    let due = |got: &&Incoming| got.stage == IncomingStage::Lapsed && got.settled;
    let owed = changes.repaid.is_sorted_by(|a, b| a.hash < b.hash)
        && changes.repaid.iter().all(|repaid| {
            let amount = incoming.get(&repaid.hash).filter(due).map(|got| got.face.amount);
            repaid.by == Side::Guest && amount == Some(repaid.amount)
        });
    require(owed, "it takes a repayment that is not owed")
}
