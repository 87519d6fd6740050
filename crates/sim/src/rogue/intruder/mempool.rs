//! Getting in the way of a relay's transactions, with coins of its own.

use bitcoin::hashes::Hash;
use bitcoin::opcodes::OP_TRUE;
use bitcoin::opcodes::all::OP_DROP;
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::transaction::Version;
use bitcoin::{
    EcdsaSighashType, OutPoint, ScriptBuf, Sequence, TapSighashType, Transaction, TxIn, TxOut,
    Witness, absolute, ecdsa,
};
use tallyfern_chain::{Coin, Rejection};
use tallyfern_channel::tx::recoin;
use tallyfern_simchain::Ledger;
use tallyfern_wire::chain::{OutputStatus, coin_script};
use tallyfern_wire::crypto::{SECP, SignKey, VerifyKey};
use tallyfern_wire::{Amount, Preimage, channel};

const COIN: Amount = 5_000_000;
const COINS: usize = 6;
/// A child with so many outputs is dear to replace, and pays too little for a full block.
const PIN_OUTPUTS: usize = 300;

/// Under a script that takes any one item, and so can show a preimage.
pub(super) struct Coins(Vec<Coin>);

fn script() -> ScriptBuf {
    ScriptBuf::builder().push_opcode(OP_DROP).push_opcode(OP_TRUE).into_script()
}

fn output(amount: Amount) -> TxOut {
    TxOut { value: bitcoin::Amount::from_sat(amount), script_pubkey: script().to_p2wsh() }
}

fn spend(coin: Coin, shown: &[u8], fee: Amount) -> Transaction {
    let input = TxIn {
        previous_output: coin.outpoint,
        sequence: Sequence::ZERO,
        witness: Witness::from_slice(&[shown, script().as_bytes()]),
        ..TxIn::default()
    };
    Transaction {
        version: Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![input],
        output: vec![output(coin.amount.saturating_sub(fee))],
    }
}

/// Spends the parent's anchor too.
fn child(parent: &Transaction, coin: Coin, fee: Amount) -> Option<Transaction> {
    let vout = parent.output.iter().position(|it| it.script_pubkey == ScriptBuf::new_p2a())?;
    let mut child = spend(coin, &[], fee);
    let previous_output = OutPoint::new(parent.compute_txid(), vout as u32);
    child.input.push(TxIn { previous_output, sequence: Sequence::ZERO, ..TxIn::default() });
    Some(child)
}

/// The first input of `tx` beside a coin of its own, signed again. It is valid only if `key` alone
/// had signed it.
fn joined(tx: &Transaction, spent: &TxOut, key: &SignKey, own: Transaction) -> Option<Transaction> {
    let payout = TxOut { value: spent.value, ..tx.output[0].clone() };
    let (input, coin) = (vec![tx.input[0].clone()], output(COIN));
    let mut tx = Transaction { input, output: vec![payout], ..tx.clone() };
    tx.input.extend(own.input);
    tx.output.extend(own.output);
    let (witness, mut digests) = (&tx.input[0].witness, SighashCache::new(&tx));
    let signed = if spent.script_pubkey.is_p2wsh() {
        let (script, all) = (witness.witness_script()?, EcdsaSighashType::All);
        let digest = digests.p2wsh_signature_hash(0, script, spent.value, all).ok()?;
        let secret = key.even_secret();
        ecdsa::Signature::sighash_all(SECP.sign_ecdsa(&digest.into(), &secret)).to_vec()
    } else {
        let leaf = witness.taproot_leaf_script()?.script.tapscript_leaf_hash();
        let (prevouts, all) = (Prevouts::All(&[spent, &coin]), TapSighashType::Default);
        let digest = digests.taproot_script_spend_signature_hash(0, &prevouts, leaf, all).ok()?;
        key.sign(digest.to_byte_array()).0.to_vec()
    };
    let mut stack = witness.to_vec();
    *stack.iter_mut().find(|it| (64..=73).contains(&it.len()))? = signed;
    tx.input[0].witness = Witness::from_slice(&stack);
    Some(tx)
}

