//! Taking over the output folder.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, bail};

use super::outline::Outline;
use super::say;
use crate::cluster::{Cluster, Folder, Shape};
use crate::fleet::packets::enter_own_network;
use crate::script::{self, Checked, LineError, Links};
use crate::{history, report};
use tallyfern_deploy::process::remove;

const DRAFT_NAME: &str = "script.jsonl.draft";

/// A sound script, now in the folder.
pub(super) struct Accepted {
    pub checked: Checked,
    pub outline: Outline,
    /// Keeps a second run out of the folder.
    pub _lock: File,
}

/// Copies the script before it reads it, since it may be a pipe. An earlier run in the folder is
/// replaced, but only for a sound script whose links this machine can make.
pub(super) fn accept(script: &Path, out: &Path, is_remote: bool) -> anyhow::Result<Accepted> {
    let unreadable = |error| LineError {
        line: None,
        cause: format!("cannot read {}: {error}", script.display()),
    };
    let mut source = File::open(script).map_err(unreadable)?;
    let lock = fs::create_dir_all(out).and_then(|()| File::open(out));
    let lock = lock.with_context(|| format!("cannot use the folder {}", out.display()))?;
    lock.try_lock().with_context(|| format!("another run is using {}", out.display()))?;

    let (draft, copy) = (out.join(DRAFT_NAME), out.join(script::FILE_NAME));
    let file = File::create(&draft).with_context(|| format!("cannot write {}", draft.display()));
    let read = io::copy(&mut source, &mut file?)
        .map_err(unreadable)
        .and_then(|_| check(&draft, is_remote));
    let accepted = read.map_err(anyhow::Error::from).and_then(|(checked, outline)| {
        if outline.links == Links::Packets {
            enter_own_network()?;
        }
        clear(script, out)?;
        fs::rename(&draft, &copy)?;
        Ok(Accepted { checked, outline, _lock: lock })
    });
    remove(&draft)?;
    accepted
}

/// The script of a folder that was planned for several machines.
pub(super) fn planned(dir: &Path) -> anyhow::Result<Accepted> {
    let lock = share(dir)?;
    let (checked, outline) = check(&dir.join(script::FILE_NAME), true)?;
    Ok(Accepted { checked, outline, _lock: lock })
}

/// Keeps a new plan or run out of a folder that hosts and a run may use together.
pub(super) fn share(dir: &Path) -> anyhow::Result<File> {
    let lock = File::open(dir)?;
    lock.try_lock_shared().with_context(|| format!("another run is using {}", dir.display()))?;
    Ok(lock)
}

fn check(script: &Path, is_remote: bool) -> Result<(Checked, Outline), LineError> {
    let checked = script::check(script)?;
    let funded = Shape::from(&checked.world).check();
    funded.map_err(|error| LineError { line: Some(1), cause: error.to_string() })?;
    let outline = Outline::read(script, is_remote)?;
    checked.warnings.iter().for_each(|warning| say(format_args!("warning: {warning}")));
    Ok((checked, outline))
}

fn clear(script: &Path, out: &Path) -> anyhow::Result<()> {
    let names = [history::FILE_NAME, report::FILE_NAME, report::PAGE_NAME, report::PLOTS_NAME];
    let names = names.into_iter().chain(Folder::CONTENTS);
    let mut paths: Vec<_> = names.map(|name| out.join(name)).collect();
    let copy = out.join(script::FILE_NAME);
    let is_a_runs = out.join(history::FILE_NAME).exists() || Cluster::placement(out).is_ok();
    if Cluster::exists(out) && copy.exists() && is_a_runs {
        return paths.iter().try_for_each(|path| remove(path));
    }
    if fs::canonicalize(&copy).ok() != fs::canonicalize(script).ok() {
        paths.push(copy);
    }
    match paths.iter().find(|path| path.exists()) {
        Some(path) => bail!("{} is not from an earlier run; choose another folder", path.display()),
        None => Ok(()),
    }
}
