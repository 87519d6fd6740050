//! The transaction that opens a channel.

use std::collections::BTreeSet;

use bitcoin::hashes::Hash;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{OutPoint, ScriptBuf, TapSighashType, Transaction, TxOut, Txid, Witness};
use tallyfern_wire::channel::{ChannelKind, Contribution, Side, Sides};
use tallyfern_wire::crypto::{Signature, VerifyKey, digest};
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::{Amount, Tag};

use super::fees::{COIN_INPUT_VBYTES, FRAME_VBYTES, OUTPUT_VBYTES, PREPAID_FEE_RATE, reserve};
use super::path::{Path, input, output, transaction};
use super::scripts::{Scripts, funding_leaf, pay_to};
use crate::Terms;

/// Coins that one side can bring to a channel.
pub const MAX_FUNDING_COINS: usize = 32;

#[derive(Clone, Debug, thiserror::Error, PartialEq, Eq)]
pub enum FundingError {
    #[error("a key of the {0:?} is not on the curve")]
    BadKey(Side),
    #[error("both sides have the same channel key")]
    SameKey,
    #[error("the {0:?} brings more than {MAX_FUNDING_COINS} coins")]
    TooManyCoins(Side),
    #[error("coin {0} is listed twice")]
    RepeatedCoin(OutPoint),
    #[error("the amounts add up to more money than exists")]
    TooMuch,
    #[error("the {side:?} brings {has} and needs {needs}")]
    Short { side: Side, has: Amount, needs: Amount },
    #[error("the penalty window must be at least one block")]
    NoWindow,
}

/// What the host's coins must cover, when both sides together bring `coins` coins.
pub fn host_cost(kind: ChannelKind, host_balance: Amount, coins: usize) -> Amount {
    let inputs = COIN_INPUT_VBYTES.saturating_mul(coins as u64);
    let fee =
        inputs.saturating_add(FRAME_VBYTES + 3 * OUTPUT_VBYTES).saturating_mul(PREPAID_FEE_RATE);
    host_balance.saturating_add(reserve(kind)).saturating_add(fee)
}

/// Spends the host's coins and then the guest's. Output 0 is the channel; the host's change and
/// the guest's follow, each only if there is any.
#[derive(Clone, Debug)]
pub struct Funding {
    terms: Terms,
    tx: Transaction,
    spent: Vec<TxOut>,
    host_coins: usize,
}

impl Funding {
    pub fn new(
        kind: ChannelKind,
        penalty_window: u16,
        sides: &Sides<Contribution>,
    ) -> Result<Self, FundingError> {
        check(penalty_window, sides)?;
        let coins = || sides.host.coins.iter().chain(&sides.guest.coins);
        let keys = Sides::from_fn(|side| sides[side].channel_key);
        let host_cost = host_cost(kind, sides.host.balance, coins().count());

        let mut change = Vec::new();
        for (side, needs) in [(Side::Host, host_cost), (Side::Guest, sides.guest.balance)] {
            let has: Amount = sides[side].coins.iter().map(|coin| coin.amount).sum();
            let left = has.checked_sub(needs).ok_or(FundingError::Short { side, has, needs })?;
            change.extend((left > 0).then(|| output(left, pay_to(&sides[side].change_key))));
        }
        let capacity = sides.host.balance + sides.guest.balance + reserve(kind);
        let channel = funding_path(&keys).output(capacity);
        let funding_key =
            VerifyKey(*channel.script_pubkey.as_bytes().last_chunk().expect("Taproot"));
        let outputs = [vec![channel], change].concat();
        let tx = transaction(0, coins().map(|coin| input(coin.outpoint, 0)).collect(), outputs);
        let funding = OutPoint::new(tx.compute_txid(), 0);
        Ok(Self {
            terms: Terms { kind, funding, capacity, keys, funding_key, penalty_window },
            tx,
            spent: coins().map(|coin| output(coin.amount, pay_to(&coin.key))).collect(),
            host_coins: sides.host.coins.len(),
        })
    }

    pub fn terms(&self) -> Terms {
        self.terms.clone()
    }

    pub fn txid(&self) -> Txid {
        self.terms.funding.txid
    }

    /// What the key of each of `side`'s coins signs, in the order of its contribution.
    pub fn coin_digests(&self, side: Side) -> Vec<[u8; 32]> {
        let inputs = match side {
            Side::Host => 0..self.host_coins,
            Side::Guest => self.host_coins..self.spent.len(),
        };
        let (mut cache, spent) = (SighashCache::new(&self.tx), Prevouts::All(&self.spent));
        inputs
            .map(|at| cache.taproot_key_spend_signature_hash(at, &spent, TapSighashType::Default))
            .map(|digest| digest.expect("every input has its coin").to_byte_array())
            .collect()
    }

    /// The caller has checked one signature for each of `coin_digests`.
    pub fn signed(&self, signatures: Sides<Vec<Signature>>) -> Transaction {
        let mut tx = self.tx.clone();
        let signatures = signatures.host.iter().chain(&signatures.guest);
        for (input, signature) in tx.input.iter_mut().zip(signatures) {
            input.witness = Witness::from_slice(&[signature.0]);
        }
        tx
    }
}

fn check(penalty_window: u16, sides: &Sides<Contribution>) -> Result<(), FundingError> {
    if penalty_window == 0 {
        return Err(FundingError::NoWindow);
    }
    if sides.host.channel_key == sides.guest.channel_key {
        return Err(FundingError::SameKey);
    }
    let (mut seen, mut total) = (BTreeSet::new(), 0);
    for side in [Side::Host, Side::Guest] {
        let Contribution { channel_key, change_key, coins, .. } = &sides[side];
        if coins.len() > MAX_FUNDING_COINS {
            return Err(FundingError::TooManyCoins(side));
        }
        let mut keys = coins.iter().map(|coin| &coin.key).chain([channel_key, change_key]);
        if keys.any(|key| key.point().is_none()) {
            return Err(FundingError::BadKey(side));
        }
        for coin in coins {
            if !seen.insert(coin.outpoint) {
                return Err(FundingError::RepeatedCoin(coin.outpoint));
            }
            total = coin.amount.saturating_add(total);
        }
    }
    if total > MAX_AMOUNT { Err(FundingError::TooMuch) } else { Ok(()) }
}

pub(super) fn funding_path(keys: &Sides<VerifyKey>) -> Path {
    Path::taproot(funding_leaf(keys), &[])
}

/// A hash of a funding script's keys and its outpoint, which only the two sides know until it is
/// spent.
pub(crate) fn channel_digest(purpose: &str, keys: &Sides<VerifyKey>, at: OutPoint) -> [u8; 32] {
    let (txid, vout) = (at.txid.as_byte_array(), at.vout.to_le_bytes());
    digest(purpose, &[&keys.host.0, &keys.guest.0, txid, &vout])
}

pub(crate) fn tag(keys: &Sides<VerifyKey>, funding: OutPoint) -> Tag {
    Tag(*channel_digest("channel tag", keys, funding).first_chunk().expect("a tag is shorter"))
}

impl Terms {
    pub fn tag(&self) -> Tag {
        tag(&self.keys, self.funding)
    }

    /// The funding output's `script_pubkey`.
    pub fn funding_script(&self) -> ScriptBuf {
        pay_to(&self.funding_key)
    }

    pub(crate) fn scripts(&self) -> Scripts {
        Scripts { keys: self.keys, penalty_window: self.penalty_window }
    }
}
