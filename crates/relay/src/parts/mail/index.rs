//! The stored indexes of the letters.

use tallyfern_admin::Tally;
use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::Margins;
use tallyfern_wire::limits::MAX_MAILBOX;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, Height, PhoneId, RelayId};

use super::{LetterKey, Mail, Owed};
use crate::invariants::{Broken, holds};
use crate::store::{Calendar, Indexer, Lists, LoadError, PagedTable, Prefix, Sums, stored};

/// A letter's expiry, key and origin.
type Place = (Height, LetterKey, RelayId);

pub(super) struct MailIndex {
    by_payee: Lists<PhoneId, Place>,
    by_expiry: Calendar,
    by_origin: Sums<RelayId>,
    owed: Owed,
}

stored!(MailIndex: by_payee, by_expiry, by_origin, owed);

impl MailIndex {
    pub fn open(
        state: &StateView,
        table: &mut PagedTable<LetterKey, Mail>,
        indexer: &Indexer,
    ) -> Result<Self, LoadError> {
        let (owed, is_new) = Owed::open(state)?;
        let mut index = Self {
            by_payee: Lists::open(state, Prefix::MailByPayee)?,
            by_expiry: Calendar::open(state, Prefix::MailByExpiry)?,
            by_origin: Sums::load(state, Prefix::MailSums)?,
            owed,
        };
        // 0.7.0 counted the letters, and did not add them up. 0.9.0 did not add up those that wait.
        if is_new || index.by_origin().any(|sum| sum.amount == 0) {
            index.owed.clear();
            index.by_origin.clear();
            indexer.start_over(Prefix::Mail);
        }
        table.index_next(indexer, index.by_origin.is_empty(), |_, mail| {
            index.owed.find_payee(mail.payee);
            index.set_letter(mail, true);
        })?;
        Ok(index)
    }

    pub fn set(&mut self, mail: &Mail, is_in: bool) {
        self.set_letter(mail, is_in);
        self.owed.count_later(self.by_payee.count(&mail.payee) + usize::from(!is_in), is_in);
    }

    fn set_letter(&mut self, mail: &Mail, is_in: bool) {
        let face = filed_face(mail);
        self.by_payee.set(mail.payee, place_of(mail.origin, face), is_in);
        self.by_expiry.set(face, is_in);
        self.by_origin.set(mail.origin, summand(face), is_in);
        self.owed.set(mail, is_in);
    }

    pub fn owed(&self) -> &Owed {
        &self.owed
    }

    pub fn owed_mut(&mut self) -> &mut Owed {
        &mut self.owed
    }

    pub fn by_payee(&self) -> &Lists<PhoneId, Place> {
        &self.by_payee
    }

    pub fn by_expiry(&self) -> &Calendar {
        &self.by_expiry
    }

    pub fn by_origin(&self) -> impl Iterator<Item = Tally> {
        self.by_origin.iter().map(|(_, sum)| sum)
    }

    pub fn len(&self) -> usize {
        self.by_origin.iter().map(|(_, sum)| sum.count as usize).sum()
    }

    pub fn last_origin(&self) -> Option<RelayId> {
        self.by_origin.iter().map(|(origin, _)| origin).max()
    }

    pub fn take_due(
        &mut self,
        tip: Height,
        margins: Margins,
        most: usize,
    ) -> impl Iterator<Item = (Height, LetterKey)> {
        self.by_expiry.take_due(tip, margins, most).map(|(height, key)| (height, LetterKey(key)))
    }

    /// `letters` are all that the table has, each with its payee and origin.
    pub fn check(&self, mut letters: Vec<(PhoneId, RelayId, Face)>) -> Result<(), Broken> {
        letters.sort_unstable_by_key(|&(payee, origin, _)| (payee, origin));
        let mut shares = letters.chunk_by(|one, next| (one.0, one.1) == (next.0, next.1));
        holds(shares.all(|it| it.len() <= MAX_MAILBOX), "a mailbox is within its limit")?;
        let origins = letters.iter().map(|&(_, origin, face)| (origin, summand(face)));
        holds(self.by_origin.are_of(origins.collect()), "each letter is counted")?;
        let faces = letters.iter().map(|&(.., face)| face);
        holds(self.by_expiry.has_just(faces), "just the letters have cutoffs")?;
        let places = letters.iter().map(|&(payee, origin, face)| (payee, place_of(origin, face)));
        holds(
            self.by_payee.has_just(places.collect()),
            "each mailbox lists just its payee's letters",
        )
    }
}

/// A peer can make up any amount, and no sum may overflow.
pub(crate) fn summand(face: Face) -> Amount {
    face.amount.clamp(1, 1 << 38)
}

#[cfg(test)]
impl MailIndex {
    /// Leaves the sums as 0.7.0 stored them.
    pub fn forget_amounts(&mut self) {
        let sums = Vec::from_iter(self.by_origin.iter());
        self.by_origin.clear();
        for (origin, sum) in sums {
            (0..sum.count).for_each(|_| self.by_origin.set(origin, 0, true));
        }
    }
}

fn place_of(origin: RelayId, face: Face) -> Place {
    (face.expiry, LetterKey(face.hash), origin)
}

/// With its key in place of its hash.
pub(super) fn filed_face(mail: &Mail) -> Face {
    Face { hash: mail.key().0, ..mail.letter.face }
}
