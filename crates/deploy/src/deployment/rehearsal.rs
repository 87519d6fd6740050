//! Nodes that run in the background on this machine, straight from their hosts' folders.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use tallyfern_wire::directory::Directory;

use super::make_folder;
use crate::Folder;
use crate::Node;
use crate::folder::{PUBLIC, replace_file};
use crate::process::{command, last_line};

/// The nodes take a later directory by themselves, so they must not see one before `apply`.
pub(super) const INSTALLED_DIRECTORY: &str = "installed.toml";

pub(super) fn install(folder: &Folder) -> anyhow::Result<()> {
    let signed = fs::read_to_string(folder.directory())?;
    replace_file(&folder.0.join(INSTALLED_DIRECTORY), &signed, PUBLIC)
}

pub(super) fn installed(folder: &Folder) -> Option<Directory> {
    Directory::read(&folder.0.join(INSTALLED_DIRECTORY), None).ok()
}

/// In a folder of an earlier release, the nodes have run on the directory that it has.
pub(super) fn install_if_new(folder: &Folder, signed_directory: &str) -> anyhow::Result<()> {
    match folder.0.join(INSTALLED_DIRECTORY) {
        path if path.exists() => Ok(()),
        _ if folder.directory().exists() => install(folder),
        path => replace_file(&path, signed_directory, PUBLIC),
    }
}

/// The node has it as its standard input, locked. So an id in a locked file is never a stranger's.
fn pid_path(folder: &Folder, node: Node) -> PathBuf {
    folder.log(node).with_extension("pid")
}

pub(super) fn start(folder: &Folder, node: Node, program: &Path) -> anyhow::Result<()> {
    make_folder(&folder.0.join("logs"))?;
    let mut file = File::options().create(true).append(true).open(pid_path(folder, node))?;
    if file.try_lock().is_ok() {
        file.set_len(0)?;
        let child =
            command(program, folder, node)?.stdin(file.try_clone()?).process_group(0).spawn();
        write!(
            file,
            "{}",
            child.with_context(|| format!("cannot start {}", program.display()))?.id()
        )?;
    }
    Ok(())
}

/// Held by the node.
fn locked_pid_file(folder: &Folder, node: Node) -> Option<File> {
    File::open(pid_path(folder, node)).ok().filter(|file| file.try_lock().is_err())
}

pub(super) fn is_running(folder: &Folder, node: Node) -> bool {
    locked_pid_file(folder, node).is_some()
}

/// The last line of its log, if it has ended.
pub(super) fn cause_of_end(folder: &Folder, node: Node) -> Option<String> {
    (!is_running(folder, node)).then(|| last_line(&folder.log(node)).unwrap_or_default())
}

pub(super) fn stop(folder: &Folder, node: Node) -> anyhow::Result<()> {
    let path = pid_path(folder, node);
    if let Some(file) = locked_pid_file(folder, node) {
        let id = fs::read_to_string(&path)?.parse().ok().and_then(Pid::from_raw);
        kill_process(
            id.with_context(|| format!("{} has no process id", path.display()))?,
            Signal::KILL,
        )?;
        file.lock()?;
    }
    Ok(())
}
