//! The coins that are set aside for each trader's open notes. No relay knows of such a sale until it
//! has been made, so her own promises a sum ahead, and she accepts no more.
//!
//! A float belongs to the phone that asked for it, and only that phone makes it smaller. So a lost
//! phone's float stays until it runs out, whatever the next phone does.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_admin::Tally;
use tallyfern_replica::StateView;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::{Amount, Height, PhoneId};

use crate::plan::Size;
use crate::store::{LoadError, Prefix, Table, stored};

/// A trader, and the generation of one of her phones.
pub(crate) type Till = (PhoneId, u64);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Float {
    /// What no letter has taken yet.
    pub left: Amount,
    /// The largest sale that she may have accepted.
    pub largest: Amount,
    /// She accepts no note that expires later.
    pub until: Height,
    /// Taken on the word of a later phone, which may have guessed wrong. So it is made good.
    pub lent: Amount,
    /// The most that its phone has moved through one channel, and so has paid fees for.
    pub earned: Amount,
}

impl Float {
    /// The part that has cost its trader nothing.
    pub fn unearned(self) -> Amount {
        (self.left + self.lent).saturating_sub(self.earned)
    }

    /// With `left` for a trader that wants at most `wanted`.
    pub fn granted(self, left: Amount, wanted: Amount, until: Height) -> Self {
        let (left, until) = (left.min(wanted), until.max(self.until));
        Self { left, largest: self.largest.max(left).min(wanted), until, ..self }
    }

    pub fn made_good(self, part: Amount) -> Self {
        Self { left: self.left + part, lent: self.lent - part, ..self }
    }
}

pub(crate) struct Floats {
    table: Table<Till, Float>,
    sum: Amount,
    lent: Amount,
    unearned: Amount,
    lenders: BTreeSet<Till>,
    by_size: BTreeSet<(Amount, Till)>,
    by_end: BTreeSet<(Height, Till)>,
}

stored!(Floats: table);

impl Floats {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let table = Table::<Till, Float>::load(state, Prefix::Floats)?;
        Ok(Self {
            sum: table.range(..).map(|it| it.left).sum(),
            lent: table.range(..).map(|it| it.lent).sum(),
            unearned: table.range(..).map(|it| it.unearned()).sum(),
            lenders: table.iter().filter(|(_, it)| it.lent > 0).map(|(&till, _)| till).collect(),
            by_size: table.iter().map(|(&till, it)| (it.largest, till)).collect(),
            by_end: table.iter().map(|(&till, it)| (it.until, till)).collect(),
            table,
        })
    }

    pub fn of(&self, till: Till) -> Float {
        self.table.get(&till).copied().unwrap_or_default()
    }

    /// Those of all her phones.
    pub fn of_trader(&self, trader: PhoneId) -> impl Iterator<Item = &Float> {
        self.table.range((trader, 0)..=(trader, u64::MAX))
    }

    pub fn has_any_for(&self, trader: PhoneId) -> bool {
        self.of_trader(trader).next().is_some()
    }

    pub fn has_any_before(&self, (trader, generation): Till) -> bool {
        self.table.first_in((trader, 0)..(trader, generation)).is_some()
    }

    /// Their notes may come from any peer, so all count as one more.
    pub fn total(&self) -> Credit {
        let largest = self.by_size.last().map_or(0, |&(it, _)| Size::as_sale(it));
        Credit { sum: self.sum, count: self.table.len() as u64, largest }
    }

    pub fn lent(&self) -> Amount {
        self.lent
    }

    pub fn unearned(&self) -> Amount {
        self.unearned
    }

    pub fn first_lender(&self) -> Option<Till> {
        self.lenders.first().copied()
    }

    /// What a withdrawal must leave coins for.
    pub fn duty(&self) -> Option<Tally> {
        let amount = self.sum + self.lent;
        (amount > 0).then_some(Tally { count: self.table.len() as u64, amount })
    }

    /// Takes all of `amount` or none of it. For a sale that the `till` has accepted itself, its own
    /// float goes first. If it was handed over, it may have accepted that against an earlier one.
    pub fn take(
        &mut self,
        till @ (trader, generation): Till,
        amount: Amount,
        is_own: bool,
    ) -> bool {
        let own = self.of(till);
        let from_own = if is_own { amount.min(own.left) } else { 0 };
        let earlier = self.table.entries((trader, 0)..(trader, generation));
        let earlier = Vec::from_iter(earlier.map(|(&till, &float)| (till, float)));
        let mut rest = amount - from_own;
        if earlier.iter().map(|(_, it)| it.left).sum::<Amount>() < rest {
            return false;
        }
        self.set(till, Float { left: own.left - from_own, ..own });
        for (till, float) in earlier {
            let part = rest.min(float.left);
            self.set(till, Float { left: float.left - part, lent: float.lent + part, ..float });
            rest -= part;
        }
        true
    }

    pub fn set(&mut self, till: Till, float: Float) {
        if self.of(till) == float {
            return;
        }
        if let Some(old) = self.table.remove(&till) {
            (self.sum, self.lent) = (self.sum - old.left, self.lent - old.lent);
            self.unearned -= old.unearned();
            self.lenders.remove(&till);
            self.by_size.remove(&(old.largest, till));
            self.by_end.remove(&(old.until, till));
        }
        if float.largest > 0 {
            (self.sum, self.lent) = (self.sum + float.left, self.lent + float.lent);
            self.unearned += float.unearned();
            self.lenders.extend((float.lent > 0).then_some(till));
            self.by_size.insert((float.largest, till));
            self.by_end.insert((float.until, till));
            self.table.insert(till, float);
        }
    }

    /// Forgets a float whose notes have all expired, and gives its trader.
    pub fn take_ended(&mut self, height: Height) -> Option<PhoneId> {
        let &(_, till) = self.by_end.first().filter(|it| it.0 < height)?;
        self.set(till, Float::default());
        Some(till.0)
    }
}
