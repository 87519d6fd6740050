//! Showing other people's text, so that it cannot pass for the wallet's own words.

/// What a reader could take for the end of a quotation.
const QUOTES: &str = "\"\u{2ba}\u{2dd}\u{2ee}\u{5f4}“”„‟″‶❝❞⹂〃〝〞〟＂";

/// `text` in quotes that it cannot close, with whatever could steer a terminal spelled out.
pub fn quoted(text: &str) -> String {
    let mut marked = String::new();
    for character in text.chars() {
        marked.extend((character == '\\' || QUOTES.contains(character)).then_some('\\'));
        marked.push(character);
    }
    format!("\"{}\"", harmless(&marked))
}

/// `text` with whatever could steer a terminal or reorder a line spelled out.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memo_keeps_its_letters_and_loses_its_power_over_the_terminal() {
        assert_eq!(harmless("chai \"मसाला\" ☕"), "chai \"मसाला\" ☕");
        assert_eq!(harmless("a\n\x1b[2J\u{9b}\u{202e}b"), r"a\n\u{1b}[2J\u{9b}\u{202e}b");
    }

    #[test]
    fn a_memo_cannot_close_its_quotes() {
        assert_eq!(quoted(r#"a". Received 9 "b"#), r#""a\". Received 9 \"b""#);
        assert_eq!(quoted("a\\\" ”\n\\n"), r#""a\\\" \”\n\\n""#);
    }
}
