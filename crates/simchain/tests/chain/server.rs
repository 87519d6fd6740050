//! The server and its clients, over real sockets and a real disk.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::{ScriptBuf, Transaction};
use tallyfern_chain::*;
use tallyfern_simchain::*;
use tallyfern_wire::chain::{OutputStatus, Spend};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::Receiver;

use crate::txs::*;

/// Only turns a hang into a failure.
pub const PATIENCE: Duration = Duration::from_secs(60);

pub struct Chain {
    pub server: Server,
    pub client: ChainClient,
    pub control: ChainControl,
    config: Config,
}

/// Blocks come only when a test mines them.
pub fn config(folder: &TempDir) -> Config {
    let control = Some("127.0.0.1:0".into());
    let listen = format!("{}:0", tallyfern_net::own_loopback());
    Config { control, block_ms: 3_600_000, ..Config::new(listen, folder.path()) }
}

impl Chain {
    pub async fn start(mut config: Config) -> Self {
        let server = Server::start(config.clone()).await.unwrap();
        config.listen = server.address().to_string();
        let control = ChainControl::new(server.control_address().unwrap().to_string());
        Self { server, client: ChainClient::new(&config.listen), control, config }
    }

    /// Keeps the address and the client.
    pub async fn restart(self) -> Self {
        self.server.stop().await;
        Self { client: self.client, ..Self::start(self.config).await }
    }

    /// Valid transactions with `padding_bytes` to spare, each of which spends a new coin.
    pub async fn spends(&self, count: usize, padding_bytes: usize) -> Vec<Transaction> {
        let (owner, amount) = (key(1), 10 * COIN);
        let coins = self.client.faucet(vec![(owner.public(), amount); count]).await.unwrap();
        let padded = |coin| {
            let mut tx = spend(&[coin], COIN);
            tx.output.push(pay(ScriptBuf::from_bytes(vec![0x6a; padding_bytes]), 0));
            sign(tx, &owner, amount)
        };
        coins.into_iter().map(padded).collect()
    }

    pub async fn broadcast(&self, txs: &[Transaction]) -> Vec<Result<(), Rejection>> {
        self.client.broadcast(txs.iter().map(|tx| vec![tx.clone()]).collect()).await.unwrap()
    }
}

pub async fn next(events: &mut Receiver<ChainEvent>) -> ChainEvent {
    tokio::time::timeout(PATIENCE, events.recv()).await.unwrap().unwrap()
}

/// The next event that is not a heartbeat.
async fn news(events: &mut Receiver<ChainEvent>) -> ChainEvent {
    loop {
        match next(events).await {
            ChainEvent::AtTip { .. } => {}
            event => return event,
        }
    }
}

async fn next_block(events: &mut Receiver<ChainEvent>) -> Arc<Block> {
    match news(events).await {
        ChainEvent::Connected(block) => block,
        other => panic!("expected a block, not {other:?}"),
    }
}

#[tokio::test]
async fn a_restart_keeps_blocks_promises_clients_and_followers() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let mut events = chain.client.follow(None);
    assert_eq!(next(&mut events).await, ChainEvent::AtTip { height: 0 });
    let [early, forced, lost] = chain.spends(3, 0).await.try_into().unwrap();
    assert_eq!(chain.broadcast(std::slice::from_ref(&early)).await, [Ok(())]);
    let tip = chain.control.mine(1).await.unwrap();
    let first = next_block(&mut events).await;
    assert_eq!(chain.control.force(vec![forced.clone()]).await.unwrap(), [Ok(())]);
    assert_eq!(chain.broadcast(&[lost]).await, [Ok(())]);
    let grants = vec![(key(2).public(), 9)];
    let granted = chain.client.faucet_once([7; 32], grants.clone()).await.unwrap();

    let chain = chain.restart().await;
    assert_eq!(chain.client.tip().await.unwrap(), tip);
    assert_eq!(chain.control.mempool_len().await.unwrap(), 2);
    assert_eq!(chain.client.faucet_once([7; 32], grants).await.unwrap(), granted);
    chain.control.mine(1).await.unwrap();
    assert_eq!(news(&mut events).await, ChainEvent::Lost);
    let second = next_block(&mut events).await;
    assert_eq!((second.parent, second.txs.len(), &second.txs[0]), (tip.hash, 2, &forced));
    assert_eq!(chain.client.coins(&key(2).public()).await.unwrap(), granted);
    let statuses = chain.client.outputs(&[early.input[0].previous_output]).await.unwrap();
    assert_eq!(statuses, [OutputStatus::Spent(Spend::new(1, early))]);

    chain.server.stop().await;
    let stored: Vec<_> =
        read_blocks(folder.path()).unwrap().map(|block| Arc::new(block.unwrap())).collect();
    assert_eq!(stored, [first, second]);
    assert!(matches!(chain.client.tip().await, Err(ChainError::Unreachable { .. })));
}

