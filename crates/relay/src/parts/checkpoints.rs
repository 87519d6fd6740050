//! The latest state of the registrar's book, by which the registrar tells that its own disk is old.

use std::collections::BTreeMap;

use tallyfern_replica::StateView;
use tallyfern_wire::ConnectionId;
use tallyfern_wire::checkpoint::{Advance, Checkpoint};
use tallyfern_wire::crypto::DhPublic;

use crate::store::{LoadError, Prefix, Table, stored};

pub(crate) struct Checkpoints {
    /// Each with its key. The registrar's commands dial beside the one that serves.
    callers: BTreeMap<ConnectionId, DhPublic>,
    latest: Table<(), (DhPublic, Checkpoint)>,
}

stored!(Checkpoints: latest);

impl Checkpoints {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        Ok(Self { callers: BTreeMap::new(), latest: Table::load(state, Prefix::Checkpoint)? })
    }

    pub fn on_accepted(&mut self, connection: ConnectionId, key: DhPublic) {
        self.callers.insert(connection, key);
    }

    pub fn on_closed(&mut self, connection: ConnectionId) {
        self.callers.remove(&connection);
    }

    pub fn key_of(&self, connection: ConnectionId) -> Option<DhPublic> {
        self.callers.get(&connection).copied()
    }

    /// Gives what it holds afterwards. A registrar with a new key starts afresh.
    pub fn advance(&mut self, key: DhPublic, Advance { from, to }: Advance) -> Option<Checkpoint> {
        let held = self.latest.get(&()).filter(|it| it.0 == key).map(|it| it.1.clone());
        if held != from || held.as_ref().is_some_and(|it| it.count() >= to.count()) {
            return held;
        }
        self.latest.insert((), (key, to.clone()));
        Some(to)
    }
}
