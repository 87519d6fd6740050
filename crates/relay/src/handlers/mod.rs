//! The protocol's steps that span several parts, by subject.
//!
//! A handler has no state. It borrows the parts that `borrows` lists for it, and leaves its timers,
//! deadlines and broadcasts in `Effects`.

mod abandoning;
mod admitting;
mod amending;
mod answering;
mod assigning;
mod backing;
mod bidding;
mod booking;
mod calling;
mod carrying;
mod claiming;
mod clearing;
mod closing;
mod covering;
mod deleting;
mod enrolling;
mod funding;
mod greeting;
mod halting;
mod inviting;
mod lending;
mod linking;
mod mailing;
mod moving;
mod opening;
mod parting;
mod paying;
mod phasing;
mod planning;
mod refusing;
mod releasing;
mod resolving;
mod restoring;
mod revealing;
mod signing;
mod staking;
mod switching;
mod tending;
mod trunking;
mod undoing;
mod updating;
mod waking;
mod watching;
mod wishing;
mod withdrawing;
mod witnessing;
