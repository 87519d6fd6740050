//! The one rule for a relay's money: it says yes only against coins that it has set aside.
//!
//! It counts on no money that has yet to come back. A lock can pin any trunk, so a trunk counts only
//! for what it can send its own peer. A payee can sleep on any top-up, so all room is added up.

use tallyfern_admin::Tally;
use tallyfern_wire::Amount;
use tallyfern_wire::credit::Credit;

use super::inflow::{Inflow, cap};
use super::size::{Size, TOP_UP_FEE, TRUNK_RESERVE, opening_cost};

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
/// This part of what is spare is no peer's credit. Credit is recalled once a fifth of that has gone,
/// so the relay's own payments do not wait for it.
const OWN_PART: Amount = 4;
/// No peer has over this part of what is spare, as its credit is stuck while it is down.
const PEERS_PART: Amount = 2;
/// A poor relay keeps up to half, for a few new phones and trunks.
const LEAST_OWN: Amount = 500_000;
/// The largest payment is this part of a peer's share, so its cap takes a third.
const LARGEST_PART: Amount = 6;
/// At most this part of a share is for the fees of top-ups.
const FEES_PART: Amount = 8;
/// Any wallet that has left can have itself paid a unit, so at most this part of the coins is kept
/// for the channels of such payees.
const OPENINGS_PART: Amount = 4;
/// A peer's count of payments, if the fee of a top-up is kept for every phone anyway.
const ANY_COUNT: u64 = 1 << 20;

#[derive(Clone, Copy)]
pub(crate) struct Cover {
    /// The funds, and what the trunks would give back.
    pub means: Amount,
    /// The funds, less what new trunks are taking, with what closed ones are giving back.
    pub coins: Amount,
    /// For the trunks that held payments and unspent notes lack.
    pub for_trunks: Amount,
    /// The payments between the relay's own phones.
    pub own: Tally,
    /// The sum of [`Inflow::firm`] for all peers.
    pub firm: Tally,
    /// And of [`Inflow::whole`].
    pub whole: Tally,
    /// The payees' room that counts for those payments.
    pub placed: Amount,
    /// So many letters are not their payees' first, and need no top-up of their own.
    pub later_letters: u64,
    /// Kept for the channels of payees that have none.
    pub for_openings: Amount,
    /// For letters that came with no draw when too little was free, for payees that lack a
    /// channel or have lost their room, and for floats that have lent. Nobody was promised it, and nobody else is.
    pub wanted: Amount,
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
    /// For the payments that this relay has saved itself, and these of its peers.
    fn with_peers(&self, inflows: Tally) -> Amount {
        let payments = self.own.count.saturating_add(inflows.count);
        let top_ups = payments.saturating_sub(self.later_letters).min(self.phones);
        let for_peers = inflows.amount.saturating_sub(self.placed.saturating_sub(self.own.amount));
        with_fee(self.own_room())
            .saturating_add(for_peers)
            .saturating_add(self.for_trunks + self.for_openings + top_ups * USUAL_TOP_UP_FEE)
    }

    /// What `count` more openings would take, as far as the relay keeps coins for those.
    pub fn for_more_openings(&self, count: u64) -> Amount {
        let left = (self.coins / OPENINGS_PART).saturating_sub(self.for_openings);
        count.min(left / opening_cost()) * opening_cost()
    }

    /// With coins kept for one more payee's channel, if they are free. That comes before all that is wanted.
    pub fn with_opening(self) -> Option<Self> {
        let cost = Some(self.for_more_openings(1)).filter(|&it| it > 0)?;
        let (for_openings, wanted) = (self.for_openings + cost, self.wanted.saturating_sub(cost));
        Some(Self { for_openings, wanted, ..self }).filter(|it| it.set_aside() <= it.usable())
    }

    fn usable(&self) -> Amount {
        self.coins - self.coins / SLACK_PART
    }

    /// The coins with which the relay can deliver all that it has saved.
    pub fn needed(&self) -> Amount {
        self.with_peers(self.firm)
    }

    /// And all that its peers may still save unasked.
    pub fn set_aside(&self) -> Amount {
        self.with_peers(self.whole)
    }

    /// What the relay may promise, or lend ahead of need.
    pub fn free(&self) -> Amount {
        self.usable().saturating_sub(self.set_aside()).saturating_sub(self.wanted)
    }

