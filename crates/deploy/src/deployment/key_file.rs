//! The file of the key that signs the directory.

use std::path::{Path, absolute};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_wire::config::read_toml;
use tallyfern_wire::crypto::{Secret, SignKey};

use crate::folder::{SECRET, replace_file};

const VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u8,
    seed: Secret,
}

/// `dir` is the deployment's folder.
pub(super) fn check_place(path: &Path, dir: &Path) -> anyhow::Result<()> {
    ensure!(
        !path.exists(),
        "{} exists already, and a key's file is never replaced",
        path.display()
    );
    ensure!(
        !absolute(path)?.starts_with(absolute(dir)?),
        "keep the signing key outside {}",
        dir.display()
    );
    ensure!(path.with_file_name(".").is_dir(), "there is no folder for {}", path.display());
    Ok(())
}

pub(super) fn write(path: &Path, seed: Secret) -> anyhow::Result<()> {
    replace_file(path, &toml::to_string(&KeyFile { version: VERSION, seed })?, SECRET)
}

pub(super) fn read(path: &Path) -> anyhow::Result<SignKey> {
    let KeyFile { version, seed } =
        read_toml(path).context("--key must name the file that `deploy init` made")?;
    ensure!(version == VERSION, "{}: version {version} is not supported", path.display());
    Ok(seed.identity_key())
}
