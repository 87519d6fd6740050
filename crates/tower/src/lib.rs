//! Watchtowers: records, watching and penalties. `docs/reference/towers.md` is the manual.
//!
//! [`Tower`] is all the logic, with no I/O but reads of its [`Store`]. [`run`] drives one on real
//! sockets and a real disk.

mod archive;
mod askers;
mod config;
mod desk;
mod driver;
mod freshness;
mod io;
mod prefill;
mod repair;
mod settings;
mod stats;
mod store;
mod tower;
mod watch;

pub use archive::{Contents, Copies, Page, Quotas, Salvaged, ShelfName, Summary, Writer};
pub use config::Config;
pub use driver::{Server, run};
pub use io::{Input, Output};
pub use prefill::prefill;
pub use repair::{FromMate, Offer, Reply, ToMate};
pub use settings::Settings;
pub use stats::Stats;
pub use store::{Entries, MemoryStore, Store, StoreError, StoreUse, Writes};
pub use tower::Tower;
pub use watch::{ChainAnswer, ChainRequest, Round, Survey};
