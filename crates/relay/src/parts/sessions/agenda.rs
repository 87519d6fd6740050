//! What a session has for its channel's next update.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_channel::{Channel, Violation, require};
use tallyfern_wire::channel::{Changes, Presigned, Repayment, Side, Step};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::phone::{Rejection, ToPhone, Verdict};
use tallyfern_wire::{Amount, PaymentHash, RelayId, RevocationHash, StateNumber, Tag};

use super::Session;
use super::lookups::Lookups;
use crate::effects::{Effects, Timer};
use crate::parts::channels::Channels;
use crate::parts::mail::{Mailbox, Mailboxes};
use crate::parts::payments::{Destination, Inquiry, Offered, Payments};
use crate::timing::{INQUIRY_MS, SETTLE_WAIT_MS};

/// About what the first answer to a datagram holds, beside signatures and heights.
const GREETING_HASHES: usize = 40;
/// With this many phones awake, a delivered hold waits for an update that it can ride on.
pub(super) const BUSY_SESSIONS: usize = 64;
/// A phone offers the rest in its next session.
const MAX_REPAYMENTS: usize = 4096;
const MAX_WAITING_HOLDS: usize = 32;
/// What waits is missing from the phone's room to receive, and may be one part in this many of it.
const ROOM_TO_WAITING: Amount = 8;

/// What a session has for the next update, besides claims.
#[derive(Default)]
pub(crate) struct Agenda {
    offers: Vec<Offered>,
    /// Offers that wait for their payees' relays, and when those are asked again.
    inquiries: BTreeMap<PaymentHash, Offered>,
    inquire_at_ms: Option<u64>,
    /// How often each offer had waited that the phone is to make again.
    waited: BTreeMap<PaymentHash, u32>,
    pub(super) lookups: Lookups,
    /// Payments with an outcome, whose holds may still stand.
    pub(super) ended: BTreeSet<PaymentHash>,
    /// When they stop waiting.
    settle_at_ms: Option<u64>,
    /// The outcomes of the greeting, which never wait, have had their update.
    is_under_way: bool,
    /// With no amount, it is that of the letter.
    repayments: BTreeMap<PaymentHash, Option<Amount>>,
    presigned: Option<Box<Presigned>>,
    /// The state whose claim locks the phone has cancelled.
    cancelled: Option<StateNumber>,
    /// The phone's revocation hash for a state after the one under way.
    hash_ahead: Option<(StateNumber, RevocationHash)>,
    /// The phone's signature on a draft, until the reveal that the draft settles has been opened, or
    /// the locks for a blank one have come.
    signature: Option<Box<Step>>,
}

impl Agenda {
    pub fn add_offer(&mut self, offer: impl Into<Offered>) -> Result<(), Violation> {
        let mut offer = offer.into();
        offer.inquiry.times = self.waited.remove(&offer.face.hash).unwrap_or(0);
        require(
            self.offers.len() + self.inquiries.len() < 2 * MAX_BATCH,
            "too many offers at once",
        )?;
        require(offer.is_within_limit(), "an offer is too long")?;
        self.offers.push(offer);
        Ok(())
    }

    /// Or a payer whose channel is busy would begin its wait anew for ever.
    pub fn remember_wait(&mut self, offer: &Offered) {
        if offer.inquiry.times > 0 && self.waited.len() < 2 * MAX_BATCH {
            self.waited.insert(offer.face.hash, offer.inquiry.times);
        }
    }

    pub fn offer_count(&self) -> usize {
        self.offers.len()
    }

    /// The payee's relay, while the offer waits for its answer.
    pub fn inquired_of(&self, hash: &PaymentHash) -> Option<RelayId> {
        self.inquiries.get(hash)?.payees_relay()
    }

    /// Of the offers that wait, with their fees.
    pub fn waiting_total(&self) -> Amount {
        self.inquiries.values().map(|it| it.face.amount + it.fee).sum()
    }

    /// The amounts of the notes of this purse that wait.
    pub fn waiting_notes(&self, purse: VerifyKey) -> impl Iterator<Item = Amount> {
        let is_in =
            move |it: &&Offered| matches!(it.to, Destination::Purse(it) if it.purse == purse);
        self.inquiries.values().filter(is_in).map(|it| it.face.amount)
    }

    pub fn take_offers(&mut self, count: usize) -> Vec<Offered> {
        self.offers.drain(..count).collect()
    }

