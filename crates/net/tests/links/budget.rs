//! The memory and the owner's time, which a listener's connections share.

use std::time::{Duration, Instant};

use tallyfern_net::{CloseCause, Event, Limits};
use tokio::io::AsyncWriteExt;

use crate::raw::{RawPeer, connect_from_afar};
use crate::rig::*;

const SMALL: Limits = Limits { max_queued_bytes: 8192, ..Limits::phones() };
const OVER_BUDGET: CloseCause = CloseCause::OverBudget { limit_bytes: 1 << 20 };

/// Sends 240,000 bytes of a longer frame, and waits until the server has read them.
async fn hoard(server: &mut Node) -> RawPeer {
    hoard_on(RawPeer::connect(server).await, server).await
}

async fn hoard_on(mut peer: RawPeer, server: &mut Node) -> RawPeer {
    let mut records = peer.seal(&250_000_u32.to_be_bytes());
    (0..4).for_each(|_| records.extend(peer.seal(&[0; 60_000])));
    let all_bytes = server.board.traffic().received_bytes + records.len() as u64;
    peer.stream.write_all(&records).await.unwrap();
    while server.board.traffic().received_bytes < all_bytes {
        tokio::task::yield_now().await;
    }
    peer
}

#[tokio::test]
async fn a_large_frame_gets_through_at_the_cost_of_the_oldest_unfinished_one() {
    let Pair { client, mut server, outbound, inbound } = pair(Limits::phones(), SMALL).await;
    let mut hoarders = Vec::new();
    for _ in 0..4 {
        hoarders.push(hoard(&mut server).await);
    }
    // Far more than the budget passes, as a whole frame gives its room back.
    let mut closed = Vec::new();
    for _ in 0..20 {
        client.board.send(outbound, vec![1; 250_000]);
        loop {
            match server.next().await {
                Event::Closed { connection, cause } => closed.push((connection, cause)),
                Event::Frame { connection, .. } if connection == inbound => break,
                event => panic!("got {event:?}"),
            }
        }
    }
    assert_eq!(closed, [(hoarders[0].id, OVER_BUDGET)]);
}

#[tokio::test]
async fn unsent_bytes_count_until_they_are_written() {
    let mut server = Node::server(SMALL).await;
    let mut peers = Vec::new();
    for _ in 0..4 {
        peers.push(hoard(&mut server).await);
    }
    let mut client = Node::client();
    let mut links = Vec::new();
    for _ in 0..12 {
        links.push(client.connect(&mut server, Limits::phones()).await);
    }
    for &[outbound, inbound] in &links {
        server.board.send(inbound, vec![1; 8000]);
        client.frame(outbound).await;
    }
    assert_eq!(server.events.try_recv().ok(), None);
    // Nothing is written before this task yields.
    links.iter().for_each(|&[_, inbound]| server.board.send(inbound, vec![1; 8000]));
    assert_eq!(server.closed(peers[0].id).await, OVER_BUDGET);
}

#[tokio::test]
async fn a_flood_of_frames_is_read_no_faster_than_the_limit_and_in_full() {
    let started = Instant::now();
    let Pair { client, mut server, outbound, inbound } = phone_pair().await;
    (0..640).for_each(|_| client.board.send(outbound, Vec::new()));
    for _ in 0..640 {
        server.frame(inbound).await;
    }
    // A lower bound, which no load can break: 1,024 a second, after a burst of 128.
    assert!(started.elapsed() >= Duration::from_millis(490));
}

#[tokio::test]
async fn a_slow_frame_outlasts_another_sources_later_hoards() {
    let mut server = Node::server(SMALL).await;
    let slow = RawPeer::connect_on(connect_from_afar(&server.address).await, &mut server).await;
    let _slow = hoard_on(slow, &mut server).await;
    let mut hoarders = Vec::new();
    for _ in 0..4 {
        hoarders.push(hoard(&mut server).await);
    }
    assert_eq!(server.closed(hoarders[0].id).await, OVER_BUDGET);
}
