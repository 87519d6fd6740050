//! Passes: who may have a channel, and within which limits. See `docs/operating/registrar.md`.

mod earlier;
mod id;
mod leeway;
mod link;
mod spending;

use serde::{Deserialize, Serialize};

pub use self::earlier::EarlierChannel;
pub use self::id::{NotAWalletId, WalletId};
pub use self::leeway::Leeway;
pub use self::link::{
    Claim, FromRegistrar, MAX_PASS_ENTRIES, PASS_LINK_HELLO, PassEntry, Report, ToRegistrar, Usage,
};
pub use self::spending::{Day, Hour, Spending};
use crate::Amount;
use crate::directory::Directory;

const MAX_TIERS: usize = 16;
const MAX_TIER_NAME_BYTES: usize = 24;

/// The part of the operator's policy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassRules {
    /// A pass names its tier's place, so none is ever taken out.
    tiers: Vec<Tier>,
    are_required: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tier {
    pub name: String,
    /// The largest payment.
    pub payment: Amount,
    /// The most that is paid within a day.
    pub day: Amount,
    /// The most that a wallet may come to have.
    pub balance: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TierError {
    #[error("a tier's name has 1 to {MAX_TIER_NAME_BYTES} letters from a to z, digits and dashes")]
    Name,
    #[error("a network has up to {MAX_TIERS} tiers")]
    TooMany,
    #[error("the network has no tier yet. `tallyfern policy --tier` makes one")]
    None,
    #[error("the network has only these tiers: {0}")]
    Unknown(String),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The place of its tier.
    pub tier: u8,
    pub is_suspended: bool,
}

/// Why a relay gives a wallet no channel, or lets no more money into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Barrier {
    #[error("this network requires a pass, and its operator has given this wallet none")]
    NoPass,
    #[error("the operator has suspended this wallet")]
    Suspended,
    #[error("the balance would be over the limit of this wallet's pass")]
    Balance,
}

/// What a relay tells a phone of its pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub pass: Pass,
    /// Within the last day, at any relay.
    pub spent: Amount,
    /// What counts towards its balance, and is not in its channel.
    pub besides: Amount,
}

impl Barrier {
    /// Whether that is the reason of an `OpenRefused`, which any other relay would give too.
    pub fn is_named_by(reason: &str) -> bool {
        [Self::NoPass, Self::Suspended, Self::Balance].iter().any(|it| it.to_string() == reason)
    }
}

impl PassRules {
    pub fn tiers(&self) -> &[Tier] {
        &self.tiers
    }

    pub fn are_required(&self) -> bool {
        self.are_required
    }

    pub fn require(&mut self, are_required: bool) -> Result<(), TierError> {
        if are_required && self.tiers.is_empty() {
            return Err(TierError::None);
        }
        self.are_required = are_required;
        Ok(())
    }

    /// Adds it, or changes the limits of the one that has its name.
    pub fn set_tier(&mut self, tier: Tier) -> Result<(), TierError> {
        let name = tier.name.trim().to_ascii_lowercase();
        let is_plain = name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
        if !is_plain || !(1..=MAX_TIER_NAME_BYTES).contains(&name.len()) {
            return Err(TierError::Name);
        }
        match self.place_of(&name) {
            Ok(place) => self.tiers[usize::from(place)] = Tier { name, ..tier },
            Err(_) if self.tiers.len() < MAX_TIERS => self.tiers.push(Tier { name, ..tier }),
            Err(_) => return Err(TierError::TooMany),
        }
        Ok(())
    }

    pub fn place_of(&self, name: &str) -> Result<u8, TierError> {
        let found = (0..).zip(&self.tiers).find(|it| it.1.name.eq_ignore_ascii_case(name.trim()));
        found.map(|(place, _)| place).ok_or_else(|| match &self.tiers[..] {
            [] => TierError::None,
            all => TierError::Unknown(Vec::from_iter(all.iter().map(|it| &*it.name)).join(", ")),
        })
    }

    /// A reader whose directory is too old to have that tier takes the first.
    pub fn tier_of(&self, pass: Pass) -> Option<&Tier> {
        self.tiers.get(usize::from(pass.tier)).or(self.tiers.first())
    }
}

impl Directory {
    /// `None` unless it requires passes.
    pub fn pass_rules(&self) -> Option<PassRules> {
        (!self.later.0.is_empty()).then(|| self.policy().passes).filter(PassRules::are_required)
    }

    /// Whether it requires passes, or may have done so before.
    pub fn has_tiers(&self) -> bool {
        !self.later.0.is_empty() && !self.policy().passes.tiers.is_empty()
    }

    /// `None` unless it requires passes.
    pub fn tier_of(&self, pass: Pass) -> Option<Tier> {
        self.pass_rules()?.tier_of(pass).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tier_keeps_its_place_when_its_limits_change() {
        let tier = |name: &str, day| Tier { name: name.into(), payment: 1, day, balance: 3 };
        let mut rules = PassRules::default();
        assert_eq!(rules.require(true), Err(TierError::None));
        for it in [tier("Basic", 2), tier("firm", 2), tier(" BASIC ", 7)] {
            rules.set_tier(it).unwrap();
        }
        assert_eq!(rules.tiers(), [tier("basic", 7), tier("firm", 2)]);
        assert_eq!(rules.place_of("Firm"), Ok(1));
        assert_eq!(rules.place_of("gold"), Err(TierError::Unknown("basic, firm".into())));
        assert_eq!(rules.set_tier(tier("a\x1b", 2)), Err(TierError::Name));
    }
}
