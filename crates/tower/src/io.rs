//! What passes between a tower and its driver.

use std::sync::Arc;

use tallyfern_chain::ChainEvent;
use tallyfern_net::{ConnectionId, Event};

use crate::store::Writes;
use crate::watch::{ChainAnswer, ChainRequest, Round};

#[derive(Debug)]
pub enum Input {
    /// Hold these back while [`crate::Tower::is_congested`].
    Link(Event),
    /// From following the chain after [`crate::Tower::cursor`].
    Chain(ChainEvent),
    ChainAnswer(Round, ChainAnswer),
    /// For a tower that has read no block: it need read none up to this one, which is buried.
    Start(tallyfern_chain::Cursor),
    /// The last [`Output::Write`] is durable.
    Written,
    /// From here on the tower answers uploads with `Full`, and goes on watching.
    WriteFailed,
    DiskSpace {
        low: bool,
    },
}

#[derive(Debug)]
pub enum Output {
    Send(ConnectionId, Vec<u8>),
    Close(ConnectionId),
    /// For [`crate::Store::write`]. No other comes until this one is answered.
    Write(Arc<Writes>),
    /// Must be answered, if only with [`ChainAnswer::Failed`].
    AskChain(Round, ChainRequest),
}
