//! Switchboards on real loopback sockets.

mod bad_input;
mod budget;
mod datagrams;
mod dialling;
mod frames;
mod liveness;
mod middlebox;
mod no_network;
mod raw;
mod rig;
mod takeovers;
