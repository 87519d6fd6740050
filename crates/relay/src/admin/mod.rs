//! What a relay tells its operator. None of it is replicated, and none of it decides anything.

mod auditor;
mod codes;
mod desk;
mod ports;
mod remains;
mod terms;

pub use self::codes::owner_of_code;
pub(crate) use self::desk::{Desk, Question};
pub(crate) use self::remains::keep_counting;
