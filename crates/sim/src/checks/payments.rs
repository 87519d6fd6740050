//! Promises 1 to 3: one outcome for each payment, the same at both phones, and on time.

use std::collections::BTreeMap;

use tallyfern_channel::Channel;
use tallyfern_wallet::{Direction, Event, Incoming, IncomingStage, Outgoing, OutgoingStage};
use tallyfern_wire::Height;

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
    /// The payer's and the payee's.
    pub relays: [u16; 2],

    /// The payer or the payee has lost a store, so its story is spread over several.
    forgetful: [bool; 2],
    /// Two of the payer's stores disagree.
    is_contradicted: bool,
    /// One of them ended it as *elsewhere*.
    is_left_elsewhere: bool,
}

pub(crate) type Trails<'a> = BTreeMap<u64, Trail<'a>>;

fn is_open(sent: &Outgoing) -> bool {
    matches!(sent.stage, OutgoingStage::Queued | OutgoingStage::Saved)
}

fn shows_delivered(sent: &Outgoing) -> bool {
    matches!(sent.stage, OutgoingStage::Delivered { .. })
}

impl<'a> Trail<'a> {
    pub fn expiry(&self) -> Option<Height> {
        self.sent.map(|sent| sent.face.expiry).filter(|&expiry| expiry > 0)
    }

    pub fn is_delivered(&self) -> bool {
        self.sent.is_some_and(shows_delivered)
    }

    /// A payer that has lost a store may never show what its payee has had from it.
    pub fn is_paid(&self) -> bool {
        let is_kept = |it: &Outgoing| !matches!(it.stage, OutgoingStage::Refunded { .. });
        let is_received = self.count(IncomingStage::Received) > 0;
        self.is_delivered() || (self.forgetful[0] && is_received && self.sent.is_some_and(is_kept))
    }

    pub fn count(&self, stage: IncomingStage) -> usize {
        self.got.iter().filter(|got| got.stage == stage).count()
    }

    /// An old copy may be turned down for a payment that another has made, but no store may show
    /// one refunded that another shows delivered.
    fn add_sent(&mut self, sent: &'a Outgoing) {
        let rank = |sent: &Outgoing| match sent.stage {
            OutgoingStage::Queued => u8::from(sent.face.expiry > 0),
            OutgoingStage::Rejected(_) | OutgoingStage::Elsewhere => 2,
            OutgoingStage::Saved => 3,
            OutgoingStage::Refunded { .. } => 4,
            OutgoingStage::Delivered { .. } => 5,
        };
        self.is_left_elsewhere |= sent.stage == OutgoingStage::Elsewhere;
        self.is_contradicted |= self.sent.is_some_and(|known| rank(known) + rank(sent) == 9);
        self.sent = self.sent.filter(|known| rank(known) >= rank(sent)).or(Some(sent));
    }

    /// A restored wallet repeats what the lost one had, so its furthest copy stands for all.
    fn add_got(&mut self, got: &'a Incoming) {
        self.got.push(got);
        if self.forgetful[1] {
            self.got.sort_by_key(|it| {
                (it.stage != IncomingStage::Received, it.stage != IncomingStage::Lapsed)
            });
            self.got.truncate(1);
        }
    }
}

