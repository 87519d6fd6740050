//! Punishing breaches from a replica whose relay cannot commit, or cannot see the chain.

use bitcoin::Transaction;
use tallyfern_chain::{ChainEvent, Cursor};
use tallyfern_replica::StateView;
use tallyfern_wire::{Amount, Height};

use crate::config::Settings;
use crate::io::{Input, Output};
use crate::relay::Relay;
use crate::store::{LoadError, Prefix, Table};

/// A penalty needs no record of a payment, but the preimage of a lock on a trunk is of use.
const TABLES: [Prefix; 15] = [
    Prefix::BooksByDay,
    Prefix::Coins,
    Prefix::Cursor,
    Prefix::Channels,
    Prefix::Pieces,
    Prefix::ActiveChannels,
    Prefix::CurrentChannels,
    Prefix::ChannelsByFunding,
    Prefix::ChannelSums,
    Prefix::Mail,
    Prefix::Namesakes,
    Prefix::ActiveMail,
    Prefix::MailSums,
    Prefix::OwedSums,
    Prefix::Unindexed,
];

/// A relay's logic on a replica's own copy of the records, which may be old. It writes nothing. It
/// broadcasts only penalties, spends of a published trunk's outputs, and commitments at a summons's last
/// call, which are right however old the copy is. Penalties are also right if it is too new, so it has
/// all of the replica's log: the last revocations may not have been applied.
pub struct Sentry {
    relay: Relay,
    log_end: (u64, u64),
    first_block: Cursor,
    has_reached_later_tip: bool,
}

impl Sentry {
    /// The last block that the relay has written to this replica.
    pub fn committed_cursor(state: &StateView) -> Result<Cursor, LoadError> {
        let table: Table<(), Cursor> = Table::load(&state.with_unapplied()?, Prefix::Cursor)?;
        Ok(table.get(&()).copied().unwrap_or_else(Cursor::genesis))
    }

    pub fn load(settings: Settings, state: &StateView) -> Result<Self, LoadError> {
        let state = state.with_unapplied()?;
        let excerpt = state.only(TABLES.map(|it| it as u8).into())?;
        let relay = Relay::load(settings, &excerpt, 0)?.into_sentry();
        let (log_end, first_block) = (state.log_end()?, relay.cursor());
        Ok(Self { relay, log_end, first_block, has_reached_later_tip: false })
    }

    /// Whether to load it again: the relay goes on committing revocations while it sees no blocks.
    /// That can wait for as long as the sentry sees none either.
    pub fn is_outdated(&self, state: &StateView) -> Result<bool, LoadError> {
        Ok(self.has_reached_later_tip && state.log_end()? != self.log_end)
    }

    /// Until the nearest exit of a phone that has summoned the relay.
    pub fn summons_blocks_left(&self) -> Option<Height> {
        self.relay.summons_blocks_left()
    }

    /// Takes the chain from `committed_cursor` on, and gives the packages to broadcast.
    pub fn watch(&mut self, event: ChainEvent, fee_rate: Amount) -> Vec<Vec<Transaction>> {
        self.has_reached_later_tip |=
            matches!(event, ChainEvent::AtTip { .. }) && self.relay.cursor() != self.first_block;
        self.relay.handle(0, Input::FeeRate(fee_rate));
        self.relay.handle(0, Input::Chain(event));
        let mut packages = Vec::new();
        loop {
            let turn = self.relay.poll(0);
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
