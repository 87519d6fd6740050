//! Letting the relay forget a payment that has ended, or that has come before.

use tallyfern_wire::PaymentHash;
use tallyfern_wire::phone::ToRelay;

use crate::borrows::AcknowledgingHandler;

impl AcknowledgingHandler<'_> {
    /// A relay may forget an outcome only once the diary has it. A visit is too short to wait for that.
    fn holds_back_for_diary(&mut self, message: &ToRelay) -> bool {
        let is_last_word = matches!(message, ToRelay::OutcomeStored(_) | ToRelay::VerdictStored(_));
        let session =
            self.link.relay_link().filter(|_| is_last_word && !self.conversation().is_visiting());
        session.is_some_and(|session| self.diary_calls.courier.hold_back(session, message))
    }

    /// Lets the relay forget a payment. The message waits until the diary has the payment's end.
    pub fn acknowledge(&mut self, message: &ToRelay) {
        if !self.holds_back_for_diary(message) {
            self.link.say(message);
        }
    }

    pub fn decline_repeat(&mut self, hash: PaymentHash) {
        if self.claims().may_be_undone(hash) {
            return;
        }
        self.unopened.drop_locked_letter(&hash);
        let refusal = self.link.session_mut().and_then(|session| session.inbox.decline(hash));
        refusal.iter().for_each(|refusal| self.link.say(refusal));
    }
}
