//! The transaction that opens a channel, from coins alone or from an old channel too.

use std::collections::BTreeSet;

use bitcoin::hashes::Hash;
use bitcoin::sighash::SighashCache;
use bitcoin::{OutPoint, ScriptBuf, Transaction, TxOut, Txid, Witness};
use tallyfern_wire::channel::{ChannelKind, Contribution, Side, Sides};
use tallyfern_wire::crypto::{Signature, VerifyKey, digest};
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::{Amount, Tag, codec};

use super::coins::coin_digest;
use super::exit::bell_path;
use super::fees::{
    BELL_VALUE, COIN_INPUT_VBYTES, FRAME_VBYTES, OUTPUT_VBYTES, PREPAID_FEE_RATE, bell_cost,
    reserve,
};
use super::path::{Path, Tweaks, input, leaf_digest, output, transaction};
use super::scripts::{Scripts, funding_leaf, pay_to};
use crate::{State, Terms};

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
        inputs.saturating_add(FRAME_VBYTES + 4 * OUTPUT_VBYTES).saturating_mul(PREPAID_FEE_RATE);
    host_balance.saturating_add(reserve(kind) + bell_cost(kind)).saturating_add(fee)
}

/// The same for a splice, where the old channel brings the host's balance, its reserve and its
/// bell, and the guest pays `guest_fee`.
pub fn splice_cost(
    old_kind: ChannelKind,
    old_balance: Amount,
    guest_fee: Amount,
    host_balance: Amount,
    coins: usize,
) -> Amount {
    let cost = host_cost(ChannelKind::Phone, host_balance, coins);
    let brought = old_balance + guest_fee + reserve(old_kind) + bell_cost(old_kind);
    cost.saturating_add(old_channels_fee(old_kind, guest_fee)).saturating_sub(brought)
}

/// What a splice with this many inputs costs its host on chain. A bell counts as spent once it is made.
pub fn splice_chain_fee(
    (old, new): (ChannelKind, ChannelKind),
    guest_fee: Amount,
    inputs: usize,
) -> Amount {
    let coins = inputs.saturating_sub(1 + usize::from(old.has_bell()));
    (host_cost(new, 0, coins) - reserve(new) + old_channels_fee(old, guest_fee))
        .saturating_sub(bell_cost(old))
}

/// What the old channel adds to a splice's fee. Where the guest pays, `SPLICE_FEE` must cover a
/// deposit, so the old bell's input and the new one's output lower the rate instead.
fn old_channels_fee(old_kind: ChannelKind, guest_fee: Amount) -> Amount {
    let pays_for_bells = old_kind.has_bell() && guest_fee == 0;
    let bells = if pays_for_bells { BELL_INPUT_VBYTES + OUTPUT_VBYTES } else { 0 };
    (FUNDING_INPUT_VBYTES + bells) * PREPAID_FEE_RATE
}

const FUNDING_INPUT_VBYTES: u64 = 100;
const BELL_INPUT_VBYTES: u64 = 102;

/// The channel that a splice spends. Its holds pass into the new one.
#[derive(Clone, Copy)]
pub struct Spliced<'a> {
    pub terms: &'a Terms,
    pub state: &'a State,
    /// What the guest pays the host, who pays the chain.
    pub guest_fee: Amount,
}

/// Spends the old channel and its bell if there are any, the host's coins and then the guest's.
/// Output 0 is the channel; the bell, the host's change and the guest's follow, each only if there is
/// any; the last is a hash of all that state 0 is made from.
#[derive(Clone, Debug)]
pub struct Funding {
    terms: Terms,
    tx: Transaction,
    spent: Vec<TxOut>,
    /// Of the first inputs, which both sides sign.
    old: Vec<Path>,
    host_coins: usize,
}

impl Funding {
    pub fn new(
        kind: ChannelKind,
        penalty_window: u16,
        sides: &Sides<Contribution>,
    ) -> Result<Self, FundingError> {
        Self::build(kind, penalty_window, sides, None)
    }

