//! What two well-behaved ends see.

use tallyfern_net::{CloseCause, Dial, Event, Limits, MAX_HELLO_BYTES};

use crate::rig::*;

pub fn pattern(bytes: usize) -> Vec<u8> {
    (0..bytes).map(|index| (index % 251) as u8).collect()
}

#[tokio::test]
async fn the_largest_hello_and_first_frame_take_one_round_trip() {
    let limits = Limits::phones();
    let (mut client, mut server) = (Node::client(), Node::server(limits).await);
    let dial = Dial { hello: pattern(MAX_HELLO_BYTES), ..dial_to(&[&server.address], limits) };
    let outbound = client.board.dial(dial);
    let Event::Accepted { connection, peer, hello } = server.next().await else { panic!() };
    assert_eq!((peer, hello), (key(CLIENT).public(), pattern(MAX_HELLO_BYTES)));
    let sent_with_hello = client.board.traffic().sent_bytes;

    server.board.send(connection, pattern(limits.max_frame_bytes));
    assert_eq!(client.frame(outbound).await, pattern(limits.max_frame_bytes));
    assert_eq!(client.board.traffic().sent_bytes, sent_with_hello);
}

#[tokio::test]
async fn frames_of_every_size_arrive_whole_and_in_order() {
    let limits =
        Limits { max_frame_bytes: 4 << 20, max_queued_bytes: 16 << 20, ..Limits::phones() };
    let Pair { client, mut server, outbound, inbound } = pair(limits, limits).await;
    let sizes = [0, 1, 0, 4 << 20, 200].into_iter().chain(65_510..65_540);
    sizes.clone().for_each(|bytes| client.board.send(outbound, pattern(bytes)));
    for bytes in sizes {
        assert_eq!(server.frame(inbound).await, pattern(bytes));
    }
}

#[tokio::test]
async fn frames_queued_together_share_one_record() {
    let Pair { client, mut server, outbound, inbound } = phone_pair().await;
    let before = server.board.traffic().received_bytes;
    (0..10).for_each(|_| client.board.send(outbound, pattern(100)));
    for _ in 0..10 {
        server.frame(inbound).await;
    }
    assert_eq!(server.board.traffic().received_bytes - before, 18 + 10 * (4 + 100));
    assert_eq!(server.board.traffic().received_bytes, client.board.traffic().sent_bytes);
}

#[tokio::test]
async fn closing_delivers_what_was_sent_and_tells_only_the_peer() {
    let Pair { mut client, mut server, outbound, inbound } = phone_pair().await;
    (0..7).for_each(|_| client.board.send(outbound, pattern(250_000)));
    server.board.send(inbound, b"crosses the close".to_vec());
    client.board.shut_down().await;
    for _ in 0..7 {
        assert_eq!(server.frame(inbound).await, pattern(250_000));
    }
    assert_eq!(server.closed(inbound).await, CloseCause::PeerClosed);
    assert!(client.events.try_recv().is_err());
}

#[tokio::test]
async fn an_answer_followed_at_once_by_a_close_arrives() {
    let (mut client, mut server) = (Node::client(), Node::server(Limits::phones()).await);
    let outbound = client.board.dial(dial_to(&[&server.address], Limits::phones()));
    let inbound = server.answer(b"go away").await;
    server.board.close(inbound);
    assert_eq!(client.frame(outbound).await, b"go away");
    assert_eq!(client.closed(outbound).await, CloseCause::PeerClosed);
}

#[tokio::test]
async fn a_plain_thread_can_dial_send_and_close_without_waiting() {
    let (client, mut server) = (Node::client(), Node::server(Limits::phones()).await);
    let (board, dial) = (client.board.clone(), dial_to(&[&server.address], Limits::phones()));
    let thread = std::thread::spawn(move || {
        let outbound = board.dial(dial);
        board.send(outbound, b"early".to_vec());
        board.close(outbound);
    });
    thread.join().unwrap();
    let inbound = server.answer(b"").await;
    assert_eq!(server.frame(inbound).await, b"early");
    assert_eq!(server.closed(inbound).await, CloseCause::PeerClosed);
}

#[tokio::test]
async fn dropping_the_events_closes_connections_and_frees_the_port() {
    let Pair { mut client, server, outbound, .. } = phone_pair().await;
    drop(server.events);
    assert_eq!(client.closed(outbound).await, CloseCause::PeerClosed);
    client.board.listen(&server.address, key(SERVER), |_| None).await.unwrap();
}
