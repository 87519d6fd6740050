//! The phone's wallet.
//!
//! [`Wallet`] is the logic alone: inputs in, and a [`Turn`] of writes, outputs and events out.
//! [`phone::Phone`] runs it on a disk and a network.

mod account;
mod attempts;
mod canvass;
mod choosing;
mod closing;
mod custody;
mod diary;
mod drafts;
mod features;
mod foresight;
mod funds;
mod halted;
mod handover;
mod ids;
mod invariants;
mod io;
mod link;
mod mark;
mod moving;
mod opening;
mod paying;
mod payment;
pub mod phone;
mod plain;
mod reading;
mod receipts;
mod receiving;
mod recovery;
mod reorgs;
mod repeats;
mod scanning;
mod seeking;
mod session;
mod signing;
mod towers;
mod update;
#[cfg(test)]
mod vectors;
mod visits;
mod waking;
mod wallet;

pub use closing::{CloseError, CloseReport};
pub use custody::ReadOnly;
pub use features::Update;
pub use funds::FundsError;
pub use handover::{HandoverError, Heir};
pub use ids::{IdSet, OrderId};
pub use invariants::Broken;
pub use io::*;
pub use mark::Mark;
pub use opening::{OpenError, Opening};
pub use paying::{
    Expiry, Life, LifeError, Lifetime, Order, Outgoing, OutgoingStage, PayError, Span, SpanError,
};
pub use payment::{Direction, Payment};
pub use receiving::{Incoming, IncomingStage};
pub use waking::{WakeToken, WakeTokenTooLong};
pub use wallet::{Balance, Setup, Wallet};