    pub fn splice(
        kind: ChannelKind,
        old: Spliced,
        sides: &Sides<Contribution>,
    ) -> Result<Self, FundingError> {
        let kind = match kind {
            _ if old.terms.kind.is_trunk() => old.terms.kind,
            ChannelKind::PrepaidPhone => kind,
            // No splice goes back to an older kind.
            _ => ChannelKind::Phone,
        };
        Self::build(kind, old.terms.penalty_window, sides, Some(old))
    }

    fn build(
        kind: ChannelKind,
        penalty_window: u16,
        sides: &Sides<Contribution>,
        old: Option<Spliced>,
    ) -> Result<Self, FundingError> {
        check(penalty_window, sides, old)?;
        let coins = || sides.host.coins.iter().chain(&sides.guest.coins);
        let keys = Sides::from_fn(|side| sides[side].channel_key);
        let mut has: Sides<Amount> =
            Sides::from_fn(|side| sides[side].coins.iter().map(|coin| coin.amount).sum());
        let host = host_cost(kind, sides.host.balance, coins().count());
        let mut needs = Sides { host, guest: sides.guest.balance };
        if let Some(Spliced { terms, state, guest_fee }) = old {
            has.host +=
                state.balances.host + reserve(terms.kind) + bell_cost(terms.kind) + guest_fee;
            has.guest += state.balances.guest;
            needs.host = needs.host.saturating_add(old_channels_fee(terms.kind, guest_fee));
            needs.guest = needs.guest.saturating_add(guest_fee);
        }
        let mut change = Vec::new();
        for side in [Side::Host, Side::Guest] {
            let (has, needs) = (has[side], needs[side]);
            let left = has.checked_sub(needs).ok_or(FundingError::Short { side, has, needs })?;
            change.extend((left > 0).then(|| output(left, pay_to(&sides[side].change_key))));
        }

        let holds: Amount =
            old.iter().flat_map(|old| &old.state.locks).map(|hold| hold.amount).sum();
        let capacity = sides.host.balance + sides.guest.balance + holds + reserve(kind);
        let channel = funding_path(&keys).output(capacity);
        let funding_key = taproot_key(&channel.script_pubkey);
        let bell = kind.has_bell().then(|| bell_path(&keys).output(BELL_VALUE));
        let joint = Vec::from_iter(old.into_iter().flat_map(|old| old.terms.joint_outputs()));
        let old_outputs = joint.iter().map(|(at, value, path)| (*at, path.output(*value)));
        let coins = coins().map(|coin| (coin.outpoint, output(coin.amount, pay_to(&coin.key))));
        let (inputs, spent) =
            old_outputs.chain(coins).map(|(at, spent)| (input(at, 0), spent)).unzip();
        // The guest signs the host's commitment before anything is stored. If two attempts could
        // share a txid, the host could keep the first one's, and never have to revoke it.
        let agreed = codec::encode(&(kind, penalty_window, sides, old.map(|old| old.state)));
        let seal = output(0, ScriptBuf::new_op_return(digest("first state", &[&agreed])));
        let outputs = [channel].into_iter().chain(bell).chain(change).chain([seal]);
        let tx = transaction(0, inputs, outputs.collect());
        let (funding, tweaks) = (OutPoint::new(tx.compute_txid(), 0), Tweaks::default());
        Ok(Self {
            terms: Terms { kind, funding, capacity, keys, funding_key, penalty_window, tweaks },
            tx,
            spent,
            old: joint.into_iter().map(|(.., path)| path).collect(),
            host_coins: sides.host.coins.len(),
        })
    }

    pub fn terms(&self) -> Terms {
        self.terms.clone()
    }

    pub fn txid(&self) -> Txid {
        self.terms.funding.txid
    }

    pub fn inputs(&self) -> Vec<OutPoint> {
        self.tx.input.iter().map(|input| input.previous_output).collect()
    }

