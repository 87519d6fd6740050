//! The payments that have been accepted on their proof, until each is received or missed.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyfern_wire::payment::Face;
use tallyfern_wire::sale::{Bill, OrderName};
use tallyfern_wire::{Amount, Height, PaymentHash, upgrade};

use crate::io::Event;
use crate::parts::payee::IncomingPayments;
use crate::parts::payer::early::LastHeight;
use crate::parts::stored::Stored;
use crate::records::accepted::{Accepted, MAX_ACCEPTED};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct AcceptedRecord {
    payments: BTreeMap<PaymentHash, Accepted>,
    /// The height at which the last of them was accepted or missed, until towers give one again.
    reckoned: Option<LastHeight>,
    /// When one for an order was last missed. Until then, others for that order were declined.
    order_missed_at: Option<Height>,
    /// The letters for orders that have been let through and not yet claimed. A later session may
    /// sign a lock for one before it is shown the letter again.
    released: BTreeMap<PaymentHash, Released>,
    /// The greatest height at which one was missed. Those have no other trace, so no later word on
    /// the height may count as lower, or they could be accepted again.
    #[serde(with = "upgrade::added_since_0_9")]
    missed_at: Height,
}

#[derive(Serialize, Deserialize)]
struct Released {
    order: OrderName,
    face: Face,
    /// 0.7.0 kept only the name.
    #[serde(with = "upgrade::added_since_0_7")]
    bill: Option<Bill>,
}

pub(crate) type AcceptedPayments = Stored<AcceptedRecord>;

impl AcceptedPayments {
    pub fn get(&self, hash: &PaymentHash) -> Option<&Accepted> {
        self.payments.get(hash)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Accepted> {
        self.payments.values()
    }

    pub fn is_empty(&self) -> bool {
        self.payments.is_empty()
    }

    pub fn note_release(&mut self, bill: &Bill, face: Face) {
        if self.released.len() < MAX_ACCEPTED && !self.released.contains_key(&face.hash) {
            let (order, bill) = (bill.order().clone(), Some(bill.clone()));
            self.edit().released.insert(face.hash, Released { order, face, bill });
        }
    }

    pub fn released_for(&self, bill: &Bill) -> impl Iterator<Item = Face> {
        let is_for = move |it: &&Released| {
            it.order == *bill.order()
                && it.bill.as_ref().is_none_or(|its| its.is_for_order_of(bill))
        };
        self.released.values().filter(is_for).map(|it| it.face)
    }

    pub fn forget_releases(&mut self, is_over: impl Fn(Face) -> bool) {
        if self.released.values().any(|it| is_over(it.face)) {
            self.edit().released.retain(|_, it| !is_over(it.face));
        }
    }

    /// What has yet to be claimed, of those that are confirmed or of the others.
    pub fn awaited(&self, incoming: &IncomingPayments, is_confirmed: bool) -> Amount {
        let all = self.iter().filter(|it| it.is_confirmed == is_confirmed).map(|it| it.face);
        all.filter(|it| is_unclaimed(incoming, &it.hash))
            .map(|it| it.amount)
            .fold(0, Amount::saturating_add)
    }

    pub fn has_room_for(&self, count: usize) -> bool {
        self.payments.len() + count <= MAX_ACCEPTED
    }

    /// Its payer can write other letters with an accepted payment's hash, and only one is paid.
    pub fn is_displaced_by(&self, face: Face) -> bool {
        self.get(&face.hash).is_some_and(|it| it.face != face)
    }

    pub fn reckoned(&self) -> Option<LastHeight> {
        self.reckoned
    }

    pub fn missed_at(&self) -> Height {
        self.missed_at
    }

    /// Whether a payment for an order that is unpaid can have been declined since `signed_at`.
    pub fn may_have_declined(&self, signed_at: Height) -> bool {
        Some(signed_at) <= self.order_missed_at
    }

    /// It can no longer be collected `now`.
    #[must_use]
    pub fn miss(&mut self, hash: PaymentHash, now: LastHeight) -> Option<Event> {
        if self.get(&hash)?.slip.bill().is_some() {
            // Its relay's tip may be a block ahead.
            self.edit().order_missed_at = self.order_missed_at.max(Some(now.height + 1));
        }
        self.edit().missed_at = self.missed_at.max(now.height);
        self.edit().reckoned = Some(now);
        self.end(hash, None)
    }

    /// Towers have given `height`. They may lag behind the chain, which the phone has read itself.
    pub fn forget_reckoning(&mut self, height: Height) {
        if self.reckoned.is_some() && height >= self.missed_at {
            self.edit().reckoned = None;
        }
    }

    #[must_use]
    pub fn add(&mut self, accepted: Accepted, now: LastHeight) -> Event {
        let Accepted { face: Face { hash, amount, .. }, .. } = accepted;
        let collect_by_ms = accepted.first_deadline.unix_ms();
        let (memo, record) = (accepted.memo.clone(), self.edit());
        record.reckoned = Some(now);
        record.payments.insert(hash, accepted);
        Event::Accepted { hash, amount, memo, collect_by_ms }
    }

    /// Its user has been told of it on another phone.
    pub fn await_again(&mut self, accepted: Accepted) {
        if self.has_room_for(1) {
            self.edit().payments.entry(accepted.face.hash).or_insert(accepted);
        }
    }

    /// `paid` is what has been collected under its hash, if anything.
    #[must_use]
    pub fn end(&mut self, hash: PaymentHash, paid: Option<Face>) -> Option<Event> {
        self.get(&hash)?;
        let Accepted { face: Face { amount, .. }, memo, .. } =
            self.edit().payments.remove(&hash)?;
        paid.is_none_or(|it| it.amount < amount).then_some(Event::Missed { hash, amount, memo })
    }
}

/// For a payment that is accepted. One that has been received stays so until the end of that turn.
pub(crate) fn is_unclaimed(incoming: &IncomingPayments, hash: &PaymentHash) -> bool {
    incoming.get(hash).is_none() && !incoming.finished().any(|it| it.face.hash == *hash)
}
