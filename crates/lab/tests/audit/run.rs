//! A small honest run, in the contract's keys alone, in which tests plant faults.

use std::path::Path;

use serde_json::{Value, json};
use tallyfern_lab::audit::{Audit, Kind};
use tallyfern_lab::{history, script};

#[derive(Clone)]
pub struct Run {
    pub script: Vec<Value>,
    pub history: Vec<Value>,
}

/// A history line at `s` seconds, with two-second blocks.
pub fn at(s: f64, mut line: Value) -> Value {
    line["t"] = json!((s * 1000.0).round() as i64);
    line["height"] = json!((s / 2.0).floor() as i64);
    line
}

pub fn balance(phone: u32, channel: u64) -> Value {
    let line = json!({"ev": "balance", "phone": phone, "channel": channel,
        "onchain": 0, "chain_fees": 0, "penalty": 0});
    at(400.0, line)
}

fn matches(line: &Value, pattern: &Value) -> bool {
    pattern.as_object().unwrap().iter().all(|(key, value)| line[key] == *value)
}

pub fn text(lines: &[Value]) -> String {
    lines.iter().map(|line| format!("{line}\n")).collect()
}

impl Run {
    /// Phone 0 pays phone 1 (delivered), phone 2 (refunded), and too much (rejected).
    pub fn clean() -> Self {
        let script = vec![
            json!({"world": {"phones": 4, "relays": 2, "phone_balance": 1000, "penalty_window": 50}}),
            json!({"t": 0, "op": "pay", "id": 1, "from": 0, "to": 1, "amount": 100}),
            json!({"t": 0, "op": "pay", "id": 2, "from": 0, "to": 2, "amount": 50, "expiry": 40}),
            json!({"t": 0, "op": "pay", "id": 3, "from": 0, "to": 1, "amount": 5000}),
            json!({"t": 300_000, "op": "end"}),
        ];
        let history = vec![
            at(4.0, json!({"ev": "online", "phone": 0})),
            at(4.1, json!({"ev": "rejected", "id": 3, "reason": "too little money"})),
            at(4.4, json!({"ev": "saved", "id": 1, "expiry": 130, "cutoff": 100, "fee": 2})),
            at(4.5, json!({"ev": "saved", "id": 2, "expiry": 42, "cutoff": 12, "fee": 1})),
            at(6.0, json!({"ev": "offline", "phone": 0})),
            at(10.0, json!({"ev": "online", "phone": 1})),
            at(10.6, json!({"ev": "received", "id": 1, "phone": 1, "amount": 100})),
            at(70.0, json!({"ev": "offline", "phone": 1})),
            at(300.0, json!({"ev": "drain"})),
            at(300.0, json!({"ev": "online", "phone": 0})),
            at(301.0, json!({"ev": "delivered", "id": 1, "decided": 5})),
            at(301.0, json!({"ev": "refunded", "id": 2, "decided": 12})),
            balance(0, 898),
            balance(1, 1100),
            balance(2, 1000),
        ];
        Self { script, history }
    }

    pub fn with(mut self, line: Value) -> Self {
        self.history.push(line);
        self
    }

    pub fn fault(self, s: f64, op: &str, nodes: &[&str]) -> Self {
        self.with(at(s, json!({"ev": "fault", "op": op, "nodes": nodes})))
    }

    pub fn outage(self, nodes: &[&str], from_s: f64, until_s: f64) -> Self {
        self.fault(from_s, "kill", nodes).fault(until_s, "start", nodes)
    }

    pub fn scripted(mut self, line: Value) -> Self {
        self.script.push(line);
        self.script[1..].sort_by_key(|line| line["t"].as_i64());
        self
    }

    fn find(&self, pattern: &Value) -> usize {
        self.history.iter().position(|line| matches(line, pattern)).expect("no such line")
    }

    pub fn without(mut self, pattern: Value) -> Self {
        self.history.remove(self.find(&pattern));
        self
    }

    pub fn repeat(self, pattern: Value) -> Self {
        let line = self.history[self.find(&pattern)].clone();
        self.with(line)
    }

    pub fn edit(mut self, pattern: Value, changes: Value) -> Self {
        let at = self.find(&pattern);
        self.history[at].as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        self
    }

    pub fn save_in(&self, dir: &Path) {
        std::fs::write(dir.join("script.jsonl"), text(&self.script)).unwrap();
        std::fs::write(dir.join("history.jsonl"), text(&self.history)).unwrap();
    }

    pub fn audit(&self) -> Audit {
        let (script, history) = (text(&self.script), text(&self.history));
        let script = script::Reader::new(script.as_bytes()).unwrap();
        Audit::of_history(script, history::Reader::new(history.as_bytes())).unwrap()
    }

    /// The audit finds just these kinds, in whichever order the lines come.
    #[track_caller]
    pub fn finds(&self, kinds: &[Kind]) {
        let audit = self.audit();
        assert_eq!(audit.found.kinds(), kinds, "{audit}");
        let mut reversed = self.clone();
        reversed.history.reverse();
        assert_eq!(reversed.audit().violations() > 0, !kinds.is_empty());
    }
}
