//! Whether two spellings are of one name.

use deunicode::deunicode_char;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};
use unicode_script::{Script, UnicodeScript};

use crate::text::{ascii_digit, visible};

pub(crate) const APOSTROPHES: [char; 5] = ['\'', '’', '‘', '`', '´'];
/// These are letters, as in Tongan and Uzbek, and are often typed as apostrophes.
const GLOTTAL_STOPS: [char; 2] = ['ʼ', 'ʻ'];
/// Persian has it where others type a space, or nothing.
const HALF_SPACE: char = '\u{200c}';

/// See [`Name::fits`](crate::name::Name::fits).
pub(crate) fn is_spelling_of(own: &str, given: &str) -> bool {
    let (own, given) = (readings(own), readings(given));
    own.iter().any(|own| given.iter().any(|given| has_words(own.clone(), given)))
}

fn has_words(mut own: Vec<String>, given: &[String]) -> bool {
    let is_enough = given.len() >= own.len().min(2);
    let mut take = |word| own.iter().position(|it| it == word).map(|at| own.swap_remove(at));
    is_enough && given.iter().all(|word| take(word).is_some())
}

/// Its words if punctuation parts them, if only spaces do, and if initials are also joined.
fn readings(text: &str) -> [Vec<String>; 3] {
    let text = Vec::from_iter(folded(text).chars());
    let is_sign = |it: char| !it.is_alphanumeric() && !is_combining_mark(it);
    let words = |text: String| {
        Vec::from_iter(text.split(is_sign).filter(|it| !it.is_empty()).map(String::from))
    };
    let parts_digits = |at: usize| {
        at > 0 && text[at - 1].is_numeric() && text.get(at + 1).is_some_and(|it| it.is_numeric())
    };
    let stays = |&at: &usize| !is_sign(text[at]) || text[at].is_whitespace() || parts_digits(at);
    let spaced = words((0..text.len()).filter(stays).map(|at| text[at]).collect());
    let is_initial = |it: &String| it.chars().count() == 1 && it.starts_with(char::is_uppercase);
    let joined =
        spaced.chunk_by(|one, next| is_initial(one) && is_initial(next)).map(<[_]>::concat);
    [words(text.iter().collect()), joined.collect(), spaced]
}

fn folded(text: &str) -> String {
    let text = visible(&text.replace(HALF_SPACE, "-"));
    let capitals = text.replace(APOSTROPHES, "").replace(GLOTTAL_STOPS, "").to_uppercase();
    let mut plain = String::new();
    for letter in capitals.nfkd().filter(|&it| !is_optional(it)) {
        match letter {
            // Arabic and Persian keyboards differ in these.
            'ى' | 'ی' => plain.push('ي'),
            'ک' => plain.push('ك'),
            'ة' => plain.push('ه'),
            _ => match in_ascii(letter) {
                Some(letters) => plain += letters,
                None => plain.push(ascii_digit(letter).unwrap_or(letter)),
            },
        }
    }
    plain.to_uppercase()
}

/// For Latin letters such as Đ and Ł, whose strokes are no marks.
fn in_ascii(letter: char) -> Option<&'static str> {
    let is_word = |it: &&str| !it.is_empty() && it.chars().all(char::is_alphabetic);
    deunicode_char(letter).filter(|_| letter.script() == Script::Latin).filter(is_word)
}

/// Accents, nuktas, the points of Hebrew and Arabic, and the stroke that stretches an Arabic word.
/// The vowels of India and Thailand have other classes, and tell names apart, as Burmese tones do.
fn is_optional(character: char) -> bool {
    let is_accent = matches!(canonical_combining_class(character), 1 | 7 | 10..=36 | 200..);
    character == 'ـ' || (is_accent && character.script() != Script::Myanmar)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_accents_and_punctuation_may_differ() {
        for (one, other) in [
            ("Ayşe Yılmaz", "AYŞE YILMAZ"),
            ("İbrahim Işık", "ibrahim isik"),
            ("Đặng Văn Đức", "DANG VAN DUC"),
            ("Łukasz Sørensen-Groß", "GROSS, LUKASZ SORENSEN"),
            ("Ɗanjuma Ƙasimu", "Danjuma Kasimu"),
            ("Νίκος Παππάς", "ΝΙΚΟΣ ΠΑΠΠΑΣ"),
            ("Пётр Иванов", "ПЕТР ИВАНОВ"),
            ("أحمد إبراهيم", "احمد ابراهيم"),
            ("مُحَمَّد علی", "محـمد علي"),
            ("علی\u{200c}رضا کریمی", "علي رضا كريمي"),
            ("ज़ाकिर ख़ान", "जाकिर खान"),
            ("Zoe Ng'ang'a", "Zoe Ng‘ang‘a"),
            ("Zoe Ng'ang'a", "Ngʼang´a Zoe"),
            ("J.K. Traders", "JK Traders"),
            ("J. K. Traders", "JK TRADERS"),
            ("Mary-Jane Otieno", "Otieno MaryJane"),
            ("አበበ በቀለ", "አበበ፡በቀለ"),
        ] {
            assert!(is_spelling_of(one, other) && is_spelling_of(other, one), "{one}, {other}");
        }
    }

    #[test]
    fn another_letter_or_vowel_is_another_name() {
        for (one, other) in [
            ("কমল দাস", "কামাল দাস"),
            ("रमा देवी", "रीमा देवी"),
            ("สุดา ใจดี", "สูดา ใจดี"),
            ("አበበ በቀለ", "አበባ በቀለ"),
            ("حسن علي", "حسين علي"),
            ("Иван Петров", "Ivan Petrov"),
            ("J.K. Traders", "JL Traders"),
            ("Adilə Məmmədli", "Adil Məmmədli"),
            ("Rauf Məmmədov", "Məmmədov"),
            ("Kiosk 1-23", "Kiosk 12-3"),
            ("Ann A Njeri", "Anna Njeri"),
            ("Ali Sha", "Alisha"),
            ("မြင့် အောင်", "မြင် အောင်"),
            ("Amina Otieno", "..."),
        ] {
            assert!(!is_spelling_of(one, other), "{one}, {other}");
        }
    }
}
