//! Transactions that take channel outputs with one signature, and children that bump the others.

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Message, PublicKey, ecdsa};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::{EcdsaSighashType, OutPoint, TapSighashType, Transaction, TxOut, Witness};
use tallyfern_wire::chain::Coin;
use tallyfern_wire::crypto::{SECP, SignKey, Signature, VerifyKey};
use tallyfern_wire::{Amount, channel};

use super::bidding::going_rate;
use super::commitment::ANCHOR;
use super::fees::{COIN_INPUT_VBYTES, FRAME_VBYTES, OUTPUT_VBYTES, WAIVER_FEE};
use super::path::{Path, input, leaf_hash, output, transaction};
use super::scripts::{Wait, anchor, even_key, pay_to, waiver_code};
use super::{ChainView, FeeCoin};

const BARE_INPUT_VBYTES: u64 = 41;
const LONGEST_SIGNATURE: [u8; 72] = [0; 72];

/// What a signature fixes.
#[derive(Clone, Copy)]
enum Covers {
    Everything,
    /// `SINGLE|ANYONECANPAY`: this input and the output in the same place.
    OwnPayout,
    /// `NONE|ANYONECANPAY`: this input alone.
    OwnInput,
}

impl Covers {
    fn flags(self) -> (TapSighashType, EcdsaSighashType) {
        match self {
            Covers::Everything => (TapSighashType::All, EcdsaSighashType::All),
            Covers::OwnPayout => {
                (TapSighashType::SinglePlusAnyoneCanPay, EcdsaSighashType::SinglePlusAnyoneCanPay)
            }
            Covers::OwnInput => {
                (TapSighashType::NonePlusAnyoneCanPay, EcdsaSighashType::NonePlusAnyoneCanPay)
            }
        }
    }
}

/// An output, and all but the signature that it takes to spend it.
#[derive(Clone)]
pub(crate) struct Take {
    pub outpoint: OutPoint,
    pub value: Amount,
    pub path: Path,
    pub secrets: Vec<[u8; 32]>,
    pub wait: Wait,
}

impl Take {
    pub fn vbytes(&self) -> u64 {
        let witness = self.path.witness(&[&LONGEST_SIGNATURE], &self.secrets);
        BARE_INPUT_VBYTES + (witness.size() as u64).div_ceil(4)
    }

    /// Lets anybody spend this output, as long as `payout` is paid.
    pub fn presign(&self, payout: &TxOut, key: &SignKey) -> Signature {
        self.sign(self.payout_digest(payout), key)
    }

    /// Lets anybody spend this output to exactly `outputs`, with no other input.
    pub fn sign_whole(&self, outputs: Vec<TxOut>, key: &SignKey) -> Signature {
        self.sign(Draft::new(&[self], outputs, None).digest(0, self, Covers::Everything), key)
    }

    /// That spend, unless `signature` is wrong.
    pub fn whole(
        &self,
        outputs: Vec<TxOut>,
        signature: &Signature,
        key: &VerifyKey,
    ) -> Option<Transaction> {
        let mut draft = Draft::new(&[self], outputs, None);
        self.verifies(draft.digest(0, self, Covers::Everything), signature, key)
            .then(|| draft.finish(vec![self.witness(signature, Covers::Everything)]))
    }

    /// Lets a trunk lock's offerer spend it at once. An older trunk's script takes the same
    /// signature beside the preimage, from anybody, so it must fix the payout.
    pub fn sign_waiver(&self, offerer: &VerifyKey, receiver: &SignKey) -> Signature {
        self.sign(self.waiver_digest(offerer), receiver)
    }

    /// The offerer's spend, unless `waiver` is wrong or was made for another commitment.
    pub fn waived(
        mut self,
        waiver: &Signature,
        offerer: &VerifyKey,
        receiver: &VerifyKey,
    ) -> Option<Self> {
        self.verifies(self.waiver_digest(offerer), waiver, receiver).then(|| {
            self.path.waiver = self.encode(waiver, Covers::OwnPayout);
            self
        })
    }

    /// Lets the phone spend a hold at once. It needs the phone's signature beside it, so it can leave
    /// the payout and the fee open.
    pub fn sign_hold_waiver(&self, host: &SignKey) -> Signature {
        self.sign(self.hold_waiver_digest(), host)
    }

    /// The phone's spend, unless `waiver` is wrong or was made for another split.
    pub fn waived_hold(mut self, waiver: &Signature, host: &VerifyKey) -> Option<Self> {
        self.verifies(self.hold_waiver_digest(), waiver, host).then(|| {
            self.path.waiver = self.encode(waiver, Covers::OwnInput);
            self
        })
    }

    pub fn waived_payout(&self, offerer: &VerifyKey) -> TxOut {
        output(self.value.saturating_sub(WAIVER_FEE), pay_to(offerer))
    }

