//! The steps that span several parts. `borrows` lists the parts that each may change.

mod chain;
mod channel;
mod collect;
mod diary;
mod links;
mod pay;
mod restore;
