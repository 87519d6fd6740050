//! One server's key, one overheard hello, or one address must not keep others out.

use std::time::Duration;

use tallyfern_net::datagram::Outlook;
use tallyfern_net::{CloseCause, ConnectionId, Dial, Event, Limits};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::middlebox::free_address;
use crate::raw::*;
use crate::rig::*;

const PATIENT: Duration = Duration::from_secs(600);
const FEW: Limits = Limits {
    max_connections: 20,
    handshake_timeout: PATIENT,
    idle_timeout: PATIENT,
    ..Limits::servers()
};

async fn proven(server: &mut Node) -> RawPeer {
    let mut peer = RawPeer::connect(server).await;
    let frame = peer.seal(b"\0\0\0\x01x");
    peer.stream.write_all(&frame).await.unwrap();
    server.frame(peer.id).await;
    peer
}

#[tokio::test]
async fn one_key_cannot_take_all_the_seats() {
    let (mut server, mut client, mut held) = (Node::server(FEW).await, Node::client(), Vec::new());
    for _ in 0..16 {
        held.push(proven(&mut server).await);
    }
    let one_more = client.board.dial(dial_to(&[&server.address], FEW));
    assert_eq!(client.closed(one_more).await, CloseCause::Busy);
    let other = client.board.dial(Dial { own_key: key(3), ..dial_to(&[&server.address], FEW) });
    server.answer(b"welcome").await;
    assert_eq!(client.frame(other).await, b"welcome");
}

#[tokio::test]
async fn hellos_that_prove_nothing_give_way_to_their_keys_owner() {
    let (mut server, mut client) = (Node::server(FEW).await, Node::client());
    let mut held = vec![proven(&mut server).await];
    for _ in 1..16 {
        held.push(RawPeer::connect(&mut server).await);
    }
    let outbound = client.board.dial(dial_to(&[&server.address], FEW));
    for _event in ["accepted", "closed"] {
        match server.next().await {
            Event::Accepted { connection, .. } => server.board.send(connection, b"hi".to_vec()),
            Event::Closed { connection, .. } => assert_eq!(connection, held[1].id),
            event => panic!("got {event:?}"),
        }
    }
    assert_eq!(client.frame(outbound).await, b"hi");
}

