//! How the relay will deliver all that it has saved: a pure function of its position.
//!
//! Money goes first to what is *urgent*, as a payee waits for it. It goes next to what is *due*, for
//! sleepers. Only what is then *free* is placed ahead of need. So no opening causes a shortage, and
//! a trunk is retired only if that frees more than its successor takes.

mod cover;
mod duties;
mod inflow;
mod peer;
mod size;
mod waits;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use tallyfern_wire::{Amount, RelayId, Tag};

pub(crate) use self::cover::{Cover, Outflow, stake};
pub(crate) use self::duties::{Duties, MOST_LENT};
pub(crate) use self::inflow::Inflow;
use self::peer::MANY_TRUNKS;
pub(crate) use self::peer::{MAX_TRUNKS, Peer, Supply, Wait};
pub(crate) use self::size::{
    ALWAYS_ON_TRUNKS, SMALL, Size, TOP_UP_FEE, TRUNK_RESERVE, class_of, largest_in, opening_cost,
};
use self::size::{CAP_PART, SHORT_CAP_PART, overhead};
pub(crate) use self::waits::Waits;

/// A peer that does not insist gets a cap of at most this part of what is free.
const GRANT_PART: Amount = 4;
/// So many more of its size may wait behind a blocked payment, and each new trunk would take a cap.
const BURST: Amount = 8;
/// With less than this part of its funds in free coins, the relay waits for the rest.
const LEAST_REACH_PART: Amount = 256;

pub(crate) struct Position {
    /// Less what fundings that are under way will take.
    pub funds: Amount,
    /// The most that one funding can take now.
    pub reach: Amount,
    /// One funding could take all that are free.
    pub has_few_coins: bool,
    /// The most in one trunk.
    pub largest: Size,
    /// The relay has lately lacked funds.
    pub was_short: bool,
    pub cover: Cover,
    /// A lost phone's float waits for the coins that a sale has taken.
    pub has_lent_float: bool,
    /// What top-ups have lately lacked, largest first.
    pub top_ups: Vec<Wait>,
    pub peers: BTreeMap<RelayId, Peer>,
}

/// How a peer has come to ask for a cap.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Bid {
    First,
    /// In place of the one that this relay asked for first.
    Counter,
    /// In place of the larger one that this relay named.
    Lowered,
    /// The smaller one that this relay named is of no use to it.
    Insisting,
    /// The same with no refusal. It gets no counter, or a guest could haggle without end.
    Repeated,
    /// This relay has insisted, and the peer has no more.
    Last,
}

impl Bid {
    pub fn insists(self) -> bool {
        matches!(self, Self::Insisting | Self::Repeated)
    }
}

pub(crate) struct Plan {
    position: Position,
    /// What the relay could have in coins within a few blocks.
    attainable: Amount,
    urgent: Amount,
    /// With what is urgent.
    due: Amount,
    free: Amount,
}

impl Plan {
    pub fn of(position: Position) -> Self {
        let mut plan = Self { position, attainable: 0, urgent: 0, due: 0, free: 0 };
        plan.attainable = plan.coming() + plan.sum(|it| it.pledgeable().map(|it| it.own).sum());
        let for_others = plan.top_up() + plan.sum(|it| cost(plan.asked_cap(it)));
        plan.urgent = for_others + plan.sum(|it| plan.urgent_cost(it));
        let for_others = for_others + plan.position.cover.own_room().saturating_sub(plan.top_up());
        let lack = |peer: &Peer| cost(plan.lack(peer, plan.urgent_payment(peer)));
        let due = for_others + plan.sum(|it| if it.need > 0 { lack(it) } else { 0 });
        // One small trunk to each peer comes before anything ample.
        let free = plan.position.funds.saturating_sub(for_others + plan.sum(lack));
        Self { due, free: free.min(plan.position.cover.free()), ..plan }
    }

    fn sum(&self, of: impl Fn(&Peer) -> Amount) -> Amount {
        self.position.peers.values().map(of).sum()
    }

    fn coming(&self) -> Amount {
        self.position.funds + self.sum(|it| it.returning + it.staked)
    }

    /// Whether the coins, and those on their way back, cannot fund all that is due.
    pub fn has_shortfall(&self) -> bool {
        self.due > self.coming()
    }

    /// Whether a payee waits for money that is on trunks.
    pub fn is_pressed(&self) -> bool {
        self.urgent > self.coming()
    }

    fn is_short(&self) -> bool {
        self.position.was_short || self.has_shortfall()
    }

    fn lack(&self, peer: &Peer, payment: Amount) -> Amount {
        peer.lack(payment).min(self.position.largest.balance)
    }

    /// No money is kept for a wait that all of it could not end. So too in the next two.
    fn urgent_payment(&self, peer: &Peer) -> Amount {
        let can_fund =
            |it: Size| it.cap <= self.position.largest.cap && cost(it.balance) <= self.attainable;
        peer.urgent().find(|&it| can_fund(Size::bare(it))).unwrap_or(0)
    }

    fn top_up(&self) -> Amount {
        let mut amounts = self.position.top_ups.iter().map(|it| it.amount);
        amounts.find(|&it| it <= self.attainable).unwrap_or(0)
    }

