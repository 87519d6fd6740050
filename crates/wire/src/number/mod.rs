//! Phone numbers and till numbers, as people type them.
//!
//! The directory has the lengths of its own country's numbers. Where those give no reading or
//! several, libphonenumber's patterns decide. They never overrule the only reading, as new ranges
//! come into use before an app knows of them.

mod plan;

use std::collections::BTreeSet;
use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use self::plan::Plan;
use crate::text::{ascii_digit, numeral};

const TILL_DIGITS: RangeInclusive<usize> = 5..=7;
/// With the country's code, as in E.164.
const PHONE_DIGITS: RangeInclusive<usize> = 8..=15;
const FIRST_PHONE: u64 = 10_u64.pow(*TILL_DIGITS.end() as u32);
const MAX_TEXT_BYTES: usize = 120;
const SEPARATORS: &str = "-‐‒–—―−ー.()";

/// A phone's, with its country's code, or a till's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Number(u64);

/// How people in one country write their mobile numbers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dialling {
    country_code: u16,
    /// What stands before a number within the country, such as 0.
    trunk_prefix: String,
    /// The digits that can follow either.
    lengths: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NumberError {
    #[error(
        "a number has only digits, spaces, dashes and a + at its start, and this one has {0:?}"
    )]
    Character(char),
    #[error(
        "a spreadsheet has rounded this number, and lost digits. Make the column text, and enter \
         the numbers again"
    )]
    Rounded,
    #[error(
        "this number has a decimal point, as a spreadsheet gives it. Make the column text, or \
         leave the point and what follows it out"
    )]
    Decimal,
    #[error(
        "this is no whole number: a phone's has {lengths} digits after {prefix}, and a till's has 5 \
         to 7. Another country's starts with +"
    )]
    Length { lengths: String, prefix: String },
    #[error("this number can be read with or without its country's code: start it with +{0}")]
    Ambiguous(u16),
}

impl Number {
    /// Whether `text` is meant as a number, and not as an invoice. It may still be mistyped.
    pub fn is_meant_by(text: &str) -> bool {
        let count = |is_so: fn(char) -> bool| text.chars().filter(|&it| is_so(it)).count();
        text.len() <= MAX_TEXT_BYTES
            && count(char::is_numeric) > count(char::is_alphabetic)
            && !text.to_ascii_lowercase().contains("tally")
    }

    pub fn digits(self) -> u64 {
        self.0
    }
}

impl fmt::Display for Number {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", if self.0 < FIRST_PHONE { "" } else { "+" }, self.0)
    }
}

/// Whether it starts with a plus, and its digits.
fn digits_of(text: &str) -> Result<(bool, String), NumberError> {
    // Of the variant forms only the full-width ones are folded, as a ² or a ½ is no digit.
    let narrow = |it: char| match it {
        '！'..='～' | '‑' => it.nfkc().next().unwrap_or(it),
        _ => it,
    };
    let text = String::from_iter(numeral(text).chars().map(narrow)).to_ascii_lowercase();
    // Spreadsheets keep a leading zero in these ways.
    let text = text.trim_start_matches(['\'', '’', '=']).trim_matches('"');
    if text.contains("e+") {
        return Err(NumberError::Rounded);
    }
    let text = text.strip_prefix("tel:").unwrap_or(text);
    if is_decimal(text) {
        return Err(NumberError::Decimal);
    }
    // Callers from abroad leave that zero out. At the very start it is the local form.
    let is_left_out = |&(code, rest): &(&str, &str)| {
        let (code, rest) = (only_digits(code), only_digits(rest));
        !code.is_empty() && !Plan::has_zero_between(&code, &rest)
    };
    let text =
        text.split_once("(0)").filter(is_left_out).map_or(text.into(), |it| [it.0, it.1].concat());
    let mut rest =
        text.chars().filter(|&it| !it.is_whitespace() && !SEPARATORS.contains(it)).peekable();
    let has_plus = rest.next_if_eq(&'+').is_some();
    let digits = rest.map(|it| ascii_digit(it).ok_or(NumberError::Character(it)));
    Ok((has_plus, digits.collect::<Result<_, _>>()?))
}

fn only_digits(text: &str) -> String {
    text.chars().filter_map(ascii_digit).collect()
}

/// Points also part groups of digits, as in 07.12.34.56.78 or 523.000.
fn is_decimal(text: &str) -> bool {
    let [whole, fraction] = &Vec::from_iter(text.split('.').map(only_digits))[..] else {
        return false;
    };
    let is_whole = whole.len() >= *TILL_DIGITS.start() && fraction.bytes().all(|it| it == b'0');
    !fraction.is_empty() && (fraction.len() <= 2 || is_whole)
}

impl Dialling {
    pub fn new(country_code: u16, trunk_prefix: &str, lengths: Vec<u8>) -> Self {
        Self { country_code, trunk_prefix: trunk_prefix.into(), lengths }
    }

    pub fn read(&self, text: &str) -> Result<Number, NumberError> {
        let ((has_plus, digits), code) = (digits_of(text)?, self.country_code.to_string());
        let abroad = digits.strip_prefix("00").map(|it| it.trim_start_matches('0'));
        let is_short = TILL_DIGITS.contains(&digits.len()) && !digits.starts_with('0');
        let is_phone = |it: &str| PHONE_DIGITS.contains(&(code.len() + it.len()));
        let own = |national: String| format!("{code}{national}");
        let phone = match has_plus.then_some(&*digits).or(abroad) {
            Some(whole) => match whole.strip_prefix(&code) {
                Some(rest) => self.national(&[rest])?.map(own),
                None => Some(whole.to_owned()),
            },
            None if is_short => match self.by_length(&digits).filter(|it| is_phone(it)) {
                Some(national) => Some(own(national.into())),
                None => return digits.parse().map(Number).map_err(|_| self.wrong_length()),
            },
            None => {
                let forms = [Some(&*digits), digits.strip_prefix(&code)];
                self.national(&Vec::from_iter(forms.into_iter().flatten()))?.map(own)
            }
        };
        let whole = phone.filter(|it| PHONE_DIGITS.contains(&it.len()) && !it.starts_with('0'));
        whole.and_then(|it| it.parse().ok()).map(Number).ok_or_else(|| self.wrong_length())
    }

