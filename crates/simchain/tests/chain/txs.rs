//! Transactions for tests.

use bitcoin::hashes::Hash;
use bitcoin::opcodes::OP_TRUE;
use bitcoin::opcodes::all::{OP_CHECKSIG, OP_CHECKSIGVERIFY};
use bitcoin::sighash::{Prevouts, SighashCache};
use bitcoin::taproot::{LeafVersion, TaprootBuilder};
use bitcoin::{
    OutPoint, ScriptBuf, Sequence, TapSighashType, Transaction, TxIn, TxOut, Txid, Witness,
    absolute, transaction,
};
use tallyfern_chain::{Coin, Rejection};
use tallyfern_simchain::{Ledger, Params};
use tallyfern_wire::Amount;
use tallyfern_wire::chain::coin_script;
use tallyfern_wire::crypto::{SECP, Secret, SignKey};

pub const COIN: Amount = 1_000_000;

pub fn key(seed: u8) -> SignKey {
    Secret([seed; 32]).coin_key()
}

pub fn pay(script_pubkey: ScriptBuf, amount: Amount) -> TxOut {
    TxOut { value: bitcoin::Amount::from_sat(amount), script_pubkey }
}

fn always_true() -> ScriptBuf {
    ScriptBuf::builder().push_opcode(OP_TRUE).into_script()
}

/// A script that needs no signature, so a test can change a transaction freely.
pub fn anyone() -> ScriptBuf {
    always_true().to_p2wsh()
}

pub fn ledger_with_slots(block_txs: u32) -> Ledger {
    Ledger::new(Params { block_txs, ..Params::default() })
}

/// Confirmed coins of [`COIN`] that anyone can spend.
pub fn coins<const N: usize>(ledger: &mut Ledger) -> [Coin; N] {
    let coins =
        [(); N].map(|()| Coin { outpoint: ledger.fund(anyone(), COIN).unwrap(), amount: COIN });
    ledger.mine(1);
    coins
}

/// Spends [`anyone`]'s coins into one such coin.
pub fn spend(coins: &[Coin], fee: Amount) -> Transaction {
    let input = |coin: &Coin| TxIn {
        previous_output: coin.outpoint,
        sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
        witness: Witness::from_slice(&[always_true()]),
        ..TxIn::default()
    };
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: coins.iter().map(input).collect(),
        output: vec![pay(anyone(), coins.iter().map(|coin| coin.amount).sum::<Amount>() - fee)],
    }
}

pub fn output(tx: &Transaction, vout: u32) -> Coin {
    let amount = tx.output[vout as usize].value.to_sat();
    Coin { outpoint: OutPoint::new(tx.compute_txid(), vout), amount }
}

pub fn outputs(tx: &Transaction) -> Vec<Coin> {
    let txid = tx.compute_txid();
    let coin = |(vout, out): (u32, &TxOut)| Coin {
        outpoint: OutPoint::new(txid, vout),
        amount: out.value.to_sat(),
    };
    (0..).zip(&tx.output).map(coin).collect()
}

pub fn fan_out(coins: &[Coin], outputs: usize, fee: Amount) -> Transaction {
    let mut tx = spend(coins, fee);
    tx.output = vec![pay(anyone(), tx.output[0].value.to_sat() / outputs as Amount); outputs];
    tx
}

/// Offers `make(fee)` at the least fee that replaces its rivals.
pub fn replace(ledger: &mut Ledger, make: impl Fn(Amount) -> Transaction) -> Transaction {
    let mut fee = 500;
    while let Err(Rejection::ReplacementTooCheap { required, .. }) = ledger.submit(make(fee)) {
        fee = required;
    }
    make(fee)
}

/// Two parents that pay the least and take a slot for each commitment, and 1,001 descendants of
/// both that pay more than any node bids.
pub fn jam(commitments: &[Transaction]) -> Vec<Transaction> {
    const RATE: Amount = 1100;
    let half = |vout| Vec::from_iter(commitments.iter().map(|tx| output(tx, vout)));
    let parents = [0, 1].map(|vout| spend(&half(vout), 50_000));
    let joint = fan_out(&parents.each_ref().map(|tx| output(tx, 0)), 1000, RATE * 130_000);
    let children = outputs(&joint).into_iter().map(|coin| spend(&[coin], RATE * 100));
    parents.into_iter().chain([joint]).chain(children).collect()
}

