//! Text as people paste it, with the invisible marks that editors, chat apps and web pages add.

/// What follows it is shown backwards, digits too.
const RIGHT_TO_LEFT_OVERRIDE: char = '\u{202e}';

/// Soft hyphens, zero-width spaces and joiners, and the byte order mark.
fn has_no_width(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}'..='\u{200d}' | '\u{2060}'..='\u{2065}' | '\u{feff}')
}

fn marks_direction(character: char) -> bool {
    matches!(
        character,
        '\u{61c}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}'
    )
}

pub fn visible(text: &str) -> String {
    text.replace(|it| has_no_width(it) || marks_direction(it), "")
}

/// Trimmed. Marks that can show its digits in another order stay, so that it is not read.
pub fn numeral(text: &str) -> String {
    let is_margin =
        |it: char| it.is_whitespace() || marks_direction(it) && it != RIGHT_TO_LEFT_OVERRIDE;
    text.replace(has_no_width, "").trim_matches(is_margin).into()
}

/// In lower case, with no space or line break. Only for text whose length or checksum shows a stray part.
pub fn squeezed(text: &str) -> String {
    visible(text).replace(char::is_whitespace, "").to_ascii_lowercase()
}
