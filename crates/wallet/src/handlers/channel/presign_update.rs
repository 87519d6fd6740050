//! Guessing the relay's next update, and signing its splits ahead.
//!
//! With holds, a right guess makes an update three messages instead of four. A wrong one is free.
//! Claim locks are not guessed, as a payee is paid just as soon when the relay signs last.

use tallyfern_wire::phone::ToRelay;

use crate::borrows::PresignUpdateHandler;
use crate::parts::link::presigning::Cue;

impl PresignUpdateHandler<'_> {
    pub fn presign(&mut self) {
        let Some(session) =
            self.conversation().trading_session().filter(|it| it.presigning.cue() != Cue::None)
        else {
            return;
        };
        let presigned = self
            .payments()
            .presigned_with(session.offers.standing(), session.presigning.cue() == Cue::Greeting);
        self.link.talk().presigning.clear();
        presigned.into_iter().for_each(|it| self.link.say(&ToRelay::Presigned(Box::new(it))));
    }
}
