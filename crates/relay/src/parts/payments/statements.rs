//! What each peer last stated of its money. It holds while the peer is down, and for a new leader.

use tallyfern_admin::Tally;
use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::peer::Statement;
use tallyfern_wire::{Amount, Height, RelayId};

use crate::store::{LoadError, Prefix, Table, stored};

pub(crate) struct Statements {
    /// With the height at which each came.
    table: Table<RelayId, (Statement, Height)>,
}

stored!(Statements: table);

impl Statements {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { table: Table::load(state, Prefix::Statements)? })
    }

    /// `None` until the first link to that peer.
    pub fn of(&self, relay: RelayId) -> Option<Statement> {
        self.table.get(&relay).map(|it| it.0)
    }

    pub fn keep(&mut self, relay: RelayId, statement: Statement, height: Height) {
        self.table.insert(relay, (statement, height));
    }

    /// For each peer, the notes that this relay's phones may have accepted.
    pub fn notes(&self, height: Height) -> impl Iterator<Item = Tally> {
        let all = self.table.iter().map(move |(&relay, _)| self.notes_of(relay, height));
        all.filter(|&it| it > 0).map(Tally::one)
    }

    /// Those of a peer that has gone for good expire.
    pub fn notes_of(&self, relay: RelayId, height: Height) -> Amount {
        let live = self.table.get(&relay).filter(|(_, at)| height <= at + 2 * MAX_EXPIRY_BLOCKS);
        live.map_or(0, |(it, _)| it.notes)
    }
}