pub fn child(parent: &Transaction, fee: Amount) -> Transaction {
    spend(&[output(parent, 0)], fee)
}

/// Signs the one input of `tx`, which spends a plain coin of `amount`.
pub fn sign(mut tx: Transaction, owner: &SignKey, amount: Amount) -> Transaction {
    let spent = [pay(coin_script(&owner.public()).unwrap(), amount)];
    let sighash = SighashCache::new(&tx).taproot_key_spend_signature_hash(
        0,
        &Prevouts::All(&spent),
        TapSighashType::Default,
    );
    tx.input[0].witness = Witness::from_slice(&[owner.sign(sighash.unwrap().to_byte_array()).0]);
    tx
}

/// A 2-of-2 Taproot leaf.
pub struct Funding {
    pub script: ScriptBuf,
    leaf: ScriptBuf,
    control_block: Vec<u8>,
    keys: [SignKey; 2],
}

impl Funding {
    pub fn new(seed: u8) -> Self {
        let keys = [key(seed), key(seed + 1)];
        let [first, second] = keys.each_ref().map(|key| key.public().0);
        let leaf = ScriptBuf::builder().push_slice(first).push_opcode(OP_CHECKSIGVERIFY);
        let leaf = leaf.push_slice(second).push_opcode(OP_CHECKSIG).into_script();
        let tree = TaprootBuilder::new().add_leaf(0, leaf.clone()).unwrap();
        let tree = tree.finalize(&SECP, key(0).public().point().unwrap()).unwrap();
        let control_block = tree.control_block(&(leaf.clone(), LeafVersion::TapScript)).unwrap();
        let script = ScriptBuf::new_p2tr_tweaked(tree.output_key());
        Self { script, leaf, control_block: control_block.serialize(), keys }
    }

    /// Pays half of `coin`, less `fee`, to each of two outputs with `script`.
    pub fn commitment(&self, coin: Coin, script: ScriptBuf, fee: Amount) -> Transaction {
        let mut tx = spend(&[coin], 0);
        tx.lock_time = absolute::LockTime::from_consensus(0x20ff_ffff);
        tx.input[0].sequence = Sequence(0x80ab_cdef);
        tx.output = vec![pay(script, (coin.amount - fee) / 2); 2];
        let spent = [pay(self.script.clone(), coin.amount)];
        let sighash = SighashCache::new(&tx).taproot_script_spend_signature_hash(
            0,
            &Prevouts::All(&spent),
            self.leaf.tapscript_leaf_hash(),
            TapSighashType::Default,
        );
        let sighash = sighash.unwrap().to_byte_array();
        let [first, second] = self.keys.each_ref().map(|key| key.sign(sighash).0);
        let stack = [&second[..], &first, self.leaf.as_bytes(), &self.control_block];
        tx.input[0].witness = Witness::from_slice(&stack);
        tx
    }
}

/// Confirmed, each with two outputs that anyone can spend.
pub fn commitments(ledger: &mut Ledger, count: usize) -> Vec<Transaction> {
    let funding = Funding::new(1);
    let mut make = || {
        let outpoint = ledger.fund(funding.script.clone(), COIN).unwrap();
        let commitment = funding.commitment(Coin { outpoint, amount: COIN }, anyone(), 1000);
        ledger.submit(commitment.clone()).unwrap();
        commitment
    };
    let commitments = Vec::from_iter((0..count).map(|_| make()));
    ledger.mine(1);
    commitments
}

pub fn txids<'a>(txs: impl IntoIterator<Item = &'a Transaction>) -> Vec<Txid> {
    txs.into_iter().map(Transaction::compute_txid).collect()
}

/// Mines a block and lists it, the faucet's transactions aside.
pub fn mined(ledger: &mut Ledger) -> Vec<Txid> {
    let height = ledger.mine(1).height;
    txids(ledger.block(height).unwrap().txs.iter().filter(|tx| !tx.is_coinbase()))
}
