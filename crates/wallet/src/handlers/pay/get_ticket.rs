//! Getting the relay's promise for each payment that is to have a ticket.

use tallyfern_wire::PaymentHash;
use tallyfern_wire::payment::ticket::{PaymentTicket, TicketTerms};
use tallyfern_wire::phone::{Promise, ToRelay};

use crate::borrows::GetTicketHandler;
use crate::records::outgoing::{Outgoing, OutgoingStage, Sealing};

/// For the payer's relay and the payee's to commit, beside the phone's own round trips.
const RELAYS_MS: u64 = 2000;

impl GetTicketHandler<'_> {
    /// The question leaves with the phone's signature on the hold.
    pub fn ask_for_promises(&mut self) {
        if !self.link.session().is_some_and(|it| it.is_welcomed()) {
            return;
        }
        let is_wanted = |sent: &Outgoing| {
            (sent.handling.lacks_ticket() && sent.outcome.is_none())
                && (sent.stage == OutgoingStage::Saved || self.channels.is_locked(&sent.face.hash))
                && self.conversation().is_here(sent.line)
        };
        let wanted = self.outgoing.select(is_wanted);
        let until_ms = self.context.now_ms() + RELAYS_MS + self.speed().patience_ms(2);
        let session = self.link.talk();
        for hash in session.promises.ask(&wanted, until_ms) {
            session.say(&ToRelay::WantPromise(hash));
        }
        let awaited = session.promises.awaited_until_ms();
        if awaited.is_some_and(|at_ms| self.effects.is_due(self.context, at_ms)) {
            session.promises.stop_waiting();
        }
    }

    /// Only the first counts, as a payment's ticket key seals one text.
    pub fn on_promise(&mut self, hash: PaymentHash, promise: Promise) -> Option<()> {
        let sent = self.outgoing.get(&hash).filter(|it| it.handling.lacks_ticket())?;
        let (Sealing { ephemeral, secret, .. }, invoice_relay) =
            (sent.sealing()?, sent.payee?.relay);
        let (amount, expiry) = (sent.face.amount, sent.face.expiry);
        let relay_key = sent.handling.relay_key();
        let terms = TicketTerms { ephemeral, amount, expiry, invoice_relay, promise, relay_key };
        let ticket = PaymentTicket::seal(&secret, &terms, &self.payments().note_of(sent));
        self.outgoing.keep_ticket(&hash, ticket);
        Some(())
    }
}
