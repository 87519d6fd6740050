//! A wallet that stays online for a business. `docs/guides/business.md` is the manual.
//!
//! The wallet alone decides whether money has moved: each of a caller's keys gives one of its ids.
//! The [`Office`] keeps all else, and the [`Daemon`] runs both behind an HTTP interface.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod access;
pub mod batches;
mod bells;
mod clerk;
mod consumers;
mod daemon;
mod desk;
mod door;
mod events;
mod following;
mod history;
mod http;
mod jobs;
mod office;
mod orders;
mod outline;
pub mod payments;
mod recounting;
mod refusal;
mod seat;
pub mod sheet;
mod spending;
pub mod tokens;
mod values;
mod vouchers;
pub mod webhooks;
mod withdrawals;

pub use access::Access;
pub use daemon::Daemon;
pub use door::{Caller, Door};
pub use following::follow;
pub use http::openapi;
pub use office::{Office, back_up};
pub use refusal::{Refusal, Shortfall};
pub use seat::Seat;
pub use values::{Key, Time, Units};