impl World {
    pub(crate) fn payments(&self) -> Trails<'_> {
        let history = &self.env.history;
        let trail = |(&id, &order): (_, &Order)| {
            let ends = [order.from, order.to];
            let relays = ends.map(|phone| self.wallet(phone).relay().0);
            let forgetful = ends.map(|phone| history.lost_payments.contains_key(&phone));
            let (sent, got, is_contradicted, is_left_elsewhere) = Default::default();
            (id, Trail { order, sent, got, relays, forgetful, is_contradicted, is_left_elsewhere })
        };
        let mut trails: Trails = history.orders.iter().map(trail).collect();
        let notes = self.note_orders();
        for (hash, tenders) in &history.notes {
            let losers = tenders.iter().filter(|it| notes.get(hash) != Some(&it.id));
            losers.for_each(|it| _ = trails.remove(&it.id));
        }
        for (phone, store) in self.env.phone_stores.iter().enumerate() {
            let lost = history.lost_payments.get(&phone).into_iter().flatten();
            for payment in lost.chain(store.payments.values()) {
                match &payment.direction {
                    // A note's first record ends so when it is spent.
                    Direction::Outgoing(sent)
                        if sent.is_unspent_note()
                            && sent.stage == OutgoingStage::Elsewhere
                            && !history.lost_payments.contains_key(&phone) => {}
                    Direction::Outgoing(sent) => {
                        let id = notes.get(&sent.face.hash).unwrap_or(&sent.id);
                        let Some(trail) = trails.get_mut(id) else { continue };
                        trail.relays =
                            history.routes.get(&sent.face.hash).copied().unwrap_or(trail.relays);

                        trail.add_sent(sent);
                    }
                    Direction::Incoming(got) => {
                        let id = notes.get(&got.face.hash).copied().or(got.memo.parse().ok());
                        let trail = id.and_then(|id| trails.get_mut(&id));
                        trail
                            .filter(|it| it.order.to == phone)
                            .into_iter()
                            .for_each(|it| it.add_got(got));
                    }
                }
            }
        }
        trails
    }

    fn is_among_honest(&self, Trail { order, relays, .. }: &Trail) -> bool {
        [order.from, order.to].into_iter().all(|phone| self.is_honest(Party::Phone(phone)))
            && relays.iter().all(|&relay| self.is_honest_relay(relay))
    }

    pub(super) fn check_payments(&self, trails: &Trails, findings: &mut Findings) {
        let mut shown = BTreeMap::<_, usize>::new();
        for event in self
            .env
            .history
            .events
            .iter()
            .filter(|it| self.is_honest(it.party) && !self.has_lost_a_store(it.party))
        {
            let key = match &event.what {
                Event::Delivered { id, .. }
                | Event::Refunded { id, .. }
                | Event::Rejected { id, .. } => ("an outcome", id.to_string()),
                Event::Received { hash, .. } if self.env.history.notes.contains_key(hash) => {
                    ("received", hash.to_string())
                }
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
        for (id, trail) in trails.iter().filter(|(_, trail)| self.is_among_honest(trail)) {
            let describe = || {
                let sent = trail.sent.map(|sent| (sent.face, sent.stage));
                let got: Vec<_> = trail.got.iter().map(|got| got.stage).collect();
                let end = if trail.is_left_elsewhere { " and left elsewhere" } else { "" };
                format!("payment {id}, {:?}: sent {sent:?}{end}, got {got:?}", trail.order)
            };
            findings.unless(self.has_one_outcome(trail), "promise 1", describe);
            findings.unless(
                self.is_on_time(trail) || self.was_rightly_declined(*id, trails),
                "deadline",
                describe,
            );
        }
    }

    /// R18: a restored wallet cannot prove what a void channel owed it.
    pub(super) fn is_paid_unproved(&self, trail: &Trail) -> bool {
        trail.is_delivered()
            && trail.count(IncomingStage::Received) == 0
            && trail.forgetful[1]
            && self.payees_channels(trail).any(|it| self.is_void(it))
    }

    /// Those that had its hold.
    fn payers_channels(&self, trail: &Trail) -> impl Iterator<Item = &Channel> {
        let history = &self.env.history;
        trail.sent.into_iter().flat_map(|it| history.carriers(trail.order.from, &it.face.hash))
    }

    /// Those that had a claim lock for it.
    fn payees_channels(&self, trail: &Trail) -> impl Iterator<Item = &Channel> {
        let history = &self.env.history;
        trail.got.iter().flat_map(|it| history.carriers(trail.order.to, &it.face.hash))
    }

    fn has_one_outcome(&self, trail: &Trail) -> bool {
        let is_exact = |got: &&Incoming| {
            got.face.amount == trail.order.amount
                && trail.sent.is_some_and(|it| it.face == got.face || trail.forgetful[0])
        };

        let (received, delivered) =
            (trail.count(IncomingStage::Received), usize::from(trail.is_delivered()));
        // A deep reorg can undo a claim that the payee took for final. Its relay then pays.
        let was_undone = |it: &Channel| self.had_undone_close(it, Height::MAX) || self.is_void(it);
        let agrees =
            received == delivered || (received == 1 && self.payees_channels(trail).any(was_undone));
        // R18: after a penalty or a restore, only the relay's word says that a claim came to nothing.
        let history = &self.env.history;
        let is_unprovable = |it: &Channel| {
            history.thief_of(it).is_some()
                || (trail.forgetful[1] && self.commitment_of(it).is_some())
                || (delivered == 0 && self.had_undone_close(it, Height::MAX))
                || self.is_void(it)
        };
        // A restore in the file leaves no other store to show that it was saved.
        let is_dropped = |sent: &Outgoing| {
            let saves = |it: &Event| matches!(it, Event::Saved { id, .. } if *id == sent.id);
            sent.stage == OutgoingStage::Elsewhere
                && history.events.iter().any(|it| saves(&it.what))
        };
        let may_stay_open = |sent: &Outgoing| {
            trail.forgetful[0]
                && (sent.stage == OutgoingStage::Queued
                    || (trail.is_left_elsewhere
                        && self.payers_channels(trail).any(|it| self.hides_refunds(it))))
        };
        let lacks_token = trail.sent.is_some_and(|it| self.is_token_withheld(&it.face.hash.0));
        // Its money is still checked.
        (agrees || self.is_paid_unproved(trail))
            && trail.got.iter().all(is_exact)
            && (trail.count(IncomingStage::Elsewhere) == 0 || self.payees_channels(trail).any(is_unprovable))
            // A lost phone may have revealed to nobody, and then no copy has more to hear.
            && (trail.count(IncomingStage::Pending) == 0 || trail.forgetful[1] || lacks_token)
            && !trail.is_contradicted
            && trail.sent.is_none_or(|it| !(is_open(it) || is_dropped(it)) || may_stay_open(it))
    }

    /// Only an outage of a relay excuses a late outcome. Nothing excuses a late call.
    fn is_on_time(&self, trail: &Trail) -> bool {
        let (history, Some(sent)) = (&self.env.history, trail.sent) else { return true };
        let (expiry, [own, other]) = (sent.face.expiry, trail.relays);
        let cutoff = self.margins().cutoff(expiry);
        let was_out =
            |relays: &[u16]| history.chain_is_harsh || self.env.had_outage(relays, cutoff..=expiry);
        match sent.stage {
            OutgoingStage::Delivered { decided } => {
                history.was_released_in_time(sent.face)
                    && !history.was_revealed_late(sent.face)
                    && (decided <= expiry || was_out(&[own]))
            }
            OutgoingStage::Refunded { decided } if decided <= cutoff => {
                // A relay turns away mail for a phone that has never had a channel there.
                let hosted = |it: &&Channel| {
                    self.env.hosted(it.terms().tag()).is_some_and(|(relay, _)| relay == other)
                };
                let joined = self
                    .channels_of(trail.order.to)
                    .filter(hosted)
                    .filter_map(|it| self.funded_at(it));
                let breached =
                    self.channels_of(trail.order.from).filter(|it| history.thief_of(it).is_some());
                let mut breaches = breached.filter_map(|it| self.commitment_of(it));
                let has_left = |it: &Channel| {
                    !hosted(&it) && self.funded_at(it).is_some_and(|height| height >= decided)
                };
                // No trunk can carry it after a payee that has left the payer's relay.
                let is_too_large = trail.order.amount > self.env.shape.trunk_balance / 11
                    && own == other
                    && (self.wallet(trail.order.to).relay().0 != own
                        || self.channels_of(trail.order.to).any(has_left));
                is_too_large
                    || self
                        .payers_channels(trail)
                        .any(|it| self.is_void(it) || self.had_undone_close(it, decided))
                    || joined.min().is_none_or(|height| height >= decided)
                    || breaches.any(|it| {
                        *history.undone.get(&it.tx.compute_txid()).unwrap_or(&it.height) <= decided
                    })
            }
            OutgoingStage::Refunded { decided } => {
                let is_in_doubt = decided >= expiry;
                let due = if history.was_released_in_time(sent.face) { expiry } else { cutoff + 1 };
                // R24 has kept the payee's relay from closing over a stalled claim.
                let could_not_close = |&deadline: &Height| {
                    history.was_unconfirmed(other, deadline.max(cutoff)..=expiry)
                };
                let had_cause = was_out(&[own, other])
                    || history.claim_deadlines.get(&sent.face.hash).is_some_and(could_not_close)
                    || history.could_not_return(other, sent.face)
                    || self.had_trunk_close(own, expiry);
                let is_prompt = history.chain_is_harsh
                    || (due..decided).all(|it| history.outages.contains(&(own, it)));
                is_prompt && (!is_in_doubt || had_cause)
            }
            _ => true,
        }
    }

    /// The payments that nothing but time keeps from their payees, and since when.
    pub(crate) fn deliverable(&self) -> impl Iterator<Item = (u64, u64)> {
        let trails = self.payments();
        let outbid = self.outbid(&trails);
        trails.into_iter().filter_map(move |(id, trail)| {
            let Order { from, to, .. } = trail.order;
            let (payer, payee, sent) = (self.phone(from), self.phone(to), trail.sent?);
            let is_moving = match sent.stage {
                OutgoingStage::Queued => payer.is_online() && !sent.is_cancelling(),
                OutgoingStage::Saved => true,
                _ => false,
            };
            let is_due = is_moving && !outbid.contains(&id)
                && trail.count(IncomingStage::Received) == 0
                && payee.is_online()
                // Nobody may have submitted a note that its payee does not have.
                && (!sent.is_note() || payee.wallet.accepted().iter().any(|it| it.face == sent.face))
                && trail.expiry().is_none_or(|expiry| self.height() < self.margins().cutoff(expiry))
                && self.is_among_honest(&trail)
                && self.is_in_business(from)
                && self.is_in_business(to)
                && self.is_honest_relay(payee.wallet.relay().0)
                && self.is_still_payable(from, sent);
            let is_queued = sent.stage == OutgoingStage::Queued;
            is_due.then(|| (id, payee.woke_ms.max(if is_queued { payer.woke_ms } else { 0 })))
        })
    }

    /// A hold in a closed channel can still be claimed, but a breach or a lost outbox ends a payment.
    fn is_still_payable(&self, payer: usize, sent: &Outgoing) -> bool {
        let (wallet, stored) = (self.wallet(payer), self.env.phone_stores[payer].payments.values());
        let is_held = wallet.channel().is_some_and(|it| it.state().lock(&sent.face.hash).is_some());
        stored.filter(|it| it.is_open()).any(|it| it.order_id() == Some(sent.id))
            && (is_held || wallet.closes().next().is_none())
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
        for (id, since_ms) in Vec::from_iter(self.waiting_since_ms.extract_if(.., is_overdue)) {
            // The payee's own 30 s go on, so that a slow payer hides no miss of them.
            let saved_ms = self.saved_ms(id);
            let how = if saved_ms.is_none() { ", and is not saved" } else { "" };
            let saved_ms = saved_ms.unwrap_or(now_ms);
            let is_held = saved_ms <= since_ms;
            self.waiting_since_ms.extend((!is_held).then_some((id, saved_ms)));
            let check = if is_held { "promise 3" } else { "promise 3 end to end" };
            let payee = Party::Phone(self.env.history.orders[&id].to);
            self.env.find(payee, check, format_args!("{id} has waited for 30 s{how}"));
        }
    }

    fn saved_ms(&self, order: u64) -> Option<u64> {
        let mut events = self.env.history.events.iter();
        let saved = events.find(|it| matches!(it.what, Event::Saved { id, .. } if id == order));
        saved.map(|it| it.at_ms)
    }
}
