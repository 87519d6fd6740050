//! Taking a session from its spliced channel into the new one, with no new connection.

use tallyfern_wire::phone::{ToPhone, Upload};
use tallyfern_wire::{ConnectionId, Height, Tag};

use crate::borrows::SwitchChannelHandler;

impl SwitchChannelHandler<'_> {
    pub fn note_upload(&mut self, connection: ConnectionId, upload: &Upload) {
        let quorum = self.settings.directory.quorum(upload.group);
        self.sessions[&connection].switch_mut().on_upload(upload.request, quorum);
    }

    /// The new channel's first update then travels with the acknowledgements that let the phone
    /// sign it (R12).
    pub fn switch_if_covered(&mut self, connection: ConnectionId) {
        if let Some(new) = self.sessions[&connection].switch().covered()
            && self.can_switch(connection, new)
        {
            self.switch(connection, new);
            let session = &mut self.sessions[&connection];
            session.switch_mut().go_ahead();
            session.presence_mut().on_towers_answered();
        }
    }

    /// In any doubt the phone connects again.
    pub fn on_switch(&mut self, connection: ConnectionId, new: Tag) {
        let session = &mut self.sessions[&connection];
        let is_ahead = session.switch_mut().finish();
        let phone = session.phone();
        if !(is_ahead && session.tag() == Some(new)) {
            if !self.can_switch(connection, new) {
                return self.end_session().hang_up(connection);
            }
            self.switch(connection, new);
        }
        self.enter_phase().leave_replaced(phone, Height::MAX);
    }

    fn can_switch(&self, connection: ConnectionId, new: Tag) -> bool {
        let session = &self.sessions[&connection];
        self.channels.replaced(session.phone()).any(|old| Some(old) == session.tag())
            && self.channels.current(&session.phone()) == Some(new)
    }

    /// An earlier session may have gone ahead, and ended before its phone had followed.
    fn switch(&mut self, connection: ConnectionId, new: Tag) {
        self.sessions[&connection].switch_channel(new);
        self.update_channel().withdraw_draft(connection, 0);
        self.sessions[&connection].tell_endings(0, &self.channels, &self.mail, &self.payments);
        let steps = self.channels.open(&new).map(|channel| channel.resume(0)).unwrap_or_default();
        for step in steps {
            self.sessions[&connection].tell(&ToPhone::Step(Box::new(step)));
        }
    }
}
