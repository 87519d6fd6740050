//! How a saved payment ends for its payer: delivered, refunded or elsewhere.

use std::collections::BTreeMap;

use tallyfern_wire::phone::{Ending, Outcome, PreimageStart, Rejection, ToRelay};
use tallyfern_wire::{Height, PaymentHash, Preimage, StateNumber};

use crate::borrows::EndPaymentHandler;
use crate::records::handling::Handling;
use crate::records::home::Home;
use crate::records::outgoing::{Outgoing, OutgoingStage};

/// In an open channel, a payer has heard its outcomes by then, unless its relay or its towers are out.
const OUTCOME_MS: u64 = 30_000;

impl EndPaymentHandler<'_> {
    pub fn on_outcome(&mut self, outcome: Outcome) {
        let hash = outcome.ending.hash();
        let line = self.outgoing.get(&hash).map(|sent| sent.line);
        if line.is_some_and(|line| !self.conversation().is_here(line)) {
            return;
        }
        let is_open = line.and_then(|line| self.channels.line(line)).is_some_and(Home::is_usable);
        let is_unsigned = |it: &Outgoing| {
            !self.channels.is_restored_line(it.line) && self.channels.is_unsigned(it)
        };
        let was_saved = !matches!(outcome.ending, Ending::NeverSaved(_));
        if was_saved && self.outgoing.get(&hash).is_some_and(is_unsigned) {
            // Another copy has made it, on terms that this one does not know.
            return self.outgoing.leave_to_other_copy(&hash, self.effects);
        }
        match (line, outcome.ending) {
            (None, Ending::RefundedInDoubt(_)) => {}
            // A backup that is still to come may have the payment.
            (None, _)
                if self.recovery.unasked.contains_key(&self.conversation().dialled_relay()) => {}
            (None, _) => self.acknowledge_end().acknowledge(&ToRelay::OutcomeStored(hash)),
            (_, Ending::Delivered(_)) if !is_open => {
                self.acknowledge_end().acknowledge(&ToRelay::OutcomeStored(hash))
            }
            _ => {}
        }
        // No cut has caused it, so its life is too short for the link, and it would lapse again.
        let session = self.link.talk();
        if !was_saved && session.is_welcomed() && session.offers.is_of_this_session(&hash) {
            let is_it = |it: &Outgoing| it.face.hash == hash && it.handling.called_off().is_none();
            self.outgoing.handle(is_it, |it| it.call_off(Rejection::Lapsed));
        }
        let is_greeting = !self.link.talk().is_welcomed();
        let is_news = |it: &Outgoing| it.face.hash == hash && (is_greeting || !it.has_lapsed());
        if !was_saved {
            self.outgoing.handle(is_news, Handling::note_lapse);
        }
        let is_locked = self.channels.is_locked(&hash);
        let Some(stage) = self.outgoing.hear(outcome) else { return };
        if is_locked {
            self.link.talk().offers.note_ended(hash);
        }
        match (stage, outcome.ending) {
            (OutgoingStage::Refunded { .. }, _) => self.hand_out_token(hash),
            (OutgoingStage::Delivered { .. }, _) => {}
            (_, Ending::Delivered(preimage)) => self.hear_delivery(&preimage, outcome.decided),
            // Its payer may have closed before it heard `Saved`, and the refund waits for the chain.
            _ if was_saved && !is_open => {
                self.offer_payment().mark_saved(&hash);
                self.show_refunded(&hash);
            }
            _ => self.show_refunded(&hash),
        }
        if !self.link.talk().is_welcomed() {
            self.link.talk().offers.note_told(hash);
        } else if is_locked && matches!(outcome.ending, Ending::Delivered(_)) {
            self.link.talk().offers.let_linger(hash);
        }
    }

    pub fn on_deliveries(&mut self, all: Vec<(PreimageStart, Height)>) {
        let decided = BTreeMap::from_iter(all);
        let saved = self.outgoing.iter().filter(|it| it.stage == OutgoingStage::Saved);
        let preimages = saved.filter_map(|sent| Some(sent.sealing()?.secret.preimage()));
        let proved = preimages.filter_map(|it| Some((it, *decided.get(it.0.first_chunk()?)?)));
        for (preimage, decided) in Vec::from_iter(proved) {
            self.hear_delivery(&preimage, decided);
        }
    }

    /// A hold that lapsed in a draft which the phone did not sign will never be added or returned.
    pub fn drop_lapsed_offers(&mut self) {
        if self.conversation().trading_session().is_none_or(|session| session.drafts.is_waiting()) {
            return;
        }
        let has_lapsed = |sent: &Outgoing| {
            sent.has_lapsed()
                && self.channels.usable_home().is_some_and(|home| home.line == sent.line)
                && self.channels.is_unsigned(sent)
        };
        for hash in self.outgoing.select(has_lapsed) {
            self.link.talk().offers.forget(&hash);
            if self.outgoing.get(&hash).is_some_and(|it| self.payments().may_renew(it)) {
                self.outgoing.make_safe(&hash);
                continue;
            }
            self.outgoing.end_unsaved(&hash, Rejection::Lapsed, self.effects);
            self.acknowledge_end().acknowledge(&ToRelay::OutcomeStored(hash));
        }
    }

    /// While the hold stands, a relay could have a restored wallet call the payment refunded. So a
    /// delivery is shown once the diary has it or the hold is gone, whichever comes first.
    pub fn hear_delivery(&mut self, preimage: &Preimage, decided: Height) {
        let saved = self.outgoing.hear_delivery(preimage, decided, self.directory.margins);
        self.effects.emit_all(saved);
    }

    /// `is_stored` is asked with each one's number.
    pub fn show_heard_deliveries(&mut self, is_stored: impl Fn(u64) -> bool) {
        let stored = self.outgoing.heard_deliveries().filter(|it| is_stored(it.0));
        let mut stored = Vec::from_iter(stored);
        stored.sort_unstable_by_key(|it| it.0);
        stored.iter().for_each(|(_, hash, _)| self.show_heard_delivery(hash));
    }

    fn show_heard_delivery(&mut self, hash: &PaymentHash) {
        let Some(delivered) = self.outgoing.deliver(hash) else { return };
        self.effects.emit(delivered);
        let home = self.outgoing.get(hash).and_then(|sent| self.channels.line(sent.line));
        if !home.is_some_and(Home::is_usable) || !self.channels.is_locked(hash) {
            self.outgoing.finish(hash);
        }
    }

    /// For a payment whose hold is gone.
    pub fn show_delivered(&mut self, preimage: &Preimage, decided: Height) {
        self.hear_delivery(preimage, decided);
        self.effects.emit_all(self.outgoing.deliver(&preimage.hash()));
    }

    pub fn on_hold_taken(&mut self, preimage: &Preimage) {
        self.show_delivered(preimage, self.heights().height().map_or(0, |height| height.high));
        self.outgoing.finish(&preimage.hash());
        self.acknowledge_end().acknowledge(&ToRelay::OutcomeStored(preimage.hash()));
    }

    pub fn on_hold_returned(&mut self, hash: &PaymentHash, last_state: StateNumber) {
        let decided = self.heights().height().map_or(0, |height| height.high);
        self.show_heard_delivery(hash);
        self.outgoing.return_hold(hash, last_state, decided);
    }

    /// R5: a returned hold is safe once towers can punish every state that has it.
    pub fn on_states_covered(&mut self, through: StateNumber) {
        let line = self.channels.home.as_ref().map(|home| home.line);
        let safe = self.outgoing.select(|sent| {
            sent.is_undecided()
                && Some(sent.line) == line
                && sent.returned_after.is_some_and(|state| state <= through)
        });
        safe.iter().for_each(|hash| self.on_money_safe(hash));
        if self
            .channels
            .home
            .as_ref()
            .is_some_and(|home| home.owed.last().is_none_or(|it| it.state <= through))
        {
            let settled =
                self.incoming.select(|got| Some(got.line) == line && got.settled && !got.guarded);
            settled.iter().for_each(|hash| self.end_claim().on_claim_guarded(hash));
        }
    }

    pub fn on_money_safe(&mut self, hash: &PaymentHash) {
        self.outgoing.make_safe(hash);
        self.show_refunded(hash);
    }

    /// A restored channel has ended without the hold, and nothing proves that it came back.
    pub fn on_hold_vanished(&mut self, hash: &PaymentHash) {
        self.outgoing.lose_sight_of_hold(hash);
        self.show_refunded(hash);
    }

    /// Those that have waited for a backup, which has not had them.
    pub fn end_unproved_refunds(&mut self) {
        let is_restored = |line| self.channels.line(line).is_some_and(Home::is_restored);
        let unproved = self.outgoing.select(|it| {
            it.safe && it.is_undecided() && it.back_from.is_none() && is_restored(it.line)
        });
        unproved.iter().for_each(|hash| self.show_refunded(hash));
        self.mark_overdue_payments();
    }

    /// No relay holds a payment past its expiry, though its money may still be on its way back.
    fn mark_overdue_payments(&mut self) {
        let Some(tip) = self.chain.covered_tip() else { return };
        let has_waited = self.context.now_ms() >= self.context.online_since_ms() + OUTCOME_MS
            || (self.link.session().is_none() && self.link.failures() > 0);
        let overdue = self.outgoing.select(|sent| {
            sent.stage == OutgoingStage::Saved
                && sent.face.expiry < tip
                && !sent.handling.has_outlived_expiry()
                && sent.delivery().is_none()
                && (has_waited || !self.channels.line(sent.line).is_some_and(Home::is_usable))
        });
        overdue.iter().for_each(|hash| self.outgoing.mark_overdue(hash));
    }

    /// Does nothing until both the money is safe and the relay has told the outcome (R3, R5).
    pub(super) fn show_refunded(&mut self, hash: &PaymentHash) {
        let is_over = |sent: &&Outgoing| sent.safe && !self.payments().may_renew(sent);
        let Some(sent) = self.outgoing.get(hash).filter(is_over) else { return };
        if sent.delivery().is_some() {
            return self.show_heard_delivery(hash);
        }
        let Some(outcome @ Outcome { ending, .. }) = sent.outcome else { return };
        let is_unsaved = sent.has_lapsed();
        let is_in_doubt = matches!(ending, Ending::RefundedInDoubt(_));
        let restored = self.channels.line(sent.line).filter(|home| home.is_restored());
        let unproved_at = restored.filter(|_| sent.back_from.is_none()).map(|it| it.ticket.relay);
        // A backup or a page that is still to come may prove that the money came back.
        let may_tell =
            |relay| self.recovery.awaits_diary || self.recovery.unasked.contains_key(&relay);
        if unproved_at.is_some_and(may_tell) {
            return;
        }
        if !is_in_doubt && self.conversation().is_here(sent.line) {
            self.acknowledge_end().acknowledge(&ToRelay::OutcomeStored(*hash));
        }
        if unproved_at.is_some() {
            return self.outgoing.leave_to_other_copy(hash, self.effects);
        }
        if is_unsaved {
            return self.outgoing.show_rejected(hash, Rejection::Lapsed, self.effects);
        }
        self.effects
            .emit_all(self.outgoing.refund(outcome, self.directory.margins).into_iter().flatten());
        if is_in_doubt {
            self.hand_out_token(*hash);
            self.visits.revisit_soon();
        }
    }

    pub fn on_forgotten(&mut self, hash: &PaymentHash) {
        let is_last_word = |it: &Outgoing| {
            it.awaits_outcome()
                && self.conversation().is_here(it.line)
                && !self.recovery.may_read_of(self.channels.line(it.line))
        };
        if self.outgoing.get(hash).is_some_and(is_last_word) {
            self.outgoing.leave_to_other_copy(hash, self.effects);
        }
    }

    fn hand_out_token(&mut self, hash: PaymentHash) {
        if let Some(sent) =
            self.outgoing.get(&hash).filter(|it| self.conversation().is_here(it.line))
        {
            let of_note = sent.purchase.note.map(|note| note.secret.refund_token());
            let token = of_note.unwrap_or_else(|| self.payments().refund_token(&hash));
            self.link.say(&ToRelay::RefundToken(hash, token));
        }
    }

    pub fn on_token_stored(&mut self, hash: &PaymentHash) {
        let is_refunded = |sent: &Outgoing| matches!(sent.stage, OutgoingStage::Refunded { .. });
        if self
            .outgoing
            .get(hash)
            .is_some_and(|sent| is_refunded(sent) && self.conversation().is_here(sent.line))
        {
            self.outgoing.finish(hash);
        }
    }

    /// The greeting names every refund whose token the relay still wants.
    pub fn finish_untold_refunds(&mut self) {
        let told = self.link.talk().offers.end_greeting();
        let untold = self.outgoing.select(|sent| !told.contains(&sent.face.hash));
        untold.iter().for_each(|hash| self.on_token_stored(hash));
    }
}
