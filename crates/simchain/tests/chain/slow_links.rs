//! Clients on a narrow or long link to a real server.

use std::time::Duration;

use tallyfern_chain::{ChainClient, ChainEvent, Cursor};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc::Receiver;
use tokio::time::sleep;

use crate::server::{Chain, config, next};

/// Each link begins after `setup`, and then carries `bytes` from the server in each 100 ms.
async fn client_behind(chain: &Chain, setup: Duration, bytes: usize) -> ChainClient {
    client_beyond(chain, setup, Duration::ZERO, bytes).await
}

/// Each piece from the server is also held for `delay`.
async fn client_beyond(
    chain: &Chain,
    setup: Duration,
    delay: Duration,
    bytes: usize,
) -> ChainClient {
    ChainClient::new(proxy(chain, setup, delay, bytes).await)
}

async fn proxy(chain: &Chain, setup: Duration, delay: Duration, bytes: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let server = chain.server.address();
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (mut from_client, mut to_client) = near.into_split();
            let far = TcpStream::connect(server).await.unwrap();
            let (mut from_server, mut to_server) = far.into_split();
            tokio::spawn(async move { copy(&mut from_client, &mut to_server).await });
            tokio::spawn(async move {
                sleep(setup).await;
                let mut buffer = vec![0; bytes];
                while let Ok(length @ 1..) = from_server.read(&mut buffer).await {
                    sleep(delay).await;
                    if to_client.write_all(&buffer[..length]).await.is_err() {
                        break;
                    }
                    sleep(Duration::from_millis(100)).await;
                }
            });
        }
    });
    address
}

/// The only block is one page of over 480 kB.
async fn follow_a_large_block(bytes: usize) -> (TempDir, Chain, Receiver<ChainEvent>, ChainClient) {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    assert!(chain.broadcast(&chain.spends(6, 80_000).await).await.iter().all(Result::is_ok));
    chain.control.mine(1).await.unwrap();
    let client = client_behind(&chain, Duration::ZERO, bytes).await;
    (folder, chain, client.follow(Some(Cursor::genesis())), client)
}

#[tokio::test]
async fn a_page_that_takes_over_5_s_arrives_and_its_tip_is_not_believed() {
    let (_folder, chain, mut events, _) = follow_a_large_block(8000).await;
    // By then the server has made the page, with block 1 as the tip.
    sleep(Duration::from_secs(3)).await;
    chain.control.mine(1).await.unwrap();
    assert!(matches!(next(&mut events).await, ChainEvent::Connected(_)));
    assert_eq!(next(&mut events).await, ChainEvent::WasTip);
    assert!(matches!(next(&mut events).await, ChainEvent::Connected(_)));
    assert_eq!(next(&mut events).await, ChainEvent::AtTip { height: 2 });
}

#[tokio::test]
async fn a_page_that_only_trickles_is_given_up() {
    let (_folder, _chain, mut events, _) = follow_a_large_block(10).await;
    assert_eq!(next(&mut events).await, ChainEvent::Lost);
}

#[tokio::test]
async fn a_tower_at_8_kbit_reads_a_page_that_takes_over_30_s() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    assert_eq!(chain.broadcast(&chain.spends(1, 31_000).await).await, [Ok(())]);
    chain.control.mine(1).await.unwrap();
    let mut events =
        client_behind(&chain, Duration::ZERO, 100).await.follow(Some(Cursor::genesis()));
    assert!(matches!(next(&mut events).await, ChainEvent::Connected(_)), "the page is given up");
}

