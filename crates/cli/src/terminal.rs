//! Printing that never panics.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;

pub use tallyfern_page::{count, grouped as money};
pub use tallyfern_wallet::phone::text::harmless;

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

/// A path that can be pasted into a shell.
pub fn shell_word(path: &Path) -> String {
    let text = path.to_string_lossy();
    shlex::try_quote(&text).unwrap_or_default().into_owned()
}
