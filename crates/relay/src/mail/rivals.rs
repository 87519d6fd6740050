//! Letters from different relays with one hash. A relay that has seen a hash can make up a letter
//! for it, and only the payee can tell which is true. So each is kept under its origin, and the one
//! whose payee is awake takes the place in the mailboxes, unless a lock rests on the other.

use tallyfern_replica::{Batch, StateView};
use tallyfern_wire::payment::Face;
use tallyfern_wire::{PaymentHash, PhoneId, RelayId};

use super::Mail;
use crate::groups::Groups;
use crate::table::Table;
use crate::{LoadError, Prefix, Relay};

const MAX_RIVALS_OF_A_RELAY: usize = 16_384;

type Name = (RelayId, PaymentHash);

/// The letters that wait for their place. No lock rests on one.
pub(crate) struct Rivals {
    table: Table<Name, Mail>,
    by_origin: Groups<RelayId, PaymentHash>,
    by_payee: Groups<PhoneId, Name>,
}

impl Rivals {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let table: Table<Name, Mail> = Table::load(state, Prefix::Rivals)?;
        let by_origin = Vec::from_iter(table.iter().map(|(name, _)| *name)).into();
        let by_payee = Vec::from_iter(table.iter().map(|(name, it)| (it.payee, *name))).into();
        Ok(Self { table, by_origin, by_payee })
    }

    pub fn write_changes(&mut self, batch: &mut Batch) {
        self.table.write_changes(batch);
    }

    pub fn face(&self, name: Name) -> Option<Face> {
        self.table.get(&name).map(|mail| mail.letter.face)
    }

    pub fn has_room_for(&self, origin: RelayId) -> bool {
        self.by_origin.count(&origin) < MAX_RIVALS_OF_A_RELAY
    }

    pub fn add(&mut self, mail: Mail) {
        let name @ (origin, hash) = (mail.origin, mail.letter.face.hash);
        self.by_origin.set(origin, hash, true);
        self.by_payee.set(mail.payee, name, true);
        self.table.insert(name, mail);
    }

    pub fn remove(&mut self, name @ (origin, hash): Name) -> Option<Mail> {
        let mail = self.table.remove(&name)?;
        self.by_origin.set(origin, hash, false);
        self.by_payee.set(mail.payee, name, false);
        Some(mail)
    }
}

impl Relay {
    /// Once a block.
    pub(crate) fn tend_rivals_from(&mut self, origin: RelayId) {
        for hash in Vec::from_iter(self.rivals.by_origin.of(&origin).copied()) {
            self.tend_rival((origin, hash));
        }
    }

    pub(crate) fn tend_rivals_for(&mut self, payee: PhoneId) {
        for name in Vec::from_iter(self.rivals.by_payee.of(&payee).copied()) {
            self.tend_rival(name);
        }
    }

    pub(super) fn tend_rival(&mut self, name @ (origin, hash): Name) {
        let Some(rival) = self.rivals.table.get(&name) else { return };
        if self.height() >= rival.past_cutoff(self.margins()).0 {
            return drop(self.rivals.remove(name));
        }
        let is_awake = |mail: &Mail| self.sessions.connection_of(&mail.payee).is_some();
        let gives_way = |mail: &Mail| {
            (mail.is_idle() && is_awake(rival) && !is_awake(mail))
                && self.rivals.has_room_for(mail.origin)
        };
        if self.mail.get(&hash).is_none_or(gives_way)
            && self.mail.has_room_for(rival)
            && self.may_have_mail(origin, &hash)
        {
            let rival = self.rivals.remove(name).expect("it was just seen");
            self.mail.remove(&hash).into_iter().for_each(|mail| self.rivals.add(mail));
            self.put_in_mailbox(rival);
        }
    }
}
