//! Measures links on loopback, with one thread for each end (Linux).
//! `cargo run --release -p tallyfern-net --example link_speed`

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tallyfern_net::{ConnectionId, Dial, Event, Limits, Switchboard};
use tallyfern_wire::crypto::Secret;
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc::Receiver;

/// So large that reading is not paced.
const LIMITS: Limits = Limits { max_queued_bytes: usize::MAX, ..Limits::phones() };
const IDLE_CONNECTIONS: usize = 5000;

fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn resident_bytes() -> usize {
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    pages.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096
}

/// Starts a server that echoes hellos and frames. Returns its address and its runtime.
fn start_server(accepting: bool) -> (String, Handle) {
    let (started, address) = mpsc::channel();
    let serve = async move {
        let (board, mut events) = Switchboard::new();
        board.set_accepting(accepting);
        let key = Arc::new(Secret([1; 32]).link_key());
        let bound = board.listen("127.0.0.1:0", key, |_| Some(LIMITS)).await.unwrap();
        started.send((bound.to_string(), Handle::current())).unwrap();
        while let Some(event) = events.recv().await {
            if let Event::Accepted { connection, hello: bytes, .. }
            | Event::Frame { connection, bytes } = event
            {
                board.send(connection, bytes);
            }
        }
    };
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(serve));
    address.recv().unwrap()
}

struct Client {
    board: Switchboard,
    events: Receiver<Event>,
    server: Handle,
}

impl Client {
    async fn cpu(&self) -> [Duration; 2] {
        [thread_cpu(), self.server.spawn(async { thread_cpu() }).await.unwrap()]
    }

    /// Starts `count` exchanges, `window` at a time, and returns where the last was answered.
    async fn measure(
        &mut self,
        name: &str,
        [count, window]: [usize; 2],
        start: impl Fn(&Switchboard),
        finish: impl Fn(&Switchboard, ConnectionId),
    ) -> ConnectionId {
        let (began, before) = (Instant::now(), self.cpu().await);
        let mut last = ConnectionId(0);
        (0..window).for_each(|_| start(&self.board));
        for done in 0..count {
            let event = self.events.recv().await;
            let Some(Event::Frame { connection, .. }) = event else { panic!("{event:?}") };
            finish(&self.board, connection);
            if done + window < count {
                start(&self.board);
            }
            last = connection;
        }
        let after = self.cpu().await;
        let [client_us, server_us] =
            [0, 1].map(|end| (after[end] - before[end]).as_secs_f64() * 1e6 / count as f64);
        let rate = count as f64 / began.elapsed().as_secs_f64();
        println!("{name}: {rate:.0}/s; CPU µs each: client {client_us:.2}, server {server_us:.2}");
        last
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (leader, server) = start_server(true);
    let (board, events) = Switchboard::new();
    let mut client = Client { board, events, server };
    let alone = Dial {
        addresses: vec![leader.clone()],
        own_key: Arc::new(Secret([2; 32]).link_key()),
        peer_key: Secret([1; 32]).link_key().public(),
        hello: vec![0; 100],
        limits: LIMITS,
    };
    let addresses = vec![start_server(false).0, leader, start_server(false).0];
    let group = Dial { addresses, ..alone.clone() };

    let before_bytes = resident_bytes();
    let open = |board: &Switchboard| _ = board.dial(alone.clone());
    let link = client.measure("dial and stay", [IDLE_CONNECTIONS, 32], open, |_, _| ()).await;
    println!("idle bytes, each end: {}", (resident_bytes() - before_bytes) / IDLE_CONNECTIONS / 2);

    for (name, dial) in [("dial and close", alone), ("the same, to three replicas", group)] {
        let open = |board: &Switchboard| _ = board.dial(dial.clone());
        client.measure(name, [30_000, 32], open, Switchboard::close).await;
    }
    for (bytes, count, window) in [(200, 20_000, 1), (200, 2_000_000, 1000), (250_000, 2000, 8)] {
        let name = format!("echo {bytes} bytes, {window} in flight");
        let send = |board: &Switchboard| board.send(link, vec![0; bytes]);
        client.measure(&name, [count, window], send, |_, _| ()).await;
    }
}
