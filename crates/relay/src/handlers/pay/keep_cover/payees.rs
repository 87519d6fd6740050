//! What the cover makes of a payee's own channel: the room that she has, or the opening that she lacks.

use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::{Amount, PhoneId, Tag};

use crate::borrows::KeepCoverHandler;
use crate::parts::mail::Lodging;

/// Each takes a few reads from the disk.
const PLACED_PER_BLOCK: usize = 2000;

impl KeepCoverHandler<'_> {
    /// Counts the payee's room for her letters, in place of coins.
    pub(super) fn place(&mut self, payee: PhoneId) {
        self.mail.place(payee, self.lodging(payee), self.settings.id);
    }

    /// 0.9.0 saved payments against room, so a relay may lack the coins for them.
    pub(super) fn place_letters_of_earlier_releases(&mut self) {
        let (payees, is_tight) = (self.mail.take_unplaced(PLACED_PER_BLOCK), self.cover().is_tight());
        for &payee in &payees {
            if is_tight || self.needs_opening(payee) {
                self.place(payee);
            }
        }
        (!payees.is_empty()).then(|| self.read_cover());
    }

    /// For a payee that has just got a letter. No relay knew that she has no channel when it saved that.
    pub(super) fn keep_opening_for(&mut self, payee: PhoneId) {
        if self.mail.count_for(&payee) == 1 && self.needs_opening(payee) {
            self.mail.places_mut().want_opening(payee);
            self.keep_openings();
        }
    }

    pub(super) fn keep_openings(&mut self) {
        while self.mail.places().openings()[1] > 0
            && let Some(cover) = self.cover().with_opening()
        {
            self.mail.places_mut().keep_opening();
            self.promise(cover);
        }
    }

    fn lodging(&self, payee: PhoneId) -> Lodging {
        Lodging {
            room: self.room_of(payee),
            needs_opening: self.needs_opening(payee),
            is_paying_out: self.channels.paying_out(payee, self.recent).next().is_some(),
        }
    }

    fn needs_opening(&self, payee: PhoneId) -> bool {
        self.funded_channel(payee).is_none() && self.settings.own_status() == RelayStatus::Serving
    }

    /// A funding counts from the block in which it takes the relay's coins.
    fn funded_channel(&self, payee: PhoneId) -> Option<Tag> {
        let confirmed = self.channels.attempts_of(payee).find(|(_, it)| it.is_in_a_block());
        confirmed.map(|(tag, _)| tag).or_else(|| self.channels.current(&payee))
    }

    /// For the letters that wait.
    fn room_of(&self, payee: PhoneId) -> Amount {
        let Some(record) = self.funded_channel(payee).and_then(|it| self.channels.get(&it)) else {
            return 0;
        };
        let state = record.channel.newest_state();
        let claims = state
            .claims
            .iter()
            .filter(|_| !self.mail.is_revealed(record.channel.terms().tag(), state));
        state.balances.host + claims.map(|it| it.amount).sum::<Amount>()
    }
}
