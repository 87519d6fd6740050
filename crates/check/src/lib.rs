//! Checks a run's script, history and blocks against the promises. See `docs/promises.md`.
//!
//! It is written from the manual, and shares nothing with the lab or its audit, so that one
//! mistake cannot both cause a fault and hide it.

mod blocks;
mod moves;
mod outages;
mod promises;
mod record;
mod run;
mod verdict;
pub mod workload;

pub use blocks::Blocks;
pub use promises::check;
pub use record::Record;
pub use verdict::{Kind, Verdict};
