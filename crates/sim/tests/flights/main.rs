//! Hellos, offers that ride on them, releases and drafts (R21, R26, R27).

mod blank_cheats;
mod blank_faults;
mod clocks;
mod commits;
#[path = "../common/mod.rs"]
mod common;
mod cuts;
mod drafts;
mod hellos;
mod large_turns;
mod late_returns;
mod late_signatures;
mod long_letters;
mod merchants;
mod offers;
mod outboxes;
mod releases;
mod room;
mod scene;
mod short_way;
mod slow_relays;
mod syncs;
mod verdicts;
mod waits;
