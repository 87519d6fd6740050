//! The coins that are set aside for each trader's open notes. No relay knows of such a sale until it
//! has been made, so her own promises a sum ahead, and she accepts no more.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tallyfern_admin::Tally;
use tallyfern_replica::StateView;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::{Amount, Height, PhoneId};

use crate::plan::Size;
use crate::store::{LoadError, Prefix, Table, stored};

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Float {
    /// What no letter has taken yet.
    pub left: Amount,
    /// The largest sale that she may have accepted.
    pub largest: Amount,
    /// She accepts no note that expires later.
    pub until: Height,
    /// That of the phone which `left` is for.
    generation: u64,
    /// For what her lost phones may have accepted, and the last expiry of that.
    of_lost_phones: (Amount, Height),
}

impl Float {
    /// As it stands for a phone of this `generation`, at `height`.
    pub fn seen_by(mut self, generation: u64, height: Height) -> Self {
        if self.generation != generation {
            self.of_lost_phones = (self.total(), self.until);
            (self.left, self.generation) = (0, generation);
        }
        if self.of_lost_phones.1 < height {
            self.of_lost_phones = (0, 0);
        }
        self
    }

    pub fn total(self) -> Amount {
        self.left + self.of_lost_phones.0
    }

    /// With `left` for a trader that wants at most `wanted`.
    pub fn granted(self, left: Amount, wanted: Amount, until: Height) -> Self {
        let most = if self.of_lost_phones.0 > 0 { self.largest.max(wanted) } else { wanted };
        let (left, until) = (left.min(wanted), until.max(self.until));
        Self { left, largest: self.largest.max(left).min(most), until, ..self }
    }

    /// A phone that was handed over has accepted sales against the float of the last.
    pub fn without_note(mut self, amount: Amount, is_lost_phones: bool) -> Option<Self> {
        let own = if is_lost_phones { 0 } else { amount.min(self.left) };
        self.of_lost_phones.0 = self.of_lost_phones.0.checked_sub(amount - own)?;
        Some(Self { left: self.left - own, ..self })
    }
}

pub(crate) struct Floats {
    table: Table<PhoneId, Float>,
    sum: Amount,
    by_size: BTreeSet<(Amount, PhoneId)>,
    by_end: BTreeSet<(Height, PhoneId)>,
}

stored!(Floats: table);

impl Floats {
    pub fn load(state: &StateView) -> Result<Self, LoadError> {
        let table = Table::<PhoneId, Float>::load(state, Prefix::Floats)?;
        Ok(Self {
            sum: table.range(..).map(|it| it.total()).sum(),
            by_size: table.iter().map(|(&phone, it)| (it.largest, phone)).collect(),
            by_end: table.iter().map(|(&phone, it)| (it.until, phone)).collect(),
            table,
        })
    }

    pub fn of(&self, phone: PhoneId) -> Float {
        self.table.get(&phone).copied().unwrap_or_default()
    }

    /// Their notes may come from any peer, so all count as one more.
    pub fn total(&self) -> Credit {
        let largest = self.by_size.last().map_or(0, |&(it, _)| Size::as_sale(it));
        Credit { sum: self.sum, count: self.table.len() as u64, largest }
    }

    /// What a withdrawal must leave coins for.
    pub fn duty(&self) -> Option<Tally> {
        (self.sum > 0).then_some(Tally { count: self.table.len() as u64, amount: self.sum })
    }

    pub fn set(&mut self, phone: PhoneId, float: Float) {
        if self.of(phone) == float {
            return;
        }
        if let Some(old) = self.table.remove(&phone) {
            self.sum -= old.total();
            self.by_size.remove(&(old.largest, phone));
            self.by_end.remove(&(old.until, phone));
        }
        if float.largest > 0 {
            self.sum += float.total();
            self.by_size.insert((float.largest, phone));
            self.by_end.insert((float.until, phone));
            self.table.insert(phone, float);
        }
    }

    /// Once a block. Every note that they were for has expired.
    pub fn forget_ended(&mut self, height: Height) {
        while let Some(&(_, phone)) = self.by_end.first().filter(|it| it.0 < height) {
            self.set(phone, Float::default());
        }
    }
}
