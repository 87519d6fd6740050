//! All that follows from a deployment's state: each host's folder, and what monitoring needs.

use std::fmt::{Display, Write};
use std::fs;
use std::path::PathBuf;

use anyhow::ensure;
use tallyfern_admin::{ALERT_RULES, Access};
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::directory::Directory;
use tallyfern_wire::secrets::LinkKeyFile;

use super::outdated::EVIDENCE;
use super::{Deployment, PlanCopy, make_folder, rehearsal};
use crate::Folder;
use crate::Node;
use crate::folder::{
    PUBLIC, SECRET, SHARED_DIRECTORY, config, link_keys_name, replace_file, secrets_name,
};
use crate::process::{remove, role};

/// The file in a host's folder that says which host it is for.
pub(super) const HOST_NAME: &str = "host-name";
/// The folders that every host is sent, with a file in each for each node that needs one.
pub(super) const HOST_FOLDERS: [&str; 3] = ["config", "secrets", "systemd"];
/// Only a unit with a capability can listen on a lower port.
const FIRST_UNPRIVILEGED_PORT: u16 = 1024;

pub(super) fn unit_name(node: impl Display) -> String {
    format!("tallyfern-{node}.service")
}

fn unit_path(host: &Folder, node: Node) -> PathBuf {
    host.0.join("systemd").join(unit_name(node))
}

fn link_keys_path(host: &Folder, node: impl Display) -> PathBuf {
    host.0.join("config").join(link_keys_name(node))
}

fn remove_node(host: &Folder, node: &str) -> anyhow::Result<()> {
    let (config, unit) = (format!("config/{node}.toml"), format!("systemd/{}", unit_name(node)));
    let files = [config, secrets_name(node), unit].map(|it| host.0.join(it));
    [link_keys_path(host, node)].iter().chain(&files).try_for_each(|it| remove(it))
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
        self.state.settings = Some(self.checked_settings()?);
        if let Some(key) = key {
            replace_file(&self.signed_path(), &self.directory().signed_toml(key), PUBLIC)?;
        }
        self.state.note_directory();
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
        for machine in &self.state.hosting.machines {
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
        HOST_FOLDERS.iter().try_for_each(|name| make_folder(&folder.0.join(name)))?;
        replace_file(&folder.0.join(EVIDENCE[1]), sealed, SECRET)?;
        replace_file(&folder.0.join(HOST_NAME), &format!("{host}\n"), PUBLIC)?;
        self.remove_unknown_nodes(&folder)?;
        for node in self.shape().nodes() {
            if self.host(node) != host || self.is_removed(node) {
                remove_node(&folder, &node.to_string())?;
                continue;
            }
            folder.write_secrets(node, |server| self.secrets_of(server))?;
            let link_keys = node.server().map(|server| self.secrets_of(server).link_keys);
            if let Some(link_keys) = link_keys.filter(|it| !it.is_empty()) {
                let text = toml::to_string(&LinkKeyFile { link_keys })?;
                replace_file(&link_keys_path(&folder, node), &text, SECRET)?;
            }
            replace_file(&folder.config(node), &self.config_of(node)?, SECRET)?;
            replace_file(&unit_path(&folder, node), &self.unit(node), PUBLIC)?;
        }
        if self.state.hosting.is_rehearsal {
            rehearsal::install_if_new(&folder, signed_directory)?;
        }
        replace_file(&folder.directory(), signed_directory, PUBLIC)
    }

    /// Those of a plan that `fetch` has discarded. `apply` installs every unit that it finds.
    fn remove_unknown_nodes(&self, host: &Folder) -> anyhow::Result<()> {
        let known = Vec::from_iter(self.shape().nodes().iter().map(Node::to_string));
        for entry in fs::read_dir(host.0.join("systemd"))? {
            let unit = entry?.path();
            let name = unit.file_name().and_then(|it| it.to_str()?.strip_prefix("tallyfern-"));
            let node = name.and_then(|it| it.strip_suffix(".service"));
            if let Some(node) = node.filter(|&node| !known.iter().any(|it| it == node)) {
                remove_node(host, node)?;
            }
        }
        Ok(())
    }

    pub(super) fn config_of(&self, node: Node) -> anyhow::Result<String> {
        self.with_settings(node, &self.planned_config(node)?)
    }

    pub(super) fn planned_config(&self, node: Node) -> anyhow::Result<String> {
        let directory = match self.state.hosting.is_rehearsal {
            true => format!("../{}", rehearsal::INSTALLED_DIRECTORY),
            false => SHARED_DIRECTORY.into(),
        };
        config(&self.state.plan, node, directory.into(), str::to_owned)
    }

    fn unit(&self, node: Node) -> String {
        let (root, role) = (self.root(), role(node));
        let disk = Folder(root.into()).data(node).display().to_string();
        // A node's public port is its lowest.
        let capabilities = match self.state.plan.public(node).port() {
            FIRST_UNPRIVILEGED_PORT.. => "",
            _ => "CAP_NET_BIND_SERVICE",
        };
        // Processes of one user can read each other's credentials, so each node has its own.
        let user = format!("tallyfern-{node}").replace('.', "-");
        let credential = node.server().map_or(String::new(), |_| {
            format!("LoadCredential={node}.secrets:{root}/{}\n", secrets_name(node))
        });
        format!(
            "[Unit]
Description=Tallyfern {node}
Wants=network-online.target
After=network-online.target
RequiresMountsFor={disk}
# A node that is down costs slack, so it is never given up on.
StartLimitIntervalSec=0

[Service]
User={user}
# A disk that was put back has another owner. A node must also start on one that takes no writes.
ExecStartPre=-+/bin/sh -c 'mkdir -p {disk}; {root}/bin/tallyfern deploy check-disk {disk} || exit; chmod 700 {disk}/; chown -R {user} {disk}/'
ExecStart={root}/bin/tallyfern {role} --config {root}/config/{node}.toml --log-format json
{credential}Restart=always
RestartSec=1
LimitNOFILE=65536
LimitCORE=0
UMask=0077
# With the folder above listed too, systemd would not follow a link to another file system.
ReadWritePaths=-{disk}
ProtectSystem=strict
ProtectHome=yes
PrivateTmp=yes
PrivateDevices=yes
NoNewPrivileges=yes
CapabilityBoundingSet={capabilities}
AmbientCapabilities={capabilities}

[Install]
WantedBy=multi-user.target
"
        )
    }

    fn tunnels(&self) -> anyhow::Result<String> {
        let mut text = String::from(
            "# Brings the admin ports of hosts with no private address to this machine, until Ctrl-C.\ntrap 'kill $tunnels' INT TERM\n",
        );
        for machine in self.state.hosting.machines.iter().filter(|it| it.private.is_none()) {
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
                Node::Chain(_) => format!(", members: \"{}\"", shape.chain_replicas),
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
