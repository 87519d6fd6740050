//! A network's currency, and amounts as people read and type them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Amount;
use crate::limits::MAX_AMOUNT;
use crate::text::numeral;

const CODE_LETTERS: std::ops::RangeInclusive<usize> = 2..=8;
const MAX_DECIMALS: u8 = 8;
/// Names the smallest unit, where a bare number would leave a doubt.
pub const UNITS: &str = "units";

/// What the chain's money stands for. With two decimals, an [`Amount`] counts hundredths of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Currency {
    code: String,
    decimals: u8,
}

impl Currency {
    pub fn code(&self) -> &str {
        &self.code
    }

    pub fn decimals(&self) -> u8 {
        self.decimals
    }

    pub(crate) fn check(&self) -> Result<(), String> {
        let is_code = CODE_LETTERS.contains(&self.code.len())
            && self.code.bytes().all(|it| it.is_ascii_uppercase())
            && !self.code.eq_ignore_ascii_case(UNITS);
        if is_code && self.decimals <= MAX_DECIMALS { Ok(()) } else { Err(currency_rule()) }
    }
}

fn currency_rule() -> String {
    let (least, most) = CODE_LETTERS.into_inner();
    format!(
        "a currency is {least} to {most} letters and up to {MAX_DECIMALS} decimals, as in KES:2"
    )
}

/// Reads `KES:2`.
impl FromStr for Currency {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (code, decimals) = text.trim().split_once(':').ok_or_else(currency_rule)?;
        let decimals = decimals.parse().map_err(|_| currency_rule())?;
        let currency = Self { code: code.to_ascii_uppercase(), decimals };
        currency.check().map(|()| currency)
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.code, self.decimals)
    }
}

/// `2,500`, or with a currency `25.00 KES`.
pub fn shown(amount: Amount, currency: Option<&Currency>) -> String {
    let Some(Currency { code, decimals }) = currency else { return grouped(&amount.to_string()) };
    let places = usize::from(*decimals);
    let digits = format!("{amount:0width$}", width = places + 1);
    let (whole, fraction) = digits.split_at(digits.len() - places);
    format!("{}{}{fraction} {code}", grouped(whole), if places > 0 { "." } else { "" })
}

fn grouped(digits: &str) -> String {
    let mut text = digits.to_owned();
    (1..digits.len().div_ceil(3)).for_each(|group| text.insert(digits.len() - 3 * group, ','));
    text
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AmountError {
    #[error(
        "an amount is a whole number up to {}, or has the currency's code, as in \"25.50 KES\"",
        shown(MAX_AMOUNT, None)
    )]
    Unreadable,
    #[error("this network names no currency, so an amount cannot be in {0}")]
    NoCurrency(String),
    #[error("this network's currency is {ours}, not {given}")]
    OtherCurrency { ours: String, given: String },
    #[error("an amount in {} has up to {} decimals", .0.code, .0.decimals)]
    Decimals(Currency),
}

/// An amount as someone has typed it. Only the network's currency tells what it is worth.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TypedAmount {
    /// With the point left out.
    digits: u64,
    decimals: usize,
    /// `None` for the smallest unit.
    code: Option<String>,
}

impl TypedAmount {
    pub fn is_zero(&self) -> bool {
        self.digits == 0
    }

    pub fn worth(&self, currency: Option<&Currency>) -> Result<Amount, AmountError> {
        let Some(given) = self.code.clone() else { return Ok(self.digits) };
        let Some(currency) = currency else { return Err(AmountError::NoCurrency(given)) };
        if given != currency.code {
            return Err(AmountError::OtherCurrency { ours: currency.code.clone(), given });
        }
        // Spare zeros are refused too, as "2.500" may mean thousands.
        let lacking = usize::from(currency.decimals).checked_sub(self.decimals);
        let lacking = lacking.ok_or_else(|| AmountError::Decimals(currency.clone()))?;
        let amount = (0..lacking).try_fold(self.digits, |sum, _| sum.checked_mul(10));
        amount.filter(|it| *it <= MAX_AMOUNT).ok_or(AmountError::Unreadable)
    }
}

