//! Pipes that misbehave, lapse or die, on real loopback sockets.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use snow::Builder;
use tallyfern_net::datagram::{Datagram, Hello, Kind, Notice, Outlook, Packet, Sealed, Tail};
use tallyfern_net::{CloseCause, ConnectionId, Event, Limits};
use tallyfern_wire::codec;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::middlebox::{Middlebox, Tcp, free_address};
use crate::raw::{PREAMBLE, read_record, read_to_close, record};
use crate::rig::*;

const PHONES: Limits = Limits::phones();

/// A pipe that has been joined with a record of `frames`, the server's id for it, and that record.
async fn raw_pipe(server: &mut Node, frames: &[u8]) -> (TcpStream, ConnectionId, Vec<u8>) {
    let (own, peer) = (key(CLIENT), key(SERVER).public());
    let builder = Builder::new("Noise_IK_25519_ChaChaPoly_SHA256".parse().unwrap());
    let builder = builder.prologue(&PREAMBLE).unwrap().local_private_key(&own.secret().0).unwrap();
    let mut handshake = builder.remote_public_key(&peer.0).unwrap().build_initiator().unwrap();
    let mut message = [0; 96];
    handshake.write_message(&[], &mut message).unwrap();
    let hello = Hello {
        stamp: 0,
        round_trip_ms: 300,
        mark: 0,
        is_clean: false,
        kbit_s: 0,
        message: &message,
        tail: Tail::Padding(0),
    };
    let mut pipe = TcpStream::connect(&server.address).await.unwrap();
    let opening = record(&Datagram::Hello(hello).to_bytes());
    pipe.write_all(&[&PREAMBLE[..], &[11], &opening].concat()).await.unwrap();
    let connection = server.answer(b"welcome").await;

    pipe.read_u32().await.unwrap();
    let welcome = read_record(&mut pipe).await;
    let Some(Datagram::Sealed(Sealed { id, welcome: Some((_, message_2)), .. })) =
        Datagram::read(&welcome)
    else {
        panic!("it is no welcome");
    };
    handshake.read_message(message_2, &mut []).unwrap();
    let data = frames.to_vec();
    let plain = codec::encode(&Packet { kind: Kind::Piped, data, ..Packet::default() });
    let mut message = vec![0; plain.len() + 16];
    let ciphers = handshake.into_stateless_transport_mode().unwrap();
    ciphers.write_message(0, &plain, &mut message).unwrap();
    let sealed = Sealed { id, welcome: None, number: 0, message: &message };
    let large = record(&Datagram::Sealed(sealed).to_bytes());
    pipe.write_all(&large).await.unwrap();
    server.frame(connection).await;
    (pipe, connection, large)
}

#[tokio::test]
async fn a_pipe_that_follows_a_hello_by_datagram_has_a_whole_handshakes_time() {
    let handshake_timeout = Duration::from_secs(4);
    let mut server = Node::relay(&free_address(), Limits { handshake_timeout, ..PHONES }).await;
    let lossy = Middlebox::start(&server.address, Tcp::Hangs, |_, is_phones| is_phones).await;
    let phone = Node::client();
    phone.board.dial_by_datagram(dial_to(&[&lossy.address], PHONES), Outlook::default());
    let connection = server.answer(b"welcome").await;
    sleep(handshake_timeout / 8).await;
    let (mut pipe, began) = (TcpStream::connect(&server.address).await.unwrap(), Instant::now());
    let hello = record(&lossy.seen().from_phone[0]);
    pipe.write_all(&[&PREAMBLE[..], &[11], &hello].concat()).await.unwrap();
    assert_eq!(server.closed(connection).await, CloseCause::HandshakeTimeout);
    assert!(began.elapsed() >= handshake_timeout);
}

fn large_frame() -> Vec<u8> {
    [&60_000_u32.to_be_bytes()[..], &[0; 60_000]].concat()
}

