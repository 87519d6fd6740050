//! A small, sound record to plant faults in.
//!
//! Phone 0 pays phone 1 (payment 1) and phone 2, who sleeps past the cutoff (payment 2). The relay
//! breaches phone 3's channel. A block takes a second.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness};
use serde_json::{Value, json};
use tallyfern_check::{Blocks, Record, Verdict, check};

pub const RELAY: u8 = 1;
pub const VICTIM: u8 = 2;
const BASE_HEIGHT: u32 = 10;

pub struct Sample {
    pub script: Vec<Value>,
    pub history: Vec<Value>,
    /// With heights of the run.
    pub chain: Vec<(u32, Transaction)>,
}

/// How the revoked commitment of height 10 has its vault spent.
pub struct VaultSpend {
    pub height: u32,
    pub with_secret: bool,
    pub to: u8,
}

pub const PENALTY: VaultSpend = VaultSpend { height: 12, with_secret: true, to: VICTIM };

pub fn tx(input: OutPoint, witness: &[&[u8]], outputs: &[(u8, u64)]) -> Transaction {
    let output = |&(key, amount): &(u8, u64)| TxOut {
        value: Amount::from_sat(amount),
        script_pubkey: ScriptBuf::from_bytes([&[0x51, 32][..], &[key; 32]].concat()),
    };
    let witness = Witness::from_slice(witness);
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn { previous_output: input, witness, ..TxIn::default() }],
        output: outputs.iter().map(output).collect(),
    }
}

impl Sample {
    pub fn new(spend: &VaultSpend) -> Self {
        let fundings = tx(OutPoint::null(), &[], &[(9, 2_100_000); 4]);
        let funding = |phone| OutPoint::new(fundings.compute_txid(), phone);
        let leaf = [&[32][..], &[RELAY; 32], &[0xad, 32], &[VICTIM; 32], &[0xac]].concat();
        let outputs = [(8, 999_000), (7, 0), (VICTIM, 1_000_000), (8, 14_000)];
        let mut commitment = tx(funding(3), &[&leaf, &[0; 33]], &outputs);
        commitment.lock_time = LockTime::from_consensus(0x2000_0001);
        let at = |vout| OutPoint::new(commitment.compute_txid(), vout);
        let secret: &[u8] = if spend.with_secret { &[5; 32] } else { &[] };
        let taking = tx(at(0), &[secret], &[(spend.to, 998_000)]);
        let won = (spend.to == VICTIM).then(|| OutPoint::new(taking.compute_txid(), 0));
        let (prize, coins) = (won.map_or(0, |_| 998_000), [at(2)].into_iter().chain(won));

        let open = |phone, channel| {
            json!({"t": 200_000, "ev": "balance", "phone": phone, "channel": channel,
                "onchain": 0, "chain_fees": 0, "penalty": 0, "funding": funding(phone)})
        };
        let mut history = events();
        history.extend([
            json!({"t": 10_000, "ev": "published", "phone": 3, "by": "relay", "state": 1,
                "revoked": true, "txid": at(0).txid}),
            open(0, 999_498),
            open(1, 1_000_500),
            json!({"t": 200_000, "ev": "balance", "phone": 3, "channel": 0, "chain_fees": 0,
                "onchain": 1_000_000 + prize, "penalty": prize, "coins": coins.collect::<Vec<_>>()}),
        ]);
        let chain = vec![(0, fundings), (10, commitment), (spend.height, taking)];
        Self { script: script(), history, chain }
    }

    /// The first line of that kind.
    pub fn line(&mut self, ev: &str) -> &mut Value {
        self.history.iter_mut().find(|line| line["ev"] == ev).unwrap()
    }

    pub fn remove(&mut self, ev: &str) {
        self.history.retain(|line| line["ev"] != ev);
    }

    pub fn repeat(&mut self, ev: &str, t: i64) {
        let mut line = self.line(ev).clone();
        line["t"] = t.into();
        self.history.push(line);
    }

    pub fn balance(&mut self, phone: u32) -> &mut Value {
        let is_its = |line: &&mut Value| line["ev"] == "balance" && line["phone"] == phone;
        self.history.iter_mut().find(is_its).unwrap()
    }

    pub fn fault(&mut self, t: i64, op: &str, nodes: &[&str]) {
        self.history.push(json!({"t": t, "ev": "fault", "op": op, "nodes": nodes}));
    }

    pub fn verdict(&self) -> Verdict {
        let ticks = (0..=200).map(|second| json!({"t": second * 1000, "ev": "tick"}));
        let dated = self.history.iter().cloned().chain(ticks).map(|mut line| {
            line["height"] = (line["t"].as_i64().unwrap() / 1000).into();
            format!("{line}\n")
        });
        let script: String = self.script.iter().map(|line| format!("{line}\r\n")).collect();
        let record = Record::read(script.as_bytes(), dated.collect::<String>().as_bytes());
        let mut blocks = Blocks::default();
        for (height, tx) in &self.chain {
            blocks.add(BASE_HEIGHT + height, vec![tx.clone()]);
        }
        check(&record.unwrap(), &blocks)
    }
}

fn script() -> Vec<Value> {
    vec![
        json!({"world": {"phones": 4, "relays": 2, "towers": 3, "penalty_window": 50}}),
        json!({"t": 0, "op": "wake", "phone": 0}),
        json!({"t": 1000, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 500}),
        json!({"t": 1000, "op": "pay", "id": 2, "from": 0, "to": 2, "amount": 700}),
        json!({"t": 5000, "op": "wake", "phone": 1}),
        json!({"t": 9000, "op": "breach", "relay": 1, "channels": 1}),
        json!({"t": 90_000, "op": "sleep", "phone": 1}),
        json!({"t": 150_000, "op": "end"}),
    ]
}

fn events() -> Vec<Value> {
    vec![
        json!({"t": 0, "ev": "start", "base_height": BASE_HEIGHT}),
        json!({"t": 0, "ev": "online", "phone": 0}),
        json!({"t": 1100, "ev": "saved", "id": 1, "expiry": 130, "cutoff": 100, "fee": 2}),
        json!({"t": 1100, "ev": "saved", "id": 2, "expiry": 50, "cutoff": 20, "fee": 2}),
        json!({"t": 2000, "ev": "tower_ack", "phone": 3, "state": 1, "tower": 0}),
        json!({"t": 5001, "ev": "online", "phone": 1}),
        json!({"t": 5500, "ev": "received", "id": 1, "phone": 1, "amount": 500}),
        json!({"t": 6000, "ev": "delivered", "id": 1, "decided": 5}),
        json!({"t": 22_000, "ev": "refunded", "id": 2, "decided": 21}),
        json!({"t": 90_000, "ev": "offline", "phone": 1}),
        json!({"t": 150_000, "ev": "drain"}),
    ]
}
