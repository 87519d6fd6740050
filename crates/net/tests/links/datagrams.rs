//! Phones' connections on real sockets: by datagram, through a pipe, and both.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use tallyfern_net::datagram::{Datagram, MAX_FIRST_HELLO_BYTES, Notice, Outlook};
use tallyfern_net::{CloseCause, ConnectionId, Dial, Event, Limits, Reflex};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::time::{Instant, timeout};

use crate::frames::pattern;
use crate::middlebox::{Middlebox, Seen, Tcp, free_address};
use crate::raw::{PREAMBLE, read_record, read_to_close, record};
use crate::rig::*;

const PHONES: Limits = Limits::phones();
const A_WHILE: Duration = Duration::from_millis(300);

fn call(phone: &Node, addresses: &[&str]) -> ConnectionId {
    phone.board.dial_by_datagram(dial_to(addresses, PHONES), Outlook::default())
}

async fn pair_behind(
    limits: Limits,
    tcp: Tcp,
    passes: impl Fn(&Seen, bool) -> bool + Send + 'static,
) -> (Pair, Middlebox) {
    let (mut client, mut server) = (Node::client(), Node::relay(&free_address(), limits).await);
    let middlebox = Middlebox::start(&server.address, tcp, passes).await;
    let outbound = call(&client, &[&middlebox.address]);
    let inbound = server.answer(b"welcome").await;
    assert_eq!(client.frame(outbound).await, b"welcome");
    (Pair { client, server, outbound, inbound }, middlebox)
}

async fn exchange(Pair { client, server, outbound, inbound }: &mut Pair, sizes: &[usize]) {
    sizes.iter().for_each(|&bytes| client.board.send(*outbound, pattern(bytes)));
    for &bytes in sizes {
        assert_eq!(server.frame(*inbound).await, pattern(bytes));
        server.board.send(*inbound, pattern(bytes));
    }
    for &bytes in sizes {
        assert_eq!(client.frame(*outbound).await, pattern(bytes));
    }
}

type Passes = fn(&Seen, bool) -> bool;

const NETWORKS: [(Tcp, Passes); 6] = [
    (Tcp::Passes, |_, _| true),
    (Tcp::Vanishes, |_, _| true),
    (Tcp::Passes, |_, _| false),
    (Tcp::Passes, |_, is_phones| is_phones),
    (Tcp::Passes, |seen, _| seen.from_phone.len() < 2),
    (Tcp::Passes, |seen, _| (seen.from_phone.len() + seen.from_server.len()) % 3 != 1),
];

#[tokio::test]
async fn frames_and_a_close_from_either_end_arrive_on_every_kind_of_network() {
    let visit = async |(tcp, passes): (Tcp, Passes), phone_closes: bool| {
        let (mut pair, _middlebox) = pair_behind(PHONES, tcp, passes).await;
        for sizes in [&[0, 1, 0][..], &[900], &[5000, 200_000, 3, 100_000], &[10]] {
            exchange(&mut pair, sizes).await;
        }
        let Pair { client, server, outbound, inbound } = pair;
        let mut ends = [(client, outbound), (server, inbound)];
        ends.rotate_left(usize::from(!phone_closes));
        let [(closer, own), (mut other, others)] = ends;
        closer.board.send(own, b"last".to_vec());
        closer.board.shut_down().await;
        assert_eq!(other.frame(others).await, b"last");
        assert_eq!(other.closed(others).await, CloseCause::PeerClosed);
    };
    let visits = NETWORKS.into_iter().flat_map(|it| [visit(it, true), visit(it, false)]);
    futures_util::future::join_all(visits).await;
}

