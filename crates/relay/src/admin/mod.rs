//! What a relay tells its operator. None of it is replicated, and none of it decides anything.

mod desk;

mod gauges;
mod receipts;
mod report;

pub(crate) use desk::{Desk, Question};
pub(crate) use gauges::Gauges;
pub use receipts::Receipt;
