//! Strangers on the sockets of a real cluster, while two honest phones pay each other.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tallyfern_fuzz::dice::seeded_input;
use tallyfern_lab::cluster::{Cluster, Shape};
use tallyfern_lab::script::{Node, Reader};
use tallyfern_net::{CloseCause, ConnectionId, Dial, Event, Limits, Switchboard};
use tallyfern_wallet::phone::{FolderKeystore, Key, Phone};
use tallyfern_wallet::{Expiry, Order};
use tallyfern_wire::channel::Open;
use tallyfern_wire::crypto::{DhPublic, Secret, Signature};
use tallyfern_wire::limits::{MAX_FRAME_MESSAGES, MAX_PHONE_FRAME_BYTES, PROTOCOL_VERSION};
use tallyfern_wire::peer::ToPeer;
use tallyfern_wire::phone::{Hello, ToRelay};
use tallyfern_wire::{RelayId, codec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::mpsc::Receiver;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Only a test that has already failed waits this long.
const PATIENCE: Duration = Duration::from_secs(90);
const RELAY: RelayId = RelayId(1);
/// No limit of the sender's own gets in its way.
const UNRULY: Limits =
    Limits { max_frame_bytes: 8 << 20, max_queued_bytes: 1 << 30, ..Limits::phones() };

#[derive(Clone)]
struct Target {
    address: String,
    key: DhPublic,
    hello: Vec<u8>,
}

struct Stranger {
    board: Switchboard,
    events: Receiver<Event>,
    connection: ConnectionId,
}

impl Stranger {
    fn dial(Target { address, key, hello }: Target, seed: Secret) -> Self {
        let ((board, events), own_key) = (Switchboard::new(), Arc::new(seed.link_key()));
        let dial = Dial { addresses: vec![address], own_key, peer_key: key, hello, limits: UNRULY };
        Self { connection: board.dial(dial), board, events }
    }

    async fn greeted(target: &Target) -> Self {
        let mut stranger = Self::dial(target.clone(), Secret::random());
        let greeting = stranger.events.recv().await;
        assert!(matches!(greeting, Some(Event::Frame { .. })), "got {greeting:?}");
        stranger
    }

    async fn expect_cut_after(mut self, frame: Vec<u8>) {
        self.board.send(self.connection, frame);
        loop {
            if let Some(Event::Closed { cause, .. }) = self.events.recv().await {
                return assert!(matches!(cause, CloseCause::PeerClosed | CloseCause::NotAccepting));
            }
        }
    }
}

async fn expect_close_after(address: &str, bytes: &[u8]) {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let _ = stream.write_all(bytes).await;
    let _ = stream.read_to_end(&mut Vec::new()).await;
}

async fn junk(relay: &Target, tower: &Target, chain: &str) {
    for seed in 0..20 {
        let junk = seeded_input(seed);
        let record = [&(junk.len() as u16).to_be_bytes(), &junk[..]].concat();
        for target in [relay, tower] {
            expect_close_after(&target.address, &junk).await;
            let opening = [&[b'T', b'F', PROTOCOL_VERSION, 1], &record[..]].concat();
            expect_close_after(&target.address, &opening).await;
        }
        expect_close_after(chain, &junk).await;
        // Each kind of request, with more after it than any takes. That may pass for a later
        // release's fields, so a request of no kind follows.
        let request = [&[seed as u8 % 8], &junk[..]].concat();
        let length = (request.len() as u32).to_be_bytes();
        let bytes = [&b"TFCHAIN\x01"[..], &length, &request, &length, &[0x7f], &junk].concat();
        expect_close_after(chain, &bytes).await;
    }
    expect_close_after(chain, b"TFCHAIN\x01\xff\xff\xff\xff").await;
    for target in [relay, tower] {
        for frame in [vec![0xff; 100], vec![1; MAX_PHONE_FRAME_BYTES + 1]] {
            Stranger::greeted(target).await.expect_cut_after(frame).await;
        }
    }
    let bad_hello = Target { hello: vec![0xff; 60_000], ..relay.clone() };
    Stranger::dial(bad_hello, Secret::random()).expect_cut_after(Vec::new()).await;
}

async fn out_of_turn(relay: &Target, peer_seed: Secret) {
    let fund = Open::Fund { commitment: Signature([0; 64]), inputs: Vec::new() };
    let from_phone = ToRelay::Open(Box::new(fund.clone()));
    let pings = codec::encode(&ToRelay::Ping).repeat(MAX_FRAME_MESSAGES + 1);
    for frame in [codec::encode(&from_phone), pings] {
        Stranger::greeted(relay).await.expect_cut_after(frame).await;
    }
    let peer = Stranger::dial(Target { hello: Vec::new(), ..relay.clone() }, peer_seed);
    peer.expect_cut_after(codec::encode(&ToPeer::Open(Box::new(fund)))).await;
}

/// One says nothing, and one sends a byte of its hello every half second.
async fn dawdlers(address: &str) {
    let trickle = async {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(&[b'T', b'F', PROTOCOL_VERSION, 1, 0xff, 0xff]).await.unwrap();
        while stream.write_all(&[0]).await.is_ok() {
            sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::join!(expect_close_after(address, &[]), trickle);
}

/// Pings without end through a pipe that passes nothing back after the greeting.
async fn deaf_phone(relay: &Target) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let pipe = async {
        let (mut near, _) = listener.accept().await.unwrap();
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        let mut far = socket.connect(relay.address.parse().unwrap()).await.unwrap();
        let ((mut near_in, mut near_out), (mut far_in, mut far_out)) = (near.split(), far.split());
        let greet = async {
            let mut greeting = [0; 4096];
            let length = far_in.read(&mut greeting).await.unwrap();
            near_out.write_all(&greeting[..length]).await.unwrap();
        };
        tokio::join!(tokio::io::copy(&mut near_in, &mut far_out), greet).0
    };
    let ping = async {
        let stranger = Stranger::greeted(&Target { address, ..relay.clone() }).await;
        let pings = codec::encode(&ToRelay::Ping).repeat(MAX_FRAME_MESSAGES);
        loop {
            (0..16).for_each(|_| stranger.board.send(stranger.connection, pings.clone()));
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        piped = pipe => assert!(piped.is_err(), "the relay is to reset the connection"),
        () = ping => {}
    }
}

/// Pings as fast as the relay will read, and reads the answers.
async fn flood(relay: &Target) -> Infallible {
    let (mut stranger, mut queued_bytes) = (Stranger::greeted(relay).await, 0);
    let pings = codec::encode(&ToRelay::Ping).repeat(256);
    loop {
        while queued_bytes < stranger.board.traffic().sent_bytes + (1 << 20) {
            stranger.board.send(stranger.connection, pings.clone());
            queued_bytes += 4 + pings.len() as u64;
        }
        while let Ok(event) = stranger.events.try_recv() {
            if let Event::Closed { .. } = event {
                (stranger, queued_bytes) = (Stranger::greeted(relay).await, 0);
            }
        }
        sleep(Duration::from_millis(1)).await;
    }
}

async fn new_phone(cluster: &Cluster, relay: RelayId) -> Phone {
    let path = cluster.folder().0.join(format!("{relay}.wallet"));
    let key = Key::Raw(Secret::random());
    let keystore = std::sync::Arc::new(FolderKeystore::new(cluster.folder().0.join("marks")));
    let mut phone =
        Phone::create(&path, &key, keystore, (**cluster.directory()).clone(), relay).unwrap();
    phone.open_from_faucet(1_000_000, 1_000_000).await.unwrap();
    let is_open = |phone: &Phone| phone.wallet().channel().is_some();
    assert!(phone.run_until(PATIENCE, drop, is_open).await.unwrap());
    phone
}

async fn pay(payer: &mut Phone, payee: &mut Phone, id: u64) {
    let (invoice, before) = (payee.wallet().invoice(), payee.wallet().balance().spendable);
    let order = Order { id, invoice, amount: 10, memo: String::new(), expiry: Expiry::After(1000) };
    payer.pay(order).unwrap();
    let (sent, got) = tokio::join!(
        payer.run_until(PATIENCE, drop, |it| it.wallet().is_settled()),
        payee.run_until(PATIENCE, drop, |it| {
            it.wallet().is_settled() && it.wallet().balance().spendable == before + 10
        }),
    );
    assert!(sent.unwrap() && got.unwrap(), "payment {id} is stuck");
}

async fn start(dir: &Path) -> Cluster {
    let world =
        br#"{"world": {"phones": 2, "relays": 2, "replicas": 1, "towers": 3, "block_ms": 200}}"#;
    let shape = Shape::from(Reader::new(&world[..]).unwrap().world());
    let program = Path::new(env!("CARGO_BIN_EXE_tallyfern"));
    let cluster = Cluster::create(dir, shape, program).await.unwrap();
    cluster.start_all().await.unwrap();
    cluster.fund().await.unwrap();
    for relay in cluster.shape().relay_ids() {
        cluster.fund_hosting("test", relay, 1, 1_000_000).await.unwrap();
    }
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn strangers_lose_their_connections_while_honest_phones_pay() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = start(&dir.path().join("cluster")).await;
    let (mut alice, mut bob) =
        tokio::join!(new_phone(&cluster, RelayId(0)), new_phone(&cluster, RELAY));
    let directory = cluster.directory();
    let (relay, tower) = (directory.relay(RELAY).unwrap(), &directory.towers[0]);
    let hello = codec::encode(&Hello { attempt: 1, ..Hello::default() });
    let relay = Target { address: relay.addresses[0].clone(), key: relay.link_key, hello };
    let tower = Target { address: tower.address.clone(), key: tower.link_key, hello: Vec::new() };

    let flooded = relay.clone();
    let _flood = JoinSet::from_iter([async move { flood(&flooded).await }]);
    let is_over = std::cell::Cell::new(false);
    let strangers = async {
        let all = async {
            tokio::join!(
                junk(&relay, &tower, &directory.chain),
                out_of_turn(&relay, cluster.shape().relay_seed(RelayId(0))),
                dawdlers(&relay.address),
                dawdlers(&tower.address),
                deaf_phone(&relay),
            )
        };
        timeout(PATIENCE, all).await.expect("a stranger keeps its connection");
        is_over.set(true);
    };
    let payments = async {
        let mut id = 0;
        // At least one round starts among the strangers, and the last starts after them.
        loop {
            let is_last = is_over.get();
            pay(&mut alice, &mut bob, id).await;
            pay(&mut bob, &mut alice, id).await;
            if is_last {
                break;
            }
            id += 1;
            sleep(Duration::from_millis(200)).await;
        }
    };
    cluster.unless_a_node_exits(async { Ok(tokio::join!(strangers, payments)) }).await.unwrap();
    assert!(cluster.usage(Node::Replica(RELAY, 0)).peak_rss_mb < 200.0);
}
