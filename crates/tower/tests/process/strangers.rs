//! What a cheater does at the chain must not keep a tower from punishing a breach (promise 4).
//! Most run first without the trick, to show that the trick is the cause.

use std::collections::BTreeMap;
use std::time::Duration;

use bitcoin::{OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness};
use tallyfern_chain::{ChainClient, Coin, Rejection};
use tallyfern_channel::records::Remedy;
use tallyfern_channel::tx::ChainView;
use tallyfern_simchain::MAX_COINS;
use tallyfern_wire::chain::{OutputStatus, Spend, coin_script};
use tallyfern_wire::envelope::Record;
use tallyfern_wire::limits::{MAX_CLAIM_HASHES, MAX_CLAIM_LOCKS};
use tallyfern_wire::{Amount, Height, StateNumber};
use tokio::process::Child;
use tokio::time::sleep;

use crate::support::network::seed;
use crate::support::phone::Channel;
use crate::support::shapes::Locked;
use crate::support::sockets::{Site, until};
use crate::txs::*;

const WINDOW: u16 = 40;

type MakeRecord = fn(&Channel, StateNumber) -> Record;

/// A channel, and a running tower that has acknowledged the penalty for its state 0.
async fn watched_channel() -> (Site, Channel, Child) {
    watched_with(Channel::penalty).await
}

async fn watched_with(record: MakeRecord) -> (Site, Channel, Child) {
    watched_for(WINDOW, record).await
}

async fn watched_for(window: u16, record: MakeRecord) -> (Site, Channel, Child) {
    let site = Site::new(&std::env::temp_dir(), 1, window).await;
    let channel = site.open_channels(1).await.remove(0);
    let tower = site.start(0);
    site.connect(0).await.upload(&[channel.uploader(0).upload(&[record(&channel, 0)])]).await;
    (site, channel, tower)
}

/// Publishes state 0, and mines up to the last block in which only the penalty can take it.
async fn is_punished(site: &Site, channel: &Channel) -> bool {
    site.publish(vec![channel.commitment(0)]).await;
    is_punished_within(WINDOW - 1, site, channel).await
}

async fn is_punished_within(blocks: u16, site: &Site, channel: &Channel) -> bool {
    for _ in 0..blocks {
        let height = site.chain.tip().await.unwrap().height;
        until("the tower has the block", async || site.stats(0).height == height).await;
        sleep(Duration::from_millis(400)).await;
        site.control.mine(1).await.unwrap();
        let status = site.chain.outputs(&[channel.vault(0)]).await.unwrap();
        if matches!(status[0], OutputStatus::Spent(_)) {
            return true;
        }
    }
    false
}

/// What towers offer at `tip` for a breach at `published`, while blocks have room.
fn penalty(channel: &Channel, record: MakeRecord, published: Height, tip: Height) -> Transaction {
    let record = record(channel, 0);
    let remedy = Remedy::new(&channel.commitment(0), record.kind, &record.bytes, WINDOW).unwrap();
    let spends = &BTreeMap::<OutPoint, Spend>::new();
    remedy.plan(published, ChainView { spends, tip, fee_rate: 1, fee_coin: None }).offers.remove(0)
}

/// Confirms `wanted`, and a coin of change, from the cheater's own money.
async fn buy(
    site: &Site,
    wanted: impl Fn(u64) -> Vec<TxOut>,
    below: Option<OutPoint>,
) -> Vec<Coin> {
    let (owner, amount) = (key(9), 10_000 * COIN);
    let coins = site.chain.faucet(vec![(owner.public(), amount)]).await.unwrap();
    let make = |attempt| Transaction { output: wanted(attempt), ..spend(&coins, 0) };
    let is_low = |tx: &Transaction| below.is_none_or(|it| tx.compute_txid()[..] < it.txid[..]);
    let tx = sign((0..).map(make).find(is_low).unwrap(), &owner, amount);
    site.publish(vec![tx.clone()]).await;
    outputs(&tx)
}

