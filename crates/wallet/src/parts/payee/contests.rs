//! Choosing among the letters that are for one order, so that it is paid at most once.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::payment::Face;
use tallyfern_wire::sale::{Bill, OrderIdentity};
use tallyfern_wire::{Amount, PaymentHash};

use crate::records::accepted::{AcceptError, Accepted};
use crate::records::incoming::{Incoming, IncomingStage};

/// What an order has had already.
pub(crate) struct Takings {
    asked: Amount,
    received: Amount,
    /// Claimed. It may still lapse.
    pending: Amount,
    /// The sales that something is received or pending of.
    sales: BTreeSet<PaymentHash>,
    /// A sale in notes has been collected in part.
    has_part_of_notes: bool,
    /// Other notes of that sale have been released, and may still come.
    awaits_notes: bool,
    /// In claim locks that the payee has signed and not opened.
    locked: Vec<Face>,
    /// The payments that the payee has accepted on their proof.
    accepted: Vec<PaymentHash>,
    /// Those are open notes, which may be lost.
    is_unconfirmed: bool,
    /// A letter of one of these is a repeat, or has been undone by a reorg. It is no second payment.
    collected: Vec<PaymentHash>,
}

/// Whether its order counts it. One that has ended unproved counts if its money was kept, or if a
/// relay that `is_silent` since a restore may have told its payer *delivered*.
fn is_collected(got: &Incoming, is_silent: bool) -> bool {
    let is_kept = got.settled && (got.guarded || got.delivered);
    got.is_received() || (got.stage == IncomingStage::Elsewhere && (is_kept || is_silent))
}

