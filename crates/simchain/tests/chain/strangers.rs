//! Ways in which a stranger keeps an honest transaction out, or an honest party blind.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bitcoin::{ScriptBuf, Witness};
use tallyfern_chain::*;
use tallyfern_simchain::*;
use tallyfern_wire::chain::{OutputStatus, coin_script};
use tallyfern_wire::limits::MAX_AMOUNT;
use tallyfern_wire::{Amount, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::server::{Chain, config};
use crate::txs::*;

#[tokio::test]
async fn a_request_that_is_slow_to_refuse_does_not_hold_up_a_transaction_that_it_names() {
    let folder = tempfile::tempdir().unwrap();
    let Chain { server, client, control, .. } = Chain::start(config(&folder)).await;
    let (owner, amount) = (key(1), 100 * COIN);
    let coins = client.faucet(vec![(owner.public(), amount); 2]).await.unwrap();
    control.mine(1).await.unwrap();
    let honest = sign(spend(&coins[..1], 1000), &owner, amount);

    // The stranger has no key and no coin. Nothing that it sends can get in.
    let mut unsigned = honest.clone();
    unsigned.input[0].witness = Witness::new();
    let parent = fan_out(&coins[1..], 12_000, COIN);
    let slow = spend(&outputs(&parent), COIN);
    let request = codec::encode(&(2_u8, vec![vec![unsigned], vec![parent], vec![slow]]));
    let mut stranger = TcpStream::connect(server.address()).await.unwrap();
    let length = (request.len() as u32).to_be_bytes();
    stranger.write_all(&[&b"TFCHAIN\x01"[..], &length, &request].concat()).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(client.broadcast(vec![vec![honest]]).await.unwrap(), [Ok(())]);

    stranger.read_u64().await.unwrap();
    let mut answer = vec![0; stranger.read_u32().await.unwrap() as usize];
    stranger.read_exact(&mut answer).await.unwrap();
    let Refusal(cause) = codec::decode::<Result<(), Refusal>>(&answer).unwrap().unwrap_err();
    assert!(cause.contains("inputs times bytes"), "{cause}");
}

#[tokio::test]
async fn costly_packages_go_in_requests_of_their_own_and_one_past_the_limit_is_refused_alone() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let parent =
        fan_out(&chain.client.faucet(vec![(key(1).public(), COIN)]).await.unwrap(), 3000, 0);
    let spends = |inputs| vec![spend(&outputs(&parent)[..inputs], 0)];
    let verdicts =
        chain.client.broadcast([3000, 2000, 2000, 2000].map(spends).into()).await.unwrap();
    assert!(matches!(verdicts[0], Err(Rejection::TooCostly { .. })));
    assert!(verdicts[1..].iter().all(|it| matches!(it, Err(Rejection::MissingInput(_)))));
    let direct = Ledger::default().submit_package(spends(3000));
    assert!(matches!(direct, Err(Rejection::TooCostly { .. })));
}

async fn hold_unfinished_requests(chain: &Chain) -> Vec<TcpStream> {
    let unfinished = [&b"TFCHAIN\x01\0\x80\0\0"[..], &vec![0; (8 << 20) - 1]].concat();
    let mut held = Vec::new();
    for _ in 0..33 {
        let mut stranger = TcpStream::connect(chain.server.address()).await.unwrap();
        let _ = stranger.write_all(&unfinished).await;
        held.push(stranger);
    }
    held
}

#[tokio::test]
async fn unfinished_requests_share_a_budget() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let mut held = hold_unfinished_requests(&chain).await;
    // Sooner than silence would end it.
    let mut heard = Vec::new();
    let ended = tokio::time::timeout(Duration::from_secs(45), held[0].read_to_end(&mut heard));
    assert!(ended.await.is_ok(), "264 MiB of unfinished requests are all kept");
    chain.client.tip().await.unwrap();
}

