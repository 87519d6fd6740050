//! Calling off a payment that is not saved, as its user or the outbox's time limit asks.

use tallyfern_wire::phone::Rejection;

use crate::borrows::CancelPaymentHandler;
use crate::parts::diary::entry::Progress;
use crate::records::custody::ReadOnly;
use crate::records::handling::Timeliness;
use crate::records::outgoing::Outgoing;

impl CancelPaymentHandler<'_> {
    pub fn cancel(&mut self, id: u64) -> Result<(), ReadOnly> {
        self.ownership.check_writer()?;
        self.outgoing
            .handle(|it| it.id == id && it.is_queued(), |it| it.call_off(Rejection::Cancelled));
        Ok(())
    }

    /// First in a turn, so that no hello offers what has waited too long.
    pub fn expire_outbox(&mut self) {
        if self.ownership.check_writer().is_ok() {
            let (context, is_welcomed) =
                (self.context, self.link.session().is_some_and(|it| it.is_welcomed()));
            let is_stale = |it: &Outgoing| {
                it.is_queued()
                    && it.handling.called_off().is_none()
                    && context.timeliness(it, is_welcomed) == Timeliness::Stale
            };
            let is_new = |it: &Outgoing| it.is_queued() && !it.handling.has_begun_wait();
            self.outgoing.handle(is_new, |it| it.begin_wait(context.stamp()));
            self.outgoing.handle(is_stale, |it| it.call_off(Rejection::Unsent));
            self.end_called_off();
            self.show_stored_ends();
        }
    }

    /// Until towers have the page, a restore would take the order for a new one. And this file may
    /// be an old image, whose later self has sent it.
    fn show_stored_ends(&mut self) {
        let is_stored = |(number, sent): &(u64, &Outgoing)| {
            self.channels.is_own_cancel(sent)
                && self.diary.writer.has_stored_line(*number, Progress::of_sent(sent, false))
        };
        let stored = self.outgoing.cancelling(true).filter(is_stored).map(|it| it.1.face.hash);
        for hash in Vec::from_iter(stored) {
            self.outgoing.take_stranded(&hash);
            self.outgoing.show_rejected(&hash, Rejection::Cancelled, self.effects);
        }
    }

    /// Once an offer may have left, the relay may have proposed its hold, and a proposal stands until
    /// it is signed. So only a greeting without one stops such a payment here. Otherwise the relay's
    /// record decides, on the `CallOff` that goes ahead of the phone's signature.
    fn end_called_off(&mut self) {
        let Some(home) = self.channels.usable_home() else { return };
        let session = self.conversation().trading_session().filter(|it| !it.drafts.is_waiting());
        let is_unproposed = |sent: &Outgoing| {
            let hash = &sent.face.hash;
            sent.face.expiry == 0
                || (session.is_some_and(|it| !it.offers.standing().contains(hash))
                    && home.channel.newest_state().lock(hash).is_none())
        };
        let ended = self.outgoing.select(|sent| {
            (sent.is_being_called_off() && sent.line == home.line)
                && self.channels.is_unsigned(sent)
                && is_unproposed(sent)
        });
        for hash in &ended {
            self.outgoing.withdraw(hash, Rejection::Cancelled, self.effects);
        }
    }
}
