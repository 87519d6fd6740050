//! What the power-cut rig (`tools/powercut`) runs: three or four replicas in one process.

#[path = "../../../disk/tests/store/steps.rs"]
mod steps;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use rand::Rng;
use steps::{Steps, setting};
use tallyfern_replica::{Batch, Config, Event, Replica};
use tokio::time::{sleep, timeout};

use crate::group::{Group, contents, put};

/// What `0.3.0.tar.xz` holds.
const OLD_VALUES: [(&str, usize); 4] =
    [("term 1", 1), ("in a table", 13 << 20), ("in the journal", 3000), ("not applied", 3000)];

/// They commit until their power is cut.
#[tokio::test]
#[ignore = "`torture.py` runs it"]
async fn worker() {
    let size: usize = setting("REPLICAS").parse().unwrap();
    let (mut group, disk) = (Group::stopped(size), PathBuf::from(setting("POWER_DIR")));
    std::fs::remove_dir(group.path("")).unwrap();
    // In one life of four, a replica has lost its disk. It gets a snapshot, which the cut may meet.
    let life: u64 = setting("LIFE").parse().unwrap();
    let whole = disk.with_extension("whole");
    if std::fs::remove_file(&whole).is_ok() && life.is_multiple_of(4) && disk.join("0").exists() {
        std::fs::remove_dir_all(disk.join((life / 4 % size as u64).to_string())).unwrap();
        std::fs::File::open(&disk).unwrap().sync_all().unwrap();
        for index in 0..size {
            std::fs::create_dir_all(disk.join(index.to_string())).unwrap();
        }
    }
    let start = async |group: &mut Group, index: usize| {
        let config = Config { data_dir: disk.join(index.to_string()), ..group.config(index) };
        group.running.insert(index, Replica::start(config).await.unwrap());
    };
    // For eight lives in sixteen, one replica starts only if the others cannot do without it, and
    // stops again once all are ready. So the cuts and the lost disks meet a pair and its marks,
    // or three of four.
    let absent = (life / 8 % 2 == 1).then_some(life as usize / 16 % size);
    for index in (0..size).filter(|&index| Some(index) != absent) {
        start(&mut group, index).await;
    }
    let (mut steps, mut first) = (None::<Steps>, 0);
    loop {
        let event = match absent.filter(|it| steps.is_none() && !group.running.contains_key(it)) {
            None => group.next_event().await,
            Some(index) => match timeout(Duration::from_secs(5), group.next_event()).await {
                Ok(event) => {
                    println!("recovered with one absent");
                    event
                }
                Err(_) => {
                    start(&mut group, index).await;
                    continue;
                }
            },
        };
        let committed = match event {
            (index, Some(Event::Leading { term, state })) if steps.is_none() => {
                let mut found = contents(&state);
                if std::env::var("OLD").is_ok() {
                    for (key, bytes) in OLD_VALUES {
                        let value = Vec::from_iter(key.bytes().cycle().take(bytes));
                        assert!(found.remove(key.as_bytes()) == Some(value), "LOST: {key}");
                    }
                }
                first = steps.insert(Steps::resume(&found, 120_000)).last;
                (group.leader, group.term) = (index, term);
                0
            }
            (_, Some(Event::Committed { sequence, .. })) => {
                println!("ack {} {life}", first + sequence);
                let is_ready = |(replica, _): &(Replica, _)| replica.observer().standing().is_ready;
                if group.running.values().all(is_ready) {
                    std::fs::write(&whole, []).unwrap();
                    if let Some(index) = absent.filter(|&it| it != group.leader)
                        && group.running.remove(&index).is_some()
                    {
                        // A life is often shorter than the wait for a mark.
                        sleep(Duration::from_millis(rand::random_range(500..2500))).await;
                    }
                }
                sequence
            }
            (index, other) => {
                let error = other.is_none().then(|| group.running.remove(&index).unwrap().0.stop());
                println!("replica {index}: {other:?}, {error:?}");
                assert!(!matches!(error, Some(Err(tallyfern_replica::Error::Damaged(_)))));
                std::process::exit(3);
            }
        };
        while group.sequence < committed + 8 {
            group.propose(steps.as_mut().unwrap().next());
        }
    }
}

/// A relay's state in the headline run.
const KEYS: u32 = 127_000;

