//! A run on this machine alone: it starts the nodes and the fleet's processes itself.

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread;
use std::time::Instant;

use anyhow::{Context, bail};
use rustix::process::{Resource, getrlimit};
use tokio::process::Command;
use tokio::runtime::Builder;
use tokio::task::JoinSet;

use super::folder::Accepted;
use super::outline::Outline;
use super::{Cue, folder, say};
use crate::audit::Audit;
use crate::cluster::{Cluster, Shape};
use crate::fleet::Muster;
use crate::report::Report;
use crate::thief::in_parallel;

const MAX_FLEET_THREADS: usize = 16;
const MAX_FLEET_PROCESSES: usize = 256;
/// When a leader dies, each of its phones dials three replicas, and may have a tower's link too.
const FILES_PER_PHONE: f64 = 4.0;
/// Past one process for each thread, more cost CPU. A third of the phones can still dial at once.
const FILES_PER_PHONE_IN_A_CROWD: f64 = 1.5;
/// The silent sockets that one thread keeps.
const MAX_SILENT: usize = 2048;

pub struct Options {
    /// The `tallyfern` binary that the nodes and the fleet run.
    pub program: PathBuf,
    /// In all. Each fleet process has at least one.
    pub fleet_threads: NonZeroUsize,
}

impl Options {
    /// The phones get half of the cores, up to sixteen.
    pub fn new(program: impl Into<PathBuf>) -> Self {
        let cores = thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let threads = NonZeroUsize::new((cores / 2).min(MAX_FLEET_THREADS));
        Self { program: program.into(), fleet_threads: threads.unwrap_or(NonZeroUsize::MIN) }
    }
}

/// Progress and warnings go to standard error. A script that cannot be played gives a
/// [`crate::script::LineError`], before any node starts. For links of packets the process moves to
/// a network of its own, for good, and must have no other thread yet.
pub fn run(script: &Path, out: &Path, options: Options) -> anyhow::Result<Report> {
    Ok(run_and_keep_audit(script, out, options)?.0)
}

pub(crate) fn run_and_keep_audit(
    script: &Path,
    out: &Path,
    options: Options,
) -> anyhow::Result<(Report, Audit)> {
    let began = Instant::now();
    let accepted = folder::accept(script, out, false)?;
    let runtime = Builder::new_multi_thread()
        .worker_threads(options.fleet_threads.get())
        .enable_all()
        .build();
    runtime.context("cannot start threads")?.block_on(start(&accepted, out, &options, began))
}

async fn start(
    accepted: &Accepted,
    out: &Path,
    options: &Options,
    began: Instant,
) -> anyhow::Result<(Report, Audit)> {
    let (world, outline) = (&accepted.checked.world, &accepted.outline);
    let (shape, program) = (Shape::from(world), &options.program);
    let cluster = Cluster::create_with_proxies(out, shape, program, &outline.proxied).await?;
    for (from, to) in outline.proxied.iter().flat_map(|&(one, other)| [(one, other), (other, one)])
    {
        cluster.delay(from, to, world.distance(from, to));
    }
    let (records, seed) = (world.tower_history, world.seed);
    fill_towers(&cluster, records, seed).await?;

    let threads = options.fleet_threads.get().min(world.phones as usize);
    let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |files| files as usize);
    let processes = processes_for(outline, threads, files);
    if processes.get() > 1 {
        say(format_args!("{} phones are awake at once: {processes} processes", outline.most_awake));
    }
    let muster = Muster::listen(out, cluster.shape(), "127.0.0.1:0").await?;
    let (mut fleet, mut fleet_pids) = (JoinSet::new(), Vec::new());
    for _ in 0..processes.get() {
        let mut command = Command::new(program);
        command.args(["remote", "fleet", "--run", &muster.address.to_string(), "--threads"]);
        command.arg(threads.div_ceil(processes.get()).to_string()).arg("--").arg(out);
        let child = command.stdin(Stdio::null()).kill_on_drop(true).spawn();
        let mut child = child.with_context(|| format!("cannot start {}", program.display()))?;
        fleet_pids.extend(child.id());
        fleet.spawn(async move { child.wait().await });
    }
    let crew = tokio::select! {
        crew = muster.gather(processes, outline.links) => crew?,
        _ = fleet.join_next() => bail!("a fleet process ended before it joined the run"),
    };
    let verdict = super::conduct(accepted, cluster, crew, began, Cue::Here { fleet_pids }).await?;
    fleet.join_all().await;
    Ok(verdict)
}

/// Gives each tower of this machine that has no disk yet its older records.
pub(super) async fn fill_towers(cluster: &Cluster, records: u64, seed: u64) -> anyhow::Result<()> {
    let towers = cluster.shape().tower_ids().map(crate::script::Node::Tower);
    let disks = towers.filter(|&it| cluster.is_here(it)).map(|it| cluster.folder().data(it));
    let disks: Vec<_> = disks.filter(|disk| records > 0 && !disk.exists()).collect();
    if !disks.is_empty() {
        say(format_args!("filling each tower with {records} records"));
    }
    let fill = move |disk: PathBuf| tallyfern_tower::prefill(&disk, records, seed);
    in_parallel(disks, fill).await.into_iter().collect()
}

/// The fewest that leave each a quarter of its open files, for rounds and for an uneven deal.
fn processes_for(outline: &Outline, threads: usize, files: usize) -> NonZeroUsize {
    let fits = |&processes: &usize| {
        let silent =
            (outline.silent_sleeps / processes).min(MAX_SILENT * threads.div_ceil(processes));
        let each = if processes < threads { FILES_PER_PHONE } else { FILES_PER_PHONE_IN_A_CROWD };
        (each * outline.most_awake as f64) as usize / processes + silent <= files / 4 * 3
    };
    let processes = (1..MAX_FLEET_PROCESSES).find(fits).unwrap_or(MAX_FLEET_PROCESSES);
    NonZeroUsize::new(processes).expect("the range starts at 1")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn awake_phones_and_silent_sockets_decide_the_number_of_processes() {
        let processes = |most_awake, silent_sleeps| {
            let outline = Outline { most_awake, silent_sleeps, ..Outline::default() };
            processes_for(&outline, 16, 20_000).get()
        };
        assert_eq!(processes(3000, 0), 1);
        assert_eq!(processes(30_000, 0), 8);
        assert_eq!(processes(100_000, 0), 16);
        assert_eq!(processes(400_000, 0), 40);
        assert_eq!(processes(0, 1_000_000), 3);
    }
}
