//! Letting the relay forget a payment that has ended, or that has come before.

use tallyfern_wire::PaymentHash;
use tallyfern_wire::phone::ToRelay;

use crate::borrows::AcknowledgeEndHandler;

impl AcknowledgeEndHandler<'_> {
    /// Lets the relay forget a payment. The message waits until the diary has the payment's end.
    pub fn acknowledge(&mut self, message: &ToRelay) {
        self.diary_calls.last_words.add(self.link.relay_link(), message);
    }

    /// For a payment that this wallet has kept with no verdict. Its relay may have lost the preimage
    /// before it had passed that on, and a bare refusal would then have the payer refunded.
    pub fn decline_kept(&mut self, hash: PaymentHash) {
        if let Some(session) = self.link.session_mut()
            && let Some(preimage) = session.inbox.preimage(&hash)
        {
            session.say_wrapped(&ToRelay::Kept(preimage));
        }
        self.decline_repeat(hash);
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
