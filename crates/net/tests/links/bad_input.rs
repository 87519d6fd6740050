//! A peer that breaks a rule loses its connection, and nobody else loses anything.

use std::time::Duration;

use tallyfern_net::{CloseCause, Dial, Limits, MAX_PENDING_HANDSHAKES};
use tallyfern_wire::limits::PROTOCOL_VERSION;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::raw::*;
use crate::rig::*;

async fn assert_unharmed(bystander: &mut Pair) {
    bystander.client.board.send(bystander.outbound, b"still here".to_vec());
    assert_eq!(bystander.server.frame(bystander.inbound).await, b"still here");
    bystander.client.connect(&mut bystander.server, Limits::phones()).await;
}

#[tokio::test]
async fn frames_survive_any_split_into_records_and_packets() {
    let mut server = Node::server(Limits::phones()).await;
    let mut peer = RawPeer::connect(&mut server).await;
    peer.stream.set_nodelay(true).unwrap();
    for payload in [&b"\0\0"[..], b"", b"\0\x03a", b"bc\0\0\0\x01d"] {
        for byte in peer.seal(payload) {
            peer.stream.write_u8(byte).await.unwrap();
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    assert_eq!(server.frame(peer.id).await, b"abc");
    assert_eq!(server.frame(peer.id).await, b"d");
}

#[tokio::test]
async fn junk_before_a_handshake_never_reaches_the_owner() {
    let mut bystander = phone_pair().await;
    let message_1 = |message: &[u8]| [&PREAMBLE[..], &[1], &record(message)].concat();
    let mut junk = vec![b"GET / HTTP/1.1\r\n\r\n".to_vec(), [&PREAMBLE[..], &[2]].concat()];
    for bytes in [0, 31, 32, 79, 80, 95, 96, 65_535] {
        junk.extend([message_1(&vec![0; bytes]), message_1(&vec![7; bytes])]);
    }
    for junk in junk {
        let mut stream = TcpStream::connect(&bystander.server.address).await.unwrap();
        stream.write_all(&junk).await.unwrap();
        assert!(read_to_close(&mut stream).await.len() <= 4);
    }
    assert_unharmed(&mut bystander).await;
}

#[tokio::test]
async fn a_changed_repeated_or_short_record_ends_the_connection() {
    let mut bystander = phone_pair().await;
    type Spoiler = fn(Vec<u8>, Vec<u8>) -> Vec<u8>;
    let spoilers: [Spoiler; 4] = [
        |_, next| [&next[..next.len() - 1], &[!next[next.len() - 1]]].concat(),
        |last, _| last,
        |_, _| record(&[0; 15]),
        |_, _| record(&[]),
    ];
    for spoil in spoilers {
        let mut peer = RawPeer::connect(&mut bystander.server).await;
        let (good, next) = (peer.seal(b"\0\0\0\x01a"), peer.seal(b"\0\0\0\x01b"));
        peer.stream.write_all(&[good.clone(), spoil(good, next)].concat()).await.unwrap();
        assert_eq!(bystander.server.frame(peer.id).await, b"a");
        assert_eq!(bystander.server.closed(peer.id).await, CloseCause::Corrupt);
    }
    assert_unharmed(&mut bystander).await;
}

#[tokio::test]
async fn an_oversized_length_is_refused_before_its_data() {
    let mut bystander = phone_pair().await;
    let limit_bytes = Limits::phones().max_frame_bytes;
    for claimed in [limit_bytes as u32 + 1, u32::MAX] {
        let mut peer = RawPeer::connect(&mut bystander.server).await;
        let header = peer.seal(&claimed.to_be_bytes());
        peer.stream.write_all(&header).await.unwrap();
        let cause = CloseCause::FrameTooLarge { bytes: claimed as usize, limit_bytes };
        assert_eq!(bystander.server.closed(peer.id).await, cause);
    }
    assert_unharmed(&mut bystander).await;
}

#[tokio::test]
async fn an_owner_that_sends_an_oversized_frame_is_told() {
    let Pair { mut client, outbound, server: _server, .. } = phone_pair().await;
    let limit_bytes = Limits::phones().max_frame_bytes;
    client.board.send(outbound, vec![0; limit_bytes + 1]);
    let cause = CloseCause::FrameTooLarge { bytes: limit_bytes + 1, limit_bytes };
    assert_eq!(client.closed(outbound).await, cause);
}

#[tokio::test]
async fn a_peer_that_does_not_read_is_dropped() {
    let mut bystander = phone_pair().await;
    let peer = RawPeer::connect(&mut bystander.server).await;
    while bystander.server.events.is_empty() {
        assert!(bystander.server.board.traffic().sent_bytes < 1 << 30);
        bystander.server.board.send(peer.id, vec![0; 100_000]);
        tokio::task::yield_now().await;
    }
    let limit_bytes = Limits::phones().max_queued_bytes;
    assert_eq!(bystander.server.closed(peer.id).await, CloseCause::QueueFull { limit_bytes });
    assert_unharmed(&mut bystander).await;
}

#[tokio::test]
async fn a_handshake_that_stops_halfway_is_dropped() {
    let mut bystander = phone_pair().await;
    let mut stream = TcpStream::connect(&bystander.server.address).await.unwrap();
    stream.write_all(&[&PREAMBLE[..], &[1, 255, 255, 0]].concat()).await.unwrap();
    assert_eq!(read_to_close(&mut stream).await, b"");
    assert_unharmed(&mut bystander).await;
}

#[tokio::test]
async fn silent_sockets_give_way_to_a_newcomer() {
    let mut open_files = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    open_files.current = open_files.maximum;
    rustix::process::setrlimit(rustix::process::Resource::Nofile, open_files).unwrap();

    let mut bystander = phone_pair().await;
    let mut silent = Vec::new();
    for _ in 0..MAX_PENDING_HANDSHAKES + 10 {
        silent.push(TcpStream::connect(&bystander.server.address).await.unwrap());
    }
    // These limits give up well before the silent sockets would time out by themselves.
    let hasty = Limits { handshake_timeout: Duration::from_secs(5), ..Limits::phones() };
    bystander.client.connect(&mut bystander.server, hasty).await;
    assert_eq!(read_to_close(&mut silent[0]).await, b"");
    assert_unharmed(&mut bystander).await;
}

#[tokio::test]
async fn a_full_class_of_peers_refuses_only_its_own_until_one_leaves() {
    let (mut client, mut server) = (Node::client(), Node::client());
    let (limits, crowd) = (Limits::phones(), key(CLIENT).public());
    let limits_for = move |peer: &_| {
        Some(if *peer == crowd { Limits { max_connections: 1, ..limits } } else { limits })
    };
    let bound = server.board.listen("127.0.0.1:0", key(SERVER), limits_for).await;
    server.address = bound.unwrap().to_string();
    let [outbound, inbound] = client.connect(&mut server, limits).await;
    let extra = client.board.dial(dial_to(&[&server.address], limits));
    assert_eq!(client.closed(extra).await, CloseCause::Busy);

    let other = client.board.dial(Dial { own_key: key(3), ..dial_to(&[&server.address], limits) });
    server.answer(b"room").await;
    assert_eq!(client.frame(other).await, b"room");

    client.board.close(outbound);
    server.closed(inbound).await;
    client.connect(&mut server, limits).await;
}

#[tokio::test]
async fn a_dialler_of_another_version_is_told_ours() {
    let server = Node::server(Limits::phones()).await;
    let mut stream = TcpStream::connect(&server.address).await.unwrap();
    stream.write_all(&[b'T', b'F', PROTOCOL_VERSION + 1, 1]).await.unwrap();
    assert_eq!(read_to_close(&mut stream).await[..3], PREAMBLE);
}

#[tokio::test]
async fn a_version_that_was_changed_on_the_way_fails_the_handshake() {
    let mut server = Node::server(Limits::phones()).await;
    let (mut stream, _) = start_raw(&server.address, &[b'T', b'F', PROTOCOL_VERSION + 1]).await;
    assert_eq!(read_to_close(&mut stream).await, [&PREAMBLE[..], &[3]].concat());
    assert!(server.events.try_recv().is_err());
}
