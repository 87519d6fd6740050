//! Letters from different relays with one hash. A relay that has seen a hash can make up a letter
//! for it, and only the payee can tell which is true. So each is kept under its origin, and the one
//! whose payee is awake takes the place in the mailboxes, unless a lock rests on the other.

use tallyfern_replica::StateView;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{PaymentHash, PhoneId, RelayId};

use super::record::Mail;
use crate::store::{Groups, LoadError, Prefix, Table, stored};

const MAX_RIVALS_OF_A_RELAY: usize = 16_384;

pub(crate) type RivalName = (RelayId, PaymentHash);

/// The letters that wait for their place. No lock rests on one.
pub(crate) struct Rivals {
    table: Table<RivalName, Mail>,
    by_origin: Groups<RelayId, PaymentHash>,
    by_payee: Groups<PhoneId, RivalName>,
}

stored!(Rivals: table);

impl Rivals {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let table: Table<RivalName, Mail> = Table::load(state, Prefix::Rivals)?;
        let by_origin = Vec::from_iter(table.iter().map(|(name, _)| *name)).into();
        let by_payee = Vec::from_iter(table.iter().map(|(name, it)| (it.payee, *name))).into();
        Ok(Self { table, by_origin, by_payee })
    }

    pub fn face(&self, name: RivalName) -> Option<Face> {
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

    pub fn remove(&mut self, name @ (origin, hash): RivalName) -> Option<Mail> {
        let mail = self.table.remove(&name)?;
        self.by_origin.set(origin, hash, false);
        self.by_payee.set(mail.payee, name, false);
        Some(mail)
    }

    pub fn get(&self, name: &RivalName) -> Option<&Mail> {
        self.table.get(name)
    }

    pub fn sent_by(&self, origin: RelayId) -> Vec<PaymentHash> {
        self.by_origin.of(&origin).copied().collect()
    }

    pub fn sent_to(&self, payee: PhoneId) -> Vec<RivalName> {
        self.by_payee.of(&payee).copied().collect()
    }
}
