//! The operator's optional config keys. `settings.toml` is where they are edited, and the plan
//! records each change, so that an old value cannot pass for a new one.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_wire::config::read_toml;
use toml::Table;

use super::node_config::NodeConfig;
use super::{Deployment, Shell};
use crate::Node;
use crate::folder::{PUBLIC, replace_file};
use crate::process::role;

/// The one optional key that every planned config of its role has.
const PLANNED_SETTING: &str = "max_mempool_mib";
/// The value that takes a setting back.
const DEFAULT: &str = "default";

/// Optional keys for every config of a role.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Settings {
    chain: Table,
    tower: Table,
    relay: Table,
}

impl Settings {
    fn of(&mut self, node: Node) -> &mut Table {
        match node {
            Node::Chain(_) => &mut self.chain,
            Node::Tower(_) => &mut self.tower,
            Node::Replica(..) => &mut self.relay,
        }
    }

    /// Its values that `other` does not have, in words.
    pub fn beyond(&self, other: &Self) -> Vec<String> {
        let roles = [
            ("chain", &self.chain, &other.chain),
            ("tower", &self.tower, &other.tower),
            ("relay", &self.relay, &other.relay),
        ];
        let differences = roles.into_iter().flat_map(|(role, own, other)| {
            let new = own.iter().filter(|&(key, value)| other.get(key) != Some(value));
            new.map(move |(key, value)| format!("`{key} = {value}` under [{role}]"))
        });
        differences.collect()
    }
}

impl Deployment {
    /// Makes an edit of `settings.toml` a change to the plan, and gives the new values.
    pub fn record_settings(&mut self) -> anyhow::Result<Vec<String>> {
        let (new, old) =
            (self.checked_settings()?, self.state.settings.clone().unwrap_or_default());
        if new != old {
            self.save(None)?;
        }
        Ok(new.beyond(&old))
    }

    /// Those of `settings.toml`, if every node would start with them.
    pub(super) fn checked_settings(&self) -> anyhow::Result<Settings> {
        self.nodes().into_iter().try_for_each(|node| self.config_of(node).map(drop))?;
        self.read_settings()
    }

    pub(super) fn with_settings(&self, node: Node, planned: &str) -> anyhow::Result<String> {
        let (path, mut own) = (self.settings_path(), self.read_settings()?.of(node).clone());
        own.retain(|_, value| value.as_str() != Some(DEFAULT));
        let (mut config, is_planned): (Table, _) = (planned.parse()?, own.is_empty());
        for (key, value) in own {
            let is_free = config.insert(key.clone(), value).is_none() || key == PLANNED_SETTING;
            ensure!(
                is_free && !["control", "replicas", "seats", "seed"].contains(&&*key),
                "{}: `{key}` cannot be set",
                path.display()
            );
        }
        if is_planned {
            return Ok(planned.into());
        }
        let checked = NodeConfig::parse(role(node), config.clone());
        let checked = checked.and_then(|it| it.check(&self.directory()));
        checked.with_context(|| format!("{}: [{}]", path.display(), role(node)))?;
        Ok(config.to_string())
    }

    /// A `settings.toml` that was lost must not take the hosts' settings with it.
    pub(super) fn check_no_setting_is_dropped(
        &self,
        host: &str,
        shell: &Shell,
    ) -> anyhow::Result<()> {
        let mut ours = self.read_settings()?;
        for node in self.nodes().into_iter().filter(|&node| self.host(node) == host) {
            let mut dropped = self.installed_settings(node, shell)?.unwrap_or_default();
            dropped.retain(|key, _| !ours.of(node).contains_key(key));
            let lines = Vec::from_iter(dropped.iter().map(|(key, it)| format!("`{key} = {it}`")));
            if !lines.is_empty() {
                bail!(
                    "{node} on {host} has {}, which {} lacks. Nothing was changed. Put that under \
                     [{}], or set it to \"{DEFAULT}\" there to take it back",
                    lines.join(", "),
                    self.settings_path().display(),
                    role(node)
                );
            }
        }
        Ok(())
    }

    /// Gives `settings.toml` the values of a plan that has just been fetched.
    pub(super) fn adopt_settings(&mut self, shell: &Shell) -> anyhow::Result<()> {
        let settings = self.state.settings.clone().unwrap_or_else(|| self.hosts_settings(shell));
        let path = self.settings_path();
        if self.read_settings().ok().as_ref() != Some(&settings) {
            if path.exists() {
                fs::copy(&path, path.with_file_name("settings-outdated.toml"))?;
            }
            replace_file(&path, &toml::to_string(&settings)?, PUBLIC)?;
        }
        self.state.settings = Some(settings);
        Ok(())
    }

    /// For a plan that does not know them: what the hosts with that plan run on. A role with no
    /// such host keeps the file's.
    fn hosts_settings(&self, shell: &Shell) -> Settings {
        let mut settings = self.read_settings().unwrap_or_default();
        for nodes in self.nodes().chunk_by(|&one, &next| role(one) == role(next)) {
            let mut current = nodes.iter().filter(|&&it| self.has_this_plan(self.host(it), shell));
            if let Some(theirs) = current.find_map(|&it| self.installed_settings(it, shell).ok()?) {
                *settings.of(nodes[0]) = theirs;
            }
        }
        settings
    }

    fn settings_path(&self) -> PathBuf {
        self.folder.0.join("settings.toml")
    }

    fn read_settings(&self) -> anyhow::Result<Settings> {
        let path = self.settings_path();
        Ok(if path.exists() { read_toml(&path)? } else { Settings::default() })
    }

    /// `None` if the host has no config for it, or a damaged one, which `apply` mends.
    fn installed_settings(&self, node: Node, shell: &Shell) -> anyhow::Result<Option<Table>> {
        // A rehearsal's hosts are in the same folder as its settings.
        if self.state.hosting.is_rehearsal {
            return Ok(None);
        }
        let [text] = shell.read(self.host(node), self.root(), [&format!("config/{node}.toml")])?;
        let planned: Table = self.planned_config(node)?.parse()?;
        let config = text.parse::<Table>().ok().filter(|it| !it.is_empty());
        Ok(config.map(|mut config| {
            // Releases before 0.7.0 wrote these themselves, so they are no settings.
            config.retain(|key, _| !["seed", "block_txs"].contains(&key));
            config.retain(|key, value| {
                planned.get(key).is_none_or(|usual| key == PLANNED_SETTING && usual != value)
            });
            config
        }))
    }
}
