//! The stored record of one payment, sent or received.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tallyfern_wire::channel::{Lock, Side};
use tallyfern_wire::codec::{self, DecodeError};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::invoice::Payee;
use tallyfern_wire::payment::{Face, PaymentSecret};
use tallyfern_wire::phone::{Outcome, Rejection};
use tallyfern_wire::{Amount, Height, PaymentHash, Preimage, RefundHash, StateNumber};

use crate::account::Line;

const PAYMENT_VERSION: u8 = 2;
/// The field that version 2 added at the end of both directions, empty.
const ADDED_SINCE_VERSION_1: [u8; 1] = [0];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    /// The wallet's own count, from 0.
    pub number: u64,
    open: bool,
    pub direction: Direction,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    Outgoing(Box<Outgoing>),
    Incoming(Incoming),
}

impl Payment {
    /// Whether `Wallet::restore` needs it. The others are history.
    pub fn is_open(&self) -> bool {
        self.open
    }

    /// The caller's id of a payment that this wallet made.
    pub fn order_id(&self) -> Option<u64> {
        match &self.direction {
            Direction::Outgoing(outgoing) => Some(outgoing.id),
            Direction::Incoming(_) => None,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode_versioned(PAYMENT_VERSION, self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [1, fields @ ..] => codec::decode(&[fields, &ADDED_SINCE_VERSION_1].concat()),
            _ => codec::decode_versioned(PAYMENT_VERSION, bytes),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    /// Blocks from the moment of locking.
    After(Height),
    At(Height),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outgoing {
    pub id: u64,
    /// `None` for a payment that came back from a backup.
    pub payee: Option<Payee>,
    /// Its expiry is 0 until the payment is first offered.
    pub face: Face,
    pub fee: Amount,
    pub memo: String,
    pub stage: OutgoingStage,
    pub(crate) line: Line,
    pub(crate) sealing: Option<Sealing>,
    /// The relay's word, which is not yet shown if the money is not yet safe.
    pub(crate) outcome: Option<Outcome>,
    /// The last state with the hold, once an update has given the hold back.
    pub(crate) returned_after: Option<StateNumber>,
    /// The hold's money is back, and the relay can no longer take it.
    pub(crate) safe: bool,
    /// The first state known to have given the hold back. In a restored channel, a `safe` payment
    /// without it has only left the channel, perhaps as paid (R18).
    pub(crate) back_from: Option<StateNumber>,
}

/// What it takes to offer a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sealing {
    pub expiry: Expiry,
    pub ephemeral: Secret,
    pub secret: PaymentSecret,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutgoingStage {
    /// In the outbox, or offered and not yet acknowledged.
    Queued,
    Saved,
    Delivered {
        decided: Height,
    },
    Refunded {
        decided: Height,
    },
    Rejected(Rejection),
    /// This wallet has no proof of how it ended. Nothing is held for it any more.
    Elsewhere,
}

impl Outgoing {
    /// What the payment takes from the balance.
    pub fn total(&self) -> Amount {
        self.face.amount + self.fee
    }

    pub(crate) fn hold(&self) -> Lock {
        let Face { hash, expiry, .. } = self.face;
        Lock { hash, amount: self.total(), expiry, offered_by: Side::Guest }
    }

    /// Its money is back, and only the relay's word is missing.
    pub(crate) fn awaits_outcome(&self) -> bool {
        self.is_undecided() && self.safe && self.outcome.is_none()
    }

    pub(crate) fn is_undecided(&self) -> bool {
        matches!(self.stage, OutgoingStage::Queued | OutgoingStage::Saved)
    }
}

/// A payment whose preimage the wallet has sent out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incoming {
    pub face: Face,
    pub memo: String,
    pub stage: IncomingStage,
    pub(crate) preimage: Preimage,
    pub(crate) line: Line,
    /// `None` for a payment that 0.2.0 took from a backup.
    pub(crate) refund_hash: Option<RefundHash>,
    /// The money is in this phone's balance, or in its coins on chain.
    pub(crate) settled: bool,
    /// Towers or the chain keep the relay from taking the money back.
    pub(crate) guarded: bool,
    /// The relay's word, which is not yet shown if the money is not yet guarded.
    pub(crate) delivered: bool,
    /// The relay has shown the preimage.
    pub(crate) known_to_relay: bool,
    /// The first state known to have the money in this phone's balance (R18).
    pub(crate) paid_from: Option<StateNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IncomingStage {
    Pending,
    Received,
    /// The payer was refunded.
    Lapsed,
    /// This wallet has no proof of how it ended. What the claim paid is kept.
    Elsewhere,
}

/// The open payments of one direction, and what of them has yet to be stored.
pub(crate) struct Book<T> {
    open: BTreeMap<PaymentHash, (u64, T)>,
    changed: BTreeSet<PaymentHash>,
    finished: Vec<(u64, T)>,
}

impl<T> Default for Book<T> {
    fn default() -> Self {
        Self { open: BTreeMap::new(), changed: BTreeSet::new(), finished: Vec::new() }
    }
}

impl<T: Clone> Book<T> {
    pub fn load(&mut self, hash: PaymentHash, number: u64, payment: T) {
        self.open.insert(hash, (number, payment));
    }

    pub fn add(&mut self, hash: PaymentHash, number: u64, payment: T) {
        self.load(hash, number, payment);
        self.changed.insert(hash);
    }

    pub fn get(&self, hash: &PaymentHash) -> Option<&T> {
        self.open.get(hash).map(|(_, payment)| payment)
    }

    pub fn edit(&mut self, hash: &PaymentHash) -> Option<&mut T> {
        let (_, payment) = self.open.get_mut(hash)?;
        self.changed.insert(*hash);
        Some(payment)
    }

    pub fn finish(&mut self, hash: &PaymentHash) {
        self.finished.extend(self.open.remove(hash));
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.open.values().map(|(_, payment)| payment)
    }

    /// The hashes of the payments that pass `test`, oldest first.
    pub fn select(&self, test: impl Fn(&T) -> bool) -> Vec<PaymentHash> {
        let passed = self.open.iter().filter(|(_, (_, payment))| test(payment));
        let mut passed: Vec<_> = passed.map(|(hash, (number, _))| (*number, *hash)).collect();
        passed.sort_unstable();
        passed.into_iter().map(|(_, hash)| hash).collect()
    }

    /// Those that have finished in this turn.
    pub fn finished(&self) -> impl Iterator<Item = &T> {
        self.finished.iter().map(|(_, payment)| payment)
    }

    pub fn store_all(&mut self) {
        self.changed.extend(self.open.keys());
    }

    pub fn records(&self, direction: fn(T) -> Direction) -> impl Iterator<Item = Payment> {
        let record =
            move |(number, payment)| Payment { number, open: true, direction: direction(payment) };
        self.open.values().cloned().map(record)
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn take_writes(&mut self, direction: fn(T) -> Direction, writes: &mut Vec<Payment>) {
        let changed = std::mem::take(&mut self.changed);
        let open = changed.iter().filter_map(|hash| self.open.get(hash).cloned());
        let finished = std::mem::take(&mut self.finished).into_iter();
        let all = open.map(|entry| (true, entry)).chain(finished.map(|entry| (false, entry)));
        writes.extend(all.map(|(open, (number, payment))| Payment {
            number,
            open,
            direction: direction(payment),
        }));
    }
}
