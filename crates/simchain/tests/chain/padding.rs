//! What a phone is sent of a spend that somebody has padded.

use std::collections::BTreeSet;

use bitcoin::opcodes::OP_TRUE;
use bitcoin::opcodes::all::OP_DROP;
use bitcoin::{OutPoint, ScriptBuf, Transaction, Witness};
use tallyfern_chain::*;
use tallyfern_simchain::*;
use tallyfern_wire::chain::{OutputStatus, Spend, shown_preimages};
use tallyfern_wire::codec;

use crate::server::{Chain, config};
use crate::txs::*;

/// Takes one item, whatever it is.
fn lock() -> ScriptBuf {
    ScriptBuf::builder().push_opcode(OP_DROP).push_opcode(OP_TRUE).into_script()
}

fn secret(at: usize) -> [u8; 32] {
    std::array::from_fn(|byte| (at >> (8 * (byte % 2))) as u8)
}

/// One transaction that takes `count` locks, each with its secret, and pays `at + 1` at each one's place.
async fn take_locks(chain: &Chain, count: usize, padding: usize) -> (Vec<OutPoint>, Transaction) {
    let coins = chain.client.faucet(vec![(key(1).public(), 10 * COIN)]).await.unwrap();
    let mut parent = fan_out(&coins, count, 0);
    parent.output.iter_mut().for_each(|it| it.script_pubkey = lock().to_p2wsh());
    let locks = outputs(&parent);
    let mut tx = spend(&locks, 0);
    for (at, input) in tx.input.iter_mut().enumerate() {
        input.witness = Witness::from_slice(&[&secret(at)[..], lock().as_bytes()]);
    }
    tx.output = (1..=count as u64).map(|amount| pay(anyone(), amount)).collect();
    tx.output[1].script_pubkey = ScriptBuf::from_bytes(vec![0x6a; padding]);
    let forced = chain.control.force(vec![sign(parent, &key(1), 10 * COIN), tx.clone()]).await;
    assert_eq!(forced.unwrap(), [Ok(()), Ok(())]);
    chain.control.mine(1).await.unwrap();
    (locks.iter().map(|it| it.outpoint).collect(), tx)
}

async fn spends(chain: &Chain, asked: &[OutPoint]) -> Vec<Spend> {
    let spend = |status| match status {
        OutputStatus::Spent(spend) => spend,
        other => panic!("{other:?}"),
    };
    chain
        .client
        .look(Vec::new(), asked, &[])
        .await
        .unwrap()
        .outputs
        .into_iter()
        .map(spend)
        .collect()
}

#[track_caller]
fn assert_tells_of(spend: &Spend, whole: &Transaction, at: usize) {
    assert_eq!(spend.txid(), whole.compute_txid());
    let outpoint = whole.input[at].previous_output;
    let input = spend.tx.input.iter().find(|it| it.previous_output == outpoint).unwrap();
    assert_eq!(input.witness.to_vec(), [secret(at).to_vec(), Vec::new()]);
    assert_eq!(spend.tx.output[at].value, whole.output[at].value);
}

#[tokio::test]
async fn a_part_has_the_txid_and_each_asked_inputs_secret_and_payout() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let (locks, whole) = take_locks(&chain, 300, 500_000).await;
    let found = spends(&chain, &[locks[250], locks[7]]).await;
    for (spend, at) in found.iter().zip([250, 7]) {
        assert_tells_of(spend, &whole, at);
        assert_eq!(spend.tx.output[at], whole.output[at]);
        assert_eq!(Vec::from_iter(spend.inputs()), [locks[0], locks[7], locks[250]]);
        assert_eq!(shown_preimages(&spend.tx).count(), 2);
        assert!(spend.tx.output[1].script_pubkey.is_empty());
    }
    let for_servers = chain.client.outputs(&locks[..1]).await.unwrap();
    assert_eq!(for_servers, [OutputStatus::Spent(Spend::new(1, whole))]);
}

/// The first request's part lists input 0, which is asked about last, with no secret.
#[tokio::test]
async fn a_part_does_not_answer_for_an_output_of_a_later_request() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let (mut locks, whole) = take_locks(&chain, 1100, 500_000).await;
    locks.reverse();
    for (at, spend) in spends(&chain, &locks).await.iter().rev().enumerate() {
        assert_tells_of(spend, &whole, at);
    }
}

#[tokio::test]
async fn a_sweep_and_a_split_of_many_holds_come_whole() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let (locks, whole) = take_locks(&chain, 300, 1).await;
    assert!(spends(&chain, &locks).await.iter().all(|it| it.is_whole() && *it.tx == whole));
    let made = outputs(&whole).into_iter().map(|it| it.outpoint);
    let status = OutputStatus::Spent(Spend::new(1, whole.clone()));
    assert_eq!(without_padding(status.clone(), &made.chain([locks[0]]).collect()), status);
}

#[test]
fn a_witness_is_left_out_though_the_rest_is_small() {
    let mut whole = spend(&coins::<3>(&mut Ledger::default()), 0);
    whole.input[1].witness.push(vec![0x50; 3_000_000]);
    let asked = BTreeSet::from([whole.input[1].previous_output]);
    let status = without_padding(OutputStatus::Spent(Spend::new(1, whole.clone())), &asked);
    let OutputStatus::Spent(part) = status else { panic!("it is spent") };
    assert!(part.tx.total_size() < 300 && !part.is_whole());
    assert_eq!(part.tx.compute_txid(), whole.compute_txid());
}

/// As a relay can take a phone's holds, one by one.
#[test]
#[should_panic(expected = "a phone must read the padding of each")]
fn many_spends_with_a_little_padding_do_not_blind_a_phone() {
    let holds = coins::<100>(&mut Ledger::default());
    let asked = BTreeSet::from_iter(holds.iter().map(|it| it.outpoint));
    let bytes_for = |hold: &Coin| {
        let mut tx = spend(&[*hold], 0);
        tx.output.push(pay(ScriptBuf::from_bytes(vec![0x6a; 8000]), 0));
        codec::encode(&without_padding(OutputStatus::Spent(Spend::new(1, tx)), &asked)).len()
    };
    let bytes: usize = holds.iter().map(bytes_for).sum();
    assert!(bytes < 100_000, "a phone must read the padding of each");
}
