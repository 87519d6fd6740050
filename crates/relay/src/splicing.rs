//! Bringing a phone's channel to rest for a splice or a friendly close, and the old channel's end.

use std::collections::BTreeSet;

use tallyfern_channel::tx::Farewell;
use tallyfern_channel::{Violation, require};
use tallyfern_wire::crypto::{Signature, VerifyKey};
use tallyfern_wire::deadlines::BURIED_BLOCKS;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::{Amount, ConnectionId, Height, PaymentHash, PhoneId, RevocationSecret, Tag};

use crate::Relay;
use crate::blocks::Due;
use crate::channels::{Party, Phase};
use crate::closing::Settled;
use crate::funding::Unconfirmed;
use crate::relay::Timer;
use crate::sessions::Stage;

/// Coins come free at the next block or two.
const RETRY_MS: u64 = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Splice {
    NotBefore(u64),
    /// No release or offer goes ahead, so that the channel comes to rest.
    Wanted,
    /// Nothing is proposed.
    Invited,
}

impl Relay {
    pub(crate) fn can_splice(&self, tag: &Tag) -> bool {
        self.channels.get(tag).is_some_and(|it| matches!(it.phase, Phase::Open | Phase::Splicing))
    }

    pub(crate) fn put_splice_off(&mut self, connection: ConnectionId) {
        self.session(connection).splice = Splice::NotBefore(self.now_ms + RETRY_MS);
    }

    pub(crate) fn consider_splice(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        let Some(tag) =
            session.tag.filter(|tag| session.stage == Stage::Ready && self.can_splice(tag))
        else {
            return;
        };
        let Splice::NotBefore(at_ms) = session.splice else { return };
        // The phone has lost the relay's signatures, or has seen a conflict that came before the
        // relay watched. Only another attempt can free the channel.
        let is_given_up =
            |it: &Unconfirmed| it.tx.is_none() || (session.wants_splice && !it.is_in_a_block());
        let is_wanted = match self.open_channel(&tag) {
            Some(_) => session.wants_splice || self.wanted_room(connection).is_some(),
            None => self
                .splices_of(session.phone, tag)
                .all(|it| self.funding(&it).is_some_and(is_given_up)),
        };
        if is_wanted && self.is_due(at_ms, Timer::Session(connection)) {
            self.session(connection).splice = Splice::Wanted;
        }
    }

    pub(crate) fn invite_to_splice(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        let record =
            session.tag.filter(|tag| self.can_splice(tag)).and_then(|tag| self.channels.get(&tag));
        if record.is_some_and(|it| it.channel.is_at_rest())
            && (session.splice == Splice::Wanted || self.tops_up_ahead(connection))
            && !self.gathers_urgent_letter(connection)
        {
            self.session(connection).splice = Splice::Invited;
            self.session(connection).tell(&ToPhone::Invitation);
        }
    }

    /// Saves a round trip. The phone knows its link, and so whether what fits is to be paid first.
    pub(crate) fn invite_in_greeting(&mut self, connection: ConnectionId) {
        let session = &self.sessions[&connection];
        let channel = session.tag.and_then(|tag| self.open_channel(&tag));
        let Some(channel) = channel.filter(|it| it.is_at_rest()) else { return };
        let room = channel.state().balances.host;
        let has_urgent = || {
            (self.mail.of(session.phone).map(|mail| mail.letter.face))
                .any(|face| face.amount <= room && self.cannot_await_top_up(face))
        };
        let is_wanted = match session.letters.blocked {
            Some(_) => !has_urgent() && self.wanted_room(connection).is_some(),
            None => self.may_renew(connection) && !self.is_unfunded(&channel.terms().tag()),
        };
        if is_wanted {
            self.session(connection).splice = Splice::Invited;
            self.session(connection).tell(&ToPhone::Invitation);
        }
    }

    /// The phone has answered its greeting, and that with no `Request`.
    pub(crate) fn end_greetings_invitation(&mut self, connection: ConnectionId) {
        let session = self.session(connection);
        if session.stage != Stage::Ready
            && session.splice == Splice::Invited
            && session.offered.is_none()
        {
            session.splice = Splice::NotBefore(0);
            session.letters.look_again();
        }
    }

    /// Only when nothing else is to be done, and not again after a refusal.
    fn tops_up_ahead(&self, connection: ConnectionId) -> bool {
        let session = &self.sessions[&connection];
        let is_open = |tag: Tag| self.open_channel(&tag).is_some() && !self.is_unfunded(&tag);
        (session.stage == Stage::Ready && session.splice == Splice::NotBefore(0))
            && session.letters.shown.is_empty()
            && session.place.is_none()
            && (self.room_ahead(connection).is_some()
                || (session.letters.shown.has_claimed() && self.may_renew(connection)))
            && session.tag.is_some_and(is_open)
    }

    /// The signed splices of `old` that may yet confirm.
    pub(crate) fn splices_of(&self, phone: PhoneId, old: Tag) -> impl Iterator<Item = Tag> {
        self.attempts_of(phone)
            .filter(move |(_, it)| it.replaces == Some(old) && it.can_confirm(self.height()))
            .map(|(tag, _)| tag)
    }

