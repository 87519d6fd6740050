//! A link to another relay, and the frames that a turn has for it.

use tallyfern_wire::ConnectionId;
use tallyfern_wire::frame::Frames;
use tallyfern_wire::peer::ToPeer;

use crate::effects::Effects;
use crate::io::TurnNumber;

pub(super) struct Link {
    connection: ConnectionId,
    frames: Frames,
    /// These overtake the others, but not those with which the link began.
    ahead: Frames,
    began_in: Option<TurnNumber>,
}

impl Link {
    pub fn new(connection: ConnectionId) -> Self {
        Self { connection, frames: Frames::default(), ahead: Frames::default(), began_in: None }
    }

    pub fn connection(&self) -> ConnectionId {
        self.connection
    }

    pub fn tell(&mut self, message: &ToPeer) {
        match message.is_wrapped() {
            true => self.frames.push_wrapped(message),
            false => self.frames.push(message),
        }
    }

    pub fn pass_on(&mut self, message: &ToPeer) {
        self.ahead.push(message);
    }

    pub fn send_frames(&mut self, effects: &mut Effects) {
        let began_in = *self.began_in.get_or_insert(effects.turn_number());
        self.frames.take().for_each(|bytes| effects.send(self.connection, bytes));
        self.ahead.take().for_each(|bytes| effects.send_after(began_in, self.connection, bytes));
    }
}