#[tokio::test]
async fn one_connection_cannot_make_the_server_keep_hundreds_of_sockets() {
    let slow = Limits { max_frame_bytes: 1024, max_queued_bytes: 16_384, ..PHONES };
    let mut server = Node::relay(&free_address(), slow).await;
    // These empty frames take half an hour to hand over.
    let (_pipe, _, joining) = raw_pipe(&mut server, &[0; 64_000]).await;
    let names_it = Notice::Receipt.datagram(Datagram::read(&joining[2..]).unwrap().id());
    let mut others = Vec::new();
    for _ in 0..200 {
        let mut other = TcpStream::connect(&server.address).await.unwrap();
        other.write_all(&[&PREAMBLE[..], &[11], &record(&names_it)].concat()).await.unwrap();
        others.push(other);
    }
    let mut closings = JoinSet::new();
    for mut other in others {
        closings.spawn(async move { read_to_close(&mut other).await });
    }
    while closings.len() > 4 {
        let closed = closings.join_next().await.unwrap();
        let kept = closings.len() + 1;
        assert!(closed.is_ok(), "{kept} sockets that have proven nothing are kept for one seat");
    }
}

/// The pipes are hung up on, and send on until they are cut off. Gives the bytes that the server has
/// read in all, and the most of empty records that it has read between two turns of this task.
async fn overstay(limits: Limits, count: usize, frames: &[u8]) -> (u64, u64) {
    let (mut server, mut pipes) = (Node::relay(&free_address(), limits).await, Vec::new());
    for _ in 0..count {
        pipes.push(raw_pipe(&mut server, frames).await);
    }
    let (mut read_bytes, mut most_at_once) = (server.board.traffic().received_bytes, 0);
    let empty_from = read_bytes + pipes.iter().map(|it| 20 * it.2.len() as u64).sum::<u64>();
    let overstay = |(pipe, connection, large): (TcpStream, _, Vec<u8>)| {
        server.board.close(connection);
        let mut pipe = pipe.into_std().unwrap();
        pipe.set_nonblocking(false).unwrap();
        std::thread::spawn(move || -> std::io::Result<()> {
            let empty_records = vec![0; 1 << 16];
            // The kernel widens its window, as it does by itself on a path with a real round trip.
            (0..20).try_for_each(|_| pipe.write_all(&large))?;
            loop {
                pipe.write_all(&empty_records)?;
            }
        })
    };
    let senders = Vec::from_iter(pipes.into_iter().map(overstay));
    eventually(async {
        while !senders.iter().all(|it| it.is_finished()) {
            tokio::task::yield_now().await;
            let before = std::mem::replace(&mut read_bytes, server.board.traffic().received_bytes);
            most_at_once = most_at_once.max(read_bytes.saturating_sub(before.max(empty_from)));
        }
    })
    .await;
    (read_bytes, most_at_once)
}

#[tokio::test]
async fn pipes_that_were_closed_cannot_keep_the_thread_from_other_tasks() {
    const READ_BYTES: u64 = 1 << 16;
    // At this pace the close ends before one read's records do, however fast the machine is.
    let slow = Limits { max_frame_bytes: 1024, max_queued_bytes: 16_384, ..PHONES };
    let (read_bytes, _) = overstay(slow, 1, &[0; 4]).await;
    assert!(read_bytes < 2 * READ_BYTES, "{read_bytes} bytes of a closed pipe were not paced");

    // At this one it never sleeps, so it must yield, and look at its deadline.
    let fast = Limits { max_queued_bytes: 1 << 40, ..PHONES };
    let (_, at_once) = overstay(fast, 1, &large_frame()).await;
    assert!(at_once < 2 * READ_BYTES, "the thread has read {at_once} bytes without yielding");

    // The 1.3 MB of large records, and the empty ones that the pace allows until the close ends.
    let (read_bytes, _) = overstay(PHONES, 16, &large_frame()).await;
    assert!(read_bytes < 16 * 2_500_000, "the thread has read {read_bytes} bytes of closed pipes");
}

