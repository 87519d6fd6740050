//! What the hosts have, and what runs there. Every host is asked, whichever a command names, as a
//! directory spreads from any one of them.

use std::collections::BTreeMap;
use std::{fs, thread};

use anyhow::Result;
use tallyfern_admin::Access;
use tallyfern_wire::directory::Directory;

use super::{Deployment, Shell, rehearsal};
use crate::Node;

const HOSTS_AT_ONCE: usize = 32;

pub(super) struct Survey<'a> {
    deployment: &'a Deployment,
    hosts: BTreeMap<&'a str, Installed>,
    /// Those that take no login, and why.
    silent: Vec<(&'a str, String)>,
}

struct Installed {
    directory: Option<Directory>,
    /// By their nodes' names.
    units: BTreeMap<String, Process>,
}

#[derive(Clone, PartialEq)]
pub(super) enum Process {
    Stopped,
    /// With the admin address that it has left on its disk.
    Running(Option<String>),
}

/// A node where the plan does not have it: on another host, on other ports, or nowhere.
#[derive(Clone, PartialEq)]
pub(super) struct Stray<'a> {
    pub host: &'a str,
    pub name: String,
    pub is_running: bool,
    /// The plan's node of that name.
    pub planned: Option<Node>,
}

impl Deployment {
    /// Fails if a host that answers has a change that this plan lacks, or is not this plan's.
    pub(super) fn survey<'a>(&'a self, shell: &Shell) -> Result<Survey<'a>> {
        let mut survey = Survey { deployment: self, hosts: BTreeMap::new(), silent: Vec::new() };
        let look = |host| match self.installed_on(host, shell) {
            Ok(evidence) => {
                let directory = self.check_evidence(host, &evidence, shell)?;
                anyhow::Ok(Ok(Installed { directory, units: self.units_on(host, shell)? }))
            }
            Err(error) => Ok(Err(format!("{error:#}"))),
        };
        for (host, seen) in on_each(&Vec::from_iter(self.hosts()), look) {
            match seen? {
                Ok(installed) => drop(survey.hosts.insert(host, installed)),
                Err(cause) => survey.silent.push((host, cause)),
            }
        }
        Ok(survey)
    }

    fn units_on(&self, host: &str, shell: &Shell) -> Result<BTreeMap<String, Process>> {
        if !self.is_rehearsal() {
            return shell.processes(host, self.root());
        }
        let folder = self.host_folder(host);
        let unit = |node: Node| {
            let process = if rehearsal::is_running(&folder, node) {
                let left = fs::read_to_string(folder.data(node).join(Access::FILE)).ok();
                let access = left.and_then(|it| toml::from_str::<Access>(&it).ok());
                Process::Running(access.map(|it| it.address))
            } else if folder.config(node).exists() && folder.log(node).exists() {
                Process::Stopped
            } else {
                return None;
            };
            Some((node.to_string(), process))
        };
        Ok(self.past_and_present_nodes().into_iter().filter_map(unit).collect())
    }
}

/// So that the waits for dead hosts do not add up.
pub(super) fn on_each<'a, T: Send>(
    hosts: &[&'a str],
    work: impl Fn(&'a str) -> T + Sync,
) -> Vec<(&'a str, T)> {
    let work = &work;
    let at_once = |hosts: &[&'a str]| {
        thread::scope(|scope| {
            let threads = hosts.iter().map(|&host| scope.spawn(move || (host, work(host))));
            let joined = Vec::from_iter(threads).into_iter().map(|it| it.join());
            Vec::from_iter(joined.map(|it| it.expect("work on a host does not panic")))
        })
    };
    hosts.chunks(HOSTS_AT_ONCE).flat_map(at_once).collect()
}

impl<'a> Survey<'a> {
    pub fn answering(&self) -> Vec<&'a str> {
        self.deployment.hosts().filter(|host| self.hosts.contains_key(host)).collect()
    }

    /// Why the node's host takes no login.
    pub fn silence_at(&self, node: Node) -> Option<&str> {
        self.silent.iter().find(|it| it.0 == self.deployment.host(node)).map(|it| &*it.1)
    }

    pub fn silent(&self) -> impl Iterator<Item = &'a str> {
        self.silent.iter().map(|it| it.0)
    }

    /// Those that answer, and have an earlier directory.
    pub fn behind(&self) -> Vec<&'a str> {
        let (own, mut hosts) = (self.deployment.directory(), self.answering());
        hosts.retain(|host| self.hosts[host].directory.as_ref().is_some_and(|it| *it != own));
        hosts
    }

    /// Whether a host has a directory with the node's planned address.
    pub fn is_listed(&self, node: Node) -> bool {
        let (address, ..) = self.deployment.addresses(node);
        let directories = self.hosts.values().filter_map(|it| it.directory.as_ref());
        directories.flat_map(Directory::addresses).any(|it| it == address)
    }

    /// Whether its host answers, and has never been given it.
    pub fn lacks(&self, node: Node) -> bool {
        let host = self.hosts.get(self.deployment.host(node));
        host.is_some_and(|it| !it.units.contains_key(&node.to_string()))
    }

    pub fn strays(&self) -> Vec<Stray<'a>> {
        let deployment = self.deployment;
        let nodes =
            BTreeMap::from_iter(deployment.nodes().into_iter().map(|it| (it.to_string(), it)));
        let mut strays = Vec::new();
        for (&host, installed) in &self.hosts {
            for (name, process) in &installed.units {
                let planned = nodes.get(name).copied();
                let is_as_planned = |node| {
                    let address = deployment.access(node).address;
                    deployment.host(node) == host
                        && !matches!(process, Process::Running(Some(other)) if *other != address)
                };
                if !planned.is_some_and(is_as_planned) {
                    let is_running = *process != Process::Stopped;
                    strays.push(Stray { host, name: name.clone(), is_running, planned });
                }
            }
        }
        strays
    }
}
