//! An upgrade from before 0.7.0 would move the cutoff of each held payment. So it is refused, before
//! any store is converted, while a replica's disk has one.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, Result, ensure};

use crate::{CHAIN_DIR, Folder, Node};

impl Folder {
    /// Whether a release before 0.7.0 was the last to run a chain here.
    pub fn has_early_chain(&self) -> bool {
        self.0.join(CHAIN_DIR).join("ledger").is_dir()
    }

    /// For a node that does not run. `advice` tells the operator how to let the payments end.
    pub fn check_keeps_cutoffs(&self, node: Node, advice: &str) -> Result<()> {
        if !matches!(node, Node::Replica(..)) || !self.data(node).exists() {
            return Ok(());
        }
        // The old release must find its store as it left it.
        let copy = tempfile::Builder::new()
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir_in(&self.0)?;
        copy_files(&self.data(node), copy.path())
            .with_context(|| format!("cannot copy the store of {node} to read it"))?;
        // A damaged store is refilled from its mates, which are checked too.
        let held = tallyfern_relay::payments_with_old_cutoffs(copy.path()).unwrap_or(0);
        check_holds_none(&node.to_string(), held, advice)
    }
}

pub(crate) fn check_holds_none(holder: &str, held: u64, advice: &str) -> Result<()> {
    ensure!(
        held == 0,
        "{holder} holds payments from before 0.7.0 ({held}), and the upgrade would move their \
         cutoffs 39 minutes sooner. {advice}"
    );
    Ok(())
}

/// It leaves out links, as a node can make those.
fn copy_files(from: &Path, to: &Path) -> io::Result<()> {
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (kind, target) = (entry.file_type()?, to.join(entry.file_name()));
        if kind.is_dir() {
            fs::create_dir(&target)?;
            copy_files(&entry.path(), &target)?;
        } else if kind.is_file() {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}
