//! What each payee's letters have in place of coins, or need beside them: her room, and a channel.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_replica::StateView;
use tallyfern_wire::{Amount, PaymentHash, PhoneId, RelayId};

use super::{Mail, Mailboxes, summand};
use crate::store::{LoadError, Prefix, Table, stored};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The part of her room that counts in place of coins.
    pub room: Amount,
    /// What counted, and has gone into a close or onto a trunk. Until it is back she waits, and
    /// takes no coins that others were promised.
    pub lost: Amount,
    pub opening: Opening,
}

/// The cost of a channel, for a payee that has none.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum Opening {
    #[default]
    Needless,
    Wanted,
    Kept,
}

/// What a payee's fundings give her letters.
#[derive(Clone, Copy)]
pub(crate) struct Lodging {
    pub room: Amount,
    pub needs_opening: bool,
    /// A closed channel has yet to give its room back.
    pub is_paying_out: bool,
}

/// Each reading of the cover looks at all of them.
const MOST_EARMARKS: usize = 4096;

pub(crate) struct Places {
    table: Table<PhoneId, Place>,
    /// The room that counts for payments of the relay's own phones that have no letters yet.
    earmarks: Table<(PhoneId, PaymentHash), Amount>,
    room: Amount,
    lost: Amount,
    kept_openings: u64,
    wanted_openings: BTreeSet<PhoneId>,
}

stored!(Places: table, earmarks);

impl Places {
    pub(super) fn load(state: &StateView) -> Result<Self, LoadError> {
        let table = Table::<PhoneId, Place>::load(state, Prefix::Places)?;
        let all = Vec::from_iter(table.iter().map(|(&payee, &place)| (payee, place)));
        let earmarks = Table::load(state, Prefix::Earmarks)?;
        let mut places = Self {
            table,
            earmarks,
            room: 0,
            lost: 0,
            kept_openings: 0,
            wanted_openings: BTreeSet::new(),
        };
        all.into_iter().for_each(|(payee, place)| places.count(payee, Place::default(), place));
        Ok(places)
    }

    pub fn of(&self, payee: PhoneId) -> Place {
        self.table.get(&payee).copied().unwrap_or_default()
    }

    /// No coins are set aside for so much.
    pub fn placed(&self) -> Amount {
        self.room + self.lost
    }

    pub fn lost(&self) -> Amount {
        self.lost
    }

    /// Those that coins are kept for, and the others.
    pub fn openings(&self) -> [u64; 2] {
        [self.kept_openings, self.wanted_openings.len() as u64]
    }

    pub fn want_opening(&mut self, payee: PhoneId) {
        if self.of(payee).opening == Opening::Needless {
            self.change(payee, |it| it.opening = Opening::Wanted);
        }
    }

    /// For coins that are free.
    pub fn keep_opening(&mut self) {
        if let Some(&payee) = self.wanted_openings.first() {
            self.change(payee, |it| it.opening = Opening::Kept);
        }
    }

    pub fn may_earmark(&self) -> bool {
        self.earmarks.len() < MOST_EARMARKS
    }

    /// For room that counts for nothing yet.
    pub fn earmark(&mut self, name @ (payee, _): (PhoneId, PaymentHash), room: Amount) {
        self.drop_earmark(name);
        self.earmarks.insert(name, room);
        self.change(payee, |it| it.room += room);
    }

    pub fn earmarks(&self) -> impl Iterator<Item = ((PhoneId, PaymentHash), Amount)> {
        self.earmarks.iter().map(|(&name, &room)| (name, room))
    }

    /// The room now counts for the payment's letter.
    pub fn on_letter(&mut self, name: (PhoneId, PaymentHash)) {
        self.earmarks.remove(&name);
    }

    /// For a payment that will have no letter.
    pub fn drop_earmark(&mut self, name @ (payee, _): (PhoneId, PaymentHash)) {
        if let Some(room) = self.earmarks.remove(&name) {
            self.change(payee, |it| it.take(room));
        }
    }

    fn earmarked_for(&self, payee: PhoneId) -> Amount {
        let [first, last] = [0, 0xff].map(|byte| (payee, PaymentHash([byte; 32])));
        self.earmarks.range(first..=last).sum()
    }

    fn count(&mut self, payee: PhoneId, old: Place, new: Place) {
        let kept = |it: Place| u64::from(it.opening == Opening::Kept);
        self.room = self.room - old.room + new.room;
        self.lost = self.lost - old.lost + new.lost;
        self.kept_openings = self.kept_openings - kept(old) + kept(new);
        match new.opening {
            Opening::Wanted => self.wanted_openings.insert(payee),
            _ => self.wanted_openings.remove(&payee),
        };
    }

    fn change(&mut self, payee: PhoneId, change: impl FnOnce(&mut Place)) {
        let (old, mut new) = (self.of(payee), self.of(payee));
        change(&mut new);
        if new != old {
            self.count(payee, old, new);
            match new == Place::default() {
                true => drop(self.table.remove(&payee)),
                false => self.table.insert(payee, new),
            }
        }
    }

    /// Whichever letter has gone may have taken her room, so the rest then need no more coins than before.
    pub(super) fn on_letter_gone(&mut self, mail: &Mail) {
        let amount = summand(mail.letter.face);
        if mail.is_covered() {
            self.change(mail.payee, |it| it.take(amount));
        } else if mail.preimage.is_some() {
            // It leaves no coins behind, and its money is on a trunk.
            self.change(mail.payee, |it| {
                let taken = amount.min(it.room);
                (it.room, it.lost) = (it.room - taken, it.lost + taken);
            });
        }
    }
}

impl Place {
    fn take(&mut self, amount: Amount) {
        self.lost = self.lost.saturating_sub(amount.saturating_sub(self.room));
        self.room = self.room.saturating_sub(amount);
    }
}

impl Mailboxes {
    pub fn places(&self) -> &Places {
        &self.places
    }

    pub fn places_mut(&mut self) -> &mut Places {
        &mut self.places
    }

    /// Whether the payee has letters, or may have accepted a sale.
    pub fn has_promised(&self, payee: PhoneId) -> bool {
        self.has_any_for(&payee) || self.floats.has_any_for(payee)
    }

    pub fn forget_needless_opening(&mut self, payee: PhoneId) {
        if !self.has_promised(payee) {
            self.places.change(payee, |it| it.opening = Opening::Needless);
        }
    }

    /// Counts a payee's room for the letters that wait. The relay covers all letters of its `own` phones.
    pub fn place(&mut self, payee: PhoneId, lodging: Lodging, own: RelayId) {
        let of_0_9 = self.of(payee).filter(|it| it.origin == own && !it.is_covered());
        Vec::from_iter(of_0_9.map(Mail::key)).into_iter().for_each(|it| self.set_covered(it, true));
        let covered = self.of(payee).filter(|it| it.is_waiting() && it.is_covered());
        let amounts = covered.map(|it| summand(it.letter.face));
        let owed = amounts.fold(self.places.earmarked_for(payee), Amount::saturating_add);
        let needs_opening = lodging.needs_opening && self.has_promised(payee);
        self.places.change(payee, |it| {
            let room = lodging.room.min(owed);
            // New room first replaces the coins that were set aside for her, as those have paid for it.
            let lost = (it.lost + it.room.saturating_sub(room)).min(owed - room);
            it.lost = if lodging.is_paying_out { lost } else { 0 };
            it.room = room;
            it.opening = if needs_opening { it.opening } else { Opening::Needless };
        });
        needs_opening.then(|| self.places.want_opening(payee));
    }
}
