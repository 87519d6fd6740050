//! One server's key, or one overheard hello, must not keep other servers out.

use std::time::Duration;

use tallyfern_net::{CloseCause, Dial, Event, Limits};
use tokio::io::AsyncWriteExt;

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
