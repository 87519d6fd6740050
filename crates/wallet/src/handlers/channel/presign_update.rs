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
        let goes_first = !session.offers.standing().is_empty() && self.link.may_offers_go_first();
        self.link.talk().presigning.clear();
        let Some(presigned) = presigned else { return };
        // With this hash the relay proposes the holds at once, and drafts the claim behind them.
        if let Some(channel) =
            self.channels.channel().filter(|it| goes_first && it.newest_state().claims.is_empty())
        {
            self.link.say(&ToRelay::HashAhead(presigned.state + 1, channel.hash_behind_proposal()));
            self.link.talk().presigning.go_first();
        }
        self.link.say(&ToRelay::Presigned(Box::new(presigned)));
    }
}