/// Spends the parent's first output, which must be a plain coin of `key`'s.
fn payouts_child(parent: &Transaction, key: &SignKey, fee: Amount) -> Option<Transaction> {
    let (outpoint, amount) = (OutPoint::new(parent.compute_txid(), 0), parent.output[0].value);
    let coin = channel::Coin { outpoint, amount: amount.to_sat(), key: key.public() };
    recoin(&coin, key, &[1; PIN_OUTPUTS], 0, fee)
}

/// Offers a package at the least fee that replaces its rivals. Tells whether it got in.
fn replace(
    ledger: &mut Ledger,
    mut fee: Amount,
    make: impl Fn(Amount) -> Option<Vec<Transaction>>,
) -> bool {
    loop {
        match make(fee).map(|package| ledger.submit_package(package)) {
            Some(Err(Rejection::ReplacementTooCheap { required, .. })) if fee < COIN / 4 => {
                fee = required.max(fee + fee / 8)
            }
            result => return matches!(result, Some(Ok(()))),
        }
    }
}

impl Coins {
    pub fn new(ledger: &mut Ledger) -> Self {
        let mut coins = Self(Vec::new());
        (0..COINS).for_each(|_| coins.add(ledger));
        coins
    }

    fn add(&mut self, ledger: &mut Ledger) {
        let outpoint = ledger.fund(script().to_p2wsh(), COIN);
        self.0.extend(outpoint.map(|outpoint| Coin { outpoint, amount: COIN }));
    }

    /// Each is used once, and another takes its place.
    fn take(&mut self, ledger: &mut Ledger) -> Option<Coin> {
        let is_there =
            |it: &Coin| matches!(ledger.output(it.outpoint), OutputStatus::Unspent { .. });
        let coin = self.0.remove(self.0.iter().position(is_there)?);
        self.add(ledger);
        Some(coin)
    }

    /// Pays each key one unit in the next block. Gives another spend of the same coin.
    pub fn give(
        &mut self,
        ledger: &mut Ledger,
        to: &[VerifyKey],
        shown: Preimage,
    ) -> Option<Transaction> {
        let (coin, value) = (self.take(ledger)?, bitcoin::Amount::ONE_SAT);
        let mut gift = spend(coin, &shown.0, 500);
        let scripts = to.iter().filter_map(coin_script);
        gift.output.extend(scripts.map(|script_pubkey| TxOut { value, script_pubkey }));
        ledger.force(gift).ok().map(|()| spend(coin, &[], 500))
    }

    /// Leaves `tx` in the mempool, large and cheap.
    pub fn pin(
        &mut self,
        ledger: &mut Ledger,
        tx: &Transaction,
        signer: (&TxOut, &SignKey),
        fee: Amount,
    ) -> bool {
        let Some(coin) = self.take(ledger) else { return false };
        let padded = |mut tx: Transaction| {
            let share = tx.output[0].value.to_sat() / PIN_OUTPUTS as Amount;
            tx.output = vec![output(share); PIN_OUTPUTS];
            tx
        };
        let once = |ledger: &mut Ledger, package: Option<Vec<_>>| {
            package.is_some_and(|it| ledger.submit_package(it).is_ok())
        };
        once(ledger, child(tx, coin, fee).map(|it| vec![tx.clone(), padded(it)]))
            || once(
                ledger,
                joined(tx, signer.0, signer.1, padded(spend(coin, &[], fee))).map(|it| vec![it]),
            )
            || once(ledger, payouts_child(tx, signer.1, fee).map(|it| vec![tx.clone(), it]))
    }

    /// Replaces the rivals of `tx`, and then as much of its own as it can.
    pub fn cycle(
        &mut self,
        ledger: &mut Ledger,
        tx: &Transaction,
        signer: (&TxOut, &SignKey),
    ) -> bool {
        let Some(coin) = self.take(ledger) else { return false };
        let is_in = replace(ledger, 500, |fee| {
            Some(vec![joined(tx, signer.0, signer.1, spend(coin, &[], fee))?])
        }) || replace(ledger, 500, |fee| Some(vec![tx.clone(), child(tx, coin, fee)?]));
        is_in && replace(ledger, 500, |fee| Some(vec![spend(coin, &[], fee)]))
    }
}
