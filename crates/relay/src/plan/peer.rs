//! What the relay must send one peer, and the trunks that it has for that.

use tallyfern_wire::{Amount, Tag};

use super::Outflow;
use super::size::{ALWAYS_ON_TRUNKS, SHORT_CAP_PART, SMALL, Size};

/// Trunks with one peer that are open or opening.
pub(crate) const MAX_TRUNKS: usize = 32;
/// The places beyond these are for payees that wait.
pub(super) const MANY_TRUNKS: usize = 24;
/// With more trunks than this, a drained one is retired even if funds are plentiful.
const USUAL_TRUNKS: usize = 3;

pub(crate) struct Peer {
    /// Undecided payments, and debts that no trunk has taken.
    pub need: Amount,
    pub outflow: Outflow,
    /// In coins, for a trunk that carries the peer's payments.
    pub cap_set_aside: Amount,
    pub mean_payment: Amount,
    pub sent_lately: Amount,
    /// Payments that have lately found no trunk, largest first.
    pub refused: Vec<Wait>,
    /// Caps that the peer has lately insisted on in vain, largest first.
    pub asked_caps: Vec<Wait>,
    /// Those that are open or about to be, and not retiring.
    pub trunks: Vec<Supply>,
    /// All trunks that have not closed.
    pub places: usize,
    /// What retired trunks are about to give back.
    pub returning: Amount,
    /// What is set aside for a trunk that is not yet signed.
    pub staked: Amount,
    pub is_linked: bool,
    pub is_handing_over: bool,
    /// One of the two relays has ended, so no new payment will come.
    pub has_ended: bool,
    /// This relay is retired, and holds nothing for the peer.
    pub is_parting: bool,
}

/// An amount that somebody waits for.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    pub amount: Amount,
    /// It has been refused for longer than a busy trunk would explain.
    pub is_overdue: bool,
}

/// One trunk, from this relay's side.
#[derive(Clone, Copy)]
pub(crate) struct Supply {
    pub tag: Tag,
    pub cap: Amount,
    pub spare: Amount,
    pub peers_spare: Amount,
    /// The largest payment that the router would put on it now.
    pub room: Amount,
    /// What its close would give back.
    pub own: Amount,
    /// What the peer has sent on it, less what it was sent.
    pub gained: Amount,
    pub has_locks: bool,
    pub is_jammed: bool,
    /// Of an earlier kind, which is used only until it has a successor.
    pub is_outdated: bool,
    pub is_open: bool,
    /// Its funds were wanted there a moment ago.
    pub is_young: bool,
}

impl Supply {
    /// Whether the relay needs no other beside it for small payments.
    fn serves(&self) -> bool {
        self.spare >= self.cap / 2 && !self.is_jammed && !self.is_outdated
    }

    fn serves_peer(&self) -> bool {
        self.peers_spare >= self.cap / 2
    }

    /// It has just opened for the peer's payments, whose locks may be on their way.
    pub(super) fn is_just_granted(&self) -> bool {
        self.is_young
            && self.serves_peer()
            && self.peers_spare > self.spare
            && self.gained < self.cap / 4
    }

    /// Once its locks have gone.
    fn fits(&self, payment: Amount) -> bool {
        self.cap >= Size::bare(payment).cap && self.spare >= payment
    }
}

impl Peer {
    /// Whether a relay that is not short would leave these trunks as they are.
    pub fn is_content(&self) -> bool {
        self.is_served()
            && self.need <= self.spare()
            && self.blocked().next().is_none()
            && self.needless().next().is_none()
    }

    /// Whether the peer could send them on a trunk that is there.
    pub fn has_trunk_for_letters(&self, largest: Amount, sum: Amount) -> bool {
        self.trunks.iter().any(|it| it.cap >= Size::bare(largest).cap && it.peers_spare >= sum)
    }

    pub fn has_urgent_wait(&self) -> bool {
        !self.asked_caps.is_empty() || self.urgent().next().is_some()
    }

    pub(super) fn is_served(&self) -> bool {
        self.trunks.iter().any(Supply::serves)
    }

    pub(super) fn spare(&self) -> Amount {
        self.trunks.iter().map(|it| it.spare).sum()
    }