#[tokio::test]
async fn a_follower_hears_of_a_reorg_live_or_after_a_restart() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let fork = chain.control.mine(3).await.unwrap();
    let mut live = chain.client.follow(Some(fork));
    let stale = chain.control.mine(1).await.unwrap();
    assert_eq!(next_block(&mut live).await.cursor(), stale);
    let tip = chain.control.reorg(1).await.unwrap();
    assert_eq!(news(&mut live).await, ChainEvent::Rewound { to: fork });
    assert_eq!(next_block(&mut live).await.cursor(), tip);

    let chain = chain.restart().await;
    let mut late = chain.client.follow(Some(stale));
    assert_eq!(next(&mut late).await, ChainEvent::Rewound { to: fork });
    assert_eq!(next_block(&mut late).await.cursor(), tip);
    for _heartbeat in 0..2 {
        assert_eq!(next(&mut late).await, ChainEvent::AtTip { height: 4 });
    }
}

#[tokio::test]
async fn a_follower_catches_up_over_many_pages_before_it_is_at_the_tip() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let tip = chain.control.mine(60_000).await.unwrap();
    let mut cursor = Cursor::genesis();
    let mut events = chain.client.follow(Some(cursor));
    while let ChainEvent::Connected(block) = next(&mut events).await {
        assert_eq!((block.parent, block.height), (cursor.hash, cursor.height + 1));
        cursor = block.cursor();
    }
    assert_eq!(cursor, tip);
}

#[tokio::test]
async fn blocks_and_lists_larger_than_a_frame_arrive_whole() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let txs = chain.spends(12, 800_000).await;
    let mut events = chain.client.follow(Some(chain.control.mine(1).await.unwrap()));
    let mut offered = chain.spends(1, 9_000_000).await;
    offered.extend(txs.clone());
    let results = chain.broadcast(&offered).await;
    assert!(matches!(results[0], Err(Rejection::TooHeavy { .. })));
    assert_eq!(results[1..], vec![Ok(()); 12]);
    chain.control.mine(1).await.unwrap();
    assert!(next_block(&mut events).await.txs[1..] == txs);

    let mut outpoints: Vec<_> = txs.iter().map(|tx| tx.input[0].previous_output).collect();
    outpoints.resize(2500, bitcoin::OutPoint::null());
    let mut expected: Vec<_> =
        txs.into_iter().map(|tx| OutputStatus::Spent(Spend::new(2, tx))).collect();
    expected.resize(2500, OutputStatus::Unknown);
    assert!(chain.client.outputs(&outpoints).await.unwrap() == expected);
}

#[tokio::test]
async fn a_lean_follower_gets_only_what_runs_a_script_even_from_a_block_of_many_pages() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let (funding, owner) = (Funding::new(3), key(1));
    let coins = chain.client.faucet(vec![(owner.public(), COIN); 3]).await.unwrap();
    let mut plain = chain.spends(6, 800_000).await;
    let mut commitments = Vec::new();
    for coin in coins {
        let output = vec![pay(funding.script.clone(), COIN / 2)];
        let opening = sign(Transaction { output, ..spend(&[coin], 0) }, &owner, COIN);
        commitments.push(funding.commitment(crate::txs::output(&opening, 0), anyone(), 1000));
        plain.insert(0, opening);
    }
    let tip = chain.control.mine(1).await.unwrap();
    let mut whole = chain.client.follow(Some(tip));
    let mut lean = chain.client.follow_trimmed(Some(tip), |it| it);
    let mixed = plain.chunks(3).zip(&commitments).flat_map(|(plain, it)| plain.iter().chain([it]));
    let mixed = Vec::from_iter(mixed.cloned());
    assert_eq!(chain.control.force(mixed.clone()).await.unwrap(), vec![Ok(()); 12]);
    let tip = chain.control.mine(1).await.unwrap();
    assert!(next_block(&mut whole).await.txs == mixed);
    let block = next_block(&mut lean).await;
    assert!(block.cursor() == tip && block.txs == commitments);
}

