//! What the cover makes of a payee's own channel: the room that she has, or the opening that she lacks.
//!
//! A close locks room for a penalty window, and coins it does not. So her room counts only once a
//! top-up has given it, or if a payment to her would otherwise be rejected.

use tallyfern_channel::State;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::payment::{Face, Notice};
use tallyfern_wire::{Amount, PhoneId, RelayId, Tag};

use super::Fit;
use crate::borrows::KeepCoverHandler;
use crate::parts::mail::Lodging;
use crate::plan::Cover;

/// Each takes a few reads from the disk.
const PLACED_PER_BLOCK: usize = 2000;

impl KeepCoverHandler<'_> {
    /// Counts the payee's room for her letters, in place of coins.
    pub(super) fn place(&mut self, payee: PhoneId) {
        self.mail.place(payee, self.lodging(payee), self.settings.id);
    }

    /// For a payment between two of this relay's phones, which is admitted if it fits now.
    pub fn fit_own(&mut self, face: Face, notice: &Notice) -> Fit {
        let (amount, is_usual) = (face.amount, face.amount <= self.settings.max_room);
        let in_coins = |it: Cover| Some(it.with_own(amount)).filter(Cover::is_covered);
        let fit = if is_usual { self.fit(in_coins) } else { Fit::Never };
        let may_earmark = matches!(fit, Fit::Never) && self.mail.places().may_earmark();
        let Some(payee) = may_earmark.then(|| self.payee_in(notice, face)).flatten() else {
            return fit;
        };
        let room = self.unplaced_room(payee).min(amount);
        let fit = match room {
            _ if room == amount => Fit::Now(self.cover().with_own(amount).with_placed(room)),
            1.. if is_usual => self.fit(|it| in_coins(it.with_placed(room))),
            _ => Fit::Never,
        };
        if let Fit::Now(_) = fit {
            self.mail.places_mut().earmark((payee, face.hash), room);
        }
        fit
    }

    /// For a peer's draw that no coins are free for. The peer could spend its credit on any payee, so
    /// her room counts only for her letters that have come, and that frees their coins.
    pub(super) fn fit_by_room(&mut self, relay: RelayId, payee: PhoneId, draw: Credit) -> Fit {
        if self.unplaced_room(payee) < draw.sum {
            return Fit::Never;
        } else if self.mail.unrevealed_for(payee) > self.mail.places().of(payee).room {
            self.place(payee);
            self.read_cover();
        }
        let cover = self.cover();
        // The draws ahead of it may be letters for her in a moment.
        let may_wait = self.mail.grants().of(relay).drawn().sum >= draw.sum;
        match self.fit_inflow(relay, |it| it.with_draw(draw), cover) {
            Fit::Never if may_wait && self.unplaced_room(payee) >= draw.sum => Fit::Soon,
            fit => fit,
        }
    }

    /// Whether the payee has the room for a payment over `max_room`, beside the peer's others.
    pub(super) fn has_room_for_large(
        &self,
        relay: RelayId,
        payee: PhoneId,
        amount: Amount,
    ) -> bool {
        let letters = self.mail.of(payee).filter(|it| it.is_waiting() && it.origin == relay);
        let letters = letters.filter(|it| it.is_covered()).map(|it| it.letter.face.amount);
        let drawn = self.mail.grants().of(relay).drawn();
        let large =
            letters.chain([drawn.largest.min(drawn.sum)]).filter(|&it| it > self.settings.max_room);
        large.fold(amount, Amount::saturating_add) <= self.room_of(payee)
    }

    pub(super) fn payee_in(&self, notice: &Notice, face: Face) -> Option<PhoneId> {
        notice.open_for(&self.settings.link_keys, face).map(|(payee, _)| payee)
    }

    fn unplaced_room(&self, payee: PhoneId) -> Amount {
        self.room_of(payee).saturating_sub(self.mail.places().of(payee).room)
    }

    pub(super) fn drop_stale_earmarks(&mut self) {
        for (name, _) in Vec::from_iter(self.position().stale_earmarks()) {
            self.mail.places_mut().drop_earmark(name);
        }
    }

    /// 0.9.0 saved payments against room, so a relay may lack the coins for them.
    pub(super) fn place_letters_of_earlier_releases(&mut self) {
        let (payees, is_tight) =
            (self.mail.take_unplaced(PLACED_PER_BLOCK), self.cover().is_tight());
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

    /// For the letters that wait. An update that she has yet to sign can lower it, and not raise it.
    fn room_of(&self, payee: PhoneId) -> Amount {
        let Some(record) = self.funded_channel(payee).and_then(|it| self.channels.get(&it)) else {
            return 0;
        };
        let room_in = |state: &State| {
            let is_revealed = self.mail.is_revealed(record.channel.terms().tag(), state);
            let claims = state.claims.iter().filter(|_| !is_revealed);
            state.balances.host + claims.map(|it| it.amount).sum::<Amount>()
        };
        room_in(record.channel.state()).min(room_in(record.channel.newest_state()))
    }
}
