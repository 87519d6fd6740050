//! The protocol's steps that span several parts, by subject.
//!
//! A handler has no state. It borrows the parts that `borrows` lists for it, and leaves its timers,
//! deadlines and broadcasts in `Effects`.

mod chain;
mod channel;
mod collect;
mod funds;
mod links;
mod pay;
mod restore;
