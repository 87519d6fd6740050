//! A tower's settings, as each later directory makes them.

use anyhow::Result;
use tallyfern_admin::DirectoryFeed;
use tallyfern_net::{Limits, OwnKeys};
use tallyfern_wire::codec;
use tallyfern_wire::crypto::DhPublic;
use tokio::sync::watch;

use crate::settings::Role;
use crate::{Config, Settings};

/// Gives the settings of now, and then each change.
pub(super) async fn follow(config: &Config) -> Result<(DirectoryFeed, watch::Receiver<Settings>)> {
    let feed = DirectoryFeed::start(config.directory_files(), Some(&config.data_dir))?;
    // A later directory keeps the penalty window.
    config.check(&feed.latest().directory)?;
    let (config, disk_bytes) = (config.clone(), config.file_system_bytes()?);
    // Its group may have retired while it was down.
    feed.catch_up().await;
    let mut directories = feed.watch();
    let first = config.settings(directories.borrow_and_update().clone(), disk_bytes);
    let (changes, settings) = watch::channel(first);
    tokio::spawn(async move {
        while directories.changed().await.is_ok() {
            changes.send_replace(config.settings(directories.borrow().clone(), disk_bytes));
        }
    });
    Ok((feed, settings))
}

impl Settings {
    pub(super) fn own_keys(&self) -> OwnKeys {
        let redirection = self.signed_directory.as_deref().map(codec::encode).unwrap_or_default();
        OwnKeys { keys: self.link_keys.clone(), redirection }
    }

    pub(super) fn limits_for(&self, key: &DhPublic) -> Limits {
        match self.role_of(key) {
            Role::Phone => Limits::phones(),
            Role::Relay(_) | Role::Mate(_) | Role::Heir => Limits::towers(),
        }
    }
}
