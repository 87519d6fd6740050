//! Finding a letter. Whoever knows a hash can use it again, so a hash alone names no letter.
//!
//! Each relay has its own letter for a hash, which no other can touch. If several of those are for
//! one payee, she deals with the first that she has not declined. The others are its *rivals*.

use tallyfern_replica::StateView;
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::{PaymentHash, PhoneId, RelayId, Tag};

use super::{Mail, Mailboxes};
use crate::invariants::{Broken, holds};
use crate::store::{LetterKey, LoadError, Prefix, Table};

pub(crate) trait LetterName: Copy {
    fn find(self, mail: &Mailboxes) -> Option<&Mail>;
}

impl LetterName for LetterKey {
    fn find(self, mail: &Mailboxes) -> Option<&Mail> {
        mail.table.get(&self)
    }
}

/// The letter from this relay.
impl LetterName for (RelayId, PaymentHash) {
    fn find(self, mail: &Mailboxes) -> Option<&Mail> {
        mail.with_hash(self.1).find(|it| it.origin == self.0)
    }
}

/// The letter that this payee deals with.
impl LetterName for (PhoneId, PaymentHash) {
    fn find(self, mail: &Mailboxes) -> Option<&Mail> {
        mail.with_hash(self.1).find(|it| it.payee == self.0 && !it.is_declined())
    }
}

/// The letter in a claim lock of this channel.
impl LetterName for (Tag, PaymentHash) {
    fn find(self, mail: &Mailboxes) -> Option<&Mail> {
        mail.with_hash(self.1).find(|it| it.claim == Some(self.0))
    }
}

/// The letters as one payee has them: one for each hash.
#[derive(Clone, Copy)]
pub(crate) struct Mailbox<'a>(&'a Mailboxes, PhoneId);

impl<'a> Mailbox<'a> {
    pub fn get(self, hash: &PaymentHash) -> Option<&'a Mail> {
        self.0.get((self.1, *hash))
    }
}

impl Mailboxes {
    pub fn get(&self, name: impl LetterName) -> Option<&Mail> {
        name.find(self)
    }

    pub fn mailbox(&self, payee: PhoneId) -> Mailbox<'_> {
        Mailbox(self, payee)
    }

    /// In the order in which a payee gets them.
    pub fn with_hash(&self, hash: PaymentHash) -> impl Iterator<Item = &Mail> {
        let listed = self.namesakes.get(&hash);
        let keys = listed.into_iter().flatten().copied();
        let keys = keys.chain(listed.is_none().then_some(LetterKey(hash)));
        keys.filter_map(|key| self.table.get(&key)).filter(move |it| it.letter.face.hash == hash)
    }

    /// Whether its payee deals with another letter that has its hash.
    pub fn is_rival(&self, mail: &Mail) -> bool {
        let hash = mail.letter.face.hash;
        self.namesakes.get(&hash).is_some()
            && self.get((mail.payee, hash)).is_some_and(|it| it.origin != mail.origin)
    }

    /// The rivals that would pay its payee just the same. Only a lock can show which is true.
    pub fn twins_of(&self, mail: &Mail) -> impl Iterator<Item = &Mail> {
        self.with_hash(mail.letter.face.hash).filter(|it| {
            (it.payee, it.letter.face) == (mail.payee, mail.letter.face)
                && it.origin != mail.origin
                && it.is_idle()
        })
    }

    /// Gives a new letter its key, which nobody who lacks `seed` can take first.
    pub(super) fn enter(&mut self, mail: &mut Mail, seed: &Secret) {
        let hash = mail.letter.face.hash;
        let mut keys = Vec::from_iter(self.with_hash(hash).map(Mail::key));
        while self.table.get(&mail.key()).is_some() {
            mail.alias = Some(LetterKey(PaymentHash(seed.derive("letter", &[&mail.key().0.0]).0)));
        }
        keys.push(mail.key());
        self.list(hash, keys);
    }

    /// For a letter that has just gone.
    pub(super) fn strike(&mut self, hash: PaymentHash) {
        if self.namesakes.get(&hash).is_some() {
            self.list(hash, self.with_hash(hash).map(Mail::key).collect());
        }
    }

    pub fn put_first(&mut self, origin: RelayId, hash: PaymentHash) {
        let mut letters = Vec::from_iter(self.with_hash(hash));
        letters.sort_by_key(|it| it.origin != origin);
        self.list(hash, letters.into_iter().map(Mail::key).collect());
    }

    /// A letter that lies alone under its hash needs no list.
    fn list(&mut self, hash: PaymentHash, keys: Vec<LetterKey>) {
        match keys.iter().all(|it| it.0 == hash) {
            true => drop(self.namesakes.remove(&hash)),
            false => self.namesakes.insert(hash, keys),
        }
    }

    /// Releases up to 0.7.0 kept a letter apart while another had its hash.
    pub(super) fn load_set_aside(
        state: &StateView,
    ) -> Result<Table<(RelayId, PaymentHash), Mail>, LoadError> {
        Table::load(state, Prefix::Rivals)
    }

    /// Once all letters are indexed.
    pub fn post_set_aside(&mut self, seed: &Secret) {
        for name in Vec::from_iter(self.set_aside.iter().map(|(name, _)| *name)) {
            self.set_aside.remove(&name).into_iter().for_each(|mail| self.post(mail, seed));
        }
    }

    pub(super) fn check_name(&self, key: LetterKey, mail: &Mail) -> Result<(), Broken> {
        let hash = mail.letter.face.hash;
        let is_found = self.namesakes.peek(&hash, |it| it.contains(&key));
        holds(
            mail.key() == key && is_found.unwrap_or(key.0 == hash),
            "a letter is found by its hash",
        )?;
        let is_rival = is_found.is_some() && self.is_rival(mail);
        holds(!is_rival || mail.is_idle() || mail.is_declined(), "no claim rests on a rival")
    }
}

