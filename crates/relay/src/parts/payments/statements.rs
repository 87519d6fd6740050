//! What each peer last stated of its money. It holds while the peer is down, and for a new leader.

use tallyfern_admin::Tally;
use tallyfern_replica::StateView;
use tallyfern_wire::deadlines::MAX_EXPIRY_BLOCKS;
use tallyfern_wire::peer::Statement;
use tallyfern_wire::{Height, RelayId};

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

    /// A peer of 0.7.0 states nothing.
    pub fn of(&self, relay: RelayId) -> Option<Statement> {
        self.table.get(&relay).map(|it| it.0)
    }

    pub fn keep(&mut self, relay: RelayId, statement: Statement, height: Height) {
        self.table.insert(relay, (statement, height));
    }

    /// For each peer, the notes that this relay's phones may have accepted. Those of a peer that
    /// has gone for good expire.
    pub fn notes(&self, height: Height) -> impl Iterator<Item = Tally> {
        let all = self.table.range(..);
        let live = all.filter(move |(it, at)| it.notes > 0 && height <= at + 2 * MAX_EXPIRY_BLOCKS);
        live.map(|(it, _)| Tally::one(it.notes))
    }
}
