//! Passing on why a payee has declined a letter: its order has another payment, or it was paid before.

use tallyfern_wire::{PaymentHash, PhoneId, Preimage, RelayId};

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

    /// A relay that has lost its records had paid it. So its payer's relay gets the preimage as if
    /// for a claim, and the payee gets no second credit (R5).
    pub fn on_kept(&mut self, phone: PhoneId, preimage: Preimage) {
        let hash = preimage.hash();
        if self.mail.get((phone, hash)).is_some_and(Mail::is_waiting) {
            self.mail.note_kept(phone, preimage);
            self.on_decline_paid(phone, hash);
        }
    }

    /// With a verdict, or with word that there is none yet.
    pub fn on_claim_answered(&mut self, origin: RelayId, hash: PaymentHash) {
        self.peers.outbox_mut(origin).done(Errand::Claimed, hash);
        if self.mail.get((origin, hash)).is_some_and(|it| it.kept.is_some()) {
            self.on_decline_taken(origin, hash);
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
