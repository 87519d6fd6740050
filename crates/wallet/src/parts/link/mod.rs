//! The link to the relay's leader, and the session on it.

pub(crate) mod announcement;
pub(crate) mod attempts;
pub(crate) mod connection;
pub(crate) mod drafts;
pub(crate) mod effort;
pub(crate) mod history;
pub(crate) mod inquiries;
pub(crate) mod notice;
pub(crate) mod presigning;
pub(crate) mod refresh;
pub(crate) mod relay_link;
pub(crate) mod round_trip;
pub(crate) mod session;
pub(crate) mod waking;
pub(crate) mod width;