    /// What would be free if the peers gave their idle credit back.
    pub fn spare(&self) -> Amount {
        self.usable().saturating_sub(self.needed()).saturating_sub(self.wanted)
    }

    /// The room that top-ups for the relay's own phones' payments may take.
    pub fn own_room(&self) -> Amount {
        self.own.amount.saturating_sub(self.placed)
    }

    /// How much more may be set aside for a peer that has `inflow`.
    pub fn quota_left(&self, inflow: Inflow) -> Amount {
        let left = self.usable().saturating_sub(self.with_peers(Tally::default())) / LEFT_PART;
        let least = (left / 2 / self.peers.max(1)).saturating_sub(inflow.whole().amount);
        self.free().saturating_sub(left).max(least.min(self.free()))
    }

    /// With one peer's inflow turned into the next.
    pub fn with_inflow(mut self, [before, after]: [Inflow; 2]) -> Self {
        self.firm += after.firm();
        self.firm -= before.firm();
        self.whole += after.whole();
        self.whole -= before.whole();
        self
    }

    pub fn takes(self, change @ [before, _]: [Inflow; 2]) -> bool {
        self.with_inflow(change).set_aside().saturating_sub(self.set_aside())
            <= self.quota_left(before)
    }

    /// As much of `more` credit as the relay may grant a peer that has `inflow`.
    pub fn affordable(self, inflow: Inflow, more: Credit) -> Credit {
        let takes = |it: &Credit| self.takes([inflow, inflow.with_credit(*it)]);
        if takes(&more) {
            return more;
        }
        let least = Credit { sum: more.sum.min(1), ..more };
        let fitting = [least, Credit { largest: 0, ..least }].into_iter().find(takes);
        fitting.map_or(Credit::NONE, |it| {
            let cost =
                self.with_inflow([inflow, inflow.with_credit(it)]).set_aside() - self.set_aside();
            Credit { sum: more.sum.min(it.sum + self.quota_left(inflow) - cost), ..it }
        })
    }

    /// The idle credit of a peer that has `inflow`. All peers can have theirs at once.
    pub fn share(&self, inflow: Inflow, most: Amount) -> Credit {
        let (spare, peers) = (self.spare(), self.peers.max(1));
        let own = (spare / OWN_PART).max(LEAST_OWN.min(spare / 2));
        let all = (spare - own).min((spare / PEERS_PART).saturating_mul(peers));
        let (share, saved) = (all / peers, inflow.letters.with(inflow.drawn));
        let top_ups = (all / FEES_PART / USUAL_TOP_UP_FEE).min(self.phones);
        let count = if top_ups == self.phones { ANY_COUNT } else { top_ups / peers };
        let for_fees = top_ups * USUAL_TOP_UP_FEE / peers;
        let largest = (share / LARGEST_PART).min(most);
        let for_cap = cap(saved.with(Credit::payment(largest))).saturating_sub(cap(saved));
        match (share - for_fees).saturating_sub(for_cap) {
            sum if sum == 0 || count == 0 => Credit::NONE,
            sum => Credit { sum, count, largest: largest.min(sum) },
        }
    }

    /// What letters with no coins set aside may take: what is free, and the slack.
    pub fn unpromised(&self) -> Amount {
        self.coins.saturating_sub(self.set_aside())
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
    pub fn with_own(mut self, amount: Amount) -> Self {
        self.own += Tally::one(amount);
        self
    }

    /// With so much more room that counts in place of coins.
    pub fn with_placed(self, room: Amount) -> Self {
        Self { placed: self.placed + room, ..self }
    }

    pub fn is_covered(&self) -> bool {
        self.set_aside().saturating_add(self.wanted) <= self.usable()
    }
}

/// What a peer's letter takes at once: the cap of its trunk, and the room that its payee lacks.
pub(crate) fn stake(amount: Amount, lack: Amount) -> Amount {
    trunk_cost(Size::bare(amount).cap).saturating_add(with_fee(lack))
}

pub(super) fn trunk_cost(cap: Amount) -> Amount {
    with_fee(cap + TRUNK_RESERVE)
}

fn with_fee(funding: Amount) -> Amount {
    if funding == 0 { 0 } else { funding.saturating_add(FEES) }
}
