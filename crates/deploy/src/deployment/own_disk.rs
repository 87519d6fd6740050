//! Whether a folder is one node's alone. Its unit gives the node all that the folder holds.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail};

/// What the nodes of any release, their operator's commands or a file system put at a disk's top.
fn is_a_nodes(name: &str) -> bool {
    let is_number = |it: &str| it.parse::<u64>().is_ok();
    match name.split_once(['.', '-']) {
        None => matches!(
            name,
            "version"
                | "lock"
                | "keyspaces"
                | "store"
                | "ledger"
                | "receipts"
                | "probe"
                | "condemned"
                | "refilling"
                | "lost+found"
        ),
        Some((number, "jnl" | "wal") | ("damaged" | "salvaged", number)) => is_number(number),
        Some(("receipts" | "ledger", _)) => true,
        Some(("", temporary)) => temporary.starts_with("tmp"),
        Some(_) => {
            matches!(
                name,
                "admin.toml"
                    | "directory.toml"
                    | "stats.json"
                    | "stats.draft"
                    | "go-on"
                    | "disks-are-latest"
            )
        }
    }
}

/// A folder that does not exist yet passes.
pub fn check_disk(disk: &Path) -> Result<()> {
    let entries = match fs::read_dir(disk) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries.with_context(|| format!("cannot read {}", disk.display()))?,
    };
    for entry in entries {
        let name = entry?.file_name();
        if !name.to_str().is_some_and(is_a_nodes) {
            bail!(
                "{} holds {name:?}, which is no file of a node. A node takes over all that its \
                 folder holds, so give it a folder of its own on that disk, or move {name:?} out",
                disk.display()
            );
        }
    }
    Ok(())
}
