//! Finding the leader, saying why a dial failed, and keeping a link up.

use std::time::Duration;

use tallyfern_net::{CloseCause, Dial, Event, Limits, MAX_HELLO_BYTES};
use tallyfern_wire::crypto::DhPublic;
use tallyfern_wire::limits::PROTOCOL_VERSION;
use tokio::net::TcpSocket;

use crate::raw::*;
use crate::rig::*;

/// Only an answer or a refusal ends such a dial.
const PATIENT: Limits = Limits { handshake_timeout: Duration::from_secs(3600), ..Limits::phones() };

async fn follower() -> Node {
    let node = Node::server(PATIENT).await;
    node.board.set_accepting(false);
    node
}

/// A port that is ours, and on which nothing listens.
fn dead_port() -> (TcpSocket, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

async fn failure(dial: Dial) -> CloseCause {
    let mut client = Node::client();
    let outbound = client.board.dial(dial);
    client.closed(outbound).await
}

#[tokio::test]
async fn the_leader_wins_over_a_follower_a_dead_a_hung_and_a_forging_server() {
    let (mut client, mut leader) = (Node::client(), Node::server(PATIENT).await);
    let (follower, (_port, dead)) = (follower().await, dead_port());
    let ((hung, hung_address), (forger, forger_address)) =
        (mute_listener().await, mute_listener().await);
    let addresses = [&*follower.address, &dead, &hung_address, &forger_address, &leader.address];
    let outbound = client.board.dial(dial_to(&addresses, PATIENT));

    let forgery = [&PREAMBLE[..], &[2], &record(&[9; 60])].concat();
    let (mut forger, message_to_forger) = answer_raw(&forger, &forgery).await;
    let (mut hung, message_to_hung) = answer_raw(&hung, b"").await;
    assert_eq!(message_to_forger, message_to_hung);
    read_to_close(&mut forger).await;

    let inbound = leader.answer(b"welcome").await;
    assert_eq!(client.frame(outbound).await, b"welcome");
    client.board.send(outbound, b"pay".to_vec());
    assert_eq!(leader.frame(inbound).await, b"pay");
    assert_eq!(read_to_close(&mut hung).await, b"");
    assert_eq!(follower.board.traffic(), Default::default());
}

#[tokio::test]
async fn a_dial_held_up_by_a_hung_leader_finds_its_successor() {
    let (mut client, mut successor) = (Node::client(), follower().await);
    let (_hung, hung_address) = mute_listener().await;
    let outbound = client.board.dial(dial_to(&[&hung_address, &successor.address], PATIENT));
    assert_eq!(failure(dial_to(&[&successor.address], PATIENT)).await, CloseCause::NotAccepting);
    successor.board.set_accepting(true);
    successor.answer(b"elected").await;
    assert_eq!(client.frame(outbound).await, b"elected");
}

#[tokio::test]
async fn a_server_that_is_about_to_accept_keeps_a_dial_waiting_but_not_for_ever() {
    let (mut client, mut successor) = (Node::client(), follower().await);
    let dial = dial_to(&[&successor.address], PATIENT);
    successor.board.hold_dials(Duration::from_millis(100));
    assert_eq!(failure(dial.clone()).await, CloseCause::NotAccepting);
    successor.board.hold_dials(Duration::from_secs(3600));
    let outbound = client.board.dial(dial);
    stay_quiet(std::slice::from_mut(&mut client), Duration::from_millis(200)).await;
    successor.board.set_accepting(true);
    successor.answer(b"loaded").await;
    assert_eq!(client.frame(outbound).await, b"loaded");
}

#[tokio::test]
async fn a_dial_fails_once_every_address_has() {
    let (follower, (_port, dead)) = (follower().await, dead_port());
    let cause = failure(dial_to(&[&dead, &follower.address, "no port"], PATIENT)).await;
    assert!(cause.to_string().contains(&dead), "{cause}");
    assert_eq!(failure(dial_to(&[], PATIENT)).await, CloseCause::NoAddress);
}

#[tokio::test]
async fn an_unanswered_hello_times_out_at_either_end() {
    let hasty = Limits { handshake_timeout: Duration::from_millis(100), ..PATIENT };
    let (_hung, hung_address) = mute_listener().await;
    assert_eq!(failure(dial_to(&[&hung_address], hasty)).await, CloseCause::HandshakeTimeout);

    let mut server = Node::server(hasty).await;
    failure(dial_to(&[&server.address], PATIENT)).await;
    let Event::Accepted { connection, .. } = server.next().await else { panic!() };
    assert_eq!(server.closed(connection).await, CloseCause::HandshakeTimeout);
}

#[tokio::test]
async fn a_refused_dial_names_the_cause() {
    let (server, follower) = (Node::client(), follower().await);
    let bound = server.board.listen("127.0.0.1:0", key(SERVER), |_| None).await.unwrap();
    let dial = dial_to(&[&follower.address, &bound.to_string()], PATIENT);
    assert_eq!(failure(dial.clone()).await, CloseCause::NotAdmitted);
    for peer_key in [key(3).public(), DhPublic([0; 32])] {
        assert_eq!(failure(Dial { peer_key, ..dial.clone() }).await, CloseCause::WrongKey);
    }
    let bytes = MAX_HELLO_BYTES + 1;
    let cause = failure(Dial { hello: vec![0; bytes], ..dial }).await;
    assert_eq!(cause, CloseCause::HelloTooLarge { bytes });
}

#[tokio::test]
async fn a_version_mismatch_names_both_versions() {
    let (newer, address) = mute_listener().await;
    let (ours, theirs) = (PROTOCOL_VERSION, PROTOCOL_VERSION + 1);
    let answer = [b'T', b'F', theirs, 6];
    let (cause, _) =
        tokio::join!(failure(dial_to(&[&address], PATIENT)), answer_raw(&newer, &answer));
    assert_eq!(cause, CloseCause::VersionMismatch { ours, theirs });
}

#[tokio::test]
async fn a_port_in_use_is_named() {
    let server = Node::server(PATIENT).await;
    let error = server.board.listen(&server.address, key(SERVER), |_| None).await.unwrap_err();
    let text = error.to_string();
    assert!(text.contains(&server.address) && text.contains("in use"), "{text}");
}

#[tokio::test]
async fn a_link_comes_up_silently_and_again_after_each_loss_until_it_is_stopped() {
    let (mut client, mut server) = (Node::client(), follower().await);
    let wanted = client.board.keep_dialling(dial_to(&[&server.address], PATIENT));
    tokio::time::sleep(Duration::from_millis(300)).await;
    server.board.set_accepting(true);
    for round in 0..3 {
        let inbound = server.answer(&[round]).await;
        let Event::Dialled { link, connection } = client.next().await else { panic!() };
        assert_eq!((link, client.frame(connection).await), (wanted, vec![round]));
        if round == 0 {
            server.board.close(inbound);
            assert_eq!(client.closed(connection).await, CloseCause::PeerClosed);
            continue;
        }
        if round == 1 {
            client.board.close(connection)
        } else {
            client.board.stop_dialling(link)
        }
        assert_eq!(server.closed(inbound).await, CloseCause::PeerClosed);
    }
    stay_quiet(&mut [client, server], Duration::from_millis(700)).await;
}