    /// A peer may be lying, so beyond what is set aside for its cap it gets only a share, and nothing
    /// that is set aside for others.
    fn most_cap(&self, peer: &Peer) -> Amount {
        let for_others = self.position.cover.set_aside().saturating_sub(peer.cap_set_aside);
        let unpromised = share(self.attainable).min(self.attainable.saturating_sub(for_others));
        unpromised.max(peer.cap_set_aside.min(self.attainable.saturating_sub(cost(1))))
    }

    fn asked_cap(&self, peer: &Peer) -> Amount {
        let most = self.most_cap(peer).min(self.position.largest.cap);
        peer.asked_caps.iter().map(|it| it.amount).find(|&it| it <= most).unwrap_or(0)
    }

    fn urgent_cost(&self, peer: &Peer) -> Amount {
        match self.urgent_payment(peer) {
            0 => 0,
            payment => {
                let behind = (peer.gap(payment) - payment).min(BURST * payment);
                let balance = Size::bare(payment).balance + behind;
                cost(balance.min(self.position.largest.balance)).min(self.attainable)
            }
        }
    }

    /// The most that a payee waits for in one funding. Coins are joined until one can take that.
    pub fn largest_funding(&self) -> Amount {
        let trunks = self.position.peers.values();
        let trunks = trunks.map(|it| self.urgent_cost(it).max(cost(self.asked_cap(it))));
        trunks.fold(self.top_up(), Amount::max)
    }

    /// Then a trunk would be small for good, where in a block or two it could be large.
    fn are_coins_busy(&self) -> bool {
        self.position.has_few_coins && self.position.reach < self.position.funds / LEAST_REACH_PART
    }

    fn at_hand(&self) -> Amount {
        self.position.funds.min(self.position.reach).saturating_sub(overhead())
    }

    /// The trunk that the relay lacks, if it lacks one and can pay.
    pub fn to_open(&self, relay: RelayId) -> Option<Size> {
        self.within(&self.position.peers[&relay], Amount::MAX).map(|(size, _)| size)
    }

    /// The same with a bound on the cap, and the largest blocked payment that it would carry.
    fn within(&self, peer: &Peer, most_cap: Amount) -> Option<(Size, Amount)> {
        let Position { funds, largest, .. } = self.position;
        let payment = self.affordable(peer, most_cap).next().unwrap_or(0);
        let (lack, bare) = (self.lack(peer, payment), Size::bare(payment));
        let peers = self.position.peers.len() as Amount;
        let even_share = if self.is_short() { 0 } else { funds / (4 * peers) };
        let small = SMALL.balance.min(largest.balance);
        let is_unasked =
            peer.need + peer.sent_lately == 0 && (even_share < small || self.are_coins_busy());
        let has_enough = payment == 0 && peer.places >= MANY_TRUNKS && peer.is_served();
        if lack == 0 || is_unasked || has_enough {
            return None;
        }
        let (gap, usual) = (peer.gap(payment), payment.max(peer.mean_payment));
        let is_its_turn = payment >= self.urgent_payment(peer);
        let own_urgent = if is_its_turn { self.urgent_cost(peer) } else { 0 };
        let urgent_balance = own_urgent.saturating_sub(overhead());
        // A trunk that carried only a part would tie up a cap that the rest needs.
        if own_urgent > funds && self.sum(|it| it.returning) >= payment {
            return None;
        }
        let ample = even_share.max(2 * gap + peer.sent_lately).max(6 * usual);
        let balance = ample.clamp(lack, lack + self.free / 2).min(largest.balance);
        let balance = balance.min(share(funds.saturating_sub(self.urgent - own_urgent)));
        let balance = balance.max(urgent_balance).min(self.at_hand());
        let least = small.max(if peer.is_served() { peer.spare() / 2 } else { 0 });
        if payment == 0 && balance < least.min(largest.balance) {
            return None;
        }
        let balance = balance.max(bare.balance);
        let part = if self.is_short() { SHORT_CAP_PART } else { CAP_PART };
        let fitting = Some(Size::bare(usual)).filter(|it| it.balance <= balance).unwrap_or(bare);
        // A large payment should fit beside small ones, if that leaves enough to send.
        let roomy = (3 * usual).min(balance / 2).min(balance.saturating_sub(gap + 1));
        let cap = (balance / part).max(roomy).max(fitting.cap);
        let size = Size { balance, cap: cap.min(most_cap).min(largest.cap) };
        (payment > 0 || self.keeps_cover(peer, size)).then_some((size, payment))
    }

    /// Whether a trunk takes only coins that are free, or that are kept for what it would carry.
    fn keeps_cover(&self, peer: &Peer, size: Size) -> bool {
        let kept = peer.outflow.cost().saturating_sub(peer.outflow.with_trunk(size).cost());
        size.balance <= self.position.cover.free() + kept
    }

    /// The blocked payments for which the relay could fund a trunk now, largest first.
    fn affordable(&self, peer: &Peer, most_cap: Amount) -> impl Iterator<Item = Amount> {
        let most_cap = most_cap.min(self.position.largest.cap);
        peer.blocked().map(|it| it.amount).filter(move |&payment| {
            let bare = Size::bare(payment);
            bare.cap <= most_cap && bare.balance <= self.at_hand()
        })
    }

