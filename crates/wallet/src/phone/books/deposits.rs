//! Giving each deposited coin a line of its own, which every copy of the wallet knows by that coin.

use bitcoin::OutPoint;
use tallyfern_wire::Amount;

use super::{Page, Sight};
use crate::records::transfer::TransferStatus::Deposited;

impl Page<'_> {
    /// So much has come to the address in this turn.
    pub(super) fn book_new_coins(&mut self, amount: i64, now: &Sight) {
        let new = now.coins.iter().filter(|it| !self.books.seen.coins.contains_key(it.0));
        self.book_deposits(amount, new.map(|(at, worth)| (*at, *worth)).collect());
    }

    /// `amount` is in some of the `coins`. Unless it is clear in which, its line names none, as a
    /// wrong name would join two deposits.
    pub(super) fn book_deposits(&mut self, amount: i64, mut coins: Vec<(OutPoint, Amount)>) {
        let is_all = |coins: &[(_, Amount)]| {
            amount > 0 && coins.iter().map(|it| it.1).sum::<Amount>().cast_signed() == amount
        };
        if !is_all(&coins) {
            coins.retain(|it| it.1.cast_signed() == amount);
        }
        if !is_all(&coins) {
            return self.add(None, Deposited, amount, 0);
        }
        for (outpoint, worth) in coins {
            self.write(None, |it| {
                (it.status, it.amount, it.output) = (Deposited, worth.cast_signed(), Some(outpoint))
            });
        }
    }
}
