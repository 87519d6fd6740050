//! A peer that has valid keys and sends extreme values. `$SEEDS` sets how many are tried.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::BytesMut;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use snow::Builder;
use tallyfern_net::datagram::{
    Courier, Datagram, Hello, Kind, MAX_DATAGRAM_BYTES, Notice, Outlook, Packet, Sealed, Tail, Way,
};
use tallyfern_net::{Event, Limits, Switchboard, own_loopback};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::Secret;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpStream, UdpSocket};

use crate::raw::{PREAMBLE, record};

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..std::env::var("SEEDS").map_or(usual, |it| it.parse().unwrap())
}

fn pick<T: Copy>(random: &mut ChaCha8Rng, among: &[T]) -> T {
    among[random.random_range(0..among.len())]
}

/// Mostly within the rules, so that a connection lasts.
fn answer_to(last: &Packet, end: u64, is_piped: bool, random: &mut ChaCha8Rng) -> Packet {
    let is_wild = random.random_ratio(1, 200);
    let mut near = |at: u64, steps: &[i64]| match is_wild {
        true => pick(random, &[0, 1 << 28, 1 << 32, u64::MAX - 1, u64::MAX, at + 128_001]),
        false => at.saturating_add_signed(pick(random, steps)),
    };
    let received = near(last.offset, &[-200_000, -5000, -1, 0, 0, 1, 700, 200_000]);
    let offset = near(last.received, &[-700, -1, 0, 0, 0, 1, 2, 700, 16_384, 126_000]);
    let offset = offset.saturating_add(pick(random, &[0, 0, 1]) * random.random_range(0..900));
    let stretches = pick(random, &[0, 0, 1, 8, 9, 100]);
    let mut place = || match random.random_range(0..5) {
        0 => pick(random, &[0, 1, 128_000, u32::MAX]),
        _ => random.random_range(0..14_000),
    };
    let early = (0..stretches).map(|_| (place(), place())).collect();
    let ago = pick(random, &[0, 0, 1, 300, 899, 900, 8000, 32_767, 32_768, 65_535]);
    Packet {
        stamp: random.random(),
        echo: random.random_bool(0.7).then_some(last.stamp.wrapping_sub(ago)),
        received: if is_wild { received } else { received.min(end) },
        early,
        challenge: random.random_bool(0.3).then(|| [random.random_range(0..3); 8]),
        proof: last.challenge.filter(|_| random.random_bool(0.3)),
        kind: if is_piped { Kind::Piped } else { pick(random, &[Kind::Plain, Kind::Copy]) },
        is_held_up: random.random(),
        wants_pipe: random.random(),
        kbit_s: pick(random, &[0, 0, 1, 1000, u16::MAX]),
        is_last: random.random_ratio(1, 300),
        offset,
        data: vec![0; pick(random, &[0, 0, 1, 1, 30, 500])],
    }
}

