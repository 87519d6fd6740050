//! Sums and indexes that follow from where the payments stand.

use std::collections::{BTreeMap, BTreeSet};

use tallyfern_wire::payment::Face;
use tallyfern_wire::{Amount, Height, PaymentHash, PhoneId, RelayId};

use super::expiries::Expiries;
use super::record::Payment;
use crate::store::Groups;

/// All that follows from where the payments stand.
#[derive(Default, PartialEq)]
pub(super) struct Totals {
    /// What the undecided payments add up to, by the payee's relay.
    pub held: BTreeMap<RelayId, Amount>,
    /// Unspent notes count as held for this relay too.
    pub in_notes: Amount,
    pub notes: BTreeMap<PhoneId, usize>,
    pub expiries: Expiries,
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
    is_undecided: bool,
    /// The payer of an unspent note.
    purse_of: Option<PhoneId>,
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
            is_undecided: payment.outcome().is_none(),
            purse_of: payment.unspent_note().map(|_| payment.payer),
            is_forwarded: payment.is_forwarded(),
            is_sighted: payment.sighted_at().is_some(),
            is_unplaced_debt: payment.is_debt() && payment.trunk.is_none(),
            is_lockless: payment.is_forwarded_without_lock(),
        }
    }
}

impl Totals {
    pub fn add(&mut self, share @ Summand { face, relay, .. }: Summand) {
        if share.is_undecided {
            *self.held.entry(relay).or_default() += face.amount;
            self.expiries.add(face);
        }
        if let Some(payer) = share.purse_of {
            self.in_notes += face.amount;
            *self.notes.entry(payer).or_default() += 1;
        }
        self.forwarded.extend(share.is_forwarded.then_some((face.expiry, face.hash)));
        self.sighted.extend(share.is_sighted.then_some(face.hash));
        self.debts.set(relay, face.hash, share.is_unplaced_debt);
        self.lockless.set(relay, face.hash, share.is_lockless);
    }

    pub fn remove(&mut self, share @ Summand { face, relay, .. }: Summand) {
        if share.is_undecided {
            let held = self.held.remove(&relay).expect("it was added") - face.amount;
            self.held.extend((held > 0).then_some((relay, held)));
            self.expiries.remove(face);
        }
        if let Some(payer) = share.purse_of {
            self.in_notes -= face.amount;
            let left = self.notes.remove(&payer).expect("it was added") - 1;
            self.notes.extend((left > 0).then_some((payer, left)));
        }
        self.forwarded.remove(&(face.expiry, face.hash));
        self.sighted.remove(&face.hash);
        self.debts.set(relay, face.hash, false);
        self.lockless.set(relay, face.hash, false);
    }
}