#[tokio::test]
async fn bytes_that_prove_nothing_do_not_keep_a_seat() {
    let mut server = Node::server(Limits { idle_timeout: Duration::from_secs(3), ..FEW }).await;
    let RawPeer { mut stream, id, .. } = RawPeer::connect(&mut server).await;
    tokio::spawn(async move {
        while stream.write_all(&[255]).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    assert_eq!(server.closed(id).await, CloseCause::HandshakeTimeout);
}

const FOUR_PHONES: Limits = Limits { max_connections: 4, max_connections_of_a_key: None, ..FEW };

/// Answers the newcomer, and gives the connection that has made room for it.
async fn turned_out(server: &mut Node) -> ConnectionId {
    let mut closed = Vec::new();
    for _event in ["accepted", "closed"] {
        match server.next().await {
            Event::Accepted { connection, .. } => server.board.send(connection, b"hi".to_vec()),
            Event::Closed { connection, cause: CloseCause::Busy } => closed.push(connection),
            event => panic!("got {event:?}"),
        }
    }
    closed[0]
}

#[tokio::test]
async fn an_address_that_has_filled_a_listener_makes_room_for_a_phone() {
    for by_datagram in [false, true] {
        let mut server = Node::relay(&free_address(), FOUR_PHONES).await;
        let (mut phone, mut held) = (Node::client(), Vec::new());
        for _ in 0..4 {
            let stream = connect_from_afar(&server.address).await;
            held.push(RawPeer::connect_on(stream, &mut server).await);
        }
        let dial = dial_to(&[&server.address], Limits::phones());
        let call = |phone: &Node| match by_datagram {
            true => phone.board.dial_by_datagram(dial.clone(), Outlook::default()),
            false => phone.board.dial(dial.clone()),
        };
        for newest in [3, 2] {
            let outbound = call(&phone);
            let (closed, answer) = tokio::join!(turned_out(&mut server), phone.frame(outbound));
            assert_eq!((closed, answer), (held[newest].id, b"hi".to_vec()));
        }
        // Each has half now, and neither can turn the other out.
        let third = call(&phone);
        assert_eq!(phone.closed(third).await, CloseCause::Busy);
        let (mut again, _) = start_on(connect_from_afar(&server.address).await, &PREAMBLE).await;
        assert_eq!(again.read_u32().await.unwrap().to_be_bytes()[3], 5, "it is not told `Busy`");
    }
}

#[tokio::test]
async fn seats_that_were_taken_by_datagram_count_for_their_address() {
    let (mut server, mut hog) = (Node::relay(&free_address(), FOUR_PHONES).await, Node::client());
    let (dial, mut held) = (dial_to(&[&server.address], Limits::phones()), Vec::new());
    for _ in 0..4 {
        let outbound = hog.board.dial_by_datagram(dial.clone(), Outlook::default());
        let inbound = server.answer(b"welcome").await;
        hog.frame(outbound).await;
        hog.board.send(outbound, b"here".to_vec());
        server.frame(inbound).await;
        held.push(inbound);
    }
    let one_more = hog.board.dial(dial);
    assert_eq!(hog.closed(one_more).await, CloseCause::Busy);
    let _phone = start_on(connect_from_afar(&server.address).await, &PREAMBLE).await;
    assert_eq!(turned_out(&mut server).await, held[3]);
}

#[tokio::test]
async fn sockets_have_a_limit_of_their_own_and_datagrams_are_seated_past_it() {
    let limits = Limits { max_connections: 20, max_sockets: 4, ..FOUR_PHONES };
    let (mut server, mut hog) = (Node::relay(&free_address(), limits).await, Node::client());
    for _ in 0..4 {
        hog.connect(&mut server, limits).await;
    }
    let dial = dial_to(&[&server.address], Limits::phones());
    let by_tcp = hog.board.dial(dial.clone());
    assert_eq!(hog.closed(by_tcp).await, CloseCause::Busy);
    let by_datagram = hog.board.dial_by_datagram(dial, Outlook::default());
    server.answer(b"welcome").await;
    hog.frame(by_datagram).await;
    let _phone = start_on(connect_from_afar(&server.address).await, &PREAMBLE).await;
    turned_out(&mut server).await;
    assert!(
        matches!(hog.next().await, Event::Closed { connection, .. } if connection != by_datagram)
    );
}

/// A client has taken all 32 seats from these hosts of the loopback network. The phone's is 1.
async fn assert_a_phone_is_seated_beside(hosts: std::ops::Range<u8>) {
    let limits = Limits { max_connections: 32, ..FOUR_PHONES };
    let (mut server, mut held) = (Node::relay(&free_address(), limits).await, Vec::new());
    for host in hosts.cycle().take(32) {
        let stream = connect_from(host, &server.address).await;
        held.push(RawPeer::connect_on(stream, &mut server).await);
    }
    let (mut phone, _) = start_on(connect_from(1, &server.address).await, &PREAMBLE).await;
    tokio::select! {
        _ = turned_out(&mut server) => {}
        answer = phone.read_u32() => {
            assert_ne!(answer.unwrap().to_be_bytes()[3], 5, "the phone is told `Busy`");
        }
    }
}

#[tokio::test]
async fn control_a_full_listener_seats_a_phone_beside_a_client_with_15_addresses() {
    assert_a_phone_is_seated_beside(2..17).await;
}

#[tokio::test]
#[should_panic(expected = "the phone is told `Busy`")]
async fn a_full_listener_seats_a_phone_beside_a_client_with_16_addresses() {
    assert_a_phone_is_seated_beside(2..18).await;
}

#[tokio::test]
#[should_panic(expected = "the phone is told `Busy`")]
async fn a_full_listener_seats_a_phone_beside_a_client_at_its_own_address() {
    assert_a_phone_is_seated_beside(1..2).await;
}

/// A listener cannot tell a claim from other talk. The client at the phone's address says nothing.
#[tokio::test]
#[should_panic(expected = "the phone loses its seat")]
async fn a_phone_that_is_talking_keeps_its_seat_beside_a_client_at_its_own_address() {
    let (mut server, mut held) = (Node::relay(&free_address(), FOUR_PHONES).await, Vec::new());
    for _ in 0..4 {
        let stream = connect_from(1, &server.address).await;
        held.push(RawPeer::connect_on(stream, &mut server).await);
    }
    let phone = held.last_mut().unwrap();
    let frame = phone.seal(b"\0\0\0\x01x");
    phone.stream.write_all(&frame).await.unwrap();
    server.frame(phone.id).await;
    let _newcomer = start_on(connect_from(2, &server.address).await, &PREAMBLE).await;
    assert_ne!(turned_out(&mut server).await, phone.id, "the phone loses its seat");
}

/// The others stand for replays of its hello, which can be made but never proved.
#[tokio::test]
#[should_panic(expected = "the server is kept out")]
async fn a_server_keeps_its_seat_though_its_hello_comes_16_more_times_in_its_round_trip() {
    let (mut server, mut replays) = (Node::server(FEW).await, Vec::new());
    let owner = RawPeer::connect(&mut server).await;
    for _ in 0..15 {
        replays.push(RawPeer::connect(&mut server).await);
    }
    let _last = start_raw(&server.address, &PREAMBLE).await;
    loop {
        if let Event::Closed { connection, .. } = server.next().await {
            return assert_ne!(connection, owner.id, "the server is kept out");
        }
    }
}
