//! What a host must offer its nodes. The new program checks that there, before any host is changed.

use std::collections::BTreeMap;
use std::fs::{self, DirEntry};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{StatVfsMountFlags, statvfs};
use tallyfern_wire::config::read_toml;
use tallyfern_wire::secrets::ServerSecrets;

use super::files::unit_name;
use super::node_config::NodeConfig;
use super::own_disk::check_disk;
use crate::folder::secrets_name;
use crate::{EarlyPayments, Folder, Node};

/// A node's unit hides these folders from it, or a reboot empties them.
const UNUSABLE: [&str; 8] = ["/home", "/root", "/tmp", "/var/tmp", "/run", "/dev", "/proc", "/sys"];

/// Checks the configs that wait in `root`'s folder `incoming`. The units in `running` hold their
/// own ports.
pub async fn check_host(
    root: &Path,
    running: &[String],
    may_move_cutoffs: bool,
) -> Result<EarlyPayments> {
    let mut early = EarlyPayments::default();
    let (folder, mut towers) = (Folder(root.into()), BTreeMap::<u64, Vec<_>>::new());
    reachable(root)?;
    check_no_disk_is_shared(root)?;
    for entry in fs::read_dir(root.join("incoming/config"))? {
        let path = entry?.path();
        if path.extension().is_none_or(|it| it != "toml") {
            continue;
        }
        let name = path.file_stem().unwrap_or_default().to_string_lossy();
        let config =
            NodeConfig::parse(name.split(['-', '.']).next().unwrap_or(&name), read_toml(&path)?)?;
        let node = config.node();
        // The chain's first replica takes over the ports of its only one.
        let former = if node == Node::Chain(Some(0)) { Node::Chain(None) } else { node };
        let is_running = [node, former].iter().any(|&it| running.contains(&unit_name(it)));
        for address in config.addresses() {
            check_address(&address, is_running).await.with_context(|| node.to_string())?;
        }
        if node.server().is_some() {
            ServerSecrets::load(Some(&root.join("incoming").join(secrets_name(node))), None)?;
        }
        check_is_not_planted(&folder.data(node))?;
        let disk = writable(&folder.data(node)).with_context(|| format!("the disk of {node}"))?;
        check_disk(&folder.data(node))?;
        // Releases before 0.7.0 had no file of secrets.
        if root.join(secrets_name(node)).exists() && folder.data(node).exists() {
            early.note_upgraded(node);
        } else if !is_running && !may_move_cutoffs {
            early.read_disk(&folder, node)?;
        }
        if let NodeConfig::Tower(config) = config {
            towers.entry(disk.metadata()?.dev()).or_default().push((config, disk));
        }
    }
    towers.values().try_for_each(|sharers| check_shared_disk(sharers))?;
    Ok(early)
}

pub(super) fn check_is_usable(path: &Path) -> Result<()> {
    match UNUSABLE.iter().find(|it| path.starts_with(it)) {
        None => Ok(()),
        Some(folder) => bail!(
            "{} is in {folder}, where a node's unit can keep nothing; use a folder such as \
             /srv/tallyfern, with a bind mount if the disk is elsewhere",
            path.display()
        ),
    }
}

async fn check_address(address: &str, is_running: bool) -> Result<()> {
    match tallyfern_net::bind(address).await {
        Err(error) if is_running && error.cause.kind() == ErrorKind::AddrInUse => Ok(()),
        Err(error) if error.cause.kind() == ErrorKind::AddrNotAvailable => {
            bail!("cannot listen on {address}, as no interface of this host has that IP address")
        }
        bound => Ok(bound.map(drop)?),
    }
}

/// Each start would take the folder away from the other node.
fn check_no_disk_is_shared(root: &Path) -> Result<()> {
    let config = |it: &DirEntry| format!("incoming/config/{}.toml", it.file_name().display());
    let entries = fs::read_dir(root.join("data")).into_iter().flatten().flatten();
    let disks = entries.filter(|it| root.join(config(it)).exists()).map(|it| it.path());
    let mut links = BTreeMap::new();
    for disk in disks.chain([root.join("chain")]) {
        if let Some(other) = disk.canonicalize().ok().and_then(|it| links.insert(it, disk.clone()))
        {
            bail!("{} and {} are one folder", other.display(), disk.display());
        }
    }
    Ok(())
}

/// A unit gives its node all that its disk leads to. Up to 0.7.0 nodes could make links in `data`.
fn check_is_not_planted(disk: &Path) -> Result<()> {
    let installer = rustix::process::geteuid().as_raw();
    ensure!(
        !disk.symlink_metadata().is_ok_and(|it| it.is_symlink() && it.uid() != installer),
        "{0} is a link that root does not own. If it leads to that node's disk, run `chown -h root {0}`",
        disk.display()
    );
    Ok(())
}

/// Gives the folder that `path` leads to, or else the one that it will be made in.
fn reachable(path: &Path) -> Result<PathBuf> {
    let existing = path.ancestors().find(|it| it.symlink_metadata().is_ok()).unwrap_or(path);
    let real = existing.canonicalize().with_context(|| {
        format!("{} links to nothing; is its disk mounted?", existing.display())
    })?;
    ensure!(real.is_dir(), "{} is not a folder", existing.display());
    // `init` has checked the path as it is written.
    if real != existing {
        check_is_usable(&real).with_context(|| format!("{} is a link", existing.display()))?;
    }
    // A unit gives the folder itself to its node's user, but none above it.
    for above in real.ancestors().skip(1) {
        let it = above.metadata()?;
        let is_closed = it.uid() == 0 && it.gid() == 0 && it.mode() & 0o001 == 0;
        ensure!(
            !is_closed || path.parent().is_some_and(|own| own.ends_with("data") && own == above),
            "the nodes' users cannot enter {}",
            above.display()
        );
    }
    Ok(real)
}

fn writable(path: &Path) -> Result<PathBuf> {
    let real = reachable(path)?;
    let is_read_only = statvfs(&real)?.f_flag.contains(StatVfsMountFlags::RDONLY);
    ensure!(!is_read_only, "{} is mounted read-only", real.display());
    Ok(real)
}

/// Each tower takes its quota for its own, so together they could promise room that is not there.
fn check_shared_disk(sharers: &[(tallyfern_tower::Config, PathBuf)]) -> Result<()> {
    let [(_, disk), _, ..] = sharers else { return Ok(()) };
    let bytes = statvfs(disk).map(|it| it.f_blocks * it.f_frsize)?;
    let promised: u64 = sharers.iter().map(|(config, _)| config.disk_quota_bytes(bytes)).sum();
    let mut towers = Vec::from_iter(sharers.iter().map(|(config, _)| Node::Tower(config.id)));
    towers.sort();
    ensure!(
        promised <= bytes,
        "{} share a disk of {} MiB, and their quotas add up to {} MiB. Mount a disk for each at \
         data/NODE, or set `max_disk_mib` under [tower] in settings.toml, such as to {}",
        Vec::from_iter(towers.iter().map(Node::to_string)).join(", "),
        bytes >> 20,
        promised >> 20,
        (bytes >> 20) / (towers.len() as u64 + 1)
    );
    Ok(())
}