/// Neither link brings the page within 5 s, and the first would take eight minutes.
#[tokio::test]
async fn a_narrow_link_gives_way_to_a_wider_one() {
    let (_folder, chain, _, _) = follow_a_large_block(8000).await;
    let narrow = proxy(&chain, Duration::ZERO, Duration::ZERO, 100).await;
    let wider = proxy(&chain, Duration::ZERO, Duration::ZERO, 8000).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = ChainClient::new(listener.local_addr().unwrap().to_string());
    tokio::spawn(async move {
        for way in [narrow].into_iter().chain(std::iter::repeat(wider)) {
            let (mut near, _) = listener.accept().await.unwrap();
            let mut far = TcpStream::connect(way).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let mut events = client.follow(Some(Cursor::genesis()));
    while !matches!(next(&mut events).await, ChainEvent::Connected(_)) {}
}

/// A new link takes two round trips of 10.25 s.
#[tokio::test]
async fn a_tower_that_is_over_10_s_from_the_chain_gets_its_penalty_in() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let far = ChainClient::patient(
        proxy(&chain, Duration::from_millis(20_500), Duration::ZERO, 1 << 16).await,
    );
    let mut events = far.follow(None);
    assert_eq!(next(&mut events).await, ChainEvent::WasTip);
    assert_eq!(far.broadcast(vec![chain.spends(1, 1).await]).await.unwrap(), [Ok(())]);
}

/// A new link takes two round trips of 16 s.
#[tokio::test]
async fn a_tower_that_is_over_15_s_from_the_chain_reads_its_blocks() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    chain.control.mine(1).await.unwrap();
    let client = client_behind(&chain, Duration::from_secs(32), 1 << 16).await;
    let mut events = client.follow(Some(Cursor::genesis()));
    assert!(matches!(next(&mut events).await, ChainEvent::Connected(_)), "the chain is given up");
}

#[tokio::test]
async fn a_relays_leader_reads_a_page_that_takes_over_5_s_and_knows_that_it_is_slow() {
    let (_folder, _chain, mut events, client) = follow_a_large_block(8000).await;
    assert!(!client.has_slow_pages());
    assert!(matches!(next(&mut events).await, ChainEvent::Connected(_)), "the page is given up");
    assert!(client.has_slow_pages());
}

#[tokio::test]
async fn a_tower_that_is_over_5_s_from_the_chain_reads_its_blocks() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    chain.control.mine(1).await.unwrap();
    let client = client_beyond(&chain, Duration::ZERO, Duration::from_millis(5100), 1 << 16).await;
    let mut events = client.follow(Some(Cursor::genesis()));
    assert!(matches!(next(&mut events).await, ChainEvent::Connected(_)), "the chain is given up");
    assert_eq!(next(&mut events).await, ChainEvent::WasTip);
}

#[tokio::test]
async fn a_tower_that_is_over_5_s_from_the_chain_gets_its_answers() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let far = proxy(&chain, Duration::ZERO, Duration::from_millis(5100), 1 << 16).await;
    assert_eq!(ChainClient::patient(far).tip().await.unwrap(), Cursor::genesis());
}

/// Its later dials come to the listener.
async fn follow_on_a_slow_first_link() -> (impl Sized, TcpListener, Receiver<ChainEvent>) {
    let (folder, chain, _, _) = follow_a_large_block(8000).await;
    let narrow = proxy(&chain, Duration::ZERO, Duration::ZERO, 8000).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = ChainClient::new(listener.local_addr().unwrap().to_string());
    let events = client.follow(Some(Cursor::genesis()));
    let (mut near, _) = listener.accept().await.unwrap();
    let mut far = TcpStream::connect(narrow).await.unwrap();
    tokio::spawn(async move { copy_bidirectional(&mut near, &mut far).await });
    ((chain, folder), listener, events)
}

#[tokio::test]
async fn another_link_is_tried_while_a_slow_page_comes() {
    let (_chain, listener, mut events) = follow_on_a_slow_first_link().await;
    tokio::select! {
        biased;
        event = next(&mut events) => {
            assert!(!matches!(event, ChainEvent::Connected(_)), "the slow page is awaited");
        }
        link = listener.accept() => drop(link.unwrap()),
    }
}

/// The dial and the greeting each take a round trip of 2.6 s.
#[tokio::test]
async fn a_phone_is_answered_though_its_link_takes_over_5_s_to_begin() {
    let folder = TempDir::new().unwrap();
    let chain = Chain::start(config(&folder)).await;
    let one = proxy(&chain, Duration::from_millis(5200), Duration::ZERO, 1000).await;
    let [one, three] = [one.clone(), [one.as_str(); 3].join(",")].map(ChainClient::on_phone);
    tokio::try_join!(one.tip(), three.tip()).unwrap();
}
