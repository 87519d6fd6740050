//! An order is paid at most once. That is the only cause for which a payee may leave a payment.

use std::collections::BTreeSet;

use tallyfern_channel::closing::{Fate, Resolution};
use tallyfern_wallet::{Event, IncomingStage, OutgoingStage};
use tallyfern_wire::Amount;
use tallyfern_wire::channel::Side;

use super::Findings;
use super::payments::{Trail, Trails};
use crate::history::Noted;
use crate::{Party, World};

/// The other payments for the same order.
fn rivals<'a>(id: u64, trails: &'a Trails<'a>) -> impl Iterator<Item = (u64, &'a Trail<'a>)> {
    let own = trails[&id].order;
    let all = trails.iter().take_while(move |_| own.sale.is_some()).map(|(id, it)| (*id, it));
    all.filter(move |(other, it)| {
        *other != id && (it.order.to, it.order.sale) == (own.to, own.sale)
    })
}

fn rivals_fill(id: u64, trails: &Trails, counts: impl Fn(&Trail) -> bool) -> bool {
    let amounts = rivals(id, trails).filter(|(_, it)| counts(it)).map(|(_, it)| it.order.amount);
    trails[&id].order.sale.is_some_and(|sale| amounts.sum::<Amount>() >= sale.price)
}

fn is_received(trail: &Trail) -> bool {
    trail.count(IncomingStage::Received) > 0
}

impl World {
    /// Those whose payee has, just now, received the whole price from others or accepted another's ticket.
    pub(super) fn outbid(&self, trails: &Trails) -> BTreeSet<u64> {
        let is_accepted = |(id, it): (u64, &Trail)| {
            let accepted = self.wallet(it.order.to).accepted();
            accepted.iter().any(|it| it.is_confirmed && it.memo == id.to_string())
        };
        let is_outbid = |&id: &u64| {
            (rivals_fill(id, trails, is_received) || rivals(id, trails).any(is_accepted))
                && !is_accepted((id, &trails[&id]))
        };
        trails.keys().copied().filter(is_outbid).collect()
    }

    /// Whether its payee declined it when its order was received in full or had a ticket, and its payer
    /// was refunded before the cutoff and told why.
    pub(super) fn was_rightly_declined(&self, id: u64, trails: &Trails) -> bool {
        let Some(sent) = trails[&id].sent else { return false };
        let OutgoingStage::Refunded { decided } = sent.stage else { return false };
        let Some(decline) = self.env.history.declines.get(&sent.face.hash) else { return false };
        let earlier = || self.env.history.events.iter().filter(|it| it.at_ms <= decline.at_ms);
        let came_first = |it: &Trail| {
            let is_its = |event: &Event| matches!(event, Event::Received { hash, .. } if *hash == it.got[0].face.hash);
            is_received(it) && earlier().any(|event| is_its(&event.what))
                || self.was_paid_by_penalty(it, decline)
        };
        let was_accepted = |(rival, _): (u64, &Trail)| {
            earlier().any(
                |it| matches!(&it.what, Event::Accepted { memo, .. } if *memo == rival.to_string()),
            )
        };
        decided <= self.cutoff(sent.face.expiry)
            && sent.is_declined()
            && (rivals_fill(id, trails, came_first) || rivals(id, trails).any(was_accepted))
    }

    /// Whether, by then, its payee had claimed it in a channel that its relay breached, and the chain
    /// had given her the penalty. Only that cheat can say that its payer has not paid (R18).
    fn was_paid_by_penalty(&self, trail: &Trail, by: &Noted<()>) -> bool {
        let (history, payee) = (&self.env.history, trail.order.to);
        let Some(claimed) = trail.got.first().map(|it| it.face.hash) else { return false };
        let shown = history
            .events
            .iter()
            .filter(|it| it.at_ms <= by.at_ms && it.party == Party::Phone(payee));
        let is_claimed = shown.rev().find_map(|it| match it.what {
            Event::Pending { hash, .. } if hash == claimed => Some(true),
            Event::Lapsed { hash, .. } | Event::Interrupted { hash, .. } if hash == claimed => {
                Some(false)
            }
            _ => None,
        });
        let breached =
            history.carriers(payee, &claimed).filter(|it| history.thief_of(it) == Some(Side::Host));
        let has_paid = |it: Resolution| {
            matches!(it.penalty, Some(Fate::Penalized { height }) if height <= by.height)
                && it.penalty_taken >= trail.order.amount
        };
        is_claimed == Some(true) && breached.filter_map(|it| self.resolution(it)).any(has_paid)
    }

    pub(super) fn check_orders(&self, trails: &Trails, findings: &mut Findings) {
        for (&id, trail) in trails
            .iter()
            .filter(|(_, it)| is_received(it) && self.is_honest(Party::Phone(it.order.to)))
        {
            let is_largest = rivals(id, trails)
                .all(|(_, it)| !is_received(it) || it.order.amount <= trail.order.amount);
            let is_needless = is_largest && rivals_fill(id, trails, is_received);
            findings
                .unless(!is_needless, "orders", || format!("{id} pays {:?} again", trail.order));
        }
    }
}