#[tokio::test]
async fn a_slow_request_outlasts_another_sources_unfinished_ones() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 2], 0).into()).unwrap();
    let mut slow = socket.connect(chain.server.address()).await.unwrap();
    // The first half of a request about no outputs.
    slow.write_all(b"TFCHAIN\x01\0\0\0\x02\x01").await.unwrap();
    slow.read_exact(&mut [0; 8]).await.unwrap();
    let mut held = hold_unfinished_requests(&chain).await;
    let _ = held[0].read_to_end(&mut Vec::new()).await;
    let _ = slow.write_all(&[0]).await;
    assert!(slow.read_u32().await.is_ok(), "it was ended for the stranger's sake");
}

/// A ledger in which a [`jam`] waits, and coins that have no part in it.
fn jammed(block_txs: u32) -> (Ledger, [Coin; 2]) {
    let mut ledger = ledger_with_slots(block_txs);
    let (own, commitments) = (coins(&mut ledger), commitments(&mut ledger, 1000));
    jam(&commitments).into_iter().for_each(|tx| ledger.submit(tx).unwrap());
    (ledger, own)
}

#[test]
fn transactions_that_fit_no_block_do_not_keep_blocks_empty() {
    let (mut ledger, [own, _]) = jammed(2000);
    // No node of the network ever bids more.
    let honest = spend(&[own], 1024 * 100);
    ledger.submit(honest.clone()).unwrap();
    assert!(mined(&mut ledger).contains(&honest.compute_txid()));
    assert!(ledger.fee_rate() <= 2, "what fits no block has set the price");
    ledger.mine(2);
    assert_eq!(ledger.mempool_len(), 0);
}

#[test]
fn transactions_that_fit_only_an_empty_block_do_not_keep_others_out() {
    let (mut ledger, [own, strangers]) = jammed(2002);
    let (honest, ahead) = (spend(&[own], 1024 * 100), spend(&[strangers], COIN / 2));
    let behind = child(&ahead, COIN / 4);
    ledger.submit_package(vec![ahead, behind, honest.clone()]).unwrap();
    assert!(mined(&mut ledger).contains(&honest.compute_txid()));
}

#[tokio::test]
async fn the_faucet_never_makes_more_than_all_the_money_and_no_one_request_ends_it() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let grant = |amount| vec![(key(1).public(), amount)];
    assert!(chain.client.faucet(grant(MAX_AMOUNT)).await.is_err());
    let most = MAX_AMOUNT / 16 * 15;
    let given = chain.client.faucet_once([1; 32], grant(most)).await.unwrap();
    chain.control.mine(1).await.unwrap();
    chain.control.reorg(1).await.unwrap();

    let chain = chain.restart().await;
    assert_eq!(chain.client.faucet_once([1; 32], grant(most)).await.unwrap(), given);
    let refusal = chain.client.faucet(grant(MAX_SMALL_GRANT + 1)).await.unwrap_err();
    assert!(refusal.to_string().contains("the faucet can give only 100000000 now"), "{refusal}");
    chain.client.faucet(grant(MAX_SMALL_GRANT)).await.unwrap();
}

#[tokio::test]
async fn a_stranger_cannot_deny_a_new_relay_the_faucet() {
    let (folder, operator) = (tempfile::tempdir().unwrap(), key(9));
    let chain =
        Chain::start(Config { faucet_key: Some(operator.public()), ..config(&folder) }).await;
    let grant = |to, amount| vec![(key(to).public(), amount)];
    let mut amount = MAX_AMOUNT;
    while amount > MAX_SMALL_GRANT {
        if chain.client.faucet(grant(1, amount)).await.is_err() {
            amount /= 2;
        }
    }
    let forged = chain.client.faucet_signed(&key(1), [1; 32], grant(1, 1000 * COIN)).await;
    assert!(forged.unwrap_err().to_string().contains("not by its `faucet_key`"));
    let given = chain.client.faucet_signed(&operator, [2; 32], grant(2, 1000 * COIN)).await;
    let given = given.expect("a stranger has denied a relay its funds");
    let again = chain.client.faucet_signed(&operator, [2; 32], grant(2, 1000 * COIN)).await;
    assert_eq!(again.unwrap(), given);

    // This stands for the 1.3 million small requests that take all but the last thirty-second.
    let rest = grant(1, MAX_AMOUNT / 16 - 1000 * COIN - MAX_SMALL_GRANT);
    chain.client.faucet_signed(&operator, [3; 32], rest).await.unwrap();
    for _ in 0..3 {
        _ = chain.client.faucet(grant(1, MAX_SMALL_GRANT)).await;
    }
    assert!(chain.client.faucet(grant(1, MAX_SMALL_GRANT)).await.is_err());
    chain.client.faucet_signed(&operator, [4; 32], grant(2, MAX_AMOUNT / 32)).await.unwrap();
    let past_all = chain.client.faucet_signed(&operator, [5; 32], grant(2, MAX_SMALL_GRANT)).await;
    assert!(past_all.is_err());
}

