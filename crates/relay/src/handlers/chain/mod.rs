//! What the chain shows: fundings, closes and reorgs.

mod bid_for_close;
mod close_channel;
mod follow_funding;
mod make_amends;
mod resolve_close;
mod undo_reorg;
