//! A network, its phones and its processes, for the tests and the benchmark.
#![allow(dead_code, reason = "each program that includes this uses a part of it")]

pub mod gated;
pub mod network;
pub mod phone;
pub mod shapes;
pub mod sockets;
