//! What reaches a UDP port, and what a peer that holds the keys may seal.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use tallyfern_net::datagram::{
    Courier, Datagram, Hello, Kind, MAX_ANNEX_BYTES, MAX_DATAGRAM_BYTES, Notice, Outlook, Packet,
    Piece, Sealed, Tail, Way,
};
use tallyfern_net::{Dial, Event, Limits, Switchboard};
use tallyfern_wire::codec;
use tokio::net::UdpSocket;

use super::admin::run;
use super::spoiled;
use crate::dice::Dice;
use crate::world::Who;

const HELLO: Hello = Hello {
    stamp: 1,
    round_trip_ms: 300,
    mark: 0,
    is_clean: false,
    kbit_s: 0,
    message: &[1; 120],
    tail: Tail::Padding(200),
};
const STEPS: u32 = 40;

pub fn datagram(dice: &mut Dice) -> Option<()> {
    use Notice::{Enlist, Gone, Receipt, Renew, Server, TakenOver};
    let sealed = Sealed { id: [1; 8], welcome: None, number: 2, message: &[3; 30] };
    let notice =
        Datagram::Notice(dice.of([Enlist, Renew, Receipt, TakenOver, Gone, Server]), [1; 8]);
    let welcome = Datagram::Sealed(Sealed { welcome: Some((1, &[4; 48])), ..sealed });
    let piece = Datagram::Piece(Piece { id: [1; 8], place: 0, whole_bytes: 2000, bytes: &[5; 30] });
    let valid = dice.of([notice, piece, Datagram::Hello(HELLO), Datagram::Sealed(sealed), welcome]);
    let bytes = spoiled(valid.to_bytes(), dice);
    let datagram = Datagram::read(&bytes)?;
    let again = datagram.to_bytes();
    let again = Datagram::read(&again).expect("what was read can be written");
    assert_eq!((again, again.id()), (datagram, datagram.id()));
    Some(())
}

/// The pieces of a long hello are lost, repeated or damaged on their way to a port.
/// Its owner gets that hello whole, or the short one.
pub fn long_hello(dice: &mut Dice) -> Option<()> {
    let (short, long) = (vec![1; 9], vec![2; dice.of([1500, 3001, MAX_ANNEX_BYTES])]);
    let [server_key, own_key] = [Who::Relay(0), Who::Phone(0)].map(|it| it.seed().link_key());
    run(async {
        let ((server, mut events), (phone, _events)) = (Switchboard::new(), Switchboard::new());
        let (peer_key, limits) = (server_key.public(), Limits::phones());
        // A port that is free for TCP can be another program's for UDP, and no hello would then arrive.
        let free = UdpSocket::bind("127.0.0.1:0").await.ok()?.local_addr().ok()?.to_string();
        let port = server.listen_for_phones(&free, Arc::new(server_key), move |_| Some(limits));
        let port = port.await.ok()?;
        // The phone's TCP dial must end here too.
        let (_deaf, middle) = tallyfern_net::bind("127.0.0.1:0").await.unwrap();
        let (socket, addresses) = (UdpSocket::bind(middle).await.ok()?, vec![middle.to_string()]);
        let dial =
            Dial { addresses, own_key: own_key.into(), peer_key, hello: short.clone(), limits };
        phone.dial_with_annex(dial, Some(long.clone()), Outlook::default());
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let accepted = loop {
            let (length, from) = tokio::select! {
                event = events.recv() => break event,
                received = socket.recv_from(&mut buffer) => received.unwrap(),
            };
            let mut bytes = buffer[..length].to_vec();
            let is_piece = matches!(Datagram::read(&bytes), Some(Datagram::Piece(_)));
            if is_piece && dice.one_in(3) {
                // Most of what a piece says of itself is in its first bytes.
                let at = dice.below(Piece::OVERHEAD_BYTES).min(length - 1);
                match dice.one_in(2) {
                    true => bytes[at] = dice.byte(),
                    false => dice.damage(&mut bytes),
                }
            }
            for _ in
                0..if is_piece { dice.of([1, 1, 1, 1, 0, 2]) } else { usize::from(from != port) }
            {
                socket.send_to(&bytes, port).await.unwrap();
            }
        };
        let Some(Event::Accepted { hello, .. }) = accepted else { panic!("no hello is taken") };
        assert!(hello == short || hello == long, "a changed hello is taken");
        (hello == long).then_some(())
    })
}

/// A courier has a stream to send, and is told anything at all.
pub fn packets(dice: &mut Dice) -> Option<()> {
    let address = |dice: &mut Dice| SocketAddr::from(([192, 0, 2, 1], dice.of([1, 1, 1, 2])));
    let round_trip = Duration::from_millis(dice.of([0, 300, 65_535]));
    let mut courier = match dice.one_in(4) {
        true => Courier::dialler(address(dice), Outlook { round_trip, ..Outlook::default() }),
        false => Courier::listener(round_trip),
    };
    let (mut now, mut stream, mut last) = (Duration::ZERO, BytesMut::new(), Packet::default());
    let (mut has_pipe, mut is_closed) = (false, false);
    for number in 0..STEPS {
        now += Duration::from_millis(dice.of([0, 1, 100, 500, 70_000]));
        match dice.below(12) {
            0 | 1 => courier.on_hello(now, address(dice), &HELLO),
            2 | 3 if !is_closed => {
                courier.push(BytesMut::zeroed(dice.of([1, 900, 20_000, 140_000])))
            }
            4 if dice.one_in(4) && !std::mem::replace(&mut has_pipe, true) => courier.join_pipe(0),
            5 if dice.one_in(4) && !std::mem::replace(&mut is_closed, true) => courier.close(now),
            _ => {
                let is_piped = has_pipe && dice.one_in(2);
                let way = if is_piped { Way::Pipe } else { Way::Datagram(address(dice)) };
                let Some(packet) = answer_to(&last, is_piped, dice) else { continue };
                let number = dice.of([number, number, 0, u32::MAX]);
                courier.on_packet(now, way, number, &packet, &mut stream).ok()?;
            }
        }
        while let Some((_, packet)) = courier.next_packet(now, true) {
            let welcome_bytes = usize::from(courier.is_welcoming()) * Sealed::WELCOME_BYTES;
            let bytes = Sealed::OVERHEAD_BYTES + welcome_bytes + codec::encode(&packet).len();
            assert!(bytes <= MAX_DATAGRAM_BYTES);
            last = packet;
        }
        assert!(courier.next_due().is_none_or(|due| due > now), "it spins");
    }
    Some(())
}

fn answer_to(last: &Packet, is_piped: bool, dice: &mut Dice) -> Option<Packet> {
    let mut place = || u16::from(dice.byte()) * 40;
    let (stamp, early) = (place(), [(); 2].map(|()| (place().into(), place().into())).into());
    let packet = Packet {
        stamp,
        echo: Some(last.stamp),
        received: last.offset / dice.of([1, 2, 100]),
        early,
        challenge: dice.one_in(4).then(|| [dice.byte(); 8]),
        proof: last.challenge.filter(|_| dice.one_in(2)),
        kind: if is_piped { Kind::Piped } else { dice.of([Kind::Plain, Kind::Copy]) },
        kbit_s: dice.of([0, 1, 1000, u16::MAX]),
        offset: last.received + dice.of([0, 0, 1, 700, 3000, 9000]),
        data: vec![1; dice.of([0, 1, 30])],
        ..Packet::default()
    };
    match dice.one_in(4) {
        true => codec::decode(&spoiled(codec::encode(&packet), dice)).ok(),
        false => Some(packet),
    }
}
