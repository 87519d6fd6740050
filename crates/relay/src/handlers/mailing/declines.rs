//! Passing on a payee's word that an order has another payment, so that its payer need not wait.

use tallyfern_wire::{PaymentHash, PhoneId, RelayId};

use crate::borrows::MailingHandler;
use crate::parts::peers::Errand;

impl MailingHandler<'_> {
    pub fn on_decline_paid(&mut self, phone: PhoneId, hash: PaymentHash) {
        if let Some(mail) = self.mail.get(&hash).filter(|it| it.payee == phone && it.is_waiting()) {
            self.peers.outbox_mut(mail.origin).push(Errand::Decline, mail.letter.face);
            self.mail.set_owes_decline(&hash, true);
            self.on_payee_done(phone, hash);
        }
    }

    pub fn on_decline_taken(&mut self, origin: RelayId, hash: PaymentHash) {
        self.peers.outbox_mut(origin).done(Errand::Decline, hash);
        if self.mail.get(&hash).is_some_and(|it| it.origin == origin && it.owes_decline) {
            self.mail.set_owes_decline(&hash, false);
            self.tidy_mail(hash);
        }
    }
}
