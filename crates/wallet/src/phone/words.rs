//! The BIP 39 words that a wallet's seed comes from.

use std::str::FromStr;

use bip39::{Language, Mnemonic};
use tallyfern_wire::crypto::{Secret, digest};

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

/// Takes any letter case and spacing, commas, and the numbers of a list.
impl FromStr for Words {
    type Err = WordsError;

    fn from_str(text: &str) -> Result<Self, WordsError> {
        let text = text.to_lowercase();
        let parts = text.split(|c: char| c.is_whitespace() || ",.;:)\u{feff}".contains(c));
        let words: Vec<_> = parts.filter(|part| !part.chars().all(char::is_numeric)).collect();
        if let Some(at) = words.iter().position(|word| Language::English.find_word(word).is_none())
        {
            let word = words[at].chars().take(SHOWN_CHARS).collect();
            return Err(WordsError::Unknown { place: at + 1, word });
        }
        match Mnemonic::parse_in_normalized(Language::English, &words.join(" ")) {
            Ok(mnemonic) => Ok(Self(mnemonic)),
            Err(bip39::Error::BadWordCount(count)) => Err(WordsError::Count(count)),
            Err(_) => Err(WordsError::Checksum),
        }
    }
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
    fn a_mistake_in_the_words_is_named() {
        let error = |from, to| WORDS.replace(from, to).parse::<Words>().err().unwrap();
        assert_eq!(error("wave", "wav3"), WordsError::Unknown { place: 5, word: "wav3".into() });
        assert_eq!(error("wave", ""), WordsError::Count(11));
        assert_eq!(error("yellow", "year"), WordsError::Checksum);
    }
}
