//! Holding a sale in notes to its payee's pass, as a whole, before any of its releases goes.

use tallyfern_admin::SetbackCause;
use tallyfern_wire::pass::Barrier;
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Amount, ConnectionId};

use crate::borrows::ClaimLettersHandler;

impl ClaimLettersHandler<'_> {
    /// A note that its payee has released with no name is a sale by itself.
    pub(super) fn judge_sales(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        let (phone, letters) = (session.phone(), session.letters());
        if !letters.has_attempts() || !self.settings.directory.has_tiers() {
            return;
        }
        for (notes, goods) in letters.unjudged_sales(self.mail.mailbox(phone), self.context.now_ms)
        {
            let unjudged = notes
                .iter()
                .filter_map(|it| Some((it.amount, self.mail.get((phone, it.hash))?.unjudged?)));
            let (amount, backed_at) = unjudged.fold((0, 0), |(sum, last), (it, at)| {
                (Amount::saturating_add(sum, it), at.max(last))
            });
            match self.limits().check_sale(phone, (amount, backed_at), goods) {
                None => notes.iter().for_each(|it| self.mail.pass_note((phone, it.hash))),
                Some(barrier) => {
                    // Her lost phone's sales can be more than fit, and she can make room for them all.
                    if self.limits().may_be_accepted(phone, (amount, backed_at), goods) {
                        self.sessions[&connection].tell(&ToPhone::SaleWaits(amount));
                    }
                    self.put_sale_aside(connection, &notes, amount, barrier)
                }
            }
        }
    }

    /// Until the next session, or news of the pass. It must hide no other letter, and keep no sync waiting.
    fn put_sale_aside(
        &mut self,
        connection: ConnectionId,
        notes: &[Face],
        amount: Amount,
        barrier: Barrier,
    ) {
        let (phone, cause) = (self.sessions[&connection].phone(), SetbackCause::Barred(barrier));
        let sale = Face { amount, ..notes[0] };
        self.gauges.setbacks_mut().note_payment(phone, sale, cause, self.chain.height());
        for &face in notes {
            let session = &mut self.sessions[&connection];
            if session.letters_mut().forget(face) {
                session.tell(&ToPhone::LetterWithdrawn(face.hash));
            }
            self.gauges.on_put_aside(connection, face.hash);
            self.keep_mailbox().give_back((phone, face.hash));
        }
        // Others may wait for its places.
        self.sessions.touch(connection);
    }
}
