//! Bad input costs its sender a connection, and nobody else anything.

mod seeded;
mod sockets;
