//! Choosing among the letters that are for one order, so that it is paid at most once.

use std::collections::BTreeMap;

use tallyfern_wire::payment::Face;
use tallyfern_wire::sale::OrderName;
use tallyfern_wire::{Amount, PaymentHash};

use crate::records::accepted::{AcceptError, Accepted};
use crate::records::incoming::{Incoming, IncomingStage};

/// What an order has had already.
pub(crate) struct Takings {
    received: Amount,
    /// Claimed. It may still lapse.
    pending: Amount,
    /// In claim locks that the payee has signed and not opened.
    locked: Vec<Face>,
    /// The payments that the payee has accepted on their proof.
    accepted: Vec<PaymentHash>,
    /// Those are open notes, which may be lost.
    is_unconfirmed: bool,
    /// A letter of one of these is a repeat, or has been undone by a reorg. It is no second payment.
    collected: Vec<PaymentHash>,
}

impl Takings {
    /// Among the order's `payments`, a later record of one replaces an earlier.
    pub fn of<'a>(
        order: &OrderName,
        payments: impl IntoIterator<Item = Incoming>,
        accepted: impl Iterator<Item = &'a Accepted>,
        mut locked: Vec<Face>,
    ) -> Self {
        let latest = BTreeMap::from_iter(payments.into_iter().map(|got| (got.face.hash, got)));
        let sum = |stage| {
            let amounts =
                latest.values().filter(|got| got.stage == stage).map(|got| got.face.amount);
            amounts.fold(0, Amount::saturating_add)
        };
        let collected =
            latest.values().filter(|got| got.is_received()).map(|got| got.face.hash).collect();
        let accepted = Vec::from_iter(accepted.filter(|it| it.is_for(order)));
        locked
            .retain(|it| latest.get(&it.hash).is_none_or(|got| got.stage == IncomingStage::Lapsed));
        Self {
            locked,
            received: sum(IncomingStage::Received),
            pending: sum(IncomingStage::Pending),
            accepted: accepted.iter().map(|it| it.face.hash).collect(),
            is_unconfirmed: accepted.iter().any(|it| !it.is_confirmed),
            collected,
        }
    }

    fn locked_beside(&self, is_own: impl Fn(PaymentHash) -> bool) -> Amount {
        let others = self.locked.iter().filter(|it| !is_own(it.hash));
        others.map(|it| it.amount).fold(0, Amount::saturating_add)
    }

    /// Whether an order for `asked` may have a further sale accepted, whose payments are `is_own`.
    pub fn check_room(
        &self,
        asked: Amount,
        is_own: impl Fn(PaymentHash) -> bool,
    ) -> Result<(), AcceptError> {
        if self.is_unconfirmed {
            Err(AcceptError::OrderFunded)
        } else if !self.accepted.is_empty() || self.received.saturating_add(self.pending) >= asked {
            Err(AcceptError::OrderPaid)
        } else if self.locked_beside(is_own) >= asked - self.received - self.pending {
            Err(AcceptError::OrderUnderWay)
        } else {
            Ok(())
        }
    }
}

/// How far a letter has got, in the order in which they are taken. A relay locks a released letter
/// again and again, each time with all else that waits, so none may displace that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Headway {
    Released,
    Locked,
    Shown,
}

/// A letter for an order.
#[derive(Clone, Copy)]
pub(crate) struct Bid {
    pub face: Face,
    /// The order's amount.
    pub asked: Amount,
    pub headway: Headway,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ruling {
    Take,
    /// Others that are under way leave no room for it, and may yet fail.
    Wait,
    Decline,
}

/// The letters that others wait behind. It outlasts a session, as only a new one ends a release.
#[derive(Default)]
pub(crate) struct Contests {
    /// Since when each has been released in vain.
    leading_since_ms: BTreeMap<PaymentHash, u64>,
    /// When each last had to give way.
    passed_over_ms: BTreeMap<PaymentHash, u64>,
}

/// Past it, all start level again.
const MAX_PASSED_OVER: usize = 4096;

impl Contests {
    /// `bids` are all the letters for one order.
    pub fn rule(&self, takings: &Takings, mut bids: Vec<Bid>) -> Vec<(Bid, Ruling)> {
        bids.sort_by_key(|Bid { face, headway, .. }| {
            let passed_over_ms = self.passed_over_ms.get(&face.hash);
            (*headway, passed_over_ms, std::cmp::Reverse(face.amount), face.expiry)
        });
        let is_bid = |hash| bids.iter().any(|it| it.face.hash == hash);
        let mut under_way = takings.pending.saturating_add(takings.locked_beside(is_bid));
        // Parts go together only if all are needed, so that none has to wait once it is released.
        let fits = |bid: Bid, under_way: Amount| {
            under_way == 0
                || under_way.saturating_add(bid.face.amount) <= bid.asked - takings.received
        };
        let rule = |bid: Bid| match takings.accepted.first() {
            _ if takings.collected.contains(&bid.face.hash) => (bid, Ruling::Take),
            Some(_) if takings.accepted.contains(&bid.face.hash) => (bid, Ruling::Take),
            Some(_) if takings.is_unconfirmed => (bid, Ruling::Wait),
            Some(_) => (bid, Ruling::Decline),
            None if takings.received >= bid.asked => (bid, Ruling::Decline),
            None if !fits(bid, under_way) => (bid, Ruling::Wait),
            None => {
                under_way = under_way.saturating_add(bid.face.amount);
                (bid, Ruling::Take)
            }
        };
        bids.into_iter().map(rule).collect()
    }

