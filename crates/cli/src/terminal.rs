//! Printing that never panics.

use std::fmt::Display;
use std::io::{self, Write};
use std::path::Path;

pub use tallyfern_page::{count, grouped as money};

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

/// Other people's text, with whatever could steer a terminal or reorder a line spelled out.
pub fn harmless(text: &str) -> String {
    escape_steering(text, |character| character.escape_default().collect())
}

pub fn escape_steering(text: &str, escape: impl Fn(char) -> String) -> String {
    let steers = |character: char| {
        character.is_control()
            || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    let show = |character| if steers(character) { escape(character) } else { character.into() };
    text.chars().map(show).collect()
}

/// A path that can be pasted into a shell.
pub fn shell_word(path: &Path) -> String {
    let text = path.to_string_lossy();
    shlex::try_quote(&text).unwrap_or_default().into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memo_keeps_its_letters_and_loses_its_power_over_the_terminal() {
        assert_eq!(harmless("chai \"मसाला\" ☕"), "chai \"मसाला\" ☕");
        assert_eq!(harmless("a\n\x1b[2J\u{9b}\u{202e}b"), r"a\n\u{1b}[2J\u{9b}\u{202e}b");
    }
}