    /// How many of the first inputs are the old channel's.
    pub fn joint_inputs(&self) -> usize {
        self.old.len()
    }

    /// What `side` signs: the old channel's outputs, and then each of its coins.
    pub fn input_digests(&self, side: Side) -> Vec<[u8; 32]> {
        let first = self.old.len();
        let coins = match side {
            Side::Host => first..first + self.host_coins,
            Side::Guest => first + self.host_coins..self.spent.len(),
        };
        let mut cache = SighashCache::new(&self.tx);
        let old = self.old.iter().enumerate();
        let old: Vec<_> =
            old.map(|(at, path)| leaf_digest(&mut cache, at, &self.spent, &path.script)).collect();
        old.into_iter().chain(coins.map(|at| coin_digest(&mut cache, at, &self.spent))).collect()
    }

    /// The caller has checked one signature for each of `input_digests`.
    pub fn signed(&self, mut signatures: Sides<Vec<Signature>>) -> Transaction {
        let joint = |path: &Path| {
            path.joint_witness(&Sides::from_fn(|side| signatures[side].remove(0)), &[])
        };
        let old: Vec<_> = self.old.iter().map(joint).collect();
        let coins = signatures.host.iter().chain(&signatures.guest);
        let witnesses =
            old.into_iter().chain(coins.map(|signature| Witness::from_slice(&[signature.0])));
        let mut tx = self.tx.clone();
        tx.input.iter_mut().zip(witnesses).for_each(|(input, witness)| input.witness = witness);
        tx
    }
}

fn taproot_key(script_pubkey: &ScriptBuf) -> VerifyKey {
    VerifyKey(*script_pubkey.as_bytes().last_chunk().expect("a Taproot script ends in its key"))
}

fn check(
    penalty_window: u16,
    sides: &Sides<Contribution>,
    old: Option<Spliced>,
) -> Result<(), FundingError> {
    if penalty_window == 0 {
        return Err(FundingError::NoWindow);
    }
    if sides.host.channel_key == sides.guest.channel_key {
        return Err(FundingError::SameKey);
    }
    let mut seen: BTreeSet<_> = old
        .iter()
        .flat_map(|old| old.terms.bell().into_iter().chain([old.terms.funding]))
        .collect();
    let mut total = old.map_or(0, |old| old.terms.capacity.saturating_add(old.guest_fee));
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
    Path::taproot(funding_leaf(keys), &[], None)
}

/// A hash of a funding script's keys and its outpoint, which only the two sides know until it is
/// spent.
pub(crate) fn channel_digest(purpose: &str, keys: &Sides<VerifyKey>, at: OutPoint) -> [u8; 32] {
    let (txid, vout) = (at.txid.as_byte_array(), at.vout.to_le_bytes());
    digest(purpose, &[&keys.host.0, &keys.guest.0, txid, &vout])
}

pub fn tag(keys: &Sides<VerifyKey>, funding: OutPoint) -> Tag {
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

    /// What a splice spends: the funding and the bell, with their values.
    fn joint_outputs(&self) -> impl Iterator<Item = (OutPoint, Amount, Path)> {
        let bell = self.bell().map(|at| (at, BELL_VALUE, bell_path(&self.keys)));
        [(self.funding, self.capacity, funding_path(&self.keys))].into_iter().chain(bell)
    }

    /// Whether transactions can be built from terms that came from the other side.
    pub(crate) fn is_sound(&self) -> bool {
        [self.keys.host, self.keys.guest].iter().all(|key| key.point().is_some())
            && self.funding_key == taproot_key(&funding_path(&self.keys).script_pubkey)
            && self.capacity <= MAX_AMOUNT
            && self.penalty_window > 0
    }

    pub(crate) fn scripts(&self) -> Scripts<'_> {
        Scripts { keys: self.keys, penalty_window: self.penalty_window, tweaks: Some(&self.tweaks) }
    }
}
