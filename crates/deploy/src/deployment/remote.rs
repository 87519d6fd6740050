//! Hosts that are reached by a remote shell, and run their nodes under systemd.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Seek;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use process_control::{ChildExt, Control};

use super::files::{HOST_FOLDERS, HOST_NAME, unit_name};
use super::outdated::EVIDENCE;
use super::survey::Process;
use crate::Folder;
use crate::Node;

/// A login and a few syncs on a busy host can take this long, however short the operator's wait is.
const LEAST_PATIENCE: Duration = Duration::from_secs(30);
const SLOWEST_UPLOAD_BYTES_A_SECOND: u64 = 100_000;

/// Given a host and a script, it runs the script there as root.
pub struct Shell {
    /// A program and its options.
    words: Vec<String>,
    /// For each script.
    patience: Duration,
    /// Hosts that have been late once. They are not waited for again.
    silent: Mutex<BTreeSet<String>>,
}

impl Shell {
    pub fn new(words: Vec<String>, patience: Duration) -> Self {
        Self { words, patience: patience.max(LEAST_PATIENCE), silent: Mutex::default() }
    }

    /// Runs scripts on this machine, in `folder`.
    pub(super) fn local(folder: &Folder, patience: Duration) -> Self {
        let words = ["sh", "-c", r#"cd -- "$0" && eval "$2""#, &folder.0.to_string_lossy()];
        Self::new(words.map(String::from).into(), patience)
    }

    /// Takes `folder` and the program to the host, and checks that its nodes could run there.
    /// Gives what that check has printed.
    pub(super) fn stage(
        &self,
        host: &str,
        root: &str,
        folder: &Folder,
        program: &Path,
        may_move_cutoffs: bool,
    ) -> anyhow::Result<String> {
        let binary =
            File::open(program).with_context(|| format!("cannot read {}", program.display()))?;
        let upload = Duration::from_secs(binary.metadata()?.len() / SLOWEST_UPLOAD_BYTES_A_SECOND);
        let script = format!("set -e; mkdir -p {root}/bin; cat > {root}/bin/next");
        self.run_within(self.patience + upload, host, &script, binary.into())?;
        let script = format!(
            "root={root}\nexport TALLYFERN_MOVE_CUTOFFS={may_move_cutoffs}\n{}",
            include_str!("stage.sh")
        );
        let names = [&EVIDENCE[..], &HOST_FOLDERS, &[HOST_NAME]].concat();
        self.run(host, &script, packed(folder, &names)?.into())
    }

    /// Replaces the host's plan, keys or directory with those among the `names` in `folder`.
    pub(super) fn hand(
        &self,
        host: &str,
        root: &str,
        folder: &Folder,
        names: &[&str],
    ) -> anyhow::Result<()> {
        let script = format!("root={root}\n{}", include_str!("hand.sh"));
        self.run(host, &script, packed(folder, names)?.into()).map(drop)
    }

    /// By the name of each node that is installed there.
    pub(super) fn processes(
        &self,
        host: &str,
        root: &str,
    ) -> anyhow::Result<BTreeMap<String, Process>> {
        let script = format!("root={root}\n{}", include_str!("processes.sh"));
        let process = |line: &str| {
            let mut words = line.strip_prefix("tallyfern-node ")?.split_whitespace();
            // It goes into scripts as it is.
            let is_plain = |c: char| c.is_ascii_alphanumeric() || ".-".contains(c);
            let name = words.next().filter(|it| it.chars().all(is_plain))?.to_owned();
            Some(match words.next()? {
                "runs" => (name, Process::Running(words.next().map(String::from))),
                _ => (name, Process::Stopped),
            })
        };
        Ok(self.run(host, &script, Stdio::null())?.lines().filter_map(process).collect())
    }

    pub(super) fn remove(&self, host: &str, root: &str, node: &str) -> anyhow::Result<()> {
        let script = format!("root={root} node={node}\n{}", include_str!("remove.sh"));
        self.run(host, &script, Stdio::null()).map(drop)
    }

    pub(super) fn unstage(&self, host: &str, root: &str) -> anyhow::Result<()> {
        self.run(host, &format!("rm -rf {root}/incoming {root}/bin/next"), Stdio::null()).map(drop)
    }

    /// Makes the host's program, configs and units those that were staged.
    pub(super) fn install(&self, host: &str, root: &str) -> anyhow::Result<()> {
        let script = format!("root={root}\n{}", include_str!("install.sh"));
        self.run(host, &script, Stdio::null()).map(drop)
    }

    pub(super) fn systemctl(&self, host: &str, verb: &str, node: Node) -> anyhow::Result<()> {
        self.run(host, &format!("systemctl {verb} {}", unit_name(node)), Stdio::null()).map(drop)
    }

    /// An empty one. It follows no link that a node may have planted.
    pub(super) fn make_file(&self, host: &str, path: &Path) -> anyhow::Result<()> {
        let script = format!("set -eC; [ -e {0} ] || : > {0}", path.display());
        self.run(host, &script, Stdio::null()).map(drop)
    }

    /// The names of the host's units. They do not name their network, so another's are an error.
    pub(super) fn units(&self, host: &str, root: &str) -> anyhow::Result<Vec<String>> {
        let script = "grep -Hs ^ExecStart= /etc/systemd/system/tallyfern-*.service || true";
        let printed = self.run(host, script, Stdio::null())?;
        let unit = |(path, command): (&str, &str)| {
            let name = path.rsplit('/').next().unwrap_or(path);
            ensure!(
                command.starts_with(&format!("{root}/bin/")),
                "{host} has {name} of another network, which is not under {root}; two cannot share a host"
            );
            Ok(name.to_owned())
        };
        printed.lines().filter_map(|line| line.split_once(":ExecStart=")).map(unit).collect()
    }

    /// The texts of these files. That of a missing one is empty.
    pub(super) fn read<const N: usize>(
        &self,
        host: &str,
        root: &str,
        names: [&str; N],
    ) -> anyhow::Result<[String; N]> {
        // A login may print a greeting first.
        const BEGINS: &str = "tallyfern-file-begins";
        let print = |name| format!("echo {BEGINS}; [ ! -e {root}/{name} ] || cat {root}/{name}");
        let script = format!("set -e; {}", names.map(print).join("; "));
        let printed = self.run(host, &script, Stdio::null())?;
        let mut texts = printed.split(BEGINS).skip(1);
        Ok(names.map(|_| texts.next().unwrap_or_default().into()))
    }

    fn run(&self, host: &str, script: &str, input: Stdio) -> anyhow::Result<String> {
        Ok(String::from_utf8_lossy(&self.run_for_bytes(host, script, input)?).into())
    }

    pub(super) fn run_for_bytes(
        &self,
        host: &str,
        script: &str,
        input: Stdio,
    ) -> anyhow::Result<Vec<u8>> {
        self.run_within(self.patience, host, script, input)
    }

    fn run_within(
        &self,
        limit: Duration,
        host: &str,
        script: &str,
        input: Stdio,
    ) -> anyhow::Result<Vec<u8>> {
        let (program, options) = self.words.split_first().context("the remote shell is empty")?;
        ensure!(!self.silent().contains(host), "{host} has stopped answering");
        // ssh gives its command to root's login shell, which may be of another kind.
        let script = format!("sh -c '{}'", script.replace('\'', r"'\''"));
        let mut command = Command::new(program);
        command.args(options).args([host, &script]);
        // Not pipes, which a tunnel that the remote shell leaves running would keep open.
        let (printed, said) = (tempfile::tempfile()?, tempfile::tempfile()?);
        let child =
            command.stdin(input).stdout(printed.try_clone()?).stderr(said.try_clone()?).spawn();
        let mut child = child.with_context(|| format!("cannot start `{program}`"))?;
        let Some(status) = child.controlled().time_limit(limit).terminate_for_timeout().wait()?
        else {
            self.silent().insert(host.into());
            bail!(
                "{host} has not finished a script in {} s. If it is only slow, raise --wait",
                limit.as_secs()
            );
        };
        if !status.success() {
            let (status, said) = (status.into_std_lossy(), written_to(&said)?);
            bail!(
                "`{program}` failed on {host} ({status}): {}",
                String::from_utf8_lossy(&said).trim()
            );
        }
        written_to(&printed)
    }

    fn silent(&self) -> MutexGuard<'_, BTreeSet<String>> {
        self.silent.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// It leaves the file's offset alone, which a process that still writes there shares.
fn written_to(file: &File) -> anyhow::Result<Vec<u8>> {
    let mut bytes = vec![0; file.metadata()?.len().try_into()?];
    Ok(file.read_exact_at(&mut bytes, 0).map(|()| bytes)?)
}

/// A tar of the `names` in `folder`. It has secrets, so it lies there too, under no name.
fn packed(folder: &Folder, names: &[&str]) -> anyhow::Result<File> {
    let (mut file, mut tar) = (tempfile::tempfile_in(&folder.0)?, Command::new("tar"));
    let packed = tar.arg("-cC").arg(&folder.0).args(names).stdout(file.try_clone()?).status();
    ensure!(
        packed.context("cannot start `tar`")?.success(),
        "`tar` could not pack {}",
        folder.0.display()
    );
    Ok(file.rewind().map(|()| file)?)
}
