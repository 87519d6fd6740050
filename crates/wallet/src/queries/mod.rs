//! The questions that span several parts. They change nothing.

mod anchoring;
mod backups;
mod claims;
mod closes;
mod conversation;
mod features;
mod heights;
mod lapses;
mod limits;
mod money;
mod payments;
mod purse;
mod reorgs;
mod sales;
mod speed;
mod standing;
mod takings;
