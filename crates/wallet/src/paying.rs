//! The payer's side: from the outbox to saved or rejected.

mod early;
mod outcomes;

use std::collections::BTreeSet;

use tallyfern_wire::backup::SentBackup;
use tallyfern_wire::codec;
use tallyfern_wire::crypto::{DhKey, Secret};
use tallyfern_wire::deadlines::{self, MAX_EXPIRY_BLOCKS};
use tallyfern_wire::invoice::{Invoice, InvoiceError};
use tallyfern_wire::limits::{MAX_AMOUNT, MAX_BATCH, MAX_HOLDS, MAX_MEMO_BYTES};
use tallyfern_wire::payment::{Face, Note, Notice, PaymentSecret};
use tallyfern_wire::phone::{Offer, Rejection, ToRelay};
use tallyfern_wire::{Amount, Height, PaymentHash, StateNumber};

pub(crate) use self::early::LastHeight;
use crate::account::{Custody, Home, Wish};
use crate::foresight::Cue;
use crate::moving::Lookups;
use crate::payment::Sealing;
use crate::receipts::{Kind, Receipts};
use crate::update::MAX_OWED_RECORDS;
use crate::{Event, Expiry, Outgoing, OutgoingStage, ReadOnly, Wallet};

#[derive(Clone, Debug)]
pub struct Order {
    /// The caller's name for the payment. An open payment with this id is not made again.
    pub id: u64,
    pub invoice: Invoice,
    pub amount: Amount,
    pub memo: String,
    pub expiry: Expiry,
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum PayError {
    #[error(transparent)]
    ReadOnly(#[from] ReadOnly),
    #[error(transparent)]
    Invoice(#[from] InvoiceError),
    #[error("the invoice's keys are not valid")]
    Keys,
    #[error("the amount must be from 1 to {MAX_AMOUNT}")]
    Amount,
    #[error("the memo is over {MAX_MEMO_BYTES} bytes")]
    Memo,
    #[error(
        "the expiry must be from {} to {MAX_EXPIRY_BLOCKS} blocks",
        deadlines::MIN_EXPIRY_BLOCKS
    )]
    Expiry,
    #[error(
        "too little money: the payment needs {needed} with its fee, and {spendable} can be spent"
    )]
    Funds { needed: Amount, spendable: Amount },
    #[error("{MAX_HOLDS} payments are unfinished already")]
    TooMany,
    #[error("this wallet has no open channel")]
    NoChannel,
}

impl Wallet {
    /// The relay's fee for a delivered payment. A refund returns it.
    pub fn fee(&self, amount: Amount) -> Amount {
        self.relay_entry().fee.on(amount)
    }

    /// Puts a payment into the outbox. It needs no coverage.
    pub fn pay(&mut self, order: Order) -> Result<(), PayError> {
        let Order { id, invoice: Invoice { payee, .. }, amount, memo, expiry } = order;
        if self.outgoing.iter().any(|sent| sent.id == id) {
            return Ok(());
        }
        self.check_writer()?;
        payee.check_network(&self.setup.directory)?;
        let (fee, spendable) = (self.fee(amount), self.balance().spendable);
        let lifetimes = deadlines::MIN_EXPIRY_BLOCKS..=MAX_EXPIRY_BLOCKS;
        let needed = amount.saturating_add(fee);
        let is_leaving = matches!(self.account.wish, Some(Wish::Leave { .. } | Wish::Close));
        let line = self.account.usable_home().filter(|_| !is_leaving).map(|home| home.line);
        let checks = [
            ((1..=MAX_AMOUNT).contains(&amount), PayError::Amount),
            (memo.len() <= MAX_MEMO_BYTES, PayError::Memo),
            (!matches!(expiry, Expiry::After(n) if !lifetimes.contains(&n)), PayError::Expiry),
            (line.is_some(), PayError::NoChannel),
            (needed <= spendable, PayError::Funds { needed, spendable }),
            (self.outgoing.len() < MAX_HOLDS, PayError::TooMany),
        ];
        checks.into_iter().try_for_each(|(passed, error)| passed.then_some(()).ok_or(error))?;
        let ephemeral = self.draw();
        let secret =
            PaymentSecret::for_payer(&DhKey::new(ephemeral), &payee).ok_or(PayError::Keys)?;
        let face = Face { hash: secret.preimage().hash(), amount, expiry: 0 };
        let payment = Outgoing {
            id,
            payee: Some(payee),
            face,
            fee,
            memo,
            stage: OutgoingStage::Queued,
            line: line.ok_or(PayError::NoChannel)?,
            sealing: Some(Sealing { expiry, ephemeral, secret }),
            outcome: None,
            returned_after: None,
            safe: false,
            back_from: None,
        };
        self.outgoing.add(face.hash, self.account.take_number(), payment);
        self.emit(Event::Queued { id, amount, fee });
        Ok(())
    }