    /// What follows the country's code, if one of `forms` is what people dial at home.
    fn national(&self, forms: &[&str]) -> Result<Option<String>, NumberError> {
        let plan = Plan::of(self.country_code);
        let is_mobile =
            |it: &String| self.has_length(it) && plan.is_some_and(|plan| plan.is_mobile(it));
        let mut readings =
            BTreeSet::from_iter(forms.iter().filter_map(|it| self.by_length(it).map(String::from)));
        // A spreadsheet drops a first 0, which can be the number's own, or half of a trunk prefix.
        let with_zero = |it: &&str| self.by_length(&format!("0{it}")).map(String::from);
        readings.extend(forms.iter().filter_map(with_zero).filter(is_mobile));
        if readings.is_empty() {
            let rewritten = forms.iter().filter_map(|it| Some(plan?.without_home_prefix(it)));
            readings.extend(rewritten.filter(is_mobile));
        }
        if readings.len() > 1 {
            readings.retain(is_mobile);
            if readings.len() != 1 {
                return Err(NumberError::Ambiguous(self.country_code));
            }
        }
        Ok(readings.pop_first())
    }

    /// What follows the country's code, if `digits` is a whole number with or without the trunk prefix.
    fn by_length<'a>(&self, digits: &'a str) -> Option<&'a str> {
        let fits =
            |it: &&str| self.has_length(it) && !(self.trunk_prefix == "0" && it.starts_with('0'));
        digits.strip_prefix(&*self.trunk_prefix).filter(fits).or(Some(digits).filter(fits))
    }

    fn has_length(&self, national: &str) -> bool {
        self.lengths.iter().any(|&length| usize::from(length) == national.len())
    }

    fn wrong_length(&self) -> NumberError {
        let lengths = Vec::from_iter(self.lengths.iter().map(u8::to_string)).join(" or ");
        let prefix = match &*self.trunk_prefix {
            "" => format!("+{}", self.country_code),
            trunk => format!("{trunk} or +{}", self.country_code),
        };
        NumberError::Length { lengths, prefix }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<String, NumberError> {
        assert!(Number::is_meant_by(text), "{text}");
        Dialling::new(254, "0", vec![9]).read(text).map(|it| it.to_string())
    }

    #[test]
    fn a_number_is_the_same_however_it_is_typed() {
        for text in [
            "0712345678",
            "712345678",
            "254712345678",
            "+254 712 345 678",
            "(+254) 712-345–678",
            "+254 (0)712 345678",
            "2540712345678",
            "00254712345678",
            "000 254 712345678",
            "07.12.34.56.78",
            "\u{202a}+254\u{a0}712\u{a0}345678\u{202c}\r\n",
            "tel:+254712345678",
            "'0712345678",
            "=\"0712345678\"",
            "٠٧١٢٣٤٥٦٧٨",
            "＋２５４（０）７１２－３４５６７８",
        ] {
            assert_eq!(read(text).as_deref(), Ok("+254712345678"), "{text}");
        }
        assert_eq!(read("523 456").as_deref(), Ok("523456"));
        assert_eq!(read("523.000").as_deref(), Ok("523000"));
        for text in ["+256 772 123456", "+256 (0)772 123456", "00256(0)772123456"] {
            assert_eq!(read(text).as_deref(), Ok("+256772123456"), "{text}");
        }
    }

    #[test]
    fn a_zero_that_belongs_to_a_number_is_not_dropped() {
        assert_eq!(read("+39 (0)6 1234 5678").as_deref(), Ok("+390612345678"));
        assert_eq!(read("00225 (0)7 01 23 45 67").as_deref(), Ok("+2250701234567"));
        assert_eq!(read("+39 (0)347 1234567").as_deref(), Ok("+393471234567"));
    }

    #[test]
    fn a_doubtful_number_is_refused_and_never_guessed() {
        let too_long = format!("+1{}", "9".repeat(30));
        for text in
            ["071234567", "07123456789", "1234", "052345", "+25471234567", "+1234", &too_long]
        {
            assert!(matches!(read(text), Err(NumberError::Length { .. })), "{text}");
        }
        assert_eq!(read("2.54712E+11"), Err(NumberError::Rounded));
        for text in ["523456.0", "5234.0", "52345.00", "523 456.5", "712345678.000"] {
            assert_eq!(read(text), Err(NumberError::Decimal), "{text}");
        }
        assert_eq!(read("O712345678"), Err(NumberError::Character('o')));
        assert_eq!(read("0712345678/9"), Err(NumberError::Character('/')));
        assert_eq!(read("\u{202e}0712345678"), Err(NumberError::Character('\u{202e}')));
        let indonesia = Dialling::new(62, "0", vec![9, 10, 11, 12]);
        assert_eq!(indonesia.read("62212345678"), Err(NumberError::Ambiguous(62)));
        assert_eq!(read("071234567²"), Err(NumberError::Character('²')));
        assert!(!Number::is_meant_by("tally1234567890") && !Number::is_meant_by("Amina"));
    }
}