fn in_format_1(ledger: &Ledger) -> MemoryStore {
    let (mut store, mut writes) = (ledger.store().clone(), Writes::new());
    for (key, value) in store.range(b"a".to_vec(), b"b".to_vec()) {
        writes.insert([b"c", &key[1..33], &key[41..]].concat(), Some(value));
        writes.insert(key, None);
    }
    store.commit(writes);
    store
}

/// Keeps only its first writes.
struct Killed {
    disk: MemoryStore,
    writes_left: u32,
}

impl Read for Killed {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.disk.get(key)
    }

    fn range(&self, from: Vec<u8>, to: Vec<u8>) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
        self.disk.range(from, to)
    }

    fn report_damage(&self, cause: &dyn std::fmt::Display) {
        self.disk.report_damage(cause);
    }
}

impl Store for Killed {
    fn commit(&mut self, writes: Writes) {
        if let Some(left) = self.writes_left.checked_sub(1) {
            self.writes_left = left;
            self.disk.commit(writes);
        }
    }
}

#[test]
fn a_conversion_of_the_coins_that_is_killed_after_any_write_is_finished_by_the_next_start() {
    let mut ledger = Ledger::default();
    for seed in 1..=11 {
        ledger.faucet(&vec![(key(seed).public(), seed.into()); MAX_FAUCET_OUTPUTS]).unwrap();
    }
    ledger.mine(1);
    let all = |store: &MemoryStore| Vec::from_iter(store.range(vec![], vec![0xff]));
    for writes_left in 0..=3 {
        let killed = Killed { disk: in_format_1(&ledger), writes_left };
        let disk = Ledger::open(killed, Params::default()).store().disk.clone();
        assert_eq!(all(&disk) == all(ledger.store()), writes_left == 3);
        assert!(all(Ledger::open(disk, Params::default()).store()) == all(ledger.store()));
    }
}

#[test]
fn coins_that_were_stored_in_order_of_txid_are_listed_and_spent() {
    let (owner, mut ledger) = (key(1), Ledger::default());
    let coins = ledger.faucet(&[(owner.public(), COIN), (owner.public(), 2 * COIN)]).unwrap();
    ledger.mine(1);
    let mut ledger = Ledger::open(in_format_1(&ledger), Params::default());
    assert_eq!(ledger.coins(&owner.public()), coins);
    ledger.submit(sign(spend(&coins[..1], 1000), &owner, COIN)).unwrap();
    ledger.mine(1);
    let ledger = Ledger::open(ledger.store().clone(), Params::default());
    assert_eq!(ledger.coins(&owner.public()), coins[1..]);
}

#[test]
fn dust_does_not_hide_a_keys_coins() {
    let mut ledger = Ledger::default();
    let victim = key(1).public();
    let real = ledger.faucet(&[(victim, COIN); 64]).unwrap();
    let [own] = coins(&mut ledger);

    let mut dust = spend(&[own], 500_000);
    dust.output.extend(vec![pay(coin_script(&victim).unwrap(), 0); MAX_COINS]);
    while dust.compute_txid()[..] > real[0].outpoint.txid[..] {
        dust.output[0].value -= bitcoin::Amount::ONE_SAT;
    }
    ledger.submit(dust).unwrap();
    ledger.mine(1);
    let listed: Amount = ledger.coins(&victim).iter().map(|coin| coin.amount).sum();
    assert_eq!(listed, 64 * COIN);
}

