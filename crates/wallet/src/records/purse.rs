//! What a user asks of a purse of notes, and is shown of it.

use serde::{Deserialize, Serialize};
use tallyfern_wire::deadlines::DEFAULT_EXPIRY_BLOCKS;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::invoice::Payee;
use tallyfern_wire::phone::Rejection;
use tallyfern_wire::purse::{DoubleSpend, MAX_NOTES, MAX_PURSE_NOTES, MAX_PURSES, SealedTender};
use tallyfern_wire::{Amount, Height};

use crate::records::life::{Life, LifeError, Span};
use crate::records::orders::PayError;

/// What the wallet is to keep in notes. It locks those that are missing at each wake.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PurseWish {
    /// 0 ends the purse.
    pub amount: Amount,
    /// The notes pay any so many prices exactly, if those add up to no more than `amount`.
    pub sales: u8,
    /// Every note, and so every price, is a multiple of this.
    pub step: Amount,
    /// From the first note to the cutoff of all.
    pub blocks: Height,
    /// The notes are *bound* to this payee. With none they are *open*.
    pub payee: Option<Payee>,
}

impl PurseWish {
    pub const USUAL_SALES: u8 = 4;

    /// Open notes of any price, which last three days at 2 s a block.
    pub fn of(amount: Amount) -> Self {
        Self {
            amount,
            sales: Self::USUAL_SALES,
            step: 1,
            blocks: 3 * DEFAULT_EXPIRY_BLOCKS,
            payee: None,
        }
    }

    pub fn lasting(self, span: Option<Span>, directory: &Directory) -> Result<Self, LifeError> {
        let lifetime = span.map(|it| Life::CollectWithin(it).on(directory)).transpose()?;
        let blocks = lifetime.map(|it| directory.margins.blocks_to_collect(it.blocks()));
        Ok(Self { blocks: blocks.unwrap_or(self.blocks), ..self })
    }

    /// The fewest notes that do, smallest first. `None` if they are too many.
    pub(crate) fn amounts(&self) -> Option<Vec<Amount>> {
        let (steps, mut sum, mut notes) = (self.amount.checked_div(self.step)?, 0, Vec::new());
        while sum < steps {
            (notes.len() < MAX_PURSE_NOTES).then_some(())?;
            let note = (1 + sum.checked_div(self.sales.into())?).min(steps - sum);
            notes.push(note * self.step);
            sum += note;
        }
        notes.sort_unstable();
        Some(notes)
    }
}

/// Takes the largest that fits, until `price` is paid. `notes` are smallest first, and so is the answer.
pub(crate) fn pay_exactly<T: Copy>(
    notes: &[T],
    amount: impl Fn(&T) -> Amount,
    price: Amount,
) -> Option<Vec<T>> {
    let mut rest = price;
    let fits = |note: &&T| rest.checked_sub(amount(note)).map(|left| rest = left).is_some();
    let mut taken = Vec::from_iter(notes.iter().rev().filter(fits).copied());
    taken.reverse();
    (rest == 0).then_some(taken)
}

/// Notes that are locked, or are being locked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PurseSummary {
    pub payee: Option<Payee>,
    /// Those that can be spent now, smallest first.
    pub notes: Vec<Amount>,
    /// All of them, with their fees.
    pub locked: Amount,
    pub cutoff: Height,
}

/// A sale that has been paid from a purse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaidInNotes {
    /// For the payee's wallet.
    pub code: SealedTender,
    /// Of all its notes.
    pub fee: Amount,
    /// Each note is a payment of its own. The largest comes first, and has the order's id.
    pub ids: Vec<u64>,
    pub is_bound: bool,
}

/// Notes that this wallet had accepted, and that their buyer had spent elsewhere too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostNotes {
    pub amount: Amount,
    pub memo: String,
    pub proof: DoubleSpend,
}

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum PurseError {
    #[error(transparent)]
    Pay(#[from] PayError),
    #[error("the purse cannot be filled, as of the last sync: {0}")]
    Pass(Rejection),
    #[error("a purse must be for at least one sale, and its amount a multiple of its step")]
    Terms,
    #[error("notes must last from {least} to {most} blocks")]
    Life { least: Height, most: Height },
    #[error("that takes over {MAX_PURSE_NOTES} notes: choose fewer sales or a larger step")]
    TooManyNotes,
    #[error("a wallet keeps at most {MAX_PURSES} purses")]
    TooManyPurses,
    #[error(
        "a wallet keeps at most {MAX_NOTES} notes, as a restore could not bring more back whole, \
         and its other purses have {0}: choose fewer sales or a larger step"
    )]
    TooManyNotesInAll(usize),
    #[error(
        "the purse has no notes for this payee with enough time left. Fill it while you have \
         coverage"
    )]
    Empty,
    #[error("payment {0} was made before, and has no code to show any more")]
    Made(u64),
    #[error(
        "payment {0} is in notes, which its payee can still collect. It can be withheld, and not \
         cancelled"
    )]
    OnlyWithheld(u64),
    #[error("the purse has only {0} in notes for this payee")]
    Short(Amount),
    #[error("the notes that are left cannot make this amount exactly. They are {0:?}")]
    NoChange(Vec<Amount>),
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pays_all(notes: &[Amount], sales: u8) -> bool {
        let places = Vec::from_iter(0..notes.len());
        let pays = |price| {
            let Some(taken) = pay_exactly(&places, |&at| notes[at], price) else { return false };
            let left = places.iter().filter(|at| !taken.contains(at));
            pays_all(&Vec::from_iter(left.map(|&at| notes[at])), sales - 1)
        };
        sales == 0 || (1..=notes.iter().sum()).all(pays)
    }

    #[test]
    fn a_purse_pays_any_prices_of_as_many_sales_as_it_was_filled_for() {
        let wish = |amount, sales| PurseWish { amount, sales, step: 1, blocks: 0, payee: None };
        for (amount, sales) in (1..=40).flat_map(|it| [(it, 1), (it, 2), (it, 3), (it / 2, 4)]) {
            let notes = wish(amount, sales).amounts().unwrap();
            assert!(notes.iter().sum::<Amount>() == amount && pays_all(&notes, sales), "{notes:?}");
        }
        assert_eq!(wish(5000, 4).amounts().unwrap().len(), 34);
        assert_eq!([wish(Amount::MAX, 4).amounts(), wish(5, 0).amounts()], [None, None]);
    }
}
