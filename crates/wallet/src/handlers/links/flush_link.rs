//! Sending what a turn has said, and hanging up.

use crate::borrows::FlushLinkHandler;
use crate::io::{Event, Output};

impl FlushLinkHandler<'_> {
    pub fn lose_link(&mut self) {
        self.link.on_loss(self.context);
    }

    /// Starts a new session at once, as the channel or the relay has changed. What the turn has said
    /// so far still goes out.
    pub fn redial(&mut self) {
        self.flush_link();
        self.hang_up();
        self.link.start_afresh();
        self.effects.wake_now(self.context);
    }

    pub fn hang_up(&mut self) {
        if let Some(link) = self.link.relay_link() {
            self.effects.output(Output::Close { link });
            self.lose_link();
        }
    }

    pub fn on_violation(&mut self, cause: impl std::fmt::Display) {
        self.effects.emit(Event::Trouble(format!("the relay broke the protocol: {cause}")));
        self.link.on_violation();
        self.hang_up();
    }

    /// Sends what the turn has said, and a ping if the relay has been silent too long.
    pub fn flush_link(&mut self) {
        let (now_ms, patience_ms) = (self.context.now_ms(), self.speed().patience_ms(1));
        let Some(connection) = self.link.connection_mut() else { return };
        let frames = connection.take_frames(now_ms, patience_ms);
        let (link, next_ms) = (connection.link(), connection.next_look_ms());
        self.effects.is_due(self.context, next_ms);
        frames.into_iter().for_each(|bytes| self.effects.output(Output::Send { link, bytes }));
    }

    /// Ends every conversation. The chain's answer may still come.
    pub fn fall_silent(&mut self) {
        if self.context.is_online() {
            self.hang_up();
            self.towers.forget_towers(self.context, self.effects);
            let links = std::mem::take(self.closed_claims).into_links();
            links.for_each(|link| self.effects.output(Output::Close { link }));
            self.backup_fetch.end_calls(self.effects);
            self.diary_calls.end_diary_calls(self.effects);
            self.directory_lookup.end_round(self.effects);
        }
    }
}
