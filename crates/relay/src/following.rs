//! Sending a held payment after a payee that has moved. It takes no help from the payee's old relay.
//!
//! The payer's relay keeps each notice with its spare key, which a forwarding record unlocks. The
//! payment's one record still decides (R1), and names one payee's relay at a time.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::forwarding::{Bucket, Forwarding};
use tallyfern_wire::payment::{Face, Notice, SpareKey};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Ending, Offer};
use tallyfern_wire::{PaymentHash, RelayId};

use crate::outbox::Errand;
use crate::paged::{Paged, PagedTable};
use crate::{LoadError, Prefix, Relay};

/// What it takes to send an undecided payment elsewhere.
#[derive(Serialize, Deserialize)]
pub(crate) struct Address {
    /// With the version that the payer knew.
    bucket: (Bucket, u64),
    notice: Notice,
    spare: SpareKey,
    /// The notice's key, once it has gone to a relay that it was not sealed to.
    key: Option<Secret>,
}

pub(crate) struct Addresses {
    table: PagedTable<PaymentHash, Address>,
    by_bucket: BTreeSet<(Bucket, PaymentHash)>,
}

impl Addresses {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let mut by_bucket = Vec::new();
        let table = PagedTable::load(state, Prefix::Addresses, |hash, address: &Address| {
            by_bucket.push((address.bucket.0, hash));
            false
        })?;
        Ok(Self { table, by_bucket: by_bucket.into_iter().collect() })
    }

    pub fn storage(&mut self) -> &mut dyn Paged {
        &mut self.table
    }

    pub fn keep(&mut self, offer: &Offer) {
        let Offer { face, bucket, spare, .. } = *offer;
        self.table
            .insert(face.hash, Address { bucket, notice: offer.notice.clone(), spare, key: None });
        self.by_bucket.insert((bucket.0, face.hash));
    }

    pub fn forget(&mut self, hash: PaymentHash) {
        if let Some(address) = self.table.remove(&hash) {
            self.by_bucket.remove(&(address.bucket.0, hash));
        }
    }

    pub fn key(&self, hash: &PaymentHash) -> Option<Secret> {
        self.table.get(hash)?.key
    }
}

impl Relay {
    /// For a record that is news.
    pub(crate) fn follow_record(&mut self, record: &Forwarding) {
        let [first, last] = [0, 0xff].map(|byte| (record.bucket(), PaymentHash([byte; 32])));
        let held = self.forwardings.addresses.by_bucket.range(first..=last);
        for hash in held.map(|(_, hash)| *hash).collect::<Vec<_>>() {
            self.follow(hash, record);
        }
    }

    /// For a payment that could not be moved when its payee's record may have come.
    pub(crate) fn follow_payee(&mut self, hash: PaymentHash) {
        if self.movable_from(&hash).is_none() {
            return;
        }
        if let Some(&record) = self.payees_record(&hash) {
            self.follow(hash, &record);
        }
    }

    pub(crate) fn has_payee_left(&self, hash: &PaymentHash, relay: RelayId) -> bool {
        self.payees_record(hash).is_some_and(|record| record.to != relay)
    }

    /// `None` too if the bucket is as the payer knew it.
    fn payees_record(&self, hash: &PaymentHash) -> Option<&Forwarding> {
        let Address { bucket: (bucket, known), notice, spare, .. } =
            self.forwardings.addresses.table.get(hash)?;
        self.record_for((*bucket, *known), notice, spare)
    }

    pub(crate) fn has_payee_moved(&self, offer: &Offer) -> bool {
        self.record_for(offer.bucket, &offer.notice, &offer.spare).is_some()
    }

    fn record_for(
        &self,
        (bucket, known): (Bucket, u64),
        notice: &Notice,
        spare: &SpareKey,
    ) -> Option<&Forwarding> {
        (self.forwardings.version(bucket) != known).then_some(())?;
        self.forwardings.bucket(bucket).find(|it| notice.key_from(spare, &it.identity).is_some())
    }

    /// R2: a payment moves only while no lock for it stands downstream.
    fn movable_from(&self, hash: &PaymentHash) -> Option<RelayId> {
        let payment = self.payments.get(hash)?;
        (payment.is_held() && payment.trunk.is_none()).then_some(payment.payee_relay)
    }

    fn follow(&mut self, hash: PaymentHash, record: &Forwarding) -> Option<()> {
        let address = self.forwardings.addresses.table.get(&hash)?;
        let key = address.notice.key_from(&address.spare, &record.identity)?;
        let (notice, to) = (Box::new(address.notice.clone()), record.to);
        let from = self.movable_from(&hash).filter(|&from| from != to)?;
        if self.payments.get(&hash)?.face.amount > self.largest_payment(to) {
            // It was between two of this relay's phones, and no trunk could carry it.
            self.end_payment(Ending::Refunded(hash));
            return None;
        }
        self.forwardings.addresses.table.edit(&hash)?.key = Some(key);
        let (errand, face) = self.send_notice(hash, to, notice);
        self.peer(from).outbox.cancel(errand, face);
        self.tell_peer(from, ToPeer::Withdrawn(hash));
        Some(())
    }

    /// For a payment that is held again. If its payee has moved away and back, the attempt may have
    /// been for a letter that was being withdrawn, and has dropped the notice of the next.
    pub(crate) fn repeat_notice(&mut self, hash: PaymentHash) {
        let moved = self.forwardings.addresses.table.get(&hash).filter(|it| it.key.is_some());
        if let Some((address, payment)) = moved.zip(self.payments.get(&hash)) {
            self.send_notice(hash, payment.payee_relay, Box::new(address.notice.clone()));
        }
    }

    fn send_notice(
        &mut self,
        hash: PaymentHash,
        to: RelayId,
        notice: Box<Notice>,
    ) -> (Errand, Face) {
        let payment = self.payments.redirect(&hash, to, notice);
        let (face, errand) = (payment.face, Errand::Notice { crowded: payment.crowded });
        self.peer(to).outbox.push(errand, face);
        (errand, face)
    }

    pub(crate) fn on_refunded(&mut self, origin: RelayId, hash: PaymentHash) {
        if let Some(mail) = self.mail.get(&hash).filter(|it| it.is_idle() && it.origin == origin) {
            let (face, height) = (mail.letter.face, self.height());
            self.rollback.refunded.keep(origin, face, height);
        }
        self.on_withdrawn(origin, hash);
        self.tell_peer(origin, ToPeer::RefundTaken(hash));
    }

    /// If this is lost, the letter lapses at its cutoff, and no release of it is taken.
    pub(crate) fn on_withdrawn(&mut self, origin: RelayId, hash: PaymentHash) {
        self.rivals.remove((origin, hash));
        if let Some(mail) = self.mail.get(&hash).filter(|it| it.is_idle() && it.origin == origin) {
            let (payee, face) = (mail.payee, mail.letter.face);
            self.withdraw_letter(payee, face);
            self.on_payee_done(payee, hash);
        }
    }
}