    /// The room of a top-up that was cut short, while letters still need it. None is shown or
    /// released until the channel is free again.
    pub(crate) fn room_of_lost_top_up(&self, phone: PhoneId, old: Tag) -> Option<Amount> {
        let room = |tag| Some(self.channels.get(&tag)?.channel.state().balances.host);
        let (now, signed) = (room(old)?, self.splices_of(phone, old).filter_map(room).max()?);
        let is_needed = signed > now && self.waiting_for(phone) > now;
        (is_needed && self.can_spare(signed - now)).then_some(signed)
    }

    /// R12: once every splice has met a conflicting spend, the old channel goes on.
    pub(crate) fn resume_unspliced(&mut self, old: Tag) {
        let frozen =
            self.channels.get(&old).filter(|record| matches!(record.phase, Phase::Splicing));
        let Some(Party::Phone { id, .. }) = frozen.map(|record| record.party) else { return };
        if self.splices_of(id, old).next().is_none() && !self.has_closed_splice(id, old) {
            self.channels.set_phase(old, Phase::Open);
            self.close_earlier_channels(id);
        }
        // The phone learns the channel's standing when it connects.
        self.sessions
            .connection_of(&id)
            .into_iter()
            .for_each(|connection| self.hang_up(connection));
    }

    fn holds_only_in(&self, one: Tag, other: Tag) -> Vec<PaymentHash> {
        let holds = |tag| {
            let states =
                self.channels.get(&tag).into_iter().flat_map(|it| it.channel.live_states());
            BTreeSet::from_iter(states.flat_map(|live| &live.state.locks).map(|lock| lock.hash))
        };
        holds(one).difference(&holds(other)).copied().collect()
    }

    /// Whether the old channel has ended a hold since the splice was signed. Its record may be gone.
    pub(crate) fn is_outdated_splice(&self, old: Tag, new: Tag) -> bool {
        self.channels.get(&old).is_some() && !self.holds_only_in(new, old).is_empty()
    }

    pub(crate) fn on_spliced(&mut self, old: Tag, new: Tag) {
        // R2: a splice that had lost lacks the holds that came after it.
        for hash in self.holds_only_in(old, new) {
            self.on_hold_fate(old, hash, Settled::Absent);
        }
        // Those whose refund the phone has yet to show go along with those that are held.
        for hash in self.payments_in(old).map(|it| it.face.hash).collect::<Vec<_>>() {
            self.payments.move_to_channel(&hash, new);
        }
        let Some(record) = self.channels.get(&old).filter(|it| matches!(it.phase, Phase::Splicing))
        else {
            return;
        };
        let secret = record.channel.last_secret();
        let party = self.enter_phase(old, Phase::Replaced { phone_has_left: false });
        if let Party::Phone { id, .. } = party
            && let Some(session) = self.touch(&id).filter(|session| session.tag == Some(old))
        {
            session.tell(&ToPhone::LastSecret(secret));
        }
    }

    pub(crate) fn on_last_secret(
        &mut self,
        tag: Option<Tag>,
        secret: RevocationSecret,
    ) -> Result<(), Violation> {
        let replaced = tag.filter(|tag| self.is_replaced(tag));
        replaced.map_or(Ok(()), |tag| self.channels.update(&tag).take_last_secret(secret))
    }

    /// The phone needs nothing more of its spliced channels that were signed by this height.
    pub(crate) fn leave_replaced(&mut self, phone: PhoneId, signed_by: Height) {
        let is_old = |tag: &Tag| self.seen_channel(tag).signed_at <= signed_by;
        for old in self.channels.replaced(phone).filter(is_old).collect::<Vec<_>>() {
            self.enter_phase(old, Phase::Replaced { phone_has_left: true });
        }
    }

    pub(crate) fn is_replaced(&self, tag: &Tag) -> bool {
        self.channels.get(tag).is_some_and(|it| matches!(it.phase, Phase::Replaced { .. }))
    }

    pub(crate) fn take_up_replaced(&mut self, tag: Tag) {
        if let Phase::Replaced { phone_has_left: true } = self.seen_channel(&tag).phase {
            self.chain.due.insert((self.height() + BURIED_BLOCKS, Due::Replaced(tag)));
        }
    }

    pub(crate) fn on_replaced_due(&mut self, tag: Tag) {
        if self.is_replaced(&tag) {
            self.delete_channel(tag);
        }
    }

    /// A phone with holds, or in mid-update, gets no answer, and asks again when it is at rest.
    pub(crate) fn on_leave(
        &mut self,
        connection: ConnectionId,
        payout: VerifyKey,
    ) -> Result<(), Violation> {
        require(payout.point().is_some(), "a payout key is not valid")?;
        self.end_greetings_invitation(connection);
        let tag = self
            .session(connection)
            .tag
            .filter(|_| self.session(connection).splice != Splice::Invited);
        if let Some(tag) = tag.filter(|tag| self.can_part(tag)) {
            self.close_as_friends(tag, payout, None);
        }
        Ok(())
    }

    pub(crate) fn can_part(&self, tag: &Tag) -> bool {
        self.open_channel(tag).is_some_and(|it| it.is_at_rest() && it.state().locks.is_empty())
    }

    /// The host's signature on a friendly close that it has agreed to, while that can still confirm.
    pub(crate) fn farewell(&self, tag: &Tag) -> Option<(VerifyKey, Signature)> {
        let (payout, channel) = (self.agreed_payout(tag)?, &self.channels.get(tag)?.channel);
        let farewell = Farewell::new(channel.terms(), channel.state(), &payout)?;
        Some((payout, channel.keys().signer().sign(farewell.digest())))
    }
}
