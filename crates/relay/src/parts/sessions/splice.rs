//! A session's way to a new channel or a splice: the invitation, and the relay's offer.

use tallyfern_wire::Tag;
use tallyfern_wire::limits::SLOW_LINK_MS;
use tallyfern_wire::phone::ToPhone;
use tallyfern_wire::tower::{Fill, Ticket};

use super::Session;
use crate::parts::channels::Offered;
use crate::timing::SPLICE_RETRY_MS;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Splice {
    NotBefore(u64),
    /// No release or offer goes ahead, so that the channel comes to rest.
    Wanted,
    /// Nothing is proposed.
    Invited,
}

impl Session {
    pub fn splice(&self) -> Splice {
        self.splice
    }

    /// On a slow link it does, unless the letters that fit have just waited for one splice.
    pub fn splices_first(&self, is_room_unused: bool) -> bool {
        self.presence.round_trip_ms() >= SLOW_LINK_MS && !(self.has_switched && is_room_unused)
    }

    pub fn wants_splice(&self) -> bool {
        self.wants_splice
    }

    pub fn on_splice_asked(&mut self) {
        self.wants_splice = true;
    }

    /// Lets the channel come to rest, so that it can be spliced.
    pub fn prepare_splice(&mut self) {
        self.splice = Splice::Wanted;
    }

    pub fn invite(&mut self) {
        self.splice = Splice::Invited;
        self.tell(&ToPhone::Invitation);
    }

    /// The relay has answered the phone's request for a channel or a splice.
    pub fn offer(&mut self, offered: Offered, ticket: Ticket) {
        self.offered = Some(Box::new(offered));
        self.pages.on_offered(ticket);
    }

    pub fn offer_lapses_at_ms(&self) -> Option<u64> {
        self.offered.as_ref().map(|offered| offered.until_ms)
    }

    /// The caller frees its coins, or funds it.
    pub fn take_offer(&mut self) -> Option<Box<Offered>> {
        self.offered.take()
    }

    /// The relay has signed a new channel, which is no splice.
    pub fn on_channel_signed(&mut self, tag: Tag) {
        self.tag = Some(tag);
        self.agenda.forget_last_channels_states();
    }

    pub fn put_splice_off(&mut self, now_ms: u64) {
        self.splice = Splice::NotBefore(now_ms + SPLICE_RETRY_MS);
    }

    /// Whether no splice is under way, or must come first.
    pub fn may_start_claims(&self) -> bool {
        matches!(self.splice, Splice::NotBefore(_)) && !self.must_renew()
    }

    /// Whether its towers will soon be full, unless its channel is spliced.
    pub fn should_renew(&self) -> bool {
        self.fill.is_some()
    }

    /// Whether they have room left for little more than that splice.
    pub fn must_renew(&self) -> bool {
        self.fill == Some(Fill::SevenEighths)
    }

    /// The phone has answered its greeting, and that with no `Request`.
    pub fn end_greetings_invitation(&mut self) {
        if !self.is_ready() && self.splice == Splice::Invited && self.offered.is_none() {
            self.splice = Splice::NotBefore(0);
            self.letters.look_again();
        }
    }
}