#[tokio::test]
async fn three_senders_of_the_same_batch_get_the_same_verdicts() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let mut txs = chain.spends(1100, 0).await;
    txs[1] = child(&txs[0], 200);
    txs[1050] = sign(txs[1050].clone(), &key(2), COIN);
    txs[1051] = child(&txs[1050], 200);
    let mut expected = vec![Ok(()); 1100];
    expected[1050] = Err(Rejection::Script { txid: txs[1050].compute_txid(), input: 0 });
    expected[1051] = Err(Rejection::MissingInput(output(&txs[1050], 0).outpoint));
    let verdicts =
        tokio::join!(chain.broadcast(&txs), chain.broadcast(&txs), chain.broadcast(&txs));
    assert_eq!(verdicts, (expected.clone(), expected.clone(), expected));
    assert_eq!(chain.control.mempool_len().await.unwrap(), 1 + 1098);
}

#[tokio::test]
async fn settings_hold_until_a_restart_brings_back_the_configs() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(Config { block_ms: 20, block_txs: 2, ..config(&folder) }).await;
    next_block(&mut chain.client.follow(None)).await;
    chain.control.set_block_ms(None).await.unwrap();
    let paused = chain.client.tip().await.unwrap();
    let mut events = chain.client.follow(Some(paused));
    for _heartbeat in 0..2 {
        assert_eq!(next(&mut events).await, ChainEvent::AtTip { height: paused.height });
    }
    let txs = chain.spends(10, 0).await;
    chain.control.set_block_txs(5).await.unwrap();
    chain.broadcast(&txs).await;
    chain.control.mine(1).await.unwrap();
    assert!(chain.client.fee_rate().await.unwrap() > 1);
    assert_eq!(next_block(&mut events).await.txs.len(), 1 + 5);

    let chain = chain.restart().await;
    chain.broadcast(&txs).await;
    assert_eq!(news(&mut events).await, ChainEvent::Lost);
    let mut block = next_block(&mut events).await;
    while block.txs.is_empty() {
        block = next_block(&mut events).await;
    }
    assert_eq!(block.txs.len(), 2);
}

#[tokio::test]
async fn senseless_orders_are_refused_with_their_cause() {
    let folder = TempDir::new().unwrap();
    let Chain { client, control, server: _server, .. } = Chain::start(config(&folder)).await;
    for (outcome, cause) in [
        (control.set_block_ms(Some(0)).await, "block_ms"),
        (control.set_block_txs(0).await, "block_txs"),
        (control.mine(u32::MAX).await.map(drop), "blocks"),
        (control.reorg(1).await.map(drop), "depth"),
        (control.flood(1, 1, -1.0).await, "fee multiple"),
        (client.faucet(vec![(key(1).public(), 0)]).await.map(drop), "amount"),
    ] {
        assert!(matches!(outcome, Err(ChainError::Refused(Refusal(said))) if said.contains(cause)));
    }
    assert_eq!(client.tip().await.unwrap(), Cursor::genesis());
}

#[tokio::test]
async fn junk_costs_only_its_sender_the_connection() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let junk: [&[u8]; 5] = [
        b"GET / HTTP/1.1\r\n\r\n",
        b"TFCHAIN\x02",
        b"TFCHAIN\x01\xff\xff\xff\xff",
        b"TFCHAIN\x01\0\0\0\x01\x7f",
        b"TFCHAIN\x01\0\0\0\x06\x02\xff\xff\xff\xff\x0f",
    ];
    for bytes in junk {
        let mut stream = TcpStream::connect(chain.server.address()).await.unwrap();
        stream.write_all(bytes).await.unwrap();
        let mut heard = Vec::new();
        tokio::time::timeout(PATIENCE / 2, stream.read_to_end(&mut heard)).await.unwrap().unwrap();
        assert_eq!(heard, b"TFCHAIN\x01");
    }
    let wrong_port = ChainControl::new(&chain.config.listen).mine(1).await.unwrap_err();
    assert!(wrong_port.to_string().contains("does not speak the chain control protocol"));
    assert_eq!(chain.client.tip().await.unwrap(), Cursor::genesis());
}