#[tokio::test]
async fn a_spend_of_many_outputs_is_kept_once() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let coins = chain.client.faucet(vec![(key(1).public(), COIN)]).await.unwrap();
    let parent = sign(fan_out(&coins, 1200, 0), &key(1), COIN);
    let sweep = spend(&outputs(&parent), 0);
    let watched = Vec::from_iter(sweep.input.iter().map(|input| input.previous_output));
    chain.control.force(vec![parent, sweep.clone()]).await.unwrap();
    chain.control.mine(1).await.unwrap();

    let statuses = chain.client.look(Vec::new(), &watched, &[]).await.unwrap().outputs;
    let OutputStatus::Spent(first) = &statuses[0] else { panic!("it is spent") };
    assert!(*first.tx == sweep);
    assert_eq!(Arc::strong_count(&first.tx), watched.len());
}

/// Passes the server's bytes on at a steady 64 kbit/s, and counts them.
async fn slow_link_to(server: String) -> (String, Arc<AtomicUsize>) {
    let passed = Arc::new(AtomicUsize::new(0));
    let counter = passed.clone();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((phone, _)) = listener.accept().await {
            let (mut from_phone, mut to_phone) = phone.into_split();
            let (mut down, mut up) = TcpStream::connect(&server).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_phone, &mut up).await });
            let counter = counter.clone();
            tokio::spawn(async move {
                let mut bytes = [0; 800];
                while let Ok(count @ 1..) = down.read(&mut bytes).await
                    && to_phone.write_all(&bytes[..count]).await.is_ok()
                {
                    counter.fetch_add(count, Ordering::Relaxed);
                    sleep(Duration::from_millis(100)).await;
                }
            });
        }
    });
    (address, passed)
}

/// Two coins that are spent, the second by a transaction of 200 kB.
async fn plain_and_padded_spends(Chain { client, control, .. }: &Chain) -> Vec<Coin> {
    let owner = key(1);
    let coins = client.faucet(vec![(owner.public(), COIN); 2]).await.unwrap();
    let padded = |coin, bytes| {
        let mut tx = spend(&[coin], COIN / 2);
        tx.output.push(pay(ScriptBuf::from_bytes(vec![0x6a; bytes]), 0));
        vec![sign(tx, &owner, COIN)]
    };
    let verdicts = client.broadcast(vec![padded(coins[0], 1), padded(coins[1], 200_000)]).await;
    assert_eq!(verdicts.unwrap(), [Ok(()), Ok(())]);
    control.mine(1).await.unwrap();
    coins
}

/// Its tip comes only with the whole answer, and 4 MB take 8 minutes at 64 kbit/s.
#[tokio::test]
async fn a_phone_learns_of_a_spend_without_reading_its_padding() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let coins = plain_and_padded_spends(&chain).await;
    let (address, passed) = slow_link_to(chain.server.address().to_string()).await;
    ChainClient::on_phone(address).look(Vec::new(), &[coins[1].outpoint], &[]).await.unwrap();
    assert!(passed.load(Ordering::Relaxed) < 100_000, "a phone must read all the padding");
}

#[tokio::test]
async fn a_padded_spend_does_not_blind_a_phone_on_a_slow_link() {
    let folder = tempfile::tempdir().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let coins = plain_and_padded_spends(&chain).await;
    let phone = ChainClient::on_phone(slow_link_to(chain.server.address().to_string()).await.0);
    phone.look(Vec::new(), &[coins[0].outpoint], &[]).await.expect("the link works");
    // Whole, it takes 25 s to send, which is longer than the chain may be silent.
    let whole = phone.outputs(&[coins[1].outpoint]).await.unwrap();
    assert!(matches!(&whole[..], [OutputStatus::Spent(spend)] if spend.tx.total_size() > 200_000));
    let look = phone.look(Vec::new(), &[coins[1].outpoint], &[]).await.unwrap();
    assert!(matches!(look.outputs[..], [OutputStatus::Spent(_)]));
}
