//! The payer's side. One replicated record decides each payment (R1).

mod record;
mod releases;

use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::deadlines::{self, FINALITY_BLOCKS, MAX_EXPIRY_BLOCKS, is_final};
use tallyfern_wire::limits::{MAX_AMOUNT, MAX_HOLDS};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Ending, Offer, Outcome, Rejection, ToPhone, Verdict};
use tallyfern_wire::{Amount, PaymentHash, PhoneId, Preimage, RefundToken, RelayId, Tag};

pub(crate) use self::record::Payment;
use self::record::Status;
pub(crate) use self::releases::Releases;
use crate::Relay;
use crate::blocks::Due;
use crate::closing::Settled;
use crate::outbox::Errand;

/// A payer with this many unfinished payments goes behind others in outboxes and mailboxes.
const CROWD: usize = 64;

impl Relay {
    pub(crate) fn index_payment(&mut self, hash: PaymentHash) {
        let payment = self.payments.get(&hash).expect("it is in the table");
        let Payment { payer, payee_relay, face, trunk, status, .. } = *payment;
        let is_unplaced_debt = payment.is_debt() && trunk.is_none();
        let errands = [
            (matches!(status, Status::Held) && payment.notice.is_some())
                .then_some(payment.notice_errand()),
            payment.refund_token.is_some().then_some(Errand::Verdict),
        ];
        self.chain.due.insert(payment.past_cutoff());
        if let Status::Forwarded { sighted: Some((_, height)) } = status {
            self.chain.sighted.insert(hash);
            self.chain.due.insert((height + FINALITY_BLOCKS, Due::Payment(hash)));
        }
        let is_new = self.account(payer).payments.insert(hash);
        if is_new && !matches!(status, Status::Ended(_)) {
            self.peer(payee_relay).held += face.amount;
            self.gauges.on_undecided(face);
        }
        if matches!(status, Status::Forwarded { .. }) {
            self.gauges.on_forwarded(face);
        }
        let peer = self.peer(payee_relay);
        errands.into_iter().flatten().for_each(|errand| peer.outbox.push(errand, face));
        if let Some(trunk) = trunk.and_then(|tag| peer.trunks.get_mut(&tag)) {
            trunk.offer(face);
        }
        if is_unplaced_debt {
            peer.debts.insert(hash);
        }
    }

    pub(crate) fn largest_payment(&self, payee_relay: RelayId) -> Amount {
        // Half of one direction's share of the cap, so that it fits beside other locks.
        if payee_relay == self.settings.id { MAX_AMOUNT } else { self.settings.in_flight_cap() / 4 }
    }

    /// The hold that `offer` asks for, if the payer's `funds` and the relay's rules allow it.
    pub(crate) fn admit(
        &mut self,
        payer: PhoneId,
        channel: Tag,
        offer: Offer,
        funds: Amount,
    ) -> Result<Lock, Rejection> {
        let Offer { face, fee, release_hash, payee_relay, .. } = offer;
        let (directory, height) = (&self.settings.directory, self.lowest_tip());
        let rate = directory.relay(self.settings.id).expect("the config was checked").fee;
        let largest = self.largest_payment(payee_relay);
        let open_payments = self.accounts.get(&payer).map_or(0, |account| account.payments.len());
        let checks = [
            ((1..=largest).contains(&face.amount), Rejection::Amount),
            (fee == rate.on(face.amount), Rejection::Fee),
            (face.expiry >= height + deadlines::MIN_EXPIRY_BLOCKS, Rejection::ExpiryTooNear),
            // The payer's reckoning of the height may run a little ahead.
            (
                face.expiry <= height + MAX_EXPIRY_BLOCKS + deadlines::MIN_EXPIRY_BLOCKS,
                Rejection::ExpiryTooFar,
            ),
            (directory.relay(payee_relay).is_some(), Rejection::UnknownRelay),
            (
                [payee_relay, self.settings.id].iter().all(|&it| !directory.status(it).has_ended()),
                Rejection::RetiredRelay,
            ),
            (self.payments.get(&face.hash).is_none(), Rejection::Duplicate),
            (self.mail.get(&face.hash).is_none(), Rejection::Duplicate),
            (face.amount.saturating_add(fee) <= funds, Rejection::Balance),
            (open_payments < MAX_HOLDS, Rejection::TooManyHolds),
        ];
        checks.into_iter().try_for_each(|(passed, reason)| passed.then_some(()).ok_or(reason))?;
        if payee_relay != self.settings.id && !self.can_carry(face.amount) {
            return Err(Rejection::RelayFunds);
        }
        self.forwardings.addresses.keep(&offer);
        let payment = Payment {
            payer,
            channel,
            face,
            fee,
            label: offer.label.into(),
            crowded: open_payments >= CROWD,
            release_hash,
            payee_relay,
            notice: Some(Box::new(offer.notice)),
            status: Status::Proposed,
            trunk: None,
            has_hold: true,
            payer_done: false,
            refund_token: None,
            owes_peer: false,
        };
        let hold = Lock {
            hash: face.hash,
            amount: face.amount + fee,
            expiry: face.expiry,
            offered_by: Side::Guest,
        };
        self.payments.insert(face.hash, payment);
        self.index_payment(face.hash);
        Ok(hold)
    }

