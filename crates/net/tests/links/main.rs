//! Switchboards on real loopback sockets.

mod bad_input;
mod budget;
mod dialling;
mod frames;
mod liveness;
mod raw;
mod rig;
mod takeovers;
