//! Notes that the phone leaves with its relay, for what a published state cannot prove (R18).
//!
//! Most say that a payment's money is in the phone's balance from some state of a channel on.

use tallyfern_wire::channel::Step;
use tallyfern_wire::crypto::Signature;
use tallyfern_wire::phone::ToRelay;
use tallyfern_wire::{PaymentHash, StateNumber, Tag};

use crate::borrows::VouchForStateHandler;
use crate::records::debts::is_repaying;
use crate::records::incoming::{Incoming, IncomingStage, is_owed_back};
use crate::records::outgoing::Outgoing;
use crate::records::receipts::Kind;
use crate::records::trail;

/// With each update of a claim on a slow link. They take 0.4 s at 8 kbit/s.
const MAX_SLOW_RENEWALS: usize = 10;

impl VouchForStateHandler<'_> {
    fn leave_receipt(&mut self, kind: Kind, tag: Tag, hash: PaymentHash, state: StateNumber) {
        self.link.say(&ToRelay::Receipt(hash, self.payments().receipt(kind, tag, hash, state)));
    }

    /// Once the relay has the phone's signature, its backup no longer shows the returned holds.
    pub fn say_step(&mut self, mut step: Step) {
        // The step may be the one that would save these.
        for hash in self.payments().to_call_off() {
            self.link.say(&ToRelay::CallOff(hash));
        }
        let signed = self.channels.home.as_ref().filter(|_| step.commitment.is_some());
        if let Some((home, changes)) =
            signed.and_then(|it| Some((it, it.channel.changes_to(step.state)?)))
        {
            let tag = home.ticket.tag;
            for hash in changes.returned.clone() {
                if self.outgoing.get(&hash).is_some_and(Outgoing::wants_renewal) {
                    self.leave_receipt(Kind::WithdrawnHold, tag, hash, step.state);
                } else {
                    self.leave_receipt(Kind::ReturnedHold, tag, hash, step.state);
                    self.outgoing.prove_return(&hash, step.state);
                }
            }
        }
        if let Some(signed) = &mut step.commitment {
            self.renew_claim_receipts(step.state);
            signed.commitment = self.sign_with_note(step.state).unwrap_or(signed.commitment);
        }
        let signs_first = step.commitment.is_some() && step.revocation.is_none();
        if let Some((state, hash)) =
            self.channels.channel().filter(|_| signs_first).map(|it| it.hash_ahead())
        {
            self.link.say(&ToRelay::HashAhead(state, hash));
        }
        // R8: unless towers get that page, the relay tells them of the revocation itself.
        if let Some(session) = self.link.session_mut().filter(|_| step.revocation.is_some()) {
            session.say_wrapped(&ToRelay::NextPage(self.diary.writer.next_page()));
        }
        self.link.say(&ToRelay::Step(Box::new(step)));
    }

    /// Leaves the trail's receipts for the update to `state`. `None` if its signature needs no note.
    fn sign_with_note(&mut self, state: StateNumber) -> Option<Signature> {
        let home = self.channels.home.as_ref()?;
        let (tag, changes) = (home.ticket.tag, home.channel.changes_to(state)?);
        let settled = changes.settled.iter().map(|it| it.hash());
        let settled = settled.filter_map(|hash| Some((self.outgoing.numbered(&hash)?.0, hash)));
        let trail = self.diary.lay_trail(tag, state, settled.collect());
        for (hash, receipt) in trail.receipts(&self.settings.seed, tag, state) {
            self.link.say(&ToRelay::Receipt(hash, receipt));
        }
        let debts = self
            .incoming
            .select(|got| got.line == home.line && is_owed_back(got) && !is_repaying(home, got));
        let note = trail::note(trail.last_update(), &debts.into_iter().collect())?;
        home.channel.sign_with_note(state, &note)
    }

    /// Any later state could hand a pending payment back, so each that does not says so.
    fn renew_claim_receipts(&mut self, state: StateNumber) {
        let Some(home) = &self.channels.home else { return };
        let (line, tag) = (home.line, home.ticket.tag);
        let kept = self.incoming.iter().filter(|got| {
            (got.line, got.stage) == (line, IncomingStage::Pending)
                && (got.settled || got.paying_state().is_some_and(|from| from < state))
        });
        let kept: Vec<_> = kept.map(|got| got.face).collect();
        // More would make a backlog late. One then stands for all.
        let changes = home.channel.changes_to(state);
        let is_claiming =
            changes.is_none_or(|changes| !changes.claims.is_empty() || changes.claim_end.is_some());
        let repays_nothing = match changes {
            Some(changes) => changes.repaid.is_empty(),
            None => !self.incoming.iter().any(is_owed_back),
        };
        let is_slow = self.link.slow_round_trip_ms().is_some();
        if is_claiming && repays_nothing && is_slow && kept.len() > MAX_SLOW_RENEWALS {
            // The relay keeps only a few for each payment.
            let carrier = kept[state as usize % kept.len()].hash;
            return self.leave_receipt(Kind::NoRepayment, tag, carrier, state);
        }
        for face in kept {
            self.leave_receipt(Kind::Claim(face.amount), tag, face.hash, state);
            self.incoming.note_kept(&face.hash, state);
        }
    }

    /// They go ahead of the preimages, so a relay that has the ones has the others.
    pub fn leave_claim_receipts(&mut self) {
        let (Some(session), Some(home)) = (self.link.session(), self.channels.usable_home()) else {
            return;
        };
        let (tag, state) = (home.ticket.tag, home.channel.state());
        let number = state.number;
        if session.is_named() && home.has_revealed() && !session.answers.has_receipted(number) {
            // A payment that has finished needs no receipt, and only keeps its place in the list.
            let amount = |hash| self.incoming.get(&hash).map_or(0, |got| got.face.amount);
            let mac = |&hash| {
                self.payments().receipt(Kind::Claim(amount(hash)), tag, hash, number + 1).mac
            };
            let macs = state.claimed_hashes().map(mac).collect();
            self.link.talk().answers.receipt(number);
            self.link.say(&ToRelay::ClaimReceipts(number, macs));
        }
    }

    /// Only all the letters of a lock show that it pays in full, and the relay drops each once it is
    /// shown. So a payment that is left pending needs a receipt, and its first may never have arrived.
    pub fn vouch_for_ended_claims(&mut self) {
        if !self.link.session().is_some_and(|it| it.is_welcomed()) {
            return;
        }
        let ended_tag = |got: &Incoming| {
            let home = self.channels.line(got.line).filter(|it| !it.is_usable());
            home.filter(|_| self.conversation().is_here(got.line)).map(|it| it.ticket.tag)
        };
        let due =
            self.incoming.iter().filter(|got| got.stage == IncomingStage::Pending && got.guarded);
        let due: Vec<_> = due.filter_map(|got| Some((ended_tag(got)?, got.face))).collect();
        for (tag, face) in due {
            if self.link.talk().answers.vouch(face.hash) {
                self.leave_receipt(Kind::FairLock(face.amount), tag, face.hash, 0);
            }
        }
    }

    /// A receipt holds for one channel, so a splice needs its own. The relay keeps only the latest
    /// few, and the splice may fail, so the old channel's are given again.
    pub fn carry_receipts_over(&mut self, splice: Tag) {
        let Some(home) = &self.channels.home else { return };
        let (line, tag, state) = (home.line, home.ticket.tag, home.channel.state().number);
        let returned = self
            .outgoing
            .select(|it| it.line == line && it.returned_after.is_some() && !it.wants_renewal());
        let mut all: Vec<_> = returned.into_iter().map(|it| (Kind::ReturnedHold, it)).collect();
        let claimed = self.incoming.iter().filter(|it| it.line == line && it.settled);
        all.extend(claimed.map(|it| (Kind::Claim(it.face.amount), it.face.hash)));
        for (kind, hash) in all {
            self.leave_receipt(kind, tag, hash, state);
            self.leave_receipt(kind, splice, hash, 0);
        }
    }
}