impl Takings {
    /// Among the `payments`, a later record of one replaces an earlier. A restored wallet can have
    /// given one name to two orders, so only those that have its amount too count.
    pub fn of<'a>(
        bill: &Bill,
        payments: impl IntoIterator<Item = Incoming>,
        accepted: impl Iterator<Item = &'a Accepted>,
        (released, mut locked): (Vec<Face>, Vec<Face>),
        is_relay_silent: bool,
    ) -> Self {
        let is_collected = |got: &Incoming| is_collected(got, is_relay_silent);
        let payments = payments.into_iter().filter(|got| got.is_for(bill));
        let latest = BTreeMap::from_iter(payments.map(|got| (got.face.hash, got)));
        let begun =
            latest.values().filter(|it| is_collected(it) || it.stage == IncomingStage::Pending);
        let notes = begun.clone().filter(|got| got.slip.details().part_of.is_some());
        let expiries_of_notes = BTreeSet::from_iter(notes.map(|got| got.face.expiry));
        let sum = |counts: &dyn Fn(&Incoming) -> bool| {
            let amounts = latest.values().filter(|got| counts(got)).map(|got| got.face.amount);
            amounts.fold(0, Amount::saturating_add)
        };
        let collected =
            latest.values().filter(|got| is_collected(got)).map(|got| got.face.hash).collect();
        let accepted = Vec::from_iter(accepted.filter(|it| it.is_for(bill)));
        locked.retain(|it| latest.get(&it.hash).is_none_or(Incoming::has_failed));
        Self {
            asked: bill.amount(),
            sales: begun.map(Incoming::sale_hash).collect(),
            has_part_of_notes: !expiries_of_notes.is_empty(),
            awaits_notes: released.iter().any(|it| expiries_of_notes.contains(&it.expiry)),
            locked,
            received: sum(&is_collected),
            pending: sum(&|got| got.stage == IncomingStage::Pending),
            accepted: accepted.iter().map(|it| it.face.hash).collect(),
            is_unconfirmed: accepted.iter().any(|it| !it.is_confirmed),
            collected,
        }
    }

    pub fn has_begun(&self, sale: PaymentHash) -> bool {
        self.sales.contains(&sale)
    }

    fn locked_beside(&self, is_own: impl Fn(PaymentHash) -> bool) -> Amount {
        let others = self.locked.iter().filter(|it| !is_own(it.hash));
        others.map(|it| it.amount).fold(0, Amount::saturating_add)
    }

    /// Whether the order may have a further sale accepted, whose payments are `is_own`.
    pub fn check_room(&self, is_own: impl Fn(PaymentHash) -> bool) -> Result<(), AcceptError> {
        if self.is_unconfirmed {
            Err(AcceptError::OrderFunded)
        } else if !self.accepted.is_empty()
            || self.received.saturating_add(self.pending) >= self.asked
        {
            Err(AcceptError::OrderPaid)
        } else if self.locked_beside(is_own) > 0 || self.awaits_notes {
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
    /// Its own hash, unless it is a note.
    pub sale: PaymentHash,
    pub headway: Headway,
}

/// With any of the order's bills.
pub(crate) type BidsByOrder = BTreeMap<OrderIdentity, (Bill, Vec<Bid>)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ruling {
    Take,
    /// Others that are under way leave no room for it, and may yet fail.
    Wait,
    /// It is a note, and its sale's others have not come. They may never, so no sync waits for it.
    Incomplete,
    Decline,
}

/// The letters that the relay has yet to show.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Unshown {
    None,
    /// They come whether or not those before them are claimed.
    Coming,
    /// They may come only once those before them are claimed, as at a relay of 0.7.0.
    Hidden,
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
    /// `bids` are all the letters for one order. The notes of one sale get one ruling.
    pub fn rule(
        &self,
        takings: &Takings,
        mut bids: Vec<Bid>,
        unshown: Unshown,
    ) -> Vec<(Bid, Ruling)> {
        bids.sort_by_key(|it| it.sale);
        let mut sales = Vec::from_iter(bids.chunk_by(|one, other| one.sale == other.sale));
        let amount =
            |sale: &[Bid]| sale.iter().map(|it| it.face.amount).fold(0, u64::saturating_add);
        let headway = |sale: &[Bid]| sale.iter().map(|it| it.headway).min();
        let is_new = |sale: &[Bid]| !takings.has_begun(sale[0].sale);
        sales.sort_by_cached_key(|sale| {
            let passed_over = sale.iter().filter_map(|it| self.passed_over_ms.get(&it.face.hash));
            let size = (std::cmp::Reverse(amount(sale)), sale[0].face.expiry);
            (is_new(sale), headway(sale), passed_over.max(), size)
        });
        let is_bid = |hash| bids.iter().any(|it| it.face.hash == hash);
        let mut under_way = takings.pending.saturating_add(takings.locked_beside(is_bid));
        let awaits_notes =
            takings.awaits_notes || takings.has_part_of_notes && unshown != Unshown::None;
        let mut rule = |sale: &[Bid]| {
            let (amount, is_in_notes) = (amount(sale), sale[0].sale != sale[0].face.hash);
            let is_untouched = is_new(sale) && headway(sale) == Some(Headway::Shown);
            let lacks_notes = is_in_notes && is_untouched && amount < takings.asked;
            let ruling = match () {
                () if takings.is_unconfirmed => Ruling::Wait,
                () if !takings.accepted.is_empty() || takings.received >= takings.asked => {
                    Ruling::Decline
                }
                () if !is_new(sale) => Ruling::Take,
                () if lacks_notes && unshown != Unshown::Hidden => Ruling::Incomplete,
                () if awaits_notes => Ruling::Wait,
                () if under_way == 0 => Ruling::Take,
                () if is_in_notes => Ruling::Wait,
                // Parts go together only if all are needed, so that none has to wait once it is released.
                () if under_way.saturating_add(amount) > takings.asked - takings.received => {
                    Ruling::Wait
                }
                () => Ruling::Take,
            };
            under_way = under_way.saturating_add(if ruling == Ruling::Take { amount } else { 0 });
            ruling
        };
        let is_sure = |hash| takings.collected.contains(hash) || takings.accepted.contains(hash);
        let ruled =
            sales.into_iter().flat_map(|sale| sale.iter().zip(std::iter::repeat(rule(sale))));
        ruled
            .map(|(bid, it)| (*bid, if is_sure(&bid.face.hash) { Ruling::Take } else { it }))
            .collect()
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
        let bids = (0..).zip(bids).map(|(at, &(amount, headway))| (at, amount, headway));
        rulings_by_sale(&takings, &Vec::from_iter(bids), false)
    }

    fn rulings_by_sale(
        takings: &Takings,
        bids: &[(u8, Amount, Headway)],
        more: bool,
    ) -> Vec<Ruling> {
        let bid = |(at, &(sale, amount, headway))| {
            let face = Face { hash: PaymentHash([at; 32]), amount, expiry: at.into() };
            Bid { face, sale: PaymentHash([sale; 32]), headway }
        };
        let unshown = if more { Unshown::Hidden } else { Unshown::None };
        let mut ruled =
            Contests::default().rule(takings, (0..).zip(bids).map(bid).collect(), unshown);
        ruled.sort_by_key(|(bid, _)| bid.face.hash);
        ruled.into_iter().map(|(_, ruling)| ruling).collect()
    }

    fn had(received: Amount, pending: Amount) -> Takings {
        let key = tallyfern_wire::crypto::Secret([1; 32]).payment_key();
        let bill = Bill::new(&key, "17".parse().unwrap(), 100, None);
        Takings {
            received,
            pending,
            ..Takings::of(&bill, [], [].iter(), Default::default(), false)
        }
    }

    #[test]
    fn the_notes_of_two_sales_never_mix() {
        let ([ann, ben], shown) = ([200, 201], Headway::Shown);
        let both = [(ann, 60, shown), (ann, 40, shown), (ben, 70, shown), (ben, 30, shown)];
        assert_eq!(rulings_by_sale(&had(0, 0), &both, false), [Take, Take, Wait, Wait]);
        assert_eq!(
            rulings_by_sale(&had(0, 0), &both[1..], false),
            [Ruling::Incomplete, Take, Take]
        );
        assert_eq!(rulings_by_sale(&had(0, 0), &[both[1], both[3]], true), [Take, Wait]);
        let sales = [PaymentHash([ann; 32])].into();
        let begun = Takings { sales, has_part_of_notes: true, ..had(60, 0) };
        assert_eq!(rulings_by_sale(&begun, &both[1..], false), [Take, Wait, Wait]);
        assert_eq!(rulings_by_sale(&begun, &both[2..], true), [Wait, Wait]);
        assert_eq!(rulings_by_sale(&begun, &both[2..], false), [Take, Take], "the rest has failed");
        let awaited = Takings { awaits_notes: true, ..begun };
        assert_eq!(rulings_by_sale(&awaited, &both[2..], false), [Wait, Wait]);
        assert_eq!(awaited.check_room(|_| false), Err(AcceptError::OrderUnderWay));
    }

    #[test]
    fn only_money_that_is_received_in_full_or_a_ticket_declines_a_payment() {
        let whole = [(100, Headway::Shown); 2];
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
