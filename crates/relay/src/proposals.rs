//! Updating a phone's channel: one proposal for all that is waiting, and what its completion means.

mod drafts;
mod early;
mod lookups;

use std::collections::BTreeSet;

use tallyfern_channel::holds::{SMALL_HOLD, every_split_is_paid};
use tallyfern_channel::{Completed, State, Violation, require};
use tallyfern_wire::backup::MAX_LABEL_BYTES;
use tallyfern_wire::channel::{Changes, ClaimEnd, Presigned, Repayment, Side, Step};
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::phone::{Offer, Rejection, ToPhone, Verdict};
use tallyfern_wire::{Amount, ConnectionId, PaymentHash, RevocationHash, StateNumber, Tag, codec};

use crate::cores::Counterparty;
use crate::relay::Timer;
use crate::sessions::Stage;
use crate::splicing::Splice;
use crate::{Relay, pace};

/// About what the first answer to a datagram holds, beside signatures and heights.
const GREETING_HASHES: usize = 40;
/// With this many phones awake, a delivered hold waits for an update that it can ride on.
const BUSY_SESSIONS: usize = 64;
const SETTLE_WAIT_MS: u64 = 60_000;
const MAX_WAITING_HOLDS: usize = 32;
/// What waits is missing from the phone's room to receive, and may be one part in this many of it.
const ROOM_TO_WAITING: Amount = 8;

/// What a session has for the next update, besides claims.
#[derive(Default)]
pub(crate) struct Agenda {
    offers: Vec<Offer>,
    lookups: lookups::Lookups,
    /// Payments with an outcome, whose holds may still stand.
    pub ended: BTreeSet<PaymentHash>,
    /// When they stop waiting.
    settle_at_ms: Option<u64>,
    /// The outcomes of the greeting, which never wait, have had their update.
    is_under_way: bool,
    repayments: BTreeSet<PaymentHash>,
    pub presigned: Option<Box<Presigned>>,
    /// The state whose claim locks the phone has cancelled.
    cancelled: Option<StateNumber>,
    /// The phone's revocation hash for a state after the one under way.
    pub hash_ahead: Option<(StateNumber, RevocationHash)>,
    /// The phone's signature on a draft, until the reveal that the draft settles has been opened.
    signature: Option<Box<Step>>,
}

impl Agenda {
    fn add_offer(&mut self, offer: Offer) -> Result<(), Violation> {
        require(self.offers.len() < 2 * MAX_BATCH, "too many offers at once")?;
        require(
            offer.notice.is_within_limit() && offer.label.len() <= MAX_LABEL_BYTES,
            "an offer is too long",
        )?;
        self.offers.push(offer);
        Ok(())
    }
}

impl Relay {
    pub(crate) fn on_offer(
        &mut self,
        connection: ConnectionId,
        offer: Offer,
    ) -> Result<(), Violation> {
        let (bucket, version) = offer.bucket;
        match version == self.forwardings.version(bucket) {
            true => self.session(connection).agenda.add_offer(offer),
            false => self.look_up(connection, bucket, offer.face.hash),
        }
    }

    pub(crate) fn on_repay(&mut self, connection: ConnectionId, hash: PaymentHash) {
        let phone = self.session(connection).phone;
        if self.mail.get(&hash).is_some_and(|mail| mail.payee == phone) {
            self.session(connection).agenda.repayments.insert(hash);
        }
    }

