//! The code with which a customer lets support see her wallet. See `docs/operating/support.md`.
//!
//! The phone makes it with no coverage, from a secret that only it and its relay can work out. Its
//! digits are the relay (2), the start of the wallet's key (4), hints (1), a proof (8) and a check (1).

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::Serialize;
use unicode_normalization::UnicodeNormalization;

use crate::crypto::{DhKey, DhPublic};
use crate::text::{ascii_digit, visible};
use crate::{PhoneId, Reference, RelayId};

const DIGITS: usize = 16;
const RELAYS: u16 = 100;
/// A relay with 400,000 phones has about 50 whose keys start alike.
const KEY_BITS: u32 = 13;
const PROOFS: u64 = 100_000_000;
/// A relay takes the codes of this period, the last and the next, as a phone's clock may be wrong.
const PERIOD_SECONDS: u64 = 6 * 3600;
const MAX_TEXT_BYTES: usize = 256;

/// What only the phone knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Hints {
    pub has_unsent_payments: bool,
    /// As plain coins, or in a close whose payout the phone has yet to see.
    pub has_money_outside: bool,
    pub lacks_channel: bool,
    /// The others then mean nothing.
    pub is_read_only: bool,
}

impl Hints {
    const READ_ONLY: u8 = 8;

    fn digit(self) -> u8 {
        let bits = [self.has_unsent_payments, self.has_money_outside, self.lacks_channel];
        let digit = (0..).zip(bits).map(|(at, is_set)| u8::from(is_set) << at).sum();
        if self.is_read_only { Self::READ_ONLY } else { digit }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SupportCode {
    relay: u16,
    key_start: u16,
    hints: u8,
    proof: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotASupportCode {
    #[error("a support code has {DIGITS} digits. `tallyfern wallet support-code` shows one")]
    Shape,
    #[error("a digit of this code is wrong. Have it read out again")]
    Check,
    #[error("this is a payment's reference. `tallyfern payment {0}` tells where that payment is")]
    Reference(Reference),
}

impl SupportCode {
    pub fn new(
        phone: &DhKey,
        (relay, relay_key): (RelayId, &DhPublic),
        hints: Hints,
        unix_seconds: u64,
    ) -> Self {
        let [first, second, ..] = phone.public().0;
        let key_start = u16::from_be_bytes([first, second]) >> (u16::BITS - KEY_BITS);
        let code = Self { relay: relay.0 % RELAYS, key_start, hints: hints.digit(), proof: 0 };
        let [_, proof, _] = code.proofs(phone, relay_key, unix_seconds).unwrap_or_default();
        Self { proof, ..code }
    }

    /// `None` for a key of low order, with which no link is made either.
    fn proofs(&self, own: &DhKey, other: &DhPublic, unix_seconds: u64) -> Option<[u64; 3]> {
        let (shared, now) = (own.agree(other)?, unix_seconds / PERIOD_SECONDS);
        Some([now.saturating_sub(1), now, now + 1].map(|period| {
            let bytes = shared.derive("support code", &[&period.to_le_bytes(), &[self.hints]]).0;
            u64::from_le_bytes(*bytes.first_chunk().expect("a secret is longer")) % PROOFS
        }))
    }

    pub fn may_be_for(&self, relay: RelayId) -> bool {
        relay.0 % RELAYS == self.relay
    }

    /// Its wallet's key is among these.
    pub fn phones(&self) -> RangeInclusive<PhoneId> {
        let (free_bits, key) = (u16::BITS - KEY_BITS, |start: u16, fill| {
            DhPublic(std::array::from_fn(|at| *start.to_be_bytes().get(at).unwrap_or(&fill)))
        });
        let first = self.key_start << free_bits;
        key(first, 0)..=key(first | ((1 << free_bits) - 1), u8::MAX)
    }

    pub fn is_from(&self, phone: &PhoneId, relay_key: &DhKey, unix_seconds: u64) -> bool {
        self.proofs(relay_key, phone, unix_seconds).is_some_and(|it| it.contains(&self.proof))
    }

    pub fn hints(&self) -> Hints {
        let [has_unsent_payments, has_money_outside, lacks_channel, is_read_only] =
            [0, 1, 2, 3].map(|at| self.hints >> at & 1 == 1);
        Hints { has_unsent_payments, has_money_outside, lacks_channel, is_read_only }
    }

    fn digits(&self) -> String {
        let Self { relay, key_start, hints, proof } = self;
        let body = format!("{relay:02}{key_start:04}{hints}{proof:08}");
        format!("{body}{}", luhn_digit(&body))
    }
}

/// As on a bank card, it shows any one wrong digit, and nearly any two that have changed places.
fn luhn_digit(digits: &str) -> u32 {
    let weighed = digits.bytes().rev().zip([2, 1].into_iter().cycle());
    let sum: u32 =
        weighed.map(|(it, by)| u32::from(it - b'0') * by).map(|it| it / 10 + it % 10).sum();
    (10 - sum % 10) % 10
}

impl fmt::Display for SupportCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digits = self.digits();
        f.pad(&[0, 4, 8, 12].map(|at| &digits[at..at + 4]).join("-"))
    }
}

/// `None` unless all of `word` is digits, or letters that look like 0 or 1.
fn digits_of(word: &str) -> Option<String> {
    let digit = |character: char| match character.to_ascii_lowercase() {
        'o' => Some('0'),
        'i' | 'l' => Some('1'),
        other => ascii_digit(other),
    };
    word.chars().map(digit).collect()
}

/// Spaces and punctuation do not count, and words may stand before and after the code.
impl FromStr for SupportCode {
    type Err = NotASupportCode;

