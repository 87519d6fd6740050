//! Measures replica groups in one process, on loopback and the temporary folder's disk.
//!
//! `cargo run --release -p tallyfern-replica --example measure -- commits GROUPS BATCHES_PER_S`
//! proposes batches of five 600-byte values to each group; a rate of 0 shows the idle cost.
//! `... -- state KEYS` times a restart, a scan, a failover and a snapshot. Linux only.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rand::{Rng, RngCore};
use tallyfern_net::{Reservations, own_loopback};
use tallyfern_replica::{Batch, Config, Event, Replica, StateView};
use tallyfern_wire::crypto::Secret;
use tokio::sync::mpsc::Receiver;

const RUN: Duration = Duration::from_secs(8);

struct Member {
    config: Config,
    replica: Replica,
    events: Receiver<Event>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["commits", groups, rate] => commits(folder.path(), groups.parse()?, rate.parse()?).await,
        ["state", keys] => state(folder.path(), keys.parse()?).await,
        _ => bail!("usage: measure commits GROUPS BATCHES_PER_S | measure state KEYS"),
    }
}

async fn start(config: Config) -> Result<Member> {
    let (replica, events) = Replica::start(config.clone()).await?;
    Ok(Member { config, replica, events })
}

async fn start_group(folder: &Path) -> Result<Vec<Member>> {
    let address = |_| Ok(Reservations::default().any_on(own_loopback())?.to_string());
    let addresses = (0..3).map(address).collect::<Result<Vec<_>>>()?;
    let (key, mut members) = (Secret::random(), Vec::new());
    for index in 0..3 {
        let data_dir = folder.join(index.to_string());
        members.push(
            start(Config { index, addresses: addresses.clone(), seats: Vec::new(), data_dir, key })
                .await?,
        );
    }
    Ok(members)
}

/// Moves the leader to the front.
async fn elect(members: &mut [Member]) -> (u64, StateView) {
    loop {
        for index in 0..members.len() {
            if let Ok(Event::Leading { term, state }) = members[index].events.try_recv() {
                members.swap(0, index);
                return (term, state);
            }
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn committed(leader: &mut Member) -> Result<u64> {
    match leader.events.recv().await {
        Some(Event::Committed { sequence, .. }) => Ok(sequence),
        other => bail!("instead of a commit: {other:?}"),
    }
}

fn random_batch(keys: impl Iterator<Item = u64>, value_bytes: usize) -> Batch {
    let mut batch = Batch::default();
    for key in keys {
        let mut value = vec![0; value_bytes];
        rand::rng().fill_bytes(&mut value);
        batch.put(key.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes().repeat(4), value);
    }
    batch
}

/// The process's CPU time and resident megabytes.
fn usage() -> Result<(Duration, u64)> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let field =
        |index| anyhow::Ok(stat.split(' ').nth(index).context("short stat")?.parse::<u64>()?);
    Ok((Duration::from_millis(10 * (field(13)? + field(14)?)), field(23)? / 256))
}

async fn commits(folder: &Path, group_count: u32, batches_per_s: f64) -> Result<()> {
    let mut groups = Vec::new();
    for group in 0..group_count {
        let mut members = start_group(&folder.join(group.to_string())).await?;
        groups.push((elect(&mut members).await.0, members));
    }
    let (cpu_before, _) = usage()?;
    let tasks = groups.into_iter().map(|(term, members)| load(members, term, batches_per_s));
    let finished = tasks.collect::<tokio::task::JoinSet<_>>().join_all().await;
    let (cpu_after, resident_mb) = usage()?;
    let finished = finished.into_iter().collect::<Result<Vec<_>>>()?;
    let mut latencies: Vec<_> = finished.iter().flat_map(|(_, it)| it).collect();
    latencies.sort();
    let (cpu, count) = (cpu_after - cpu_before, latencies.len());
    print!("{:.2} cores, {resident_mb} MB, {count} batches", cpu.div_duration_f64(RUN));
    if count > 0 {
        let [median, p99, most] = [count / 2, count * 99 / 100, count - 1].map(|at| latencies[at]);
        print!(
            ", {:.0?} of CPU each; p50 {median:.2?}, p99 {p99:.2?}, max {most:.2?}",
            cpu / count as u32
        );
    }
    println!();
    Ok(())
}

/// Proposes at random times, whatever the pace of the commits.
async fn load(
    mut members: Vec<Member>,
    term: u64,
    batches_per_s: f64,
) -> Result<(Vec<Member>, Vec<Duration>)> {
    let gap = || Duration::try_from_secs_f64(-rand::random::<f64>().ln() / batches_per_s);
    let (mut latencies, mut waiting, mut sequence) = (Vec::new(), VecDeque::new(), 0);
    let (end, mut next) = (Instant::now() + RUN, Instant::now() + gap().unwrap_or(RUN));
    while Instant::now() < end {
        tokio::select! {
            done = committed(&mut members[0]) => {
                let newly = done? as usize - latencies.len();
                latencies.extend(waiting.drain(..newly).map(|since: Instant| since.elapsed()));
            }
            () = tokio::time::sleep_until(next.min(end).into()) => {}
        }
        while next <= Instant::now().min(end) {
            let batch = random_batch((0..5).map(|_| rand::rng().random_range(0..50_000)), 600);
            sequence += 1;
            waiting.push_back(Instant::now());
            members[0].replica.propose(term, sequence, batch);
            next += gap()?;
        }
    }
    Ok((members, latencies))
}

async fn state(folder: &Path, keys: u64) -> Result<()> {
    let mut members = start_group(folder).await?;
    let (term, _) = elect(&mut members).await;
    let mut lap = Instant::now();
    let mut report = |what: &str| {
        println!("{what}: {:.2?}", std::mem::replace(&mut lap, Instant::now()).elapsed());
    };
    for round in 0..keys / 5000 {
        members[0].replica.propose(
            term,
            round + 1,
            random_batch(round * 5000..(round + 1) * 5000, 300),
        );
        committed(&mut members[0]).await?;
    }
    report(&format!("load, to {} MB for all three", usage()?.1));
    let configs: Vec<_> = members.drain(..).map(|member| member.config).collect();
    report("stop");
    for config in configs {
        members.push(start(config).await?);
        report("restart one");
    }
    let (_, state) = elect(&mut members).await;
    report("elect");
    report(&format!(
        "scan {} keys",
        state.scan(&[]).try_fold(0, |count, it| it.map(|_| count + 1))?
    ));
    drop(state);
    let old_leader = members.remove(0).config;
    let (term, _) = elect(&mut members).await;
    report("stop the leader and fail over");
    std::fs::remove_dir_all(&old_leader.data_dir)?;
    let emptied = start(old_leader).await?;
    let (mut sequence, mut slowest) = (0, Duration::ZERO);
    while emptied.replica.applied().scan(&[]).next().is_none() {
        let since = Instant::now();
        sequence += 1;
        members[0].replica.propose(term, sequence, random_batch(0..5, 600));
        committed(&mut members[0]).await?;
        slowest = slowest.max(since.elapsed());
    }
    report(&format!("snapshot, beside {sequence} commits of at most {slowest:.2?}"));
    Ok(())
}
