//! The confirmed transactions, and the shapes of `docs/reference/transactions.md`.

use std::collections::{BTreeMap, HashMap};

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid};

/// Heights here are the chain's own.
#[derive(Default)]
pub struct Blocks {
    txs: BTreeMap<Txid, Confirmed>,
    spenders: HashMap<OutPoint, Txid>,
    /// Those that spend what does not exist, or more than they have.
    pub(crate) invalid: Vec<Txid>,
}

pub(crate) struct Confirmed {
    pub id: Txid,
    pub height: i64,
    pub tx: Transaction,
    pub fee: u64,
}

impl Blocks {
    /// In order of height.
    pub fn add(&mut self, height: u32, txs: Vec<Transaction>) {
        for tx in txs {
            let (id, mut fee) = (tx.compute_txid(), Some(0));
            if !tx.is_coinbase() {
                let coins = tx.input.iter().map(|input| self.unspent(input.previous_output));
                let brought = coins.map(|coin| Some(coin?.value.to_sat())).sum::<Option<u64>>();
                let paid = tx.output.iter().map(|output| output.value.to_sat()).sum();
                fee = brought.and_then(|brought| brought.checked_sub(paid));
                self.spenders.extend(tx.input.iter().map(|input| (input.previous_output, id)));
            }
            self.invalid.extend(fee.is_none().then_some(id));
            self.txs.insert(id, Confirmed { id, height: height.into(), tx, fee: fee.unwrap_or(0) });
        }
    }

    pub(crate) fn all(&self) -> impl Iterator<Item = &Confirmed> {
        self.txs.values()
    }

    pub(crate) fn get(&self, id: Txid) -> Option<&Confirmed> {
        self.txs.get(&id)
    }

    pub(crate) fn unspent(&self, at: OutPoint) -> Option<&TxOut> {
        let output = self.get(at.txid)?.tx.output.get(at.vout as usize);
        output.filter(|_| !self.spenders.contains_key(&at))
    }

    pub(crate) fn spender(&self, at: OutPoint) -> Option<&Confirmed> {
        self.get(*self.spenders.get(&at)?)
    }

    /// Whether a commitment has money past its vault, its anchor and the other side's balance.
    pub(crate) fn has_locks(&self, commitment: Txid) -> bool {
        let outputs = self.get(commitment).into_iter().flat_map(|it| &it.tx.output);
        outputs.skip(3).any(|output| output.value.to_sat() > 0)
    }

    /// The spend of a commitment's vault, if it shows the revocation secret.
    pub(crate) fn penalty(&self, commitment: Txid) -> Option<&Confirmed> {
        let vault = OutPoint::new(commitment, 0);
        let shows_secret = |input: &TxIn| {
            input.previous_output == vault && input.witness.iter().any(|item| item.len() == 32)
        };
        self.spender(vault).filter(|spend| spend.tx.input.iter().any(shows_secret))
    }
}

impl Confirmed {
    /// If it spends a funding: the scripts that pay the host and the guest.
    pub fn channel_sides(&self) -> Option<[ScriptBuf; 2]> {
        let leaf = self.tx.input.first()?.witness.second_to_last()?;
        let [32, .., 0xac] = leaf else { return None };
        let pay_to = |key: &[u8]| ScriptBuf::from_bytes([&[0x51, 32], key].concat());
        (leaf.len() == 68 && leaf[33..35] == [0xad, 32])
            .then(|| [pay_to(&leaf[1..33]), pay_to(&leaf[35..67])])
    }

    /// If it spends a bell and nothing else: the funding beside that bell.
    pub fn summoned_funding(&self) -> Option<OutPoint> {
        let [input] = &self.tx.input[..] else { return None };
        let is_bell = input.witness.second_to_last()?.starts_with(b"\x04bell");
        is_bell.then_some(OutPoint::new(input.previous_output.txid, 0))
    }

    pub fn is_commitment(&self) -> bool {
        self.tx.lock_time.to_consensus_u32() >> 24 == 0x20 && self.channel_sides().is_some()
    }

    /// Whether a commitment is the guest's: output 2 pays the other side.
    pub fn is_by_guest(&self) -> bool {
        let paid = self.tx.output.get(2).map(|output| &output.script_pubkey);
        self.channel_sides().is_some_and(|[host, _]| paid == Some(&host))
    }

    pub fn pays(&self, script: &ScriptBuf) -> u64 {
        let outputs = self.tx.output.iter().filter(|output| output.script_pubkey == *script);
        outputs.map(|output| output.value.to_sat()).sum()
    }

    pub fn outpoints(&self) -> impl Iterator<Item = OutPoint> {
        (0..self.tx.output.len() as u32).map(|vout| OutPoint::new(self.id, vout))
    }
}
