//! Which of several letters with one hash has the place in the mailboxes.

use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{PaymentHash, PhoneId, RelayId};

use crate::borrows::MailingHandler;
use crate::parts::mail::{Mail, RivalName};

impl MailingHandler<'_> {
    /// Its payer knows the hash, and could send a rival from another relay.
    pub fn on_pin(&mut self, origin: RelayId, hash: PaymentHash) {
        if self.mail.pin(origin, &hash) {
            self.peers.tell_wrapped(origin, ToPeer::Pinned(hash));
        }
    }

    /// Once a block.
    pub fn tend_rivals_from(&mut self, origin: RelayId) {
        for hash in self.mail.rivals().sent_by(origin) {
            self.tend_rival((origin, hash));
        }
    }

    pub fn tend_rivals_for(&mut self, payee: PhoneId) {
        for name in self.mail.rivals().sent_to(payee) {
            self.tend_rival(name);
        }
    }

    pub(super) fn tend_rival(&mut self, name @ (origin, hash): RivalName) {
        let Some(rival) = self.mail.rivals().get(&name) else { return };
        if self.chain.height() >= rival.past_cutoff(self.settings.margins()).0 {
            return drop(self.mail.rivals_mut().remove(name));
        }
        let is_awake = |mail: &Mail| self.sessions.connection_of(&mail.payee).is_some();
        let gives_way = |mail: &Mail| {
            (mail.is_idle() && !mail.is_pinned && is_awake(rival) && !is_awake(mail))
                && self.mail.rivals().has_room_for(mail.origin)
        };
        if self.mail.get(&hash).is_none_or(gives_way)
            && self.mail.has_room_for(rival)
            && self.may_have_mail(origin, &hash)
        {
            let rival = self.mail.rivals_mut().remove(name).expect("it was just seen");
            self.mail.make_rival(&hash);
            self.put_in_mailbox(rival);
        }
    }
}
