//! Channel transactions on a chain that checks them with Bitcoin Core's script interpreter.

mod blanks;
mod breaches;
mod closes;
mod early_splits;
mod exits;
mod extremes;
mod funding;
mod guesses;
mod prepaid_holds;
mod scripts;
mod splices;
mod successes;
mod towers;
mod waivers;
mod world;