#[test]
fn no_packet_makes_a_courier_panic_spin_or_amplify() {
    let (mut taken, mut sent) = (0_u64, 0_u64);
    for seed in seeds(300) {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let address = |port: u16| SocketAddr::from(([192, 0, 2, 1], port));
        let round_trip = Duration::from_millis(pick(random, &[0, 300, 900, 65_535]));
        let is_listener = random.random_bool(0.75);
        let mut courier = match is_listener {
            true => Courier::listener(round_trip),
            false => Courier::dialler(address(1), Outlook { round_trip, ..Outlook::default() }),
        };
        let (mut now, mut stream, mut last) = (Duration::ZERO, BytesMut::new(), Packet::default());
        let (mut has_pipe, mut is_closed, mut end, mut opened) = (false, false, 0, 0);
        let (mut credit, mut from) = (HashMap::<SocketAddr, usize>::new(), address(1));
        for step in 0..400 {
            now += Duration::from_millis(pick(random, &[0, 0, 0, 1, 1, 60, 100, 500, 70_000]));
            if random.random_ratio(1, 20) {
                from = address(random.random_range(1..4));
            }
            match random.random_range(0..100) {
                0..5 => {
                    let padding_bytes = pick(random, &[0, 1, 1093]);
                    let (stamp, message) = (random.random(), &[0; 96]);
                    let hello = Hello {
                        stamp,
                        round_trip_ms: 0,
                        mark: 0,
                        is_clean: false,
                        kbit_s: 0,
                        message,
                        tail: Tail::Padding(padding_bytes),
                    };
                    *credit.entry(from).or_default() += 3 * hello.bytes();
                    courier.on_hello(now, from, &hello);
                }
                5..25 if !is_closed && courier.unconfirmed_bytes() < 140_000 => {
                    let bytes = pick(random, &[1, 5, 5, 900, 900, 20_000, 140_000]);
                    end += bytes as u64;
                    courier.push(BytesMut::zeroed(bytes));
                }
                25..30 => {
                    while let Some(packet) = courier.opening_packet(now, opened) {
                        opened += packet.data.len() as u64;
                    }
                }
                30 if seed % 2 == 0 && !std::mem::replace(&mut has_pipe, true) => {
                    courier.join_pipe(opened);
                }
                31 if step > 300 && !std::mem::replace(&mut is_closed, true) => courier.close(now),
                32..50 => {}
                _ => {
                    let is_piped = has_pipe && random.random();
                    let packet = answer_to(&last, end, is_piped, random);
                    let way = if is_piped { Way::Pipe } else { Way::Datagram(from) };
                    let bytes = Sealed::OVERHEAD_BYTES + codec::encode(&packet).len();
                    *credit.entry(from).or_default() += 3 * bytes * usize::from(!is_piped);
                    let number = if step > 390 { u32::MAX } else { pick(random, &[step, step, 0]) };
                    taken += 1;
                    if courier.on_packet(now, way, number, &packet, &mut stream).is_err() {
                        break;
                    }
                }
            }
            let pipe_has_room = has_pipe && random.random_bool(0.7);
            while let Some((way, packet)) = courier.next_packet(now, pipe_has_room) {
                let welcome_bytes = usize::from(courier.is_welcoming()) * Sealed::WELCOME_BYTES;
                let bytes = Sealed::OVERHEAD_BYTES + welcome_bytes + codec::encode(&packet).len();
                assert!(bytes <= MAX_DATAGRAM_BYTES, "seed {seed}");
                if let (Way::Datagram(to), Some(_)) = (way, packet.challenge) {
                    let left = credit.entry(to).or_default();
                    *left = left.checked_sub(bytes).expect("it amplifies");
                }
                (last, sent) = (packet, sent + 1);
            }
            assert!(courier.next_due().is_none_or(|due| due > now), "it spins, with seed {seed}");
            assert!(courier.held_bytes() < 500_000, "seed {seed}");
        }
    }
    println!("{taken} packets taken, {sent} sent");
}

