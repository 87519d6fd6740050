//! Keeps inputs from the rest of the relay while its disks are old, or may be (R24).

use tallyfern_channel::Violation;
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::{ConnectionId, RelayId};

use super::{Relay, speaker};
use crate::io::{Input, Node};
use crate::parts::Parts;

impl Relay {
    /// Takes the inputs that must not reach the rest of the relay, and hands back the others.
    pub(super) fn screen(&mut self, input: Input) -> Option<Input> {
        match &input {
            Input::Accepted { connection, peer, hello }
                if self.parts.settings.directory.relay_with_key(peer).is_none()
                    && self.parts.refuse_phone().turn_away(*connection, *peer, hello) =>
            {
                return None;
            }
            Input::Dialled { connection, node: Node::Tower(_) } => {
                self.parts.rollback.expect_greeting(*connection);
            }
            Input::Frame { connection, bytes } => {
                if let Some(phone) = self.parts.rollback.take_caller(*connection) {
                    self.parts.refuse_phone().answer_caller(*connection, phone, bytes);
                    return None;
                } else if self.parts.rollback.take_greeting(*connection) {
                    for link in self.parts.check_witnesses().on_towers_greeting(*connection, bytes)
                    {
                        self.hang_up(link);
                    }
                    return None;
                }
            }
            Input::Closed { connection } => self.parts.rollback.on_closed(*connection),
            _ => {}
        }
        Some(input)
    }

    pub(super) fn screen_peer_message(
        &mut self,
        (relay, connection): (RelayId, ConnectionId),
        message: ToPeer,
    ) -> Result<(), Violation> {
        match message {
            ToPeer::Witness(edition, secrets) => self.parts.check_witnesses().on_peers_greeting(
                (relay, connection),
                edition,
                &secrets,
            ),
            message if self.parts.rollback.is_old() => {
                self.parts.settle_abandoned().answer_peer_when_old(relay, message);
                Ok(())
            }
            message if !self.parts.rollback.is_serving() => {
                self.parts.rollback.put_off((relay, connection), message)
            }
            message => self.on_peer_message(relay, message),
        }
    }

    /// The start of every turn.
    pub(super) fn review_standing(&mut self) {
        if !self.is_ready() {
            return;
        }
        self.parts.rollback.on_tip(self.parts.chain.height());
        self.serve_if_due();
        for hello in self.parts.rollback.take_due_hellos(&mut self.parts.effects) {
            speaker::hear(hello.connection(), || self.handle(self.parts.context.now_ms, hello));
        }
        self.parts.check_witnesses().hand_out_edition();
    }

    pub fn awaits_witnesses(&self) -> bool {
        self.parts.rollback.is_unconfirmed()
    }

    /// The operator says that the disks are the latest, as the witnesses have lost theirs.
    pub fn take_operators_word(&mut self) {
        self.parts.rollback.take_operators_word();
    }

    /// Takes up what has waited for the witnesses, once they have answered.
    fn serve_if_due(&mut self) {
        let Parts { rollback, settings, context, effects, payments, .. } = &mut self.parts;
        let holds_any = || payments.has_any();
        let Some(put_off) = rollback.end_wait_if_due(settings, holds_any, context.now_ms, effects)
        else {
            return;
        };
        self.end_outage();
        // Their commitments have been held back.
        for tag in Vec::from_iter(self.parts.channels.unsettled()) {
            self.parts.closes.resolve_again(tag, &self.parts.channels);
        }
        for (link, messages) in put_off {
            if self.parts.peers.link_to(link.0) == Some(Some(link.1))
                && let Err(violation) =
                    messages.into_iter().try_for_each(|it| self.on_peer_message(link.0, it))
            {
                self.expel(link.1, violation);
            }
        }
    }
}
