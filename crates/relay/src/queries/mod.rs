//! Answers that need several parts. A query changes nothing. `borrows` lists what each reads.

mod budget;
mod capacity;
mod invariants;
mod report;
mod resolution;
mod room;
