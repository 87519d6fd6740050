//! Putting an order back in the outbox, after its relay has ended it as never saved.
//!
//! A hash is signed for only once (R9), so the order gets a new secret. It keeps its id and its line.
//! A restore must not take the lapsed hold for the order's end. So the receipt for its return is
//! of its own kind, and the diary has withdrawn the line, if a page has had it, before the order is offered again.

use tallyfern_wire::PaymentHash;
use tallyfern_wire::phone::{Rejection, ToRelay};

use crate::borrows::RenewOrderHandler;
use crate::parts::diary::entry::Progress;
use crate::records::outgoing::Outgoing;

impl RenewOrderHandler<'_> {
    pub fn renew_lapsed_orders(&mut self) {
        // An heir writes a volume of its own, and could not withdraw this one's line.
        if self.ownership.named_heir().is_some() {
            self.outgoing.handle(Outgoing::wants_renewal, |it| it.call_off(Rejection::Lapsed));
        }
        for hash in self.outgoing.select(|sent| sent.safe && sent.has_lapsed()) {
            let (number, sent) = self.outgoing.numbered(&hash).expect("it was just selected");
            let is_withdrawn =
                || self.diary.writer.has_withdrawn(number, Progress::of_sent(sent, true));
            if !self.payments().may_renew(sent) {
                self.end_payment().show_refunded(&hash);
            } else if sent.returned_after.is_none() || is_withdrawn() {
                self.renew(number, hash);
            }
        }
    }

    fn renew(&mut self, number: u64, lapsed: PaymentHash) {
        self.acknowledge_end().acknowledge(&ToRelay::OutcomeStored(lapsed));
        self.diary.forget_line(number);
        self.outgoing.renew(&lapsed, self.effects.draw());
    }
}
