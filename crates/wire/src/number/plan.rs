//! Which numbers each country's code has, by libphonenumber's patterns.

use std::sync::OnceLock;

use regex_lite::Regex;

include!(concat!(env!("OUT_DIR"), "/plans.rs"));

struct Pattern(&'static str, OnceLock<Regex>);

impl Pattern {
    const fn new(text: &'static str) -> Self {
        Self(text, OnceLock::new())
    }

    fn regex(&self) -> &Regex {
        self.1.get_or_init(|| Regex::new(self.0).expect("a test compiles each pattern"))
    }
}

/// It takes and gives national numbers, which are the digits after the country's code.
pub(super) struct Plan {
    code: u16,
    all: Pattern,
    mobiles: Pattern,
    /// What people dial at home, and callers from abroad do not: a carrier's code, or Argentina's 15.
    home_prefix: Pattern,
    in_its_place: &'static str,
}

impl Plan {
    const fn new(code: u16, patterns: [&'static str; 3], in_its_place: &'static str) -> Self {
        let all = Pattern::new(patterns[0]);
        let mobiles = Pattern::new(patterns[1]);
        Self { code, all, mobiles, home_prefix: Pattern::new(patterns[2]), in_its_place }
    }

    pub fn of(code: u16) -> Option<&'static Self> {
        PLANS.iter().find(|it| it.code == code)
    }

    /// Whether a 0 between `code` and `rest` is the number's own, as in Italy.
    pub fn has_zero_between(code: &str, rest: &str) -> bool {
        let plan = code.parse().ok().and_then(Self::of);
        plan.is_some_and(|it| it.all.regex().is_match(&format!("0{rest}")) && !it.is_mobile(rest))
    }

    pub fn is_mobile(&self, national: &str) -> bool {
        self.mobiles.regex().is_match(national)
    }

    pub fn without_home_prefix(&self, dialled: &str) -> String {
        let prefix = self.home_prefix.regex();
        let is_rewritten = prefix
            .captures(dialled)
            .is_some_and(|it| it.iter().skip(1).any(|group| group.is_some()));
        prefix.replace(dialled, if is_rewritten { self.in_its_place } else { "" }).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pattern_compiles() {
        assert!(PLANS.len() > 200);
        for plan in &PLANS {
            for pattern in [&plan.all, &plan.mobiles, &plan.home_prefix] {
                assert!(Regex::new(pattern.0).is_ok(), "+{}: {}", plan.code, pattern.0);
            }
        }
    }
}
