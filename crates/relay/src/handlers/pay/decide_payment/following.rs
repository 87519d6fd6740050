//! Sending a held payment after a payee that has moved. It takes no help from the payee's old relay.
//!
//! The payer's relay keeps each notice with its spare key, which a forwarding record unlocks. The
//! payment's one record still decides (R1), and names one payee's relay at a time.

use tallyfern_wire::forwarding::Forwarding;
use tallyfern_wire::payment::{Face, Notice};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::Ending;
use tallyfern_wire::purse::NoteAddress;
use tallyfern_wire::{PaymentHash, RelayId};

use crate::borrows::DecidePaymentHandler;
use crate::parts::payments::Address;
use crate::parts::peers::Errand;

impl DecidePaymentHandler<'_> {
    /// For a record that is news.
    pub fn follow_record(&mut self, record: &Forwarding) {
        for hash in self.payments.addresses().in_bucket(record.bucket()) {
            self.follow(hash, record);
        }
    }

    /// For a payment that could not be moved when its payee's record may have come.
    pub(super) fn follow_payee(&mut self, hash: PaymentHash) {
        if self.movable_from(&hash).is_none() {
            return;
        }
        if let Some(record) = self.forwardings.payees_record(&hash, self.payments) {
            self.follow(hash, &record);
        }
    }

    /// R2: a payment moves only while no lock for it stands downstream.
    fn movable_from(&self, hash: &PaymentHash) -> Option<RelayId> {
        let payment = self.payments.get(hash)?;
        (payment.is_held() && payment.trunk.is_none()).then_some(payment.payee_relay)
    }

    fn follow(&mut self, hash: PaymentHash, record: &Forwarding) -> Option<()> {
        let address = self.payments.addresses().get(&hash)?;
        let key = address.notice.key_from(&address.spare, &record.identity)?;
        let (notice, to) = (Box::new(address.notice.clone()), record.to);
        let from = self.movable_from(&hash).filter(|&from| from != to)?;
        if to != self.settings.id
            && self.payments.get(&hash)?.face.amount > self.settings.most_on_trunk()
        {
            // It was between two of this relay's phones, and no trunk could carry it.
            self.end_payment(Ending::Refunded(hash));
            return None;
        }
        self.payments.addresses_mut().set_key(&hash, key);
        let (errand, face) = self.send_notice(hash, to, notice);
        self.peers.outbox_mut(from).cancel(errand, face);
        self.peers.tell(from, ToPeer::Withdrawn(hash));
        Some(())
    }

    /// For a payment that is held again. If its payee has moved away and back, the attempt may have
    /// been for a letter that was being withdrawn, and has dropped the notice of the next.
    pub(super) fn repeat_notice(&mut self, hash: PaymentHash) {
        let moved = self.payments.addresses().get(&hash).filter(|it| it.key.is_some());
        if let Some((address, payment)) = moved.zip(self.payments.get(&hash)) {
            self.send_notice(hash, payment.payee_relay, Box::new(address.notice.clone()));
        }
    }

    /// For a note that is held and unspent. It is an ordinary payment from here on.
    pub fn address_note(&mut self, hash: PaymentHash, address: &NoteAddress) {
        let (&NoteAddress { relay, spare, bucket, .. }, notice) = (address, address.whole_notice());
        let sent = Box::new(notice.clone());
        let is_bound = self.payments.get(&hash).and_then(|it| it.unspent_note()?.binding).is_some();
        let purse_size = self.payments.get(&hash).and_then(|it| it.purse_size());
        self.payments.spend_note(hash, Address { bucket: (bucket, 0), notice, spare, key: None });
        self.send_notice(hash, relay, sent);
        is_bound.then(|| self.payments.keep_draw(&hash, purse_size));
        self.follow_payee(hash);
    }

    /// For a spent note whose letter has not come, as its notice was refused or its letter dropped.
    pub fn repeat_refused_notice(&mut self, hash: &PaymentHash) {
        let resting =
            self.payments.get(hash).filter(|it| it.is_note() && it.is_held() && it.is_resting());
        if let Some((payment, address)) = resting.zip(self.payments.addresses().get(hash)) {
            self.send_notice(*hash, payment.payee_relay, Box::new(address.notice.clone()));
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
        self.peers.outbox_mut(to).push(errand, face);
        (errand, face)
    }
}
