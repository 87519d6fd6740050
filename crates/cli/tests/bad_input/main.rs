//! Bad input costs its sender a connection, and nobody else anything.

mod findings;
mod seeded;
mod sockets;
mod stored;