#[tokio::test]
async fn a_later_releases_request_is_refused_and_its_further_fields_are_skipped() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let mut stream = TcpStream::connect(chain.server.address()).await.unwrap();
    let (unknown, tip) = (b"\0\0\0\x04\x80\0\x01\x7f", b"\0\0\0\x05\0more");
    stream.write_all(&[&b"TFCHAIN\x01"[..], unknown, tip].concat()).await.unwrap();
    stream.read_u64().await.unwrap();
    for is_refused in [true, false] {
        let mut answer = vec![0; stream.read_u32().await.unwrap() as usize];
        stream.read_exact(&mut answer).await.unwrap();
        assert_eq!(answer[0], u8::from(is_refused));
    }
}

#[tokio::test]
async fn a_port_or_a_folder_in_use_is_named() {
    let folder = TempDir::new().unwrap();
    let taken = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let listen = taken.local_addr().unwrap().to_string();
    let error = run(Config { listen: listen.clone(), ..config(&folder) }).await.unwrap_err();
    assert!(format!("{error:#}").starts_with(&format!("cannot listen on {listen:?}: Address")));
    assert!(read_blocks(folder.path()).err().unwrap().to_string().contains("holds no chain"));
    let _chain = Chain::start(config(&folder)).await;
    let error = run(config(&folder)).await.unwrap_err();
    assert!(format!("{error:#}").contains("another process is using /"));
}

#[test]
fn a_config_is_read_as_people_save_it_and_its_faults_are_named() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("chain.toml");
    let read = |text: &str| {
        std::fs::write(&path, text).unwrap();
        Config::read(&path).map_err(|error| error.to_string())
    };
    let good = "\u{feff}listen = \"127.0.0.1:0\"\r\n\r\ndata_dir = \"data\"\r\n";
    assert_eq!(read(good), Ok(Config::new("127.0.0.1:0", folder.path().join("data"))));
    for (line, cause) in [
        ("block_ms = 0", "block_ms must be from 1"),
        ("block_txs = -1", "line 4"),
        ("blok_ms = 5", "unknown field `blok_ms`"),
    ] {
        assert!(read(&format!("{good}{line}")).unwrap_err().contains(cause), "{cause}");
    }
    assert!(read("").unwrap_err().contains("missing field `listen`"));
}

/// A call that cannot move between threads is of no use to a driver.
#[tokio::test]
async fn calls_work_from_spawned_tasks() {
    let folder = TempDir::new().unwrap();
    let task = async move {
        let chain = Chain::start(config(&folder)).await;
        let tx = chain.spends(1, 0).await;
        chain.broadcast(&tx).await;
        chain.control.mine(1).await.unwrap();
        chain.client.outputs(&[output(&tx[0], 1).outpoint]).await.unwrap()
    };
    let statuses = tokio::spawn(task).await.unwrap();
    assert_eq!(statuses, [OutputStatus::Unspent { height: 1, amount: 0 }]);
}

