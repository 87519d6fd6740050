//! Small flights between servers go by datagram, and TCP makes up for whatever those fail to do.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tallyfern_net::{CloseCause, ConnectionId, Event, Limits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::middlebox::free_address;
use crate::rig::{Node, Pair, dial_to, eventually, stay_quiet};

const LIMITS: Limits = Limits {
    idle_timeout: Duration::from_secs(3),
    keep_alive: Some(Duration::from_millis(250)),
    ..Limits::servers()
};

/// Gives the datagrams that go on in place of one, and is told whether that is the dialler's.
type Meddler = Box<dyn FnMut(Vec<u8>, bool) -> Vec<Vec<u8>> + Send>;

struct Path {
    meddler: Arc<Mutex<Meddler>>,
    carries_tcp: watch::Sender<bool>,
    tcp_reads: Arc<AtomicUsize>,
}

impl Path {
    /// With its address.
    async fn to(server: SocketAddr) -> (Self, String) {
        let (address, meddler): (_, Meddler) = (free_address(), Box::new(|it, _| vec![it]));
        let (carries_tcp, reads) = (watch::Sender::new(true), Arc::<AtomicUsize>::default());
        let path =
            Self { meddler: Arc::new(meddler.into()), carries_tcp, tcp_reads: reads.clone() };
        let (socket, meddler) = (UdpSocket::bind(&address).await.unwrap(), path.meddler.clone());
        let (listener, open) =
            (TcpListener::bind(&address).await.unwrap(), path.carries_tcp.clone());
        // The server sees both come from one host.
        let onward = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        tokio::spawn(async move {
            let (mut out, mut back, mut dialler) = (vec![0; 9000], vec![0; 9000], server);
            loop {
                let (datagram, is_diallers) = tokio::select! {
                    Ok((bytes, from)) = socket.recv_from(&mut out) => {
                        dialler = from;
                        (out[..bytes].to_vec(), true)
                    }
                    Ok(bytes) = onward.recv(&mut back) => (back[..bytes].to_vec(), false),
                };
                let (by, to) = if is_diallers { (&onward, server) } else { (&socket, dialler) };
                let datagrams = meddler.lock().unwrap()(datagram, is_diallers);
                for datagram in datagrams {
                    by.send_to(&datagram, to).await.ok();
                }
            }
        });
        tokio::spawn(async move {
            let (from_dialler, to_dialler) = listener.accept().await.unwrap().0.into_split();
            let (from_server, to_server) = TcpStream::connect(server).await.unwrap().into_split();
            tokio::spawn(carry(from_dialler, to_server, open.subscribe(), reads.clone()));
            carry(from_server, to_dialler, open.subscribe(), reads).await;
        });
        (path, address)
    }

    fn meddle(&self, meddler: impl FnMut(Vec<u8>, bool) -> Vec<Vec<u8>> + Send + 'static) {
        *self.meddler.lock().unwrap() = Box::new(meddler);
    }
}

async fn carry(
    mut from: OwnedReadHalf,
    mut to: OwnedWriteHalf,
    mut open: watch::Receiver<bool>,
    reads: Arc<AtomicUsize>,
) {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(bytes @ 1..) = from.read(&mut buffer).await {
        reads.fetch_add(1, Relaxed);
        open.wait_for(|&it| it).await.ok();
        to.write_all(&buffer[..bytes]).await.ok();
    }
}

async fn linked() -> (Pair, Path) {
    let (mut client, mut server) = (Node::client(), Node::relay(&free_address(), LIMITS).await);
    let (path, address) = Path::to(server.address.parse().unwrap()).await;
    client.board.keep_dialling(dial_to(&[&address], LIMITS));
    let inbound = server.answer(b"welcome").await;
    let Event::Dialled { connection: outbound, .. } = client.next().await else { panic!() };
    assert_eq!(client.frame(outbound).await, b"welcome");
    (Pair { client, server, outbound, inbound }, path)
}

async fn exchange(Pair { client, server, outbound, inbound }: &mut Pair, frame: &[u8]) {
    client.board.send(*outbound, frame.to_vec());
    server.board.send(*inbound, frame.to_vec());
    assert_eq!(server.frame(*inbound).await, frame);
    assert_eq!(client.frame(*outbound).await, frame);
}

