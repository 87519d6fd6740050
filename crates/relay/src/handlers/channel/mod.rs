//! Opening, updating and splicing phones' channels and trunks.

mod enrol_channel;
mod enter_phase;
mod forget_channel;
mod invite_splice;
mod open_channel;
mod sign_in_parallel;
mod switch_channel;
mod update_channel;
mod update_trunk;
mod wish_on_trunk;