    /// A draft need not wait for the phone's answer to the greeting, its revocation or its reveal.
    pub(crate) fn propose_to_phone(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        let is_ready = session.stage == Stage::Ready || !session.agenda.offers.is_empty();
        let splice = session.splice;
        let Some(tag) = session.tag.filter(|_| splice != Splice::Invited) else { return };
        let Some(channel) = self.open_channel(&tag) else { return };
        let Some(state) = channel.draft_base() else { return };
        let (claim_end, is_decided) = match session.agenda.cancelled == Some(state.number) {
            _ if state.claims.is_empty() => (None, true),
            _ if self.is_revealed(state) => (Some(ClaimEnd::Settled), true),
            true => (Some(ClaimEnd::Cancelled), true),
            false => (Some(ClaimEnd::Settled), false),
        };
        let may_bind = is_ready && is_decided && channel.pending_changes().is_none();
        let may_draft = self.may_draft(connection, channel);
        if !may_draft && !may_bind {
            return;
        }
        // What this update frees is left to the next one, so the sums hold in any order.
        let (mut funds, room) = (state.balances.guest, state.balances.host);
        let (locks, next_number) = (state.locks.len(), state.number + 1);
        let claimed: Amount = state.claims.iter().map(|claim| claim.amount).sum();
        // A cancellation races the payee's deadline. With holds it takes a round trip more unless
        // the phone has guessed the update, so no claim, offer or repayment rides on it.
        let is_alone = claim_end == Some(ClaimEnd::Cancelled)
            && (locks > 0 || !session.agenda.offers.is_empty());
        let may_claim = !is_alone && (is_decided || self.may_claim_behind(connection, state));
        if self.is_gathering(connection) {
            return;
        }
        funds += if claim_end == Some(ClaimEnd::Settled) { claimed } else { 0 };
        let mut changes = Changes { claim_end, ..Changes::default() };
        let is_funded = !self.is_unfunded(&tag);
        if is_funded && may_claim && self.session(connection).presence.allows_claims() {
            changes.claims = self.batch_claims(connection, tag, room);
        }
        if !may_bind && changes == Changes::default() {
            return;
        }
        let presigned = self.session(connection).agenda.presigned.take();
        // A phone guesses no claim locks.
        let presigned = presigned.filter(|it| it.state == next_number && changes.claims.is_empty());
        if splice != Splice::Wanted {
            if !is_alone {
                changes.repaid = self.take_repayments(connection, tag, &mut funds);
                if is_funded {
                    self.admit_offers(connection, tag, funds, &mut changes);
                }
            }
            // Outcomes follow the phone's guess, on a cancellation too.
            let is_due = changes != Changes::default() || !self.may_holds_wait(connection, room);
            if is_due && !self.is_greeting_full(connection, &changes) {
                self.resolve_holds(connection, tag, presigned.as_deref(), &mut changes);
            }
        }
        if changes == Changes::default() {
            self.session(connection).agenda.presigned = presigned;
            return;
        }
        self.pace.count_proposal(locks + changes.added.len());
        // A proposal to a phone that has fallen asleep would stand in the way of its next wake.
        let is_there =
            !changes.added.is_empty() || self.sessions[&connection].presence.is_there(self.now_ms);
        if !may_bind || (may_draft && !(is_there && changes.claims.is_empty())) {
            self.send_draft(connection, tag, changes);
        } else {
            let to = Counterparty::Phone(connection, presigned);
            let planned = self.plan_update(tag, changes, to);
            planned.expect("every part was checked against the channel's rules");
        }
        self.watch_claim_deadline(tag);
    }

    /// A state's claim locks are revealed together.
    fn is_revealed(&self, state: &State) -> bool {
        let first = state.claimed_hashes().next().and_then(|hash| self.mail.get(hash));
        first.is_some_and(|mail| mail.preimage.is_some())
    }

    /// The next draft follows at once, and can resolve the holds instead.
    fn is_greeting_full(&self, connection: ConnectionId, changes: &Changes) -> bool {
        let session = &self.sessions[&connection];
        let claimed: usize = changes.claims.iter().map(|claim| claim.hashes.len()).sum();
        // Each hold is named in its outcome too.
        let hashes = claimed + 2 * session.agenda.ended.len();
        !session.is_greeted() && claimed > 0 && hashes > GREETING_HASHES
    }

    /// An update of their own would cost as much as the payments did, and nobody is waiting for it.
    fn may_holds_wait(&mut self, connection: ConnectionId, room: Amount) -> bool {
        let Agenda { ended, is_under_way, .. } = &self.sessions[&connection].agenda;
        let is_busy =
            self.sessions.len() >= BUSY_SESSIONS && self.sessions[&connection].untold.is_empty();
        if !(is_busy && *is_under_way && (1..=MAX_WAITING_HOLDS).contains(&ended.len())) {
            return false;
        }
        let delivered = |hash| {
            self.payments.get(hash).filter(|it| it.preimage().is_some()).map(|it| it.face.amount)
        };
        let waiting: Option<Amount> = ended.iter().map(delivered).sum();
        let latest_ms = self.now_ms + SETTLE_WAIT_MS;
        let at_ms = *self.session(connection).agenda.settle_at_ms.get_or_insert(latest_ms);
        waiting.is_some_and(|amount| amount <= room / ROOM_TO_WAITING)
            && !self.is_due(at_ms, Timer::Session(connection))
    }

    /// Outcomes that have crossed the phone's guess on the way are left to the next update.
    fn resolve_holds(
        &mut self,
        connection: ConnectionId,
        tag: Tag,
        presigned: Option<&Presigned>,
        changes: &mut Changes,
    ) {
        let guess =
            presigned.filter(|it| !it.resolved.is_empty() || *changes != Changes::default());
        let heard: Option<BTreeSet<_>> = guess.map(|it| it.resolved.iter().collect());
        let is_heard =
            |hash: &PaymentHash| heard.as_ref().is_none_or(|it| it.contains(&hash.start()));
        let agenda = &mut self.session(connection).agenda;
        agenda.settle_at_ms = None;
        let mut ended = std::mem::take(&mut agenda.ended);
        let mut due = ended.extract_if(.., is_heard);
        while changes.settled.len() + changes.returned.len() < MAX_BATCH
            && let Some(hash) = due.next()
        {
            let stands =
                self.open_channel(&tag).is_some_and(|it| it.newest_state().lock(&hash).is_some());
            let ended = self.payments.get(&hash).filter(|it| stands && it.outcome().is_some());
            match ended.map(|payment| payment.preimage()) {
                Some(Some(preimage)) => changes.settled.push(preimage),
                Some(None) => changes.returned.push(hash),
                None => {}
            }
        }
        drop(due);
        let agenda = &mut self.session(connection).agenda;
        agenda.is_under_way |= ended.is_empty();
        agenda.ended = ended;
    }

