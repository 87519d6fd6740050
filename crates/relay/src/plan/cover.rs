//! The one rule for a relay's money: its means must cover all that it has saved.
//!
//! A payment to a peer uses its amount up, and one between two of the relay's phones uses up the
//! room that its payee lacks. A cap comes back when its trunk closes, and the room for a peer's
//! letter comes back on the trunk. So of those the relay needs only the largest at once.

use tallyfern_wire::Amount;

use super::Supply;
use super::size::{Size, TOP_UP_FEE, TRUNK_RESERVE};

/// With less than this part of what is held to spare, a storm takes so many trunks, one after
/// another, that it lasts over 30 s.
const SLACK_PART: Amount = 5;
/// One letter leaves this part of what is not owed to other payments.
const LEFT_PART: Amount = 5;
/// Beside the room that is lacking, a part of it stays for small letters, which have no stake.
/// It is twice what has come, for room and a cap, and between these two parts.
const FLOAT_PARTS: [Amount; 2] = [32, 8];
/// Of a funding, and of the closes and joins that gather its coins.
const FEES: Amount = 3 * TOP_UP_FEE;
/// What a usual top-up costs. Each payment whose payee lacks room may take one.
const USUAL_TOP_UP_FEE: Amount = TOP_UP_FEE / 3;
/// Many payments can share a top-up, so their fees count for at most this part of the means.
const TOP_UP_FEES_PART: Amount = 32;

#[derive(Clone, Copy)]
pub(crate) struct Cover {
    /// The funds, and what the trunks would give back.
    pub means: Amount,
    /// The part of those that is on trunks with stuck locks. It can go only to their peers.
    pub pinned: Amount,
    /// For peers, and in unspent notes.
    pub held: Amount,
    pub largest_held: Amount,
    /// What the payees of the relay's own phones' payments lack.
    pub room: Amount,
    /// How many payments that is for.
    pub roomless: u64,
    /// The most that one peer's letter takes at once.
    pub largest_stake: Amount,
    /// The sum of all peers' letters.
    pub letters: Amount,
}

impl Cover {
    fn owed(&self) -> Amount {
        let top_ups = (self.roomless * USUAL_TOP_UP_FEE).min(self.means / TOP_UP_FEES_PART);
        self.held + with_fee(self.room) + top_ups
    }

    /// The least with which the relay can deliver all that it has saved.
    pub fn needed(&self) -> Amount {
        let cap = Size::bare(self.largest_held).cap.max(self.held / SLACK_PART);
        let [least, most] = FLOAT_PARTS.map(|part| self.room / part);
        let for_letters = self.largest_stake.max(self.letters.saturating_mul(2).clamp(least, most));
        self.owed() + for_letters.max(if cap == 0 { 0 } else { trunk_cost(cap) })
    }

    /// What the relay may lend ahead of need.
    pub fn free(&self) -> Amount {
        self.means.saturating_sub(self.needed())
    }

    /// What may go into caps, and into room for peers' letters.
    pub fn unowed(&self) -> Amount {
        self.means.saturating_sub(self.owed())
    }

    /// The most that the cap and the room for one payee's letters from a peer may take.
    pub fn intake(&self) -> Amount {
        (self.unowed() - self.unowed() / LEFT_PART).min(self.unpinned())
    }

    /// The room that one top-up may add for peers' letters, of which this is the `largest`, beside
    /// `own` for other payments. The payee may sleep on it, so none of it is owed. A full relay lends
    /// beyond its intake, or small letters would take the same money, at one splice each.
    pub fn loan_beside(&self, largest: Amount, own: Amount) -> Amount {
        let least = self.means.saturating_sub(own + stake(largest, 0)) / FLOAT_PARTS[1];
        let [usual, most] =
            [self.intake(), self.unowed()].map(|it| it.saturating_sub(stake(largest, 0)));
        usual.max(least).min(most)
    }

    /// What the relay could have in coins, beyond the room that is lacking.
    fn unpinned(&self) -> Amount {
        (self.means - self.pinned).saturating_sub(with_fee(self.room))
    }

    /// Whether a peer's letter fits, if its payee lacks so much room. `trunk` is one that would
    /// carry it, and so has the money for its cap.
    pub fn takes_letter(&self, amount: Amount, lack: Amount, trunk: Option<&Supply>) -> bool {
        match trunk {
            Some(_) if lack == 0 => true,
            Some(trunk) if trunk.is_pinned => with_fee(lack) <= self.intake(),
            _ => stake(amount, lack) <= self.intake(),
        }
    }

    pub fn is_tight(&self) -> bool {
        self.needed() > self.means / 2
    }

    /// With one more payment for a peer. `None` if that is not covered, or its cap alone would take
    /// more than a relay that is full has to spare.
    pub fn with_payment(self, amount: Amount) -> Option<Self> {
        (amount <= self.means / (2 * (SLACK_PART + 1))).then_some(())?;
        let largest_held = self.largest_held.max(amount);
        Self { held: self.held + amount, largest_held, ..self }.if_covered()
    }

    pub fn has_room(self, lack: Amount) -> bool {
        let next = Self { room: self.room + lack, ..self };
        lack == 0 || (lack <= self.unpinned() && next.if_covered().is_some())
    }

    fn if_covered(self) -> Option<Self> {
        (self.needed() <= self.means).then_some(self)
    }
}

/// What a peer's letter takes at once: the cap of its trunk, and the room that its payee lacks.
pub(crate) fn stake(amount: Amount, lack: Amount) -> Amount {
    trunk_cost(Size::bare(amount).cap).saturating_add(with_fee(lack))
}

fn trunk_cost(cap: Amount) -> Amount {
    with_fee(cap + TRUNK_RESERVE)
}

fn with_fee(funding: Amount) -> Amount {
    if funding == 0 { 0 } else { funding.saturating_add(FEES) }
}
