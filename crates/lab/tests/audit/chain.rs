//! Histories that the chain contradicts.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness};
use serde_json::json;
use tallyfern_chain::{Block, ChainClient, ChainControl, Cursor};
use tallyfern_lab::audit::{Audit, CHAIN_DIR, Kind, audit};
use tallyfern_simchain::{Config, Server};
use tallyfern_wire::crypto::VerifyKey;

use crate::closes::breached;
use crate::run::{Run, at, balance};

const BASE_HEIGHT: u32 = 7;

const RELAY: u8 = 1;
const PHONE: u8 = 2;
const STRANGER: u8 = 9;
const VAULT: u64 = 50_000;

/// Each output has its key's byte, and its value.
fn spend(previous_output: OutPoint, values: &[(u8, u64)]) -> Transaction {
    let output = |&(key, value)| TxOut {
        value: Amount::from_sat(value),
        script_pubkey: ScriptBuf::from_bytes([&[0x51, 32][..], &[key; 32]].concat()),
    };
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::ZERO,
        input: vec![TxIn { previous_output, ..TxIn::default() }],
        output: values.iter().map(output).collect(),
    }
}

/// Shaped like a relay's commitment, though it is not signed: a vault, an anchor, the phone's
/// balance and a lock.
fn commit(funding: OutPoint) -> Transaction {
    let mut tx =
        spend(funding, &[(STRANGER, VAULT), (STRANGER, 0), (PHONE, 1900), (STRANGER, 14_000)]);
    let leaf = [&[32][..], &[RELAY; 32], &[0xad, 32], &[PHONE; 32], &[0xac]].concat();
    tx.lock_time = LockTime::from_consensus(0x2000_0001);
    tx.input[0].sequence = Sequence(0x8000_0001);
    tx.input[0].witness = Witness::from_slice(&[vec![0; 64], vec![0; 64], leaf, vec![0xc0; 33]]);
    tx
}

fn penalty(commitment: &Transaction, secret: &[u8], paid: (u8, u64)) -> Transaction {
    let mut tx = spend(output(commitment, 0), &[paid]);
    tx.input[0].witness = Witness::from_slice(&[secret]);
    tx
}

fn ring(bell: OutPoint) -> Transaction {
    let mut tx = spend(bell, &[(STRANGER, 50)]);
    tx.input[0].witness = Witness::from_slice(&[&b"\x04bell"[..], &[0xc0; 33]]);
    tx
}

fn output(tx: &Transaction, vout: u32) -> OutPoint {
    OutPoint { txid: tx.compute_txid(), vout }
}

struct Chain {
    fundings: Transaction,
    commitment: Transaction,
    penalty: Transaction,
    /// From the commitment's block.
    penalty_blocks: u32,
    later: Vec<Transaction>,
}

impl Chain {
    fn new() -> Self {
        let fundings = spend(OutPoint::null(), &[(STRANGER, 66_000); 4]);
        let commitment = commit(output(&fundings, 1));
        let penalty = penalty(&commitment, &[5; 32], (PHONE, VAULT - 12_000));
        Self { fundings, commitment, penalty, penalty_blocks: 1, later: Vec::new() }
    }

    fn with_penalty(secret: &[u8], paid: (u8, u64)) -> Self {
        let chain = Self::new();
        Self { penalty: penalty(&chain.commitment, secret, paid), ..chain }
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
            .edit(phone(1), json!({"coins": [output(&self.commitment, 2)]}))
            .edit(phone(2), json!({"funding": output(&self.fundings, 2)}))
    }

    #[track_caller]
    fn objects(&self, run: &Run, cause: Option<&str>) {
        let audit = self.audit(run);
        assert_eq!(audit.found.kinds(), Vec::from_iter(cause.map(|_| Kind::ChainDisagrees)));
        assert!(audit.to_string().contains(cause.unwrap_or("clean")), "{audit}");
    }

    #[track_caller]
    fn finds(&self, run: &Run, kinds: &[Kind]) {
        let audit = self.audit(run);
        assert_eq!(audit.found.kinds(), kinds, "{audit}");
    }

    #[track_caller]
    fn shows(&self, kinds: &[Kind]) {
        self.finds(&self.history(), kinds);
    }

