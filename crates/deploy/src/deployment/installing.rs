//! Giving hosts their files: all of them are checked before the first is changed.

use anyhow::{Context, ensure};

use super::files::{HOST_NAME, unit_name};
use super::outdated::EVIDENCE;
use super::survey::{Stray, on_each};
use super::{Deployment, KernelLimits, Operation, Shell, rehearsal};
use crate::{EarlyPayments, Node};

impl Operation<'_> {
    /// `behind` are all the hosts with an earlier directory.
    pub(super) fn install_on(&self, hosts: &[&str], behind: &[&str]) -> anyhow::Result<()> {
        let root = self.deployment.root();
        if self.deployment.is_rehearsal() {
            return self.hand_out_directory(hosts);
        }
        if let Err(error) = self.stage(hosts) {
            // What a silent host keeps is replaced by the next `apply`.
            hosts.iter().for_each(|host| drop(self.shell.unstage(host, root)));
            return Err(error.context("no host was changed"));
        }
        self.hand_out_keys(behind)?;
        hosts.iter().try_for_each(|host| {
            (self.tell)(format!("Installing on {host}"));
            self.shell.install(host, root)
        })
    }

    /// A directory spreads from any one host. So before the first has it, all have the keys that it
    /// lists, and the plan, by which they refuse a folder that lacks it.
    pub(super) fn hand_out_keys(&self, hosts: &[&str]) -> anyhow::Result<()> {
        let (deployment, shell) = (self.deployment, &self.shell);
        if deployment.is_rehearsal() {
            return Ok(());
        }
        let names = [EVIDENCE[1], "config", "secrets"];
        let hand =
            |host| shell.hand(host, deployment.root(), &deployment.host_folder(host), &names);
        on_each(hosts, hand).into_iter().try_for_each(|it| it.1)
    }

    pub(super) fn hand_out_directory(&self, hosts: &[&str]) -> anyhow::Result<()> {
        let deployment = self.deployment;
        hosts.iter().try_for_each(|host| {
            let folder = deployment.host_folder(host);
            if deployment.is_rehearsal() {
                return rehearsal::install(&folder);
            }
            (self.tell)(format!("Installing on {host}"));
            self.shell.hand(host, deployment.root(), &folder, &EVIDENCE[..1])
        })
    }

    /// Stops it for good. Its data stays.
    pub(super) fn remove(&self, Stray { host, name, .. }: &Stray) -> anyhow::Result<()> {
        let deployment = self.deployment;
        (self.tell)(format!("Stopping {name} on {host}"));
        if !deployment.is_rehearsal() {
            return self.shell.remove(host, deployment.root(), name);
        }
        let mut nodes = deployment.past_and_present_nodes().into_iter();
        let node = nodes.find(|it| it.to_string() == *name).expect("a rehearsal finds no others");
        rehearsal::stop(&deployment.host_folder(host), node)
    }

    fn stage(&self, hosts: &[&str]) -> anyhow::Result<()> {
        let (deployment, root) = (self.deployment, self.deployment.root());
        let mut early = EarlyPayments::default();
        for host in hosts {
            (self.tell)(format!("Checking {host}"));
            let staged = self.shell.stage(
                host,
                root,
                &deployment.host_folder(host),
                self.program,
                self.may_move_cutoffs,
            );
            let printed = staged.with_context(|| format!("{host} cannot run its nodes"))?;
            early.read_printed(&printed)?;
            KernelLimits::read_printed(&printed).advice(host).into_iter().for_each(self.tell);
        }
        early.check_none_is_held(deployment.shape(), super::draining::ADVICE)?;
        // If two names lead to one machine, the later has staged its folder over the earlier's.
        for host in hosts {
            let [name] = self.shell.read(host, root, [&format!("incoming/{HOST_NAME}")])?;
            ensure!(name.trim() == *host, "{host} and {} are one machine", name.trim());
        }
        Ok(())
    }
}

impl Deployment {
    /// `apply` removes the nodes that are not the host's, so it must not reach another host's
    /// machine. `units` are those that it has.
    pub(super) fn check_is_no_other_host(
        &self,
        host: &str,
        units: &[String],
        shell: &Shell,
    ) -> anyhow::Result<()> {
        let [recorded] = shell.read(host, self.root(), [HOST_NAME])?;
        // With no record, a replica or the chain tells: a release that moves those keeps a record.
        let stays =
            |node: &Node| !matches!(node, Node::Tower(_)) && units.contains(&unit_name(*node));
        let owner = match recorded.trim() {
            "" => self.nodes().into_iter().find(stays).map_or(host, |node| self.host(node)),
            name => name,
        };
        ensure!(
            owner == host || self.hosts().all(|it| it != owner),
            "{host} leads to the machine of {owner}. No host was changed. Point {host} at a machine \
             of its own, or if {owner} has another by now, remove this one's units and {}",
            self.root()
        );
        Ok(())
    }
}
