//! An upgrade from before 0.7.0 would move the cutoff of each held payment. So it is refused, before
//! any store is converted, while a relay's disks may have one.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::{fmt, fs, io};

use anyhow::{Context, Result, ensure};

use crate::{CHAIN_DIR, Folder, Node, Shape};

impl Folder {
    /// Whether a release before 0.7.0 was the last to run a chain here.
    pub fn has_early_chain(&self) -> bool {
        self.0.join(CHAIN_DIR).join("ledger").is_dir()
    }

    /// For a node that does not run. `None` if it has no replica's store that can be read.
    fn early_payments(&self, node: Node) -> Result<Option<u64>> {
        if !matches!(node, Node::Replica(..)) || !self.data(node).exists() {
            return Ok(None);
        }
        // The old release must find its store as it left it.
        let copy = tempfile::Builder::new()
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir_in(&self.0)?;
        copy_files(&self.data(node), copy.path())
            .with_context(|| format!("cannot copy the store of {node} to read it"))?;
        // A damaged store is refilled from its mates, which are checked too.
        Ok(tallyfern_relay::payments_with_old_cutoffs(copy.path()).ok().flatten())
    }
}

/// How many payments from before 0.7.0 each replica's disk holds, by the replica's name.
#[derive(Default)]
pub struct EarlyPayments(BTreeMap<String, u64>);

impl EarlyPayments {
    const LINE_START: &str = "early-payments ";

    pub fn read_disk(&mut self, folder: &Folder, node: Node) -> Result<()> {
        self.0.extend(folder.early_payments(node)?.map(|held| (node.to_string(), held)));
        Ok(())
    }

    pub(crate) fn note_upgraded(&mut self, node: Node) {
        self.0.insert(node.to_string(), 0);
    }

    /// Takes in what a host has printed of its own disks. A login may print other lines.
    pub(crate) fn read_printed(&mut self, printed: &str) -> Result<()> {
        let lines = printed.lines().filter_map(|it| it.strip_prefix(Self::LINE_START));
        for (node, held) in lines.filter_map(|it| it.split_once(' ')) {
            self.0.insert(node.into(), held.parse()?);
        }
        Ok(())
    }

    /// `advice` tells the operator how to let the payments end.
    pub fn check_none_is_held(&self, shape: &Shape, advice: &str) -> Result<()> {
        let held = |node: &Node| self.0.get(&node.to_string()).copied();
        for node in shape.nodes() {
            // Any majority has every saved change, so a disk that it contradicts is only behind.
            let family = shape.family_of(node);
            if family.iter().filter(|it| held(it) == Some(0)).count() <= family.len() / 2 {
                check_holds_none(&node.to_string(), held(&node).unwrap_or(0), advice)?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for EarlyPayments {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        self.0
            .iter()
            .try_for_each(|(node, held)| write!(out, "\n{}{node} {held}", Self::LINE_START))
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
