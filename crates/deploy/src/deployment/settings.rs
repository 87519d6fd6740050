//! Telling that `settings.toml` lacks what the hosts have, as their copy of the plan does not hold it.

use anyhow::bail;
use toml::Table;

use super::{Deployment, Shell};
use crate::Node;
use crate::process::role;

/// The one optional key that every planned config of its role has.
pub(super) const PLANNED_SETTING: &str = "max_mempool_mib";
/// The value that takes a setting back.
pub(super) const DEFAULT: &str = "default";

impl Deployment {
    /// Before `apply` replaces the host's configs.
    pub(super) fn check_no_setting_is_dropped(
        &self,
        host: &str,
        shell: &Shell,
    ) -> anyhow::Result<()> {
        for node in self.nodes().into_iter().filter(|&node| self.host(node) == host) {
            let ours = self.settings_of(node)?;
            let mut dropped = self.installed_settings(node, shell)?.unwrap_or_default();
            dropped.retain(|key, _| !ours.contains_key(key));
            if !dropped.is_empty() {
                bail!(
                    "{}, or set it to \"{DEFAULT}\" there to take it back",
                    self.lack_of(node, &dropped)
                );
            }
        }
        Ok(())
    }

    /// Before `fetch` takes a plan. Hosts differ after an `apply` to only some, so one node
    /// of a role that agrees is enough. Hosts that lack the plan count only if no other tells.
    pub(super) fn check_settings_are_current(&self, shell: &Shell) -> anyhow::Result<()> {
        let nodes = self.nodes();
        'roles: for family in nodes.chunk_by(|&one, &next| role(one) == role(next)) {
            let mut found = Vec::new();
            for &node in family {
                // `fetch` has told of the hosts that do not answer.
                let Ok(Some(theirs)) = self.installed_settings(node, shell) else { continue };
                match (self.has_this_plan(self.host(node), shell), self.difference(node, theirs)?) {
                    (true, None) => continue 'roles,
                    verdict => found.push(verdict),
                }
            }
            let best = found.into_iter().max_by_key(|(has_plan, it)| (*has_plan, it.is_none()));
            if let Some((_, Some(difference))) = best {
                bail!("{difference}, and fetch again");
            }
        }
        Ok(())
    }

    /// What to change in `settings.toml` so that it gives the node `theirs`.
    fn difference(&self, node: Node, mut theirs: Table) -> anyhow::Result<Option<String>> {
        let ours = self.settings_of(node)?;
        let planned: Table = self.planned_config(node)?.parse()?;
        let extra = ours.iter().find(|&(key, value)| {
            let is_usual = value.as_str() == Some(DEFAULT) || planned.get(key) == Some(value);
            !is_usual && !theirs.contains_key(key)
        });
        theirs.retain(|key, value| ours.get(key) != Some(value));
        if !theirs.is_empty() {
            return Ok(Some(self.lack_of(node, &theirs)));
        }
        Ok(extra.map(|(key, _)| {
            format!(
                "{node} on {} has no `{key}`, which {} sets. Nothing was changed. Take that out \
                 of [{}]",
                self.host(node),
                self.settings_path().display(),
                role(node)
            )
        }))
    }

    /// `None` if the host has no config for it, or a damaged one, which `apply` mends.
    fn installed_settings(&self, node: Node, shell: &Shell) -> anyhow::Result<Option<Table>> {
        // A rehearsal's hosts are in the same folder as its settings.
        if self.state.site.is_rehearsal {
            return Ok(None);
        }
        let root = self.state.site.root.trim_end_matches('/');
        let [text] = shell.read(self.host(node), root, [&format!("config/{node}.toml")])?;
        let planned: Table = self.planned_config(node)?.parse()?;
        let config = text.parse::<Table>().ok().filter(|it| !it.is_empty());
        Ok(config.map(|mut config| {
            config.retain(|key, value| {
                planned.get(key).is_none_or(|usual| key == PLANNED_SETTING && usual != value)
            });
            config
        }))
    }

    fn lack_of(&self, node: Node, settings: &Table) -> String {
        let lines = Vec::from_iter(settings.iter().map(|(key, it)| format!("`{key} = {it}`")));
        format!(
            "{node} on {} has {}, which {} lacks. Nothing was changed. Put that under [{}]",
            self.host(node),
            lines.join(", "),
            self.settings_path().display(),
            role(node)
        )
    }
}
