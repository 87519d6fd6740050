//! What a relay must keep in coins, to deliver all that it has saved with no trunk or room that it has now.

use tallyfern_admin::Tally;
use tallyfern_wire::Amount;
use tallyfern_wire::directory::RelayStatus;
use tallyfern_wire::limits::MAX_AMOUNT;

use super::cost;
use super::size::{SMALL, Size, TOP_UP_FEE, opening_cost};

/// No new phone is taken once what is lent is this many times the funds.
pub(crate) const MOST_LENT: Amount = 8;
/// So many payees of letters may lack a channel, and notes may go to so many relays.
const MOST_OPENINGS: u64 = 100;

pub(crate) struct Duties {
    pub status: RelayStatus,
    /// The undecided payments, by their payees' relays.
    pub held: Vec<Amount>,
    /// How many of those are unspent notes, which name this relay.
    pub notes: u64,
    /// How many they are in all.
    pub count: u64,
    /// By their payers' relays. Peers' open draws, and notes that its phones may have accepted, count too.
    pub letters: Vec<Tally>,
    /// For the credit that peers have yet to give back.
    pub idle_credit: Amount,
    pub lent: Amount,
}

impl Duties {
    pub fn cost(&self) -> Amount {
        match self.status {
            RelayStatus::Abandoned => 0,
            // Its phones collect at their next relays, and a trunk may open and close for each.
            RelayStatus::Retired => self.for_trunks().saturating_add(self.count * TOP_UP_FEE),
            _ => self
                .for_trunks()
                .saturating_add(self.for_letters())
                .saturating_add(self.idle_credit),
        }
    }

    /// Each sum may be one payment, which takes three times its amount.
    fn for_trunks(&self) -> Amount {
        let held = self.held.iter().filter(|&&sum| sum > 0);
        let trunks = held.map(|&sum| cost(Size::bare(sum.min(MAX_AMOUNT)).balance));
        trunks.fold(
            self.notes.min(MOST_OPENINGS) * cost(Size::bare(1).balance),
            Amount::saturating_add,
        )
    }

    /// The relay must match the cap of each letter's trunk, and lend its payee room.
    fn for_letters(&self) -> Amount {
        let count: u64 = self.letters.iter().map(|it| it.count).sum();
        let room = self.letters.iter().map(|it| it.amount).fold(0, Amount::saturating_add);
        let room = room.min(MAX_AMOUNT) + count.min(MOST_OPENINGS) * opening_cost();
        // A peer is granted only three quarters of what the relay has.
        let cap = |it: &Tally| cost(Size::bare(it.amount.min(MAX_AMOUNT)).balance.max(SMALL.cap));
        let for_phones = room + (self.lent + room) / MOST_LENT + count * TOP_UP_FEE;
        if count == 0 {
            0
        } else {
            self.letters.iter().map(cap).fold(for_phones, Amount::saturating_add)
        }
    }
}
