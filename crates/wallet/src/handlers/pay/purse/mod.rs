//! The feature *notes*: keeping purses filled, paying from them, and telling the relay of it.

mod asking;
mod filling;
mod float;
mod selling;