#[tokio::test]
async fn a_phone_that_wrongly_trusts_datagrams_gets_through_on_every_kind_of_network() {
    let visit = async |(tcp, passes): (Tcp, Passes)| {
        let (mut client, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
        let middlebox = Middlebox::start(&server.address, tcp, passes).await;
        let outlook = Outlook { trusts_datagrams: true, ..Outlook::default() };
        let outbound =
            client.board.dial_by_datagram(dial_to(&[&middlebox.address], PHONES), outlook);
        let inbound = server.answer(b"welcome").await;
        assert_eq!(client.frame(outbound).await, b"welcome");
        let mut pair = Pair { client, server, outbound, inbound };
        exchange(&mut pair, &[900, 5000]).await;
        exchange(&mut pair, &[10]).await;
    };
    futures_util::future::join_all(NETWORKS.map(visit)).await;
}

#[tokio::test]
async fn a_phone_that_trusts_datagrams_opens_no_tcp_connection_for_an_answer_that_is_only_late() {
    let silent = tokio::net::UdpSocket::bind(free_address()).await.unwrap();
    let address = silent.local_addr().unwrap().to_string();
    let (phone, tcp) = (Node::client(), tokio::net::TcpListener::bind(&address).await.unwrap());
    let (began, outlook) =
        (std::time::Instant::now(), Outlook { trusts_datagrams: true, ..Outlook::default() });
    phone.board.dial_by_datagram(dial_to(&[&address], PHONES), outlook);
    eventually(tcp.accept()).await.unwrap();
    assert!(began.elapsed() >= Duration::from_secs(3));
}

#[tokio::test]
async fn an_answer_followed_at_once_by_a_close_arrives_on_every_kind_of_network() {
    for (tcp, passes) in NETWORKS {
        let (mut phone, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
        let middlebox = Middlebox::start(&server.address, tcp, passes).await;
        let outbound = call(&phone, &[&middlebox.address]);
        let inbound = server.answer(b"go away").await;
        server.board.close(inbound);
        assert_eq!(phone.frame(outbound).await, b"go away");
        assert_eq!(phone.closed(outbound).await, CloseCause::PeerClosed);
    }
}

#[tokio::test]
async fn the_largest_first_hello_needs_no_tcp_and_a_larger_one_still_arrives() {
    for (bytes, tcp) in [(MAX_FIRST_HELLO_BYTES, Tcp::Hangs), (60_000, Tcp::Passes)] {
        let (phone, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
        let middlebox = Middlebox::start(&server.address, tcp, |_, _| true).await;
        let dial = Dial { hello: pattern(bytes), ..dial_to(&[&middlebox.address], PHONES) };
        phone.board.dial_by_datagram(dial, Outlook::default());
        let Event::Accepted { peer, hello, .. } = server.next().await else { panic!() };
        assert_eq!((peer, hello), (key(CLIENT).public(), pattern(bytes)));
    }
}

#[tokio::test]
async fn a_long_answer_that_is_vouched_for_needs_no_proof() {
    let (mut phone, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
    let first_hello = |seen: &Seen, is_phones: bool| !is_phones || seen.from_phone.len() == 1;
    let middlebox = Middlebox::start(&server.address, Tcp::Vanishes, first_hello).await;
    let outbound = call(&phone, &[&middlebox.address]);
    let Event::Accepted { connection, .. } = server.next().await else { panic!() };
    server.board.vouch(connection, 11_000);
    server.board.send(connection, pattern(11_000));
    assert_eq!(phone.frame(outbound).await, pattern(11_000));
    assert!(middlebox.seen().from_server.concat().len() <= 11_000 + 3 * 800);
}

#[tokio::test]
async fn an_empty_record_follows_a_flight_through_a_pipe() {
    let (phone, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
    let (socket, mut hello) = (UdpSocket::bind(free_address()).await.unwrap(), [0; 800]);
    call(&phone, &[&socket.local_addr().unwrap().to_string()]);
    eventually(socket.recv(&mut hello)).await.unwrap();
    let mut pipe = TcpStream::connect(&server.address).await.unwrap();
    pipe.write_all(&[&PREAMBLE[..], &[11], &record(&hello)].concat()).await.unwrap();
    server.answer(b"welcome").await;
    assert_eq!(pipe.read_u32().await.unwrap().to_be_bytes()[3], 11);
    assert!(matches!(Datagram::read(&read_record(&mut pipe).await), Some(Datagram::Sealed(_))));
    assert_eq!(eventually(read_record(&mut pipe)).await, []);
}

#[tokio::test]
async fn bulk_needs_no_tcp() {
    let (mut pair, _middlebox) = pair_behind(PHONES, Tcp::Hangs, |_, _| true).await;
    exchange(&mut pair, &[250_000; 6]).await;
}

#[tokio::test]
async fn hellos_that_come_again_by_either_way_make_one_connection() {
    let (mut phone, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
    let middlebox = Middlebox::start(&server.address, Tcp::Passes, |_, _| true).await;
    let outbound = call(&phone, &[&middlebox.address]);
    let Event::Accepted { connection: inbound, .. } = server.next().await else { panic!() };
    while middlebox.seen().from_phone.len() < 3 || middlebox.seen().tcp_connections == 0 {
        stay_quiet(std::slice::from_mut(&mut server), A_WHILE).await;
    }
    assert!(middlebox.seen().from_server.is_empty());
    server.board.send(inbound, b"late".to_vec());
    assert_eq!(phone.frame(outbound).await, b"late");
    exchange(&mut Pair { client: phone, server, outbound, inbound }, &[1, 100_000]).await;
}

#[tokio::test]
async fn a_replay_by_either_way_displaces_nobody() {
    let (mut pair, middlebox) = pair_behind(PHONES, Tcp::Passes, |_, _| true).await;
    let stranger = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for _ in 0..2 {
        let mut pipes = Vec::new();
        for datagram in middlebox.seen().from_phone {
            stranger.send_to(&datagram, &pair.server.address).await.unwrap();
            let mut pipe = TcpStream::connect(&pair.server.address).await.unwrap();
            pipe.write_all(&[&PREAMBLE[..], &[11], &record(&datagram)].concat()).await.unwrap();
            let _ = eventually(pipe.read_u8()).await;
            pipes.push(pipe);
        }
        pipes.clear();
        exchange(&mut pair, &[100]).await;
    }
    exchange(&mut pair, &[100_000]).await;
}

#[tokio::test]
async fn junk_gets_no_answer_and_harms_nobody() {
    let (mut pair, middlebox) = pair_behind(PHONES, Tcp::Hangs, |_, _| true).await;
    exchange(&mut pair, &[100]).await;
    let stranger = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let Seen { from_phone, .. } = middlebox.seen();
    let (hello, sealed) = (&from_phone[0], &from_phone[from_phone.len() - 1]);
    let changed = |datagram: &[u8], at: usize| {
        [&datagram[..at], &[!datagram[at]], &datagram[at + 1..]].concat()
    };
    let cut = [0, 3, 11, 15, 50].map(|length| hello[..length].to_vec());
    for junk in cut.into_iter().chain([changed(hello, 11), changed(sealed, 12), vec![7; 2000]]) {
        stranger.send_to(&junk, &pair.server.address).await.unwrap();
        let mut pipe = TcpStream::connect(&pair.server.address).await.unwrap();
        pipe.write_all(&[&PREAMBLE[..], &[11], &record(&junk)].concat()).await.unwrap();
        assert!(read_to_close(&mut pipe).await.len() <= 4);
    }
    exchange(&mut pair, &[100]).await;
    assert!(stranger.try_recv(&mut [0; 64]).is_err());
}

#[tokio::test]
async fn a_follower_answers_no_hello_and_its_election_ends_a_wake_that_left_no_token() {
    let (mut phone, mut leader) = (Node::client(), Node::relay(&free_address(), PHONES).await);
    let follower = Node::relay(&free_address(), PHONES).await;
    follower.board.set_accepting(false);
    let only_hellos = |seen: &Seen, is_phones: bool| {
        !is_phones
            || matches!(Datagram::read(seen.from_phone.last().unwrap()), Some(Datagram::Hello(_)))
    };
    let middlebox = Middlebox::start(&follower.address, Tcp::Hangs, only_hellos).await;
    let outbound = call(&phone, &[&middlebox.address, &leader.address]);
    leader.answer(b"").await;
    phone.frame(outbound).await;
    stay_quiet(std::slice::from_mut(&mut phone), A_WHILE).await;
    assert_eq!(follower.board.traffic().sent_bytes, 0);
    follower.board.set_accepting(true);
    assert_eq!(phone.closed(outbound).await, CloseCause::TakenOver);
}

#[tokio::test]
async fn a_dial_that_waits_for_an_election_is_answered_by_the_winner_and_stays() {
    let (mut phone, mut winner) = (Node::client(), Node::relay(&free_address(), PHONES).await);
    winner.board.set_accepting(false);
    let middlebox = Middlebox::start(&winner.address, Tcp::Hangs, |_, _| true).await;
    let outbound = call(&phone, &[&middlebox.address]);
    stay_quiet(std::slice::from_mut(&mut phone), A_WHILE).await;
    winner.board.set_accepting(true);
    winner.answer(b"elected").await;
    assert_eq!(phone.frame(outbound).await, b"elected");
    stay_quiet(&mut [phone, winner], 2 * A_WHILE).await;
}

#[tokio::test]
async fn a_dial_that_is_heard_rests_but_only_once() {
    let (phone, address) = (Node::client(), free_address());
    let udp = UdpSocket::bind(&address).await.unwrap();
    let tcp = TcpListener::bind(&address).await.unwrap();
    call(&phone, &[&address]);
    let hear = async || {
        let (mut buffer, began) = ([0; 1500], Instant::now());
        let (length, from) = udp.recv_from(&mut buffer).await.unwrap();
        let id = Datagram::read(&buffer[..length]).unwrap().id();
        udp.send_to(&Notice::Heard.datagram(id), from).await.unwrap();
        began.elapsed()
    };
    let rest = async {
        // An unheard dial sends six hellos before its first pause of that length.
        let mut hellos = 1..6;
        while hear().await < Duration::from_millis(2500) {
            hellos.next().expect("the dial does not rest");
        }
    };
    timeout(Duration::from_secs(30), rest).await.expect("the dial never rests");
    // It may have begun one before it was heard.
    drop(timeout(Duration::ZERO, tcp.accept()).await);
    timeout(Duration::from_secs(30), async {
        loop {
            tokio::select! {
                _ = tcp.accept() => break,
                _ = hear() => {}
            }
        }
    })
    .await
    .expect("the dial never turns to TCP");
}

#[tokio::test]
async fn a_refused_dial_names_the_cause() {
    let (mut phone, server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
    let full = Node::relay(&free_address(), Limits { max_connections: 0, ..PHONES }).await;
    let wrong = Dial { peer_key: key(3).public(), ..dial_to(&[&server.address], PHONES) };
    let outbound = phone.board.dial_by_datagram(wrong, Outlook::default());
    assert_eq!(phone.closed(outbound).await, CloseCause::WrongKey);
    let outbound = call(&phone, &[&full.address]);
    assert_eq!(phone.closed(outbound).await, CloseCause::Busy);
    server.board.set_accepting(false);
    let outbound = call(&phone, &[&server.address]);
    assert_eq!(phone.closed(outbound).await, CloseCause::NotAccepting);
}

#[tokio::test]
async fn a_server_that_has_lost_a_connection_says_so_to_its_next_packet() {
    let loses_gone = Arc::new(AtomicBool::new(true));
    let losing = loses_gone.clone();
    let passes = move |seen: &Seen, is_phones: bool| {
        let last = seen.from_server.last().and_then(|it| Datagram::read(it));
        is_phones
            || !matches!(last, Some(Datagram::Notice(Notice::Gone, _)))
            || !losing.load(SeqCst)
    };
    let hasty = Limits { idle_timeout: A_WHILE, ..PHONES };
    let (mut pair, _middlebox) = pair_behind(hasty, Tcp::Hangs, passes).await;
    assert_eq!(pair.server.closed(pair.inbound).await, CloseCause::IdleTimeout);
    stay_quiet(std::slice::from_mut(&mut pair.client), A_WHILE).await;
    loses_gone.store(false, SeqCst);
    pair.client.board.send(pair.outbound, b"ping".to_vec());
    assert_eq!(pair.client.closed(pair.outbound).await, CloseCause::PeerClosed);
}

/// Two servers can answer one hello, and the connection then has the same id at both.
#[tokio::test]
async fn a_deposed_leader_does_not_end_the_connection_to_its_successor() {
    let (mut pair, middlebox) = pair_behind(PHONES, Tcp::Hangs, |_, _| true).await;
    let seen = middlebox.seen();
    let Some(Datagram::Hello(hello)) = Datagram::read(&seen.from_phone[0]) else { panic!() };
    let deposed = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    deposed.send_to(&Notice::Gone.datagram(hello.id()), seen.phone.unwrap()).await.unwrap();
    exchange(&mut pair, &[10]).await;
}

#[tokio::test]
async fn a_hello_whose_sender_never_speaks_gives_up_its_seat() {
    let hasty = Limits { handshake_timeout: A_WHILE, ..PHONES };
    let only_hello = |seen: &Seen, is_phones: bool| !is_phones || seen.from_phone.len() == 1;
    let (mut pair, _middlebox) = pair_behind(hasty, Tcp::Hangs, only_hello).await;
    assert_eq!(pair.server.closed(pair.inbound).await, CloseCause::HandshakeTimeout);
}

#[tokio::test]
async fn an_abandoned_connection_looks_like_silence_and_one_that_is_never_read_is_dropped() {
    let (mut pair, middlebox) = pair_behind(PHONES, Tcp::Vanishes, |_, _| true).await;
    exchange(&mut pair, &[1]).await;
    pair.client.board.abandon(pair.outbound);
    stay_quiet(std::slice::from_mut(&mut pair.server), A_WHILE).await;
    let heard = middlebox.seen().from_phone.len();
    while pair.server.events.is_empty() {
        pair.server.board.send(pair.inbound, vec![0; 100_000]);
        tokio::task::yield_now().await;
    }
    let limit_bytes = PHONES.max_queued_bytes;
    assert_eq!(pair.server.closed(pair.inbound).await, CloseCause::QueueFull { limit_bytes });
    assert_eq!(middlebox.seen().from_phone.len(), heard);
}

#[tokio::test]
async fn a_full_event_queue_loses_no_frame() {
    let (mut pair, _middlebox) = pair_behind(PHONES, Tcp::Vanishes, |_, _| true).await;
    let frame = |number: u32| number.to_be_bytes().repeat(20);
    (0..3000).for_each(|number| pair.server.board.send(pair.inbound, frame(number)));
    tokio::time::sleep(3 * A_WHILE).await;
    for number in 0..3000 {
        assert_eq!(pair.client.frame(pair.outbound).await, frame(number));
    }
}

#[tokio::test]
async fn only_an_idle_callers_ping_is_answered_without_the_owner() {
    for idle_after in [Duration::ZERO, Duration::from_secs(600)] {
        let (mut pair, _middlebox) = pair_behind(PHONES, Tcp::Hangs, |_, _| true).await;
        pair.server.board.use_reflex(Reflex { ping: vec![7], pong: vec![8], idle_after });
        pair.client.board.send(pair.outbound, vec![7]);
        match idle_after.is_zero() {
            true => assert_eq!(pair.client.frame(pair.outbound).await, [8]),
            false => assert_eq!(pair.server.frame(pair.inbound).await, [7]),
        }
        exchange(&mut pair, &[2, 100]).await;
    }
}
