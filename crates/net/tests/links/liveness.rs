//! Telling a silent peer from a quiet one. Both ends share a thread, so load stalls them alike.

use std::time::Duration;

use tallyfern_net::{CloseCause, Limits};

use crate::raw::*;
use crate::rig::*;

const SERVERS: Limits = Limits {
    idle_timeout: Duration::from_secs(1),
    keep_alive: Some(Duration::from_millis(250)),
    ..Limits::servers()
};
const LONGER_THAN_IDLE: Duration = SERVERS.idle_timeout.saturating_mul(2);

#[tokio::test]
async fn keep_alives_hold_a_quiet_link_open_unseen() {
    let Pair { client, server, .. } = pair(SERVERS, SERVERS).await;
    stay_quiet(&mut [client, server], LONGER_THAN_IDLE).await;
}

#[tokio::test]
async fn a_quiet_phone_costs_no_bytes() {
    let Pair { client, server, .. } = phone_pair().await;
    let (board, before) = (client.board.clone(), client.board.traffic());
    stay_quiet(&mut [client, server], LONGER_THAN_IDLE).await;
    assert_eq!(board.traffic(), before);
}

#[tokio::test]
async fn a_hung_peer_is_noticed() {
    let mut server = Node::server(SERVERS).await;
    let peer = RawPeer::connect(&mut server).await;
    assert_eq!(server.closed(peer.id).await, CloseCause::IdleTimeout);
}

#[tokio::test]
async fn a_stall_of_our_own_is_not_blamed_on_the_peer() {
    let Pair { client, server, .. } = pair(SERVERS, SERVERS).await;
    std::thread::sleep(LONGER_THAN_IDLE);
    stay_quiet(&mut [client, server], LONGER_THAN_IDLE).await;
}

#[tokio::test]
async fn a_full_event_queue_stops_reading_and_loses_neither_frames_nor_the_link() {
    let Pair { client, mut server, outbound, inbound } = pair(SERVERS, SERVERS).await;
    let frame = |number: u32| number.to_be_bytes().repeat(250);
    (0..20_000).for_each(|number| client.board.send(outbound, frame(number)));
    tokio::time::sleep(LONGER_THAN_IDLE).await;
    assert!(server.board.traffic().received_bytes < 2_000_000);
    for number in 0..20_000 {
        assert_eq!(server.frame(inbound).await, frame(number));
    }
    stay_quiet(&mut [client, server], SERVERS.idle_timeout).await;
}

#[tokio::test]
async fn an_abandoned_connection_looks_like_silence() {
    let Pair { client, mut server, outbound, inbound } = pair(Limits::phones(), SERVERS).await;
    client.board.send(outbound, b"never sent".to_vec());
    client.board.abandon(outbound);
    server.board.send(inbound, b"never seen".to_vec());
    assert_eq!(server.closed(inbound).await, CloseCause::IdleTimeout);
    stay_quiet(&mut [client], Duration::ZERO).await;
}

#[tokio::test]
async fn an_abandoned_connection_is_freed_even_if_its_peer_waits_for_ever() {
    let mut server = Node::server(SERVERS).await;
    let mut peer = RawPeer::connect(&mut server).await;
    server.board.abandon(peer.id);
    read_to_close(&mut peer.stream).await;
    stay_quiet(&mut [server], Duration::ZERO).await;
}

#[tokio::test]
async fn a_close_ends_even_if_the_peer_never_does_its_part() {
    let mut server = Node::server(Limits::phones()).await;
    let peer = RawPeer::connect(&mut server).await;
    server.board.close(peer.id);
    let reset = eventually(peer.stream.ready(tokio::io::Interest::ERROR)).await.unwrap();
    assert!(reset.is_error());
}
