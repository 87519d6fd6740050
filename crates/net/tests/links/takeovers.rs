//! An idle phone hears of a new leader from that leader, not from the silence of the old one.

use std::collections::BTreeSet;
use std::time::Duration;

use tallyfern_net::{CloseCause, ConnectionId, Event, Limits, takeover_token};
use tallyfern_wire::limits::PROTOCOL_VERSION;
use tokio::net::UdpSocket;

use crate::middlebox::free_address;
use crate::rig::{CLIENT, Node, dial_to, eventually, key, stay_quiet};

const ENLIST: u8 = 7;
const RENEW: u8 = 8;
const RECEIPT: u8 = 9;
const TAKEN_OVER: u8 = 10;
const BUSY: u8 = 16;
const SERVER: u8 = 24;
const A_WHILE: Duration = Duration::from_millis(50);

fn datagram(kind: u8, token: &[u8]) -> Vec<u8> {
    [&[b'T', b'F', PROTOCOL_VERSION, kind], token].concat()
}

/// A follower, and the UDP port of its address, for which it waits.
async fn follower() -> (Node, UdpSocket) {
    let address = free_address();
    let port = UdpSocket::bind(&address).await.unwrap();
    let node = Node::relay(&address, Limits::phones()).await;
    node.board.set_accepting(false);
    (node, port)
}

async fn idle_phone(leader: &mut Node, follower: &Node) -> (Node, ConnectionId) {
    let mut phone = Node::client();
    let outbound =
        phone.board.dial(dial_to(&[&follower.address, &leader.address], Limits::phones()));
    leader.answer(b"").await;
    phone.frame(outbound).await;
    (phone, outbound)
}

async fn until_receipt(phone: &Node) {
    let before = phone.board.traffic().received_bytes;
    eventually(async {
        while phone.board.traffic().received_bytes == before {
            tokio::time::sleep(A_WHILE).await;
        }
    })
    .await;
}

#[tokio::test]
async fn a_takeover_ends_an_idle_connection_though_its_first_token_was_lost() {
    let (mut leader, (successor, port)) = (Node::server(Limits::phones()).await, follower().await);
    let (mut phone, outbound) = idle_phone(&mut leader, &successor).await;
    // The successor waits for its port, and the first token goes astray meanwhile.
    eventually(port.recv(&mut [0; 64])).await.unwrap();
    drop(port);
    until_receipt(&phone).await;
    stay_quiet(std::slice::from_mut(&mut phone), A_WHILE).await;
    successor.board.set_accepting(true);
    assert_eq!(phone.closed(outbound).await, CloseCause::TakenOver);
}

#[tokio::test]
async fn only_the_phones_own_token_ends_its_connection() {
    let (mut leader, (other, port)) = (Node::server(Limits::phones()).await, follower().await);
    let (mut phone, outbound) = idle_phone(&mut leader, &other).await;
    let mut enlisting = [0; 12];
    let (_, from) = eventually(port.recv_from(&mut enlisting)).await.unwrap();
    let right = datagram(TAKEN_OVER, &enlisting[4..]);
    let too_long = [&right[..], &[0]].concat();
    for wrong in [&datagram(TAKEN_OVER, &[0; 8]), &right[..11], &too_long, &enlisting, &[]] {
        port.send_to(wrong, from).await.unwrap();
    }
    until_receipt(&phone).await;
    stay_quiet(std::slice::from_mut(&mut phone), A_WHILE).await;
    port.send_to(&right, from).await.unwrap();
    assert_eq!(phone.closed(outbound).await, CloseCause::TakenOver);
}

#[tokio::test]
async fn a_server_answers_no_junk_and_takes_no_token_while_it_leads() {
    let server = Node::relay(&free_address(), Limits::phones()).await;
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut answer = [0; 64];
    let mut ask = async |question: &[u8]| {
        for junk in [&b""[..], b"TF", &[0xff; 2000], &datagram(RECEIPT, &[3; 8]), question] {
            socket.send_to(junk, &server.address).await.unwrap();
        }
        let length = tokio::time::timeout(4 * A_WHILE, socket.recv(&mut answer)).await.ok()?;
        Some(answer[..length.unwrap()].to_vec())
    };
    for _ in 0..3 {
        assert_eq!(ask(&datagram(ENLIST, &[1; 8])).await, None);
    }
    server.board.set_accepting(false);
    let first = eventually(async {
        loop {
            if let Some(answer) = ask(&datagram(ENLIST, &[1; 8])).await {
                return answer;
            }
        }
    });
    assert_eq!(first.await, datagram(RECEIPT, &[1; 8]));
}