    fn audit(&self, run: &Run) -> Audit {
        let hash = Cursor::genesis().hash;
        let block = |height, txs| Ok(Block { height, hash, parent: hash, time: 0, txs });
        let blocks = [
            block(1, vec![self.fundings.clone()]),
            block(BASE_HEIGHT + 50, vec![self.commitment.clone()]),
            block(BASE_HEIGHT + 50 + self.penalty_blocks, vec![self.penalty.clone()]),
            block(BASE_HEIGHT + 51 + self.penalty_blocks, self.later.clone()),
        ];
        run.audit().with_chain(blocks).unwrap()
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
        exit.input.extend(ring(output(&chain.penalty, 0)).input);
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
    let chain = Chain::new().then(|chain| spend(output(&chain.fundings, 2), &[(STRANGER, 1)]));
    chain.objects(&chain.history(), Some("phone 2: funding"));
    let chain = Chain::new();
    let shared = json!({"funding": output(&chain.fundings, 0)});
    let run = chain.history().edit(json!({"ev": "balance", "phone": 2}), shared);
    chain.objects(&run, Some("phone 2: funding"));
}

#[test]
fn coins_are_unspent_and_add_up() {
    let chain = Chain::new().then(|chain| spend(output(&chain.commitment, 2), &[(STRANGER, 1)]));
    chain.objects(&chain.history(), Some("missing, spent or counted twice"));
    let chain = Chain::new();
    let more = json!({"onchain": 1901, "penalty": 901});
    let run = chain.history().edit(json!({"ev": "balance", "phone": 1}), more);
    chain.objects(&run, Some("worth 1900, not 1901"));
}

#[test]
fn a_commitment_is_of_the_side_that_the_history_names() {
    let chain = Chain::new();
    let run = chain.history().edit(json!({"ev": "published"}), json!({"by": "phone"}));
    let run = run.scripted(json!({"t": 99_000, "op": "cheat", "phone": 1}));
    chain.objects(&run, Some("the other side's"));
}

#[test]
fn the_chain_makes_no_money_and_spends_none_twice() {
    let paying = |vout, value| {
        Chain::new().then(|chain| spend(output(&chain.fundings, vout), &[(STRANGER, value)]))
    };
    paying(3, 66_000).shows(&[]);
    for chain in [paying(3, 66_001), paying(1, 1), paying(4, 1)] {
        chain.objects(&chain.history(), Some("money that is not there"));
    }
}

#[test]
fn a_penalty_may_be_missing_only_if_a_reorg_has_let_another_take_its_place() {
    let chain = Chain::new();
    let undone = json!({"ev": "penalized", "phone": 1, "state": 1, "txid": "0".repeat(64)});
    let run = || chain.history().with(at(101.0, undone.clone()));
    chain.objects(&run().fault(101.5, "reorg", &["chain"]), None);
    chain.objects(&run(), Some("no penalty"));
    chain.objects(&run().fault(103.0, "reorg", &["chain"]), Some("no penalty"));
}

#[test]
fn a_penalty_takes_the_vault_within_the_window_and_for_the_victim() {
    Chain { penalty_blocks: 50, ..Chain::new() }.shows(&[]);
    Chain { penalty_blocks: 51, ..Chain::new() }.shows(&[Kind::Unpunished]);
    let swept = Chain::with_penalty(&[], (RELAY, VAULT));
    swept.shows(&[Kind::Unpunished]);
    swept.finds(&swept.history().outage(&["tower-3", "tower-4"], 90.0, 210.0), &[]);
    for paid in [(RELAY, VAULT), (STRANGER, VAULT), (PHONE, VAULT - 12_001)] {
        Chain::with_penalty(&[5; 32], paid).shows(&[Kind::ThiefPaid]);
    }
}

#[test]
fn no_secret_opens_the_vault_of_an_honest_close() {
    let chain = Chain::new();
    let run = chain.history().edit(json!({"ev": "published"}), json!({"revoked": false}));
    chain.finds(&run.without(json!({"ev": "penalized"})), &[Kind::WrongClose]);
}

#[test]
fn a_thief_gets_back_no_more_than_the_budget_of_a_claim_that_pays_the_victim() {
    let claimed = |paid: &[_]| Chain::new().then(|it| spend(output(&it.commitment, 3), paid));
    claimed(&[(PHONE, 2000), (RELAY, 12_000)]).shows(&[]);
    claimed(&[(PHONE, 1999), (RELAY, 12_001)]).shows(&[Kind::ThiefPaid]);
    claimed(&[(RELAY, 12_000)]).shows(&[Kind::ThiefPaid]);

    let swept = |vout, amount| {
        let mut chain = claimed(&[(PHONE, 1000), (STRANGER, 13_000)]);
        chain.later[0].output[1].script_pubkey = ScriptBuf::new().to_p2wsh();
        chain.then(|it| spend(output(&it.later[0], vout), &[(RELAY, amount)]))
    };
    swept(1, 10_000).shows(&[]);
    swept(1, 12_001).shows(&[Kind::ThiefPaid]);
    swept(0, 800).shows(&[Kind::ThiefPaid]);
}

#[test]
fn a_summons_needs_a_restore_before_it_and_a_commitment_after_it() {
    let funding = [(STRANGER, 65_900), (STRANGER, 100)];
    let funding = spend(output(&Chain::new().fundings, 3), &funding);
    let summons = ring(output(&funding, 1));
    let answer = commit(output(&funding, 0));
    let published = json!({"ev": "published", "phone": 3, "by": "relay", "state": 0,
        "revoked": false, "txid": answer.compute_txid()});
    let mut chain = Chain { later: vec![funding, summons], ..Chain::new() };
    chain.objects(&chain.history(), Some("a summons that no commitment answers"));

    chain.later.push(answer);
    let restarted = |t: i64, disk| {
        let run = chain.history().with(at(104.0, published.clone())).with(balance(3, 1000));
        let run = run.with(at(106.0, json!({"ev": "online", "phone": 3})));
        run.scripted(json!({"t": t, "op": "restart", "phone": 3, "disk": disk}))
    };
    chain.finds(&restarted(90_000, "empty"), &[]);
    chain.finds(&restarted(90_000, "kept"), &[Kind::WrongClose]);
    chain.finds(&restarted(110_000, "empty"), &[Kind::WrongClose]);
}

#[test]
fn fees_that_no_miner_got_hide_no_loss() {
    let chain = Chain::new();
    let bearing = |phone: u32, changes| {
        chain.history().edit(json!({"ev": "balance", "phone": phone}), changes)
    };
    chain.finds(&bearing(0, json!({"channel": 897, "chain_fees": 1})), &[Kind::WrongBalance]);
    // Its close has paid 100, and it may leave 1,000 in dust.
    chain.finds(&bearing(1, json!({"chain_fees": 1100, "penalty": 1900})), &[]);
    chain.finds(&bearing(1, json!({"chain_fees": 1101, "penalty": 1901})), &[Kind::WrongBalance]);
}

/// Outputs that are worth less than their sweep stay on chain, and the wallet counts them as fees.
/// A relay's coins take the money's way through its closes with other phones.
#[test]
fn only_the_tiny_holds_of_its_own_close_count_as_a_phones_fees() {
    let is_wrong = |hold: u64, closer: u32, is_in_split: bool| {
        let mut close = commit(output(&Chain::new().fundings, 3));
        close.output[0].value += Amount::from_sat(100);
        let mut split = spend(output(&close, 0), &[(PHONE, VAULT + 100 - 2000)]);
        let holds = spend(OutPoint::null(), &vec![(STRANGER, hold); 2000 / hold as usize]).output;
        if is_in_split {
            split.output.extend(holds);
        } else {
            close.output[0].value -= Amount::from_sat(2000);
            close.output.extend(holds);
            split.input[0].previous_output = output(&close, 0);
        }
        let line = json!({"ev": "published", "phone": closer, "by": "relay", "state": 0,
            "revoked": false, "txid": close.compute_txid()});
        let has = json!({"channel": 0, "onchain": VAULT - 1900, "chain_fees": 2000,
            "penalty": VAULT - 900, "coins": [output(&split, 0)]});
        let chain = Chain { later: vec![close, split], ..Chain::new() };
        let run = chain.history().with(at(104.0, line)).with(balance(3, 1000));
        let audit = chain.audit(&run.edit(json!({"ev": "balance", "phone": 3}), has));
        assert!(!audit.found.kinds().contains(&Kind::ChainDisagrees), "{audit}");
        audit.to_string().contains("miners got")
    };
    for is_in_split in [false, true] {
        let cases =
            [(1, 3), (100, 3), (1, 2)].map(|(hold, closer)| is_wrong(hold, closer, is_in_split));
        assert_eq!(cases, [false, true, true]);
    }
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
