//! What was cancelled is never paid. What was accepted counts once, and is held up to its cutoff (R29).

use std::collections::BTreeMap;

use tallyfern_wallet::{Event, IncomingStage, OutgoingStage};
use tallyfern_wire::phone::Rejection;

use super::Findings;
use super::payments::{Trail, Trails};
use crate::{Party, World};

impl World {
    pub(super) fn check_stalls(&self, trails: &Trails, findings: &mut Findings) {
        let (history, mut counted) = (&self.env.history, BTreeMap::new());
        for event in &history.events {
            match &event.what {
                // Not even a relay that lies can have it paid.
                Event::Rejected { id, reason: Rejection::Cancelled | Rejection::Unsent } => {
                    let is_paid = trails.get(id).is_some_and(|it| !it.got.is_empty());
                    findings.unless(!is_paid, "cancelled", || format!("{id} reached its payee"));
                }
                Event::Received { hash, .. } => _ = counted.insert(*hash, event.handset),
                Event::Accepted { hash, amount, memo, .. } => {
                    let Some(trail) = memo.parse().ok().and_then(|id| trails.get(&id)) else {
                        continue;
                    };
                    // Neither of two handsets knows what the other has taken.
                    let is_new = counted.insert(*hash, event.handset) != Some(event.handset);
                    let has_end = history.events.iter().any(|it| {
                        matches!(&it.what, Event::Received { hash: its, .. } | Event::Missed { hash: its, .. } if its == hash)
                    });
                    let faults = [
                        (*amount == trail.order.amount, "was accepted with another amount"),
                        (is_new, "was counted twice"),
                        (
                            has_end || self.may_lack_end(trail),
                            "was accepted, and never heard of again",
                        ),
                        (
                            !self.was_taken_back(trail) || self.has_forgotten_ticket(memo, trails),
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

    pub(super) fn may_lack_end(&self, trail: &Trail) -> bool {
        let payee = Party::Phone(trail.order.to);
        self.has_lost_a_store(payee)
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
