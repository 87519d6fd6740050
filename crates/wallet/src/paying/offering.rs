//! From the outbox to saved or rejected.

use std::collections::BTreeSet;

use tallyfern_channel::State;
use tallyfern_wire::crypto::DhKey;
use tallyfern_wire::limits::MAX_BATCH;
use tallyfern_wire::payment::{Note, Notice};
use tallyfern_wire::phone::{Offer, Rejection, ToRelay};
use tallyfern_wire::{Amount, Height, PaymentHash, StateNumber, codec};

use super::Sealing;
use super::record::PayeeMark;
use super::restoring::MARKED;
use crate::account::Home;
use crate::foresight::Cue;
use crate::moving::Lookups;
use crate::signing::MAX_OWED_RECORDS;
use crate::towers::{NEWS_MS, Reckoning};
use crate::{Expiry, Outgoing, OutgoingStage, Wallet};

impl Wallet {
    pub(crate) fn offer_payments(&mut self) {
        let (Some(session), Some(home)) = (self.trading_session(), self.account.usable_home())
        else {
            return;
        };
        // New payments wait while towers are out, so that claims and refunds never have to.
        let Some(reckoning) = self.reckoned_height() else { return };
        let (most, before) = (self.most_offers(home), session.offers.standing().len());
        for hash in self.offerable(home, session.offers.standing()) {
            let height = self.start_of_life(&hash, reckoning);
            let Some(height) = height.filter(|_| !self.awaits_tip(&hash, reckoning)) else { break };
            let lookups = std::mem::take(&mut self.talk().lookups);
            let offer = self.make_offer(hash, height, &lookups);
            self.talk().lookups = lookups;
            match offer {
                Ok(offer) => {
                    self.say(&ToRelay::Offer(Box::new(offer)));
                    self.talk().offers.make(hash);
                    self.cue(Cue::Change);
                }
                Err(reason) => self.reject(&hash, reason),
            }
        }
        let is_full = before < most && self.talk().offers.standing().len() == most;
        let (now_ms, link_ms) = (self.now_ms, self.dial_and_round_trip_ms());
        if let Some((_, round_trip_ms)) = link_ms.filter(|_| is_full && most < MAX_BATCH)
            && self.talk().offers.on_full_batch(now_ms, round_trip_ms)
        {
            self.ping_now();
        }
    }

    /// What is held for the phone comes before its outbox.
    fn most_offers(&self, home: &Home) -> usize {
        let Some((session, (dial_took_ms, _))) = self.session().zip(self.dial_and_round_trip_ms())
        else {
            return MAX_BATCH;
        };
        let is_claiming = !home.channel.newest_state().claims.is_empty();
        session.offers.most(dial_took_ms, is_claiming || !session.inbox.is_empty())
    }

    fn start_of_life(&self, hash: &PaymentHash, reckoning: Reckoning) -> Option<Height> {
        match self.outgoing.get(hash).and_then(|sent| Some(sent.sealing()?.expiry)) {
            Some(Expiry::After(life)) => {
                reckoning.start_of(life, self.margins(), self.covered_tip())
            }
            _ => Some(reckoning.heights.low),
        }
    }

    /// Whether the chain has yet to settle which tower to count this payment's life from. One that
    /// cannot be reached holds the payment up for three round trips.
    fn awaits_tip(&mut self, hash: &PaymentHash, reckoning: Reckoning) -> bool {
        let unoffered = self.outgoing.get(hash).filter(|sent| sent.face.expiry == 0);
        let Some(Expiry::After(life)) = unoffered.and_then(|sent| Some(sent.sealing()?.expiry))
        else {
            return false;
        };
        if !reckoning.is_disputed(life, self.margins()) {
            return false;
        }
        let until_ms = reckoning.came_ms + self.patience_ms(3);
        let tip = self.covered().chain.timed_tip();
        tip.is_none_or(|(_, asked_ms)| asked_ms < reckoning.came_ms) && !self.is_due(until_ms)
    }

    /// Whether a short-lived payment waits for an answer that is overdue or in dispute, and would
    /// shorten its life. The chain is then asked how far it has come.
    pub(crate) fn doubts_height(&mut self) -> bool {
        if let Some(reckoning) =
            self.reckoned_height().filter(|it| it.heights.low < it.heights.high)
            && (self.outgoing.select(|sent| sent.face.expiry == 0).iter())
                .any(|hash| self.awaits_tip(hash, reckoning))
        {
            return true;
        }
        let is_short = |sent: &Outgoing| match sent.sealing().map(|it| it.expiry) {
            Some(Expiry::After(life)) if sent.face.expiry == 0 => {
                u64::from(self.margins().blocks_to_collect(life) / 100)
                    * self.setup.directory.block_ms
                    < NEWS_MS
            }
            _ => false,
        };
        let lacks_height = || self.reckoned_height().is_none() || self.offer_awaits_height();
        let waits = self.trading_session().is_some()
            && self.outgoing.iter().any(is_short)
            && lacks_height();
        let (now_ms, usual_ms) = (self.now_ms, self.patience_ms(2));
        let awaited_ms = &mut self.covered().height_awaited_ms;
        *awaited_ms = awaited_ms.or(Some(now_ms)).filter(|_| waits);
        let since_ms = *awaited_ms;
        since_ms.is_some_and(|ms| now_ms < ms + NEWS_MS && self.is_due(ms + usual_ms))
    }

    /// Whether the clock has counted too many blocks for a payment that is ready to be offered.
    pub(crate) fn offer_awaits_height(&self) -> bool {
        let ready = self.trading_session().zip(self.account.usable_home());
        ready.zip(self.reckoned_height()).is_some_and(|((session, home), reckoning)| {
            let offerable = self.offerable(home, session.offers.standing());
            offerable.iter().any(|hash| self.start_of_life(hash, reckoning).is_none())
        })
    }

