//! The friendly close: both balances paid out at once, with no window to wait for.

use bitcoin::Transaction;
use tallyfern_wire::channel::Sides;
use tallyfern_wire::crypto::{Signature, VerifyKey};

use super::fees::{commitment_fee, reserve};
use super::funding::funding_path;
use super::path::{input, joint_digest, output, transaction};
use super::scripts::pay_to;
use crate::{State, Terms};

pub struct Farewell<'a> {
    terms: &'a Terms,
    tx: Transaction,
}

impl<'a> Farewell<'a> {
    /// The host's reserve pays the fee. `None` if the state has locks, or the key is not valid.
    pub fn new(terms: &'a Terms, state: &State, guest_payout: &VerifyKey) -> Option<Self> {
        guest_payout.point().filter(|_| state.locks.is_empty() && state.claims.is_empty())?;
        let host = state.balances.host + reserve(terms.kind) - commitment_fee(0);
        let payouts = [(host, &terms.keys.host), (state.balances.guest, guest_payout)];
        let outputs = payouts.into_iter().filter(|&(amount, _)| amount > 0);
        let outputs = outputs.map(|(amount, key)| output(amount, pay_to(key))).collect();
        Some(Self { terms, tx: transaction(0, vec![input(terms.funding, 0)], outputs) })
    }

    pub fn digest(&self) -> [u8; 32] {
        let path = funding_path(&self.terms.keys);
        joint_digest(&self.tx, path.output(self.terms.capacity), &path.script)
    }

    pub fn signed(mut self, signatures: Sides<Signature>) -> Transaction {
        self.tx.input[0].witness = funding_path(&self.terms.keys).joint_witness(&signatures, &[]);
        self.tx
    }
}
