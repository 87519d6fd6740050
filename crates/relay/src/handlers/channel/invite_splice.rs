//! Bringing a phone's channel to rest, and inviting the phone to splice it.

use tallyfern_channel::Channel;
use tallyfern_wire::tower::Fill;
use tallyfern_wire::{ConnectionId, Tag, TowerId};

use crate::borrows::InviteSpliceHandler;
use crate::effects::Timer;
use crate::parts::channels::Unconfirmed;
use crate::parts::sessions::Splice;

impl InviteSpliceHandler<'_> {
    pub fn on_filled(&mut self, tower: TowerId, tag: Tag, fill: Fill) {
        let group = self.settings.directory.tower(tower).map(|it| it.group);
        let phone = self.channels.phone_of(&tag).filter(|_| self.channels.open(&tag).is_some());
        if let Some((phone, group)) = phone.zip(group) {
            self.sessions.note_fill(phone, tag, ((group, tower), fill));
        }
    }

    pub fn consider_splice(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        let Some(tag) =
            session.tag().filter(|tag| session.is_ready() && self.channels.can_splice(tag))
        else {
            return;
        };
        let Splice::NotBefore(at_ms) = session.splice() else { return };
        // Its releases must go ahead, or it could not be backed.
        if self.channels.open(&tag).is_some_and(Channel::has_blank_draft) {
            return;
        }
        // The phone has lost the relay's signatures, or has seen a conflict that came before the
        // relay watched. Only another attempt can free the channel.
        let is_given_up =
            |it: &Unconfirmed| it.tx.is_none() || (session.wants_splice() && !it.is_in_a_block());
        let is_wanted = match self.channels.open(&tag) {
            Some(_) => {
                session.wants_splice()
                    || self.room().wanted_room(connection).is_some()
                    || self.room().renews_filled(connection)
            }
            None => self
                .channels
                .splices_of(session.phone(), tag, self.chain)
                .all(|it| self.channels.funding(&it).is_some_and(is_given_up)),
        };
        if is_wanted && self.effects.is_due(at_ms, Timer::Session(connection)) {
            self.sessions[&connection].prepare_splice();
        }
    }

    pub fn invite_to_splice(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        let record = session
            .tag()
            .filter(|tag| self.channels.can_splice(tag))
            .and_then(|tag| self.channels.get(&tag));
        // The phone's request can come with its last revocation, which saves a round trip.
        let lacks_only_revocation = |channel: &Channel| {
            channel.draft_base().is_some_and(|it| it.claims.is_empty())
                && session.letters().nearest_ready().is_none()
        };
        let is_due = |channel: &Channel| match session.splice() {
            Splice::Wanted => channel.is_at_rest() || lacks_only_revocation(channel),
            _ => channel.is_at_rest() && self.tops_up_ahead(connection),
        };
        if record.is_some_and(|it| is_due(&it.channel))
            && !self.sessions[&connection].letters().gathers_urgent_letter(
                self.chain,
                self.mail.mailbox(session.phone()),
                self.settings,
                self.context.now_ms,
            )
        {
            if self.room().may_renew_worn(connection) || self.room().renews_filled(connection) {
                self.liquidity
                    .note_renewal(self.chain.height(), self.settings.directory.relays.len());
            }
            self.sessions[&connection].invite();
        }
    }

    /// Saves a round trip. The phone knows its link, and so whether what fits is to be paid first.
    pub fn invite_in_greeting(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        let channel = session.tag().and_then(|tag| self.channels.open(&tag));
        let Some(channel) = channel.filter(|it| it.is_at_rest()) else { return };
        let room = channel.state().balances.host;
        let has_urgent = || {
            (self.mail.of(session.phone()).map(|mail| mail.letter.face)).any(|face| {
                face.amount <= room && self.chain.cannot_await_top_up(face, self.settings)
            })
        };
        let is_wanted = match session.letters().blocked() {
            Some(_) => !has_urgent() && self.room().wanted_room(connection).is_some(),
            None => {
                self.room().may_renew(connection)
                    && !self.channels.is_unfunded(&channel.terms().tag(), self.recent)
            }
        };
        if is_wanted {
            self.sessions[&connection].invite();
        }
    }

    /// Only when nothing else is to be done, and not again after a refusal.
    fn tops_up_ahead(&self, connection: ConnectionId) -> bool {
        let session = &self.sessions[&connection];
        let is_open = |tag: Tag| {
            self.channels.open(&tag).is_some() && !self.channels.is_unfunded(&tag, self.recent)
        };
        (session.is_ready() && session.splice() == Splice::NotBefore(0))
            && session.shown().is_empty()
            && !self.pace.is_waiting(connection)
            && (self.room().room_ahead(connection).is_some()
                || (session.shown().has_claimed() && self.room().may_renew(connection))
                || self.room().may_renew_worn(connection))
            && session.tag().is_some_and(is_open)
    }
}
