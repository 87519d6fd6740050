//! Relays: held payments, mailboxes and trunks.
//!
//! [`Relay`] is the leader's logic alone: inputs in, and a [`Turn`] of writes and outputs out.
//! A [`Gate`] holds the outputs until the writes are committed. [`run`] drives both on sockets and a replicated log.

mod admin;
mod awake;
mod blocks;
mod channels;
mod claims;
mod closing;
mod coins;
mod config;
mod cores;
mod driver;
mod following;
mod forwardings;
mod funding;
mod gate;
mod generations;
mod groups;
mod invariants;
mod io;

mod lending;
mod liquidity;
mod load;
mod mail;
mod members;
mod news;
mod opening;
mod outbox;
mod pace;
mod paged;
mod paging;
mod payments;
mod peers;
mod prefix;
mod proposals;
mod relay;
mod remains;
mod reorgs;
mod rollback;
mod sentry;
mod sessions;
mod showing;
mod silence;
mod splicing;
mod sunset;
mod survey;
mod switching;
mod table;
mod tip;
mod towers;
mod trunk_life;
mod trunks;

pub use admin::Receipt;
pub use config::{Config, Settings};
pub use driver::run;
pub use gate::{Cleared, Gate, Proposal};
pub use invariants::Broken;
pub use io::{Input, Node, Outbid, Output, Turn, timed_out};
pub use liquidity::FEE_RESERVE;
pub use load::LoadError;
pub use opening::channel_keys;
pub use prefix::Prefix;
pub use relay::Relay;
pub use sentry::Sentry;
