//! Promises 1 to 3: one outcome for each payment, the same at both phones, and on time.

use std::collections::BTreeMap;

use tallyfern_wallet::{Direction, Event, Incoming, IncomingStage, Outgoing, OutgoingStage};
use tallyfern_wire::Height;
use tallyfern_wire::deadlines::cutoff;

use super::Findings;
use crate::history::Order;
use crate::{Party, World};

const DELIVERY_MS: u64 = 30_000;

/// One order, and what the two phones have stored of it.
pub(crate) struct Trail<'a> {
    pub order: Order,
    /// A crash may come before the order is stored.
    pub sent: Option<&'a Outgoing>,
    pub got: Vec<&'a Incoming>,
}

pub(crate) type Trails<'a> = BTreeMap<u64, Trail<'a>>;

impl Trail<'_> {
    pub fn expiry(&self) -> Option<Height> {
        self.sent.map(|sent| sent.face.expiry).filter(|&expiry| expiry > 0)
    }

    pub fn is_delivered(&self) -> bool {
        self.sent.is_some_and(|sent| matches!(sent.stage, OutgoingStage::Delivered { .. }))
    }

    pub fn count(&self, stage: IncomingStage) -> usize {
        self.got.iter().filter(|got| got.stage == stage).count()
    }
}

impl World {
    pub(crate) fn payments(&self) -> Trails<'_> {
        let trail = |(&id, &order)| (id, Trail { order, sent: None, got: Vec::new() });
        let mut trails: Trails = self.env.history.orders.iter().map(trail).collect();
        for (phone, store) in self.env.phone_stores.iter().enumerate() {
            for payment in store.payments.values() {
                match &payment.direction {
                    Direction::Outgoing(sent) => {
                        trails.entry(sent.id).and_modify(|trail| trail.sent = Some(sent));
                    }
                    Direction::Incoming(got) => {
                        let trail = got.memo.parse().ok().and_then(|id| trails.get_mut(&id));
                        trail
                            .filter(|it| it.order.to == phone)
                            .into_iter()
                            .for_each(|it| it.got.push(got));
                    }
                }
            }
        }
        trails
    }

    pub(super) fn relays_of(&self, order: Order) -> [u16; 2] {
        [order.from, order.to].map(|phone| self.env.shape.relay_of(phone))
    }

    fn is_among_honest(&self, order: Order) -> bool {
        [order.from, order.to].into_iter().all(|phone| self.is_honest(Party::Phone(phone)))
            && self.relays_of(order).into_iter().all(|relay| self.is_honest_relay(relay))
    }

    pub(super) fn check_payments(&self, trails: &Trails, findings: &mut Findings) {
        let mut shown = BTreeMap::<_, usize>::new();
        for event in self.env.history.events.iter().filter(|it| self.is_honest(it.party)) {
            let key = match &event.what {
                Event::Delivered { id, .. }
                | Event::Refunded { id, .. }
                | Event::Rejected { id, .. } => ("an outcome", id.to_string()),
                Event::Received { memo, .. } => ("received", memo.clone()),
                Event::Saved { id, .. } => {
                    let stage = trails.get(id).and_then(|it| it.sent).map(|sent| sent.stage);
                    let is_kept = !matches!(stage, Some(OutgoingStage::Rejected(_)));
                    findings
                        .unless(is_kept, "promise 2", || format!("{id} was saved, then {stage:?}"));
                    ("saved", id.to_string())
                }
                _ => continue,
            };
            *shown.entry(key).or_default() += 1;
        }
        for ((what, id), count) in shown {
            findings.unless(count == 1, "promise 1", || format!("{id} shows {what} {count} times"));
        }
        for (id, trail) in trails.iter().filter(|(_, trail)| self.is_among_honest(trail.order)) {
            let describe = || {
                let sent = trail.sent.map(|sent| (sent.face, sent.stage));
                let got: Vec<_> = trail.got.iter().map(|got| got.stage).collect();
                format!("payment {id}, {:?}: sent {sent:?}, got {got:?}", trail.order)
            };
            findings.unless(self.has_one_outcome(trail), "promise 1", describe);
            findings.unless(self.is_on_time(trail), "deadline", describe);
        }
    }

    fn has_one_outcome(&self, trail: &Trail) -> bool {
        let is_exact = |got: &&Incoming| {
            got.face.amount == trail.order.amount
                && trail.sent.is_some_and(|it| it.face == got.face)
        };
        let is_open =
            |sent: &Outgoing| matches!(sent.stage, OutgoingStage::Queued | OutgoingStage::Saved);
        let (received, delivered) =
            (trail.count(IncomingStage::Received), usize::from(trail.is_delivered()));
        // A deep reorg can undo a claim that the payee took for final. Its relay then pays.
        let agrees = received == delivered || (self.env.history.chain_is_harsh && received == 1);
        agrees
            && trail.got.iter().all(is_exact)
            && trail.count(IncomingStage::Pending) == 0
            && !trail.sent.is_some_and(is_open)
    }

    /// Only an outage of a relay excuses a late outcome, or a release taken past the cutoff.
    fn is_on_time(&self, trail: &Trail) -> bool {
        let (history, Some(sent)) = (&self.env.history, trail.sent) else { return true };
        let (expiry, [own, other]) = (sent.face.expiry, self.relays_of(trail.order));
        let (cutoff, released) =
            (cutoff(expiry), history.releases.get(&sent.face.hash).map(|it| it.height));
        let was_out = |relay, heights| history.chain_is_harsh || history.had_outage(relay, heights);
        match sent.stage {
            OutgoingStage::Delivered { decided } => {
                // The relay may hear of a block a moment after the payee has sent.
                let in_time =
                    |height: Height| height <= cutoff + 1 || was_out(own, cutoff..=height);
                released.is_some_and(in_time)
                    && (decided <= expiry || was_out(own, cutoff..=expiry))
            }
            OutgoingStage::Refunded { decided } if decided <= cutoff => {
                // A relay turns away mail for a phone that has never had a channel there.
                let funding =
                    self.wallet(trail.order.to).channel().map(|it| it.terms().funding.txid);
                let joined = funding.and_then(|txid| self.ledger().height_of(txid));
                joined.is_none_or(|height| height >= decided)
                    || !self.funding_is_unspent(trail.order.from)
            }
            OutgoingStage::Refunded { decided } => {
                let is_in_doubt = decided >= expiry;
                let due = if released.is_some() { expiry } else { cutoff + 1 };
                let had_cause = was_out(own, cutoff..=expiry)
                    || was_out(other, cutoff..=expiry)
                    || history
                        .commitments
                        .iter()
                        .any(|it| it.height <= expiry && self.is_trunk_close(it, own));
                (decided <= due || was_out(own, due..=due)) && (!is_in_doubt || had_cause)
            }
            _ => true,
        }
    }

    /// The payments that nothing but time keeps from their payees, and since when.
    pub(crate) fn deliverable(&self) -> impl Iterator<Item = (u64, u64)> {
        self.payments().into_iter().filter_map(|(id, trail)| {
            let Order { from, to, amount } = trail.order;
            let (payer, payee, sent) = (self.phone(from), self.phone(to), trail.sent?);
            let is_moving = match sent.stage {
                OutgoingStage::Queued => payer.is_online(),
                OutgoingStage::Saved => true,
                _ => false,
            };
            let is_due = is_moving
                && trail.count(IncomingStage::Received) == 0
                && payee.is_online()
                && trail.expiry().is_none_or(|expiry| self.height() < cutoff(expiry))
                && self.is_among_honest(trail.order)
                && [payer, payee].iter().all(|it| it.wallet.close_report().is_none())
                && payee.wallet.channel()?.state().balances.host >= amount
                && self.funding_is_unspent(from)
                && self.funding_is_unspent(to);
            let is_queued = sent.stage == OutgoingStage::Queued;
            is_due.then(|| (id, payee.woke_ms.max(if is_queued { payer.woke_ms } else { 0 })))
        })
    }

    /// Promise 3, checked as the world runs.
    pub(crate) fn check_waits(&mut self) {
        let now_ms = self.now_ms();
        let calm_ms = self.env.history.calm_since_ms(now_ms);
        let waiting = self.deliverable().map(|(id, since_ms)| {
            let first_ms = self.waiting_since_ms.get(&id).copied().unwrap_or(now_ms);
            (id, first_ms.max(since_ms).max(calm_ms))
        });
        self.waiting_since_ms = waiting.collect();
        let is_overdue = |_: &u64, since_ms: &mut u64| now_ms > *since_ms + DELIVERY_MS;
        for (id, _) in self.waiting_since_ms.extract_if(.., is_overdue) {
            let order = self.env.history.orders[&id];
            self.env.find(
                Party::Phone(order.to),
                "promise 3",
                format_args!("{id} has waited for 30 s"),
            );
        }
    }
}
