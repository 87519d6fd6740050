//! What the end of a channel proves of each of its payments. Nothing else is shown (R18).

use std::collections::BTreeSet;

use bitcoin::Txid;
use tallyfern_channel::closing::{Ending, Fate, Resolution};
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::{BURIED_BLOCKS, is_final};
use tallyfern_wire::{Amount, Height, PaymentHash};

use crate::borrows::JudgeCloseHandler;
use crate::records::evidence::{ClaimProof, End, HoldProof, timely_claim};
use crate::records::home::{Home, Line};
use crate::records::incoming::{Incoming, IncomingStage};

impl JudgeCloseHandler<'_> {
    pub fn record_fates(&mut self, line: Line, resolution: &Resolution, tip: Height) {
        let Some(Ending { commitment: published, txid, .. }) =
            resolution.ending.filter(|ending| is_final(ending.height, tip))
        else {
            return;
        };
        self.carry_holds_over(line, txid);
        let home = self.channels.line(line).expect("it was just resolved");
        let (is_restored, lacks_amends) = (home.is_restored(), self.lacks_amends(line));
        let is_uncovered =
            home.owed.iter().any(|it| Some(it.state) == published.map(|it| it.state));
        let end = End { resolution, published, tip, is_restored, is_uncovered, lacks_amends };
        let held = self.outgoing.select(|it| it.line == line && it.is_undecided() && !it.safe);
        // No receipt has reached the relay for these, and the commitment itself is the proof.
        // A relay that can publish a state has heard the phone sign it.
        if let Some(own) = published.filter(|it| it.by == Side::Guest) {
            let returned = returned_unheard(home, txid);
            let returned = held.iter().filter(|hash| returned.contains(hash));
            returned.for_each(|hash| self.outgoing.prove_return(hash, own.state));
        }
        // The lost phone had offered these, and never signed the relay's draft with their holds.
        if let Some(live) = published.filter(|_| end.is_live()) {
            let unheld = self.outgoing.select(|it| {
                let fate = resolution.locks.get(&it.face.hash);
                (it.line == line && !it.safe && it.is_unheld_before(live.state))
                    && fate.is_none_or(|it| *it == Fate::Absent)
            });
            unheld.iter().for_each(|hash| self.outgoing.prove_return(hash, live.state));
        }
        held.iter().for_each(|hash| self.follow_hold(hash, &end));
        let claimed = self.incoming.select(|got| got.line == line && !got.settled);
        let is_taken = |hash| matches!(resolution.claims.get(hash), Some(Fate::Succeeded { .. }));
        if is_restored && claimed.iter().any(is_taken) {
            self.doubt_overstated_claims(line, txid);
        }
        claimed.iter().for_each(|hash| self.follow_claim(hash, &end));
        self.follow_paid_claims(line, &end);
        let unproved = self.incoming.select(|got| got.line == line && got.settled && !got.guarded);
        unproved.iter().for_each(|hash| self.follow_claim(hash, &end));
    }

    /// With no verdict, its relay may not have seen the claim, and would not offer it again (R22).
    fn follow_paid_claims(&mut self, line: Line, end: &End) {
        let is_buried = |height| end.tip >= height + BURIED_BLOCKS;
        let buried = self.incoming.select(|got| {
            got.line == line && timely_claim(got, end.resolution).is_some_and(is_buried)
        });
        buried.iter().for_each(|hash| self.end_claim().show_received(hash));
        let late = self.incoming.select(|got| {
            (got.line == line && got.stage == IncomingStage::Pending)
                && matches!(end.resolution.claims.get(&got.face.hash), Some(Fate::Succeeded { .. }))
                && timely_claim(got, end.resolution).is_none()
        });
        self.incoming.note_late_claims(line, late);
        let was_undone = self.channels.line(line).is_some_and(|home| home.was_undone());
        let lost = self.incoming.select(|got| {
            let fate = end.resolution.claims.get(&got.face.hash);
            (was_undone && got.line == line && got.stage == IncomingStage::Pending)
                && matches!(fate, Some(&Fate::TimedOut { height }) if end.is_final(height))
        });
        lost.iter().for_each(|hash| self.incoming.on_claim_lost(hash, self.effects));
    }

    /// A payer can write many letters with one hash, and a backup can lock any of them in a state that
    /// is not the published one. So the published lock must bear each amount out, or a receipt must.
    fn doubt_overstated_claims(&mut self, line: Line, txid: Txid) {
        let home = self.channels.line(line).expect("it was just resolved");
        let unheard = home.unheard.iter().map(|it| &it.live().state);
        let published = home.states().chain(unheard).find(|it| home.is_commitment_of(it, txid));
        let mut overstated = Vec::new();
        for lock in published.iter().flat_map(|state| &state.claims) {
            let known = || lock.hashes.iter().filter_map(|hash| self.incoming.get(hash));
            let total = known().map(|got| got.face.amount).fold(0, Amount::saturating_add);
            let is_whole = self.incoming.pays_incoming_in_full(lock);
            let is_proved = |got: &Incoming| is_whole || (got.is_vouched() && total <= lock.amount);
            let unproved =
                known().filter(|got| got.line == line && !got.settled && !is_proved(got));
            overstated.extend(unproved.map(|got| got.face.hash));
        }
        overstated.iter().for_each(|hash| self.end_claim().leave_unproved(hash));
    }

    /// A relay that has yet to see a splice through lists its holds with the channel before it.
    fn carry_holds_over(&mut self, old: Line, splice: Txid) {
        let is_next = |it: &&Home| it.line != old && it.channel.terms().funding.txid == splice;
        let Some(next) = self.channels.homes().filter(|it| it.is_restored()).find(is_next) else {
            return;
        };
        let is_carried = |hash: &PaymentHash| next.states().any(|it| it.lock(hash).is_some());
        let holds = self.outgoing.select(|it| it.line == old && is_carried(&it.face.hash));
        let next = next.line;
        for hash in &holds {
            self.outgoing.carry_over(hash, next);
            self.channels.follow_again(next);
        }
    }

    fn follow_hold(&mut self, hash: &PaymentHash, end: &End) {
        let Some(sent) = self.outgoing.get(hash) else { return };
        match end.of_hold(hash, sent.back_from) {
            Some(HoldProof::Taken { preimage, height }) => {
                // A relay takes a hold long after it has decided.
                let decided = height.min(sent.face.expiry);
                self.end_payment().show_delivered(&preimage, decided);
                self.outgoing.finish(hash);
            }
            Some(HoldProof::Back) => self.end_payment().on_money_safe(hash),
            Some(HoldProof::Vanished) => self.end_payment().on_hold_vanished(hash),
            None => {}
        }
    }

    fn follow_claim(&mut self, hash: &PaymentHash, end: &End) {
        match self.incoming.get(hash).and_then(|got| end.of_claim(got)) {
            Some(ClaimProof::Taken) => {
                self.end_claim().on_claim_guarded(hash);
                self.end_claim().on_claim_settled(hash);
            }
            Some(ClaimProof::Settled) => self.end_claim().on_claim_settled(hash),
            Some(ClaimProof::PaidOut) => self.end_claim().on_claim_guarded(hash),
            Some(ClaimProof::Lost) => self.on_lock_lost(hash, end),
            Some(ClaimProof::Unproved) if end.is_restored && self.recovery.awaits_diary => {}
            Some(ClaimProof::Unproved) => self.end_claim().leave_unproved(hash),
            Some(ClaimProof::Unprovable) => {
                self.end_claim().leave_unproved(hash);
                self.incoming.finish(hash);
            }
            None => {}
        }
    }

    /// A lock has the timeout of its nearest payment, and the others' payers still hold theirs.
    fn on_lock_lost(&mut self, hash: &PaymentHash, end: &End) {
        let expiry = self.incoming.get(hash).expect("it was just judged").face.expiry;
        let deadline = self.directory.margins.last_deadline(expiry);
        match (end.tip <= deadline).then(|| self.incoming.interrupt(hash)).flatten() {
            Some(interrupted) => self.effects.emit(interrupted),
            None if self.may_be_claimed_elsewhere(deadline, end) => {
                self.end_claim().leave_unproved(hash);
                self.incoming.finish(hash);
            }
            None => self.incoming.on_claim_lost(hash, self.effects),
        }
    }

    /// Whether another phone with these words has had the time to claim it in a later channel.
    /// Only the chain can rule that out, as towers can lose pages and a relay can hide that.
    fn may_be_claimed_elsewhere(&self, deadline: Height, end: &End) -> bool {
        let closed_at = end.resolution.ending.map_or(0, |it| it.height);
        let is_before_restore =
            self.recovery.awaits_generation() || closed_at < self.recovery.generations_height();
        closed_at < deadline
            && (self.ownership.read_only().is_some() || (end.is_restored && is_before_restore))
    }

    fn lacks_amends(&self, line: Line) -> bool {
        self.reorgs()
            .void_homes()
            .any(|home| home.line == line && self.reorgs().unpaid_amends(home) > 0)
    }
}

fn returned_unheard(home: &Home, txid: Txid) -> BTreeSet<PaymentHash> {
    let Some(unheard) = home.unheard_published_as(txid) else { return BTreeSet::new() };
    home.channel.live_states().flat_map(|signed| unheard.returned_since(&signed.state)).collect()
}
