//! Leaving the app's token with the relay, so that the operator's push gateway can wake the phone.

use tallyfern_wire::phone::ToRelay;

use crate::borrows::LeaveWakeTokenHandler;
use crate::parts::link::waking::WakeToken;
use crate::records::custody::ReadOnly;

impl LeaveWakeTokenHandler<'_> {
    pub fn set_wake_token(&mut self, token: WakeToken) -> Result<(), ReadOnly> {
        self.ownership.check_writer()?;
        self.wake_token.set(token);
        Ok(())
    }

    pub fn leave_wake_token(&mut self) {
        if let Some(token) = self.conversation().owed_wake_token().cloned()
            && !self.link.talk().waking.awaits_answer()
        {
            self.link.say(&ToRelay::WakeToken(token.to_bytes()));
            self.link.talk().waking.on_sent(token);
        }
    }

    pub fn on_wake_token_stored(&mut self) {
        let stored = self.link.talk().waking.on_answer();
        self.wake_token.on_stored(stored.as_ref(), self.relays.relay);
    }
}