    pub(crate) fn offer_payments(&mut self) {
        let (Some(session), Some(home)) = (self.trading_session(), self.account.usable_home())
        else {
            return;
        };
        // New payments wait while towers are out, so that claims and refunds never have to.
        let Some(reckoning) = self.reckoned_height() else { return };
        for hash in self.offerable(home, &session.offered) {
            let expiry = self.outgoing.get(&hash).and_then(|sent| Some(sent.sealing?.expiry));
            let is_exact = |expiry| match expiry {
                Expiry::After(life) => reckoning.serves_for(life),
                Expiry::At(_) => true,
            };
            if self.height().is_none() && !expiry.is_none_or(is_exact) {
                return;
            }
            let lookups = std::mem::take(&mut self.talk().lookups);
            let offer = self.make_offer(hash, reckoning.heights.low, &lookups);
            self.talk().lookups = lookups;
            match offer {
                Ok(offer) => {
                    self.say(&ToRelay::Offer(Box::new(offer)));
                    self.talk().offered.insert(hash);
                    self.cue(Cue::Change);
                }
                Err(reason) => self.reject(&hash, reason),
            }
        }
    }

    /// The queued payments that the balance covers, beside those `offered` already.
    fn offerable(&self, home: &Home, offered: &BTreeSet<PaymentHash>) -> Vec<PaymentHash> {
        let unproposed = |sent: &Outgoing| {
            self.is_unsigned(sent) && sent.outcome.is_none() && sent.line == home.line
        };
        let (offered, waiting): (Vec<_>, Vec<_>) =
            self.outgoing.select(unproposed).into_iter().partition(|hash| offered.contains(hash));
        let is_fit = home.owed.len() < MAX_OWED_RECORDS / 2 && home.custody == Custody::Own;
        if !is_fit || waiting.is_empty() {
            return Vec::new();
        }
        let total = |hash: &PaymentHash| self.outgoing.get(hash).map_or(0, Outgoing::total);
        let promised =
            self.held_back() + self.withdrawing() + offered.iter().map(total).sum::<Amount>();
        let mut funds = home.channel.newest_state().balances.guest.saturating_sub(promised);
        let affordable =
            |hash: &PaymentHash| funds.checked_sub(total(hash)).map(|left| funds = left).is_some();
        let room = MAX_BATCH.saturating_sub(offered.len());
        waiting.into_iter().take(room).take_while(affordable).collect()
    }

