//! Amounts and names as people type them.

use tallyfern_wire::Amount;
use tallyfern_wire::currency::TypedAmount;
use tallyfern_wire::limits::MAX_AMOUNT;

use crate::terminal::money;

/// For a wallet, which knows its currency.
pub fn amount(text: &str) -> Result<TypedAmount, String> {
    let typed = text.parse::<TypedAmount>().map_err(|error| error.to_string())?;
    if typed.is_zero() { Err("an amount cannot be 0".into()) } else { Ok(typed) }
}

pub fn amount_or_zero(text: &str) -> Result<Amount, String> {
    at_least(0, text)
}

/// In the smallest unit.
pub fn at_least(least: Amount, text: &str) -> Result<Amount, String> {
    let number = text.parse::<TypedAmount>().and_then(|it| it.worth(None));
    number.ok().filter(|number| *number >= least).ok_or_else(|| {
        format!("an amount is a whole number from {} to {}", money(least), money(MAX_AMOUNT))
    })
}

pub fn relay(text: &str) -> Result<u16, String> {
    number(text, "relay-")
}

pub fn group(text: &str) -> Result<u16, String> {
    number(text, "group-")
}

pub fn number(text: &str, prefix: &str) -> Result<u16, String> {
    let text = text.trim().to_ascii_lowercase();
    let digits = text.strip_prefix(prefix).unwrap_or(&text);
    digits.parse().map_err(|_| format!("expected a name such as {prefix}1"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_relay_is_named_as_printed_or_by_its_number() {
        assert_eq!(["relay-1", " Relay-1", "1"].map(relay), [Ok(1), Ok(1), Ok(1)]);
        assert!(relay("relay-1.2").is_err() && relay("tower-1").is_err());
    }

    #[test]
    fn an_amount_is_read_as_printed_and_never_guessed() {
        assert_eq!(
            ["2500", " 2,500 ", "\u{200e}2500"].map(|it| amount(it).unwrap().worth(None)),
            [const { Ok(2500) }; 3]
        );
        for doubtful in
            ["12,50", "25\n00", "\u{202e}9001", "2.500", "1e3", "0", "-5", "", "2100000000000001"]
        {
            assert!(amount(doubtful).is_err(), "{doubtful}");
        }
    }
}