    /// The refused payments that no trunk would take now, largest first.
    pub(super) fn blocked(&self) -> impl Iterator<Item = Wait> {
        let room = self.trunks.iter().map(|it| it.room).max().unwrap_or(0);
        let most = Size::as_sale(self.need);
        self.refused.iter().copied().filter(move |it| (room + 1..=most).contains(&it.amount))
    }

    /// Those of them that waiting will not help.
    pub(super) fn urgent(&self) -> impl Iterator<Item = Amount> {
        let may_pass = |it: &Wait| !it.is_overdue && self.trunks.iter().any(|t| t.fits(it.amount));
        self.blocked().filter(move |it| self.is_linked && !may_pass(it)).map(|it| it.amount)
    }

    /// How much of the need has no trunk, if it all comes in payments of this size.
    pub(super) fn gap(&self, payment: Amount) -> Amount {
        let fitting = self.trunks.iter().filter(|it| it.fits(payment));
        self.need.saturating_sub(fitting.map(|it| it.spare).sum()).max(payment)
    }

    /// The balance of the least trunk that would close that gap, or 0 if none is lacking.
    pub(super) fn lack(&self, payment: Amount) -> Amount {
        match self.gap(payment) {
            0 if self.is_served() || (self.need == 0 && self.has_ended) => 0,
            gap => balance_to_send(gap).max(Size::bare(payment).balance + gap - payment),
        }
    }

    /// The balance of the trunk that would have to take `trunk`'s place.
    pub(super) fn successor(&self, trunk: &Supply) -> Amount {
        let gap = self.need.saturating_sub(self.spare() - trunk.spare).min(trunk.spare);
        let is_covered = gap == 0 && self.others(trunk).any(Supply::serves);
        if is_covered || !trunk.serves() { gap } else { balance_to_send(gap) }
    }

    fn others(&self, trunk: &Supply) -> impl Iterator<Item = &Supply> {
        self.trunks.iter().filter(|it| it.tag != trunk.tag)
    }

    /// One is retired at a time, so that the others carry on.
    pub(super) fn settled(&self) -> impl Iterator<Item = &Supply> {
        self.trunks.iter().filter(|it| it.is_open && !it.is_young && !self.is_handing_over)
    }

    /// The trunks that go however plentiful funds are.
    pub(super) fn needless(&self) -> impl Iterator<Item = &Supply> {
        let has_successor = self.trunks.iter().any(|it| it.serves() && it.is_open);
        let needless = self.settled().filter(move |it| {
            self.is_parting || (it.is_outdated && has_successor) || self.is_drained(it)
        });
        needless.chain(self.crowded_out())
    }

    /// The peer can send little on it, and the other trunks do all that it does for this relay.
    fn is_drained(&self, trunk: &Supply) -> bool {
        let is_matched = || {
            self.spare() - trunk.spare >= self.need
                && self.others(trunk).any(|it| it.serves() && it.cap >= trunk.cap / 2)
        };
        self.trunks.len() > USUAL_TRUNKS
            && !trunk.serves_peer()
            && (trunk.spare < trunk.cap / 2 || is_matched())
    }

    /// The one that carries least, of those that are neither relay's last.
    fn crowded_out(&self) -> Option<&Supply> {
        (self.trunks.len() > MANY_TRUNKS).then_some(())?;
        let is_last =
            |trunk, serves: fn(&Supply) -> bool| serves(trunk) && !self.others(trunk).any(serves);
        self.settled()
            .filter(|it| !is_last(it, Supply::serves) && !is_last(it, Supply::serves_peer))
            .min_by_key(|it| it.spare + it.peers_spare)
    }

    /// The trunks whose money could be back in a few blocks, at the cost of nobody who is awake.
    pub(super) fn pledgeable(&self) -> impl Iterator<Item = &Supply> {
        let is_awaited = |trunk: &Supply| self.refused.iter().any(|it| it.amount <= trunk.room);
        self.trunks.iter().filter(move |it| {
            self.is_linked && !it.has_locks && it.own >= ALWAYS_ON_TRUNKS && !is_awaited(it)
        })
    }
}

fn balance_to_send(amount: Amount) -> Amount {
    (amount + amount.div_ceil(SHORT_CAP_PART - 1) + 2).max(SMALL.balance)
}
