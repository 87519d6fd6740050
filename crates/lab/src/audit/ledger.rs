//! What is unspent at the end, and the run's own transactions. The set-up's are not kept, as it
//! funds millions of channels.

use std::collections::HashMap;

use bitcoin::{OutPoint, Script, ScriptBuf, Transaction, TxIn, Txid};
use tallyfern_chain::Block;
use tallyfern_wire::chain::{coin_script, funding_leaf, is_commitment};
use tallyfern_wire::crypto::VerifyKey;
use tallyfern_wire::{Amount, Height};

#[derive(Default)]
pub struct Ledger {
    unspent: HashMap<OutPoint, Amount>,
    /// In the chain's order.
    kept: Vec<Confirmed>,
    places: HashMap<Txid, usize>,
    spenders: HashMap<OutPoint, usize>,
    /// Those that spend what is not there, or more than they have.
    pub invalid: Vec<Txid>,
}

pub struct Confirmed {
    pub txid: Txid,
    pub height: Height,
    pub tx: Transaction,
    pub fee: Amount,
}

impl Ledger {
    pub fn read(
        blocks: impl IntoIterator<Item = anyhow::Result<Block>>,
        base_height: Height,
    ) -> anyhow::Result<Self> {
        let mut ledger = Self::default();
        for block in blocks {
            let Block { height, txs, .. } = block?;
            for tx in txs {
                let txid = tx.compute_txid();
                let fee = ledger.move_money(txid, &tx);
                ledger.invalid.extend(fee.is_none().then_some(txid));
                if height > base_height || is_commitment(&tx) {
                    ledger.keep(Confirmed { txid, height, tx, fee: fee.unwrap_or(0) });
                }
            }
        }
        Ok(ledger)
    }

    /// Gives its fee.
    fn move_money(&mut self, txid: Txid, tx: &Transaction) -> Option<Amount> {
        let coins = Vec::from_iter(tx.input.iter().map(|it| self.take(it.previous_output)));
        let values = tx.output.iter().map(|it| it.value.to_sat());
        self.unspent.extend((0..).map(|vout| OutPoint { txid, vout }).zip(values.clone()));
        if tx.is_coinbase() {
            return Some(0);
        }
        coins.into_iter().sum::<Option<Amount>>()?.checked_sub(values.sum())
    }

    fn keep(&mut self, confirmed: Confirmed) {
        let place = self.kept.len();
        self.spenders.extend(confirmed.spent().map(|outpoint| (outpoint, place)));
        self.places.insert(confirmed.txid, place);
        self.kept.push(confirmed);
    }

    pub fn all(&self) -> impl Iterator<Item = &Confirmed> {
        self.kept.iter()
    }

    pub fn get(&self, txid: Txid) -> Option<&Confirmed> {
        Some(&self.kept[*self.places.get(&txid)?])
    }

    pub fn spender(&self, outpoint: OutPoint) -> Option<&Confirmed> {
        Some(&self.kept[*self.spenders.get(&outpoint)?])
    }

    pub fn unspent(&self, outpoint: OutPoint) -> Option<Amount> {
        self.unspent.get(&outpoint).copied()
    }

    pub fn take(&mut self, outpoint: OutPoint) -> Option<Amount> {
        self.unspent.remove(&outpoint)
    }

    /// The spend of a commitment's vault, if it shows a revocation secret.
    pub fn penalty(&self, commitment: Txid) -> Option<&Confirmed> {
        let vault = OutPoint::new(commitment, 0);
        let shows_secret = |input: &TxIn| {
            input.previous_output == vault && input.witness.iter().any(|item| item.len() == 32)
        };
        self.spender(vault).filter(|spend| spend.tx.input.iter().any(shows_secret))
    }
}

/// The scripts that pay each side of a commitment.
pub struct Sides {
    pub publisher: ScriptBuf,
    pub other: ScriptBuf,
    pub is_by_guest: bool,
}

impl Confirmed {
    pub fn spent(&self) -> impl Iterator<Item = OutPoint> {
        self.tx.input.iter().map(|input| input.previous_output)
    }

    pub fn outpoints(&self) -> impl Iterator<Item = OutPoint> {
        (0..).zip(&self.tx.output).map(|(vout, _)| OutPoint::new(self.txid, vout))
    }

    pub fn pays(&self, script: &Script) -> Amount {
        let outputs = self.tx.output.iter().filter(|output| *output.script_pubkey == *script);
        outputs.map(|output| output.value.to_sat()).sum()
    }

    /// Of a commitment. Its third output pays the side that did not publish it.
    pub fn sides(&self) -> Option<Sides> {
        let leaf = self.tx.input.iter().find_map(funding_leaf)?.as_bytes();
        let script_at = |at: usize| coin_script(&VerifyKey(*leaf[at..].first_chunk()?));
        let (host, guest) = (script_at(1)?, script_at(35)?);
        let is_by_guest = self.tx.output.get(2).is_some_and(|it| it.script_pubkey == host);
        let (publisher, other) = if is_by_guest { (guest, host) } else { (host, guest) };
        Some(Sides { publisher, other, is_by_guest })
    }
}
