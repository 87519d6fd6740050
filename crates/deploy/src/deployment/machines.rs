//! The list of hosts, and the addresses that nodes get on them.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use tallyfern_net::Reservations;
use tallyfern_wire::directory::WITNESSED_GROUP_TOWERS;

use super::{Hosting, State};
use crate::Hosts;
use crate::Node;
use crate::plan::Addresses;

const MAX_SITE_BYTES: usize = 32;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// By which phones and other machines reach it.
    pub name: String,
    /// On a network that only the operator's machines reach. It carries Raft and the admin interface.
    pub private: Option<IpAddr>,
    /// The hosts of one site can be lost together, as those of a data centre can.
    pub site: Option<String>,
}

impl FromStr for Machine {
    type Err = anyhow::Error;

    fn from_str(line: &str) -> anyhow::Result<Self> {
        let line = line.to_ascii_lowercase();
        let mut words = Vec::from_iter(line.split_whitespace());
        let site = words.pop_if(|it| it.starts_with("site=")).and_then(|it| it.split_once('='));
        let site = site.map(|(_, name)| name.to_owned());
        let (name, private) = match words[..] {
            [name] => (name, None),
            [name, private] => {
                let address = Hosts::plain_name(private)
                    .parse()
                    .ok()
                    .filter(|it: &IpAddr| !it.is_unspecified());
                (
                    name,
                    Some(address.with_context(|| {
                        format!("{private:?} is not a host's IP address, nor site=NAME")
                    })?),
                )
            }
            _ => bail!(
                "expected a host's name, then perhaps its private address, then perhaps site=NAME"
            ),
        };
        let machine = Self { name: Hosts::plain_name(name), private, site };
        machine.check().map(|()| machine)
    }
}

impl Machine {
    /// One host a line. `#` starts a comment.
    pub fn read_list(path: &Path) -> anyhow::Result<Vec<Self>> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines());
        lines
            .map(|(number, line)| (number, line.split('#').next().unwrap_or_default()))
            .filter(|(_, line)| !line.trim().is_empty())
            .map(|(number, line)| {
                line.parse().with_context(|| format!("{}: line {number}", path.display()))
            })
            .collect()
    }

    fn check(&self) -> anyhow::Result<()> {
        Hosts { names: vec![self.name.clone()], ..Hosts::default() }.check()?;
        let Some(site) = &self.site else { return Ok(()) };
        let is_plain = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || "._-".contains(c);
        ensure!(
            (1..=MAX_SITE_BYTES).contains(&site.len()) && site.chars().all(is_plain),
            "{site:?} is not a site's name, which has up to {MAX_SITE_BYTES} letters, digits and ._-"
        );
        Ok(())
    }

    fn loopback(&self) -> Option<IpAddr> {
        self.name.parse().ok().filter(IpAddr::is_loopback)
    }
}

impl Hosting {
    pub(super) fn hosts(&self) -> Hosts {
        let sites = self.machines.iter().filter_map(|it| Some((it.name.clone(), it.site.clone()?)));
        Hosts {
            names: self.machines.iter().map(|machine| machine.name.clone()).collect(),
            chain: None,
            first_port: self.first_port,
            sites: sites.collect(),
        }
    }

    /// A host with no site might share one with any other, so no node can be placed safely.
    pub(super) fn check_sites_are_known(&self) -> anyhow::Result<()> {
        let (named, unnamed): (Vec<_>, Vec<_>) =
            self.machines.iter().partition(|it| it.site.is_some());
        match (&named[..], &unnamed[..]) {
            ([_, ..], [Machine { name, .. }, ..]) => bail!(
                "{name} has no site, though other hosts have; give it site=NAME in the list of \
                 hosts, or with `deploy host {name} --site NAME`"
            ),
            _ => Ok(()),
        }
    }

    /// For an operator who has named no number. A lone group of four could not lose a site with two.
    pub fn usual_towers(&self) -> u16 {
        WITNESSED_GROUP_TOWERS
            + u16::from(self.hosts().site_count() < WITNESSED_GROUP_TOWERS.into())
    }

    /// For an operator who has named no number. Hosts with no named sites may all fail together.
    pub fn usual_replicas(&self) -> u8 {
        let hosts = self.hosts();
        if !hosts.sites.is_empty() && hosts.site_count() >= 4 { 4 } else { 3 }
    }

