//! The tower's logic, on stores in memory and a ledger.

#[path = "../support/mod.rs"]
mod support;

mod acknowledgements;
mod bidding;
mod breaches;
mod burial;
mod claim_ladders;
mod coins;
mod copying;
mod diaries;
mod doors;
mod flood_prices;
mod gates;
mod grants;
mod ladders;
mod late_rungs;
mod late_starts;
mod lookups;
mod pins;
mod quotas;
mod refills;
mod relisting;
mod repair;
mod rig;
mod schedules;
mod stamps;
mod surveys;
mod unused_budgets;
mod upgrade;
mod witnesses;