    fn waiver_digest(&self, offerer: &VerifyKey) -> [u8; 32] {
        self.as_waived().payout_digest(&self.waived_payout(offerer))
    }

    fn hold_waiver_digest(&self) -> [u8; 32] {
        let signed = self.as_waived();
        Draft::new(&[&signed], Vec::new(), None).digest(0, &signed, Covers::OwnInput)
    }

    /// With only the part of its script that a waiver signs.
    fn as_waived(&self) -> Self {
        let mut signed = self.clone();
        signed.path.script = waiver_code(&self.path.script).to_owned();
        signed
    }

    fn payout_digest(&self, payout: &TxOut) -> [u8; 32] {
        let mut draft = Draft::new(&[self], vec![payout.clone()], None);
        draft.digest(0, self, Covers::OwnPayout)
    }

    fn sign(&self, digest: [u8; 32], key: &SignKey) -> Signature {
        if self.path.control.is_some() {
            return key.sign(digest);
        }
        let secret = key.even_secret();
        Signature(SECP.sign_ecdsa(&Message::from_digest(digest), &secret).serialize_compact())
    }

    fn verifies(&self, digest: [u8; 32], signature: &Signature, key: &VerifyKey) -> bool {
        if self.path.control.is_some() {
            return key.verifies(digest, signature);
        }
        let (Ok(key), Ok(signature)) =
            (PublicKey::from_slice(&even_key(key)), ecdsa::Signature::from_compact(&signature.0))
        else {
            return false;
        };
        SECP.verify_ecdsa(&Message::from_digest(digest), &signature, &key).is_ok()
    }

    fn witness(&self, signature: &Signature, covers: Covers) -> Witness {
        self.path.witness(&[&self.encode(signature, covers)], &self.secrets)
    }

    fn encode(&self, signature: &Signature, covers: Covers) -> Vec<u8> {
        let mut bytes = match self.path.control {
            Some(_) => signature.0.to_vec(),
            None => {
                let signature = ecdsa::Signature::from_compact(&signature.0);
                signature.expect("made or verified here").serialize_der().to_vec()
            }
        };
        // Both schemes number their flags alike.
        bytes.push(covers.flags().0 as u8);
        bytes
    }
}

/// A `Take` that its owner has signed for others to complete.
#[derive(Clone)]
pub(crate) struct Presigned {
    pub take: Take,
    payout: TxOut,
    signature: Signature,
}

impl Presigned {
    pub fn verify(
        take: Take,
        payout: TxOut,
        signature: Signature,
        key: &VerifyKey,
    ) -> Option<Self> {
        let good = take.verifies(take.payout_digest(&payout), &signature, key);
        good.then_some(Self { take, payout, signature })
    }

    /// What the signature leaves for fees.
    pub fn budget(&self) -> Amount {
        self.take.value - self.payout.value.to_sat()
    }
}

/// A fee coin, and how much of it goes to the fee.
#[derive(Clone, Copy)]
pub(crate) struct TopUp<'a> {
    from: FeeCoin<'a>,
    /// Further coins of the same key.
    more: &'a [Coin],
    amount: Amount,
}

impl<'a> TopUp<'a> {
    /// Notes in `wanted` what a coin must hold to add `shortfall` to a fee and pay for its own
    /// input and change. Takes the view's coin, so that no other transaction of the plan spends it.
    pub fn ask(
        shortfall: Amount,
        chain: &mut ChainView<'a>,
        wanted: &mut Option<Amount>,
    ) -> Option<Self> {
        if shortfall == 0 {
            return None;
        }
        let amount = shortfall + (COIN_INPUT_VBYTES + OUTPUT_VBYTES) * going_rate(chain);
        wanted.get_or_insert(amount);
        let from = chain.fee_coin.take_if(|from| from.coin.amount >= amount)?;
        Some(Self { from, more: &[], amount })
    }

    /// `None` unless the coins, which are all `key`'s, have `amount` between them.
    pub fn pooled(coins: &'a [Coin], key: &'a SignKey, amount: Amount) -> Option<Self> {
        let (&Coin { outpoint, amount: worth }, more) = coins.split_first()?;
        let coin = channel::Coin { outpoint, amount: worth, key: key.public() };
        let covers = coins.iter().map(|it| it.amount).sum::<Amount>() >= amount;
        covers.then_some(Self { from: FeeCoin { coin, key }, more, amount })
    }
}

/// An upper bound on the size of a transaction that spends `takes` to plain coins.
pub(crate) fn vbytes<'a>(takes: impl IntoIterator<Item = &'a Take>, outputs: usize) -> u64 {
    let inputs: u64 = takes.into_iter().map(Take::vbytes).sum();
    FRAME_VBYTES + inputs + outputs as u64 * OUTPUT_VBYTES
}

