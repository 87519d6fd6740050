//! The long hello that a listener's owner may get in place of a dial's own.

use std::cell::Cell;

use futures_util::future::join_all;
use tallyfern_net::datagram::{
    Datagram, MAX_ANNEX_BYTES, MAX_DATAGRAM_BYTES, MAX_FIRST_HELLO_BYTES, Outlook, Tail,
};
use tallyfern_net::{Dial, Event, Limits};
use tallyfern_wire::crypto::SEAL_OVERHEAD_BYTES;
use tallyfern_wire::phone::{MAX_LONG_HELLO_BYTES, MAX_QUICK_HELLO_BYTES};
use tokio::net::{TcpListener, UdpSocket};

use crate::frames::pattern;
use crate::middlebox::{Middlebox, Seen, Tcp, free_address};
use crate::rig::*;

const PHONES: Limits = Limits::phones();
const SHORT: &[u8] = b"short";
const QUICK_BYTES: usize = MAX_QUICK_HELLO_BYTES - SHORT.len();
const _: () = assert!(MAX_QUICK_HELLO_BYTES + SEAL_OVERHEAD_BYTES == MAX_FIRST_HELLO_BYTES);

fn call(phone: &Node, addresses: &[&str], bytes: usize) {
    let dial = Dial { hello: SHORT.into(), ..dial_to(addresses, PHONES) };
    phone.board.dial_with_annex(dial, Some(pattern(bytes)), Outlook::default());
}

/// Whether the last datagram is the piece at one of these places.
fn is_piece(seen: &Seen, places: &[u8]) -> bool {
    let last = seen.from_phone.last().and_then(|it| Datagram::read(it));
    matches!(last, Some(Datagram::Piece(piece)) if places.contains(&piece.place))
}

#[tokio::test]
async fn a_long_hello_replaces_the_short_one_only_if_all_of_it_arrives() {
    type Passes = fn(&Seen) -> bool;
    let networks: [(usize, Tcp, Passes, bool); 11] = [
        (MAX_ANNEX_BYTES, Tcp::Vanishes, |_| true, true),
        (MAX_ANNEX_BYTES + 1, Tcp::Vanishes, |_| true, false),
        (3001, Tcp::Vanishes, |seen| seen.from_phone.len() != 1, true),
        (3001, Tcp::Vanishes, |seen| !is_piece(seen, &[0]), true),
        (3001, Tcp::Vanishes, |seen| !is_piece(seen, &[2]), true),
        (3001, Tcp::Vanishes, |seen| !is_piece(seen, &[0, 2]), false),
        // As on a narrow link, where all the rest is seconds behind.
        (3001, Tcp::Vanishes, |seen| seen.from_phone.len() == 1, false),
        (3001, Tcp::Passes, |_| false, false),
        (QUICK_BYTES, Tcp::Passes, |_| false, true),
        (QUICK_BYTES, Tcp::Vanishes, |seen| seen.from_phone.len() != 1, true),
        (QUICK_BYTES, Tcp::Vanishes, |seen| seen.from_phone.len() > 2, false),
    ];
    for (case, (bytes, tcp, passes, arrives)) in networks.into_iter().enumerate() {
        let (phone, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
        let middlebox = Middlebox::start(&server.address, tcp, move |seen, _| passes(seen)).await;
        call(&phone, &[&middlebox.address], bytes);
        let Event::Accepted { hello, .. } = server.next().await else { panic!() };
        assert_eq!(hello, if arrives { pattern(bytes) } else { SHORT.into() }, "case {case}");
        let sent = middlebox.seen().from_phone.concat();
        assert!(!sent.windows(64).any(|it| it == pattern(64)), "it is sealed");
    }
}

#[tokio::test]
async fn a_usual_outbox_reaches_a_leader_that_is_not_at_the_first_address() {
    for (bytes, arrives) in [(1400, true), (3001, false)] {
        let (phone, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
        let lost = [(); 2].map(|()| free_address());
        let _silent = join_all(lost.iter().map(TcpListener::bind)).await;
        let middlebox = Middlebox::start(&server.address, Tcp::Vanishes, |_, _| true).await;
        call(&phone, &[&lost[0], &lost[1], &middlebox.address], bytes);
        let Event::Accepted { hello, .. } = server.next().await else { panic!() };
        assert_eq!(hello, if arrives { pattern(bytes) } else { SHORT.into() });
    }
}

#[tokio::test]
async fn a_forged_piece_only_spoils_the_long_hello() {
    let (phone, mut server) = (Node::client(), Node::relay(&free_address(), PHONES).await);
    let (socket, mut bytes) = (UdpSocket::bind(free_address()).await.unwrap(), [0; 1200]);
    call(&phone, &[&socket.local_addr().unwrap().to_string()], 2000);
    for place in 0..3 {
        let length = eventually(socket.recv(&mut bytes)).await.unwrap();
        bytes[100] ^= u8::from(place == 1);
        socket.send_to(&bytes[..length], &server.address).await.unwrap();
    }
    let Event::Accepted { hello, .. } = server.next().await else { panic!() };
    assert_eq!(hello, SHORT);
}

/// A link that has become narrow would have to carry every repeat before the phone's first frame.
#[tokio::test]
async fn a_dial_that_goes_unanswered_repeats_only_its_short_hello() {
    const HELLOS: usize = 4;
    for bytes in [QUICK_BYTES, 1400, 1700, 3001, MAX_LONG_HELLO_BYTES] {
        let (phone, addresses) = (Node::client(), [(); 3].map(|()| free_address()));
        let sockets = join_all(addresses.iter().map(UdpSocket::bind)).await;
        // A refusal would end the dial.
        let _silent = join_all(addresses.iter().map(TcpListener::bind)).await;
        call(&phone, &addresses.each_ref().map(String::as_str), bytes);
        let risked = &Cell::new(0);
        let listen = async |socket: UdpSocket| {
            let (mut buffer, mut hellos) = ([0; MAX_DATAGRAM_BYTES], 0);
            while hellos < HELLOS {
                let length = eventually(socket.recv(&mut buffer)).await.unwrap();
                let datagram = Datagram::read(&buffer[..length]).unwrap();
                hellos += usize::from(matches!(datagram, Datagram::Hello(_)));
                risked.update(|sum| match datagram {
                    Datagram::Piece(piece) => sum + piece.bytes.len(),
                    Datagram::Hello(it) if matches!(it.tail, Tail::Annex(_)) => sum + bytes,
                    _ => sum,
                });
            }
        };
        join_all(sockets.into_iter().map(|it| listen(it.unwrap()))).await;
        let most = MAX_LONG_HELLO_BYTES + SEAL_OVERHEAD_BYTES;
        assert!((bytes..=most).contains(&risked.get()), "{risked:?} for {bytes}");
    }
}
