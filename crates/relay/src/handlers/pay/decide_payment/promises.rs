//! The feature *tickets*: promising a payment to its payee, through its payer (R29).

use tallyfern_channel::Violation;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Promise, Promised, ToPhone};
use tallyfern_wire::{ConnectionId, PaymentHash, RelayId};

use crate::borrows::DecidePaymentHandler;
use crate::parts::payments::{Address, Payment};

impl DecidePaymentHandler<'_> {
    pub fn on_promise_wanted(
        &mut self,
        connection: ConnectionId,
        hash: PaymentHash,
    ) -> Result<(), Violation> {
        let session = &mut self.sessions[&connection];
        let own = self.payments.get(&hash).filter(|it| it.payer == session.phone());
        // A close may move its payee to any relay.
        let own = own.filter(|it| it.face.amount <= self.settings.largest_on_trunk());
        let Some(payment) = own.filter(|it| it.outcome().is_none() && !it.is_note()) else {
            return Ok(());
        };
        if payment.is_promised() {
            session.count_unpaid_effort()?;
        }
        self.payments.want_promise(hash);
        self.pin_if_wanted(hash);
        Ok(())
    }

    /// Not before the payee's relay has taken the notice, as a payer can make it refuse one.
    pub(super) fn pin_if_wanted(&mut self, hash: PaymentHash) {
        if let Some(payment) = self.payments.take_due_promise(&hash) {
            self.peers.tell(payment.payee_relay, ToPeer::Pin(hash));
        }
    }

    /// `payee_relay` has pinned the letter.
    pub fn give_promise(&mut self, payee_relay: RelayId, hash: PaymentHash) -> Option<()> {
        let payment = self.payments.to(payee_relay, &hash);
        let payment = payment.filter(|it| it.can_be_promised() && !it.is_note())?;
        let Payment { payer, face, release_hash, .. } = *payment;
        let session = self.sessions.touch_phone(&payer).filter(|_| !self.rollback.is_old())?;

        let height = self.payments.promise(&hash, self.chain.height());
        let &Address { bucket: (bucket, _), ref notice, spare, .. } =
            self.payments.addresses().get(&hash)?;
        let promised = Promised { face, release_hash, notice, spare, bucket };
        let own = (self.settings.id, &self.context.identity_key);
        let promise = Promise::sign(&self.settings.directory, own, payee_relay, height, promised);
        session.tell(&ToPhone::Promise(hash, Box::new(promise)));
        Some(())
    }
}
