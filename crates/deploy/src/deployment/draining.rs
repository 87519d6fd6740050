//! Letting the payments of a release before 0.7.0 end, so that its upgrade moves no cutoff.
//!
//! Such a relay has no switch for that, but it rejects any offer whose fee is not the one in its own
//! directory. So it gets a directory with another fee and the serial 0, which it passes to no phone.

use std::io::{Seek, Write};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tallyfern_admin::{Overview, Report};
use tallyfern_wire::crypto::SignKey;
use tallyfern_wire::directory::SignedDirectory;
use toml::Table;

use super::files::unit_name;
use super::running::version_before;
use super::{Operation, rehearsal};
use crate::folder::SHARED_DIRECTORY;
use crate::old_cutoffs::check_holds_none;
use crate::{EarlyPayments, Node};

pub(super) const ADVICE: &str = "If the old release is stopped, run `tallyfern deploy start`. Run \
                                 `tallyfern deploy drain-payments`, and wait until `status` shows \
                                 none held. If the old release cannot run, add --move-cutoffs";
/// Its nodes run the program that starts them.
const REHEARSALS_ADVICE: &str = "While the old release runs, run `tallyfern deploy drain-payments`, \
                                 and wait until `status` shows none held";
const DRAINING_DIRECTORY: &str = "directory-draining.toml";

