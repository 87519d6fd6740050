//! The Bitcoin transactions of a channel. `docs/reference/transactions.md` draws them.

pub(crate) mod bidding;
pub(crate) mod coins;
pub(crate) mod commitment;
mod exit;
mod farewell;
pub(crate) mod fees;
mod funding;
pub(crate) mod late;
mod output_keys;
pub(crate) mod path;
pub(crate) mod published;
pub(crate) mod scripts;
pub(crate) mod success;
pub(crate) mod sweep;
mod view;
mod waiving;

pub use bidding::Window;
pub use coins::{COIN_SPEND_FEE, MAX_PAYOUT_COINS, payout, payout_fee, recoin};
pub use commitment::Commitment;
pub use exit::Exit;
pub use farewell::Farewell;
pub use fees::{BELL_VALUE, BUDGET, lock_cost, reserve};
pub(crate) use funding::channel_digest;
pub use funding::{
    Funding, FundingError, MAX_FUNDING_COINS, Spliced, host_cost, splice_chain_fee, splice_cost,
    tag,
};
pub use view::{ChainView, FeeCoin, Spends};
pub use waiving::{waive_claims, waive_holds, waive_trunk_lock};