/// Gives how many packets it sent and got.
async fn visit(server: SocketAddr, seed: u64) -> (usize, usize) {
    let random = &mut ChaCha8Rng::seed_from_u64(seed);
    let (own, peer) = (Secret([2; 32]).link_key(), Secret([1; 32]).link_key().public());
    let builder = Builder::new("Noise_IK_25519_ChaChaPoly_SHA256".parse().unwrap());
    let builder = builder.prologue(&PREAMBLE).unwrap().local_private_key(&own.secret().0).unwrap();
    let mut handshake = builder.remote_public_key(&peer.0).unwrap().build_initiator().unwrap();
    let mut message = [0; 96];
    handshake.write_message(&[], &mut message).unwrap();
    let round_trip_ms = pick(random, &[0, 300, 65_535]);
    let is_clean = random.random();
    let hello = Hello {
        stamp: 0,
        round_trip_ms,
        mark: 255,
        is_clean,
        kbit_s: 0,
        message: &message,
        tail: Tail::Padding(700),
    };
    let (id, hello) = (hello.id(), Datagram::Hello(hello).to_bytes());
    let bind = async || UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (sockets, mut buffer) = ([bind().await, bind().await], [0; 2000]);
    sockets[0].send_to(&hello, server).await.unwrap();
    let welcome = tokio::time::timeout(Duration::from_secs(5), sockets[0].recv(&mut buffer)).await;
    let Ok(Ok(length)) = welcome else { return (0, 0) };
    // Anything else is for the last visit that had this port.
    let Some(Datagram::Sealed(Sealed { welcome: Some((_, &message_2)), .. })) =
        Datagram::read(&buffer[..length]).filter(|it| it.id() == id)
    else {
        return (0, 0);
    };
    handshake.read_message(&message_2, &mut []).unwrap();
    let ciphers = handshake.into_stateless_transport_mode().unwrap();
    let (mut last, mut pipes, mut numbers) = (Packet::default(), Vec::new(), HashMap::new());
    for number in 0..150 {
        for socket in &sockets {
            while let Ok(length) = socket.try_recv(&mut buffer) {
                let Some(Datagram::Sealed(sealed)) = Datagram::read(&buffer[..length]) else {
                    return (number as usize, numbers.len());
                };
                let mut plain = [0; 2000];
                let opened = ciphers.read_message(sealed.number.into(), sealed.message, &mut plain);
                // A hello that comes after the end makes another connection.
                let Ok(length) = opened else { return (number as usize, numbers.len()) };
                assert!(numbers.insert(sealed.number, ()).is_none(), "a nonce was used twice");
                last = codec::decode(&plain[..length]).unwrap();
            }
        }
        let is_piped = seed.is_multiple_of(2) && random.random_bool(0.3);
        let plain = codec::encode(&answer_to(&last, last.offset, is_piped, random));
        let mut message = vec![0; plain.len() + 16];
        ciphers.write_message(number.into(), &plain, &mut message).unwrap();
        let sealed = Datagram::Sealed(Sealed { id, welcome: None, number, message: &message });
        let bytes = match random.random_range(0..20) {
            0 => hello.clone(),
            1 => pick(random, &[Notice::Enlist, Notice::Busy, Notice::Receipt]).datagram(id),
            2 if random.random_bool(0.1) => Vec::new(),
            _ if number < 4 && seed.is_multiple_of(4) => hello.clone(),
            _ => sealed.to_bytes(),
        };
        if !is_piped {
            let _ = sockets[usize::from(random.random_bool(0.1))].send_to(&bytes, server).await;
        } else if pipes.is_empty() || random.random_bool(0.1) {
            let mut pipe = TcpStream::connect(server).await.unwrap();
            let _ = pipe.write_all(&[&PREAMBLE[..], &[11], &record(&bytes)].concat()).await;
            pipes.push(pipe);
        } else {
            let at = random.random_range(0..pipes.len());
            let _ = pipes[at].write_all(&record(&bytes)).await;
        }
        tokio::time::sleep(Duration::from_millis(pick(random, &[0, 0, 1, 30]))).await;
    }
    (150, numbers.len())
}

#[tokio::test]
async fn no_datagram_or_pipe_makes_a_listener_panic_or_use_a_nonce_twice() {
    static PANICS: AtomicUsize = AtomicUsize::new(0);
    let (usual, own) = (std::panic::take_hook(), std::thread::current().id());
    std::panic::set_hook(Box::new(move |panic| {
        // The hook is the whole process's. Other tests' threads have their paths for names.
        let thread = std::thread::current();
        let is_others = thread.id() != own && thread.name().is_some_and(|it| it.contains("::"));
        PANICS.fetch_add(usize::from(!is_others), SeqCst);
        usual(panic);
    }));
    let (board, mut events) = Switchboard::new();
    let (at, key) = (format!("{}:17000", own_loopback()), Arc::new(Secret([1; 32]).link_key()));
    let server = board.listen_for_phones(&at, key, |_| Some(Limits::phones())).await.unwrap();
    tokio::spawn(async move {
        let random = &mut ChaCha8Rng::seed_from_u64(0);
        while let Some(event) = events.recv().await {
            let (Event::Accepted { connection, .. } | Event::Frame { connection, .. }) = event
            else {
                continue;
            };
            board.send(connection, vec![0; pick(random, &[0, 0, 0, 1, 1, 1, 1, 900, 20_000])]);
            if random.random_ratio(1, 500) {
                board.close(connection);
            }
        }
    });
    let (mut sent, mut got) = (0, 0);
    for lot in Vec::from_iter(seeds(50).take(6000)).chunks(50) {
        let visits = futures_util::future::join_all(lot.iter().map(|&seed| visit(server, seed)));
        (sent, got) = visits.await.iter().fold((sent, got), |a, b| (a.0 + b.0, a.1 + b.1));
    }
    println!("{sent} packets sent, {got} opened");
    assert_eq!(PANICS.load(SeqCst), 0);
}