#[test]
fn a_breach_is_punished_though_the_cheater_names_the_penalty_in_a_slow_request() {
    let run = async |cheats: bool| {
        let (site, channel, _tower) = watched_channel().await;
        // Any unspent coin will do. The cheater does not have its key.
        let others = site.chain.faucet(vec![(key(1).public(), 100 * COIN)]).await.unwrap();
        let published = site.chain.tip().await.unwrap().height + 1;
        // A txid covers no signature, and all that it does cover follows from the commitment.
        let unsigned = |tip| {
            let mut tx = penalty(&channel, Channel::penalty, published, tip);
            tx.input[0].witness = Witness::new();
            vec![tx]
        };
        let mut request =
            Vec::from_iter((published..published + Height::from(WINDOW)).map(unsigned));
        let parent = fan_out(&others, 12_000, COIN);
        request.extend([vec![parent.clone()], vec![spend(&outputs(&parent), COIN)]]);
        if cheats {
            let chain = site.chain.clone();
            tokio::spawn(async move { ChainClient::broadcast(&chain, request).await });
            sleep(Duration::from_secs(1)).await;
        }
        is_punished(&site, &channel).await
    };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let outcomes = [false, true].map(|cheats| runtime.block_on(run(cheats)));
    runtime.shutdown_background();
    assert_eq!(outcomes, [true, true], "punished without the request, and with it");
}

/// Offers `make(fee)` at the least fee that replaces its rivals.
async fn replace(site: &Site, make: impl Fn(Amount) -> Transaction) -> Transaction {
    let mut fee = 300;
    loop {
        match site.chain.broadcast(vec![vec![make(fee)]]).await.unwrap().remove(0) {
            Err(Rejection::ReplacementTooCheap { required, .. }) => fee = required,
            _ => return make(fee),
        }
    }
}