    pub(crate) fn on_hold_irrevocable(&mut self, hash: PaymentHash) {
        let payment = self.payments.edit(&hash).expect("a hold keeps its record");
        if matches!(payment.status, Status::Proposed) {
            payment.status = Status::Held;
            let (relay, face, errand) =
                (payment.payee_relay, payment.face, payment.notice_errand());
            self.peer(relay).outbox.push(errand, face);
            self.gauges.on_saved();
            self.follow_payee(hash);
        }
    }

    /// The payer showed a delivery as it signed the hold away. A refund it shows only once towers
    /// have made that safe (R5), and then it says so.
    pub(crate) fn on_hold_gone(&mut self, hash: PaymentHash) {
        let payment = self.payments.edit(&hash).expect("a hold keeps its record");
        payment.has_hold = false;
        payment.payer_done |= payment.preimage().is_some();
        self.tidy_payment(hash);
    }

    pub(crate) fn on_hold_fate(&mut self, tag: Tag, hash: PaymentHash, fate: Settled) {
        let Some(payment) = self.payments.get(&hash).filter(|it| it.channel == tag && it.has_hold)
        else {
            return;
        };
        let is_gone = !matches!(fate, Settled::Open);
        match payment.status {
            Status::Proposed => self.end_payment(Ending::NeverSaved(hash)),
            // R2: nothing is forwarded without a lock upstream.
            Status::Held if is_gone => self.end_payment(Ending::Refunded(hash)),
            _ => {}
        }
        if is_gone {
            self.payments.edit(&hash).expect("it has a hold").has_hold = false;
            self.tidy_payment(hash);
        }
    }

    pub(crate) fn on_notice_answer(&mut self, relay: RelayId, hash: PaymentHash, taken: bool) {
        for crowded in [false, true] {
            self.peer(relay).outbox.done(Errand::Notice { crowded }, hash);
        }
        let Some(payment) = self.payment_to(relay, &hash).filter(|it| it.notice.is_some()) else {
            return;
        };
        match payment.status {
            Status::Held if taken => {
                self.payments.edit(&hash).expect("it was just found").notice = None
            }
            Status::Held => self.end_payment(Ending::Refunded(hash)),
            _ => {}
        }
    }

    fn payment_to(&self, relay: RelayId, hash: &PaymentHash) -> Option<&Payment> {
        self.payments.get(hash).filter(|payment| payment.payee_relay == relay)
    }

    /// The lock downstream is irrevocably gone, unpaid (R2).
    pub(crate) fn on_attempt_failed(&mut self, hash: PaymentHash) {
        let height = self.height();
        let Some(payment) = self.payments.edit(&hash).filter(|it| it.is_forwarded()) else {
            return;
        };
        payment.status = Status::Held;
        self.gauges.on_unlocked(payment.face);
        if !payment.has_hold || height > deadlines::cutoff(payment.face.expiry) {
            self.end_payment(Ending::Refunded(hash));
        } else {
            // In the middle of a reorg, the cutoff may have been passed once already.
            self.chain.due.insert(payment.past_cutoff());
            self.follow_payee(hash);
        }
    }

    pub(crate) fn deliver(&mut self, preimage: Preimage) {
        if self.payments.get(&preimage.hash()).is_some_and(Payment::is_forwarded) {
            self.end_payment(Ending::Delivered(preimage));
        }
    }

    pub(crate) fn on_claimed(&mut self, relay: RelayId, preimage: Preimage) {
        match self.releasable(relay, &preimage.hash()) {
            // The peer may be lying, so this needs all that a release would (R21, R22).
            Some(face) => self.admit_release(relay, face, Some(preimage)),
            None => self.answer_claim(relay, preimage),
        }
    }

    /// A reorg took the lock from under a claim that was paid, so its relay is repaid (R3).
    fn deliver_held(&mut self, relay: RelayId, preimage: Preimage) {
        let is_remote = relay != self.settings.id;
        self.payments.edit(&preimage.hash()).expect("it is releasable").owes_peer = is_remote;
        self.end_payment(Ending::Delivered(preimage));
        self.tell_peer(relay, ToPeer::Verdict(preimage.hash(), Verdict::Delivered));
    }

    fn answer_claim(&mut self, relay: RelayId, preimage: Preimage) {
        let hash = preimage.hash();
        if self.payment_to(relay, &hash).is_some() {
            self.deliver(preimage);
        }
        // A claimed payment's record goes only once it is delivered, or the refund's verdict taken.
        let answer = match self.payments.get(&hash).is_none_or(|it| it.preimage().is_some()) {
            true => ToPeer::Verdict(hash, Verdict::Delivered),
            false => ToPeer::AwaitToken(hash),
        };
        self.tell_peer(relay, answer);
    }

