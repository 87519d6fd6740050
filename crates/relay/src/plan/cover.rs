//! The one rule for a relay's money: its coins must cover all that it has saved.
//!
//! It counts on no money that has yet to come back. A lock can pin any trunk, so a trunk counts only
//! for what it can send its own peer. A payee can sleep on any top-up, so all room is added up.

use tallyfern_wire::Amount;

use super::size::{SMALL, Size, TOP_UP_FEE, TRUNK_RESERVE};

/// This part of the coins is never promised. It is for fees that rise, and for payments that no
/// relay could reject: open notes, and those that follow a payee.
const SLACK_PART: Amount = 16;
/// With a cap of less than this part of what it must send, a storm takes so many trunks, one after
/// another, that it lasts over 30 s.
const CAP_PART: Amount = 5;
/// Peers can make letters up. So all of those leave this part of what they could take: half for the
/// relay's own phones' payments, and half in equal shares for peers that have few letters.
const LEFT_PART: Amount = 8;
/// Of a funding, and of the closes and joins that gather its coins.
const FEES: Amount = 3 * TOP_UP_FEE;
/// A little more than a usual top-up costs.
const USUAL_TOP_UP_FEE: Amount = TOP_UP_FEE / 2;

#[derive(Clone, Copy)]
pub(crate) struct Cover {
    /// The funds, and what the trunks would give back.
    pub means: Amount,
    /// The funds, less what new trunks are taking, with what closed ones are giving back.
    pub coins: Amount,
    /// For the trunks that held payments and unspent notes lack.
    pub for_trunks: Amount,
    /// What the payees of the relay's own phones' payments lack.
    pub room: Amount,
    /// The sum of peers' letters. Nobody looks whether their payees have room.
    pub letters: Amount,
    /// The most that one of those takes at once.
    pub largest_stake: Amount,
    /// How many payments are in `room` and `letters`.
    pub roomless: u64,
    /// With a channel. One top-up serves all that wait for one of them.
    pub phones: u64,
    pub peers: u64,
}

/// What the relay must send one peer, as far as that takes a new trunk.
#[derive(Clone, Copy)]
pub(crate) struct Outflow {
    /// Undecided, and in no lock.
    pub held: Amount,
    /// The part of that in payments that are over the cap of every trunk.
    pub oversize: Amount,
    pub largest: Amount,
    /// What the trunks can send.
    pub spare: Amount,
    /// What the best of those can send whose caps carry the largest.
    pub spare_for_largest: Amount,
}

impl Outflow {
    /// For notes, which may go to any peer.
    pub fn with_no_trunk(held: Amount, largest: Amount) -> Self {
        Self { held, oversize: 0, largest, spare: 0, spare_for_largest: 0 }
    }

    pub fn with_trunk(self, Size { balance, cap }: Size) -> Self {
        let sends = balance.saturating_sub(cap + 1);
        let next = Self { spare: self.spare + sends, ..self };
        if Size::most_under(cap) < self.largest {
            return next;
        }
        let (oversize, spare_for_largest) =
            (self.oversize.saturating_sub(sends), self.spare_for_largest.max(sends));
        Self { oversize, spare_for_largest, ..next }
    }

    /// In coins.
    pub fn cost(&self) -> Amount {
        // Smaller payments can leave a part of what it needs on each of two trunks.
        let stranded = if self.held > self.spare_for_largest { self.largest } else { 0 };
        match self.held.saturating_sub(self.spare).max(self.oversize.max(stranded).min(self.held)) {
            0 => 0,
            gap => gap + trunk_cost(Size::bare(self.largest).cap.max(gap / CAP_PART)),
        }
    }
}

impl Cover {
    /// For the payments that this relay has saved itself.
    fn owed(&self) -> Amount {
        self.for_trunks + with_fee(self.room) + self.roomless.min(self.phones) * USUAL_TOP_UP_FEE
    }

    /// A third of a stake is room, which is in the sum of the letters.
    fn letters_cap(&self) -> Amount {
        let least = if self.letters == 0 { 0 } else { trunk_cost(SMALL.cap) };
        least.max(self.largest_stake - self.largest_stake / 3)
    }

    fn usable(&self) -> Amount {
        self.coins - self.coins / SLACK_PART
    }

    /// The coins with which the relay can deliver all that it has saved.
    pub fn needed(&self) -> Amount {
        self.owed() + self.letters + self.letters_cap()
    }

    /// What the relay may promise, or lend ahead of need.
    pub fn free(&self) -> Amount {
        self.usable().saturating_sub(self.needed())
    }

    /// The most that one peer's letters may add up to, if `kept` is kept for them now.
    pub fn quota(&self, kept: Amount) -> Amount {
        let most = kept + self.free();
        most.saturating_sub(self.left_by_letters()).max(self.least_quota().min(most))
    }

    /// What a peer may hold for this relay unasked. All peers can do so at once.
    pub fn intake(&self, kept: Amount) -> Amount {
        let with_share = |amount: Amount| kept + amount / self.peers.max(1);
        let least = self.least_quota().min(with_share(self.free()));
        let usual = with_share(self.free().saturating_sub(self.left_by_letters()));
        usual.max(least).min(self.quota(kept))
    }

    fn left_by_letters(&self) -> Amount {
        self.usable().saturating_sub(self.owed()) / LEFT_PART
    }

    fn least_quota(&self) -> Amount {
        self.left_by_letters() / 2 / self.peers.max(1)
    }

    /// The room that one top-up may add for peers' letters, of which this is the `largest`. The
    /// payee may sleep on it, so none of it is owed.
    pub fn loan_for_letters(&self, largest: Amount) -> Amount {
        self.coins.saturating_sub(self.owed() + stake(largest, 0))
    }

    pub fn is_tight(&self) -> bool {
        self.needed() > self.coins / 2
    }

    pub fn is_uncovered(&self) -> bool {
        self.needed() > self.coins
    }

    /// Whether the cap for such a payment would take at most a sixth of all that the relay has.
    pub fn carries(&self, amount: Amount) -> bool {
        amount <= self.means / (2 * (CAP_PART + 1))
    }

    /// With one more payment, which turns one outflow into the next, if that is covered.
    pub fn with_payment(self, [before, after]: [Outflow; 2]) -> Option<Self> {
        let more = after.cost().saturating_sub(before.cost());
        let next = Self { for_trunks: self.for_trunks + more, ..self };
        // Coins that were kept for a larger payment may have gone onto the trunk that it would use.
        let takes_nothing = more == 0 && (after.cost() == 0 || !self.is_uncovered());
        (takes_nothing || next.is_covered()).then_some(next)
    }

    /// With one more payment between two of the relay's phones.
    pub fn with_room(self, lack: Amount) -> Option<Self> {
        let roomless = self.roomless + u64::from(lack > 0);
        let next = Self { room: self.room + lack, roomless, ..self };
        (lack == 0 || next.is_covered()).then_some(next)
    }

    /// With one more letter from a peer.
    pub fn with_letter(self, amount: Amount, stake: Amount) -> Self {
        let (letters, largest_stake) = (self.letters + amount, self.largest_stake.max(stake));
        Self { letters, largest_stake, roomless: self.roomless + 1, ..self }
    }

    /// Whether that letter fits, if its peer has `kept` and `unseen` before it.
    pub fn takes_letter(self, amount: Amount, (kept, unseen): (Amount, Amount)) -> bool {
        let more =
            self.with_letter(unseen + amount, stake(amount, amount)).needed() - self.needed();
        kept + more <= self.quota(kept)
    }

    fn is_covered(&self) -> bool {
        self.needed() <= self.usable()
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
