//! Routes the links on which the registrar leaves its checkpoints.

use tallyfern_wire::checkpoint::HELLO;
use tallyfern_wire::codec;

use super::Relay;
use crate::io::Input;

impl Relay {
    /// Takes the inputs of those links, and hands back the others.
    pub(super) fn screen_checkpoints(&mut self, input: Input) -> Option<Input> {
        let parts = &mut self.parts;
        match input {
            Input::Accepted { connection, peer, ref hello }
                if hello == HELLO && parts.settings.directory.is_registrars_key(&peer) =>
            {
                parts.checkpoints.on_accepted(connection, peer);
                parts.effects.send(connection, Vec::new());
            }
            Input::Frame { connection, bytes }
                if let Some(key) = parts.checkpoints.key_of(connection) =>
            {
                // A relay whose own disks may be old vouches for nothing.
                let may_answer =
                    parts.rollback.is_serving() && parts.settings.directory.is_registrars_key(&key);
                if let Some(advance) = codec::decode(&bytes).ok().filter(|_| may_answer) {
                    let held = parts.checkpoints.advance(key, advance);
                    parts.effects.send(connection, codec::encode(&held));
                } else {
                    parts.checkpoints.on_closed(connection);
                    parts.effects.close(connection);
                }
            }
            Input::Closed { connection } if parts.checkpoints.key_of(connection).is_some() => {
                parts.checkpoints.on_closed(connection)
            }
            other => return Some(other),
        }
        None
    }
}