pub(crate) fn sweep(
    takes: &[&Take],
    outputs: Vec<TxOut>,
    key: &SignKey,
    top_up: Option<TopUp>,
) -> Transaction {
    let mut draft = Draft::new(takes, outputs, top_up);
    let witnesses = takes.iter().enumerate().map(|(at, take)| {
        let signature = take.sign(draft.digest(at, take, Covers::Everything), key);
        take.witness(&signature, Covers::Everything)
    });
    let witnesses = witnesses.collect();
    draft.finish(witnesses)
}

/// Joins pre-signed spends. `change` is what their budgets do not spend on the fee.
pub(crate) fn join(
    parts: &[&Presigned],
    change: Option<TxOut>,
    top_up: Option<TopUp>,
) -> Transaction {
    let takes: Vec<_> = parts.iter().map(|part| &part.take).collect();
    let outputs = parts.iter().map(|part| part.payout.clone()).chain(change).collect();
    let witnesses = parts.iter().map(|part| part.take.witness(&part.signature, Covers::OwnPayout));
    Draft::new(&takes, outputs, top_up).finish(witnesses.collect())
}

/// What a child must add for `parent`, which spends `value`, to pay the going rate.
pub(crate) fn child_shortfall(parent: &Transaction, value: Amount, chain: &ChainView) -> Amount {
    let paid_out: Amount = parent.output.iter().map(|output| output.value.to_sat()).sum();
    let (fee, vbytes) = (value.saturating_sub(paid_out), parent.vsize() as u64);
    if chain.fee_rate.saturating_mul(vbytes) <= fee {
        return 0;
    }
    (going_rate(chain) * (vbytes + FRAME_VBYTES + BARE_INPUT_VBYTES + 1)).saturating_sub(fee)
}

/// Spends the anchor of a commitment, split or second stage.
pub(crate) fn child(parent: &Transaction, top_up: TopUp) -> Transaction {
    let anchor_input = input(OutPoint::new(parent.compute_txid(), ANCHOR), 0);
    let tx = transaction(0, vec![anchor_input], Vec::new());
    Draft::with_coin(tx, vec![anchor()], Some(top_up)).finish(vec![Witness::new()])
}

/// A transaction that lacks only its witnesses.
struct Draft<'a> {
    cache: SighashCache<Transaction>,
    spent: Vec<TxOut>,
    coin_key: Option<&'a SignKey>,
}

impl<'a> Draft<'a> {
    fn new(takes: &[&Take], outputs: Vec<TxOut>, top_up: Option<TopUp<'a>>) -> Self {
        let lock_time = takes.iter().map(|take| take.wait.until).max().unwrap_or(0);
        let inputs = takes.iter().map(|take| input(take.outpoint, take.wait.blocks)).collect();
        let spent = takes.iter().map(|take| take.path.output(take.value)).collect();
        Self::with_coin(transaction(lock_time, inputs, outputs), spent, top_up)
    }

    fn with_coin(mut tx: Transaction, mut spent: Vec<TxOut>, top_up: Option<TopUp<'a>>) -> Self {
        if let Some(TopUp { from: FeeCoin { coin: first, .. }, more, amount }) = top_up {
            let (script, mut worth) = (pay_to(&first.key), 0);
            for coin in
                [&Coin { outpoint: first.outpoint, amount: first.amount }].into_iter().chain(more)
            {
                tx.input.push(input(coin.outpoint, 0));
                spent.push(output(coin.amount, script.clone()));
                worth += coin.amount;
            }
            tx.output.push(output(worth - amount, script));
        }
        Self { cache: SighashCache::new(tx), spent, coin_key: top_up.map(|up| up.from.key) }
    }

    fn digest(&mut self, at: usize, take: &Take, covers: Covers) -> [u8; 32] {
        let (script, (taproot_flag, ecdsa_flag)) = (&take.path.script, covers.flags());
        if take.path.control.is_some() {
            let (spent, leaf) = (Prevouts::All(&self.spent), leaf_hash(script));
            let digest =
                self.cache.taproot_script_spend_signature_hash(at, &spent, leaf, taproot_flag);
            digest.expect("the input and its payout exist").to_byte_array()
        } else {
            let value = self.spent[at].value;
            let digest = self.cache.p2wsh_signature_hash(at, script, value, ecdsa_flag);
            digest.expect("the input exists").to_byte_array()
        }
    }

    fn finish(mut self, mut witnesses: Vec<Witness>) -> Transaction {
        while let Some(key) = self.coin_key.filter(|_| witnesses.len() < self.spent.len()) {
            let (at, spent) = (witnesses.len(), Prevouts::All(&self.spent));
            let digest =
                self.cache.taproot_key_spend_signature_hash(at, &spent, TapSighashType::Default);
            let signature =
                key.sign(digest.expect("the coins are the last inputs").to_byte_array());
            witnesses.push(Witness::from_slice(&[signature.0]));
        }
        let mut tx = self.cache.into_transaction();
        tx.input.iter_mut().zip(witnesses).for_each(|(input, witness)| input.witness = witness);
        tx
    }
}
