//! Scripts, the fleet, faults and the audit.

pub mod audit;
pub mod cluster;
pub mod fleet;
pub mod generate;
pub mod history;
pub mod report;
pub mod run;
pub mod scenarios;
pub mod script;
pub mod thief;
