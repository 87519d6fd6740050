//! A node as a process of this machine.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Context;

use crate::{Folder, Node};

const LOG_TAIL_BYTES: u64 = 2048;

pub(crate) fn role(node: Node) -> &'static str {
    match node {
        Node::Chain(_) => "chain",
        Node::Tower(_) => "tower",
        Node::Replica(..) => "relay",
    }
}

/// Runs the node from `folder`, with its log there.
pub fn command(program: &Path, folder: &Folder, node: Node) -> anyhow::Result<Command> {
    let log = File::options().create(true).append(true).open(folder.log(node));
    let log = log.with_context(|| format!("cannot open the log of {node}"))?;
    let mut command = Command::new(program);
    command.args([role(node), "--config"]).arg(folder.config(node)).env("NO_COLOR", "1");
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    Ok(command)
}

/// Removes a file or a folder, if it is there.
pub fn remove(path: &Path) -> anyhow::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        done => done.with_context(|| format!("cannot remove {}", path.display())),
    }
}

pub fn last_line(log: &Path) -> io::Result<String> {
    let mut file = File::open(log)?;
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
    let mut tail = Vec::new();
    file.take(LOG_TAIL_BYTES).read_to_end(&mut tail)?;
    let tail = String::from_utf8_lossy(&tail);
    // A panic's last line only says how to get a backtrace.
    let telling = |line: &&str| !line.trim().is_empty() && !line.starts_with("note: run with");
    Ok(tail.lines().rfind(telling).unwrap_or("(none)").replace(char::is_control, " "))
}