    fn make_offer(
        &mut self,
        hash: PaymentHash,
        height: Height,
        lookups: &Lookups,
    ) -> Result<Offer, Rejection> {
        let refund_hash = self.refund_token(&hash).hash();
        let home = self.account.usable_home().expect("it trades");
        let offered_in = (home.index, home.channel.newest_state().number);
        let order = self.outgoing.get(&hash).and_then(|sent| sent.payee.zip(sent.sealing));
        let (payee, Sealing { expiry, ephemeral, secret }) = order.ok_or(Rejection::Lapsed)?;
        let (payee_relay, bucket) = lookups.find(&payee);
        let sent = self.outgoing.edit(&hash).expect("it was just selected");
        sent.face.expiry = match expiry {
            Expiry::After(blocks) => height.saturating_add(blocks),
            Expiry::At(expiry) => expiry.max(1),
        };
        let (face, fee, note) =
            (sent.face, sent.fee, Note { refund_hash, memo: sent.memo.clone() });
        let words = codec::encode(&(sent.id, &sent.memo));
        let sealed = self.label_key(&face, fee, offered_in).seal([0; 12], &[], words);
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
        let Some(live) = live else { return };
        let saved = self.outgoing.select(|sent| {
            sent.stage == OutgoingStage::Queued
                && sent.outcome.is_none()
                && live.lock(&sent.face.hash).is_some()
        });
        saved.iter().for_each(|hash| self.mark_saved(hash));
    }

    fn mark_saved(&mut self, hash: &PaymentHash) {
        let queued = self.outgoing.edit(hash).filter(|sent| sent.stage == OutgoingStage::Queued);
        let Some(sent) = queued else { return };
        sent.stage = OutgoingStage::Saved;
        let (id, fee, expiry) = (sent.id, sent.fee, sent.face.expiry);
        self.emit(Event::Saved { id, hash: *hash, expiry, cutoff: deadlines::cutoff(expiry), fee });
    }

    pub(crate) fn on_rejected(&mut self, hash: PaymentHash, reason: Rejection) {
        if !self.is_locked(&hash) && self.talk().offered.remove(&hash) {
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
        let Some(sent) = self.outgoing.edit(hash) else { return };
        sent.stage = OutgoingStage::Rejected(reason);
        let id = sent.id;
        self.outgoing.finish(hash);
        self.emit(Event::Rejected { id, reason });
    }

    /// A hold that the backup's states lack needs a receipt for its return. Otherwise the relay could
    /// have any old payment called refunded.
    pub(crate) fn restore_sent(
        &mut self,
        home: &Home,
        receipts: &Receipts,
        SentBackup { face, fee, label, is_saved }: &SentBackup,
    ) {
        let Ok((offered_in, sealed)) = codec::decode::<(_, Vec<u8>)>(label) else { return };
        let opened = self.label_key(face, *fee, offered_in).open([0; 12], &[], &sealed);
        let Some((id, memo)) = opened.and_then(|plain| codec::decode(&plain).ok()) else { return };
        let back_from =
            self.vouched_from((Kind::ReturnedHold, home.ticket.tag), receipts, face.hash);
        if back_from.is_none() && home.states().all(|state| state.lock(&face.hash).is_none()) {
            return;
        }
        let (line, is_restored) =
            (home.line, |it| self.account.line(it).is_some_and(Home::is_restored));
        match self.outgoing.get(&face.hash) {
            Some(sent) if !is_restored(sent.line) => {}
            // The file knew it, perhaps in a channel that a later copy has spliced.
            Some(_) => {
                let sent = self.outgoing.edit(&face.hash).expect("it is open");
                // The chain is read again for what the file alone could not prove.
                if std::mem::replace(&mut sent.line, line) != line || sent.back_from.is_none() {
                    (sent.safe, sent.back_from) = (false, None);
                }
                sent.back_from = sent.back_from.or(back_from);
            }
            None if self.has_shown(home, &face.hash) => {}
            None => {
                let sent = Outgoing {
                    id,
                    payee: None,
                    face: *face,
                    fee: *fee,
                    memo,
                    stage: OutgoingStage::Queued,
                    line,
                    sealing: None,
                    outcome: None,
                    returned_after: None,
                    safe: false,
                    back_from,
                };
                self.outgoing.add(face.hash, self.account.take_number(), sent);
            }
        }
        if *is_saved && home.channel.state().lock(&face.hash).is_some() {
            self.mark_saved(&face.hash);
        }
    }

    /// It seals the same words each time.
    fn label_key(&self, face: &Face, fee: Amount, offered_in: (u32, StateNumber)) -> Secret {
        self.setup.seed.derive("label key", &[&codec::encode(&(face, fee, offered_in))])
    }
}
