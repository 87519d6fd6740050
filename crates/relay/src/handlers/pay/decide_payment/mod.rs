//! The payer's side. One replicated record decides each payment (R1).

mod following;
mod later;
mod promises;

use tallyfern_admin::SetbackCause;
use tallyfern_wire::channel::Side;
use tallyfern_wire::deadlines::is_final;
use tallyfern_wire::directory::RelayStatus::Abandoned;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Ending, Outcome, ToPhone};
use tallyfern_wire::{PaymentHash, PhoneId, Preimage, RefundToken, RelayId, Tag};

use crate::borrows::DecidePaymentHandler;
use crate::effects::Due;
use crate::parts::closes::Settled;
use crate::parts::payments::{Payment, PaymentStatus};
use crate::parts::peers::{Errand, is_proposed};

impl DecidePaymentHandler<'_> {
    /// The channel is about to be forgotten, and its phone has never come back.
    pub fn drop_news_in(&mut self, tag: Tag) {
        let unshown: Vec<_> = self
            .payments
            .in_channel(tag, self.channels)
            .map(|it| (it.payer, it.face.hash))
            .collect();
        unshown.into_iter().for_each(|(payer, hash)| self.on_outcome_stored(payer, hash));
    }

    /// Sets going what the payment's record calls for.
    pub fn take_up_payment(&mut self, hash: PaymentHash) {
        let payment = self.payments.get(&hash).expect("it is in the table");
        let Payment { payee_relay, face, trunk, status, .. } = *payment;

        let errands = [
            (matches!(status, PaymentStatus::Held) && payment.notice.is_some())
                .then_some(payment.notice_errand()),
            payment.refund_token.is_some().then_some(Errand::Verdict),
            payment.has_stale_letter.then_some(Errand::Refund),
        ];
        self.effects.watch(payment.past_cutoff(self.settings.margins()));

        errands
            .into_iter()
            .flatten()
            .for_each(|errand| self.peers.outbox_mut(payee_relay).push(errand, face));
        if let Some(tag) = trunk.filter(|tag| self.peers.trunks(payee_relay).get(tag).is_some()) {
            self.peers.offer_lock(payee_relay, &tag, face);
        }
    }

    /// The draft with its hold is withdrawn, so unless it has lapsed it is as if never offered.
    pub fn unadmit(&mut self, hash: PaymentHash) {
        if self.payments.get(&hash).is_some_and(|it| !it.is_proposed()) {
            return self.on_hold_gone(hash);
        }
        let payment = self.payments.remove_proposed(&hash);
        self.effects.unwatch(payment.past_cutoff(self.settings.margins()));
        self.payments.addresses_mut().forget(hash);
    }

    /// The record decides between this and the payer's signature, whichever comes first (R1).
    pub fn on_called_off(&mut self, phone: PhoneId, hash: PaymentHash) {
        let is_unsaved = |it: &Payment| it.payer == phone && it.is_proposed();
        if self.payments.get(&hash).is_some_and(is_unsaved) && !self.rollback.is_old() {
            self.end_payment(Ending::NeverSaved(hash));
        }
    }

    pub fn on_hold_irrevocable(&mut self, hash: PaymentHash) {
        if let Some(payment) = self.payments.hold(&hash) {
            let (relay, face, errand) =
                (payment.payee_relay, payment.face, payment.notice_errand());
            self.peers.outbox_mut(relay).push(errand, face);
            self.gauges.on_saved();
            self.follow_payee(hash);
        }
    }

    pub fn on_hold_gone(&mut self, hash: PaymentHash) {
        self.payments.end_hold(&hash);
        self.tidy_payment(hash);
    }

    pub fn on_hold_fate(&mut self, tag: Tag, hash: PaymentHash, fate: Settled) {
        let Some(payment) = self.payments.get(&hash).filter(|it| it.channel == tag && it.has_hold)
        else {
            return;
        };
        let is_gone = !matches!(fate, Settled::Open);
        match payment.status {
            // A close starts nothing: its payer may have called the payment off, and could not say so.
            PaymentStatus::Proposed => self.end_payment(Ending::NeverSaved(hash)),
            // R2: nothing is forwarded without a lock upstream, unless the relay has promised it (R29).
            PaymentStatus::Held if is_gone && !payment.is_promised() => {
                self.end_payment(Ending::Refunded(hash))
            }
            _ => {}
        }
        if is_gone {
            self.payments.end_hold(&hash);
            self.tidy_payment(hash);
        }
    }

    pub fn on_notice_answer(&mut self, relay: RelayId, hash: PaymentHash, taken: bool) {
        for crowded in [false, true] {
            self.peers.outbox_mut(relay).done(Errand::Notice { crowded }, hash);
        }
        let Some(payment) = self.payments.to(relay, &hash).filter(|it| it.notice.is_some()) else {
            return;
        };
        match payment.status {
            // The payee has moved away and back, and this answers a letter that was withdrawn.
            _ if self.peers.outbox(relay).has(payment.notice_errand(), payment.face) => {}
            PaymentStatus::Held if taken => {
                self.follow_taken_notice(relay, &hash);
                self.payments.on_notice_taken(&hash);
                self.pin_if_wanted(hash);
            }
            // R30: its payer may have caused the refusal, and its payee will have it sent again.
            PaymentStatus::Held if payment.is_note() => self.payments.on_notice_taken(&hash),
            PaymentStatus::Held => {
                let (cause, height) = (SetbackCause::TurnedBack, self.chain.height());
                self.gauges.setbacks_mut().note_payment(payment.payer, payment.face, cause, height);
                self.end_payment(Ending::Refunded(hash))
            }
            _ => {}
        }
    }

    /// One that is forwarded ends once its lock has come back.
    pub fn on_declined(&mut self, relay: RelayId, hash: PaymentHash) {
        let status = self.payments.to(relay, &hash).map(|it| it.status);
        if let Some(PaymentStatus::Held | PaymentStatus::Forwarded { .. }) = status {
            self.payments.note_declined(&hash);
        }
        if let Some(PaymentStatus::Held) = status {
            self.end_payment(Ending::Refunded(hash));
        }
        self.peers.tell(relay, ToPeer::DeclineTaken(hash));
    }

    /// The lock downstream is irrevocably gone, unpaid (R2).
    pub fn on_attempt_failed(&mut self, hash: PaymentHash) {
        let height = self.chain.height();
        let Some(payment) = self.payments.hold_again(&hash) else { return };
        let (&Payment { payee_relay, trunk, face, is_declined, .. }, is_backed) =
            (payment, payment.is_backed());
        let past_cutoff = payment.past_cutoff(self.settings.directory.margins);
        let is_given_back = trunk.is_some_and(|tag| self.channels.open(&tag).is_some());
        if payee_relay != self.settings.id && !is_given_back {
            self.payments.doubts_mut().raise(hash, payee_relay);
        }
        if !is_backed || is_declined || height > self.settings.margins().cutoff(face.expiry) {
            self.end_payment(Ending::Refunded(hash));
        } else {
            // In the middle of a reorg, the cutoff may have been passed once already.
            self.effects.watch(past_cutoff);
            self.repeat_notice(hash);
            self.follow_payee(hash);
        }
    }

    pub fn deliver(&mut self, preimage: Preimage) {
        if self.payments.get(&preimage.hash()).is_some_and(Payment::is_forwarded) {
            self.end_payment(Ending::Delivered(preimage));
        }
    }

    pub fn on_payment_due(&mut self, hash: PaymentHash) {
        let Some(payment) = self.payments.get(&hash) else { return };
        let (tip, expiry) = (self.chain.height(), payment.face.expiry);
        let ending = match payment.status {
            // The payer can show its own preimage, so until then the lock may still come back unpaid.
            PaymentStatus::Forwarded { .. } if tip < expiry => {
                self.effects.watch((expiry, Due::Payment(hash)));
                return;
            }
            PaymentStatus::Forwarded { sighted: Some((preimage, at)) } if is_final(at, tip) => {
                Ending::Delivered(preimage)
            }
            PaymentStatus::Forwarded { .. } => Ending::RefundedInDoubt(hash),
            PaymentStatus::Held if tip > self.settings.margins().cutoff(expiry) => {
                Ending::Refunded(hash)
            }
            PaymentStatus::Proposed if tip > self.settings.margins().cutoff(expiry) => {
                Ending::NeverSaved(hash)
            }
            // The letter has lapsed by itself.
            PaymentStatus::Ended(_) if tip > self.settings.margins().cutoff(expiry) => {
                return self.on_refund_taken(payment.payee_relay, hash);
            }
            _ => return,
        };
        self.end_payment(ending);
    }

    pub fn end_payment(&mut self, ending: Ending) {
        let doubter = self.payments.doubts_mut().take(&ending.hash());
        let has_claim = self.releases.has_claim(&ending.hash());
        let claimant = doubter.filter(|_| matches!(ending, Ending::Refunded(_)) && !has_claim);
        let ending = match ending {
            // Its payee may have been paid, and hands that back only for the token (R5).
            Ending::Refunded(hash) if claimant.is_some() || has_claim => {
                Ending::RefundedInDoubt(hash)
            }
            Ending::Refunded(hash) if self.payments.get(&hash).is_some_and(|it| it.is_declined) => {
                Ending::Declined(hash)
            }
            ending => ending,
        };
        let (hash, outcome) = (ending.hash(), Outcome { ending, decided: self.chain.height() });
        let Payment { payer, channel, face, fee, payee_relay, crowded, .. } =
            *self.payments.end(outcome);
        self.effects.file_receipt(self.gauges.on_ended(face, fee, outcome));

        self.peers.outbox_mut(payee_relay).cancel(Errand::Notice { crowded }, face);
        self.withdraw_if_refunded(payee_relay, hash);

        // The payment may have followed its payee since. A retired relay may still ask for a verdict.
        let takes_token = |&it: &RelayId| self.settings.directory.status(it) != Abandoned;
        if let Some(relay) = claimant.filter(takes_token) {
            self.payments.send_token_to(&hash, relay);
        }
        self.payments.addresses_mut().forget(hash);
        self.closes.resolve_again(channel, self.channels);
        match self.sessions.touch_phone(&payer) {
            Some(session) => session.tell_outcome(outcome),
            None => self.effects.note_absent_payer(payer),
        }
    }

    /// A letter that outlives its payment would keep its payee waiting until the cutoff. One in doubt
    /// may still need its verdict, and old records get their outcomes from the letters (R24).
    pub fn withdraw_if_refunded(&mut self, relay: RelayId, hash: PaymentHash) {
        let refunded_early = self.payments.to(relay, &hash).filter(|it| {
            it.outcome()
                .is_some_and(|it| matches!(it.ending, Ending::Refunded(_) | Ending::Declined(_)))
                && self.chain.height() <= self.settings.margins().cutoff(it.face.expiry)
        });
        if let Some(payment) = refunded_early.filter(|_| !self.rollback.is_old()) {
            let face = payment.face;
            self.payments.set_stale_letter(&hash, true);
            self.peers.outbox_mut(relay).push(Errand::Refund, face);
        }
    }

    pub fn on_refund_taken(&mut self, relay: RelayId, hash: PaymentHash) {
        self.peers.outbox_mut(relay).done(Errand::Refund, hash);
        if self.payments.to(relay, &hash).is_some_and(|it| it.has_stale_letter) {
            self.payments.set_stale_letter(&hash, false);
            self.tidy_payment(hash);
        }
    }

    pub fn on_outcome_stored(&mut self, phone: PhoneId, hash: PaymentHash) {
        if self.payments.on_outcome_shown(phone, &hash) {
            self.tidy_payment(hash);
            self.closes.on_news_shown(phone, self.channels);
        }
    }

    pub fn on_refund_token(&mut self, phone: PhoneId, hash: PaymentHash, token: RefundToken) {
        if let Some(payment) = self.payments.keep_token(phone, &hash, token) {
            let (relay, face) = (payment.payee_relay, payment.face);
            self.peers.outbox_mut(relay).push(Errand::Verdict, face);
            self.closes.on_news_shown(phone, self.channels);
        }
        self.sessions
            .touch_phone(&phone)
            .expect("it has just spoken")
            .tell(&ToPhone::TokenStored(hash));
    }

    pub fn on_verdict_taken(&mut self, relay: RelayId, hash: PaymentHash) {
        self.peers.outbox_mut(relay).done(Errand::Verdict, hash);
        if self.payments.to(relay, &hash).is_some() {
            self.payments.on_token_taken(&hash);
            self.tidy_payment(hash);
        }
    }

    /// Deletes a record that nobody needs any more.
    fn tidy_payment(&mut self, hash: PaymentHash) {
        if let Some(payment) = self.payments.remove_if_over(&hash) {
            self.effects.unwatch(payment.past_cutoff(self.settings.margins()));
            self.effects.unwatch((payment.face.expiry, Due::Payment(hash)));

            self.receipts.tidy_receipts(&hash, self.mail, self.payments);
        }
    }

    /// A host's own wish binds nobody until it is proposed, so a lost link fails the attempt.
    pub fn recall_unproposed_locks(&mut self, relay: RelayId) {
        let idle = self
            .peers
            .open_trunks(relay, self.channels)
            .filter(|(_, trunk, it)| !trunk.is_in_use() && it.side() == Side::Host);
        let unproposed = idle.flat_map(|(_, trunk, channel)| {
            trunk.offered().filter(|hash| !is_proposed(channel, hash))
        });
        for hash in unproposed.collect::<Vec<_>>() {
            self.call_attempt_off(relay, hash);
            self.on_own_lock_gone(relay, hash);
        }
    }

    /// The peer may never have heard of the lock, and would await it for as long as the link lasts.
    pub fn call_attempt_off(&mut self, relay: RelayId, hash: PaymentHash) {
        self.on_attempt_failed(hash);
        if self.payments.get(&hash).is_some_and(Payment::is_held) {
            self.peers.tell(relay, ToPeer::ReleaseRefused(hash));
        }
    }

    /// Recorded before the settlement is signed, as the lock is then absent from a live state.
    pub fn deliver_over(&mut self, tag: Tag, preimage: tallyfern_wire::Preimage) {
        if self.payments.get(&preimage.hash()).is_some_and(|payment| payment.trunk == Some(tag)) {
            self.deliver(preimage);
        }
    }

    pub fn on_own_lock_gone(&mut self, relay: RelayId, hash: PaymentHash) {
        if let Some(tag) = self.payments.leave_trunk(&hash) {
            self.peers.on_lock_gone(relay, &tag, &hash);
        }
        self.follow_payee(hash);
        self.tidy_payment(hash);
    }
}