#[tokio::test]
async fn unfinished_records_in_pipes_count_against_the_budget() {
    let small = Limits { max_queued_bytes: 8192, ..PHONES };
    let (mut server, mut pipes) = (Node::relay(&free_address(), small).await, Vec::new());
    for _ in 0..40 {
        pipes.push(raw_pipe(&mut server, &large_frame()).await.0);
    }
    sleep(Duration::from_millis(500)).await;
    // Two and a half times the budget.
    for pipe in &mut pipes {
        let _ = pipe.write_all(&[255; 65_000]).await;
    }
    let event = timeout(Duration::from_secs(30), server.events.recv()).await;
    let limit_bytes = small.max_shared_bytes();
    assert!(
        matches!(&event, Ok(Some(Event::Closed { cause, .. }))
            if *cause == CloseCause::OverBudget { limit_bytes }),
        "2,600,000 bytes are held against a budget of {limit_bytes}, and nobody goes: {event:?}"
    );
}

/// A phone's way to one server.
struct Radio {
    address: String,
    state: Arc<RadioState>,
    _tasks: JoinSet<()>,
}

#[derive(Default)]
struct RadioState {
    /// Datagrams are lost.
    is_fading: AtomicBool,
    loses_first_tcp_packets: AtomicBool,
    /// Datagrams come from another address, and the TCP connections so far carry nothing more.
    has_moved: AtomicBool,
    tcp_connections: AtomicUsize,
}

impl Radio {
    async fn start(server: &str, loses_first_tcp_packets: bool) -> Self {
        let (address, server) = (free_address(), server.parse::<SocketAddr>().unwrap());
        let (state, mut tasks) = (Arc::new(RadioState::default()), JoinSet::new());
        state.loses_first_tcp_packets.store(loses_first_tcp_packets, SeqCst);
        let (front, shared) = (UdpSocket::bind(&address).await.unwrap(), state.clone());
        let old = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let new = UdpSocket::bind("127.0.0.2:0").await.unwrap();
        tasks.spawn(async move {
            let ([mut up, mut down, mut moved], mut phone) = ([[0; 2000]; 3], server);
            loop {
                let has_moved = || shared.has_moved.load(SeqCst);
                let passes = || !shared.is_fading.load(SeqCst);
                tokio::select! {
                    Ok((length, from)) = front.recv_from(&mut up) => if passes() {
                        phone = from;
                        let back = if has_moved() { &new } else { &old };
                        let _ = back.send_to(&up[..length], server).await;
                    },
                    Ok(length) = old.recv(&mut down) => if passes() && !has_moved() {
                        let _ = front.send_to(&down[..length], phone).await;
                    },
                    Ok(length) = new.recv(&mut moved) => if passes() {
                        let _ = front.send_to(&moved[..length], phone).await;
                    },
                }
            }
        });
        let (socket, shared) = (TcpSocket::new_v4().unwrap(), state.clone());
        socket.bind(address.parse().unwrap()).unwrap();
        let listener = socket.listen(if loses_first_tcp_packets { 0 } else { 64 }).unwrap();
        // With its backlog full, it answers nobody.
        let filler = match loses_first_tcp_packets {
            true => TcpStream::connect(&address).await.ok(),
            false => None,
        };
        tasks.spawn(async move {
            if filler.is_some() {
                until(|| !shared.loses_first_tcp_packets.load(SeqCst)).await;
                drop(listener.accept().await);
            }
            let mut connections = JoinSet::new();
            while let Ok((mut phone, _)) = listener.accept().await {
                shared.tcp_connections.fetch_add(1, SeqCst);
                let (shared, is_old) = (shared.clone(), !shared.has_moved.load(SeqCst));
                connections.spawn(async move {
                    let mut server = TcpStream::connect(server).await.unwrap();
                    // A reset is passed on as a reset.
                    phone.set_zero_linger().unwrap();
                    tokio::select! {
                        _ = copy_bidirectional(&mut phone, &mut server) => return,
                        () = until(|| is_old && shared.has_moved.load(SeqCst)) => {}
                    }
                    std::future::pending::<()>().await;
                });
            }
        });
        Self { address, state, _tasks: tasks }
    }

