//! Giving hosts their files: all of them are checked before the first is changed.

use anyhow::{Context, ensure};

use super::files::{HOST_NAME, unit_name};
use super::{Deployment, KernelLimits, Operation, Shell, rehearsal};
use crate::{EarlyPayments, Node};

impl Operation<'_> {
    pub(super) fn install(&self, hosts: &[&str]) -> anyhow::Result<()> {
        let (deployment, root) = (self.deployment, self.deployment.root());
        if deployment.state.hosting.is_rehearsal {
            return hosts.iter().try_for_each(|host| {
                deployment.stop_rehearsals_leftovers(host)?;
                rehearsal::install(&deployment.host_folder(host))
            });
        }
        if let Err(error) = self.stage(hosts) {
            // What a silent host keeps is replaced by the next `apply`.
            hosts.iter().for_each(|host| drop(self.shell.unstage(host, root)));
            return Err(error.context("no host was changed"));
        }
        hosts.iter().try_for_each(|host| {
            (self.tell)(format!("Installing on {host}"));
            self.shell.install(host, root)
        })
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
    /// An install removes the nodes that are not the host's, so it must not reach another host's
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

    fn stop_rehearsals_leftovers(&self, host: &str) -> anyhow::Result<()> {
        let folder = self.host_folder(host);
        let mut gone =
            self.past_and_present_nodes().into_iter().filter(|&it| !folder.config(it).exists());
        gone.try_for_each(|node| rehearsal::stop(&folder, node))
    }
}
