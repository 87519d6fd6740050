//! Routes the registrar's link, and the requests for channels that may have to wait for it.

use tallyfern_channel::Violation;
use tallyfern_wire::ConnectionId;
use tallyfern_wire::channel::Step;
use tallyfern_wire::pass::PASS_LINK_HELLO;

use super::{Relay, speaker};
use crate::io::Input;
use crate::parts::registrar::ChannelRequest;

impl Relay {
    /// Takes the inputs of the registrar's link, and hands back the others.
    pub(super) fn screen_registrar(&mut self, input: Input) -> Option<Input> {
        let parts = &mut self.parts;
        match input {
            Input::Accepted { connection, peer, ref hello }
                if hello == PASS_LINK_HELLO
                    && parts.settings.directory.is_registrars_key(&peer) =>
            {
                parts.keep_passes().on_accepted(connection, peer)
            }
            Input::Frame { connection, bytes } if parts.registrar.key_of(connection).is_some() => {
                if let Err(violation) = parts.keep_passes().on_frame(connection, &bytes) {
                    tracing::debug!(%violation, "the registrar's link is ended");
                    parts.registrar.on_closed(connection);
                    parts.effects.close(connection);
                }
            }
            Input::Closed { connection } if parts.registrar.key_of(connection).is_some() => {
                parts.registrar.on_closed(connection)
            }
            other => return Some(other),
        }
        None
    }

    pub(super) fn on_channel_request(&mut self, request: ChannelRequest) -> Result<(), Violation> {
        let request = self.parts.keep_passes().hold_request(request);
        request.map_or(Ok(()), |it| self.parts.open_channel().on_phone_request(it))
    }

    /// The phone has read its greeting, and so its pass.
    pub(super) fn on_phone_ready(&mut self, connection: ConnectionId) {
        self.parts.sessions[&connection].on_ready(self.parts.context.now_ms);
        self.parts.keep_passes().on_answer(connection);
    }

    /// Its pass comes first, as the step may save payments.
    pub(super) fn on_phone_step(
        &mut self,
        connection: ConnectionId,
        step: Step,
    ) -> Result<(), Violation> {
        self.parts.keep_passes().on_step(connection, step.state);
        self.parts.keep_passes().judge_proposed(connection);
        self.parts.update_channel().on_phone_step(connection, step)
    }

    /// Takes up the requests that wait no longer.
    pub(super) fn resume_channel_requests(&mut self) {
        while let Some(request) = self.parts.registrar.next_due(&mut self.parts.effects) {
            let connection = request.connection;
            speaker::hear(Some(connection), || {
                if self.parts.sessions.touch(connection).is_some()
                    && let Err(violation) = self.parts.open_channel().on_phone_request(request)
                {
                    self.expel(connection, violation);
                }
            });
        }
    }

    /// For each directory that the relay runs on.
    pub(super) fn review_census(&mut self) {
        if self.parts.settings.directory.pass_rules().is_none() {
            self.parts.members.passes_mut().forget_census();
        }
    }
}