/// The cheater has the penalty's signature, from the one tower of a group that may collude.
async fn cycle_the_penalty_out(record: MakeRecord, forgets: bool) {
    let (site, channel, _tower) = watched_with(record).await;
    if forgets {
        site.control.forget_replaced().await.unwrap();
    }
    let mut coin = buy(&site, |_| vec![pay(anyone(), COIN)], None).await[0];
    site.publish(vec![channel.commitment(0)]).await;
    let signed = penalty(&channel, record, 1, 1);
    let vault = channel.commitment(0).output[channel.vault(0).vout as usize].value.to_sat();
    let budget = vault - signed.output[0].value.to_sat();
    for _ in 1..WINDOW {
        until("the tower offers", async || site.control.mempool_len().await.unwrap() > 0).await;
        replace(&site, |fee| {
            let mut copy = signed.clone();
            copy.input.extend(spend(&[coin], 0).input);
            copy.output.truncate(1);
            copy.output.push(pay(anyone(), coin.amount + budget - fee));
            copy
        })
        .await;
        coin = output(&replace(&site, |fee| spend(&[coin], fee)).await, 0);
        sleep(Duration::from_millis(400)).await;
        site.control.mine(1).await.unwrap();
        let status = site.chain.outputs(&[channel.vault(0)]).await.unwrap();
        if matches!(status[0], OutputStatus::Spent(_)) {
            return;
        }
    }
    panic!("the cheater can take the vault of {vault}, and has paid {}", COIN - coin.amount);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_breach_is_punished_though_the_cheater_replaces_the_penalty_and_then_its_own_copy() {
    cycle_the_penalty_out(Channel::old_penalty, false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_ledger_that_forgets_a_breach_is_punished_though_the_penalty_is_cycled_out() {
    cycle_the_penalty_out(Channel::penalty, true).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the cheater can take the vault of")]
async fn on_a_ledger_that_forgets_a_penalty_of_an_older_release_is_not_cycled_out() {
    cycle_the_penalty_out(Channel::old_penalty, true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_breach_is_punished_though_transactions_that_fit_no_block_wait() {
    let run = async |cheats: bool| {
        let (site, channel, _tower) = watched_channel().await;
        let funding = Funding::new(1);
        let fundings = buy(&site, |_| vec![pay(funding.script.clone(), COIN); 1000], None).await;
        let commitments =
            Vec::from_iter(fundings.into_iter().map(|it| funding.commitment(it, anyone(), 1000)));
        site.publish(commitments.clone()).await;
        if cheats {
            site.chain
                .broadcast(jam(&commitments).into_iter().map(|tx| vec![tx]).collect())
                .await
                .unwrap();
        }
        is_punished(&site, &channel).await
    };
    assert_eq!([run(false).await, run(true).await], [true, true], "without them, and with them");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tower_pays_from_its_own_coins_in_a_flood_though_it_was_sent_dust() {
    let run = async |cheats: bool| {
        let (site, channel, _tower) = watched_channel().await;
        let purse = seed("tower", 0).coin_key().public();
        let own = site.chain.faucet(vec![(purse, 10 * COIN); 64]).await.unwrap();
        let dust = |attempt| {
            let mut outputs = vec![pay(coin_script(&purse).unwrap(), 0); MAX_COINS];
            outputs.push(pay(anyone(), attempt));
            outputs
        };
        if cheats {
            buy(&site, dust, Some(own[0].outpoint)).await;
        }
        // Dearer than the channel's budget, and far below what a tower will pay.
        site.control.set_block_txs(10).await.unwrap();
        site.control.flood(20, 100, 200.0).await.unwrap();
        is_punished(&site, &channel).await
    };
    assert_eq!([run(false).await, run(true).await], [true, true], "without dust, and with it");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tower_with_no_coin_punishes_in_the_last_56_blocks_of_a_flooded_window() {
    let (site, channel, _tower) = watched_for(1800, Channel::penalty).await;
    site.control.set_block_txs(1).await.unwrap();
    site.control.flood(1, 1900, 200.0).await.unwrap();
    site.publish(vec![channel.commitment(0)]).await;
    site.control.mine(1800 - 60).await.unwrap();
    assert!(!is_punished_within(3, &site, &channel).await);
    assert!(is_punished_within(56, &site, &channel).await);
}

/// The channels are the cheater's own. It wraps their penalties into `spends` padded transactions.
async fn pad_penalties(channels: usize, spends: usize) {
    const MOST_MIB: u64 = 150;
    let site = Site::new(&std::env::temp_dir(), 1, WINDOW).await;
    let channels = site.open_channels(channels).await;
    let tower = site.start(0);
    let uploads = channels.iter().map(|it| it.uploader(0).upload(&[it.old_penalty(0)]));
    site.connect(0).await.upload(&Vec::from_iter(uploads)).await;
    // A witness of any size spends a program of a future version.
    let future = ScriptBuf::from_bytes([&[0x52, 32][..], &[7; 32]].concat());
    let coins = buy(&site, |_| vec![pay(future.clone(), 0); spends], None).await;

    let penalties =
        Vec::from_iter(channels.iter().map(|it| penalty(it, Channel::old_penalty, 1, 1)));
    let pad = |(penalties, coin): (&[Transaction], Coin)| {
        let witness = Witness::from_slice(&[vec![0; 3_500_000]]);
        let padding = TxIn { previous_output: coin.outpoint, witness, ..TxIn::default() };
        Transaction {
            input: penalties.iter().map(|tx| tx.input[0].clone()).chain([padding]).collect(),
            output: penalties.iter().map(|tx| tx.output[0].clone()).collect(),
            ..penalties[0].clone()
        }
    };
    site.publish(channels.iter().map(|it| it.commitment(0)).collect()).await;
    site.publish(penalties.chunks(channels.len() / spends).zip(coins).map(pad).collect()).await;

    let height = site.chain.tip().await.unwrap().height;
    until("it has closed the cases, or has grown too large", async || {
        let stats = site.stats(0);
        let is_done = stats.height == height && stats.open_cases + stats.unexamined_closings == 0;
        is_done || peak_mib(&tower) >= MOST_MIB
    })
    .await;
    let peak = peak_mib(&tower);
    assert!(peak < MOST_MIB, "{spends} times 3.5 MB has taken the tower to {peak} MiB so far");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_large_spend_of_many_breaches_does_not_take_a_towers_memory() {
    pad_penalties(256, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn many_large_spends_do_not_take_a_towers_memory() {
    pad_penalties(56, 56).await;
}

/// The relay closes channels with itself, each over four full claim locks, and no block follows.
#[tokio::test(flavor = "multi_thread")]
async fn many_large_shams_do_not_take_a_towers_memory() {
    const SHAMS: usize = 400;
    let site = Site::new(&std::env::temp_dir(), 1, WINDOW).await;
    let channels = site.open_channels(SHAMS).await;
    let tower = site.start(0);
    let (mut link, mut commitments) = (site.connect(0).await, Vec::new());
    for lot in channels.chunks(25) {
        let mut uploads = Vec::new();
        for channel in lot {
            let state = Locked::new(channel, MAX_CLAIM_LOCKS, MAX_CLAIM_HASHES);
            uploads.push(channel.uploader(0).upload(&[state.claim()]));
            commitments.push(state.commitment());
        }
        link.upload(&uploads).await;
    }
    let before = peak_mib(&tower);
    site.publish(commitments).await;
    let claims = SHAMS * MAX_CLAIM_LOCKS;
    until("it has offered them all", async || {
        site.control.mempool_len().await.unwrap() as usize == claims
    })
    .await;
    let grown = peak_mib(&tower) - before;
    assert!(grown < 60, "{SHAMS} shams have taken {grown} MiB");
}

fn peak_mib(tower: &Child) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", tower.id().unwrap())).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    kib.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}