    /// `leaders` are released, and keep others waiting. Gives since when the first has.
    pub fn time(&mut self, leaders: Vec<PaymentHash>, now_ms: u64) -> Option<u64> {
        let since_ms = |hash| (hash, self.leading_since_ms.get(&hash).copied().unwrap_or(now_ms));
        self.leading_since_ms = leaders.into_iter().map(since_ms).collect();
        self.leading_since_ms.values().min().copied()
    }

    pub fn pass_leaders_over(&mut self, now_ms: u64) {
        if self.passed_over_ms.len() > MAX_PASSED_OVER {
            self.passed_over_ms.clear();
        }
        let leaders = std::mem::take(&mut self.leading_since_ms).into_keys();
        self.passed_over_ms.extend(leaders.map(|hash| (hash, now_ms)));
    }
}

#[cfg(test)]
mod tests {
    use super::Ruling::{Decline, Take, Wait};
    use super::*;

    /// For an order of 100, in the order given.
    fn rulings(takings: Takings, bids: &[(Amount, Headway)]) -> Vec<Ruling> {
        let bid = |(at, &(amount, headway))| {
            let face = Face { hash: PaymentHash([at; 32]), amount, expiry: at.into() };
            Bid { face, asked: 100, headway }
        };
        let mut ruled = Contests::default().rule(&takings, (0..).zip(bids).map(bid).collect());
        ruled.sort_by_key(|(bid, _)| bid.face.hash);
        ruled.into_iter().map(|(_, ruling)| ruling).collect()
    }

    #[test]
    fn only_money_that_is_received_in_full_or_a_ticket_declines_a_payment() {
        let whole = [(100, Headway::Shown); 2];
        let had = |received, pending| Takings {
            received,
            pending,
            locked: Vec::new(),
            accepted: Vec::new(),
            is_unconfirmed: false,
            collected: Vec::new(),
        };
        assert_eq!(rulings(had(0, 0), &whole), [Take, Wait]);
        assert_eq!(rulings(had(99, 0), &whole), [Take, Wait]);
        assert_eq!(rulings(had(0, 100), &whole), [Wait, Wait]);
        assert_eq!(rulings(had(100, 0), &whole), [Decline, Decline]);
        let repeated = Takings { collected: vec![PaymentHash([0; 32])], ..had(100, 0) };
        assert_eq!(rulings(repeated, &whole), [Take, Decline]);
        let accepted = |is_unconfirmed| Takings {
            accepted: vec![PaymentHash([1; 32])],
            is_unconfirmed,
            ..had(0, 0)
        };
        assert_eq!(rulings(accepted(false), &whole), [Decline, Take]);
        assert_eq!(rulings(accepted(true), &whole), [Wait, Take]);
        assert_eq!(rulings(had(0, 0), &[(50, Headway::Shown); 3]), [Take, Take, Wait]);
        assert_eq!(rulings(had(0, 0), &[(50, Headway::Shown), whole[0]]), [Wait, Take]);
        assert_eq!(
            rulings(had(0, 0), &[(100, Headway::Released), (100, Headway::Locked)]),
            [Take, Wait]
        );
        assert_eq!(rulings(had(0, 0), &[(50, Headway::Released), whole[0]]), [Take, Wait]);
    }
}
