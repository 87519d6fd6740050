//! Hellos, offers that ride on them, locks in advance and drafts (R26, R27).

mod advances;
mod clocks;
#[path = "../common/mod.rs"]
mod common;
mod cuts;
mod drafts;
mod hellos;
mod offers;
mod room;
mod scene;
mod waits;
