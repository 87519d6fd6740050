//! The latest money of each member's that did not go where it was sent. Only support reads it.

use tallyfern_admin::{Setback, SetbackCause};
use tallyfern_replica::StateView;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PhoneId};

use crate::store::{LoadError, PagedTable, Prefix, stored};

const MAX_SETBACKS: usize = 8;

pub(crate) struct Setbacks {
    /// Latest first.
    table: PagedTable<PhoneId, Vec<Setback>>,
}

stored!(Setbacks: table);

impl Setbacks {
    pub fn open(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { table: PagedTable::open(state, Prefix::Setbacks)? })
    }

    pub fn of(&self, member: &PhoneId) -> Vec<Setback> {
        self.table.get(member).cloned().unwrap_or_default()
    }

    pub fn note_payment(
        &mut self,
        member: PhoneId,
        face: Face,
        cause: SetbackCause,
        height: Height,
    ) {
        let reference = Some(face.hash.reference());
        self.note(member, Setback { height, amount: face.amount, reference, cause });
    }

    /// A repeat writes nothing.
    pub fn note(&mut self, member: PhoneId, setback: Setback) {
        let mut all = self.of(&member);
        if all.iter().all(|it| *it != Setback { height: it.height, ..setback }) {
            all.insert(0, setback);
            all.truncate(MAX_SETBACKS);
            self.table.insert(member, all);
        }
    }
}
