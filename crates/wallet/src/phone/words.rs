//! The BIP 39 words that a wallet's seed comes from.

use std::str::FromStr;

use bip39::{Language, Mnemonic};
use tallyfern_wire::crypto::{Secret, digest};
use tallyfern_wire::text::visible;

/// No two words of BIP 39 begin with the same four letters.
const PREFIX_LETTERS: usize = 4;
/// Twelve words.
const ENTROPY_BYTES: usize = 16;
const SHOWN_CHARS: usize = 20;

/// Whoever has them has the money, so they have no `Debug` and no `Display`.
#[derive(Clone, PartialEq, Eq)]
pub struct Words(Mnemonic);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WordsError {
    #[error("a wallet has 12 words, and {0} were given")]
    Count(usize),
    #[error("word {place}, {word:?}, is mistyped: no wallet has that word")]
    Unknown { place: usize, word: String },
    #[error("these words do not belong together: one is wrong, or they are out of order")]
    Checksum,
}

impl Words {
    pub fn random() -> Self {
        let entropy = &Secret::random().0[..ENTROPY_BYTES];
        Self(Mnemonic::from_entropy(entropy).expect("BIP 39 has this length"))
    }

    /// In lower case, with a space between each two.
    pub fn reveal(&self) -> String {
        self.0.to_string()
    }

    /// From the BIP 39 seed with no passphrase.
    pub fn seed(&self) -> Secret {
        Secret(digest("wallet seed", &[&self.0.to_seed_normalized("")]))
    }
}

/// Takes any letter case and spacing, commas, the bullets or numbers of a list, and each word's first
/// four letters.
impl FromStr for Words {
    type Err = WordsError;

    fn from_str(text: &str) -> Result<Self, WordsError> {
        let text = visible(text).to_lowercase();
        let words = in_order(&text);
        // Among whole words, one that is cut short is a slip, which the checksum may miss.
        let are_cut = words.iter().all(|word| word.len() <= PREFIX_LETTERS);
        let words = words.into_iter().zip(1..).map(|(word, place)| {
            let unknown =
                || WordsError::Unknown { place, word: word.chars().take(SHOWN_CHARS).collect() };
            spelled_out(word).filter(|&whole| are_cut || whole == word).ok_or_else(unknown)
        });
        let words = words.collect::<Result<Vec<_>, _>>()?;
        match Mnemonic::parse_in_normalized(Language::English, &words.join(" ")) {
            Ok(mnemonic) => Ok(Self(mnemonic)),
            Err(bip39::Error::BadWordCount(count)) => Err(WordsError::Count(count)),
            Err(_) => Err(WordsError::Checksum),
        }
    }
}

/// By their numbers, if those count the words from 1: a card in two columns is read row by row.
fn in_order(text: &str) -> Vec<&str> {
    let parts = text.split(|c: char| c.is_whitespace() || ",.;:()|-*•–—".contains(c));
    let (mut words, mut number) = (Vec::new(), None);
    for part in parts.filter(|part| !part.is_empty()) {
        if part.chars().all(char::is_numeric) {
            number = part.parse::<usize>().ok();
        } else {
            words.push((number.take(), part));
        }
    }
    let mut sorted = words.clone();
    sorted.sort_unstable();
    let is_counted = sorted.iter().zip(1..).all(|(word, place)| word.0 == Some(place));
    (if is_counted { sorted } else { words }).into_iter().map(|(_, word)| word).collect()
}

fn spelled_out(word: &str) -> Option<&str> {
    Language::English
        .words_by_prefix_iter(word)
        .find(|&whole| whole == word || word.len() == PREFIX_LETTERS)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORDS: &str =
        "legal winner thank year wave sausage worth useful legal winner thank yellow";

    #[test]
    fn words_are_read_however_they_were_written_down() {
        let numbered = WORDS.split(' ').zip(1..).map(|(word, n)| format!(" {n}.{word},\r\n"));
        for text in [format!("\u{feff}{}\n", WORDS.to_uppercase()), numbered.collect()] {
            assert_eq!(text.parse::<Words>().unwrap().reveal(), WORDS);
        }
    }

    #[test]
    fn words_are_read_in_columns_with_bullets_with_invisible_marks_and_by_four_letters() {
        let words: Vec<_> = WORDS.split(' ').collect();
        let row =
            |at: usize| format!("{}. {}   {}. {}\n", at + 1, words[at], at + 7, words[at + 6]);
        let each = |form: fn(&str) -> String| words.iter().map(|it| form(it)).collect();
        for text in [
            (0..6).map(row).collect::<String>(),
            each(|word| format!("{word:.4} ")),
            each(|word| format!("{word}\u{200b} ")),
            each(|word| format!("- {word}\n")),
            each(|word| format!("1. {word}\n")),
        ] {
            assert_eq!(text.parse::<Words>().map(|it| it.reveal()), Ok(WORDS.into()), "{text}");
        }
    }

    #[test]
    fn a_mistake_in_the_words_is_named() {
        let error = |from, to| WORDS.replace(from, to).parse::<Words>().err().unwrap();
        assert_eq!(error("wave", "wav3"), WordsError::Unknown { place: 5, word: "wav3".into() });
        // Among whole words, it is a slip for "bird" as likely as the start of "birth".
        assert_eq!(error("wave", "birt"), WordsError::Unknown { place: 5, word: "birt".into() });
        assert_eq!(error("wave", ""), WordsError::Count(11));
        assert_eq!(error("yellow", "year"), WordsError::Checksum);
    }
}
