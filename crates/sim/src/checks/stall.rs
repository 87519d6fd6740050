//! What was cancelled is never paid. What was accepted counts once, and is held up to its cutoff (R29).

use std::collections::BTreeSet;

use tallyfern_wallet::{Event, IncomingStage, OutgoingStage};
use tallyfern_wire::phone::Rejection;

use super::Findings;
use super::payments::{Trail, Trails};
use crate::World;

impl World {
    pub(super) fn check_stalls(&self, trails: &Trails, findings: &mut Findings) {
        let (history, mut counted) = (&self.env.history, BTreeSet::new());
        for event in &history.events {
            match &event.what {
                // Not even a relay that lies can have it paid.
                Event::Rejected { id, reason: Rejection::Cancelled | Rejection::Unsent } => {
                    let is_paid = trails.get(id).is_some_and(|it| !it.got.is_empty());
                    findings.unless(!is_paid, "cancelled", || format!("{id} reached its payee"));
                }
                Event::Received { hash, .. } => _ = counted.insert((*hash, event.handset)),
                Event::Accepted { hash, amount, memo, .. } => {
                    let Some((&id, trail)) =
                        memo.parse().ok().and_then(|id| trails.get_key_value(&id))
                    else {
                        continue;
                    };
                    // Neither of two handsets knows what the other has taken.
                    let is_new = counted.insert((*hash, event.handset));
                    let has_end = history.events.iter().any(|it| {
                        matches!(&it.what, Event::Received { hash: its, .. } | Event::Missed { hash: its, .. } if its == hash)
                    });
                    // Its payee may then take another payment for that order.
                    let was_passed_over = || {
                        self.may_have_forgotten(trail.order.to, event.at_ms)
                            && self.was_rightly_declined(id, trails)
                    };
                    let faults = [
                        (*amount == trail.order.amount, "was accepted with another amount"),
                        (is_new, "was counted twice"),
                        (
                            has_end || self.may_lack_end(trail, event.at_ms),
                            "was accepted, and never heard of again",
                        ),
                        (
                            !self.was_taken_back(trail) || was_passed_over(),
                            "was accepted, and refunded before its cutoff",
                        ),
                    ];
                    for (holds, fault) in faults {
                        findings.unless(holds, "R29", || format!("{memo} {fault}"));
                    }
                }
                _ => {}
            }
        }
    }

    /// Whether the file that has the payee's channel may be another than the one that accepted then.
    fn may_have_forgotten(&self, payee: usize, accepted_ms: u64) -> bool {
        let history = &self.env.history;
        history.store_lost_ms.get(&payee).is_some_and(|&lost_ms| lost_ms >= accepted_ms)
            || history.old_copies.contains(&payee)
    }

    pub(super) fn may_lack_end(&self, trail: &Trail, accepted_ms: u64) -> bool {
        self.may_have_forgotten(trail.order.to, accepted_ms)
            || trail.count(IncomingStage::Elsewhere) + trail.count(IncomingStage::Pending) > 0
            || trail.expiry().is_some_and(|expiry| self.height() <= expiry)
    }

    /// Its payer may be a cheat.
    pub(super) fn was_taken_back(&self, trail: &Trail) -> bool {
        let is_early =
            |decided| trail.expiry().is_some_and(|it| decided <= self.margins().cutoff(it));
        trail.relays.iter().all(|&relay| self.is_honest_relay(relay))
            && matches!(trail.sent.map(|it| it.stage), Some(OutgoingStage::Refunded { decided }) if is_early(decided))
    }
}