    async fn fade(&self, time: Duration) {
        self.state.is_fading.store(true, SeqCst);
        sleep(time).await;
        self.state.is_fading.store(false, SeqCst);
    }
}

async fn until(is_so: impl Fn() -> bool) {
    while !is_so() {
        sleep(Duration::from_millis(2)).await;
    }
}

async fn pair_by_radio(loses_first_tcp_packets: bool) -> (Pair, Radio) {
    let (mut client, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
    let radio = Radio::start(&server.address, loses_first_tcp_packets).await;
    let outbound =
        client.board.dial_by_datagram(dial_to(&[&radio.address], PHONES), Outlook::default());
    let inbound = server.answer(b"welcome").await;
    assert_eq!(client.frame(outbound).await, b"welcome");
    sleep(Duration::from_millis(300)).await;
    (Pair { client, server, outbound, inbound }, radio)
}

/// The first fade makes the phone start a pipe. Its first packet is lost, and the kernel repeats
/// it after a second, when datagrams pass again.
async fn two_fades(pause: Duration) {
    let (Pair { mut client, mut server, outbound, inbound }, radio) = pair_by_radio(true).await;
    for frame in [b"in the first fade", b"in the later fade"] {
        client.board.send(outbound, frame.to_vec());
        radio.fade(Duration::from_millis(350)).await;
        tokio::select! {
            arrived = server.frame(inbound) => assert_eq!(arrived, frame),
            event = client.next() => panic!("a fade of 350 ms ended the connection: {event:?}"),
        }
        radio.state.loses_first_tcp_packets.store(false, SeqCst);
        sleep(pause).await;
    }
    assert!(radio.state.tcp_connections.load(SeqCst) > 0);
}

#[tokio::test]
async fn a_connection_outlasts_two_short_fades_that_are_close_together() {
    two_fades(Duration::from_secs(3)).await;
}

#[tokio::test]
async fn a_connection_outlasts_two_short_fades_that_are_far_apart() {
    two_fades(Duration::from_secs(13)).await;
}

/// As from Wi-Fi to the mobile network: datagrams pass at the new address, and the old pipe is dead.
async fn moving(has_pipe: bool) {
    let (Pair { mut client, mut server, outbound, inbound }, radio) = pair_by_radio(false).await;
    server.board.send(inbound, vec![1; 100]);
    client.frame(outbound).await;
    radio.state.is_fading.store(has_pipe, SeqCst);
    client.board.send(outbound, b"thanks".to_vec());
    server.frame(inbound).await;
    radio.state.is_fading.store(false, SeqCst);
    // Until datagrams have had their rest.
    sleep(Duration::from_millis(if has_pipe { 2300 } else { 300 })).await;

    radio.state.has_moved.store(true, SeqCst);
    sleep(Duration::from_millis(50)).await;
    server.board.send(inbound, b"a letter".to_vec());
    let pinging = async {
        loop {
            client.board.send(outbound, b"ping".to_vec());
            if !matches!(server.next().await, Event::Frame { .. }) {
                std::future::pending::<()>().await;
            }
            sleep(Duration::from_millis(500)).await;
        }
    };
    let event = tokio::select! {
        event = timeout(Duration::from_secs(20), client.events.recv()) => event,
        () = pinging => unreachable!(),
    };
    assert!(
        event.is_ok(),
        "every ping arrives, but in 20 s the phone got no frame and no `Closed`"
    );
}

#[tokio::test]
async fn a_phone_that_moves_is_answered() {
    moving(false).await;
}

#[tokio::test]
async fn a_phone_that_moves_after_it_has_had_a_pipe_is_answered_or_told() {
    moving(true).await;
}
