//! The small values of the interface. None is a number that a JSON reader could round.

use std::fmt;
use std::str::FromStr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use tallyfern_wire::Amount;
use tallyfern_wire::currency::{Currency, TypedAmount};
use tallyfern_wire::sale::OrderName;
use utoipa::ToSchema;

use crate::Refusal;

/// The end of the year 9999, past which a date cannot be printed.
const LAST_DATE_MS: u64 = 253_402_300_799_000;

/// A name that the caller has chosen. Letter case matters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String")]
#[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._:@=+-]*$", min_length = 1, max_length = 128)]
#[schema(example = "2027-w01")]
pub struct Key(String);

impl TryFrom<String> for Key {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        OrderName::try_from(text).map(|it| Self::from(&it)).map_err(|cause| cause.to_string())
    }
}

impl From<&OrderName> for Key {
    fn from(name: &OrderName) -> Self {
        Self(name.to_string())
    }
}

impl From<&Key> for OrderName {
    fn from(key: &Key) -> Self {
        key.0.parse().expect("it was made from one")
    }
}

impl FromStr for Key {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        text.to_owned().try_into()
    }
}

impl AsRef<[u8]> for Key {
    fn as_ref(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// An amount in the network's smallest unit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, pattern = "^[0-9]+$", example = "2550")]
pub struct Units(pub Amount);

impl From<Units> for String {
    fn from(units: Units) -> Self {
        units.0.to_string()
    }
}

impl TryFrom<String> for Units {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse().map(Self)
    }
}

impl std::iter::Sum for Units {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        Self(amounts.fold(0, |sum, it| it.0.saturating_add(sum)))
    }
}

/// `"2550"` in the network's smallest unit, or `"25.50 KES"` in its currency.
#[derive(Clone, Deserialize, ToSchema)]
#[schema(example = "2550")]
pub struct AmountText(String);

impl AmountText {
    pub fn worth_or_zero(&self, currency: Option<&Currency>) -> Result<Amount, Refusal> {
        self.0.parse::<TypedAmount>().and_then(|it| it.worth(currency)).map_err(Refusal::invalid)
    }

    pub fn worth(&self, currency: Option<&Currency>) -> Result<Amount, Refusal> {
        match self.worth_or_zero(currency)? {
            0 => Err(Refusal::invalid("an amount cannot be 0")),
            amount => Ok(amount),
        }
    }
}

/// A moment in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(into = "String", try_from = "String")]
#[schema(value_type = String, format = DateTime, example = "2027-01-08T10:02:11.000Z")]
pub struct Time(u64);

impl Time {
    pub fn from_unix_ms(unix_ms: u64) -> Self {
        Self(unix_ms.min(LAST_DATE_MS))
    }

    pub fn unix_ms(self) -> u64 {
        self.0
    }
}

impl From<tallyfern_wallet::Date> for Time {
    fn from(date: tallyfern_wallet::Date) -> Self {
        Self::from_unix_ms(date.unix_ms())
    }
}

impl From<SystemTime> for Time {
    fn from(moment: SystemTime) -> Self {
        let elapsed = moment.duration_since(UNIX_EPOCH).unwrap_or_default();
        Self::from_unix_ms(elapsed.as_millis().try_into().unwrap_or(u64::MAX))
    }
}

impl From<Time> for SystemTime {
    fn from(time: Time) -> Self {
        UNIX_EPOCH + Duration::from_millis(time.0)
    }
}

impl From<Time> for String {
    fn from(time: Time) -> Self {
        humantime::format_rfc3339_millis(time.into()).to_string()
    }
}

impl TryFrom<String> for Time {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let unix_ms = text.parse().map(|it: jiff::Timestamp| it.as_millisecond().max(0));
        let moment = unix_ms.map(|it| Self::from_unix_ms(it.cast_unsigned()));
        // The last day of the year 9999 is past the library's range.
        moment.or_else(|_| humantime::parse_rfc3339(&text).map(Self::from)).or(Err(
            "a time looks like 2027-01-08T10:02:11Z or 2027-01-08T13:02:11+03:00. In a URL, write + as %2B",
        ))
    }
}