/// Returns once a frame has crossed each way while TCP carried nothing.
async fn await_shortcut(pair: &mut Pair, path: &Path) {
    let crossed = async {
        loop {
            path.carries_tcp.send_replace(false);
            let mut both = Box::pin(exchange(pair, b"by datagram"));
            let has_crossed = timeout(Duration::from_millis(200), &mut both).await.is_ok();
            path.carries_tcp.send_replace(true);
            if has_crossed {
                return;
            }
            both.await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    eventually(crossed).await;
}

async fn with_shortcut() -> (Pair, Path) {
    let (mut pair, path) = linked().await;
    await_shortcut(&mut pair, &path).await;
    (pair, path)
}

/// A stall costs a keep-alive or a bare acknowledgement, so the best try counts.
#[tokio::test]
async fn a_question_and_its_answer_take_one_packet_each() {
    let (mut pair, path) = linked().await;
    let datagrams = Arc::new(AtomicUsize::new(0));
    let counter = datagrams.clone();
    path.meddle(move |it, _| {
        counter.fetch_add(1, Relaxed);
        vec![it]
    });
    let best_try = async {
        loop {
            let before = (datagrams.load(Relaxed), path.tcp_reads.load(Relaxed));
            let Pair { client, server, outbound, inbound } = &mut pair;
            for _ in 0..5 {
                client.board.send(*outbound, vec![1; 1000]);
                server.frame(*inbound).await;
                server.board.send(*inbound, vec![2; 100]);
                client.frame(*outbound).await;
                // Linux would acknowledge a segment by now.
                sleep(Duration::from_millis(50)).await;
            }
            if (datagrams.load(Relaxed), path.tcp_reads.load(Relaxed)) == (before.0 + 10, before.1)
            {
                return;
            }
        }
    };
    eventually(best_try).await;
}

#[tokio::test]
async fn a_link_goes_on_when_datagrams_stop_either_way_and_takes_them_again_afterwards() {
    let losses: [fn(&[u8], bool) -> bool; 4] =
        [|_, _| true, |_, out| out, |_, out| !out, |it, _| it.len() > 500];
    let tries = losses.map(|is_lost| async move {
        let (mut pair, path) = with_shortcut().await;
        path.meddle(move |it, out| Vec::from_iter((!is_lost(&it, out)).then_some(it)));
        exchange(&mut pair, &[1; 1000]).await;
        sleep(LIMITS.idle_timeout * 3 / 2).await;
        exchange(&mut pair, &[2; 1000]).await;
        path.meddle(|it, _| vec![it]);
        await_shortcut(&mut pair, &path).await;
    });
    futures_util::future::join_all(tries).await;
}

#[tokio::test]
async fn frames_of_all_sizes_arrive_once_and_in_order_whatever_becomes_of_datagrams() {
    async fn expect(node: &mut Node, on: ConnectionId, frames: &[Vec<u8>]) {
        for frame in frames {
            assert!(node.frame(on).await == *frame);
        }
    }
    let tries = (0..8).map(|seed| async move {
        let (mut pair, path) = with_shortcut().await;
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..3 {
            let (mut luck, mut held) = (ChaCha8Rng::seed_from_u64(random.random()), [None, None]);
            path.meddle(move |mut it, out| match luck.random_range(0..40) {
                0 => Vec::new(),
                1 => Vec::from_iter(held[usize::from(out)].replace(it)),
                2..=4 => [it].into_iter().chain(held[usize::from(out)].clone()).collect(),
                5..=8 => vec![it.clone(), it],
                9 => {
                    let (whole, at) = (it.clone(), luck.random_range(0..it.len()));
                    it[at] ^= 1;
                    vec![it, whole[..at].to_vec(), whole]
                }
                _ => vec![it],
            });
            let mut frames = Vec::new();
            for _ in 0..60 {
                let most = [10, 1000, 1000, 20_000, 200_000][random.random_range(0..5)];
                let mut frame = vec![0; random.random_range(0..most)];
                random.fill(&mut frame[..]);
                pair.client.board.send(pair.outbound, frame.clone());
                pair.server.board.send(pair.inbound, frame.clone());
                frames.push(frame);
                sleep(Duration::from_millis(random.random_range(0..3))).await;
            }
            expect(&mut pair.server, pair.inbound, &frames).await;
            expect(&mut pair.client, pair.outbound, &frames).await;
            path.meddle(|it, _| vec![it]);
            await_shortcut(&mut pair, &path).await;
        }
    });
    futures_util::future::join_all(tries).await;
}

#[tokio::test]
async fn a_close_delivers_the_frames_whose_datagrams_were_lost() {
    let (Pair { mut client, server, outbound, inbound }, path) = with_shortcut().await;
    let (lost, mut has_lost) = watch::channel(false);
    path.meddle(move |it, _| {
        lost.send_modify(|lost| *lost |= it.len() > 1000);
        Vec::new()
    });
    server.board.send(inbound, vec![7; 1000]);
    eventually(has_lost.wait_for(|&it| it)).await.unwrap();
    server.board.close(inbound);
    assert_eq!(client.frame(outbound).await, [7; 1000]);
    assert_eq!(client.closed(outbound).await, CloseCause::PeerClosed);
}

#[tokio::test]
async fn datagrams_do_not_keep_a_link_alive_whose_tcp_is_dead() {
    let (Pair { client, mut server, outbound, inbound }, path) = with_shortcut().await;
    path.carries_tcp.send_replace(false);
    client.board.send(outbound, vec![0; 100_000]);
    assert_eq!(server.closed(inbound).await, CloseCause::IdleTimeout);
}

#[tokio::test]
async fn replayed_datagrams_bring_no_frame_and_show_no_life() {
    let (mut pair, path) = with_shortcut().await;
    let heard = Arc::new(Mutex::new(Vec::new()));
    let tape = heard.clone();
    path.meddle(move |it, out| {
        tape.lock().unwrap().extend(out.then(|| it.clone()));
        vec![it]
    });
    await_shortcut(&mut pair, &path).await;
    path.meddle(|_, _| Vec::new());
    path.carries_tcp.send_replace(false);
    let (heard, server) = (heard.lock().unwrap().clone(), pair.server.address.clone());
    tokio::spawn(async move {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        for datagram in heard.iter().cycle() {
            socket.send_to(datagram, &server).await.ok();
            sleep(Duration::from_millis(20)).await;
        }
    });
    assert_eq!(pair.server.closed(pair.inbound).await, CloseCause::IdleTimeout);
}

#[tokio::test]
async fn an_owner_that_reads_nothing_for_a_while_loses_neither_frames_nor_the_link() {
    let (Pair { client, mut server, outbound, inbound }, _path) = with_shortcut().await;
    let frame = |number: u32| number.to_be_bytes().repeat(250);
    for number in 0..20_000 {
        client.board.send(outbound, frame(number));
        if number % 8 == 0 {
            sleep(Duration::from_millis(1)).await;
        }
    }
    sleep(LIMITS.idle_timeout).await;
    assert!(server.board.traffic().received_bytes < 4_000_000);
    for number in 0..20_000 {
        assert_eq!(server.frame(inbound).await, frame(number));
    }
    stay_quiet(&mut [client, server], LIMITS.idle_timeout).await;
}
