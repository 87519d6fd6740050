//! All that follows from a deployment's state: each host's folder, and what monitoring needs.

use std::fmt::Write;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use tallyfern_admin::{ALERT_RULES, Access};
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::directory::Directory;

use super::outdated::EVIDENCE;
use super::settings::{DEFAULT, PLANNED_SETTING};
use super::{Deployment, PlanCopy, make_folder};
use crate::Folder;
use crate::Node;
use crate::folder::{PUBLIC, SECRET, SHARED_DIRECTORY, config, replace_file};
use crate::process::{remove, role};

pub(super) fn unit_name(node: Node) -> String {
    format!("tallyfern-{node}.service")
}

fn unit_path(host: &Folder, node: Node) -> PathBuf {
    host.0.join("systemd").join(unit_name(node))
}

impl Deployment {
    pub(super) fn access(&self, node: Node) -> Access {
        let admin = self.state.plan.admin(node);
        Access {
            address: admin.listen.to_string(),
            token: admin.token.expect("the plan was checked"),
        }
    }

    /// With `key`, it signs the directory anew. The state is written only once that is safely beside it.
    pub(super) fn save(&mut self, key: Option<&SignKey>) -> anyhow::Result<()> {
        // A mistake in the settings must stop the change before any of it is kept.
        self.nodes().into_iter().try_for_each(|node| self.config_of(node).map(drop))?;
        if let Some(key) = key {
            replace_file(&self.signed_path(), &self.directory().signed_toml(key), PUBLIC)?;
        }
        self.state.edits.push(rand::random());
        self.write_state()
    }

    pub(super) fn write_state(&self) -> anyhow::Result<()> {
        replace_file(&self.state_path(), &toml::to_string(&self.state)?, SECRET)?;
        self.write_files()
    }

    pub(super) fn signed_path(&self) -> PathBuf {
        self.signed_path_of(self.directory().serial)
    }

    pub(super) fn signed_path_of(&self, serial: u32) -> PathBuf {
        self.folder.0.join(format!("directory-{serial}.toml"))
    }

    /// Safe to repeat, so it also finishes a change that was cut short.
    pub(super) fn write_files(&self) -> anyhow::Result<()> {
        let path = self.signed_path();
        let is_ours = Directory::read(&path, Some(&self.state.authority))? == self.directory();
        ensure!(is_ours, "{} does not match {}", path.display(), self.state_path().display());
        let signed = fs::read_to_string(&path)?;
        let copy = PlanCopy {
            deployment: toml::to_string(&self.state)?,
            signed_directory: signed.clone(),
        };
        let sealed = copy.seal(&self.shape().secret);
        for machine in &self.state.site.machines {
            self.write_host(&machine.name, &signed, &sealed)?;
        }
        replace_file(&self.folder.node_list(), &toml::to_string(&self.node_list())?, SECRET)?;
        replace_file(&self.folder.0.join("tunnels.sh"), &self.tunnels()?, PUBLIC)?;
        let prometheus = self.folder.0.join("prometheus");
        make_folder(&prometheus)?;
        replace_file(&prometheus.join("alerts.yml"), ALERT_RULES, PUBLIC)?;
        replace_file(&prometheus.join("prometheus.yml"), &self.scrape_config()?, SECRET)
    }

    /// A new wallet must not have a directory that is newer than its relay's.
    pub(super) fn publish(&self) -> anyhow::Result<()> {
        replace_file(&self.folder.directory(), &fs::read_to_string(self.signed_path())?, PUBLIC)
    }

    fn write_host(&self, host: &str, signed_directory: &str, sealed: &str) -> anyhow::Result<()> {
        let folder = self.host_folder(host);
        ["config", "systemd"].iter().try_for_each(|name| make_folder(&folder.0.join(name)))?;
        replace_file(&folder.0.join(EVIDENCE[1]), sealed, SECRET)?;
        replace_file(&folder.directory(), signed_directory, PUBLIC)?;
        self.remove_unknown_nodes(&folder)?;
        for node in self.shape().nodes() {
            if self.host(node) != host || self.is_removed(node) {
                [folder.config(node), unit_path(&folder, node)]
                    .iter()
                    .try_for_each(|it| remove(it))?;
                continue;
            }
            replace_file(&folder.config(node), &self.config_of(node)?, SECRET)?;
            replace_file(&unit_path(&folder, node), &self.unit(node), PUBLIC)?;
        }
        Ok(())
    }

    /// Those of a plan that `fetch` has discarded. `apply` installs every unit that it finds.
    fn remove_unknown_nodes(&self, host: &Folder) -> anyhow::Result<()> {
        let known = Vec::from_iter(self.shape().nodes().iter().map(Node::to_string));
        for entry in fs::read_dir(host.0.join("systemd"))? {
            let unit = entry?.path();
            let name = unit.file_name().and_then(|it| it.to_str()?.strip_prefix("tallyfern-"));
            let node = name.and_then(|it| it.strip_suffix(".service"));
            if let Some(node) = node.filter(|&node| !known.iter().any(|it| it == node)) {
                remove(&host.0.join(format!("config/{node}.toml")))?;
                remove(&unit)?;
            }
        }
        Ok(())
    }

