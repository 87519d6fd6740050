//! Who holds how much of what a listener's clients share.
//!
//! Many phones may have one address, so none has a limit while there is room. Once there is none, it
//! is made at the cost of the source that holds the most.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;

/// A source with no more than this part of the whole is not picked on. Otherwise a client with many
/// addresses could have honest ones that are shared turned out.
const HARMLESS_PART: usize = 16;
/// One subscriber may be given all the IPv6 addresses with this prefix.
const SITE_BITS: u32 = 48;

/// Where a connection comes from. The default stands for all that have not proved an address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Source(Option<IpAddr>);

impl From<IpAddr> for Source {
    fn from(address: IpAddr) -> Self {
        Self(Some(match address.to_canonical() {
            IpAddr::V6(it) => IpAddr::V6((it.to_bits() & !(u128::MAX >> SITE_BITS)).into()),
            other => other,
        }))
    }
}

/// Amounts, each under a turn that the caller counts up.
#[derive(Default)]
pub struct Holdings {
    total: usize,
    by_turn: BTreeMap<u64, (Source, usize)>,
    by_source: HashMap<Source, (usize, BTreeSet<u64>)>,
    by_amount: BTreeSet<(usize, Source)>,
}

impl Holdings {
    pub fn total(&self) -> usize {
        self.total
    }

    pub fn of(&self, source: Source) -> usize {
        self.by_source.get(&source).map_or(0, |(amount, _)| *amount)
    }

    pub fn set(&mut self, turn: u64, source: Source, amount: usize) {
        self.remove(turn);
        self.by_turn.insert(turn, (source, amount));
        let (held, turns) = self.by_source.entry(source).or_default();
        self.by_amount.remove(&(*held, source));
        turns.insert(turn);
        *held += amount;
        self.total += amount;
        self.by_amount.insert((*held, source));
    }

    pub fn remove(&mut self, turn: u64) {
        let Some((source, amount)) = self.by_turn.remove(&turn) else { return };
        let (held, turns) = self.by_source.get_mut(&source).expect("it has that turn");
        self.by_amount.remove(&(*held, source));
        turns.remove(&turn);
        *held -= amount;
        self.total -= amount;
        if turns.is_empty() {
            self.by_source.remove(&source);
        } else {
            self.by_amount.insert((*held, source));
        }
    }

    /// The amount and the turns of the source that holds the most, unless that is harmless.
    pub fn hog(&self) -> Option<(usize, &BTreeSet<u64>)> {
        let (amount, source) = self.by_amount.last()?;
        (*amount > self.total / HARMLESS_PART).then(|| (*amount, &self.by_source[source].1))
    }

    /// The hog's oldest turn, or else anybody's.
    pub fn first_to_go(&self) -> Option<u64> {
        self.hog().map_or(self.by_turn.keys().next(), |(_, turns)| turns.first()).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn source(address: &str) -> Source {
        address.parse::<IpAddr>().unwrap().into()
    }

    #[test]
    fn a_subscribers_addresses_are_one_source() {
        assert_eq!(source("2001:db8:1:1::1"), source("2001:db8:1:ffff::2"));
        assert_ne!(source("2001:db8:1::1"), source("2001:db8:2::1"));
        assert_eq!(source("::ffff:192.0.2.1"), source("192.0.2.1"));
        assert_ne!(source("::ffff:192.0.2.1"), source("::ffff:192.0.2.2"));
    }

    #[test]
    fn a_shared_address_is_picked_on_only_once_it_holds_a_large_part() {
        let (mut held, shared) = (Holdings::default(), source("198.51.100.1"));
        (0..30).for_each(|it| held.set(it, source(&format!("192.0.2.{it}")), 1));
        (30..32).for_each(|it| held.set(it, shared, 1));
        assert_eq!(held.first_to_go(), Some(0));
        held.set(31, shared, 2);
        assert_eq!((held.first_to_go(), held.of(shared), held.total()), (Some(30), 3, 33));
        (0..32).for_each(|it| held.remove(it));
        assert!(held.by_source.is_empty() && held.by_amount.is_empty() && held.total == 0);
    }
}