    /// The queued payments that the balance covers, beside those `offered` already.
    pub(super) fn offerable(
        &self,
        home: &Home,
        offered: &BTreeSet<PaymentHash>,
    ) -> Vec<PaymentHash> {
        let unproposed = |sent: &Outgoing| {
            self.is_unsigned(sent) && sent.outcome.is_none() && sent.line == home.line
        };
        let (offered, waiting): (Vec<_>, Vec<_>) =
            self.outgoing.select(unproposed).into_iter().partition(|hash| offered.contains(hash));
        let is_fit = home.owed.len() < MAX_OWED_RECORDS / 2 && self.may_trade(home);
        if !is_fit || waiting.is_empty() {
            return Vec::new();
        }
        let total = |hash: &PaymentHash| self.outgoing.get(hash).map_or(0, Outgoing::total);
        let promised =
            self.held_back() + self.withdrawing() + offered.iter().map(total).sum::<Amount>();
        let mut funds = home.channel.newest_state().balances.guest.saturating_sub(promised);
        let affordable =
            |hash: &PaymentHash| funds.checked_sub(total(hash)).map(|left| funds = left).is_some();
        let room = self.most_offers(home).saturating_sub(offered.len());
        waiting.into_iter().take(room).take_while(affordable).collect()
    }

    pub(super) fn make_offer(
        &mut self,
        hash: PaymentHash,
        height: Height,
        lookups: &Lookups,
    ) -> Result<Offer, Rejection> {
        let refund_hash = self.refund_token(&hash).hash();
        let home = self.account.usable_home().expect("it trades");
        let offered_in = (home.index, home.channel.newest_state().number);
        let order = self.outgoing.get(&hash).and_then(|sent| sent.payee.zip(sent.sealing()));
        let (payee, Sealing { ephemeral, secret, .. }) = order.ok_or(Rejection::Lapsed)?;
        // Only an outbox from before 0.5.0 can have too many.
        let others = |it: &Outgoing| it.face.expiry > 0 && it.face.hash != hash;
        let total = self.outgoing.get(&hash).map_or(0, Outgoing::total);
        if !self.has_room_for_holds(&[total], others) {
            return Err(Rejection::TooManyHolds);
        }
        let (payee_relay, bucket) = lookups.find(&payee);
        self.outgoing.note_payees_relay(&hash, payee_relay);
        let sent = self.outgoing.fix_expiry(&hash, height);
        let (face, fee, note) =
            (sent.face, sent.fee, Note { refund_hash, memo: sent.memo.clone() });
        let words = codec::encode(&(sent.id, &sent.memo, PayeeMark::of(&payee)));
        let sealed = self.label_key(MARKED, &face, fee, offered_in).seal([0; 12], &[], words);
        let label = codec::encode(&(offered_in, sealed));
        let notice = self.setup.directory.relay(payee_relay).and_then(|relay| {
            Notice::seal(
                &DhKey::new(ephemeral),
                &secret,
                (&relay.link_key, &payee.phone, &payee.identity_key),
                &face,
                &note,
            )
        });
        let (notice, spare) = notice.ok_or(Rejection::UnknownRelay)?;
        let release_hash = secret.release_token().hash();
        Ok(Offer { face, fee, release_hash, payee_relay, notice, spare, bucket, label })
    }

    pub(crate) fn on_saved(&mut self, state: StateNumber) {
        let live = self.channel().and_then(|channel| {
            channel.live_states().map(|live| &live.state).filter(|live| live.number <= state).last()
        });
        let saved = live.map(|live| self.unsaved_in(live)).unwrap_or_default();
        saved.iter().for_each(|hash| self.mark_saved(hash));
    }

    /// The relay signs an update only once it has stored the last, and its word on that may be lost.
    pub(crate) fn save_holds_of(&mut self, revoked: &State) {
        let mut saved = self.unsaved_in(revoked);
        saved.retain(|hash| self.channel().is_some_and(|it| it.state().lock(hash).is_some()));
        saved.iter().for_each(|hash| self.mark_saved(hash));
    }

    fn unsaved_in(&self, state: &State) -> Vec<PaymentHash> {
        self.outgoing.select(|sent| {
            sent.stage == OutgoingStage::Queued
                && sent.outcome.is_none()
                && state.lock(&sent.face.hash).is_some()
        })
    }

    pub(super) fn mark_saved(&mut self, hash: &PaymentHash) {
        self.turn.events.extend(self.outgoing.save(hash, self.setup.directory.margins));
    }

    pub(crate) fn on_rejected(&mut self, hash: PaymentHash, reason: Rejection) {
        if !self.is_locked(&hash) && self.talk().offers.forget(&hash) {
            self.reject(&hash, reason);
        }
    }

    /// Whether this file has never signed for the payment's hold.
    pub(crate) fn is_unsigned(&self, sent: &Outgoing) -> bool {
        sent.stage == OutgoingStage::Queued
            && sent.returned_after.is_none()
            && sent.back_from.is_none()
            && !self.is_locked(&sent.face.hash)
    }

    /// Whether a state that either side could publish, unrevoked, has this hold.
    pub(crate) fn is_locked(&self, hash: &PaymentHash) -> bool {
        let mut states = self.account.homes().flat_map(|home| home.channel.live_states());
        states.any(|live| live.state.lock(hash).is_some())
    }

    pub(crate) fn reject(&mut self, hash: &PaymentHash, reason: Rejection) {
        self.turn.events.extend(self.outgoing.reject(hash, reason));
    }
}
