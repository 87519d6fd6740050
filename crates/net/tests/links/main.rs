//! Switchboards on real loopback sockets.

mod bad_input;
mod budget;
mod crowded;
mod datagrams;
mod detours;
mod dialling;
mod extremes;
mod frames;
mod liveness;
mod long_hellos;
mod middlebox;
mod neighbours;
mod no_network;
mod pipes;
mod power_cuts;
mod raw;
mod replaced_keys;
mod rig;
mod seats;
mod shortcuts;
mod takeovers;
mod unanswered;
