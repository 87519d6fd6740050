//! Calling the phones whose payments or outcomes wait: by a push if they sleep (the feature *wake*), and by a
//! summons if their leader fails.

use tallyfern_channel::{Violation, require};
use tallyfern_wire::ConnectionId;
use tallyfern_wire::features::Features;
use tallyfern_wire::phone::{MAX_WAKE_TOKEN_BYTES, ToPhone};

use crate::borrows::WakePayeeHandler;
use crate::parts::wakes::reason_for;

impl WakePayeeHandler<'_> {
    pub fn on_token(&mut self, connection: ConnectionId, token: Vec<u8>) -> Result<(), Violation> {
        require(token.len() <= MAX_WAKE_TOKEN_BYTES, "a wake token is too long")?;
        let session = &mut self.sessions[&connection];
        session.count_unpaid_effort()?;
        if self.settings.features_in_use().contains(Features::WAKE)
            && self.members.has(&session.phone())
        {
            self.wakes.keep_token(session.phone(), token);
            session.tell(&ToPhone::WakeTokenStored);
        }
        Ok(())
    }

    /// At the end of a turn, in which the sessions of `talkers` were looked over.
    pub fn note_collectors(&mut self, talkers: impl Iterator<Item = ConnectionId>) {
        self.effects.take_ended_sessions().for_each(|it| self.wakes.set_collecting(it, false));
        for session in talkers.filter_map(|it| self.sessions.get(&it)) {
            let has_mail = self.mail.has_any_for(&session.phone());
            // This leader may die between an outcome's commit and its arrival (promise 1).
            let has_news = has_mail || session.has_unheard_outcome();
            self.wakes.set_collecting(session.taken().token(), has_news);
        }
    }

    pub fn push_due(&mut self) {
        let (now_ms, in_use) = (self.context.now_ms, self.settings.features_in_use());
        let (tip, margins) = (self.chain.height(), self.settings.margins());
        if in_use.contains(Features::WAKE) {
            self.wakes.take_reminders(self.mail, (tip, margins), now_ms, self.effects);
        }
        for payee in self.effects.take_payees() {
            self.mail.first_expiry(&payee).inspect(|&expiry| self.pace.on_letter(payee, expiry));
            // A restored wallet has no token yet, and the one that is kept is the lost phone's.
            if self.members.features(&payee).shared_with(in_use).contains(Features::WAKE) {
                self.wakes.on_letter(payee, now_ms);
            }
        }
        let reason = |payee| Some(reason_for(self.mail.first_waiting_expiry(payee)?, tip, margins));
        self.wakes.push_due(now_ms, self.effects, reason);
    }
}
