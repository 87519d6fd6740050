//! Passing on a payee's word that an order has another payment, so that its payer need not wait.

use tallyfern_wire::{PaymentHash, PhoneId, RelayId};

use crate::borrows::KeepMailboxHandler;
use crate::parts::mail::Mail;
use crate::parts::peers::Errand;

impl KeepMailboxHandler<'_> {
    pub fn on_decline_paid(&mut self, phone: PhoneId, hash: PaymentHash) {
        if let Some(mail) = self.mail.get((phone, hash)).filter(|it| it.is_waiting()) {
            self.peers.outbox_mut(mail.origin).push(Errand::Decline, mail.letter.face);
            self.mail.set_owes_decline((phone, hash), true);
            self.on_payee_done((phone, hash));
        }
    }

    pub fn on_decline_taken(&mut self, origin: RelayId, hash: PaymentHash) {
        self.peers.outbox_mut(origin).done(Errand::Decline, hash);
        if let Some(key) = self.mail.get((origin, hash)).filter(|it| it.owes_decline).map(Mail::key)
        {
            self.mail.set_owes_decline(key, false);
            self.tidy_mail(key);
        }
    }
}
