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

const WAIT_ROUND_TRIPS: u64 = 3;
const MOST_DOUBLINGS: u8 = 2;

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
        // An offer at the very end of a wake lapses in its turn, and one in the next hello is saved. So
        // where wakes have proved short, it waits. The wait grows, or wakes of one length could defeat it.
        let cuts = self.outgoing.get(&lapsed).map_or(0, |it| it.handling.cut_renewals());
        if cuts > 0 {
            let wait_ms =
                self.speed().patience_ms(WAIT_ROUND_TRIPS) << (cuts - 1).min(MOST_DOUBLINGS);
            let until_ms = self.context.now_ms() + wait_ms;
            self.link.session_mut().into_iter().for_each(|it| it.offers.delay_renewals(until_ms));
        }
        self.outgoing.renew(&lapsed, self.effects.draw());
    }
}
