//! What `relays`, `groups` and `policy` share: changing a cluster's roster under `up`.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::ensure;
use clap::Args;
use tallyfern_deploy::{Folder, Hosts, Roster};

use crate::terminal::say;
use crate::up::{self, DEFAULT_DATA_DIR};

const POLL_PAUSE: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Cluster {
    /// The cluster's folder.
    #[arg(long, global = true, value_name = "DIR")]
    #[arg(env = "TALLYFERN_DATA", default_value = DEFAULT_DATA_DIR)]
    data: PathBuf,
    /// The longest time to wait for `up` to take a change to its nodes.
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 600)]
    wait: u64,
}

impl Cluster {
    pub fn folder(&self) -> &Path {
        &self.data
    }

    pub fn roster(&self) -> anyhow::Result<Roster> {
        Roster::open(&self.data)
    }

    /// Lets go of the changed roster, and waits until the nodes have it.
    pub fn apply(&self, roster: Roster) -> anyhow::Result<()> {
        let changes = roster.changes();
        drop(roster);
        wait_for_up(&self.data, changes, self.patience())
    }

    pub fn patience(&self) -> Duration {
        Duration::from_secs(self.wait)
    }
}

pub fn place(text: &str) -> Result<(String, u16), &'static str> {
    let (host, port) = text.trim().rsplit_once(':').unwrap_or_default();
    let port = port.parse().ok().filter(|&port| port > 0 && !host.is_empty());
    Ok((Hosts::plain_name(host), port.ok_or("a place is HOST:PORT, such as 10.0.0.7:7200")?))
}

fn wait_for_up(dir: &Path, changes: usize, patience: Duration) -> anyhow::Result<()> {
    let (folder, started) = (Folder(dir.into()), Instant::now());
    while folder.applied_changes() < Some(changes) {
        if !up::is_running(dir) {
            let directory = folder.directory();
            return Ok(say(format_args!(
                "No `tallyfern up` runs here; the next one starts with the change. Give nodes that \
                 you run yourself {}, which they take as they run.",
                directory.display()
            ))?);
        }
        ensure!(
            started.elapsed() < patience,
            "the change is stored, but `tallyfern up` is still at work on it; see its output"
        );
        std::thread::sleep(POLL_PAUSE);
    }
    Ok(say("Every node has the change.")?)
}
