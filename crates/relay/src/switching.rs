//! Taking a session from its spliced channel into the new one, with no new connection.

use tallyfern_wire::envelope::Finding;
use tallyfern_wire::phone::{ToPhone, Upload};
use tallyfern_wire::{ConnectionId, Height, Tag};

use crate::Relay;

#[derive(Clone, Copy, Default)]
pub(crate) enum Switch {
    #[default]
    None,
    /// The phone has revoked the old channel, and its upload follows.
    Asked(Tag),
    /// So many more towers must store the upload with this number.
    Covering { new: Tag, request: u32, lacks: usize },
    /// The relay has gone ahead, and the phone has yet to say that it has followed.
    Ahead,
}

impl Switch {
    /// A tower says `Spent` of a spliced channel's upload once it has stored it.
    pub fn on_told(&mut self, message: &ToPhone) {
        if let Self::Covering { request, lacks, .. } = self
            && let ToPhone::Attestation { request: answered, attestation, .. } = message
            && request == answered
            && matches!(attestation.finding, Finding::Good | Finding::Spent)
        {
            *lacks = lacks.saturating_sub(1);
        }
    }
}

impl Relay {
    pub(crate) fn note_upload(&mut self, connection: ConnectionId, upload: &Upload) {
        let (request, lacks) = (upload.request, self.settings.directory.quorum(upload.group));
        let switch = &mut self.session(connection).switch;
        if let Switch::Asked(new) | Switch::Covering { new, .. } = *switch {
            *switch = Switch::Covering { new, request, lacks };
        }
    }

    /// The new channel's first update then travels with the acknowledgements that let the phone
    /// sign it (R12).
    pub(crate) fn switch_if_covered(&mut self, connection: ConnectionId) {
        if let Switch::Covering { new, lacks: 0, .. } = self.session(connection).switch
            && self.can_switch(connection, new)
        {
            self.switch(connection, new);
            let session = self.session(connection);
            session.switch = Switch::Ahead;
            session.presence.on_towers_answered();
        }
    }

    /// In any doubt the phone connects again.
    pub(crate) fn on_switch(&mut self, connection: ConnectionId, new: Tag) {
        let session = self.session(connection);
        let is_ahead = matches!(std::mem::take(&mut session.switch), Switch::Ahead);
        let phone = session.phone;
        if !(is_ahead && session.tag == Some(new)) {
            if !self.can_switch(connection, new) {
                return self.hang_up(connection);
            }
            self.switch(connection, new);
        }
        self.leave_replaced(phone, Height::MAX);
    }

    fn can_switch(&self, connection: ConnectionId, new: Tag) -> bool {
        let session = &self.sessions[&connection];
        self.channels.replaced(session.phone).any(|old| Some(old) == session.tag)
            && self.channels.current(&session.phone) == Some(new)
    }

    /// An earlier session may have gone ahead, and ended before its phone had followed.
    fn switch(&mut self, connection: ConnectionId, new: Tag) {
        self.session(connection).switch_channel(new);
        self.withdraw_draft(connection, 0);
        self.tell_endings(connection, 0);
        let steps = self.open_channel(&new).map(|channel| channel.resume(0)).unwrap_or_default();
        for step in steps {
            self.session(connection).tell(&ToPhone::Step(Box::new(step)));
        }
    }
}