#[cfg(test)]
mod tests {
    use tallyfern_replica::Bytes;
    use tallyfern_wire::codec;

    use super::*;
    use crate::fixtures::{OWN, PEER, face, letter, parts, phone, reloaded, secret, settings};
    use crate::parts::{Indexed, Parts};

    #[test]
    fn letters_with_one_hash_outlast_a_leader_and_go_in_any_order() {
        let (hash, margins) = (face(1).hash, settings().margins());
        for order in [[OWN, PEER], [PEER, OWN]] {
            let mut parts = parts();
            parts.mail.post(Mail { origin: OWN, ..letter(phone(1), 1) }, &secret(1));
            parts.mail.post(letter(phone(2), 1), &secret(1));
            let mut mail = reloaded(parts).mail;
            assert_eq!([1, 2].map(|it| mail.get((phone(it), hash)).unwrap().origin), [OWN, PEER]);
            for origin in order {
                let key = mail.dismiss((origin, hash)).unwrap().key();
                assert_eq!(mail.remove_if_over(key, 0, margins).unwrap().origin, origin);
                assert_eq!(mail.check(), Ok(()));
            }
            assert!(mail.len() == 0 && mail.namesakes.get(&hash).is_none());
        }
    }

    #[test]
    fn a_letter_that_0_7_0_has_set_aside_reaches_its_mailbox() {
        let hash = face(1).hash;
        let record = |payee, origin| {
            // It is not crowded, has no lock, claim, preimage or verdict, and is not done or pinned.
            codec::encode_versioned(
                2,
                &(phone(payee), origin, letter(phone(1), 1).letter, [0u8; 9]),
            )
        };
        let rows = [
            (codec::encode_versioned(Prefix::Rivals as u8, &(PEER, hash)), record(2, PEER)),
            (codec::encode_versioned(Prefix::Mail as u8, &hash), record(1, OWN)),
        ];
        let rows = rows.iter().map(|(key, value)| (Bytes::new(key), Bytes::new(value)));
        let state = StateView::of_pairs(rows.map(Ok::<_, tallyfern_replica::Error>)).unwrap();
        let indexed = Indexed::load(&state, usize::MAX).unwrap();
        let mail = Parts::load(settings(), &state, indexed, 0).unwrap().0.mail;
        assert_eq!([1, 2].map(|it| mail.of(phone(it)).next().unwrap().origin), [OWN, PEER]);
        assert_eq!((mail.len(), mail.set_aside.len(), mail.check()), (2, 0, Ok(())));
    }
}