/// Commas count only where [`shown`] prints them, so that "12,50" is never read as 1250.
impl FromStr for TypedAmount {
    type Err = AmountError;

    fn from_str(text: &str) -> Result<Self, AmountError> {
        let text = numeral(text);
        let (number, code) = split_code(&text);
        let code = code.filter(|it| !it.eq_ignore_ascii_case(UNITS));
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let plain = whole.replace(',', "");
        let digits = format!("{plain}{fraction}").parse().or(Err(AmountError::Unreadable))?;
        let is_sound = plain.parse().is_ok_and(|it| whole == plain || whole == shown(it, None))
            && (!number.contains('.') || code.is_some() && !fraction.is_empty())
            && code.is_none_or(|it| CODE_LETTERS.contains(&it.len()))
            && digits <= MAX_AMOUNT;
        let code = code.map(str::to_ascii_uppercase);
        let amount = Self { digits, decimals: fraction.len(), code };
        if is_sound { Ok(amount) } else { Err(AmountError::Unreadable) }
    }
}

/// The number, and the letters that stand before or after it.
pub fn split_code(text: &str) -> (&str, Option<&str>) {
    let is_letter = |it: char| it.is_ascii_alphabetic();
    let (number, code) = match text.trim_start_matches(is_letter) {
        rest if rest.len() < text.len() => (rest, &text[..text.len() - rest.len()]),
        _ => text.split_at(text.trim_end_matches(is_letter).len()),
    };
    (number.trim(), Some(code).filter(|it| !it.is_empty()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn worth(text: &str, currency: &str) -> Result<Amount, AmountError> {
        text.parse::<TypedAmount>()?.worth(currency.parse().ok().as_ref())
    }

    #[test]
    fn a_bare_number_counts_the_smallest_unit_on_any_network() {
        for currency in ["", "KES:2"] {
            for text in ["2500", " 2,500 ", "\u{200e}2500", "2500 units"] {
                assert_eq!(worth(text, currency), Ok(2500), "{text}");
            }
        }
    }

    #[test]
    fn a_code_makes_it_the_currencys_unit() {
        for text in ["1025.50 KES", "1,025.5 kes", "KES 1025.50", "1025.50KES"] {
            assert_eq!(worth(text, "kes:2"), Ok(102_550), "{text}");
        }
        assert_eq!(worth("25 KES", "KES:2"), Ok(2500));
        assert_eq!(worth("25 UGX", "UGX:0"), Ok(25));
    }

    #[test]
    fn a_doubtful_amount_is_never_guessed() {
        let bare =
            ["12,50", "25\n00", "\u{202e}9001", "25.50", "1e3", "-5", "", "2100000000000001"];
        let coded = ["25,50 KES", "25. KES", ".5 KES", "KES 5 KES", "5k", "21000000000001 KES"];
        for text in bare.into_iter().chain(coded) {
            assert_eq!(worth(text, "KES:2"), Err(AmountError::Unreadable), "{text}");
        }
        assert!(matches!(worth("2.500 KES", "KES:2"), Err(AmountError::Decimals(_))));
        assert!(matches!(worth("25 USD", "KES:2"), Err(AmountError::OtherCurrency { .. })));
        assert!(matches!(worth("25 KES", ""), Err(AmountError::NoCurrency(_))));
    }

    #[test]
    fn what_is_shown_reads_back() {
        let kes = "KES:2".parse().ok();
        assert_eq!([5, 123_456].map(|it| shown(it, kes.as_ref())), ["0.05 KES", "1,234.56 KES"]);
        for currency in ["", "UGX:0", "KES:2", "BTC:8"] {
            for amount in [0, 7, 100, 999_999, MAX_AMOUNT] {
                let text = shown(amount, currency.parse().ok().as_ref());
                assert_eq!(worth(&text, currency), Ok(amount), "{text}");
            }
        }
    }

    #[test]
    fn a_currency_is_a_few_letters_and_a_few_decimals() {
        for text in ["KES", "K:2", "KES:9", "K3S:2", "units:0", "\x1b[2J:2"] {
            assert!(text.parse::<Currency>().is_err(), "{text}");
        }
    }
}
