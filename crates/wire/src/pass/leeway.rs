//! How far past her limit the sales that a trader has accepted with no coverage can take her.
//!
//! No relay sees her accept one. But an unmodified wallet keeps its balance and its awaited sales
//! within the limit that it has last heard of, and all other money comes in only while it fits. So she
//! never has more than that limit on top of what has fitted, and only a modified wallet asks for more.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{Amount, Height};

const MAX_EARLIER_LIMITS: usize = 8;

/// A suspension counts as a limit of 0, and no limit as `Amount::MAX`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Leeway {
    /// The highest limit that she may believe now.
    believed: Amount,
    /// Each that she may have believed up to a height, earliest first.
    earlier: Vec<(Height, Amount)>,
    /// She had at most this much when money last came in that was no such sale.
    fitted: Amount,
}

impl Default for Leeway {
    /// She has heard of no limit.
    fn default() -> Self {
        Self { believed: Amount::MAX, earlier: Vec::new(), fitted: Amount::MAX }
    }
}

impl Leeway {
    /// The largest sale that she can have accepted, in notes that were first backed at this height.
    pub fn largest_sale(&self, backed_at: Height) -> Amount {
        let since = self.earlier.iter().filter(|&&(until, _)| backed_at <= until);
        since.fold(self.believed, |most, &(_, limit)| most.max(limit))
    }

    /// The most that she can come to have by notes that were first backed at this height.
    pub fn ceiling(&self, backed_at: Height) -> Amount {
        match self.largest_sale(backed_at) {
            0 => 0,
            limit => limit.saturating_add(self.fitted),
        }
    }

    pub fn may_believe_more_than(&self, limit: Amount) -> bool {
        self.believed > limit
    }

    /// When she last heard of a lower limit.
    pub fn heard_at(&self) -> Option<Height> {
        self.earlier.last().map(|&(height, _)| height)
    }

    /// Takes in what another relay knows of her beliefs, unless she has heard of a limit here since.
    pub fn join(&mut self, other: Self) {
        match other.heard_at().cmp(&self.heard_at()) {
            Ordering::Greater => (self.believed, self.earlier) = (other.believed, other.earlier),
            Ordering::Equal => self.raise(other.believed),
            Ordering::Less => {}
        }
    }

    /// Any relay may have told her of `limit`.
    pub fn raise(&mut self, limit: Amount) {
        self.believed = self.believed.max(limit);
    }

    /// The news may never arrive, so it can only raise what she believes.
    pub fn on_told(&mut self, limit: Amount, balance: impl FnOnce() -> Amount) {
        self.raise(limit);
        self.fitted =
            if self.fitted > limit { self.fitted.min(balance()).max(limit) } else { limit };
    }

    /// She has shown that she knows `limit`, and no note that was backed before that is later than `height`.
    pub fn on_heard(&mut self, limit: Amount, height: Height) {
        if self.believed <= limit {
            return;
        }
        let given_up = std::mem::replace(&mut self.believed, limit);
        self.earlier.retain(|&(_, it)| it > given_up);
        self.earlier.push((height, given_up));
        if self.earlier.len() > MAX_EARLIER_LIMITS {
            let (_, highest) = self.earlier.remove(0);
            self.earlier[0].1 = highest;
        }
    }

    /// A payment has come, with which she has at most `balance`.
    pub fn on_payment(&mut self, balance: Amount) {
        self.fitted = self.fitted.max(balance);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hear(leeway: &mut Leeway, limit: Amount, height: Height) {
        leeway.on_told(limit, || 0);
        leeway.on_heard(limit, height);
    }

    #[test]
    fn a_note_gets_the_highest_limit_since_it_was_backed() {
        let mut leeway = Leeway::default();
        hear(&mut leeway, 900, 10);
        hear(&mut leeway, 100, 20);
        assert_eq!([10, 11, 21].map(|it| leeway.ceiling(it)), [Amount::MAX, 1000, 200]);
        leeway.on_told(0, || 70);
        assert_eq!(leeway.ceiling(25), 170, "she may not have heard");
        leeway.on_heard(0, 30);
        assert_eq!([30, 31].map(|it| leeway.ceiling(it)), [170, 0]);
        leeway.on_told(100, || 70);
        assert_eq!(leeway.ceiling(31), 200);
    }

    #[test]
    fn many_changes_take_nothing_from_an_old_note() {
        let mut leeway = Leeway::default();
        hear(&mut leeway, 1000, 0);
        (1..100).for_each(|it| hear(&mut leeway, (1000 - it).into(), it));
        assert_eq!(leeway.earlier.len(), MAX_EARLIER_LIMITS);
        assert!((1..100).all(|it| leeway.ceiling(it) >= 901 + Amount::from(1001 - it)));
    }
}
