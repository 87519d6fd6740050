//! Bitcoin's rules for one transaction, given the outputs that it spends.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bitcoin::{Transaction, TxOut, Txid, absolute, consensus, relative};
use bitcoinconsensus::{Utxo, VERIFY_ALL_PRE_TAPROOT, VERIFY_TAPROOT};
use tallyfern_chain::Rejection;
use tallyfern_chain::median_time;
use tallyfern_chain::package::check_package_size;
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::{Amount, Height};

use super::records::Output;

/// What the mempool's indexes take for one transaction, roughly.
const ENTRY_OVERHEAD_BYTES: u64 = 700;

/// A transaction with what is worked out from it alone.
#[derive(Clone)]
pub(crate) struct Offer {
    pub tx: Arc<Transaction>,
    pub txid: Txid,
    pub vbytes: u64,
    pub memory_bytes: u64,
}

impl Offer {
    pub fn new(tx: Transaction) -> Self {
        let (txid, vbytes) = (tx.compute_txid(), tx.vsize() as u64);
        let memory_bytes = tx.total_size() as u64 + ENTRY_OVERHEAD_BYTES;
        Self { tx: Arc::new(tx), txid, vbytes, memory_bytes }
    }
}

/// The checks that need no chain. A package may spend each output once.
pub(super) fn check_package(package: &[Transaction]) -> Result<(), Rejection> {
    check_package_size(package)?;
    let mut spent = HashSet::new();
    for tx in package {
        if tx.input.is_empty() || tx.output.is_empty() {
            return Err(Rejection::Empty);
        }
        total(&tx.output)?;
        for outpoint in tx.input.iter().map(|input| input.previous_output) {
            if outpoint.is_null() {
                return Err(Rejection::Coinbase);
            }
            if !spent.insert(outpoint) {
                return Err(Rejection::DuplicateInput(outpoint));
            }
        }
    }
    Ok(())
}

pub(super) fn total<'a>(outs: impl IntoIterator<Item = &'a TxOut>) -> Result<Amount, Rejection> {
    outs.into_iter().try_fold(0, |sum: Amount, out| {
        let sum = sum.checked_add(out.value.to_sat());
        sum.filter(|&sum| sum <= MAX_AMOUNT).ok_or(Rejection::AmountOutOfRange)
    })
}

pub(super) fn fee(tx: &Transaction, spent: &[Output]) -> Result<Amount, Rejection> {
    let (inputs, outputs) = (total(spent.iter().map(|output| &output.out))?, total(&tx.output)?);
    inputs.checked_sub(outputs).ok_or(Rejection::Overspends { inputs, outputs })
}

/// Whether `tx` may be in the block after `tip`: lock time (BIP 113) and sequences (BIP 68).
pub(super) fn check_locks(
    tx: &Transaction,
    spent: &[Output],
    tip: Height,
) -> Result<(), Rejection> {
    let (next_height, now) = (tip + 1, median_time(tip));
    let passed = match tx.lock_time {
        absolute::LockTime::Blocks(height) => height.to_consensus_u32() < next_height,
        absolute::LockTime::Seconds(time) => time.to_consensus_u32() < now,
    };
    if !passed && tx.is_lock_time_enabled() {
        let lock_time = tx.lock_time.to_consensus_u32();
        return Err(Rejection::LockTime { lock_time, next_height });
    }
    // Bitcoin reads the version as unsigned here.
    if tx.version.0.cast_unsigned() < 2 {
        return Ok(());
    }
    for (input, output) in tx.input.iter().zip(spent) {
        let passed = match input.sequence.to_relative_lock_time() {
            None => true,
            Some(relative::LockTime::Blocks(blocks)) => {
                next_height - output.height >= u32::from(blocks.value())
            }
            Some(relative::LockTime::Time(intervals)) => {
                now - median_time(output.height - 1) >= u32::from(intervals.value()) * 512
            }
        };
        if !passed {
            return Err(Rejection::RelativeLock(input.previous_output));
        }
    }
    Ok(())
}

/// One slot for each commitment spent from, so that merging penalties buys no room.
pub(super) fn slots(tx: &Transaction, spent: &[Output]) -> u64 {
    let of_commitments = tx.input.iter().zip(spent).filter(|(_, output)| output.of_commitment);
    let commitments: BTreeSet<_> =
        of_commitments.map(|(input, _)| input.previous_output.txid).collect();
    commitments.len().max(1) as u64
}

/// Without explicit flags and the spent outputs, the library passes any Taproot witness.
pub(super) fn check_scripts(offer: &Offer, spent: &[Output]) -> Result<(), Rejection> {
    let encoded = consensus::serialize(&*offer.tx);
    let utxo = |Output { out, .. }: &Output| Utxo {
        script_pubkey: out.script_pubkey.as_bytes().as_ptr(),
        script_pubkey_len: out.script_pubkey.len() as u32,
        value: out.value.to_sat().cast_signed(),
    };
    let utxos: Vec<_> = spent.iter().map(utxo).collect();
    for (input, Output { out, .. }) in spent.iter().enumerate() {
        let (script, amount) = (out.script_pubkey.as_bytes(), out.value.to_sat());
        let flags = VERIFY_ALL_PRE_TAPROOT | VERIFY_TAPROOT;
        bitcoinconsensus::verify_with_flags(script, amount, &encoded, Some(&utxos), input, flags)
            .map_err(|_| Rejection::Script { txid: offer.txid, input })?;
    }
    Ok(())
}
