//! Switchboards on real loopback sockets.

mod frames;
mod rig;