    pub fn on_allowed(&mut self, by: RelayId, hash: &PaymentHash, answer: Result<(), Rejection>) {
        let refusal = answer.err().map(|reason| match reason {
            Rejection::Amount => reason,
            _ => Rejection::RelayFunds,
        });
        let answered =
            self.inquiries.extract_if(hash..=hash, |_, it| it.payees_relay() == Some(by));
        let inquiry = |it| Inquiry { refusal, is_allowed: answer.is_ok(), ..it };
        self.offers.extend(answered.map(|(_, it)| Offered { inquiry: inquiry(it.inquiry), ..it }));
    }

    pub fn set_presigned(&mut self, presigned: Option<Box<Presigned>>) {
        self.presigned = presigned;
    }

    pub fn take_presigned(&mut self) -> Option<Box<Presigned>> {
        self.presigned.take()
    }

    pub fn on_hash_ahead(&mut self, state: StateNumber, hash: RevocationHash) {
        self.hash_ahead = Some((state, hash));
    }

    pub fn hash_ahead(&self) -> Option<RevocationHash> {
        self.hash_ahead.map(|(_, hash)| hash)
    }

    /// The state that the phone has guessed, if it has also sent its hash for the one after that.
    pub fn guess_with_hash_behind(&self) -> Option<StateNumber> {
        let (guessed, (behind, _)) = (self.presigned.as_ref()?.state, self.hash_ahead?);
        (guessed.checked_add(1) == Some(behind)).then_some(guessed)
    }

    pub fn cancel_claims(&mut self, state: StateNumber) {
        self.cancelled = Some(state);
    }

    pub fn has_cancelled(&self, state: StateNumber) -> bool {
        self.cancelled == Some(state)
    }

    pub fn keep_signature(&mut self, step: Step) -> Result<(), Violation> {
        require(self.signature.replace(Box::new(step)).is_none(), "a draft is signed twice")
    }

    pub fn has_signature(&self) -> bool {
        self.signature.is_some()
    }

    pub fn take_signature(&mut self) -> Option<Box<Step>> {
        self.signature.take()
    }

    /// Takes back what the draft of `state` had taken from the agenda.
    pub fn on_draft_withdrawn(
        &mut self,
        state: StateNumber,
        hash: RevocationHash,
        draft: &Changes,
    ) {
        (self.hash_ahead, self.signature) = (Some((state, hash)), None);
        self.ended.extend(draft.resolved());
        self.repayments.extend(draft.repaid.iter().map(|it| (it.hash, Some(it.amount))));
    }

    /// Outcomes that have crossed the phone's guess on the way are left to the next update.
    pub fn resolve_holds(
        &mut self,
        tag: Tag,
        presigned: Option<&Presigned>,
        changes: &mut Changes,
        channels: &Channels,
        payments: &Payments,
    ) {
        let guess =
            presigned.filter(|it| !it.resolved.is_empty() || *changes != Changes::default());
        let heard: Option<BTreeSet<_>> = guess.map(|it| it.resolved.iter().collect());
        let is_heard =
            |hash: &PaymentHash| heard.as_ref().is_none_or(|it| it.contains(&hash.start()));
        self.settle_at_ms = None;
        let mut ended = std::mem::take(&mut self.ended);
        let mut due = ended.extract_if(.., is_heard);
        while changes.settled.len() + changes.returned.len() < MAX_BATCH
            && let Some(hash) = due.next()
        {
            let stands =
                channels.open(&tag).is_some_and(|it| it.newest_state().lock(&hash).is_some());
            let ended = payments.get(&hash).filter(|it| stands && it.outcome().is_some());
            match ended.map(|payment| payment.preimage()) {
                Some(Some(preimage)) => changes.settled.push(preimage),
                Some(None) => changes.returned.push(hash),
                None => {}
            }
        }
        drop(due);
        self.is_under_way |= ended.is_empty();
        self.ended = ended;
    }

    /// It only takes money from the phone, so the relay needs no record of the payment.
    pub fn add_repayment(&mut self, hash: PaymentHash, amount: Amount) {
        if self.repayments.len() < MAX_REPAYMENTS {
            self.repayments.insert(hash, Some(amount));
        }
    }

    pub fn on_repaid(&mut self, hash: &PaymentHash) {
        self.repayments.remove(hash);
    }

