//! Measures what idle phones cost a listener, which runs in a process of its own (Linux).
//! `cargo run --release -p tallyfern-net --example idle_phones`

use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use tallyfern_net::datagram::Outlook;
use tallyfern_net::event_loop::{self, Beat};
use tallyfern_net::{Dial, Event, Limits, Switchboard, own_loopback};
use tallyfern_wire::crypto::Secret;
use tokio::time::{interval, sleep};

const PHONES: usize = 100_000;
const DIALS_AT_ONCE: usize = 32;
/// Each phone pings every 20 s.
const PINGS_A_MILLISECOND: usize = PHONES / 20_000;
const LIMITS: Limits = Limits { idle_timeout: Duration::from_secs(600), ..Limits::phones() };

/// Echoes hellos and frames, at a relay's beat.
async fn serve(address: &str) {
    let (board, mut events) = Switchboard::new();
    let key = Arc::new(Secret([1; 32]).link_key());
    board.listen_for_phones(address, key, |_| Some(LIMITS)).await.unwrap();
    let (mut beat, mut turn) = (Beat::new(Duration::from_millis(14)), Vec::new());
    while events.recv_many(&mut turn, usize::MAX).await > 0 {
        for event in turn.drain(..) {
            if let Event::Accepted { connection, hello: bytes, .. }
            | Event::Frame { connection, bytes } = event
            {
                board.send(connection, bytes);
            }
        }
        beat.take();
        beat.due_asleep().await;
    }
}

/// CPU in microseconds, and resident bytes.
fn usage(process: u32) -> [usize; 2] {
    let field = |file: &str, place: usize| -> usize {
        let text = std::fs::read_to_string(format!("/proc/{process}/{file}")).unwrap();
        text.split(' ').nth(place).unwrap().parse().unwrap()
    };
    [(field("stat", 13) + field("stat", 14)) * 10_000, field("statm", 1) * 4096]
}

async fn measure(name: &str, server: u32, work: impl Future<Output = ()>) {
    let ends = [("listener", server), ("dialler", std::process::id())];
    let before = ends.map(|(_, process)| usage(process));
    work.await;
    sleep(Duration::from_secs(1)).await;
    for ((end, process), before) in ends.into_iter().zip(before) {
        let [us, bytes] = [0, 1].map(|it| usage(process)[it].saturating_sub(before[it]) / PHONES);
        println!("{name}, {end}: {us} µs, {bytes} bytes");
    }
}

async fn play(address: String, server: u32) {
    let ((board, mut events), mut phones) = (Switchboard::new(), Vec::new());
    let dial = Dial {
        addresses: vec![address],
        own_key: Arc::new(Secret([2; 32]).link_key()),
        peer_key: Secret([1; 32]).link_key().public(),
        hello: vec![0; 100],
        limits: LIMITS,
    };
    let mut answered = async || match events.recv().await {
        Some(Event::Frame { connection, .. }) => connection,
        event => panic!("{event:?}"),
    };
    sleep(Duration::from_millis(500)).await;
    let dials = async {
        for dialled in 0..PHONES + DIALS_AT_ONCE {
            if dialled < PHONES {
                board.dial_by_datagram(dial.clone(), Outlook::default());
            }
            if dialled >= DIALS_AT_ONCE {
                phones.push(answered().await);
            }
        }
    };
    measure("a dial", server, dials).await;
    let pings = async {
        let mut ticks = interval(Duration::from_millis(1));
        for lot in phones.chunks(PINGS_A_MILLISECOND) {
            ticks.tick().await;
            lot.iter().for_each(|&phone| board.send(phone, vec![0]));
        }
    };
    let pongs = async {
        for _ in 0..PHONES {
            answered().await;
        }
    };
    measure("a ping", server, async { _ = tokio::join!(pings, pongs) }).await;
}

fn main() {
    if let Some(address) = std::env::args().nth(1) {
        // It ends with the process that started it.
        std::thread::spawn(move || event_loop::run(serve(&address)));
        return drop(std::io::read_to_string(std::io::stdin()));
    }
    let (address, program) = (format!("{}:7000", own_loopback()), std::env::current_exe().unwrap());
    let mut server = Command::new(program).arg(&address).stdin(Stdio::piped()).spawn().unwrap();
    event_loop::run(play(address, server.id())).unwrap();
    server.wait().unwrap();
}