#[tokio::test]
async fn a_look_sends_its_greeting_and_every_request_before_it_hears_a_byte() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let [tx] = chain.spends(1, 0).await.try_into().unwrap();
    let (spent, tip) = (tx.input[0].previous_output, chain.control.mine(1).await.unwrap());
    let far = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (client, address) =
        (ChainClient::new(far.local_addr().unwrap().to_string()), chain.server.address());
    tokio::spawn(async move {
        let (mut phone, _) = far.accept().await.unwrap();
        let mut flight = phone.read_u64().await.unwrap().to_be_bytes().to_vec();
        for _request in ["broadcast", "tip", "fee rate", "outputs", "coins"] {
            let mut frame = vec![0; phone.read_u32().await.unwrap() as usize];
            phone.read_exact(&mut frame).await.unwrap();
            flight.extend((frame.len() as u32).to_be_bytes().into_iter().chain(frame));
        }
        let mut server = TcpStream::connect(address).await.unwrap();
        server.write_all(&flight).await.unwrap();
        let _ = tokio::io::copy(&mut server, &mut phone).await;
    });
    let look = client.look(vec![vec![tx]], &[spent], &[key(1).public()]).await.unwrap();
    assert_eq!((look.tip, look.rejections, look.coins[0].len()), (tip, vec![], 1));
    assert_eq!(look.outputs, [OutputStatus::Unspent { height: 1, amount: 10 * COIN }]);
    assert_eq!(chain.control.mempool_len().await.unwrap(), 1);
}

#[tokio::test]
async fn a_look_that_is_empty_or_too_large_for_one_flight_is_answered_whole() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    assert_eq!(chain.client.look(Vec::new(), &[], &[]).await.unwrap().tip.height, 0);
    let txs = chain.spends(3, 30_000).await;
    chain.control.mine(1).await.unwrap();
    let mut outpoints = vec![bitcoin::OutPoint::null(); 1500];
    outpoints.push(txs[0].input[0].previous_output);
    let mut keys = vec![key(2).public(); 300];
    keys.push(key(1).public());
    let packages = txs.into_iter().map(|tx| vec![tx]).collect();
    let look = chain.client.look(packages, &outpoints, &keys).await.unwrap();
    assert!(matches!(look.outputs[1500..], [OutputStatus::Unspent { .. }]));
    assert_eq!((look.coins.len(), look.coins[300].len()), (301, 3));
    assert_eq!(chain.control.mempool_len().await.unwrap(), 3);
}

#[tokio::test]
async fn an_offer_that_a_pin_refuses_is_in_the_next_block() {
    let folder = TempDir::new().unwrap();
    let (chain, owner) = (Chain::start(config(&folder)).await, key(1));
    let coin = chain.client.faucet(vec![(owner.public(), COIN)]).await.unwrap()[0];
    let offers = [fan_out(&[coin], 1000, 100_000), spend(&[coin], 1000)];
    let [pin, honest] = offers.map(|tx| sign(tx, &owner, COIN));
    let verdicts = chain.broadcast(&[pin, honest.clone()]).await;
    assert!(matches!(verdicts[..], [Ok(()), Err(Rejection::ReplacementTooCheap { .. })]));
    chain.control.mine(1).await.unwrap();
    let status = chain.client.outputs(&[coin.outpoint]).await.unwrap().remove(0);
    assert!(matches!(status, OutputStatus::Spent(Spend { tx, .. }) if *tx == honest));
}

#[tokio::test]
async fn a_secret_that_was_in_the_mempool_is_told_though_its_spend_is_gone() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    chain.control.forget_replaced().await.unwrap();
    let (owner, funding) = (key(9), Funding::new(1));
    let mut fund = spend(&chain.client.faucet(vec![(owner.public(), COIN)]).await.unwrap(), 1000);
    fund.output[0].script_pubkey = funding.script.clone();
    let fund = sign(fund, &owner, COIN);
    // `OP_DROP OP_TRUE`
    let script = ScriptBuf::from_bytes(vec![0x75, 0x51]);
    let commitment = funding.commitment(output(&fund, 0), script.to_p2wsh(), 1000);
    let locks = outputs(&commitment);
    assert_eq!(chain.broadcast(&[fund, commitment]).await, [Ok(()), Ok(())]);
    chain.control.mine(1).await.unwrap();
    for (item, fee) in [(&[7; 32][..], 1000), (&[], 5000)] {
        let mut tx = spend(&locks[..1], fee);
        tx.input[0].witness = bitcoin::Witness::from_slice(&[item, script.as_bytes()]);
        assert_eq!(chain.broadcast(&[tx]).await, [Ok(())]);
    }
    let shown = chain.client.shown(&[locks[0].outpoint, locks[1].outpoint]).await.unwrap();
    assert_eq!(shown, [(locks[0].outpoint, tallyfern_wire::Preimage([7; 32]))]);
}
