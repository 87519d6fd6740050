//! A run on several machines, whose processes a person starts. See `docs/internals/lab.md`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::num::NonZeroUsize;
use std::path::Path;
use std::time::Instant;

use anyhow::ensure;
use serde_json::Value;

use super::faults::MAX_RESTARTS;
use super::local::fill_towers;
use super::{Cue, folder, say};
use crate::cluster::{Cluster, Shape};
use crate::fleet::Muster;
use crate::history;
use crate::report::Report;
use crate::script::{self, Disk, Node, Reader};
use tallyfern_deploy::Hosts;

/// Writes the folder that every machine needs, the same for the same script and hosts. Returns
/// each node with its host. If the world has several sites, the hosts go round them in turn.
pub fn plan(script: &Path, out: &Path, mut hosts: Hosts) -> anyhow::Result<Vec<(Node, String)>> {
    hosts.check()?;
    let accepted = folder::accept(script, out, true)?;
    let mut shape = Shape::from(&accepted.checked.world);
    if hosts.names.len() >= 3 && default_to_three_chain_replicas(&out.join(script::FILE_NAME))? {
        shape.chain_replicas = 3;
    }
    let sites = accepted.checked.world.sites;
    if sites > 1 {
        let in_turn = (0..sites).cycle().map(|site| site.to_string());
        hosts.sites = hosts.names.iter().cloned().zip(in_turn).collect();
    }
    let written = Cluster::write_for_hosts(out, shape, &hosts);
    if written.is_err() {
        // Alone, it would make the next try refuse the folder.
        tallyfern_deploy::process::remove(&out.join(script::FILE_NAME))?;
    }
    written
}

/// Writes that into the run's copy of the script, by which the audit goes. False if it has a number.
fn default_to_three_chain_replicas(script: &Path) -> anyhow::Result<bool> {
    let (mut rest, mut first) = (BufReader::new(File::open(script)?), String::new());
    while first.trim().is_empty() && rest.read_line(&mut first)? > 0 {}
    let mut line: Value = serde_json::from_str(first.trim_start_matches('\u{feff}'))?;
    let replicas = &mut line["world"]["chain_replicas"];
    if !replicas.is_null() {
        return Ok(false);
    }
    *replicas = 3.into();
    fs::remove_file(script)?;
    io::copy(&mut format!("{line}\n").as_bytes().chain(rest), &mut File::create(script)?)?;
    Ok(true)
}

/// Runs the nodes of one host, with the disks that `dir` has. It returns only with an error, and
/// dropping it kills them.
pub async fn host(dir: &Path, name: &str, program: &Path) -> anyhow::Result<()> {
    let cluster = Cluster::attach(dir, program, Some(name))?;
    let _lock = folder::share(dir)?;
    let world = Reader::open(&dir.join(script::FILE_NAME))?.world().clone();
    fill_towers(&cluster, world.tower_history, world.seed).await?;
    for node in cluster.shape().nodes() {
        if cluster.start(node, Disk::Kept)? {
            say(format_args!("started {node}"));
        }
    }
    let mut crashes = BTreeMap::<Node, u32>::new();
    loop {
        let exit = cluster.next_exit().await;
        let count = crashes.entry(exit.node).or_default();
        *count += 1;
        ensure!(*count <= MAX_RESTARTS, exit);
        say(format_args!("warning: {exit}"));
        cluster.start(exit.node, Disk::Kept)?;
    }
}

/// Waits at `listen` for the fleet's processes, and then does all that a local run does, except
/// to start, stop or measure nodes. After the set-up it waits until the `gate` exists.
pub async fn run(
    dir: &Path,
    listen: &str,
    processes: NonZeroUsize,
    program: &Path,
    gate: Option<&Path>,
) -> anyhow::Result<Report> {
    let cluster = Cluster::attach(dir, program, None)?;
    ensure!(
        !dir.join(history::FILE_NAME).exists(),
        "{} has had its run; plan afresh, on every machine",
        dir.display()
    );
    let accepted = folder::planned(dir)?;
    let muster = Muster::listen(dir, cluster.shape(), listen).await?;
    say(format_args!("waiting for {processes} fleet processes at {}", muster.address));
    let crew = muster.gather(processes, accepted.outline.links).await?;
    Ok(super::conduct(&accepted, cluster, crew, Instant::now(), Cue::Remote { gate }).await?.0)
}
