//! A tower's TOML file.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_admin as admin;
use tallyfern_wire::config::{FileError, anchor_paths, read_toml};
use tallyfern_wire::crypto::Secret;
use tallyfern_wire::directory::{Directory, DirectoryFiles, OwnDirectory};
use tallyfern_wire::rotation::Server;
use tallyfern_wire::{Height, TowerId};

use crate::{Quotas, Settings};

/// Years of a busy merchant's updates.
const DEFAULT_TICKET_BYTES: u64 = 1 << 30;
/// A relay may use this many times its even share, but never over half if there are others.
const RELAY_SHARES: u64 = 4;
/// Added to the penalty window: far deeper than any reorg.
const DEFAULT_EXTRA_BURY_BLOCKS: Height = 2000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub id: TowerId,
    /// `host:port`.
    pub listen: String,
    /// The signed directory file.
    pub directory: PathBuf,
    pub data_dir: PathBuf,
    /// The file of its secrets.
    pub secrets: Option<PathBuf>,
    /// In place of `secrets`, in a config from before 0.7.0.
    pub seed: Option<Secret>,
    /// A file whose `link_keys` replace those of its secrets, once it exists.
    pub link_keys: Option<PathBuf>,
    /// All records together. By default half of the file system.
    pub max_disk_mib: Option<NonZeroU32>,
    pub max_relay_mib: Option<NonZeroU32>,
    pub max_ticket_mib: Option<NonZeroU32>,
    /// No less than the penalty window.
    pub bury_blocks: Option<Height>,
    /// Unused since 0.7.0. Older configs have it.
    pub block_txs: Option<NonZeroU32>,
    #[serde(default, skip_serializing_if = "admin::Config::is_default")]
    pub admin: admin::Config,
}

impl Config {
    /// What each of so many relays may store, if all together may store `disk_bytes`.
    pub fn relay_quota_bytes(&self, disk_bytes: u64, relays: u64) -> u64 {
        let share = (disk_bytes / relays * RELAY_SHARES).min(disk_bytes / relays.min(2));
        self.max_relay_mib.map_or(share, |mib| u64::from(mib.get()) << 20)
    }

    /// With the default limits.
    pub fn new(
        id: TowerId,
        listen: impl Into<String>,
        directory: impl Into<PathBuf>,
        data_dir: impl Into<PathBuf>,
        secrets: impl Into<PathBuf>,
    ) -> Self {
        Self {
            id,
            listen: listen.into(),
            directory: directory.into(),
            data_dir: data_dir.into(),
            secrets: Some(secrets.into()),
            seed: None,
            link_keys: None,
            max_disk_mib: None,
            max_relay_mib: None,
            max_ticket_mib: None,
            bury_blocks: None,
            block_txs: None,
            admin: admin::Config::default(),
        }
    }

    /// Relative paths count from the file's folder.
    pub fn read(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path.as_ref())?;
        anchor_paths(path.as_ref(), [&mut config.directory, &mut config.data_dir]);
        anchor_paths(path.as_ref(), config.secrets.iter_mut().chain(&mut config.link_keys));
        Ok(config)
    }

    /// Says which value is out of range.
    pub fn check(&self, directory: &Directory) -> Result<()> {
        let window = Height::from(directory.penalty_window);
        ensure!(
            self.bury_blocks.is_none_or(|it| it >= window),
            "bury_blocks is below the penalty window of {window}"
        );
        Ok(())
    }

    /// What all records together may take, on a file system of that size.
    pub fn disk_quota_bytes(&self, file_system_bytes: u64) -> u64 {
        self.max_disk_mib.map_or(file_system_bytes / 2, |mib| u64::from(mib.get()) << 20)
    }

    pub(crate) fn directory_files(&self) -> DirectoryFiles {
        let Self { id, directory, secrets, seed, link_keys, .. } = self.clone();
        DirectoryFiles { server: Server::Tower(id), directory, secrets, seed, link_keys }
    }

    /// Makes the data folder.
    pub(crate) fn file_system_bytes(&self) -> Result<u64> {
        std::fs::create_dir_all(&self.data_dir)
            .and_then(|()| fs4::total_space(&self.data_dir))
            .with_context(|| format!("cannot use the data folder {}", self.data_dir.display()))
    }

    /// The config must have passed its [`Self::check`].
    pub(crate) fn settings(&self, own: OwnDirectory, file_system_bytes: u64) -> Settings {
        let OwnDirectory { signed, directory, seed, link_keys } = own;
        let window = Height::from(directory.penalty_window);
        let bury_blocks = self.bury_blocks.unwrap_or(window + DEFAULT_EXTRA_BURY_BLOCKS);
        let bytes = |mib: Option<NonZeroU32>| mib.map(|mib| u64::from(mib.get()) << 20);
        let disk_bytes = self.disk_quota_bytes(file_system_bytes);
        let quotas = Quotas {
            disk_bytes,
            relay_bytes: self.relay_quota_bytes(disk_bytes, directory.relays.len() as u64),
            ticket_bytes: bytes(self.max_ticket_mib).unwrap_or(DEFAULT_TICKET_BYTES),
        };
        let (id, signed_directory) = (self.id, Some(signed));
        Settings { id, seed, link_keys, directory, signed_directory, quotas, bury_blocks }
    }
}
