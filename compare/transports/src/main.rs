//! Usage: transports tcp|datagrams|quic[-cold][-copies] WAKES_A_LINK WAKES_A_SECOND SEED [INITIAL_RTT_MS]
//!
//! A wake is three exchanges of uneven size. The server takes 30 ms over each, on a thread of its own.

mod ours;
mod quic;

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::time::{ClockId::ThreadCPUTime, clock_gettime};
use tallyfern_lab::fleet::packets::{Device, Ending, enter_own_network};
use tallyfern_lab::script::Link;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{LocalSet, spawn_local};
use tokio::time::{sleep, timeout};

const LEADER: &str = "127.0.0.2:7000";
const SERVICE: Duration = Duration::from_millis(30);
const GIVE_UP: Duration = Duration::from_secs(30);
const LINKS: [&str; 9] =
    ["clear", "3.5%", "7%", "7% fades", "no UDP", "no UDP 3.5%", "1-3 s", "2 s 8 kbit", "MTU 1000"];

/// The bytes up and down of each exchange.
type Wake = [(usize, usize); 3];

fn link(name: &str, dice: &mut ChaCha8Rng) -> Link {
    let (fair, far_ms) = (Link { rtt_ms: 300, ..Link::default() }, dice.random_range(1000..3000));
    match name {
        "clear" => fair,
        "3.5%" => Link { loss_percent: 3.5, ..fair },
        "7%" => Link { loss_percent: 7.0, ..fair },
        "7% fades" => Link { loss_percent: 7.0, fade_ms: 200, ..fair },
        "no UDP" => Link { udp: false, ..fair },
        "no UDP 3.5%" => Link { udp: false, loss_percent: 3.5, ..fair },
        "1-3 s" => Link { rtt_ms: far_ms, ..fair },
        "2 s 8 kbit" => Link { rtt_ms: 2000, kbit_s: Some(8), ..fair },
        _ => Link { mtu: 1000, ..fair },
    }
}

fn wake(dice: &mut ChaCha8Rng) -> Wake {
    let offers = [0, 0, 0, 1, 1, 2][dice.random_range(0..6)];
    let letters = 1 + (0..12).take_while(|_| dice.random_bool(0.35)).count();
    [
        (200 + 290 * offers, 500 + 200 * letters),
        (300 + 100 * letters, 200),
        (600 + 100 * letters, 200),
    ]
}

/// It starts with the size of its answer.
fn question((up, down): (usize, usize)) -> Vec<u8> {
    [&(down as u16).to_be_bytes()[..], &vec![0; up - 2]].concat()
}

fn answer(question: &[u8]) -> Vec<u8> {
    vec![0; u16::from_be_bytes([question[0], question[1]]).into()]
}

/// Gives a way to ask for the thread's CPU time.
fn on_own_thread<F: Future<Output = ()>>(
    serve: impl FnOnce() -> F + Send + 'static,
) -> mpsc::Sender<oneshot::Sender<Duration>> {
    let (ask, mut asked) = mpsc::channel::<oneshot::Sender<Duration>>(1);
    std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            tokio::join!(serve(), async {
                while let Some(reply) = asked.recv().await {
                    reply.send(clock_gettime(ThreadCPUTime).try_into().unwrap()).unwrap();
                }
            })
        })
    });
    ask
}

enum Client {
    Ours(ours::Client),
    Quic(quic::Client),
}

fn main() -> anyhow::Result<()> {
    enter_own_network()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    LocalSet::new().block_on(&runtime, compare(std::env::args().collect()))
}

async fn compare(arguments: Vec<String>) -> anyhow::Result<()> {
    let (mode, wakes): (_, u32) = (arguments[1].as_str(), arguments[2].parse()?);
    let (rate, seed): (u32, u64) = (arguments[3].parse()?, arguments[4].parse()?);
    let (client, server_cpu) = match mode.strip_prefix("quic") {
        Some(style) => quic::start(style, Duration::from_millis(arguments[5].parse()?)),
        None => ours::start(mode == "datagrams"),
    };
    let (client, mut runs) = (Rc::new(client), Vec::new());
    sleep(Duration::from_secs(1)).await;
    for (shard, name) in (0..).zip(LINKS) {
        let (device, client) = (Rc::new(Device::start(shard, LEADER, seed)?), client.clone());
        let mut dice = ChaCha8Rng::seed_from_u64(seed + u64::from(shard));
        runs.push(spawn_local(async move {
            let (mut pace, mut visits) =
                (tokio::time::interval(Duration::from_secs(1) / rate), Vec::new());
            for phone in 0..wakes {
                pace.tick().await;
                let (link, wake) = (link(name, &mut dice), wake(&mut dice));
                visits.push(spawn_local(visit(client.clone(), device.clone(), phone, link, wake)));
            }
            let mut times = Vec::new();
            for visit in visits {
                times.push(visit.await.unwrap());
            }
            times.sort();
            sleep(Duration::from_secs(5)).await;
            let (counts, mut lags) = device.tally();
            lags.sort_by(f32::total_cmp);
            let at = |share: f64| times[(share * times.len() as f64) as usize].as_millis();
            let (failed, lag) = (
                times.iter().filter(|&&it| it >= GIVE_UP).count(),
                lags.get(lags.len() * 99 / 100),
            );
            let bytes = counts.ip_bytes / counts.wakes;
            format!(
                "{name:12} p50 {:5} p99 {:5} failed {failed:4} bytes {bytes:5} lag p99 {lag:.0?}",
                at(0.5),
                at(0.99)
            )
        }));
    }
    for run in runs {
        println!("{mode} {}", run.await?);
    }
    let (reply, cpu) = oneshot::channel();
    server_cpu.send(reply).await?;
    println!("{mode} leader's CPU a wake: {:?}", cpu.await? / (wakes * LINKS.len() as u32));
    std::process::exit(0)
}

async fn visit(
    client: Rc<Client>,
    device: Rc<Device>,
    phone: u32,
    link: Link,
    wake: Wake,
) -> Duration {
    let ticket = match &*client {
        Client::Quic(quic) => Some(quic.prepare().await),
        Client::Ours(_) => None,
    };
    let (pipe, began) = (device.open(phone, link), Instant::now());
    let (server, round_trip) =
        (SocketAddr::from((pipe.servers(), 7000)), Duration::from_millis(link.rtt_ms.into()));
    let exchanges = async {
        match &*client {
            Client::Ours(ours) => ours.visit(server, round_trip, wake).await,
            Client::Quic(quic) => quic.visit(ticket?, server, round_trip, wake).await,
        }
    };
    let took =
        timeout(GIVE_UP, exchanges).await.ok().flatten().map_or(GIVE_UP, |()| began.elapsed());
    device.end(pipe, Ending::Flush);
    took
}