    fn take_repayments(
        &mut self,
        connection: ConnectionId,
        tag: Tag,
        funds: &mut Amount,
    ) -> Vec<Repayment> {
        // After a cut the phone asks again for those that it has signed for.
        let signed = self.open_channel(&tag).and_then(|it| it.pending_changes());
        for repayment in signed.map(|it| it.repaid.clone()).unwrap_or_default() {
            self.session(connection).agenda.repayments.remove(&repayment.hash);
        }
        let mut repaid = Vec::new();
        while repaid.len() < MAX_BATCH
            && let Some(hash) = self.session(connection).agenda.repayments.pop_first()
        {
            let refunded = self.mail.get(&hash).filter(|mail| {
                mail.claim.is_none() && matches!(mail.untold_verdict(), Some(Verdict::Refunded(_)))
            });
            if let Some(amount) =
                refunded.map(|mail| mail.letter.face.amount).filter(|it| it <= funds)
            {
                *funds -= amount;
                repaid.push(Repayment { hash, amount, by: Side::Guest });
            }
        }
        repaid
    }

    fn admit_offers(
        &mut self,
        connection: ConnectionId,
        tag: Tag,
        mut funds: Amount,
        changes: &mut Changes,
    ) {
        let count = self.session(connection).agenda.offers.len().min(MAX_BATCH);
        if count == 0 || !self.may_start(connection, pace::LAST, count) {
            return;
        }
        let session = self.session(connection);
        let (phone, offers) = (session.phone, &mut session.agenda.offers);
        for offer in offers.drain(..count).collect::<Vec<_>>() {
            let hash = offer.face.hash;
            // A restored wallet takes a new hold only soon after the state that its label names.
            let offered_in = codec::decode::<((u32, StateNumber), Vec<u8>)>(&offer.label).ok();
            let state = self.open_channel(&tag).map_or(0, |channel| channel.state().number);
            if offered_in.is_some_and(|((_, number), _)| state > number.saturating_add(1)) {
                self.session(connection).tell(&ToPhone::LookAgain(hash));
                continue;
            }
            let admitted = match self.keeps_split_paid(tag, changes, &offer) {
                true => self.admit(phone, tag, offer, funds),
                false => Err(Rejection::TooManyHolds),
            };
            match admitted {
                Ok(hold) => {
                    funds -= hold.amount;
                    changes.added.push(hold);
                }
                Err(reason) => self.session(connection).tell(&ToPhone::Rejected(hash, reason)),
            }
        }
    }

    /// R9: a split that no mempool takes would keep the channel from ever ending.
    fn keeps_split_paid(&self, tag: Tag, changes: &Changes, offer: &Offer) -> bool {
        let amount = offer.face.amount.saturating_add(offer.fee);
        let standing = self.open_channel(&tag).into_iter().flat_map(|it| &it.newest_state().locks);
        let holds = standing.chain(&changes.added).map(|hold| hold.amount);
        amount >= SMALL_HOLD || every_split_is_paid(holds.chain([amount]))
    }

    pub(crate) fn on_phone_step(
        &mut self,
        connection: ConnectionId,
        step: Step,
    ) -> Result<(), Violation> {
        let tag = self.session(connection).tag;
        let Some(tag) = tag.filter(|tag| self.open_channel(tag).is_some()) else { return Ok(()) };
        let Some(step) = self.screen_signature(connection, tag, step)? else { return Ok(()) };
        let examined = self.examined(tag, step);
        let channel = self.channels.update(&tag);
        // Only a guest takes changes from a step, so what is approved here is the relay's own draft.
        let progress = channel.take(examined, |_| Ok(()))?;
        let state = channel.state().number;
        if progress.reply.is_none() && progress.completed.is_none() {
            return self.session(connection).count_unpaid_effort();
        }
        if let Some(reply) = progress.reply {
            self.session(connection).tell(&ToPhone::Step(Box::new(reply)));
        }
        let Some(Completed { changes, revoked, .. }) = progress.completed else { return Ok(()) };
        changes.resolved().for_each(|hash| self.on_hold_gone(hash));
        changes.added.iter().for_each(|hold| self.on_hold_irrevocable(hold.hash));
        if !changes.added.is_empty() {
            self.session(connection).tell(&ToPhone::Saved(state));
        }
        for &hash in revoked.claimed_hashes() {
            self.on_claim_gone(hash);
            self.retry_release(hash);
        }
        self.unwatch_claim_deadlines(tag, &revoked.claims);
        let phone = self.session(connection).phone;
        changes.repaid.iter().for_each(|repayment| self.on_payee_done(phone, repayment.hash));
        Ok(())
    }
}
