//! Naming each event so that its repeat, after a crash or on a restored phone, has the same name.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tallyfern_wire::{PaymentHash, codec};

use super::{Store, Topic};
use crate::records::incoming::IncomingStage;
use crate::{Event, Payment};

/// Two events have the same id only if they tell the same news.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EventId([u8; 16]);

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// Its encoding is a part of each id, so no kind's place or fields change.
#[derive(Serialize)]
enum Key {
    Sent(PaymentHash),
    /// With how many lines of that payment have had the status, as a claim can be made again.
    Claimed(PaymentHash, usize),
    Accepted(PaymentHash),
    /// With the Unix second of its order, as a user can allow an id to be paid again.
    Withdrawal(u64, u64),
    /// The number and the time of an event that no other copy of the wallet gives.
    Once(u64, u64),
}

impl Store {
    /// Call it once the turn's `payments` and transfers are written. `None` for an event that no
    /// restore repeats, or whose line is damaged.
    pub(super) fn name_events<'a>(
        &'a self,
        payments: &[Payment],
    ) -> impl Fn(&Event) -> Option<EventId> + use<'a> {
        // Of two payments under one id, only the one that has changed has news.
        let sent = payments.iter().filter_map(|it| Some((it.order_id()?, it.hash())));
        let sent = BTreeMap::from_iter(sent);
        move |event| {
            let (status, key) = self.subject_of(event, &sent)?;
            Some(self.event_id(status, key))
        }
    }

    pub(super) fn id_of_unnamed(&self, number: u64, created_ms: u64) -> EventId {
        self.event_id("", Key::Once(number, created_ms))
    }

    fn event_id(&self, status: &str, key: Key) -> EventId {
        let digest = self.seed.derive("event id", &[&codec::encode(&(status, key))]);
        EventId(*digest.0.first_chunk().expect("a secret is longer"))
    }

    fn subject_of(
        &self,
        event: &Event,
        changed: &BTreeMap<u64, PaymentHash>,
    ) -> Option<(&'static str, Key)> {
        let stored = |id| Some(self.order(id).ok()??.payment.hash());
        let sent = |id| changed.get(&id).copied().or_else(|| stored(id)).map(Key::Sent);
        let withdrawal = |id| Some(Key::Withdrawal(id, self.dated_withdrawal(id).ok()??.0 / 1000));
        Some(match *event {
            Event::Queued { id, .. } => ("queued", sent(id)?),
            Event::Saved { hash, .. } => ("saved", Key::Sent(hash)),
            Event::Delivered { id, .. } => ("delivered", sent(id)?),
            Event::Refunded { id, .. } => ("refunded", sent(id)?),
            Event::Declined { id } => ("declined", sent(id)?),
            Event::Rejected { id, .. } => ("rejected", sent(id)?),
            Event::Elsewhere { id: Some(_), hash } => ("elsewhere", Key::Sent(hash)),
            Event::Pending { hash, .. } => ("pending", self.claim(hash, IncomingStage::Pending)?),
            Event::Received { hash, .. } => {
                ("received", self.claim(hash, IncomingStage::Received)?)
            }
            Event::Lapsed { hash, .. } => ("lapsed", self.claim(hash, IncomingStage::Lapsed)?),
            Event::Interrupted { hash, .. } => {
                ("interrupted", self.claim(hash, IncomingStage::Interrupted)?)
            }
            Event::Elsewhere { id: None, hash } => {
                ("elsewhere", self.claim(hash, IncomingStage::Elsewhere)?)
            }
            Event::Accepted { hash, .. } => ("accepted", Key::Accepted(hash)),
            Event::Funded { hash, .. } => ("funded", Key::Accepted(hash)),
            Event::Missed { hash, .. } => ("missed", Key::Accepted(hash)),
            Event::SpentTwice { hash, .. } => ("spent twice", Key::Accepted(hash)),
            Event::Withdrawn { id, .. } => ("withdrawn", withdrawal(id)?),
            Event::WithdrawalCancelled { id, .. } => ("cancelled", withdrawal(id)?),
            Event::WithdrawalElsewhere { id, .. } => ("elsewhere", withdrawal(id)?),
            _ => return None,
        })
    }

    fn claim(&self, hash: PaymentHash, stage: IncomingStage) -> Option<Key> {
        let lines = self.about(&Topic::Received(hash.reference())).ok()?;
        let claims = lines.iter().filter_map(|it| it.payment.incoming());
        // Every claim has been pending.
        let has_had = |now| now == stage || stage == IncomingStage::Pending;
        let count = claims.filter(|it| it.face.hash == hash && has_had(it.stage)).count();
        Some(Key::Claimed(hash, count.max(1)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Direction;
    use crate::phone::tests::{Rig, turn};

    /// Of a payment that is interrupted and then received.
    fn ids(store: &mut Store, first_number: u64) -> Vec<EventId> {
        use IncomingStage::{Interrupted, Pending, Received};

        let before = store.events(99).unwrap().len();
        for (at, stage) in (0..).zip([Pending, Interrupted, Pending, Received]) {
            let mut turn = turn(7..8, &[]);
            let Payment { number, open, direction } = &mut turn.payments[0];
            let Direction::Incoming(got) = direction else { unreachable!() };
            (*number, *open, got.stage) = (first_number + at / 2, stage == Pending, stage);
            let (hash, amount, memo) = (got.face.hash, 7, String::new());
            turn.events.push(match stage {
                Pending => Event::Pending { hash, amount, memo },
                Interrupted => Event::Interrupted { hash, amount },
                _ => Event::Received { hash, amount, memo },
            });
            store.write(&turn, &Default::default(), first_number + at).unwrap();
        }
        store.events(99).unwrap()[before..].iter().map(|it| it.id).collect()
    }

    #[test]
    fn an_event_has_one_id_in_every_file_and_another_when_its_status_comes_again() {
        let (mut lost, mut restored) = (Rig::new(), Rig::new());
        restored.phone.store.seed = lost.phone.store.seed;
        let closing = crate::Turn { events: vec![Event::Closing; 2], ..Default::default() };
        restored.phone.store_as_it_is(&closing);
        assert_eq!(ids(&mut lost.phone.store, 0), ids(&mut restored.phone.store, 50));
        let all = restored.phone.store.events(99).unwrap();
        assert_eq!(BTreeSet::from_iter(all.iter().map(|it| it.id)).len(), 6);
    }
}