    /// The trunk that the relay would fund when asked for `cap`. It may have another cap.
    pub fn answer(&self, relay: RelayId, cap: Amount, bid: Bid) -> Option<Size> {
        let (peer, largest) = (&self.position.peers[&relay], self.position.largest);
        (bid != Bid::First || !self.are_coins_busy()).then_some(())?;
        let own = self.within(peer, if bid == Bid::First { Amount::MAX } else { cap });
        match own {
            Some((own, payment)) if cap < (own.cap / 2).max(Size::bare(payment).cap) => {
                return Some(own);
            }
            None if matches!(bid, Bid::Counter | Bid::Last) => return None,
            _ => {}
        }
        let helps_no_payee = own.is_none_or(|(_, payment)| payment == 0)
            && self.affordable(peer, Amount::MAX).next().is_some();
        // Insisting takes no block, and the peer's last bid can still be taken.
        (bid != Bid::Counter || !helps_no_payee).then_some(())?;
        let must_insist = bid == Bid::Lowered && helps_no_payee;
        let own = own.map(|(size, _)| size);
        let is_due = bid.insists() && cap <= self.most_cap(peer) && cap < self.at_hand();
        let granted = if is_due { cap } else { (self.free / GRANT_PART).max(SMALL.cap) };
        let granted = granted.max(own.map_or(0, |it| it.cap)).min(largest.cap);
        let granted = cap.min(granted).min(self.at_hand().saturating_sub(1));
        // The peer would take a still lower cap for insisting, and fund a trunk that helps nobody.
        (granted == cap || !must_insist).then_some(())?;
        let balance = own.map_or(0, |own| {
            (own.balance + granted.saturating_sub(own.cap)).max(granted + granted / 2 + 1)
        });
        let balance = balance.min(largest.balance).min(self.at_hand()).max(granted + 1);
        let is_useful = granted >= cap.min(SMALL.cap).min(largest.cap);
        (is_useful && balance <= self.at_hand()).then_some(Size { balance, cap: granted })
    }

    /// The trunk for the largest blocked payment that needs a cap under `refused`, or else for the
    /// largest of all. So a payment that the peer can never match hides no other.
    pub fn to_insist_on(&self, relay: RelayId, refused: Amount) -> Option<Size> {
        let peer = &self.position.peers[&relay];
        let smaller = self.affordable(peer, refused.saturating_sub(1));
        let payment = smaller.chain(self.affordable(peer, Amount::MAX)).next()?;
        self.within(peer, Size::bare(payment).cap).map(|(size, _)| size)
    }

    pub fn to_retire(&self, relay: RelayId) -> Vec<Tag> {
        let peer = &self.position.peers[&relay];
        let mut tags = self.pledged();
        let may_go = |it: &Supply| it.is_open && !it.is_just_granted();
        tags.retain(|tag| peer.trunks.iter().any(|it| it.tag == *tag && may_go(it)));
        if tags.is_empty() {
            let idle = peer.settled().filter(|it| self.is_surplus(peer, it)).chain(peer.needless());
            tags.extend(idle.max_by_key(|it| it.spare).map(|it| it.tag));
        }
        tags
    }

    fn is_surplus(&self, peer: &Peer, trunk: &Supply) -> bool {
        let expected = peer.need + peer.sent_lately;
        let is_idle = trunk.spare >= trunk.cap.max(2 * expected).max(SMALL.balance);
        // A cap is the peer's to use, so it is taken back only for payments that are saved here.
        let has_large_cap = trunk.own >= 2 * cost(peer.successor(trunk)) + SMALL.balance;
        let has_floats_coins = self.position.has_lent_float && trunk.gained > 0 && !trunk.has_locks;
        (is_idle && self.is_short())
            || (has_large_cap && (self.has_shortfall() || has_floats_coins))
    }

    /// The trunks that must give their money to what is urgent. Those that are missed least go first.
    fn pledged(&self) -> Vec<Tag> {
        let mut lacking = self.urgent.saturating_sub(self.coming());
        let peers = self.position.peers.values().filter(|_| lacking > 0);
        let mut trunks = Vec::from_iter(peers.flat_map(|peer| {
            let gain = |it: &Supply| Reverse(it.own.saturating_sub(peer.successor(it)));
            peer.pledgeable().map(move |it| (gain(it), it.tag, it.own))
        }));
        trunks.sort_unstable();
        let needed = trunks.into_iter().map_while(|(_, tag, own)| {
            (lacking > 0).then(|| lacking = lacking.saturating_sub(own))?;
            Some(tag)
        });
        needed.collect()
    }
}

/// What a trunk with this balance takes from the coins.
fn cost(balance: Amount) -> Amount {
    if balance == 0 { 0 } else { balance + overhead() + 1 }
}

/// What one trunk may take. The rest is for phones' room.
fn share(funds: Amount) -> Amount {
    funds.saturating_sub(overhead()) / 4 * 3
}
