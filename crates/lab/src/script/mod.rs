//! Churn scripts: what the world does to a cluster. `docs/internals/scripts.md` gives the format.

mod event;
pub(crate) mod json;
mod link;
mod node;
mod reader;
mod world;

pub use event::{Disk, Event, Line, Pay, Purse, Sale};
pub use json::{LineError, MAX_LINE_BYTES};
pub use link::{Link, Links, Weather};
pub use node::Target;
pub use reader::{Checked, Reader, check};
pub use tallyfern_deploy::Node;
pub(crate) use world::MAX_DELAY_MS;
pub use world::{MarginsName, World};

/// A script's copy in a run's folder.
pub const FILE_NAME: &str = "script.jsonl";

/// A phone's number, from 0.
pub type Phone = u32;
/// A payment's name in a script and its history.
pub type PaymentId = i64;
/// Milliseconds from the moment when the cluster is ready.
pub type Millis = i64;
/// Blocks from the moment when the cluster is ready. Set-up happens at 0 and below.
pub type RunHeight = i64;
