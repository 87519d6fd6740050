//! Text as people paste it, with the invisible marks that editors, chat apps and web pages add.

/// Soft hyphens, zero-width spaces and joiners, marks of direction, and the byte order mark.
fn is_invisible(character: char) -> bool {
    matches!(
        character,
        '\u{ad}' | '\u{61c}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}'
            | '\u{2060}'..='\u{2069}' | '\u{feff}'
    )
}

pub fn visible(text: &str) -> String {
    text.replace(is_invisible, "")
}

/// In lower case, with no space or line break. Only for text whose length or checksum shows a stray part.
pub fn squeezed(text: &str) -> String {
    visible(text).replace(char::is_whitespace, "").to_ascii_lowercase()
}
