//! A seeded simulator: the real wallet, relay, replica, tower and chain logic on one thread, in
//! virtual time. `docs/internals/simulator.md` is the manual.

pub mod cheats;
mod checks;
mod env;
mod history;
mod logs;
mod nodes;
pub mod random;
pub mod rogue;
mod shape;
mod store;
mod world;

pub use env::{Action, Actor, Chain, Dial, Env, Frame, Input, Weather};
pub use history::{Finding, History, Noted};
pub use nodes::Phone;
pub use shape::{Party, Shape};
pub use store::{PhoneStore, RelayStore, RelayWork, StoredChannel};
pub use world::{Death, Disk, World};
