//! Printing that never panics.

use std::fmt::Display;
use std::io::{self, Write};

/// A line on standard output. A reader that has gone away must not cut a payment short.
pub fn say(line: impl Display) -> io::Result<()> {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

/// A line on standard error, whose own failure has nowhere to go.
pub fn warn(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}
