//! Histories that the chain contradicts.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness};
use serde_json::json;
use tallyfern_chain::{Block, ChainClient, ChainControl, Cursor};
use tallyfern_lab::audit::{CHAIN_DIR, Kind, audit};
use tallyfern_simchain::{Config, Server};
use tallyfern_wire::crypto::VerifyKey;

use crate::closes::breached;
use crate::run::{Run, at};

const BASE_HEIGHT: u32 = 7;

fn spend(previous_output: OutPoint, values: &[u64]) -> Transaction {
    let output = |&value| TxOut { value: Amount::from_sat(value), script_pubkey: ScriptBuf::new() };
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn { previous_output, ..TxIn::default() }],
        output: values.iter().map(output).collect(),
    }
}

/// Shaped like a commitment, though it is not signed.
fn commit(funding: OutPoint) -> Transaction {
    let mut tx = spend(funding, &[1950]);
    let leaf = [&[32][..], &[1; 32], &[0xad, 32], &[2; 32], &[0xac]].concat();
    tx.lock_time = LockTime::from_consensus(0x2000_0001);
    tx.input[0].sequence = Sequence(0x8000_0001);
    tx.input[0].witness = Witness::from_slice(&[vec![0; 64], vec![0; 64], leaf, vec![0xc0; 33]]);
    tx
}

fn output(tx: &Transaction, vout: u32) -> OutPoint {
    OutPoint { txid: tx.compute_txid(), vout }
}

struct Chain {
    fundings: Transaction,
    commitment: Transaction,
    penalty: Transaction,
    later: Vec<Transaction>,
}

impl Chain {
    fn new() -> Self {
        let fundings = spend(OutPoint::null(), &[2000; 4]);
        let commitment = commit(output(&fundings, 1));
        let penalty = spend(output(&commitment, 0), &[1900]);
        Self { fundings, commitment, penalty, later: Vec::new() }
    }

    fn then(mut self, tx: impl FnOnce(&Self) -> Transaction) -> Self {
        self.later.push(tx(&self));
        self
    }

    /// The history with every key that names something on chain.
    fn history(&self) -> Run {
        let phone = |phone| json!({"ev": "balance", "phone": phone});
        breached()
            .with(at(0.0, json!({"ev": "start", "base_height": BASE_HEIGHT})))
            .edit(json!({"ev": "published"}), json!({"txid": self.commitment.compute_txid()}))
            .edit(json!({"ev": "penalized"}), json!({"txid": self.penalty.compute_txid()}))
            .edit(phone(0), json!({"funding": output(&self.fundings, 0), "coins": []}))
            .edit(phone(1), json!({"coins": [output(&self.penalty, 0)]}))
            .edit(phone(2), json!({"funding": output(&self.fundings, 2)}))
    }

    #[track_caller]
    fn objects(&self, run: &Run, cause: Option<&str>) {
        let hash = Cursor::genesis().hash;
        let block = |height, txs| Ok(Block { height, hash, parent: hash, time: 0, txs });
        let blocks = [
            block(1, vec![self.fundings.clone()]),
            block(BASE_HEIGHT + 50, vec![self.commitment.clone()]),
            block(BASE_HEIGHT + 51, vec![self.penalty.clone()]),
            block(BASE_HEIGHT + 52, self.later.clone()),
        ];
        let audit = run.audit().with_chain(blocks).unwrap();
        assert_eq!(audit.found.kinds(), Vec::from_iter(cause.map(|_| Kind::ChainDisagrees)));
        assert!(audit.to_string().contains(cause.unwrap_or("clean")), "{audit}");
    }
}

#[test]
fn a_true_history_passes_with_or_without_the_added_keys() {
    let chain = Chain::new();
    chain.objects(&chain.history(), None);
    chain.objects(&breached(), None);
}

#[test]
fn every_commitment_on_chain_is_in_the_history() {
    let chain = Chain::new().then(|chain| commit(output(&chain.fundings, 3)));
    chain.objects(&chain.history(), Some("no `published` line"));
    chain.objects(&breached(), Some("2 commitments for 1 lines"));
}

#[test]
fn no_relay_loses_a_channel_to_an_exit() {
    let chain = Chain::new().then(|chain| {
        let mut exit =
            Transaction { lock_time: LockTime::ZERO, ..commit(output(&chain.fundings, 3)) };
        let witness = Witness::from_slice(&[&b"\x04bell"[..], &[0xc0; 33]]);
        exit.input.push(TxIn { witness, ..TxIn::default() });
        exit
    });
    chain.objects(&chain.history(), Some("left a summons unanswered"));
}

#[test]
fn published_and_penalized_lines_name_real_transactions() {
    let chain = Chain::new();
    let other = || json!({"txid": chain.fundings.compute_txid()});
    let edit = |ev, changes| chain.history().edit(json!({"ev": ev}), changes);
    chain.objects(&edit("published", other()), Some("no commitment"));
    chain.objects(&edit("published", json!({"height": 51})), Some("published at 50"));
    chain.objects(&edit("penalized", other()), Some("no penalty"));
}

#[test]
fn a_channel_balance_rests_on_its_own_unspent_funding() {
    let chain = Chain::new().then(|chain| spend(output(&chain.fundings, 2), &[1]));
    chain.objects(&chain.history(), Some("phone 2: funding"));
    let chain = Chain::new();
    let shared = json!({"funding": output(&chain.fundings, 0)});
    let run = chain.history().edit(json!({"ev": "balance", "phone": 2}), shared);
    chain.objects(&run, Some("phone 2: funding"));
}

#[test]
fn coins_are_unspent_and_add_up() {
    let chain = Chain::new().then(|chain| spend(output(&chain.penalty, 0), &[1]));
    chain.objects(&chain.history(), Some("missing, spent or counted twice"));
    let chain = Chain::new();
    let more = json!({"onchain": 1901, "penalty": 901});
    let run = chain.history().edit(json!({"ev": "balance", "phone": 1}), more);
    chain.objects(&run, Some("worth 1900, not 1901"));
}

#[tokio::test]
async fn a_folder_is_audited_against_its_chains_own_files() {
    let dir = tempfile::tempdir().unwrap();
    let config = Config::new("127.0.0.1:0", dir.path().join(CHAIN_DIR));
    let control = Some("127.0.0.1:0".into());
    let server = Server::start(Config { control, ..config }).await.unwrap();
    let key = VerifyKey(bitcoin::secp256k1::constants::GENERATOR_X);
    let client = ChainClient::new(server.address().to_string());
    let coin = client.faucet(vec![(key, 1000)]).await.unwrap()[0].outpoint;
    ChainControl::new(server.control_address().unwrap().to_string()).mine(1).await.unwrap();
    server.stop().await;

    for (onchain, violations) in [(1000, 0), (999, 1)] {
        let holdings = json!({"channel": 1000 - onchain, "onchain": onchain, "coins": [coin]});
        Run::clean().edit(json!({"ev": "balance", "phone": 2}), holdings).save_in(dir.path());
        let audit = audit(dir.path()).unwrap();
        assert_eq!((audit.chain_checked, audit.violations()), (true, violations), "{audit}");
    }
}
