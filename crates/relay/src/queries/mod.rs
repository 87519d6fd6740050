//! Answers that need several parts. A query changes nothing. `borrows` lists what each reads.

mod budget;
mod customer;
mod invariants;
mod limits;
mod position;
mod report;
mod resolution;
mod room;
