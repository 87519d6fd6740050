//! Opening, updating, splicing and closing the channel.

mod choose_relay;
mod close_channel;
mod move_funds;
mod open_channel;
mod presign_update;
mod update_channel;
mod vouch_for_state;
