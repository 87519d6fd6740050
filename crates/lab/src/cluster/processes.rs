//! The nodes' processes and disks.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tallyfern_deploy::process::{command, last_line, remove};

use super::usage::Usage;
use super::{Cores, Folder};
use crate::script::{Disk, Node};

/// Leads the nodes' process group, and kills it when its input closes: when this process ends,
/// however it ends. A hangup comes first if a node is paused at that moment.
const GUARD: &str = "trap '' HUP; read -r _; kill -s KILL 0";

/// A node that ended by itself.
#[derive(Debug, thiserror::Error)]
#[error("{node} ended ({status}); the last line of {}: {last_line}", log.display())]
pub struct Exit {
    pub node: Node,
    pub status: ExitStatus,
    pub log: PathBuf,
    pub last_line: String,
}

struct Process {
    child: Child,
    paused: bool,
}

/// A child is reaped only as it leaves `running`, so no signal can reach a stranger.
pub(super) struct Processes {
    program: PathBuf,
    folder: Folder,
    guard: Child,
    running: BTreeMap<Node, Process>,
    /// Of each node's processes that have ended.
    used: BTreeMap<Node, Usage>,
    cores: Option<Cores>,
}

impl Processes {
    pub fn new(program: &Path, folder: Folder) -> anyhow::Result<Self> {
        let mut guard = Command::new("sh");
        guard.args(["-c", GUARD]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let guard = guard.process_group(0).spawn().context("cannot start `sh`")?;
        let (running, used) = Default::default();
        Ok(Self { program: program.into(), folder, guard, running, used, cores: None })
    }

    pub fn is_serving(&self, node: Node) -> bool {
        self.running.get(&node).is_some_and(|process| !process.paused)
    }

    pub fn start(&mut self, node: Node, disk: Disk) -> anyhow::Result<bool> {
        if self.running.contains_key(&node) {
            return Ok(false);
        }
        let (data, snapshot) = (self.folder.data(node), self.folder.snapshot(node));
        match disk {
            Disk::Empty => remove(&data)?,
            Disk::Old if snapshot.exists() => replace_with_copy(&data, &snapshot)?,
            Disk::Kept | Disk::Old => {}
        }
        let mut command = command(&self.program, &self.folder, node)?;
        let child = command.process_group(self.guard.id().try_into()?).spawn();
        let child = child.with_context(|| format!("cannot start {}", self.program.display()))?;
        let pid = child.id();
        self.running.insert(node, Process { child, paused: false });
        self.cores.iter().try_for_each(|cores| cores.confine(pid))?;
        Ok(true)
    }

    pub fn confine(&mut self, cores: Cores) -> anyhow::Result<()> {
        self.cores = Some(cores);
        self.running.values().try_for_each(|process| cores.confine(process.child.id()))
    }

    /// All get the signal before any is waited for, so that they die together.
    pub fn kill(&mut self, nodes: &[Node]) -> anyhow::Result<Vec<Node>> {
        let mut dying: Vec<_> =
            nodes.iter().filter_map(|node| self.running.remove_entry(node)).collect();
        dying.iter().for_each(|(node, process)| self.count_usage(*node, &process.child));
        dying.iter_mut().try_for_each(|(_, process)| process.child.kill())?;
        dying
            .into_iter()
            .map(|(node, mut process)| Ok(process.child.wait().map(|_| node)?))
            .collect()
    }

    pub fn set_paused(&mut self, node: Node, paused: bool) -> anyhow::Result<bool> {
        let Some(process) = self.running.get_mut(&node).filter(|process| process.paused != paused)
        else {
            return Ok(false);
        };
        let signal = if paused { Signal::STOP } else { Signal::CONT };
        kill_process(Pid::from_child(&process.child), signal)?;
        process.paused = paused;
        Ok(true)
    }

    /// The node stands still meanwhile, so the copy is what a crash would have left.
    pub fn snapshot(&mut self, node: Node) -> anyhow::Result<()> {
        let was_serving = self.set_paused(node, true)?;
        if let Some(process) = self.running.get(&node) {
            let still = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            waitid(WaitId::Pid(Pid::from_child(&process.child)), still)?;
        }
        let data = self.folder.data(node);
        let copied = fs::create_dir_all(&data).map_err(Into::into);
        let copied = copied.and_then(|()| replace_with_copy(&self.folder.snapshot(node), &data));
        self.set_paused(node, !was_serving)?;
        copied
    }

    pub fn take_exit(&mut self) -> Option<Exit> {
        let ended = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let (&node, _) = self.running.iter().find(|(_, process)| {
            matches!(waitid(WaitId::Pid(Pid::from_child(&process.child)), ended), Ok(Some(_)))
        })?;
        let mut process = self.running.remove(&node)?;
        self.count_usage(node, &process.child);
        let (status, log) = (process.child.wait().ok()?, self.folder.log(node));
        let last_line = last_line(&log).unwrap_or_else(|error| format!("({error})"));
        Some(Exit { node, status, log, last_line })
    }

    /// Since the node first started. Its peak is that of its largest process.
    pub fn usage(&self, node: Node) -> Usage {
        let now = self.running.get(&node).map(|process| Usage::of(process.child.id()));
        self.used.get(&node).copied().unwrap_or_default().then(now.unwrap_or_default())
    }

    pub fn forget_peaks(&mut self) {
        self.used.values_mut().for_each(|used| used.peak_rss_mb = 0.0);
        self.running.values().for_each(|process| Usage::forget_peak(process.child.id()));
    }

    fn count_usage(&mut self, node: Node, child: &Child) {
        let used = self.used.entry(node).or_default();
        *used = used.then(Usage::of(child.id()));
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        // Waiting closes the guard's input first.
        self.guard.wait().ok();
        for process in self.running.values_mut() {
            process.child.kill().and_then(|()| process.child.wait()).ok();
        }
    }
}

/// `cp` keeps the holes in a store's preallocated files.
fn replace_with_copy(target: &Path, source: &Path) -> anyhow::Result<()> {
    remove(target)?;
    fs::create_dir_all(target.parent().context("a disk lies in a folder")?)?;
    let copy = Command::new("cp").args(["-a", "--"]).args([source, target]).output();
    let copy = copy.context("cannot run `cp`")?;
    ensure!(copy.status.success(), "{}", String::from_utf8_lossy(&copy.stderr).trim());
    Ok(())
}
