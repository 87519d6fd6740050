//! What the chain shows: coins, closes and reorgs.

mod ask_chain;
mod follow_close;
mod judge_close;
mod recheck_blocks;
mod scan_coins;
mod spend_coins;
mod suspect_close;
mod watch_chain;
