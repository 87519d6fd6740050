//! A sale in notes counts once, each of its notes ends, and only an open note can be taken from its payee (R30).

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wallet::{Direction, Event, Outgoing, OutgoingStage, Payment};
use tallyfern_wire::{Amount, PaymentHash};

use super::Findings;
use super::payments::{Trail, Trails};
use crate::history::TenderedNote;
use crate::{Party, World};

impl World {
    fn stored_by(&self, phone: usize) -> impl Iterator<Item = &Payment> {
        let lost = self.env.history.lost_payments.get(&phone).into_iter().flatten();
        lost.chain(self.env.phone_stores[phone].payments.values())
    }

    /// The order that each tendered note stands for. Of one that a cheat has shown, it is the one whose
    /// payee has claimed it, if any has.
    pub(super) fn note_orders(&self) -> BTreeMap<PaymentHash, u64> {
        let history = &self.env.history;
        let winner = |(&hash, tenders): (_, &Vec<TenderedNote>)| {
            let is_claimed = |tender: &&TenderedNote| {
                let mut stored = self.stored_by(history.orders[&tender.id].to);
                stored.any(
                    |it| matches!(&it.direction, Direction::Incoming(got) if got.face.hash == hash),
                )
            };
            match &tenders[..] {
                [only] if !only.is_forgotten => Some((hash, only.id)),
                _ => Some((hash, tenders.iter().find(is_claimed)?.id)),
            }
        };
        history.notes.iter().filter_map(winner).collect()
    }

    /// A restored wallet may show that under the note's own id.
    pub(crate) fn shows_note_delivered(&self, phone: usize, hash: PaymentHash) -> bool {
        self.stored_by(phone).any(|payment| match &payment.direction {
            Direction::Outgoing(sent) if sent.is_note() && sent.face.hash == hash => {
                matches!(sent.stage, OutgoingStage::Delivered { .. })
            }
            _ => false,
        })
    }

    /// The notes that the phone has locked, and that stand for no order.
    pub(crate) fn spare_notes(&self, phone: usize) -> Vec<&Outgoing> {
        let ordered = self.note_orders();
        let spare = self.stored_by(phone).filter_map(|payment| match &payment.direction {
            Direction::Outgoing(sent) if sent.is_note() => Some((sent.face.hash, &**sent)),
            _ => None,
        });
        BTreeMap::from_iter(spare.filter(|it| !ordered.contains_key(&it.0))).into_values().collect()
    }

    pub(super) fn check_notes(&self, trails: &Trails, findings: &mut Findings) {
        let (history, mut counted) = (&self.env.history, BTreeSet::new());
        let is_cheated =
            |hash| history.notes[hash].len() > 1 || history.notes[hash][0].is_forgotten;
        for event in &history.events {
            let (Event::Accepted { hash, amount, memo, .. }
            | Event::Funded { hash, amount, memo, .. }
            | Event::SpentTwice { hash, amount, memo, .. }) = &event.what
            else {
                continue;
            };
            let mut check =
                |holds, fault| findings.unless(holds, "R30", || format!("{memo} {fault}"));
            if !history.notes.contains_key(hash) {
                continue;
            } else if matches!(event.what, Event::SpentTwice { .. }) {
                check(is_cheated(hash) || !history.cheats.is_empty(), "frames an honest buyer");
                continue;
            }
            let part = |(hash, all): (_, &Vec<TenderedNote>)| {
                Some((hash, all.iter().find(|it| it.memo == *memo)?.id))
            };
            let parts: Vec<(&PaymentHash, u64)> = history.notes.iter().filter_map(part).collect();
            let sum: Amount = parts.iter().map(|(_, id)| history.orders[id].amount).sum();
            check(sum == *amount, "was accepted with another amount");
            let shown =
                || history.events.iter().filter(|it| it.party == event.party).map(|it| &it.what);
            let is_lost =
                shown().any(|it| matches!(it, Event::SpentTwice { memo: its, .. } if its == memo));
            check(
                !is_lost || matches!(event.what, Event::Funded { .. }),
                "was confirmed, and spent twice",
            );
            for (hash, id) in parts {
                let to = history.orders[&id].to;
                check(event.party == Party::Phone(to), "was accepted by another trader");
                check(
                    counted.insert((to, hash)) || history.twins.contains(&to),
                    "was counted twice",
                );
                let has_end = shown().any(|it| {
                    matches!(it, Event::Received { hash: its, .. } | Event::Missed { hash: its, .. } if its == hash)
                });
                let trail = trails.get(&id);
                let may_lack_end = |it: &Trail| self.may_lack_end(it, event.at_ms);
                check(
                    has_end || is_lost || trail.is_none_or(may_lack_end),
                    "was never heard of again",
                );
                check(
                    !trail.is_some_and(|it| self.was_taken_back(it)),
                    "was refunded before its cutoff",
                );
            }
        }
    }
}