    pub(super) fn config_of(&self, node: Node) -> anyhow::Result<String> {
        self.with_settings(node, &self.planned_config(node)?)
    }

    pub(super) fn planned_config(&self, node: Node) -> anyhow::Result<String> {
        config(&self.state.plan, node, SHARED_DIRECTORY.into(), str::to_owned)
    }

    pub(super) fn settings_path(&self) -> PathBuf {
        self.folder.0.join("settings.toml")
    }

    pub(super) fn settings_of(&self, node: Node) -> anyhow::Result<toml::Table> {
        let path = self.settings_path();
        if !path.exists() {
            return Ok(toml::Table::new());
        }
        let settings: Settings = tallyfern_wire::config::read_toml(&path)?;
        Ok(match node {
            Node::Chain => settings.chain,
            Node::Tower(_) => settings.tower,
            Node::Replica(..) => settings.relay,
        })
    }

    /// Adds the operator's optional keys, from `settings.toml`.
    fn with_settings(&self, node: Node, planned: &str) -> anyhow::Result<String> {
        let (path, mut own) = (self.settings_path(), self.settings_of(node)?);
        own.retain(|_, value| value.as_str() != Some(DEFAULT));
        if own.is_empty() {
            return Ok(planned.into());
        }
        let mut config: toml::Table = planned.parse()?;
        for (key, value) in own {
            let is_free = config.insert(key.clone(), value).is_none() || key == PLANNED_SETTING;
            ensure!(is_free && key != "control", "{}: `{key}` cannot be set", path.display());
        }
        let checked = match node {
            Node::Chain => config.clone().try_into::<tallyfern_chain::Config>().map(drop),
            Node::Tower(_) => config.clone().try_into::<tallyfern_tower::Config>().map(drop),
            Node::Replica(..) => config.clone().try_into::<tallyfern_relay::Config>().map(drop),
        };
        checked.with_context(|| format!("{}: [{}]", path.display(), role(node)))?;
        Ok(config.to_string())
    }

    fn unit(&self, node: Node) -> String {
        let (root, role) = (self.state.site.root.trim_end_matches('/'), role(node));
        format!(
            "[Unit]
Description=Tallyfern {node}
Wants=network-online.target
After=network-online.target
RequiresMountsFor={root}/data {root}/chain
# A node that is down costs slack, so it is never given up on.
StartLimitIntervalSec=0

[Service]
User=tallyfern
ExecStart={root}/bin/tallyfern {role} --config {root}/config/{node}.toml --log-format json
Restart=always
RestartSec=1
LimitNOFILE=65536
LimitCORE=0
UMask=0077
ReadWritePaths={root}/data {root}/chain
ProtectSystem=strict
ProtectHome=yes
PrivateTmp=yes
PrivateDevices=yes
NoNewPrivileges=yes
CapabilityBoundingSet=

[Install]
WantedBy=multi-user.target
"
        )
    }

    fn tunnels(&self) -> anyhow::Result<String> {
        let mut text = String::from(
            "# Brings the admin ports of hosts with no private address to this machine, until Ctrl-C.\ntrap 'kill $tunnels' INT TERM\n",
        );
        for machine in self.state.site.machines.iter().filter(|it| it.private.is_none()) {
            let nodes = self.nodes().into_iter().filter(|&node| self.host(node) == machine.name);
            let forwards: String =
                nodes.map(|node| format!(" -L {0}:{0}", self.access(node).address)).collect();
            writeln!(
                text,
                "ssh -N -l root -o ExitOnForwardFailure=yes{forwards} {} &\ntunnels=\"$tunnels $!\"",
                machine.name
            )?;
        }
        Ok(text + "wait\n")
    }

    /// Each node has a token of its own, and so a job of its own.
    fn scrape_config(&self) -> anyhow::Result<String> {
        let mut text = String::from(
            "global:\n  scrape_interval: 10s\n  evaluation_interval: 10s\nrule_files: [alerts.yml]\nscrape_configs:\n",
        );
        for node in self.nodes() {
            let (Access { address, token }, shape) = (self.access(node), self.shape());
            let family = match node {
                Node::Chain => String::new(),
                Node::Tower(tower) => {
                    let group = shape.group_of(tower);
                    format!(", group: {group}, members: \"{}\"", shape.towers_of(group).count())
                }
                Node::Replica(relay, _) => {
                    format!(", relay: {relay}, members: \"{}\"", shape.replicas)
                }
            };
            let (token, host, role) = (toml::Value::try_from(token)?, self.host(node), role(node));
            write!(
                text,
                "  - job_name: {node}
    authorization: {{credentials: {token}}}
    static_configs:
      - targets: [\"{address}\"]
        labels: {{job: tallyfern, node: {node}, role: {role}, host: \"{host}\"{family}}}
"
            )?;
        }
        Ok(text)
    }
}

/// Optional keys for every config of a role.
#[derive(Default, serde::Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Settings {
    chain: toml::Table,
    tower: toml::Table,
    relay: toml::Table,
}