fn number(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

fn puts(keys: impl Iterator<Item = u32>) -> Batch {
    let mut batch = Batch::default();
    for key in keys {
        let mut value = vec![0; 1000];
        rand::rng().fill(&mut value[..]);
        batch.put(key.wrapping_mul(0x9e37_79b9).to_be_bytes().into(), value);
    }
    batch
}

/// The manual: on slow disks an empty replica "catches up while the leader serves".
#[tokio::test]
#[ignore = "`slow-refill.sh` runs it"]
async fn an_empty_replica_catches_up_on_slow_disks_with_no_election() {
    let disk = PathBuf::from(std::env::var("POWER_DIR").unwrap());
    let mut group = Group::stopped(3);
    let config = |group: &Group, index, name: &str| Config {
        data_dir: disk.join(format!("{name}-{index}")),
        ..group.config(index)
    };
    for index in 0..3 {
        group.running.insert(index, Replica::start(config(&group, index, "old")).await.unwrap());
    }
    group.elect().await;
    for first in (0..KEYS).step_by(1000) {
        group.commit([puts(first..first + 1000)]).await;
    }
    let (emptied, refills) = (group.followers().1, number("REFILL", 1) == 1);
    if refills {
        group.stop(emptied);
        let replica = Replica::start(config(&group, emptied, "new")).await.unwrap();
        group.running.insert(emptied, replica);
    }
    let delay = format!("-{} always sync", number("FSYNC_MS", 200));
    std::fs::write(disk.with_extension("power").join("fault"), delay).unwrap();

    // Half a megabyte of changes a second, which is a save every 15 s.
    let (started, mut elections) = (Instant::now(), Vec::new());
    let is_recovering =
        |group: &Group| group.running[&emptied].0.observer().standing().is_recovering;
    while (!refills || is_recovering(&group)) && started.elapsed().as_secs() < number("RUN_S", 240)
    {
        group.propose(puts((0..125).map(|_| rand::random_range(0..KEYS))));
        let until = tokio::time::Instant::now() + Duration::from_millis(250);
        while let Ok((index, event)) = tokio::time::timeout_at(until, group.next_event()).await {
            if let Event::Leading { term, .. } = event.expect("no replica fails") {
                (group.leader, group.term, group.sequence) = (index, term, 0);
                elections.push(started.elapsed().as_secs());
            }
        }
    }
    let (is_recovering, took) = (is_recovering(&group), started.elapsed());
    println!("after {took:.0?}: still recovering: {is_recovering}; elections at {elections:?} s");
    assert!(!is_recovering && elections.is_empty());
}

/// The cause of those elections, with no clock: whichever replica leads must read its snapshot while
/// a save holds fjall's lock.
#[tokio::test]
#[ignore = "`slow-refill.sh --hung` runs it"]
async fn an_empty_replica_catches_up_while_both_others_hang_in_a_save() {
    let (mut group, disk) = (Group::stopped(3), PathBuf::from(setting("POWER_DIR")));
    let start = async |group: &mut Group, index, name: &str| {
        let config = Config { data_dir: disk.join(name), ..group.config(index) };
        group.running.insert(index, Replica::start(config).await.unwrap());
    };
    for (index, name) in ["hung-0", "hung-1", "lost"].into_iter().enumerate() {
        start(&mut group, index, name).await;
    }
    group.elect().await;
    group.commit_under_any_leader(vec![put("first", 1)]).await;
    let list = |name| std::fs::read(disk.join(name).join("keyspaces/1/current")).unwrap();
    let fault = disk.with_extension("power").join("fault");
    let lists = ["hung-0", "hung-1"].map(|name| (name, list(name)));
    // On a failure the two could not be stopped.
    std::panic::set_hook(Box::new(|failure| {
        println!("{failure}");
        std::process::exit(1);
    }));
    std::fs::write(&fault, "0 always sync /hung- current").unwrap();
    // A second save is due after 12 MiB at the soonest, and would stop the writes.
    for first in (0..9000).step_by(500) {
        group.commit_under_any_leader(vec![puts(first..first + 500)]).await;
    }
    let both_hang = async {
        while lists.iter().any(|(name, before)| list(name) == *before) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), both_hang).await.expect("no save has hung");
    group.stop(2);
    start(&mut group, 2, "new").await;
    group.catch_up(2).await;
    std::fs::remove_file(fault).unwrap();
}