    pub fn take_repayments(
        &mut self,
        tag: Tag,
        funds: &mut Amount,
        channels: &Channels,
        mail: Mailbox,
    ) -> Vec<Repayment> {
        // After a cut the phone asks again for those that it has signed for.
        let signed = channels.open(&tag).and_then(|it| it.pending_changes());
        for repayment in signed.map(|it| it.repaid.clone()).unwrap_or_default() {
            self.repayments.remove(&repayment.hash);
        }
        let mut repaid = Vec::new();
        while repaid.len() < MAX_BATCH
            && let Some((hash, named)) = self.repayments.pop_first()
        {
            let refunded = mail.get(&hash).filter(|mail| {
                mail.claim.is_none() && matches!(mail.untold_verdict(), Some(Verdict::Refunded(_)))
            });
            let amount = named.or(refunded.map(|mail| mail.letter.face.amount));
            if let Some(amount) = amount.filter(|it| (1..=*funds).contains(it)) {
                *funds -= amount;
                repaid.push(Repayment { hash, amount, by: Side::Guest });
            }
        }
        repaid
    }

    /// The session has a new channel, whose states have the same numbers as the last one's.
    pub fn forget_last_channels_states(&mut self) {
        (self.cancelled, self.hash_ahead) = (None, None);
        (self.presigned, self.signature) = (None, None);
    }
}

impl Session {
    pub fn on_repay(&mut self, hash: PaymentHash, mail: &Mailboxes) {
        if mail.get((self.phone, hash)).is_some() {
            self.agenda.repayments.entry(hash).or_default();
        }
    }

    pub fn await_answer(&mut self, mut offer: Offered, now_ms: u64, effects: &mut Effects) {
        offer.inquiry.times += 1;
        offer.inquiry.place = self.agenda.inquiries.len();
        self.agenda.inquiries.insert(offer.face.hash, offer);
        let at_ms = *self.agenda.inquire_at_ms.get_or_insert(now_ms + INQUIRY_MS);
        effects.is_due(at_ms, Timer::Session(self.connection));
    }

    pub fn resume_unanswered_offers(&mut self, effects: &mut Effects) {
        let Agenda { offers, inquiries, inquire_at_ms, .. } = &mut self.agenda;
        if inquire_at_ms
            .take_if(|it| effects.is_due(*it, Timer::Session(self.connection)))
            .is_some()
        {
            let mut waiting = Vec::from_iter(std::mem::take(inquiries).into_values());
            waiting.sort_by_key(|it| it.inquiry.place);
            offers.extend(waiting);
        }
    }

    /// The next draft follows at once, and can resolve the holds instead.
    pub fn is_greeting_full(&self, changes: &Changes) -> bool {
        let claimed: usize = changes.claims.iter().map(|claim| claim.hashes.len()).sum();
        // Each hold is named in its outcome too.
        let hashes = claimed + 2 * self.agenda.ended.len();
        !self.is_greeted() && claimed > 0 && hashes > GREETING_HASHES
    }

    /// An update of their own would cost as much as the payments did, and nobody is waiting for it.
    pub fn may_holds_wait(
        &mut self,
        room: Amount,
        awake: usize,
        payments: &Payments,
        now_ms: u64,
        effects: &mut Effects,
    ) -> bool {
        let Agenda { ended, is_under_way, .. } = &self.agenda;
        let is_busy = awake >= BUSY_SESSIONS && self.untold.is_empty();
        if !(is_busy && *is_under_way && (1..=MAX_WAITING_HOLDS).contains(&ended.len())) {
            return false;
        }
        let delivered =
            |hash| payments.get(hash).filter(|it| it.preimage().is_some()).map(|it| it.face.amount);
        let waiting: Option<Amount> = ended.iter().map(delivered).sum();
        let latest_ms = now_ms + SETTLE_WAIT_MS;
        let at_ms = *self.agenda.settle_at_ms.get_or_insert(latest_ms);
        waiting.is_some_and(|amount| amount <= room / ROOM_TO_WAITING)
            && !effects.is_due(at_ms, Timer::Session(self.connection))
    }

    /// Whether a draft could follow the last update of the session's channel.
    pub fn may_draft(&self, channel: &Channel, now_ms: u64) -> bool {
        let next = channel.newest_state().number + 1;
        let has_hash = channel.pending_changes().is_none()
            || self.agenda.hash_ahead.is_some_and(|(state, _)| state == next);
        channel.may_draft() && has_hash && !self.presence.is_wary(now_ms)
    }

    /// A phone makes no payment while its towers are out, and only the greeting tells it so.
    pub fn put_early_offers_off(&mut self) {
        if !self.presence.has_towers() {
            for offer in std::mem::take(&mut self.agenda.offers) {
                self.tell(&ToPhone::LookAgain(offer.face.hash));
            }
        }
    }
}
