//! Optional features: which a program has, which the network has turned on, and which it requires.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Height;

/// A set of features, one bit each. It keeps the bits that this release does not know.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Features(u32);

/// In order of bit. A bit keeps its meaning for good. All but the first are part of this version of
/// the protocol, so nothing asks for them. Signed directories and stored hellos still have them.
const NAMES: [&str; 6] = ["wake", "tickets", "notes", "waivers", "witnesses", "returns"];

impl Features {
    pub const NONE: Self = Self(0);
    /// A phone leaves a token, and its relay tells the push gateway when a payment waits.
    pub const WAKE: Self = Self::bit(0);
    /// All that this release has.
    pub const KNOWN: Self = Self((1 << NAMES.len()) - 1);

    pub const fn bit(number: u32) -> Self {
        Self(1 << number)
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn contains(self, other: Self) -> bool {
        other.without(self).is_empty()
    }

    #[must_use]
    pub const fn with(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }

    #[must_use]
    pub const fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    #[must_use]
    pub const fn shared_with(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }

    /// What a wallet or a relay has. Waking also takes an app's token, or an operator's gateway.
    pub const fn of_program(can_wake: bool) -> Self {
        if can_wake { Self::KNOWN } else { Self::KNOWN.without(Self::WAKE) }
    }
}

impl fmt::Display for Features {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |bit: u32| match NAMES.get(bit as usize) {
            Some(&name) => name.to_owned(),
            None => format!("feature-{bit}"),
        };
        let bits = (0..u32::BITS).filter(|&bit| self.contains(Self::bit(bit)));
        let names = Vec::from_iter(bits.map(name)).join("+");
        f.write_str(if names.is_empty() { "none" } else { &names })
    }
}

/// One feature, by its name.
impl FromStr for Features {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let bit = (0..).zip(NAMES).find(|(_, known)| known.eq_ignore_ascii_case(name.trim()));
        let unknown = || format!("this release has only these features: {}", NAMES.join(", "));
        bit.map(|(bit, _)| Self::bit(bit)).ok_or_else(unknown)
    }
}

/// What the directory says of features.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FeatureRules {
    /// Every server has these, and uses them with other servers and with the phones that have them.
    pub on: Features,
    pub required: Vec<Requirement>,
}

/// From block `from` on, a phone that lacks `features` can make no new payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Requirement {
    pub features: Features,
    pub from: Height,
}

impl FeatureRules {
    /// The earliest requirement that a phone with `features` does not meet, and what it lacks for that.
    pub fn first_unmet(&self, features: Features) -> Option<Requirement> {
        let lacking =
            |it: &Requirement| Requirement { features: it.features.without(features), ..*it };
        self.required
            .iter()
            .map(lacking)
            .filter(|it| !it.features.is_empty())
            .min_by_key(|it| it.from)
    }

    pub fn let_pay(&self, features: Features, height: Height) -> bool {
        self.first_unmet(features).is_none_or(|it| height < it.from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_phone_is_held_to_the_earliest_requirement_that_it_lacks() {
        let (later, wake) = (Features::bit(30), Features::WAKE);
        let required = [(later.with(wake), 900), (wake, 500)];
        let required = required.map(|(features, from)| Requirement { features, from }).into();
        let rules = FeatureRules { on: later.with(wake), required };
        assert!(rules.let_pay(Features::NONE, 499) && !rules.let_pay(Features::NONE, 500));
        assert_eq!(rules.first_unmet(wake), Some(Requirement { features: later, from: 900 }));
        assert_eq!(rules.first_unmet(rules.on), None);
        assert_eq!(rules.on.to_string(), "wake+feature-30");
        assert_eq!(" Wake".parse(), Ok(wake));
        assert!("feature-30".parse::<Features>().is_err());
    }
}
