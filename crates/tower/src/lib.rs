//! Watchtowers: records, watching and penalties.
