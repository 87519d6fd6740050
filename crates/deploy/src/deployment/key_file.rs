//! The file of the key that signs the directory.

use std::path::{Path, absolute};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_wire::config::read_toml;
use tallyfern_wire::crypto::{Secret, SignKey, VerifyKey};

use crate::folder::{SECRET, replace_file};

const VERSION: u8 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    version: u8,
    seed: Secret,
    /// The key that it was made to replace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    replaces: Option<VerifyKey>,
}

impl KeyFile {
    fn write(&self, path: &Path) -> anyhow::Result<()> {
        replace_file(path, &toml::to_string(self)?, SECRET)
    }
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
    KeyFile { version: VERSION, seed, replaces: None }.write(path)
}

/// Makes the file, unless a command that was cut short has made it for the same key.
pub(super) fn make_successor(path: &Path, dir: &Path, old: VerifyKey) -> anyhow::Result<SignKey> {
    if !read_toml::<KeyFile>(path).is_ok_and(|it| it.replaces == Some(old)) {
        check_place(path, dir)?;
        KeyFile { version: VERSION, seed: Secret::random(), replaces: Some(old) }.write(path)?;
    }
    read(path)
}

pub(super) fn read(path: &Path) -> anyhow::Result<SignKey> {
    let KeyFile { version, seed, .. } =
        read_toml(path).context("--key must name the file that `deploy init` made")?;
    ensure!(version == VERSION, "{}: version {version} is not supported", path.display());
    Ok(seed.identity_key())
}
