//! Running totals, so that a report never has to walk the tables.

use std::collections::BTreeMap;

use tallyfern_admin::{Breach, BreachLog, BreachOutcome, Ended, Ending, Latencies, Tally};
use tallyfern_channel::closing::{Resolution, Standing};
use tallyfern_wire::payment::Face;
use tallyfern_wire::phone::{self, Outcome};
use tallyfern_wire::{ConnectionId, Height, PhoneId, Tag};

use super::Receipt;

use crate::Relay;

#[derive(Default)]
pub(crate) struct Gauges {
    pub(super) saved: u64,
    pub(super) delivered: Tally,
    pub(super) refunded: Tally,
    pub(super) refunded_in_doubt: Tally,
    wakes: BTreeMap<ConnectionId, Wake>,
    pub(super) wake_to_paid: Latencies,
    pub(super) wakes_unpaid: u64,
    pub(super) breaches: BreachLog,
    pub(super) own_breaches: BreachLog,
    /// For each summons that no commitment has answered, the first block that can have its exit.
    exits: BTreeMap<Tag, Height>,
}

/// A phone that is yet to be greeted, or to get all that waited for it.
struct Wake {
    at_ms: u64,
    owed: usize,
}

impl Gauges {
    pub fn on_saved(&mut self) {
        self.saved += 1;
    }

    pub fn on_ended(&mut self, face: Face, outcome: Outcome) -> Receipt {
        let (ended, payment) = (ended(outcome), Tally::one(face.amount));
        match ended.ending {
            Ending::Delivered => self.delivered += payment,
            Ending::Refunded => self.refunded += payment,
            Ending::RefundedInDoubt => {
                self.refunded += payment;
                self.refunded_in_doubt += payment;
            }
            Ending::NeverSaved => {}
        }
        Receipt { reference: face.hash.reference(), ended }
    }

    pub fn on_greeted(&mut self, connection: ConnectionId, owed: usize) {
        match self.wakes.get_mut(&connection) {
            Some(wake) if owed > 0 => wake.owed = owed,
            _ => drop(self.wakes.remove(&connection)),
        }
    }

    pub fn on_gone(&mut self, connection: ConnectionId) {
        self.wakes_unpaid +=
            u64::from(self.wakes.remove(&connection).is_some_and(|it| it.owed > 0));
    }

    /// Until the nearest exit.
    pub fn summons_blocks_left(&self, tip: Height) -> Option<Height> {
        self.exits.values().min().map(|height| height.saturating_sub(tip))
    }

    pub fn forget_breach(&mut self, tag: Tag) {
        self.exits.remove(&tag);
        self.breaches.forget(tag);
        self.own_breaches.forget(tag);
    }
}

pub(super) fn ended(outcome: Outcome) -> Ended {
    let ending = match outcome.ending {
        phone::Ending::Delivered(_) => Ending::Delivered,
        phone::Ending::Refunded(_) => Ending::Refunded,
        phone::Ending::RefundedInDoubt(_) => Ending::RefundedInDoubt,
        phone::Ending::NeverSaved(_) => Ending::NeverSaved,
    };
    Ended { ending, height: outcome.decided }
}

impl Relay {
    pub(crate) fn gauge_wake(&mut self, connection: ConnectionId) {
        if self.sessions.get(&connection).is_some() {
            self.gauges.wakes.insert(connection, Wake { at_ms: self.now_ms, owed: 0 });
        }
    }

    pub(crate) fn gauge_verdict(&mut self, payee: &PhoneId) {
        let Some(connection) = self.sessions.connection_of(payee) else { return };
        let Gauges { wakes, wake_to_paid, .. } = &mut self.gauges;
        match wakes.get_mut(&connection) {
            Some(Wake { at_ms, owed: 1 }) => {
                wake_to_paid.record(self.now_ms.saturating_sub(*at_ms));
                wakes.remove(&connection);
            }
            Some(wake) => wake.owed = wake.owed.saturating_sub(1),
            None => {}
        }
    }

    pub(crate) fn gauge_close(&mut self, tag: Tag, resolution: &Resolution) {
        // A reorg may have undone it.
        self.gauges.forget_breach(tag);
        let Some(ending) = resolution.ending else {
            let exit = self.exit_height(&tag);
            return self.gauges.exits.extend(exit.map(|height| (tag, height)));
        };
        let Some(published) = ending.commitment.filter(|it| it.standing == Standing::Revoked)
        else {
            return;
        };
        let is_own = self.channels.get(&tag).is_some_and(|it| it.channel.side() == published.by);
        let (log, penalty) = match is_own {
            true => (&mut self.gauges.own_breaches, resolution.penalty_suffered),
            false => (&mut self.gauges.breaches, resolution.penalty_taken),
        };
        let outcome = match resolution.done {
            _ if penalty > 0 => BreachOutcome::Penalized,
            true => BreachOutcome::Missed,
            false => BreachOutcome::Open,
        };
        log.note(Breach { tag, height: ending.height, penalty, outcome });
    }
}
