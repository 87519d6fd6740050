//! The Bitcoin transactions of a channel. `docs/transactions.md` draws them.

pub(crate) mod bidding;
pub(crate) mod commitment;
pub(crate) mod fees;
mod funding;
pub(crate) mod path;
pub(crate) mod published;
pub(crate) mod scripts;
pub(crate) mod sweep;
mod view;

pub use commitment::Commitment;
pub use fees::{BUDGET, reserve};
pub use funding::{Funding, FundingError, MAX_FUNDING_COINS, host_cost};
pub use view::{ChainView, FeeCoin, Spends};
