//! Indexes of the payments that are under way. A new leader makes them from their records.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_admin::Tally;
use tallyfern_wire::credit::Credit;
use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, Height, PaymentHash, RelayId};

use super::record::Payment;
use crate::store::Groups;

/// No payment that rests is in any of these.
#[derive(Default, PartialEq)]
pub(super) struct Totals {
    /// Nearest expiry first.
    pub forwarded: BTreeSet<(Height, PaymentHash)>,
    pub sighted: BTreeSet<PaymentHash>,
    /// Those that no trunk has taken yet.
    pub debts: Groups<RelayId, PaymentHash>,
    pub lockless: Groups<RelayId, PaymentHash>,
    /// By the relay that they draw on, and then smallest first.
    draws: BTreeSet<(RelayId, Amount, PaymentHash)>,
    draw_sums: BTreeMap<RelayId, Tally>,
}

/// What one payment adds to the totals.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Summand {
    face: Face,
    relay: RelayId,
    is_forwarded: bool,
    is_sighted: bool,
    is_unplaced_debt: bool,
    is_lockless: bool,
    is_draw: bool,
}

impl Summand {
    pub fn of(payment: &Payment) -> Self {
        Self {
            face: payment.face,
            relay: payment.payee_relay,
            is_forwarded: payment.is_forwarded(),
            is_sighted: payment.sighted_at().is_some(),
            is_unplaced_debt: payment.is_debt() && payment.trunk.is_none(),
            is_lockless: payment.is_forwarded_without_lock(),
            is_draw: payment.draws_on().is_some(),
        }
    }
}

impl Totals {
    pub fn add(&mut self, share @ Summand { face, relay, .. }: Summand) {
        self.forwarded.extend(share.is_forwarded.then_some((face.expiry, face.hash)));
        self.sighted.extend(share.is_sighted.then_some(face.hash));
        self.debts.set(relay, face.hash, share.is_unplaced_debt);
        self.lockless.set(relay, face.hash, share.is_lockless);
        if share.is_draw && self.draws.insert((relay, face.amount, face.hash)) {
            *self.draw_sums.entry(relay).or_default() += Tally::one(face.amount);
        }
    }

    pub fn draws_on(&self, relay: RelayId) -> Credit {
        let Some(&Tally { count, amount }) = self.draw_sums.get(&relay) else {
            return Credit::NONE;
        };
        let largest =
            self.draws.range(..=(relay, Amount::MAX, PaymentHash([0xff; 32]))).next_back();
        Credit { sum: amount, count, largest: largest.map_or(0, |it| it.1) }
    }

    pub fn remove(&mut self, Summand { face, relay, .. }: Summand) {
        self.forwarded.remove(&(face.expiry, face.hash));
        self.sighted.remove(&face.hash);
        self.debts.set(relay, face.hash, false);
        self.lockless.set(relay, face.hash, false);
        if self.draws.remove(&(relay, face.amount, face.hash)) {
            let sum = self.draw_sums.entry(relay).or_default();
            *sum -= Tally::one(face.amount);
            (sum.count == 0).then(|| self.draw_sums.remove(&relay));
        }
    }
}
