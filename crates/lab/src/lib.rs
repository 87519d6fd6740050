//! Scripts, the fleet, faults and the audit.
