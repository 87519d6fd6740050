//! Scripts, the fleet, faults and the audit.

pub mod history;
pub mod script;
