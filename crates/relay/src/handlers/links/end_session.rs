//! Ending a phone's connection, and giving back what its session held.

use tallyfern_admin::Waiting;
use tallyfern_wire::ConnectionId;

use crate::borrows::EndSessionHandler;
use crate::parts::channels::drop_offered;

impl EndSessionHandler<'_> {
    /// The connection has ended, whether or not its phone had been let in.
    pub fn end_session(&mut self, connection: ConnectionId) {
        if let Some(session) = self.sessions.get(&connection) {
            let caller = (connection, session.phone());
            let now_ms = self.context.now_ms;
            let was_out = |relay| {
                !self.peers.reaches(relay, now_ms)
                    || now_ms < self.peers.linked_ms(relay) + Waiting::AFTER_MS
            };
            let lacks_link = |hash: &_| {
                self.mail.get((session.phone(), *hash)).is_some_and(|it| was_out(it.origin))
            };
            self.gauges.on_leaving(caller, session.letters().without_locks(), lacks_link, now_ms);
        }
        self.gauges.stopwatches_mut().on_gone(connection, self.context.now_ms);
        let session = self.sessions.get(&connection);
        let letter = |hash| self.mail.get((session?.phone(), hash));
        let is_open = |hash| letter(hash).is_some_and(|it| it.is_open());
        // A phone that has lost its coverage is missed only much later.
        let left_ms = session.map_or(self.context.now_ms, |it| it.presence().heard_ms());
        self.gauges.on_gone(connection, is_open, left_ms);
        self.pace.on_gone(connection, self.context.now_ms);
        let Some(mut session) = self.sessions.end(connection) else { return };
        self.effects.note_ended_session(session.taken().token());
        drop_offered(session.take_offer(), self.utxos);
        for hash in session.letters_mut().take_locked().into_hashes() {
            self.keep_mailbox().give_back((session.phone(), hash));
        }
    }

    pub fn hang_up(&mut self, connection: ConnectionId) {
        self.end_session(connection);
        self.effects.close(connection);
    }
}
