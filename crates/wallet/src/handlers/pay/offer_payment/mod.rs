//! From the outbox to saved or rejected.

mod early;

use tallyfern_channel::State;
use tallyfern_wire::backup::MAX_LABEL_BYTES;
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::payment::Notice;
use tallyfern_wire::phone::{Offer, Rejection, ToRelay};
use tallyfern_wire::purse::{NoteOffer, NoteTerms};
use tallyfern_wire::{Height, PaymentHash, StateNumber, codec};

use crate::borrows::OfferPaymentHandler;
use crate::io::Event;
use crate::parts::diary::entry::Subject;
use crate::parts::link::presigning::Cue;
use crate::parts::payer::lookups::Lookups;
use crate::parts::towers::heights::Reckoning;
use crate::records::outgoing::{Expiry, Outgoing, Sealing};
use crate::timing::NEWS_MS;

/// The kinds of label have different keys, as one payment may be offered with each.
pub(crate) const MARKED: &str = "marked label key";
/// Between the offers of a payment whose payee has yet to move.
const MOVE_PAUSE_MS: u64 = 10_000;
const PAYEE_IS_MOVING: &str = "a payee's relay has been retired, so its payment stays in the outbox until that wallet has moved";
const ROWS_WAIT: &str =
    "some rows of a batch stay in the outbox until this wallet's limit for a day has room for them";