    /// R3: a claim that is final on chain before the refund is recorded means delivered.
    pub(crate) fn on_preimage_sighted(&mut self, preimage: Preimage) {
        let (hash, height) = (preimage.hash(), self.height());
        if self
            .payments
            .get(&hash)
            .is_some_and(|it| matches!(it.status, Status::Forwarded { sighted: None }))
        {
            let payment = self.payments.edit(&hash).expect("it was just found");
            payment.status = Status::Forwarded { sighted: Some((preimage, height)) };
            self.index_payment(hash);
        }
    }

    pub(crate) fn rewind_sighting(&mut self, hash: PaymentHash) {
        let tip = self.height();
        if let Some(Payment { status: Status::Forwarded { sighted }, .. }) =
            self.payments.edit(&hash)
        {
            sighted.take_if(|(_, height)| *height > tip);
            self.index_payment(hash);
        }
    }

    pub(crate) fn on_payment_due(&mut self, hash: PaymentHash) {
        let Some(payment) = self.payments.get(&hash) else { return };
        let (tip, expiry) = (self.height(), payment.face.expiry);
        let ending = match payment.status {
            Status::Forwarded { sighted: Some((preimage, at)) } if is_final(at, tip) => {
                Ending::Delivered(preimage)
            }
            Status::Forwarded { .. } if tip >= expiry => Ending::RefundedInDoubt(hash),
            Status::Forwarded { .. } => {
                self.chain.due.insert((expiry, Due::Payment(hash)));
                return;
            }
            Status::Held if tip > deadlines::cutoff(expiry) => Ending::Refunded(hash),
            Status::Proposed if tip > deadlines::cutoff(expiry) => Ending::NeverSaved(hash),
            _ => return,
        };
        self.end_payment(ending);
    }

    pub(crate) fn end_payment(&mut self, ending: Ending) {
        let (hash, outcome) = (ending.hash(), Outcome { ending, decided: self.height() });
        let payment = self.payments.edit(&hash).expect("the caller has seen the payment");
        (payment.status, payment.notice) = (Status::Ended(outcome), None);
        payment.owes_peer = payment.is_debt();
        let Payment { payer, channel, face, payee_relay, owes_peer, crowded, .. } = *payment;
        self.peer(payee_relay).held -= face.amount;
        self.turn.receipts.push(self.gauges.on_ended(face, outcome));
        self.peer(payee_relay).debts.extend(owes_peer.then_some(hash));
        self.peer(payee_relay).outbox.cancel(Errand::Notice { crowded }, face);
        self.chain.sighted.remove(&hash);
        self.forwardings.addresses.forget(hash);
        self.resolve_again(channel);
        if let Some(session) = self.touch(&payer) {
            session.tell_outcome(outcome);
        }
    }

    pub(crate) fn on_outcome_stored(&mut self, phone: PhoneId, hash: PaymentHash) {
        let is_told =
            |it: &Payment| it.payer == phone && it.outcome().is_some() && !it.is_in_doubt();
        if self.payments.get(&hash).is_some_and(is_told) {
            self.payments.edit(&hash).expect("it was just found").payer_done = true;
            self.tidy_payment(hash);
            self.on_news_shown(phone);
        }
    }

    pub(crate) fn on_refund_token(
        &mut self,
        phone: PhoneId,
        hash: PaymentHash,
        token: RefundToken,
    ) {
        let is_awaited = |it: &Payment| it.payer == phone && it.is_in_doubt() && !it.payer_done;
        if self.payments.get(&hash).is_some_and(is_awaited) {
            let payment = self.payments.edit(&hash).expect("it was just found");
            (payment.payer_done, payment.refund_token) = (true, Some(Box::new(token)));
            let (relay, face) = (payment.payee_relay, payment.face);
            self.peer(relay).outbox.push(Errand::Verdict, face);
            self.on_news_shown(phone);
        }
        self.touch(&phone).expect("it has just spoken").tell(&ToPhone::TokenStored(hash));
    }

    pub(crate) fn on_verdict_taken(&mut self, relay: RelayId, hash: PaymentHash) {
        self.peer(relay).outbox.done(Errand::Verdict, hash);
        if self.payment_to(relay, &hash).is_some() {
            self.payments.edit(&hash).expect("it was just found").refund_token = None;
            self.tidy_payment(hash);
        }
    }

    /// Deletes a record that nobody needs any more.
    pub(crate) fn tidy_payment(&mut self, hash: PaymentHash) {
        let is_needed = |it: &Payment| {
            !it.payer_done
                || it.has_hold
                || it.trunk.is_some()
                || it.owes_peer
                || it.refund_token.is_some()
        };
        if self.payments.get(&hash).is_some_and(|payment| !is_needed(payment)) {
            let payment = self.payments.remove(&hash).expect("it was just found");
            self.chain.due.remove(&payment.past_cutoff());
            self.chain.due.remove(&(payment.face.expiry, Due::Payment(hash)));
            self.account(payment.payer).payments.remove(&hash);
            self.tidy_receipts(&hash);
        }
    }
}
