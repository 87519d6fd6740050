//! A replica's store for the tests of single tables. It is always one batch behind.

use tallyfern_replica::store::{MemoryStore, Store};
use tallyfern_replica::{Batch, StateView};

use super::{Stored, take_changes};

#[derive(Default)]
pub struct Rig {
    store: MemoryStore,
    in_flight: Batch,
    mark: u64,
}

impl Rig {
    pub fn state(&self) -> StateView {
        StateView::of(&self.store)
    }

    /// Pages out all that the store holds.
    pub fn end_turn(&mut self, tables: &mut impl Stored) {
        self.propose(take_changes(tables));
        self.mark += 1;
        tables.visit_tables(&mut |table| {
            table.set_mark(self.mark);
            table.page_out(&self.state(), self.mark - 1, 0);
        });
    }

    /// The state that the next leader finds.
    pub fn commit(&mut self, tables: &mut impl Stored) -> StateView {
        self.propose(take_changes(tables));
        self.propose(Batch::default());
        self.state()
    }

    fn propose(&mut self, batch: Batch) {
        let mut stored = Batch::default();
        for (key, value) in std::mem::replace(&mut self.in_flight, batch).iter() {
            // The first copy of the state, as a replica lays it out.
            stored.push((&[b"s\0\0\0\0\0\0\0\0", key].concat(), value));
        }
        self.store.write(&stored, true).unwrap();
    }
}