    fn from_str(text: &str) -> Result<Self, NotASupportCode> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(NotASupportCode::Shape);
        }
        let plain = String::from_iter(visible(text).nfkc());
        let words = Vec::from_iter(plain.split(|it: char| !it.is_alphanumeric()).map(digits_of));
        let runs = words.split(Option::is_none);
        let runs = runs.map(|run| String::from_iter(run.iter().flatten().map(String::as_str)));
        let [digits] = &Vec::from_iter(runs.filter(|it| it.len() == DIGITS))[..] else {
            return Err(text.parse().map_or(NotASupportCode::Shape, NotASupportCode::Reference));
        };
        let read = || {
            let (relay, key_start) = (digits[..2].parse().ok()?, digits[2..6].parse().ok()?);
            let (hints, proof) = (digits[6..7].parse().ok()?, digits[7..15].parse().ok()?);
            let code = Self { relay, key_start, hints, proof };
            let is_sound = key_start < 1 << KEY_BITS && hints <= Hints::READ_ONLY;
            (is_sound && code.digits() == *digits).then_some(code)
        };
        read().ok_or(NotASupportCode::Check)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::Secret;

    const NOW: u64 = 1_800_000_000;

    fn keys() -> [DhKey; 3] {
        [1, 2, 3].map(|it| Secret([it; 32]).link_key())
    }

    fn code(hints: Hints) -> SupportCode {
        let [phone, relay, _] = keys();
        SupportCode::new(&phone, (RelayId(107), &relay.public()), hints, NOW)
    }

    #[test]
    fn a_code_holds_for_one_wallet_at_one_relay_for_some_hours() {
        let hints = Hints { has_money_outside: true, ..Hints::default() };
        let (code, [phone, relay, other]) = (code(hints), keys());
        assert_eq!(code.hints(), hints);
        assert!(code.phones().contains(&phone.public()) && code.may_be_for(RelayId(107)));
        let holds =
            |hours: i64| code.is_from(&phone.public(), &relay, NOW.strict_add_signed(3600 * hours));
        assert_eq!([-12, -6, 0, 6, 12].map(holds), [false, true, true, true, false]);
        assert!(!code.is_from(&other.public(), &relay, NOW));
        assert!(!code.is_from(&phone.public(), &other, NOW));
        assert!(!SupportCode { hints: 0, ..code }.is_from(&phone.public(), &relay, NOW));
    }

    #[test]
    fn a_code_is_read_as_people_type_it_and_any_wrong_digit_is_named() {
        let (code, text) = (code(Hints::default()), code(Hints::default()).to_string());
        let ways = [" ", "", "\u{2013}", ". ", "\u{a0}"].map(|it| text.replace('-', it));
        for typed in ways.into_iter().chain([text.replace('0', "O"), text.replace('7', "７")]) {
            assert_eq!(format!(" {typed}.\n").parse(), Ok(code), "{typed}");
        }
        for (at, digit) in (0..DIGITS).flat_map(|at| (b'0'..=b'9').map(move |it| (at, it))) {
            let mut typed = code.digits().into_bytes();
            if std::mem::replace(&mut typed[at], digit) != digit {
                let read = String::from_utf8(typed).unwrap().parse::<SupportCode>();
                assert_eq!(read, Err(NotASupportCode::Check));
            }
        }
        for typed in ["", &text[1..], &"é".repeat(8)] {
            assert_eq!(typed.parse::<SupportCode>(), Err(NotASupportCode::Shape));
        }
        let reference = "3f9a-07c2-55e1-b0d4";
        let named = NotASupportCode::Reference(reference.parse().unwrap());
        assert_eq!(reference.parse::<SupportCode>(), Err(named));
    }

    #[test]
    fn a_code_is_found_among_words_and_in_other_digits_but_is_never_guessed() {
        let (code, text) = (code(Hints::default()), code(Hints::default()).to_string());
        let in_digits_from = |zero: char| {
            let digit = |it: char| char::from_u32(u32::from(zero) + it.to_digit(10)?);
            String::from_iter(text.chars().map(|it| digit(it).unwrap_or(it)))
        };
        for typed in [
            format!("code:{text}"),
            format!("\u{feff}Support code: “{text}”. Thanks!\r\n"),
            format!("[10:42, 1/10/2027] Bob Otieno: {text}"),
            format!(r#"{{"kind":"support_code","code":"{text}"}}"#),
            format!("الرمز: \u{200f}{}", in_digits_from('٠')),
            in_digits_from('۰'),
            in_digits_from('०'),
        ] {
            assert_eq!(typed.parse(), Ok(code), "{typed}");
        }
        let twice = format!("{text} or {text}");
        for typed in [twice, format!("{text}7"), text.replacen('-', " or ", 1)] {
            assert_eq!(typed.parse::<SupportCode>(), Err(NotASupportCode::Shape), "{typed}");
        }
    }
}
