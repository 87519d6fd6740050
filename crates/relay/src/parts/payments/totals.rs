//! Indexes of the payments that are under way. A new leader makes them from their records.

use std::collections::BTreeSet;

use tallyfern_wire::payment::Face;
use tallyfern_wire::{Height, PaymentHash, RelayId};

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
        }
    }
}

impl Totals {
    pub fn add(&mut self, share @ Summand { face, relay, .. }: Summand) {
        self.forwarded.extend(share.is_forwarded.then_some((face.expiry, face.hash)));
        self.sighted.extend(share.is_sighted.then_some(face.hash));
        self.debts.set(relay, face.hash, share.is_unplaced_debt);
        self.lockless.set(relay, face.hash, share.is_lockless);
    }

    pub fn remove(&mut self, Summand { face, relay, .. }: Summand) {
        self.forwarded.remove(&(face.expiry, face.hash));
        self.sighted.remove(&face.hash);
        self.debts.set(relay, face.hash, false);
        self.lockless.set(relay, face.hash, false);
    }
}