impl Operation<'_> {
    /// Has every relay reject new payments until its upgrade. Gives how many are still held.
    pub async fn drain_payments(&self, key: &SignKey) -> Result<u64> {
        let close = |node| {
            self.close_to_payments(node, key).with_context(|| format!("cannot drain {node}"))
        };
        let overview = self.reconfigure_early_replicas(close).await?;
        Ok(held_by_early_relays(&overview).map(|(_, held)| held).sum())
    }

    /// The old program cannot do that once this one has written to the deployment's folder.
    pub async fn call_off_drain(&self) -> Result<()> {
        let open = |node| {
            let opened =
                self.on_host(node, &using_directory(node, SHARED_DIRECTORY), Stdio::null());
            opened.map(drop).with_context(|| format!("cannot call off the drain of {node}"))
        };
        self.reconfigure_early_replicas(open).await.map(drop)
    }

    /// Restarts them in turn, and waits until each relay has a leader.
    async fn reconfigure_early_replicas(
        &self,
        change: impl Fn(Node) -> Result<()>,
    ) -> Result<Overview> {
        let network = self.deployment.network();
        let mut replicas = self.deployment.nodes();
        replicas.retain(|node| matches!(node, Node::Replica(..)));
        let overview = network.overview().await;
        for node in &replicas {
            ensure!(
                overview.report(&node.to_string()).is_some_and(is_early),
                "{node} does not answer as a release before 0.7.0. Only those need a drain, and all \
                 their replicas must run for it"
            );
        }
        replicas.iter().copied().try_for_each(change)?;
        let restart = |node| self.control("Restarting", "restart", node);
        network.restart(&replicas, self.patience, restart).await?;
        let leaderless = |overview: &Overview| {
            let relays = overview.relays.iter().filter(|it| it.leader_status().is_none());
            relays.map(|it| format!("{} has no leader", it.id)).collect()
        };
        network.wait_until(self.patience, leaderless).await
    }

    fn close_to_payments(&self, node: Node, key: &SignKey) -> Result<()> {
        // A login may print a greeting first.
        let printed =
            self.on_host(node, r"printf '\0'; cat $root/directory.toml", Stdio::null())?;
        let printed = String::from_utf8_lossy(&printed);
        let text = rejecting_offers(printed.rsplit('\0').next().unwrap_or_default(), key)?;
        let mut file = tempfile::tempfile_in(&self.deployment.folder.0)?;
        file.write_all(text.as_bytes())?;
        file.rewind()?;
        let script = format!(
            "cd $root; rm -f draining.next
            dd of=draining.next conv=excl,fsync; chmod 644 draining.next
            mv -T draining.next {DRAINING_DIRECTORY}; sync .
            {}",
            using_directory(node, &format!("../{DRAINING_DIRECTORY}"))
        );
        self.on_host(node, &script, file.into()).map(drop)
    }

    /// Before a whole network is stopped for its upgrade.
    pub(super) async fn check_is_drained(&self) -> Result<()> {
        let overview = self.deployment.network().overview().await;
        held_by_early_relays(&overview)
            .filter(|_| !self.may_move_cutoffs)
            .try_for_each(|(relay, held)| check_holds_none(&relay, held, ADVICE))
            .context("no node was stopped")
    }

    /// A real host checks its own disks.
    pub(super) fn check_rehearsal_is_drained(&self) -> Result<()> {
        let deployment = self.deployment;
        let is_early = deployment.hosts().any(|it| deployment.host_folder(it).has_early_chain());
        let mut early = EarlyPayments::default();
        for node in deployment.nodes().into_iter().filter(|_| is_early && !self.may_move_cutoffs) {
            let folder = deployment.host_folder(deployment.host(node));
            if !rehearsal::is_running(&folder, node) {
                early.read_disk(&folder, node)?;
            }
        }
        early.check_none_is_held(deployment.shape(), REHEARSALS_ADVICE)
    }

    /// Whether the hosts have only the chain's single node, though the plan has its replicas.
    pub(super) fn has_only_former_chain(&self) -> Result<bool> {
        let (deployment, mut units) = (self.deployment, Vec::new());
        if deployment.state.hosting.is_rehearsal {
            return Ok(false);
        }
        for node in deployment.shape().chain_nodes() {
            units.extend(self.shell.units(deployment.host(node), deployment.root())?);
            if units.contains(&unit_name(node)) || !units.contains(&unit_name(Node::Chain(None))) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// A script that names `path` in the node's config.
fn using_directory(node: Node, path: &str) -> String {
    format!(
        r#"sed -i 's|^directory = .*|directory = "{path}"|' $root/config/{node}.toml
        sync $root/config/{node}.toml $root/config"#
    )
}

fn is_early(report: &Report) -> bool {
    version_before(report, [0, 7]).is_some()
}

fn held_by_early_relays(overview: &Overview) -> impl Iterator<Item = (String, u64)> {
    let early = overview.relays.iter().filter(|relay| relay.replicas.iter().any(is_early));
    early.filter_map(|relay| {
        let held = relay.leader_status()?.held.iter().map(|band| band.payments.count).sum();
        Some((relay.id.to_string(), held))
    })
}

/// From the text of one directory file, that of the other.
fn rejecting_offers(installed: &str, key: &SignKey) -> Result<String> {
    let signed: SignedDirectory = toml::from_str(installed)?;
    let mut directory = signed.verified(Some(&key.public())).map_err(anyhow::Error::msg)?.clone();
    directory.serial = 0;
    directory.relays.iter_mut().for_each(|it| it.fee.base = it.fee.base.wrapping_add(1));
    // The old release refuses the keys that it does not know.
    let (old, mut new): (Table, Table) = (installed.parse()?, directory.signed_toml(key).parse()?);
    let fields = new["directory"].as_table_mut().expect("a directory is a table");
    fields.retain(|name, _| old["directory"].get(name).is_some());
    Ok(new.to_string())
}

#[cfg(test)]
mod tests {
    use tallyfern_wire::crypto::Secret;

    use super::*;

    /// `drained.sh` has shown that 0.6.2 takes this file, and then rejects payments.
    #[test]
    fn a_draining_relay_gets_the_directory_that_0_6_2_has_run_on() {
        let read = |name| {
            let archive = "../cli/tests/releases/deployed/0.6.2-drained.tar.xz";
            let tar = std::process::Command::new("tar").args(["-xOf", archive, name]).output();
            String::from_utf8(tar.unwrap().stdout).unwrap()
        };
        let key_file: Table = read("./signing.key").parse().unwrap();
        let key = key_file["seed"].clone().try_into::<Secret>().unwrap().identity_key();
        let text = rejecting_offers(&read("./machines/127.0.62.1/root/directory.toml"), &key);
        assert_eq!(text.unwrap(), read("./machines/127.0.62.1/root/directory-draining.toml"));
    }
}