impl OfferPaymentHandler<'_> {
    pub fn offer_payments(&mut self) {
        let now_ms = self.context.now_ms();
        if let Some(at_ms) = self.link.session().and_then(|it| it.offers.next_return_ms(now_ms)) {
            self.effects.is_due(self.context, at_ms);
        }
        if let Some(at_ms) =
            self.link.session_mut().and_then(|it| it.offers.delays_mut().lift(now_ms))
        {
            self.effects.is_due(self.context, at_ms);
        }
        if self.gives_way_to_letters() {
            return;
        }
        let (Some(session), Some(home)) =
            (self.conversation().trading_session(), self.channels.usable_home())
        else {
            return;
        };
        // New payments wait while towers are out, so that claims and refunds never have to.
        let Some(reckoning) = self.heights().reckoned_height() else { return };
        let (most, before) = (self.link.most_offers(home), session.offers.standing().len());
        let mut batch = Vec::new();
        let offerable = self.payments().offerable(home, session.offers.standing());
        for hash in self.within_diarys_room(offerable) {
            let height = self.payments().start_of_life(&hash, reckoning);
            let Some(height) = height.filter(|_| !self.awaits_tip(&hash, reckoning)) else { break };
            if self.awaits_directory(&hash) {
                self.link.talk().refresh.hurry();
                break;
            }
            let lookups = std::mem::take(&mut self.link.talk().lookups);
            let offer = match self.offer_note(&hash) {
                Some(note) => Ok(ToRelay::OfferNote(note.into())),
                None => self.make_offer(hash, height, &lookups).map(|it| ToRelay::Offer(it.into())),
            };
            self.link.talk().lookups = lookups;
            match offer {
                Ok(offer) => {
                    batch.push(offer);
                    self.link.talk().offers.make(hash);
                    self.link.talk().presigning.give(Cue::Change);
                }
                Err(reason) => self.outgoing.show_rejected(&hash, reason, self.effects),
            }
        }
        self.link.talk().say_offers(&batch);
        // The hello's offers stand beside a whole batch, once the phone has signed for them.
        let is_full = before < most && self.link.talk().offers.standing().len() >= most;
        // Batches that each follow the last one's signature never fill up in that way.
        let is_full = is_full || (batch.len() >= most && self.link.talk().offers.try_wider_pace());
        let link_ms = self.link.dial_and_round_trip_ms();
        if let Some((_, round_trip_ms)) = link_ms.filter(|_| is_full && most < MAX_BATCH)
            && self.link.talk().offers.on_full_batch(now_ms, round_trip_ms)
        {
            self.link.ping_now();
        }
    }

    /// One that has been offered has its place, though the diary hears of it only with its state.
    fn within_diarys_room(&self, mut due: Vec<PaymentHash>) -> Vec<PaymentHash> {
        let writer = &self.diary.writer;
        let places = writer.free_places();
        if places < self.outgoing.len() {
            let was_offered = |sent: &Outgoing| sent.face.expiry > 0;
            let untold = self.outgoing.changes(true).filter(|&(number, sent, is_open)| {
                is_open && was_offered(sent) && writer.print(Subject::Progress(number)).is_none()
            });
            let mut free = 0..places.saturating_sub(untold.count());
            due.retain(|it| {
                self.outgoing.get(it).is_some_and(was_offered) || free.next().is_some()
            });
        }
        due
    }

    /// Whether the payee is at a relay that only the coming directory can list.
    fn awaits_directory(&self, hash: &PaymentHash) -> bool {
        let session = self.link.session().filter(|it| it.refresh.is_pending());
        let relay =
            session.and_then(|it| Some(it.lookups.find(&self.outgoing.get(hash)?.payee?).0));
        relay.is_some_and(|it| self.directory.relay(it).is_none())
    }

    /// Whether the chain has yet to settle which tower to count this payment's life from. One that
    /// cannot be reached holds the payment up for three round trips.
    fn awaits_tip(&mut self, hash: &PaymentHash, reckoning: Reckoning) -> bool {
        let unoffered = self.outgoing.get(hash).filter(|sent| sent.face.expiry == 0);
        let Some(Expiry::After(life)) = unoffered.and_then(|sent| Some(sent.sealing()?.expiry))
        else {
            return false;
        };
        if !reckoning.is_disputed(life, self.directory.margins) {
            return false;
        }
        let until_ms = reckoning.came_ms + self.speed().patience_ms(3);
        let tip = self.chain.timed_tip();
        tip.is_none_or(|(_, asked_ms)| asked_ms < reckoning.came_ms)
            && !self.effects.is_due(self.context, until_ms)
    }

    /// Whether a short-lived payment waits for an answer that is overdue or in dispute, and would
    /// shorten its life. The chain is then asked how far it has come.
    pub fn doubts_height(&mut self) -> bool {
        if let Some(reckoning) =
            self.heights().reckoned_height().filter(|it| it.heights.low < it.heights.high)
            && (self.outgoing.select(|sent| sent.face.expiry == 0).iter())
                .any(|hash| self.awaits_tip(hash, reckoning))
        {
            return true;
        }
        let is_short = |sent: &Outgoing| match sent.sealing().map(|it| it.expiry) {
            Some(Expiry::After(life)) if sent.face.expiry == 0 => {
                u64::from(self.directory.margins.blocks_to_collect(life) / 100)
                    * self.directory.block_ms
                    < NEWS_MS
            }
            _ => false,
        };
        let lacks_height =
            || self.heights().reckoned_height().is_none() || self.payments().offer_awaits_height();
        let waits = self.conversation().trading_session().is_some()
            && self.outgoing.iter().any(is_short)
            && lacks_height();
        let (now_ms, usual_ms) = (self.context.now_ms(), self.speed().patience_ms(2));
        let since_ms = self.waits.time_wait_for_height(waits, now_ms);
        since_ms.is_some_and(|ms| {
            now_ms < ms + NEWS_MS && self.effects.is_due(self.context, ms + usual_ms)
        })
    }

    fn offer_note(&self, hash: &PaymentHash) -> Option<NoteOffer> {
        let sent @ &Outgoing { face, fee, .. } = self.outgoing.get(hash)?;
        let (purse, secret) = (self.purses.get(sent.purse()?)?, sent.purchase.note?.secret);
        let terms = NoteTerms { purse: purse.name.key, binding: purse.binding(secret, &face) };
        let release_hash = secret.payment_secret().release_token().hash();
        Some(NoteOffer { face, fee, release_hash, terms, label: self.label(sent) })
    }

    fn label(&self, sent: &Outgoing) -> Vec<u8> {
        let home = self.channels.usable_home().expect("it trades");
        let offered_in = (home.index, home.channel.newest_state().number);
        let mut words =
            codec::encode(&(sent.id, &sent.memo, sent.payee_mark().unwrap_or_default()));
        words.extend(sent.purchase.brief().iter().flat_map(codec::encode));
        let key = self.payments().label_key(MARKED, &sent.face, sent.fee, offered_in);
        let sealed = key.seal([0; 12], &[], words);
        // A batch stays outside the seal, as a key may seal only one text.
        let batch =
            self.outgoing.numbered(&sent.face.hash).and_then(|it| self.diary.untold_batch(it.0));
        let label = |tail: &[u8]| codec::encode(&(offered_in, [&sealed, tail].concat()));
        let longer = batch.map(|it| label(it.map(u64::to_le_bytes).as_flattened()));
        longer.filter(|it| it.len() <= MAX_LABEL_BYTES).unwrap_or_else(|| label(&[]))
    }

    fn make_offer(
        &mut self,
        hash: PaymentHash,
        height: Height,
        lookups: &Lookups,
    ) -> Result<Offer, Rejection> {
        let note = self.payments().note_of(self.outgoing.get(&hash).ok_or(Rejection::Lapsed)?);
        let order = self.outgoing.get(&hash).and_then(|sent| sent.payee.zip(sent.sealing()));
        let (payee, Sealing { ephemeral, secret, .. }) = order.ok_or(Rejection::Lapsed)?;
        // Only an outbox from before 0.5.0 can have too many.
        let others = |it: &Outgoing| it.face.expiry > 0 && it.face.hash != hash;
        let total = self.outgoing.get(&hash).map_or(0, Outgoing::total);
        if !self.payments().has_room_for_holds(&[total], others) {
            return Err(Rejection::TooManyHolds);
        }
        let (payee_relay, bucket) = lookups.find(&payee);
        let relay_key = self.directory.relay(payee_relay).map(|it| it.link_key);
        self.outgoing.note_payees_relay(&hash, payee_relay, relay_key);
        let sent = self.outgoing.fix_expiry(&hash, height);
        let (face, fee) = (sent.face, sent.fee);
        let label = self.label(self.outgoing.get(&hash).expect("it has just been changed"));
        let notice = relay_key.and_then(|relay_key| {
            Notice::seal(
                &DhKey::new(ephemeral),
                &secret,
                (&relay_key, &payee.phone, &payee.identity_key),
                &face,
                &note,
            )
        });
        let (notice, spare) = notice.ok_or(Rejection::UnknownRelay)?;
        let release_hash = secret.release_token().hash();
        Ok(Offer { face, fee, release_hash, payee_relay, notice, spare, bucket, label })
    }

    pub fn on_saved(&mut self, state: StateNumber) {
        let live = self.channels.channel().and_then(|channel| {
            channel.live_states().map(|live| &live.state).filter(|live| live.number <= state).last()
        });
        let saved = live.map(|live| self.outgoing.unsaved_in(live)).unwrap_or_default();
        saved.iter().for_each(|hash| self.mark_saved(hash));
    }

    /// The relay signs an update only once it has stored the last, and its word on that may be lost.
    pub fn save_holds_of(&mut self, revoked: &State) {
        let mut saved = self.outgoing.unsaved_in(revoked);
        saved.retain(|hash| {
            self.channels.channel().is_some_and(|it| it.state().lock(hash).is_some())
        });
        saved.iter().for_each(|hash| self.mark_saved(hash));
    }

    pub fn mark_saved(&mut self, hash: &PaymentHash) {
        let saved = self.outgoing.save(hash, self.directory.margins);
        // A greeting's allowance counts what an earlier link has offered.
        if let Some(session) = self.link.session_mut().filter(|it| it.is_welcomed())
            && let Some(sent) = self.outgoing.get(hash).filter(|_| saved.is_some())
        {
            session.saved_since_allowance += sent.face.amount;
        }
        self.effects.emit_all(saved);
    }

    pub fn on_rejected(&mut self, hash: PaymentHash, reason: Rejection) {
        if self.channels.is_locked(&hash) || !self.link.talk().offers.forget(&hash) {
            return;
        }
        let stays_queued = match reason {
            Rejection::RetiredRelay => self.await_payees_move(&hash),
            _ => self.await_limit(&hash, reason),
        };
        if !stays_queued {
            self.outgoing.end_unsaved(&hash, reason, self.effects);
        }
    }

    /// Tells whether the payment stays queued, as the limit that it has met passes by itself.
    fn await_limit(&mut self, hash: &PaymentHash, reason: Rejection) -> bool {
        let Some(sent) = self.outgoing.get(hash) else { return false };
        let delays = self.link.talk().offers.delays_mut();
        let (was_held_back, now_ms) = (delays.hold_back_for_pass(sent), self.context.now_ms());
        if !delays.begin(sent, reason, now_ms) {
            return false;
        }
        if delays.hold_back_for_pass(sent) && !was_held_back {
            let is_held_back = |it: &Outgoing| it.is_queued() && delays.hold_back_for_pass(it);
            if self.outgoing.outwait_pass(is_held_back) {
                self.effects.emit(Event::Delayed(ROWS_WAIT.into()));
            }
        }
        true
    }

    /// Tells whether the payment stays queued. It does for as long as the relay would have held it.
    fn await_payees_move(&mut self, hash: &PaymentHash) -> bool {
        let own = self.channels.usable_home().map(|it| self.directory.status(it.ticket.relay));
        let is_for_payee = |it: &&Outgoing| !it.is_note() && own.is_some_and(|it| !it.has_ended());
        let Some(face) = self.outgoing.get(hash).filter(is_for_payee).map(|it| it.face) else {
            return false;
        };
        let first = self.link.talk().offers.put_aside(face, self.context.now_ms() + MOVE_PAUSE_MS);
        self.effects.emit_all(first.is_none().then(|| Event::Delayed(PAYEE_IS_MOVING.into())));
        let height = self.heights().reckoned_height().map(|it| it.heights.low);
        first.is_none_or(|expiry| height <= Some(self.directory.margins.cutoff(expiry)))
    }
}
