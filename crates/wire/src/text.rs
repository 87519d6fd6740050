//! Text as people paste it, with the invisible marks that editors, chat apps and web pages add.

use std::fmt;

use bitcoin::bech32::primitives::decode::CheckedHrpstring;
use bitcoin::bech32::{self, Bech32m, Hrp};

/// The longest that bech32m allows.
const MAX_CODE_CHARACTERS: usize = 1023;
/// No word of a sentence begins as a code does and is this long.
const MAX_WORD_CHARACTERS: usize = 20;

/// Of the Latin, Arabic, Persian, Devanagari, Bengali, Thai, Burmese, Khmer and full-width digits.
const ZEROS: [char; 9] = ['0', '٠', '۰', '०', '০', '๐', '၀', '០', '０'];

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

pub fn ascii_digit(character: char) -> Option<char> {
    let value = |zero: &char| u32::from(character).checked_sub((*zero).into());
    ZEROS.iter().find_map(|zero| char::from_digit(value(zero)?, 10))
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

/// An invoice or an address, and the text that was pasted with it.
#[derive(Debug, PartialEq, Eq)]
pub struct Pasted<'a> {
    pub before: &'a str,
    /// Squeezed, and with a sound checksum.
    pub code: String,
    pub after: &'a str,
}

#[derive(Debug, PartialEq, Eq)]
pub enum NoCode {
    Missing,
    /// Its first unbroken word.
    Damaged(String),
    Several,
}

/// The one bech32m code in `text` that starts with `prefix`. It may be wrapped over lines, so
/// its checksum tells where it ends.
pub fn find_code<'a>(text: &'a str, prefix: &str) -> Result<Pasted<'a>, NoCode> {
    let mut found = text.char_indices().filter_map(|(at, it)| {
        let is_start = prefix.starts_with(it.to_ascii_lowercase());
        is_start.then(|| read_code(text, at, prefix)).flatten()
    });
    match (found.next(), found.next()) {
        (None, _) => Err(NoCode::Missing),
        (Some(only), None) => only,
        (Some(_), Some(_)) => Err(NoCode::Several),
    }
}

/// What [`write_code`] wrote, from among other text.
pub fn read_bytes(text: &str, prefix: &str) -> Result<Vec<u8>, NoCode> {
    if text.len() > crate::invoice::MAX_TEXT_BYTES {
        return Err(NoCode::Missing);
    }
    let Pasted { code, .. } = find_code(text, &format!("{prefix}1"))?;
    let checked = CheckedHrpstring::new::<Bech32m>(&code).or(Err(NoCode::Missing))?;
    Ok(checked.byte_iter().collect())
}

pub fn write_code(f: &mut fmt::Formatter<'_>, prefix: &str, bytes: &[u8]) -> fmt::Result {
    bech32::encode_to_fmt::<Bech32m, _>(f, Hrp::parse_unchecked(prefix), bytes).or(Err(fmt::Error))
}

/// `None` if nothing but ordinary words starts at `start`.
fn read_code<'a>(text: &'a str, start: usize, prefix: &str) -> Option<Result<Pasted<'a>, NoCode>> {
    let (mut code, mut first_word) = (String::new(), None);
    let characters = text[start..].char_indices().chain([(text.len() - start, '.')]);
    for (at, it) in characters.filter(|&(_, it)| !has_no_width(it) && !marks_direction(it)) {
        if it.is_ascii_alphanumeric() {
            code.push(it.to_ascii_lowercase());
        } else if code.starts_with(prefix) && CheckedHrpstring::new::<Bech32m>(&code).is_ok() {
            return Some(Ok(Pasted { before: &text[..start], code, after: &text[start + at..] }));
        } else if it.is_whitespace() {
            first_word.get_or_insert(code.len());
        } else {
            break;
        }
        if code.len() > MAX_CODE_CHARACTERS
            || !code.starts_with(prefix) && !prefix.starts_with(&code)
        {
            break;
        }
    }
    code.truncate(first_word.unwrap_or(code.len()));
    let is_alone = visible(&text[..start]).trim().is_empty();
    let is_meant = code.starts_with(prefix) && (is_alone || code.len() > MAX_WORD_CHARACTERS);
    is_meant.then_some(Err(NoCode::Damaged(code)))
}