    pub(super) fn check(&self) -> anyhow::Result<()> {
        self.hosts().check()?;
        for (place, machine) in self.machines.iter().enumerate() {
            machine.check()?;
            let Machine { name, private, site } = machine;
            site.iter().try_for_each(|site| self.check_names_only_a_site(site))?;
            let is_here = machine.loopback().is_some() && private.is_none_or(|it| it.is_loopback());
            ensure!(
                is_here || !self.is_rehearsal,
                "a rehearsal's hosts are addresses such as 127.0.0.2, which {name} is not"
            );
            let is_repeated =
                private.is_some() && self.machines[..place].iter().any(|it| it.private == *private);
            ensure!(!is_repeated, "{name} has the private address of another host");
        }
        // It goes into units and shell commands as it is.
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "/._-".contains(c);
        let is_own = Path::new(&self.root).components().count() > 2 && !self.root.contains("..");
        ensure!(
            self.root.starts_with('/') && self.root.chars().all(is_plain) && is_own,
            "--root must be a folder of its own such as /opt/tallyfern, with only letters, digits and /._-"
        );
        ensure!(
            self.first_port > 0 || self.machines.iter().all(|it| it.loopback().is_some()),
            "free ports are known only on this machine; give --first-port"
        );
        Ok(())
    }

    /// Commands take all kinds of names in one list, so `stop relay-0` would stop such a site too.
    fn check_names_only_a_site(&self, site: &str) -> anyhow::Result<()> {
        let is_of_nodes = site.split('.').next() == Some("chain")
            || site.split_once('-').is_some_and(|(kind, number)| {
                ["relay", "tower", "group"].contains(&kind)
                    && number.starts_with(|c: char| c.is_ascii_digit())
            });
        let differs = |it: &Machine| (it.name == site) != (it.site.as_deref() == Some(site));
        let is_of_host = self.machine(site).is_ok() && self.machines.iter().any(differs);
        ensure!(
            !is_of_nodes && !is_of_host,
            "a site cannot be called {site}, which is a name for a host, a node, a relay or a group"
        );
        Ok(())
    }

    pub(super) fn machine(&self, name: &str) -> anyhow::Result<&Machine> {
        let machine = self.machines.iter().find(|it| it.name == Hosts::plain_name(name.trim()));
        machine.with_context(|| format!("there is no host {name:?}; `deploy host` adds one"))
    }
}

impl State {
    pub(super) fn check(&self) -> anyhow::Result<()> {
        self.hosting.check()?;
        self.plan.check()?;
        // It counts towards the directory's serial, which must have room to rise.
        ensure!(self.tower_changes <= u32::MAX / 2, "`tower_changes` is too large");
        let shape = &self.plan.shape;
        ensure!(shape.tower_groups.len() == usize::from(shape.towers), "a tower has no group");
        let is_placed = |at: &Addresses| at.host.is_some() && at.admin.is_some();
        ensure!(
            self.plan.addresses.iter().all(is_placed),
            "a node has no host or no admin address"
        );
        Ok(())
    }

    /// No two nodes have a port in common, so one machine can tunnel to them all.
    pub(super) fn next_port(&self, host: &str) -> anyhow::Result<u16> {
        if self.hosting.first_port == 0 {
            return self.plan.free_port_on(Hosts::loopback_of(host), &mut Reservations::default());
        }
        let last = self.plan.ports().max();
        last.and_then(|port| port.checked_add(1)).context("the ports run past 65535")
    }

    /// Puts the node's Raft and admin ports on its host's private address.
    pub(super) fn settle(&mut self, node: Node) -> anyhow::Result<()> {
        let machine = self.hosting.machine(self.plan.host(node).unwrap_or_default())?.clone();
        let port = self
            .plan
            .addresses_of(node)
            .admin
            .map_or_else(|| self.next_port(&machine.name), |it| Ok(it.port()))?;
        let at = self.plan.addresses_mut(node);
        let admin_ip = machine.private.or(machine.loopback()).unwrap_or(Ipv4Addr::LOCALHOST.into());
        (at.admin, at.control) = (Some((admin_ip, port).into()), None);
        let raft_ip = machine.private.unwrap_or(at.public.ip());
        at.private = at.private.map(|it| SocketAddr::new(raft_ip, it.port()));
        Ok(())
    }
}