#[tokio::test]
async fn a_link_between_servers_moves_to_a_successor_that_is_still_loading() {
    let limits = Limits { idle_timeout: Duration::from_secs(600), ..Limits::servers() };
    let (mut leader, mut peer) = (Node::server(limits).await, Node::client());
    let mut successor = Node::relay(&free_address(), limits).await;
    successor.board.set_accepting(false);
    peer.board.keep_dialling(dial_to(&[&successor.address, &leader.address], limits));
    leader.answer(b"").await;
    let Event::Dialled { connection, .. } = peer.next().await else { panic!("it is not up") };
    peer.frame(connection).await;
    // The leader takes no more dials, and its link shows no sign of that.
    leader.board.set_accepting(false);
    eventually(async {
        while peer.events.is_empty() {
            successor.board.hold_dials(Duration::from_secs(30));
            tokio::time::sleep(A_WHILE).await;
        }
    })
    .await;
    assert_eq!(peer.closed(connection).await, CloseCause::TakenOver);
    successor.board.set_accepting(true);
    successor.answer(b"").await;
}

#[tokio::test]
async fn a_phone_that_talks_tells_the_followers_and_one_that_pings_does_not() {
    let (mut leader, follower) = (Node::server(Limits::phones()).await, Node::client());
    let port = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let follower = Node { address: port.local_addr().unwrap().to_string(), ..follower };
    let (phone, outbound) = idle_phone(&mut leader, &follower).await;
    let kind_heard = async |frame: &[u8]| {
        let mut heard = [0; 12];
        loop {
            phone.board.send(outbound, frame.to_vec());
            if tokio::time::timeout(A_WHILE, port.recv(&mut heard)).await.is_ok() {
                return heard[3];
            }
        }
    };
    for _ in 0..3 {
        assert_eq!(eventually(kind_heard(&[0])).await, ENLIST);
    }
    eventually(async { while kind_heard(&[0; 100]).await != BUSY {} }).await;
}

#[tokio::test]
async fn an_idle_phone_that_is_summoned_passes_the_line() {
    let mut leader = Node::server(Limits::phones()).await;
    let successor = Node::relay(&free_address(), Limits::phones()).await;
    successor.board.set_accepting(false);
    let (mut phone, outbound) = idle_phone(&mut leader, &successor).await;
    until_receipt(&phone).await;
    // These are all ahead of it.
    let others = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for lot in 0..30u64 {
        for number in lot * 100..(lot + 1) * 100 {
            others
                .send_to(&datagram(BUSY, &number.to_le_bytes()), &successor.address)
                .await
                .unwrap();
        }
        others.send_to(&datagram(ENLIST, &[0xff; 8]), &successor.address).await.unwrap();
        eventually(others.recv(&mut [0; 12])).await.unwrap();
    }
    successor.board.set_accepting(true);
    eventually(others.recv(&mut [0; 12])).await.unwrap();
    successor.board.summon([takeover_token(&key(CLIENT).public(), b"hello")]);
    let mut told = BTreeSet::new();
    let count = async {
        let mut news = [0; 12];
        while others.recv(&mut news).await.is_ok() {
            told.insert(news);
        }
    };
    tokio::select! {
        cause = phone.closed(outbound) => assert_eq!(cause, CloseCause::TakenOver),
        () = count => unreachable!("the socket stays open"),
    }
    assert!(told.len() < 1500, "{} heard first", told.len());
}

#[tokio::test]
async fn of_a_crowd_of_idle_phones_only_those_that_are_summoned_are_called() {
    let successor = Node::relay(&free_address(), Limits::phones()).await;
    successor.board.set_accepting(false);
    let phones = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut heard = [0; 12];
    phones.send_to(&datagram(SERVER, &[0xff; 8]), &successor.address).await.unwrap();
    for number in 0..300u64 {
        let kind = if number % 100 == 99 { ENLIST } else { RENEW };
        phones.send_to(&datagram(kind, &number.to_le_bytes()), &successor.address).await.unwrap();
        if kind == ENLIST {
            eventually(phones.recv(&mut heard)).await.unwrap();
        }
    }
    successor.board.set_accepting(true);
    let mut next_told = async || {
        eventually(phones.recv(&mut heard)).await.unwrap();
        u64::from_le_bytes(heard[4..].try_into().unwrap())
    };
    assert_eq!([next_told().await, next_told().await, next_told().await], [u64::MAX; 3]);
    successor.board.summon([[7, 0, 0, 0, 0, 0, 0]]);
    assert_eq!(next_told().await, 7);
}

#[tokio::test]
async fn an_enlisting_draws_at_most_three_times_its_bytes() {
    let server = Node::relay(&free_address(), Limits::phones()).await;
    server.board.set_accepting(false);
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let mut answer = [0; 64];
    // The second is renewed, so the last of its copies comes after all of the first's.
    for (kind, token) in [(RENEW, 2), (ENLIST, 1)] {
        socket.send_to(&datagram(kind, &[token; 8]), &server.address).await.unwrap();
    }
    let mut counts = [0; 3];
    while counts[2] < 3 {
        eventually(socket.recv(&mut answer)).await.unwrap();
        counts[usize::from(answer[4])] += 1;
        server.board.set_accepting(true);
    }
    assert_eq!(counts[1], 3);
}
