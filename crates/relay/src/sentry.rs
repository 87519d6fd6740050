//! Punishing breaches from a replica whose relay cannot commit, or cannot see the chain.

use bitcoin::Transaction;
use tallyfern_chain::{ChainEvent, Cursor};
use tallyfern_replica::StateView;
use tallyfern_wire::Amount;

use crate::load::CURSOR_PREFIX;
use crate::table::Table;
use crate::{Input, LoadError, Output, Relay, Settings};

/// A relay's logic on a replica's own copy of the records, which may be old. It writes nothing and
/// broadcasts only penalties, which are right however old the copy is.
pub struct Sentry(Relay);

impl Sentry {
    /// The last block that the relay has committed to this replica.
    pub fn committed_cursor(state: &StateView) -> Result<Cursor, LoadError> {
        let table: Table<(), Cursor> = Table::load(state, CURSOR_PREFIX)?;
        Ok(table.get(&()).copied().unwrap_or_else(Cursor::genesis))
    }

    pub fn load(settings: Settings, state: &StateView) -> Result<Self, LoadError> {
        let mut relay = Relay::load(settings, state, 0)?;
        relay.is_sentry = true;
        Ok(Self(relay))
    }

    /// Takes the chain from `committed_cursor` on, and gives the packages to broadcast.
    pub fn watch(&mut self, event: ChainEvent, fee_rate: Amount) -> Vec<Vec<Transaction>> {
        self.0.handle(0, Input::FeeRate(fee_rate));
        self.0.handle(0, Input::Chain(event));
        let mut packages = Vec::new();
        loop {
            let turn = self.0.poll(0);
            for output in turn.after_commit {
                if let Output::Broadcast(more) = output {
                    packages.extend(more);
                }
            }
            if turn.wake_at_ms != Some(0) {
                return packages;
            }
        }
    }
}
