//! The history against the chain, in one pass that keeps only what the history names.

use std::collections::{HashMap, HashSet};

use bitcoin::{OutPoint, Transaction, Txid};
use tallyfern_chain::Block;
use tallyfern_wire::chain::{is_commitment, is_exit};
use tallyfern_wire::{Amount, Height};

use super::record::Record;
use super::{Kind, Violations};
use crate::history::Balance;
use crate::script::RunHeight;

#[derive(Default)]
struct Facts {
    /// In the chain's order.
    commitments: Vec<(Txid, Height)>,
    exits: Vec<Txid>,
    /// What each penalty that the history names spends from, once it is found.
    penalties: HashMap<Txid, Option<Vec<Txid>>>,
    /// The value of each output that a balance names, while it is unspent.
    outputs: HashMap<OutPoint, Option<Amount>>,
}

impl Facts {
    fn read(&mut self, tx: &Transaction, height: Height) {
        let txid = tx.compute_txid();
        if is_commitment(tx) {
            self.commitments.push((txid, height));
        } else if is_exit(tx) {
            self.exits.push(txid);
        }
        if let Some(parents) = self.penalties.get_mut(&txid) {
            *parents = Some(tx.input.iter().map(|input| input.previous_output.txid).collect());
        }
        for input in &tx.input {
            self.outputs.entry(input.previous_output).and_modify(|value| *value = None);
        }
        for (output, vout) in tx.output.iter().zip(0..) {
            let amount = Some(output.value.to_sat());
            self.outputs.entry(OutPoint { txid, vout }).and_modify(|value| *value = amount);
        }
    }
}

pub fn check(
    record: &Record,
    blocks: impl IntoIterator<Item = anyhow::Result<Block>>,
    found: &mut Violations,
) -> anyhow::Result<()> {
    let phones = record.sorted_phones();
    let balances = || phones.iter().filter_map(|(_, phone)| phone.balance.as_deref());
    let mut facts = Facts::default();
    for balance in balances() {
        let named = balance.funding.iter().chain(balance.coins.iter().flatten());
        facts.outputs.extend(named.map(|&outpoint| (outpoint, None)));
    }
    let penalties = record.penalized.values().flatten();
    facts.penalties.extend(penalties.filter_map(|penalty| Some((penalty.txid?, None))));
    for block in blocks {
        let block = block?;
        block.txs.iter().for_each(|tx| facts.read(tx, block.height));
    }
    check_commitments(record, &facts, found);
    check_penalties(record, &facts, found);
    for txid in &facts.exits {
        found.add(Kind::ChainDisagrees, txid, "an exit: a relay has left a summons unanswered");
    }
    balances().for_each(|balance| check_holdings(balance, &mut facts, found));
    Ok(())
}

fn check_commitments(record: &Record, facts: &Facts, found: &mut Violations) {
    let mut unnamed: HashMap<Txid, Height> = facts.commitments.iter().copied().collect();
    let mut lines_without_txid = 0;
    for ((close, _), published) in &record.published {
        let Some(txid) = published.txid else {
            lines_without_txid += 1;
            continue;
        };
        let Some(height) = unnamed.remove(&txid) else {
            found.add(Kind::ChainDisagrees, close, format_args!("no commitment {txid} on chain"));
            continue;
        };
        let real = record.base_height.map(|base| RunHeight::from(height) - RunHeight::from(base));
        if let Some(real) = real.filter(|&real| real != published.at.height) {
            let cause = format_args!("published at {real}, not at {}", published.at.height);
            found.add(Kind::ChainDisagrees, close, cause);
        }
    }
    if lines_without_txid == 0 {
        for (txid, _) in facts.commitments.iter().filter(|(txid, _)| unnamed.contains_key(txid)) {
            found.add(Kind::ChainDisagrees, txid, "a commitment with no `published` line");
        }
    } else if lines_without_txid != unnamed.len() {
        let cause = format_args!("{} commitments for {lines_without_txid} lines", unnamed.len());
        found.add(Kind::ChainDisagrees, "`published` with no txid", cause);
    }
}

fn check_penalties(record: &Record, facts: &Facts, found: &mut Violations) {
    for (close, penalties) in &record.penalized {
        let commitments: HashSet<_> = record.commitments(close).filter_map(|c| c.txid).collect();
        let punishes = |parents: &Vec<Txid>| {
            commitments.is_empty() || parents.iter().any(|parent| commitments.contains(parent))
        };
        // After a reorg another wrapping of the penalty may be the one that stayed.
        let txids: Vec<_> = penalties.iter().filter_map(|penalty| penalty.txid).collect();
        if let Some(txid) = txids.last()
            && !txids.iter().any(|txid| facts.penalties[txid].as_ref().is_some_and(punishes))
        {
            let cause = format_args!("no penalty {txid} spends from its commitment on chain");
            found.add(Kind::ChainDisagrees, close, cause);
        }
    }
}

/// Each output is taken as it is counted, so that no two balances rest on the same one.
fn check_holdings(balance: &Balance, facts: &mut Facts, found: &mut Violations) {
    let name = format_args!("phone {}", balance.phone);
    let mut take = |outpoint: OutPoint| facts.outputs.remove(&outpoint).flatten();
    if let Some(funding) = balance.funding.filter(|_| balance.channel > 0)
        && take(funding).is_none_or(|capacity| capacity < balance.channel)
    {
        let channel = balance.channel;
        let cause = format_args!("funding {funding} is not its own unspent {channel} or more");
        found.add(Kind::ChainDisagrees, name, cause);
    }
    let Some(coins) = &balance.coins else { return };
    let mut total = 0;
    for &coin in coins {
        let Some(amount) = take(coin) else {
            let cause = format_args!("coin {coin} is missing, spent or counted twice");
            return found.add(Kind::ChainDisagrees, name, cause);
        };
        total += u128::from(amount);
    }
    if total != u128::from(balance.onchain) {
        let cause = format_args!("its coins are worth {total}, not {}", balance.onchain);
        found.add(Kind::ChainDisagrees, name, cause);
    }
}
