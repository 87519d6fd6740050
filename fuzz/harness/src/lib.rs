//! Bad input for every decoder and state machine. `docs/internals/fuzzing.md` is the manual.
//!
//! [`decode`] and [`play`] take any bytes, and panic if those show a fault.

mod decoders;
pub mod dice;
mod forge;
mod plot;
pub mod villain;
pub mod world;

pub use decoders::decode;
pub use plot::{Plot, Stage, play};
