//! The Bitcoin transactions of a channel. `docs/transactions.md` draws them.

mod commitment;
pub(crate) mod fees;
mod funding;
pub(crate) mod path;
pub(crate) mod scripts;

pub use commitment::Commitment;
pub use fees::reserve;
pub use funding::{Funding, FundingError, MAX_FUNDING_COINS, host_cost};
