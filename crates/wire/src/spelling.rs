//! Whether two spellings are of one name.

use deunicode::deunicode_char;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{canonical_combining_class, is_combining_mark};
use unicode_script::{Script, UnicodeScript};

use crate::text::{ascii_digit, visible};

pub(crate) const APOSTROPHES: [char; 7] = ['\'', '’', '‘', '`', '´', 'ʼ', 'ʻ'];

/// See [`Name::fits`](crate::name::Name::fits).
pub(crate) fn is_spelling_of(own: &str, given: &str) -> bool {
    let (own, given) = (readings(own), readings(given));
    let is_same = own[0].concat() == given[0].concat();
    is_same || own.iter().any(|own| given.iter().any(|given| has_words(own.clone(), given)))
}

fn has_words(mut own: Vec<String>, given: &[String]) -> bool {
    let is_enough = given.len() >= own.len().min(2);
    let mut take = |word| own.iter().position(|it| it == word).map(|at| own.swap_remove(at));
    is_enough && given.iter().all(|word| take(word).is_some())
}

/// Its words if punctuation parts them, and if only spaces do.
fn readings(text: &str) -> [Vec<String>; 2] {
    let text = folded(text);
    let is_sign = |it: char| !it.is_alphanumeric() && !is_combining_mark(it);
    let words =
        |text: &str| text.split(is_sign).filter(|it| !it.is_empty()).map(Into::into).collect();
    [words(&text), words(&text.replace(|it: char| is_sign(it) && !it.is_whitespace(), ""))]
}

fn folded(text: &str) -> String {
    let capitals = visible(text).replace(APOSTROPHES, "").to_uppercase();
    let mut plain = String::new();
    for letter in capitals.nfkd().filter(|&it| !is_optional(it)) {
        match letter {
            // Arabic and Persian keyboards differ in these.
            'ى' | 'ی' => plain.push('ي'),
            'ک' => plain.push('ك'),
            'ة' => plain.push('ه'),
            // Such as Đ and Ł, whose strokes are no marks.
            _ if letter.script() == Script::Latin => plain += deunicode_char(letter).unwrap_or("?"),
            _ => plain.push(ascii_digit(letter).unwrap_or(letter)),
        }
    }
    plain.to_uppercase()
}

/// Accents, nuktas, the points of Hebrew and Arabic, and the stroke that stretches an Arabic word.
/// The vowels of India and Thailand have other classes, and tell names apart.
fn is_optional(character: char) -> bool {
    character == 'ـ' || matches!(canonical_combining_class(character), 1 | 7 | 10..=36 | 200..)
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
            ("Amina Otieno", "..."),
        ] {
            assert!(!is_spelling_of(one, other), "{one}, {other}");
        }
    }
}
